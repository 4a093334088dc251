// A queued payment leaves the storage only by a cancellation or a proof, and every reported state comes from the storage.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { MemoryStorage, type Payment } from '../src/index.ts';
import { buildRefusal, MockNetwork, type Behavior } from './support/mock-network.ts';
import { TestChain } from './support/test-chain.ts';
import { createConnection, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

const listStates = (payments: Payment[]) => payments.map(({ state }) => state);
const createRows = (rowCount: number) => Array.from({ length: rowCount }, (_, index) => ({ ...REQUEST, idempotencyKey: `row-${index}`, amount: 1n }));

/** Returns an offline wallet. */
async function openOfflineWallet(network: MockNetwork, storage = new MemoryStorage()) {
  const connection = createConnection(network);
  const wallet = await openWallet(network, { storage, fetch: connection.fetch });
  connection.isOnline = false;
  return { wallet, connection, storage };
}

const HISTORY_FAILURES: Record<string, Behavior> = { 'a lost connection': () => Promise.reject(new Error('reset')), 'a refusal': () => buildRefusal(503, 'not_ready') };
for (const [name, failRequest] of Object.entries(HISTORY_FAILURES)) {
  test(`${name} during the history search keeps the queue`, async () => {
    const network = new MockNetwork();
    const { wallet, connection } = await openOfflineWallet(network);
    for (const request of createRows(2)) await wallet.send(request, stopAtState('queued'));
    await (await openWallet(network)).send(REQUEST);
    connection.isOnline = true;
    network.setProducerBehavior((request) => (/accounts.*transactions/.test(request.path) ? failRequest(request) : undefined));
    assert.deepEqual(listStates(await wallet.resumePayments({ timeoutMs: 300 })), ['queued', 'queued']);
    for (const request of createRows(2)) assert.equal((await wallet.send(request, { timeoutMs: 300 })).state, 'queued');
    network.setProducerBehavior(undefined);
    assert.deepEqual([listStates(await wallet.resumePayments()), network.getBalance(1)], [['final', 'final'], 1012n]);
  });
}

test('a queued payment with a high fee waits for a verified balance, and a repeat with an invalid fee does not remove it', async () => {
  const network = new MockNetwork();
  const { wallet, connection } = await openOfflineWallet(network);
  connection.isOnline = true;
  await wallet.getAccount();
  connection.isOnline = false;
  const request = { ...REQUEST, amount: 100n, fee: 20n };
  await wallet.send(request, stopAtState('queued'));
  await wallet.send({ ...request, fee: 200n }, stopAtState('queued'));
  connection.isOnline = true;
  network.setProducerBehavior(() => buildRefusal(503, 'not_ready'));
  assert.deepEqual(listStates(await wallet.resumePayments({ timeoutMs: 300 })), ['queued']);
  network.setProducerBehavior(undefined);
  assert.deepEqual([listStates(await wallet.resumePayments()), network.getBalance(0)], [['final'], 880n]);
});

for (const [minFee, successorMinFee] of [[1n, 2n], [20n, 1n]] as const) {
  test(`a queued payment without a fee follows min_fee from ${minFee} to ${successorMinFee}`, async () => {
    const network = new MockNetwork(new TestChain({ minFee }));
    const { wallet, storage } = await openOfflineWallet(network);
    await wallet.send(REQUEST, stopAtState('queued'));
    const successor = new MockNetwork(new TestChain({ minFee: successorMinFee, predecessor: network.addBlock() }));
    const [payment] = await (await openWallet(successor, { storage })).resumePayments();
    assert.deepEqual([payment?.state, payment?.transfer?.fee], ['final', successorMinFee]);
  });
}

test('a call that began before a cancellation does not store the payment again, and a later call does', async () => {
  for (const isQueuedBeforeCall of [true, false]) {
    const network = new MockNetwork();
    const { wallet: otherTab, storage } = await openOfflineWallet(network);
    let releaseRequests: (() => void) | undefined;
    const released = new Promise<void>((resolve) => (releaseRequests = resolve));
    const wallet = await openWallet(network, { storage, fetch: (input, init) => released.then(() => network.fetch(input, init)) });
    if (isQueuedBeforeCall) await otherTab.send(REQUEST, stopAtState('queued'));
    const calls = [wallet.send(REQUEST), wallet.sendBatch([REQUEST])] as const;
    await otherTab.send(REQUEST, stopAtState('queued'));
    assert.equal(await otherTab.cancelPayment(REQUEST.idempotencyKey), true);
    releaseRequests?.();
    assert.deepEqual([listStates((await Promise.all(calls)).flat()), await wallet.resumePayments(), network.receivedTransfers], [['unsent', 'unsent'], [], []]);
    assert.equal((await wallet.send(REQUEST)).state, 'final');
  }
});

test('the rows that a batch does not reach have their stored states', async () => {
  const network = new MockNetwork(new TestChain({ balance: 2000n }));
  const wallet = await openWallet(network);
  const [paid, open, unstored] = [{ ...REQUEST, idempotencyKey: 'paid' }, { ...REQUEST, idempotencyKey: 'open' }, { ...REQUEST, idempotencyKey: 'unstored' }];
  await wallet.send(paid);
  await wallet.send(open, stopAtState('pending'));
  // The first two groups of 500 start at once.
  const payments = await wallet.sendBatch([...createRows(1000), paid, open, unstored], stopAtState('queued'));
  assert.deepEqual(listStates(payments.slice(1000)), ['final', 'pending', 'unsent']);
});

test('a batch sends its stored rows first, and returns all in their order', async () => {
  const network = new MockNetwork();
  const { wallet, connection } = await openOfflineWallet(network);
  const rows = createRows(3);
  for (const row of rows.slice(2)) await wallet.send(row, stopAtState('queued'));
  connection.isOnline = true;
  const reportedKeys = new Set<string>();
  const payments = await wallet.sendBatch(rows, { onUpdate: ({ idempotencyKey }) => reportedKeys.add(idempotencyKey) });
  assert.deepEqual([[...reportedKeys], payments.map(({ idempotencyKey }) => idempotencyKey)], [['row-2', 'row-0', 'row-1'], ['row-0', 'row-1', 'row-2']]);
});
