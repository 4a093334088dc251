// What a search of the account's history stores, and the search that follows an upgrade of the storage.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { StoredValue } from '../src/client/storage.ts';
import { getElement } from '../src/errors.ts';
import { convertAddressToHex, getCheckpoint, MemoryStorage, type KeyValueStorage, type Payment } from '../src/index.ts';
import { deriveReference, joinMemo } from '../src/protocol/reference.ts';
import { signTransfer } from '../src/protocol/transfer.ts';
import { decodeEarlierRecord, PaymentRecord } from '../src/wallet/records.ts';
import { loadFixture } from './support/fixtures.ts';
import { createOrders, HISTORY_PATH } from './support/manual-network.ts';
import { buildRefusal, buildTransactionList, MockNetwork, type Behavior } from './support/mock-network.ts';
import { getTestAddress, getTestSigner } from './support/test-chain.ts';
import { copyStorage, openWallet, REQUEST } from './support/wallets.ts';

const FORGOTTEN_REQUEST = { ...REQUEST, idempotencyKey: 'forgotten' };

const pruneHistory: Behavior = ({ path, transfer }) => {
  if (HISTORY_PATH.test(path)) return buildTransactionList([], undefined, 100);
  return !transfer && path.startsWith('/v1/transactions/') ? buildRefusal(404, 'not_found') : undefined;
};
const refuseHistory: Behavior = ({ path }) => (HISTORY_PATH.test(path) ? buildRefusal(429, 'overloaded') : undefined);
const countHistoryRequests = ({ requestLog }: MockNetwork) => requestLog.filter((entry) => /accounts.*transactions/.test(entry)).length;

const hideKeyList = (storage: MemoryStorage): KeyValueStorage => ({ getItem: (key) => storage.getItem(key), setItem: (key, value) => storage.setItem(key, value), removeItem: (key) => storage.removeItem(key) });

/** Returns a storage that has paid one order after `orderCount` orders of another device. */
async function restoreStorage(orderCount: number) {
  const [network, storage, orders] = [new MockNetwork(), new MemoryStorage(), createOrders(orderCount)];
  const payments = await (await openWallet(network)).sendBatch(orders);
  assert.ok((await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'new' })).receipt);
  return { network, storage, orders, payments };
}

test('a search stores under 300 characters for each past payment', async () => {
  const [network, storage, signer, paymentCount] = [new MockNetwork(), new MemoryStorage(), getTestSigner(0), 400];
  network.addBlock(...await Promise.all(createOrders(paymentCount).map(({ idempotencyKey, recipient, amount }, nonce) => {
    const memo = joinMemo(new Uint8Array(), deriveReference(signer.publicKey, idempotencyKey));
    return signTransfer(network.testChain.chain.id, signer, { recipient, amount, fee: 0n, nonce: BigInt(nonce), expiry: 1000n, memo });
  })));
  assert.equal((await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'new' }, { timeoutMs: 300_000 })).receipt?.transfer.nonce, 400n);
  const walletSize = [...storage.items].reduce((sum, [key, value]) => sum + (key.includes('/wallet/') ? key.length + value.length : 0), 0);
  assert.ok(walletSize < 300 * paymentCount, `the wallet has ${walletSize} characters`);
});

test('an order that an earlier search recorded gets its receipt when it is repeated, and stays paid without one', async () => {
  const { network, storage, orders, payments } = await restoreStorage(20);
  const backup = copyStorage(storage);
  const repeated = await (await openWallet(network, { storage })).sendBatch(orders);
  assert.deepEqual(repeated.map(({ receipt }) => receipt?.bytes), payments.map(({ receipt }) => receipt?.bytes));
  network.setProducerBehavior(pruneHistory);
  assert.ok((await (await openWallet(network, { storage })).getPayment('order-0'))?.receipt);
  const wallet = await openWallet(network, { storage: backup, checkerUrls: [] });
  assert.deepEqual((await wallet.sendBatch(orders)).map(({ state, id, receipt }) => [state, id, receipt]), payments.map(({ id }) => ['final', id, undefined]));
  await assert.rejects(wallet.send({ ...getElement(orders, 0), amount: 2n }), { code: 'idempotency_conflict' });
  assert.equal(network.getBalance(1), 1030n);
});

