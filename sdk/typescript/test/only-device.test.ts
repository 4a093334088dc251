// Devices with `isOnlyDevice` that take turns, so that the statement is true.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Certificate, MemoryStorage, type ClientOptions, type Payment, type Wallet } from '../src/index.ts';
import { createOrders, HISTORY_PATH } from './support/manual-network.ts';
import { buildRefusal, buildTransactionList, encodeField, MockNetwork, type Behavior } from './support/mock-network.ts';
import { getTestAddress, TestChain } from './support/test-chain.ts';
import { copyStorage, getTransfer, openWallet, refuseAccountReads, REQUEST, runAfterReceipt, stopAtState } from './support/wallets.ts';

const ORDERS = createOrders(10);
const openDevice = (network: MockNetwork, options: Partial<ClientOptions> = {}) => openWallet(network, { checkerUrls: [], ...options }, { isOnlyDevice: true, censorshipTimeoutMs: 20 });
const pruneHistory: Behavior = ({ path }) => (HISTORY_PATH.test(path) ? buildTransactionList([], undefined, 100) : undefined);
const sendConcurrently = async (wallet: Wallet, orders = ORDERS) => (await Promise.all(orders.map((order) => wallet.send(order)))).map(({ state }) => state);

/** Each returns the answer to the reads of the account that precede the next submission. */
const READ_FAULTS: Record<string, (network: MockNetwork) => Behavior> = {
  healthy: () => () => undefined,
  failing: () => () => buildRefusal(429, 'overloaded'),
  slow: (network) => (request) => sleep(700).then(() => network.answerHonestly(request)),
  outdated: (network) => {
    const block = network.latestBlock;
    return () => network.buildAccountAnswer(block, getTestAddress(0));
  },
};

for (const [name, createFault] of Object.entries(READ_FAULTS)) {
  test(`a failback whose read is ${name} pays each order once`, async () => {
    for (const orders of [ORDERS.slice(2), ORDERS.slice(2).reverse()]) {
      const network = new MockNetwork();
      const active = await openDevice(network);
      await sendConcurrently(active, ORDERS.slice(0, 2));
      const answerRead = createFault(network);
      await sendConcurrently(await openDevice(network), ORDERS.slice(2, 6));
      const submissionCount = network.receivedTransfers.length;
      network.setProducerBehavior((request) => (/accounts\/\w+$/.test(request.path) && network.receivedTransfers.length === submissionCount ? answerRead(request) : undefined));
      const states = await sendConcurrently(active, orders);
      // A transfer at an outdated nonce is replaced, and its order needs a retry.
      const retried = await sendConcurrently(active, orders.map((order) => ({ ...order, allowRetry: true })));
      assert.deepEqual([states.filter((state) => state !== 'final').length <= Number(name === 'outdated'), new Set(retried), network.getBalance(1)], [true, new Set(['final']), 1010n]);
    }
  });
}

test('the receipt of an open payment in a restored backup does not confirm the nonce', async () => {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  const original = await openDevice(network, { storage });
  const [first = assert.fail()] = ORDERS;
  const transfer = getTransfer(await original.send(first, stopAtState('pending')));
  const [backup, oldBlock] = [copyStorage(storage), network.latestBlock];
  network.addBlock(transfer);
  await sendConcurrently(original, ORDERS.slice(0, 5));
  const submissionCount = network.receivedTransfers.length;
  const hasNewSubmission = () => network.receivedTransfers.slice(submissionCount).some(({ nonce }) => nonce > 0n);
  network.setProducerBehavior(({ path }) => (/accounts\/\w+$/.test(path) && !hasNewSubmission() ? network.buildAccountAnswer(oldBlock, getTestAddress(0)) : undefined));
  await sendConcurrently(await openDevice(network, { storage: backup }), [...ORDERS].reverse());
  network.setProducerBehavior(undefined);
  await sendConcurrently(await openDevice(network));
  assert.equal(network.getBalance(1), 1010n);
});

test('the old receipt of an identical transfer does not confirm the nonce', async (context) => {
  // Equal clocks give both devices the same expiry, and so the same transfer.
  context.mock.method(performance, 'now', () => 0);
  context.mock.method(Date, 'now', () => 1000);
  const network = new MockNetwork();
  const [first = assert.fail(), second = assert.fail(), third = assert.fail()] = ORDERS;
  const [original] = await (await openDevice(network)).sendBatch([first, second]);
  const restored = await openDevice(network);
  let readCount = 0;
  network.setProducerBehavior(({ path }) => (/accounts\/\w+$/.test(path) && readCount++ === 0 ? network.buildAccountAnswer(network.testChain.genesisBlock, restored.address) : undefined));
  let calls: Promise<Payment>[] = [];
  const onUpdate = ({ state }: Payment) => {
    if (state === 'final') calls = [third, second].map((order) => restored.send(order));
  };
  const { transfer } = await restored.send(first, { onUpdate });
  const [, repeated] = await Promise.all(calls);
  assert.deepEqual([transfer, repeated?.transfer?.nonce, network.getBalance(1)], [original?.transfer, 1n, 1003n]);
});

