// Devices with `isOnlyDevice` that take turns, so that the statement is true.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { MemoryStorage, type ClientOptions, type Wallet } from '../src/index.ts';
import { createOrders } from './support/manual-network.ts';
import { buildRefusal, MockNetwork, type Behavior } from './support/mock-network.ts';
import { getTestAddress } from './support/test-chain.ts';
import { copyStorage, getTransfer, openWallet, stopAtState } from './support/wallets.ts';

const ORDERS = createOrders(10);
const openDevice = (network: MockNetwork, options: Partial<ClientOptions> = {}) => openWallet(network, { checkerUrls: [], ...options }, { isOnlyDevice: true, censorshipTimeoutMs: 20 });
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

test('a burst from idle takes two blocks and no reservation', async () => {
  const network = new MockNetwork();
  await (await openDevice(network)).sendBatch(ORDERS);
  assert.deepEqual([network.listReceipts().length, new Set(network.listReceipts().map(({ certificate }) => certificate.header.number)).size], [10, 2]);
});