test('a repeated order waits for its receipt while the producer that retains it fails', async () => {
  const { network, storage, orders, payments } = await restoreStorage(1);
  let refusalCount = 0;
  network.setProducerBehavior(pruneHistory);
  network.behaviors.producer1 = ({ path }) => (path.startsWith('/v1/transactions/') && refusalCount++ < 3 ? buildRefusal(503, 'not_ready') : undefined);
  const payment = await (await openWallet(network, { storage, checkerUrls: [] })).send(getElement(orders, 0));
  assert.deepEqual(payment.receipt?.bytes, getElement(payments, 0).receipt?.bytes);
});

test('a repeated order whose receipt request times out is final without it, and the next call has it', async () => {
  const { network, storage, orders, payments } = await restoreStorage(1);
  const wallet = await openWallet(network, { storage, checkerUrls: [] });
  network.setProducerBehavior(({ path }) => (path.startsWith('/v1/transactions/') ? buildRefusal(503, 'not_ready') : undefined));
  const { state, receipt } = await wallet.send(getElement(orders, 0), { timeoutMs: 200 });
  assert.deepEqual([state, receipt], ['final', undefined]);
  network.setProducerBehavior(undefined);
  assert.deepEqual((await wallet.send(getElement(orders, 0))).receipt?.bytes, getElement(payments, 0).receipt?.bytes);
});

test('a batch delivers its new rows while it waits for the receipt of a paid one', async () => {
  const { network, storage, orders } = await restoreStorage(1);
  const [controller, updates] = [new AbortController(), [] as string[]];
  network.setProducerBehavior(pruneHistory);
  network.behaviors.producer1 = ({ path }) => (path.startsWith('/v1/transactions/') ? buildRefusal(503, 'not_ready') : undefined);
  const onUpdate = ({ idempotencyKey, state }: Payment) => {
    if (state === 'final' && updates.push(idempotencyKey) === 1) controller.abort();
  };
  const payments = await (await openWallet(network, { storage, checkerUrls: [] })).sendBatch([...orders, { ...REQUEST, idempotencyKey: 'row-2' }], { signal: controller.signal, onUpdate });
  assert.deepEqual([payments.map(({ state }) => state), updates], [['final', 'final'], ['row-2', 'order-0']]);
});

test('histories and receipts come from an archive that follows 8 pruning producers', async (context) => {
  const { network, storage, orders } = await restoreStorage(1);
  const producerUrls = Array.from({ length: 9 }, (_, index) => `http://producer${index}.invalid`);
  for (let index = 0; index < 8; index++) network.behaviors[`producer${index}`] = pruneHistory;
  // Equal ranks keep the order of the URLs.
  context.mock.method(Math, 'random', () => 0);
  const options = { producerUrls, checkerUrls: [] };
  assert.equal((await (await network.openClient(options)).listPayments(getTestAddress(0))).isTruncated, false);
  const start = getCheckpoint(await (await new MockNetwork(network.testChain).openClient()).getAccount(getTestAddress(0)));
  assert.equal((await (await network.openClient(options)).getStatement(getTestAddress(0), { start: { ...start, number: 0n }, fromNumber: 1n })).entries.length, 2);
  for (const restored of [new MemoryStorage(), storage]) assert.equal((await (await openWallet(network, { ...options, storage: restored })).send(getElement(orders, 0))).receipt?.transfer.nonce, 0n);
});

test('a storage that lost its imported transfers signs nothing for their keys', async () => {
  const { network, storage, orders } = await restoreStorage(2);
  for (const key of storage.items.keys()) if (key.includes('/imported/')) storage.removeItem(key);
  await assert.rejects((await openWallet(network, { storage })).send(getElement(orders, 0)), { code: 'invalid_storage' });
});