test('an unresolved nonce is not counted as own while a producer withholds its history', async () => {
  const network = new MockNetwork();
  const [first = assert.fail(), second = assert.fail()] = ORDERS;
  const oldBlock = network.addBlock();
  await (await openDevice(network)).send(first);
  const wallet = await openDevice(network, { haltTimeoutMs: 100 });
  let readCount = 0;
  const createBehavior = (answerHistory: () => Response): Behavior => ({ path }) => {
    if (HISTORY_PATH.test(path)) return answerHistory();
    return /accounts\/\w+$/.test(path) && readCount++ === 0 ? network.buildAccountAnswer(oldBlock, wallet.address) : undefined;
  };
  network.behaviors.producer0 = createBehavior(() => buildTransactionList([], undefined, 2));
  network.behaviors.producer1 = createBehavior(() => buildRefusal(429, 'overloaded'));
  assert.equal((await wallet.send(second)).state, 'unresolved');
  await assert.rejects(wallet.send(first), { code: 'incomplete_history' });
  network.behaviors.producer1 = undefined;
  assert.deepEqual([(await wallet.send(first)).state, network.getBalance(1)], ['final', 1001n]);
});

test('the assumed nonce of a payment is not counted as own after a restart', async () => {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  const [first = assert.fail(), second = assert.fail(), third = assert.fail()] = ORDERS;
  await (await openDevice(network, { storage })).send(first);
  await (await openDevice(network)).send(second);
  await (await openDevice(network, { storage, fetch: refuseAccountReads(network.fetch) })).send(third, stopAtState('pending'));
  network.setProducerBehavior(pruneHistory);
  await assert.rejects((await openDevice(network, { storage })).send(second), { code: 'incomplete_history' });
});

test('the pruned nonce of another device is not counted as own after an outdated read', async () => {
  const network = new MockNetwork();
  const oldBlock = network.addBlock();
  await (await openWallet(network)).send(REQUEST);
  const wallet = await openDevice(network);
  network.isHalted = true;
  network.setProducerBehavior(({ path }) => {
    if (path.endsWith('/latest')) return Response.json({ certificate: encodeField(Certificate, oldBlock.certificate) });
    return path.includes('/accounts/') ? network.buildAccountAnswer(oldBlock, wallet.address) : undefined;
  });
  assert.equal(getTransfer(await wallet.send({ ...REQUEST, idempotencyKey: 'order-2' }, stopAtState('pending'))).nonce, 0n);
  network.isHalted = false;
  network.setProducerBehavior(pruneHistory);
  await assert.rejects(wallet.send(REQUEST), { code: 'incomplete_history' });
  assert.equal(network.getBalance(1), 1010n);
});

test('a confirmed nonce counts as own only in the process that confirmed it', async () => {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  const [first = assert.fail(), second = assert.fail(), third = assert.fail()] = ORDERS;
  const wallet = await openDevice(network, { storage });
  const transfer = getTransfer(await runAfterReceipt(wallet, true, () => wallet.send(first, stopAtState('pending'))));
  const backup = copyStorage(storage);
  network.addBlock(transfer);
  network.setProducerBehavior((request) => (request.path.startsWith('/v1/transactions/') && !request.transfer ? buildRefusal(404, 'not_found') : pruneHistory(request)));
  const restored = await openDevice(network, { storage: backup });
  await assert.rejects(restored.send(second), { code: 'incomplete_history' });
  await wallet.getAccount();
  assert.equal((await wallet.send(second)).state, 'final');
  assert.equal((await restored.send({ ...third, isNewKey: true })).state, 'final');
});

test('a confirmed nonce still counts as own after a later payment has expired', async () => {
  const network = new MockNetwork();
  const [first = assert.fail(), second = assert.fail(), third = assert.fail()] = ORDERS;
  const wallet = await openWallet(network, { checkerUrls: [] }, { isOnlyDevice: true, expiryBlocks: 20 });
  network.addBlock(getTransfer(await runAfterReceipt(wallet, true, () => wallet.send(first, stopAtState('pending')))));
  network.setProducerBehavior((request) => (request.path.startsWith('/v1/transactions/') && !request.transfer ? buildRefusal(404, 'not_found') : pruneHistory(request)));
  const { expiry, nonce } = getTransfer(await wallet.send(second, stopAtState('pending')));
  while (network.latestBlock.certificate.header.number < expiry) network.addBlock();
  await wallet.getAccount();
  const { state, transfer } = await wallet.send(third);
  assert.deepEqual([state, transfer?.nonce], ['final', nonce]);
});

test('a burst from idle takes two blocks, and a confirmation unless its first key is new', async () => {
  for (const isNewKey of [false, true]) {
    const network = new MockNetwork();
    await (await openDevice(network)).sendBatch(ORDERS.map((order) => ({ ...order, isNewKey })));
    assert.deepEqual([network.listReceipts().length, new Set(network.listReceipts().map(({ certificate }) => certificate.header.number)).size], [isNewKey ? 10 : 11, 2]);
  }
});

test('three concurrent payments and sequential ones need no confirmation', async () => {
  const network = new MockNetwork();
  const wallet = await openDevice(network);
  await sendConcurrently(wallet, ORDERS.slice(0, 3));
  for (const order of ORDERS.slice(3)) await wallet.send(order);
  assert.equal(network.listReceipts().length, 10);
});

test('calls that return at the signature have several open payments after a confirmation', async () => {
  const network = new MockNetwork();
  const wallet = await openDevice(network);
  for (const order of ORDERS) await wallet.send(order, stopAtState('pending'));
  assert.deepEqual([(await wallet.resumePayments()).length, network.listReceipts().length], [7, 11]);
});

test('a batch that needs the whole balance is paid without a confirmation', async () => {
  const network = new MockNetwork(new TestChain({ minFee: 1n }));
  const payments = await (await openDevice(network)).sendBatch(ORDERS.slice(0, 5).map((order) => ({ ...order, amount: 199n })));
  assert.deepEqual([new Set(payments.map(({ state }) => state)), network.getBalance(1)], [new Set(['final']), 1995n]);
});
