// A history whose transfers exceed the storage's quota.
import assert from 'node:assert/strict';
import { test, type TestContext } from 'node:test';
import { encodeText } from '../src/bytes.ts';
import { getElement } from '../src/errors.ts';
import { MemoryStorage } from '../src/index.ts';
import { deriveReference, joinMemo } from '../src/protocol/reference.ts';
import { signTransfer } from '../src/protocol/transfer.ts';
import { loadFixture } from './support/fixtures.ts';
import { LimitedStorage } from './support/limited-storage.ts';
import { createOrders, HISTORY_PATH } from './support/manual-network.ts';
import { buildTransactionList, MockNetwork, type Behavior } from './support/mock-network.ts';
import { getTestSigner, INITIAL_BALANCE } from './support/test-chain.ts';
import { copyStorage, openWallet, REQUEST } from './support/wallets.ts';

/** Executes a transfer of 1 for each of `idempotencyKeys`. That of undefined has no reference. */
async function addHistory(network: MockNetwork, idempotencyKeys: (string | undefined)[], memo: Uint8Array = new Uint8Array()): Promise<void> {
  const signer = getTestSigner(0);
  network.addBlock(...await Promise.all(idempotencyKeys.map((key, nonce) => {
    const fields = { recipient: REQUEST.recipient, amount: 1n, fee: 0n, nonce: BigInt(nonce), expiry: 1000n, memo: key === undefined ? memo : joinMemo(memo, deriveReference(signer.publicKey, key)) };
    return signTransfer(network.testChain.chain.id, signer, fields);
  })));
}

async function limitStorage(network: MockNetwork, freeSize: number, storage = new LimitedStorage()): Promise<LimitedStorage> {
  await (await openWallet(network, { storage })).getAccount();
  storage.quota = storage.size + freeSize;
  return storage;
}

const pruneHistory: Behavior = ({ path }) => (HISTORY_PATH.test(path) ? buildTransactionList([], undefined, 100) : undefined);

/** Lets `storage` accept only the first `probeCount` temporary values. */
function limitProbes(context: TestContext, storage: MemoryStorage, probeCount: number): void {
  context.mock.method(storage, 'setItem', (key: string, value: string) => (key.endsWith('/probe') && probeCount-- <= 0 ? assert.fail('quota') : void storage.items.set(key, value)));
}

const countHistoryRequests = ({ requestLog }: MockNetwork) => requestLog.filter((entry) => /accounts.*transactions/.test(entry)).length;

test('a history that does not fit is searched once in each process, and no order is paid twice', async () => {
  const [network, orders] = [new MockNetwork(), createOrders(30)];
  await (await openWallet(network)).sendBatch(orders);
  const storage = await limitStorage(network, 6000);
  for (const index of [0, 1]) {
    const wallet = await openWallet(network, { storage });
    assert.equal((await wallet.send({ ...REQUEST, idempotencyKey: `searched-${index}` })).state, 'final');
    const { state, receipt } = await wallet.send(getElement(orders, index));
    assert.deepEqual([state, receipt?.transfer.nonce, countHistoryRequests(network)], ['final', BigInt(index + 1), index + 1]);
    await assert.rejects(wallet.send({ ...getElement(orders, 9), amount: 2n }), { code: 'idempotency_conflict' });
    for (const key of [`searched-${index}`, `order-${index}`]) await wallet.forgetPayment(key);
  }
  assert.equal((await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'new', isNewKey: true })).state, 'final');
  assert.equal(network.getBalance(1), 1060n);
});

test('a history that fits in part is stored in part, and its rest does not count as searched by the next process', async (context) => {
  const [network, orders] = [new MockNetwork(), createOrders(150)];
  await addHistory(network, orders.map(({ idempotencyKey }) => idempotencyKey));
  const storage = new MemoryStorage();
  limitProbes(context, storage, 1);
  assert.equal((await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'searched' }, { timeoutMs: 300_000 })).state, 'final');
  network.setProducerBehavior(pruneHistory);
  const wallet = await openWallet(network, { storage });
  assert.equal((await wallet.send(getElement(orders, 149))).transfer?.nonce, 149n);
  await assert.rejects(wallet.send(getElement(orders, 0)), { code: 'incomplete_history' });
});

test('a history that fits the quota in part leaves space for the payments of the wallet', async () => {
  const [network, orders, memo] = [new MockNetwork(), createOrders(210), 'm'.repeat(48)];
  await addHistory(network, orders.map(({ idempotencyKey }) => idempotencyKey), encodeText(memo));
  const storage = await limitStorage(network, 100 * 1024 + 211 * 256);
  assert.equal((await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'searched' }, { timeoutMs: 300_000 })).state, 'final');
  network.setProducerBehavior(pruneHistory);
  const wallet = await openWallet(network, { storage });
  assert.deepEqual([(await wallet.getPayment('order-209'))?.state, await wallet.getPayment('order-0')], ['final', undefined]);
});

