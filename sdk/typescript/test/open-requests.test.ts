import assert from 'node:assert/strict';
import { test } from 'node:test';
import { buildRefusal, MockNetwork, neverRespond } from './support/mock-network.ts';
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

test('a long censorshipTimeoutMs does not delay the failover from hung producers', async () => {
  const network = new MockNetwork();
  let submissionCount = 0;
  network.setProducerBehavior((request) => (request.transfer && ++submissionCount <= 2 ? neverRespond(request) : undefined));
  const wallet = await openWallet(network, {}, { censorshipTimeoutMs: 3_600_000 });
  const blocks = setInterval(() => network.addBlock(), network.testChain.chain.parameters.blockIntervalMs);
  // The held requests time out only after 14 s.
  const payment = await wallet.send(REQUEST, { timeoutMs: 14_000 }).finally(() => clearInterval(blocks));
  assert.equal(payment.state, 'final');
});

test('a payment outlasts a load balancer that answers 502 and then 429', async () => {
  const network = new MockNetwork();
  const statuses = [502, 502, 429, 429];
  const wallet = await openWallet(network, { checkerUrls: [], producerUrls: ['http://producer0.invalid'] });
  network.setProducerBehavior(() => (statuses.length > 0 ? new Response('<html></html>', { status: statuses.shift() }) : undefined));
  assert.equal((await wallet.send(REQUEST, { timeoutMs: 60_000 })).state, 'final');
  assert.deepEqual(statuses, []);
});
