import assert from 'node:assert/strict';
import { test } from 'node:test';
import { buildRefusal, MockNetwork } from './support/mock-network.ts';
import { openWallet, REQUEST } from './support/wallets.ts';

test('a wallet that a stalled chain refuses then holds one request at each producer', async () => {
  const network = new MockNetwork();
  const queries: string[] = [];
  const holdSubmissions: typeof fetch = (input, init) => {
    const { pathname, search } = new URL(input as string);
    if (pathname !== '/v1/transactions') return network.fetch(input, init);
    queries.push(search);
    return search.includes('stall=wait') ? new Promise(() => undefined) : Promise.resolve(buildRefusal(503, 'not_ready'));
  };
  const wallet = await openWallet(network, { fetch: holdSubmissions });
  await wallet.getAccount();
  network.isHalted = true;
  await wallet.send(REQUEST, { timeoutMs: 10_000 });
  assert.deepEqual(queries.map((query) => query.includes('stall=wait')), [false, false, true, true]);
});