test('an upgraded storage searches once, and finds a key that release 0.2.0 forgot', async (context) => {
  const { network, storage } = loadFixture(context, 2);
  const { state, receipt } = await (await openWallet(network, { storage })).send(FORGOTTEN_REQUEST);
  assert.deepEqual([state, receipt?.transfer.nonce, network.getBalance(1)], ['final', 1n, 1020n]);
  const wallet = await openWallet(network, { storage });
  await wallet.resumePayments();
  assert.deepEqual([(await wallet.send(REQUEST)).state, countHistoryRequests(network)], ['final', 1]);
});

test('an upgraded storage pays without its old history only if every producer lacks that', async (context) => {
  const { network, storage } = loadFixture(context, 2);
  const producerUrls = Array.from({ length: 10 }, (_, index) => `http://producer${index}.invalid`);
  for (const index of producerUrls.keys()) network.behaviors[`producer${index}`] = index === 9 ? refuseHistory : pruneHistory;
  await assert.rejects((await openWallet(network, { storage, producerUrls })).send(FORGOTTEN_REQUEST), { code: 'incomplete_history' });
  network.behaviors.producer9 = undefined;
  assert.equal((await (await openWallet(network, { storage: copyStorage(storage), producerUrls })).send(FORGOTTEN_REQUEST)).transfer?.nonce, 1n);
  network.behaviors.producer9 = pruneHistory;
  assert.equal((await (await openWallet(network, { storage, producerUrls })).send(REQUEST)).state, 'final');
  network.setProducerBehavior(refuseHistory);
  assert.equal((await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'order-2' })).state, 'final');
});

test('the search after an upgrade ends although each pruned history takes several calls to read', async (context) => {
  const { network, storage } = loadFixture(context, 2);
  for (let nonce = 0n; nonce < 6n; nonce++) network.addBlock(await signTransfer(network.testChain.chain.id, getTestSigner(2), { recipient: getTestAddress(0), amount: 1n, fee: 0n, nonce, expiry: 1000n, memo: new Uint8Array() }));
  const credits = network.listReceipts(({ recipient }) => recipient === getTestAddress(0)).reverse();
  let [controller, pageCount] = [new AbortController(), 0];
  network.setProducerBehavior(({ path, query }) => {
    if (!HISTORY_PATH.test(path)) return undefined;
    // Each call ends at its fourth page.
    if (++pageCount % 4 === 0) return sleep(0).then(() => controller.abort()).then(() => Promise.reject(new Error('aborted')));
    const index = Number(query.get('cursor'));
    return buildTransactionList([getElement(credits, index)], index + 1 < credits.length ? String(index + 1) : undefined, 3);
  });
  const wallet = await openWallet(network, { storage });
  let state = 'queued';
  for (let callCount = 0; callCount < 10 && state === 'queued'; callCount++) ({ state } = await wallet.send(REQUEST, { signal: (controller = new AbortController()).signal }));
  assert.equal(state, 'final');
});

test('an upgraded storage of release 0.1 that cannot list its keys refuses the terms of a transfer that it may not have made, and returns its own key', async (context) => {
  const { network, storage } = loadFixture(context, 1);
  const [wallet, request] = [await openWallet(network, { storage: hideKeyList(storage) }), { ...REQUEST, memo: 'invoice 1' }];
  await assert.rejects(wallet.send(request), { code: 'same_terms' });
  assert.equal((await wallet.send({ ...request, idempotencyKey: 'closed' })).receipt?.transfer.nonce, 0n);
  assert.equal((await wallet.send({ ...request, allowSameTerms: true })).state, 'final');
});

test('an upgraded storage that lists a record for each nonce needs no history, also to repeat the terms of release 0.1', async (context) => {
  const { network, storage } = loadFixture(context, 1);
  network.setProducerBehavior(refuseHistory);
  const wallet = await openWallet(network, { storage });
  await wallet.resumePayments();
  assert.deepEqual([(await wallet.send({ ...REQUEST, memo: 'invoice 1' })).state, countHistoryRequests(network)], ['final', 0]);
});

