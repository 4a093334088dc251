// No slow, silent or false endpoint holds a call beyond its timeout, or keeps it from the other endpoints.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Endpoint } from '../src/client/endpoint.ts';
import { runWithLock } from '../src/client/locks.ts';
import { getElement } from '../src/errors.ts';
import { getCheckpoint } from '../src/index.ts';
import { signTransfer } from '../src/protocol/transfer.ts';
import { HISTORY_PATH } from './support/manual-network.ts';
import { buildRefusal, buildTransactionList, MockNetwork, neverRespond, type Behavior } from './support/mock-network.ts';
import { getTestAddress, getTestSigner } from './support/test-chain.ts';
import { openWallet, REQUEST } from './support/wallets.ts';

/** Returns a network on which test account 0 has paid REQUEST, and then received `incomingCount` transfers. */
async function createHistory(incomingCount: number): Promise<MockNetwork> {
  const network = new MockNetwork();
  await (await openWallet(network)).send(REQUEST);
  const fields = { recipient: getTestAddress(0), amount: 1n, fee: 0n, expiry: 1000n, memo: new Uint8Array() };
  network.addBlock(...(await Promise.all(Array.from({ length: incomingCount }, (_, index) => signTransfer(network.testChain.chain.id, getTestSigner(2), { ...fields, nonce: BigInt(index) })))));
  return network;
}

test('a stalled body times out and is cancelled, although the platform ignores the signal', async () => {
  let isCancelled = false;
  const body = new ReadableStream({ start: (controller) => controller.enqueue(Uint8Array.of(1)), cancel: () => void (isCancelled = true) });
  for (const fetchUrl of [() => Promise.resolve(new Response(body)), () => new Promise<never>(() => undefined)]) {
    await assert.rejects(new Endpoint('http://producer0.invalid', 'url', 50, fetchUrl).requestBytes('/'), { code: 'unavailable', message: /timed out/ });
  }
  assert.ok(isCancelled);
});

test('a history search leaves an endpoint whose pages do not advance or whose cursor is malformed', async () => {
  const network = await createHistory(1);
  const incoming = network.listReceipts(({ amount }) => amount === 1n);
  for (const [receipts, cursor] of [[[], 'more'], [incoming, 'more'], [incoming, '\ud800']] as const) {
    network.behaviors.producer0 = ({ path }) => (HISTORY_PATH.test(path) ? buildTransactionList([...receipts], cursor) : undefined);
    network.requestLog.length = 0;
    assert.equal((await (await openWallet(network)).send(REQUEST)).state, 'final');
    assert.ok(network.requestLog.filter((request) => /producer0.*accounts.*transactions/.test(request)).length <= 2);
  }
});

test('a history search that runs out of time continues at its cursor, with another endpoint', async () => {
  const [network, controller] = [await createHistory(101), new AbortController()];
  const [wallet, cursors] = [await openWallet(network), [] as string[]];
  network.behaviors.producer0 = (request) => (request.query.get('cursor') ? (setImmediate(() => controller.abort()), neverRespond(request)) : undefined);
  network.behaviors.producer1 = ({ path, query }) => {
    if (HISTORY_PATH.test(path) && !controller.signal.aborted) return Promise.reject(new Error('reset'));
    if (HISTORY_PATH.test(path)) cursors.push(query.get('cursor') ?? '');
    return undefined;
  };
  assert.equal((await wallet.send(REQUEST, { signal: controller.signal })).state, 'queued');
  assert.deepEqual([(await wallet.send(REQUEST)).state, cursors], ['final', ['100']]);
});

test('a later page is repeated after a rate limit, and a first page while the endpoint is behind', async () => {
  const network = await createHistory(101);
  const [options, address] = [{ producerUrls: ['http://producer0.invalid'] }, getTestAddress(0)];
  let [laterPageCount, statementCount] = [0, 0];
  network.behaviors.producer0 = ({ query }) => {
    if (query.get('cursor')) return laterPageCount++ % 2 === 0 ? buildRefusal(429, 'overloaded') : undefined;
    return query.has('after') && statementCount++ === 0 ? network.buildHistoryAnswer(address, query, undefined, getElement(network.blocks, 1)) : undefined;
  };
  const client = await network.openClient(options);
  const start = { ...getCheckpoint(await client.getAccount(address)), number: 0n, timestampMs: 1n, balance: 1000n, nonce: 0n };
  assert.equal((await client.getStatement(address, { start })).entries.length, 102);
  assert.deepEqual([(await (await openWallet(network, options)).send(REQUEST)).state, laterPageCount], ['final', 4]);
});

