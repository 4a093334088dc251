import assert from 'node:assert/strict';
import { test } from 'node:test';
import { HedgeTimer } from '../src/client/timers.ts';
import { Certificate, InclusionList, LightClient, MemoryStorage } from '../src/index.ts';
import { hashListSet } from '../src/protocol/hashes.ts';
import { buildRefusal, encodeField, MockNetwork, neverRespond } from './support/mock-network.ts';
import { censorTransfers, getTransfer, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

test('a healthy payment is one request', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network);
  await wallet.getAccount();
  network.requestLog.length = 0;
  for (const idempotencyKey of ['first', 'second']) await wallet.send({ ...REQUEST, idempotencyKey });
  assert.deepEqual(network.requestLog, ['producer0/v1/transactions', 'producer0/v1/transactions']);
});

test('a list is requested when blocks pass the transfer by, and not while the chain is halted', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network, { haltTimeoutMs: 1500 });
  await wallet.getAccount();
  network.setProducerBehavior(censorTransfers);
  network.isHalted = true;
  assert.equal((await wallet.send(REQUEST, stopAtState('halted'))).state, 'halted');
  assert.deepEqual(network.requestLog.filter((request) => request.includes('inclusion-lists')), []);
  network.isHalted = false;
  const { state, deadline } = await wallet.send(REQUEST);
  assert.deepEqual([state, typeof deadline], ['final', 'bigint']);
});

test('a lagging checker neither shows as a halt nor keeps a censored payment from a list', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network, {}, { censorshipTimeoutMs: 20 });
  await wallet.getAccount();
  const { certificate } = network.latestBlock;
  network.setProducerBehavior(() => buildRefusal(403, 'forbidden'));
  network.behaviors.checker0 = ({ path }) => (path.endsWith('/latest') ? Response.json({ certificate: encodeField(Certificate, certificate) }) : buildRefusal(503, 'not_ready'));
  assert.equal((await wallet.send(REQUEST, stopAtState('halted'))).state, 'final');
});

test('a transfer that expired offline does not block a wallet that producers refuse', async () => {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  const { expiry } = getTransfer(await (await openWallet(network, { storage }, { expiryBlocks: 2 })).send(REQUEST, stopAtState('pending')));
  while (network.blocks.length <= expiry) network.addBlock();
  network.setProducerBehavior(() => buildRefusal(403, 'forbidden'));
  const { state, deadline } = await (await openWallet(network, { storage }, { censorshipTimeoutMs: 20 })).send({ ...REQUEST, idempotencyKey: 'order-2' });
  assert.deepEqual([state, typeof deadline], ['final', 'bigint']);
});

test('clients start at different endpoints', async () => {
  const network = new MockNetwork();
  const options = { genesisHash: network.testChain.chain.id, producerUrls: ['http://producer0.invalid', 'http://producer1.invalid'], fetch: network.fetch };
  for (let index = 0; index < 64; index++) await LightClient.open({ ...options, storage: new MemoryStorage() });
  assert.equal(new Set(network.requestLog).size, 2);
});

test('reads avoid an overdue endpoint, and return to it after its penalty', async (context) => {
  const network = new MockNetwork();
  const client = await network.openClient();
  let nowMs = performance.now();
  context.mock.method(performance, 'now', () => nowMs);
  network.requestLog.length = 0;
  network.behaviors.producer0 = neverRespond;
  await client.getBlock(0n);
  network.behaviors.producer0 = undefined;
  await client.getBlock(0n);
  nowMs += 10_001;
  await client.getBlock(0n);
  assert.deepEqual(network.requestLog.map((request) => request.split('/')[0]), ['producer0', 'producer1', 'producer1', 'producer0']);
});

test('the hedge delay follows the answer times, and one stall does not disable it', () => {
  const timer = new HedgeTimer(300, 50);
  for (const [durationMs, expectedMs] of [[2000, 2500], [10, 50], [400, 500]] as const) {
    for (let index = 0; index < 100; index++) timer.observeDuration(durationMs);
    assert.equal(Math.round(timer.delayMs), expectedMs);
  }
  timer.observeDuration(30_000);
  assert.ok(timer.delayMs < 1000, `${timer.delayMs} ms`);
});

test('the password and query of a URL go into requests and never into errors', async () => {
  const network = new MockNetwork();
  const requests: unknown[] = [];
  const recordRequest: typeof fetch = (input, init) => {
    requests.push([input, new Headers(init?.headers).get('Authorization')]);
    return network.fetch(input, init);
  };
  const client = await network.openClient({ producerUrls: [' HTTP://user:secret%2F@producer0.invalid/?token=secret\n'], fetch: recordRequest });
  await client.listPayments(REQUEST.recipient);
  assert.deepEqual(requests[0], ['http://producer0.invalid/v1/genesis?token=secret', `Basic ${btoa('user:secret/')}`]);
  assert.match(String(requests[1]), /transactions\?limit=20&cursor=&allow_stale=true&token=secret,Basic/);
  const isRedacted = (error: Error) => /producer(0|Urls\[0\])/.test(error.message) && !error.message.includes('secret');
  for (const behavior of [() => buildRefusal(500, 'internal'), () => Promise.reject(new Error('cannot fetch http://producer0.invalid/v1?allow_stale=true&token=secret'))]) {
    network.setProducerBehavior(behavior);
    await assert.rejects(client.getAccount(REQUEST.recipient), isRedacted);
  }
  for (const url of ['ftp://user:secret@producer0.invalid', 'http://user:1/secret@producer0.invalid', 'http://user:secret%@producer0.invalid', 'user:secret@producer0.invalid']) {
    await assert.rejects(network.openClient({ producerUrls: [url] }), isRedacted);
  }
});

test('final blocks that ignore a list raise an alarm, and its deadline is not postponed', async () => {
  const network = new MockNetwork();
  network.testChain.resolvedListsHash = hashListSet([]);
  network.setProducerBehavior(censorTransfers);
  network.behaviors.checker0 = network.behaviors.checker1 = ({ transfer }) =>
    transfer && Response.json({ list: encodeField(InclusionList, network.testChain.confirmList(network.latestBlock.certificate.header.number, [transfer])) });
  const [wallet, deadlines] = [await openWallet(network), new Set<bigint>()];
  await assert.rejects(wallet.send(REQUEST, { timeoutMs: 120_000, onUpdate: ({ deadline }) => deadline && deadlines.add(deadline) }), { code: 'deadline_missed' });
  assert.deepEqual([deadlines.size, (await wallet.getPayment(REQUEST.idempotencyKey))?.state], [1, 'listed']);
});

test('a censored payment gets its receipt from the one of 48 checkers that has it', async () => {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  network.addBlock(getTransfer(await (await openWallet(network, { storage })).send(REQUEST, stopAtState('pending'))));
  const checkerUrls = Array.from({ length: 48 }, (_, index) => `http://checker${index}.invalid`);
  network.setProducerBehavior(({ path }) => (path.includes('transactions') ? buildRefusal(409, 'nonce_used') : undefined));
  for (const index of checkerUrls.keys()) network.behaviors[`checker${index}`] = ({ path }) => (index < 47 && path.includes('transactions') ? buildRefusal(404, 'not_found') : undefined);
  const wallet = await openWallet(network, { storage, checkerUrls, haltTimeoutMs: 100 }, { censorshipTimeoutMs: 20 });
  assert.equal((await wallet.send(REQUEST)).state, 'final');
});