test('an unstored retry replaces the stored failure of its order', async (context) => {
  const [network, storage, signer] = [new MockNetwork(), new MemoryStorage(), getTestSigner(0)];
  const addOrder = async (nonce: bigint, amount: bigint) => {
    const fields = { recipient: REQUEST.recipient, amount, fee: 0n, nonce, expiry: 1000n, memo: joinMemo(new Uint8Array(), deriveReference(signer.publicKey, 'order')) };
    network.addBlock(await signTransfer(network.testChain.chain.id, signer, fields));
  };
  const searchHistory = async (idempotencyKey: string) => {
    await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey });
    return (await (await openWallet(network, { storage })).getPayment('order'))?.state;
  };
  await addOrder(0n, INITIAL_BALANCE + 1n);
  assert.equal(await searchHistory('first'), 'failed');
  await addOrder((await (await openWallet(network)).getAccount()).nonce, 1n);
  limitProbes(context, storage, 0);
  assert.equal(await searchHistory('second'), 'final');
});

test('unstored transfers are found by a padded key and by their terms', async () => {
  const network = new MockNetwork();
  await addHistory(network, ['padded\n', undefined, ...createOrders(20).map(({ idempotencyKey }) => idempotencyKey)], encodeText('memo'));
  const [storage, request] = [await limitStorage(network, 10_000), { ...REQUEST, amount: 1n, memo: 'memo' }];
  // The second process finds the padded key's record in the storage, where the index does not name it.
  for (const wallet of [await openWallet(network, { storage }), await openWallet(network, { storage })]) {
    await assert.rejects(wallet.send({ ...request, idempotencyKey: 'other' }), { code: 'same_terms' });
    assert.equal((await wallet.send({ ...request, idempotencyKey: 'padded' })).transfer?.nonce, 0n);
  }
});

test('the temporary value of a process that crashed is removed', async (context) => {
  const network = new MockNetwork();
  await (await openWallet(network)).sendBatch(createOrders(30));
  const storage = await limitStorage(network, 31 * (1024 + 256) + 100);
  const crashed = await openWallet(network, { storage });
  await crashed.getAccount();
  context.mock.method(storage, 'removeItem', () => assert.fail('crash'), { times: 1 });
  await assert.rejects(crashed.send({ ...REQUEST, idempotencyKey: 'searched' }), /crash/);
  assert.ok(storage.quota - storage.size < 200);
  assert.equal((await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'new', isNewKey: true })).state, 'final');
});

test('an upgraded storage does not count an unstored transfer as searched when older ones are pruned', async (context) => {
  const { network, storage } = loadFixture(context, 2);
  context.mock.method(storage, 'getAllKeys', () => []);
  limitProbes(context, storage, 0);
  network.setProducerBehavior(({ path }) => (HISTORY_PATH.test(path) ? buildTransactionList(network.listReceipts(({ nonce }) => nonce > 0n).reverse(), undefined, 2) : undefined));
  assert.equal((await (await openWallet(network, { storage })).send(REQUEST)).state, 'final');
  const [request, backup] = [{ ...REQUEST, idempotencyKey: 'forgotten' }, copyStorage(storage)];
  assert.equal((await (await openWallet(network, { storage })).send(request)).transfer?.nonce, 1n);
  network.setProducerBehavior(pruneHistory);
  await assert.rejects((await openWallet(network, { storage: backup })).send(request), { code: 'incomplete_history' });
});

test('a nearly full storage with a long history stores one payment of another device', async () => {
  const [network, storage] = [new MockNetwork(), new LimitedStorage()];
  await (await openWallet(network, { storage })).sendBatch(createOrders(30));
  await (await openWallet(network)).send({ ...REQUEST, idempotencyKey: 'other' });
  await limitStorage(network, 10_000, storage);
  await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'searched' });
  network.setProducerBehavior(pruneHistory);
  assert.equal((await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'later' })).state, 'final');
});

test('small imports that fill a storage pay no order twice, and payments continue once it has space', async () => {
  const [network, storage] = [new MockNetwork(), new LimitedStorage()];
  const otherDevice = await openWallet(network);
  await limitStorage(network, 6000, storage);
  const sendOrder = async (idempotencyKey: string) => (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey });
  const keys: string[] = [];
  let failureCount = 0;
  for (let index = 0; index < 12; index++) {
    keys.push(`other-${index}`, `own-${index}`);
    await otherDevice.send({ ...REQUEST, idempotencyKey: `other-${index}` });
    await sendOrder(`own-${index}`).then(async () => (await openWallet(network, { storage })).forgetPayment(`own-${index}`), (error: unknown) => {
      assert.match(String(error), /QuotaExceededError/);
      failureCount++;
    });
  }
  assert.ok(failureCount > 0, 'expected a full storage');
  storage.quota = Infinity;
  for (const key of keys) assert.equal((await sendOrder(key)).state, 'final');
  assert.equal(network.getBalance(1), INITIAL_BALANCE + BigInt(keys.length) * REQUEST.amount);
});