test('an upgraded localStorage needs no history, although it has no getAllKeys', async (context) => {
  // As in a browser, the items are the own enumerable properties, and the methods are inherited.
  class WebStorage implements KeyValueStorage {
    getItem(key: string): string | null {
      return Object.hasOwn(this, key) ? (Reflect.get(this, key) as string) : null;
    }

    setItem(key: string, value: string): void {
      Reflect.set(this, key, value);
    }

    removeItem(key: string): void {
      Reflect.deleteProperty(this, key);
    }
  }
  const original = Object.getOwnPropertyDescriptor(globalThis, 'Storage');
  Object.defineProperty(globalThis, 'Storage', { value: WebStorage, configurable: true });
  context.after(() => (original ? Object.defineProperty(globalThis, 'Storage', original) : Reflect.deleteProperty(globalThis, 'Storage')));
  const { network, storage } = loadFixture(context, 1);
  network.setProducerBehavior(refuseHistory);
  const wallet = await openWallet(network, { storage: Object.assign(new WebStorage(), Object.fromEntries(storage.items)) });
  await wallet.resumePayments();
  assert.deepEqual([(await wallet.send({ ...REQUEST, memo: 'invoice 1' })).state, countHistoryRequests(network)], ['final', 0]);
});

test('a listed record of an earlier release is found by any form of its key', async (context) => {
  const { network, storage } = loadFixture(context, 2);
  const { publicKey } = getTestSigner(0);
  const prefix = `bucketchain/wallet/${convertAddressToHex(getTestAddress(0))}/`;
  const getValue = (idempotencyKey: string) => new StoredValue(storage, prefix + deriveReference(publicKey, idempotencyKey), PaymentRecord, decodeEarlierRecord);
  await getValue('padded   ').write({ ...((await getValue('closed').read()) ?? assert.fail()), idempotencyKey: 'padded   ' });
  assert.equal((await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'padded' })).transfer?.nonce, 0n);
});

test('the search after an upgrade replaces a damaged record', async (context) => {
  const { network, storage } = loadFixture(context, 2);
  storage.setItem(`bucketchain/wallet/${convertAddressToHex(getTestAddress(0))}/${deriveReference(getTestSigner(0).publicKey, 'closed')}`, 'damaged');
  const wallet = await openWallet(network, { storage });
  assert.deepEqual([(await wallet.send(REQUEST)).state, (await wallet.getPayment('closed'))?.receipt?.transfer.nonce], ['final', 0n]);
});

for (const firstNumber of [0, 2]) {
  test(`a lagging history with first_number ${firstNumber} does not count as pruned`, async (context) => {
    const { network, storage } = loadFixture(context, 2);
    network.setProducerBehavior(({ path }) => (HISTORY_PATH.test(path) ? buildTransactionList([], undefined, firstNumber) : undefined));
    const laggingBehavior: Behavior = ({ path }) => (HISTORY_PATH.test(path) ? buildTransactionList([], undefined, firstNumber) : path.includes('/accounts/') ? network.buildAccountAnswer(getElement(network.blocks, 1), getTestAddress(0)) : undefined);
    if (firstNumber > 0) network.behaviors.producer1 = laggingBehavior;
    await assert.rejects((await openWallet(network, { storage })).send(FORGOTTEN_REQUEST), { code: 'incomplete_history' });
  });
}

test('a history that omits a transfer after an older one does not count as pruned', async (context) => {
  const { network, storage } = loadFixture(context, 2);
  network.setProducerBehavior(({ path }) => (HISTORY_PATH.test(path) ? buildTransactionList(network.listReceipts(({ nonce }) => nonce === 0n), undefined, 2) : undefined));
  await assert.rejects((await openWallet(network, { storage })).send(FORGOTTEN_REQUEST), { code: 'incomplete_history' });
});