test('the genesis comes from another endpoint if the first is silent', async () => {
  const network = new MockNetwork();
  network.behaviors.producer0 = neverRespond;
  await network.openClient();
  assert.deepEqual(network.requestLog.slice(0, 2), ['producer0/v1/genesis', 'producer1/v1/genesis']);
});

test('a page above 1 MiB that arrives slowly is neither refused, hedged nor timed out', async () => {
  const network = await createHistory(0);
  const client = await network.openClient({ requestTimeoutMs: 1000 });
  network.setProducerBehavior((request) => new Response(new ReadableStream({
    async start(controller) {
      controller.enqueue(new Uint8Array(2 << 20).fill(32));
      await sleep(1500);
      controller.enqueue(new Uint8Array(await network.answerHonestly(request).arrayBuffer()));
      controller.close();
    },
  })));
  network.requestLog.length = 0;
  const { receipts } = await client.listPayments(REQUEST.recipient);
  assert.deepEqual([getElement(receipts, 0).transfer.amount, network.requestLog.length], [10n, 1]);
});

test('a page takes its locks although localStorage is full or turned off', async (context) => {
  const locks = { request: (_: string, operation: () => unknown) => Promise.resolve(operation()), query: () => Promise.resolve({ held: [] }) };
  for (const localStorage of [null, { getItem: () => null, setItem: () => assert.fail('the quota is exceeded') }]) {
    for (const [name, value] of Object.entries({ document: {}, navigator: { locks }, localStorage })) {
      const descriptor = Object.getOwnPropertyDescriptor(globalThis, name);
      Object.defineProperty(globalThis, name, { value, configurable: true });
      if (localStorage === null) context.after(() => (descriptor ? Object.defineProperty(globalThis, name, descriptor) : Reflect.deleteProperty(globalThis, name)));
    }
    assert.equal(await runWithLock('key', () => Promise.resolve(1)), 1);
  }
});

test('a preferred endpoint is asked first while it works', async () => {
  const network = new MockNetwork();
  const client = await network.openClient({ preferredUrls: ['http://producer1.invalid/'] });
  await client.getAccount(getTestAddress(0));
  assert.deepEqual(network.requestLog.filter((request) => !request.startsWith('producer1')), []);
  network.behaviors.producer1 = neverRespond;
  await client.getAccount(getTestAddress(0));
  assert.ok(network.requestLog.some((request) => request.startsWith('producer0')));
  await assert.rejects(network.openClient({ preferredUrls: ['http://other.invalid'] }), { code: 'invalid_argument', message: /preferredUrls\[0\]/ });
});

const deny: Behavior = () => buildRefusal(404, 'not_found');
const denySlowly: Behavior = () => sleep(1500).then(() => buildRefusal(404, 'not_found'));
const shedLoad: Behavior = () => buildRefusal(429, 'overloaded');
for (const [name, behaviors, needsList] of [
  ['one is slow', [denySlowly, deny, deny], true],
  ['one is silent', [neverRespond, deny, deny], true],
  ['one is overloaded', [shedLoad, deny, deny], true],
  ['all are slow', [denySlowly, denySlowly, denySlowly], true],
  ['only one denies', [deny, shedLoad, shedLoad], false],
] as const) {
  test(`producers deny a wallet in a halt, and ${name}`, async () => {
    const network = new MockNetwork();
    network.addBlock();
    network.isHalted = true;
    const wallet = await openWallet(network, { producerUrls: behaviors.map((_, index) => `http://producer${index}.invalid`) }, { isKeyUnused: true });
    for (const [index, behavior] of behaviors.entries()) network.behaviors[`producer${index}`] = (request) => (request.path.includes('/certificates') ? undefined : behavior(request));
    await wallet.send(REQUEST, { timeoutMs: 15_000 });
    assert.equal(network.requestLog.some((request) => request.endsWith('/inclusion-lists')), needsList);
  });
}
