import assert from 'node:assert/strict';
import { test } from 'node:test';
import { StoredValue } from '../src/client/storage.ts';
import { getElement } from '../src/errors.ts';
import { convertAddressToHex, decodeBase64, deriveReference, encodeBase64, MemoryStorage, type KeyValueStorage } from '../src/index.ts';
import type { Codec } from '../src/protocol/codec.ts';
import { PaymentRecord, WalletState } from '../src/wallet/records.ts';
import { loadFixture } from './support/fixtures.ts';
import { createOrders } from './support/manual-network.ts';
import { MockNetwork } from './support/mock-network.ts';
import { getTestAddress, getTestSigner } from './support/test-chain.ts';
import { countDistinctTransfers, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

const STATE_KEY = `bucketchain/wallet/${convertAddressToHex(getTestAddress(0))}`;
const getRecordKey = (idempotencyKey: string) => `${STATE_KEY}/${deriveReference(getTestSigner(0).publicKey, idempotencyKey)}`;

/** Changes a value and keeps its checksum valid, as a fault in memory before the write would. */
async function changeValue<T>(storage: MemoryStorage, key: string, codec: Codec<T>, change: (value: T) => T): Promise<void> {
  const stored = new StoredValue(storage, key, codec);
  await stored.write(change((await stored.read()) ?? assert.fail(`${key} is not stored`)));
}

for (const [release, version, finalBalance] of [['0.2.0', 2, 960n], ['0.3.0', 3, 970n]] as const) {
  test(`a storage that release ${release} wrote keeps its closed, open and queued payments`, async (context) => {
    const { network, storage } = loadFixture(context, version);
    const wallet = await openWallet(network, { storage });
    const keys = ['closed', 'open', 'queued'];
    assert.deepEqual([await Promise.all(keys.map(async (key) => (await wallet.getPayment(key))?.state)), network.requestLog], [['final', 'pending', 'queued'], []]);
    assert.deepEqual((await wallet.resumePayments()).map(({ state }) => state), ['final', 'final']);
    for (const idempotencyKey of keys) assert.equal((await wallet.send({ ...REQUEST, idempotencyKey })).state, 'final');
    assert.equal(network.getBalance(0), finalBalance);
  });
}

test('a storage of release 0.2.0 waits for its own reservation, because it may be a copy whose original signed under that', async (context) => {
  const { network, storage, heldTransfers } = loadFixture(context, '2-reservation');
  const [wallet, orders] = [await openWallet(network, { storage }), createOrders(4).reverse()];
  await wallet.getAccount();
  const payments = await wallet.sendBatch(orders, { timeoutMs: 2000 });
  assert.deepEqual([new Set(payments.map(({ state }) => state)), network.receivedTransfers], [new Set(['queued']), []]);
  network.addBlock(...heldTransfers);
  assert.deepEqual([new Set((await wallet.sendBatch(orders)).map(({ state }) => state)), network.getBalance(1)], [new Set(['final']), 1004n]);
});

test('a storage that release 0.1.1 wrote keeps its genesis, checkpoint and payments', async (context) => {
  const { network, storage } = loadFixture(context, 1);
  assert.deepEqual([(await network.openClient({ storage })).latestHeader.number, network.requestLog], [1n, []]);

  for (let startCount = 0; startCount < 2; startCount++) {
    const wallet = await openWallet(network, { storage });
    for (const [idempotencyKey, memo, nonce] of [['new', '', 2n], ['closed', 'invoice 1', 0n], ['open', 'x'.repeat(256), 1n]] as const) {
      const { state, receipt } = await wallet.send({ ...REQUEST, idempotencyKey, memo });
      assert.deepEqual([state, receipt?.transfer.nonce], ['final', nonce]);
    }
  }
  assert.deepEqual([network.getBalance(0), decodeBase64(storage.getItem(STATE_KEY))[0]], [970n, 3]);
});

test('a changed bit in any byte of a wallet value, or a value under another key, is an error', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  const wallet = await openWallet(network, { storage });
  await wallet.send(REQUEST);
  await wallet.send({ ...REQUEST, idempotencyKey: 'open' }, stopAtState('pending'));
  for (const key of [STATE_KEY, getRecordKey(REQUEST.idempotencyKey)]) {
    const bytes = decodeBase64(storage.getItem(key));
    for (const damagedIndex of bytes.keys()) {
      storage.setItem(key, encodeBase64(bytes.map((byte, index) => (index === damagedIndex ? byte ^ (1 << index % 8) : byte))));
      await assert.rejects(wallet.send(REQUEST), { code: 'invalid_storage' }, `byte ${damagedIndex} of ${key}`);
    }
    storage.setItem(key, encodeBase64(bytes));
  }
  storage.setItem(getRecordKey('unpaid'), storage.getItem(getRecordKey(REQUEST.idempotencyKey)) ?? '');
  await assert.rejects(wallet.getPayment('unpaid'), { code: 'invalid_storage' });
});

test('a wrong nonce, chain ID or outcome under a valid checksum gives no false state', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  await (await openWallet(network, { storage })).send(REQUEST);
  await changeValue(storage, STATE_KEY, WalletState, (state) => ({ ...state, accountNonce: 65n }));
  const wallet = await openWallet(network, { storage });
  const { state, transfer } = await wallet.send({ ...REQUEST, idempotencyKey: 'order-2' });
  assert.deepEqual([state, transfer?.nonce], ['final', 1n]);

  await changeValue(storage, getRecordKey('order-2'), PaymentRecord, (record) => ({ ...record, outcome: { kind: 'replaced' as const, receipt: record.outcome?.receipt } }));
  await assert.rejects(wallet.getPayment('order-2'), { code: 'invalid_storage' });

  await wallet.send({ ...REQUEST, idempotencyKey: 'open' }, stopAtState('pending'));
  await changeValue(storage, STATE_KEY, WalletState, (state) => ({ ...state, openPayments: state.openPayments.map((record) => ({ ...record, chainId: '1'.repeat(64) })) }));
  await assert.rejects(wallet.getAccount(), { code: 'invalid_storage' });
});

test('two storage objects over one store sign each key once', async () => {
  const network = new MockNetwork();
  const store = new MemoryStorage();
  const wrapStore = (): KeyValueStorage => ({ getItem: (key) => store.getItem(key), setItem: (key, value) => new Promise(setImmediate).then(() => store.setItem(key, value)), removeItem: (key) => store.removeItem(key) });
  const wallets = [await openWallet(network, { storage: wrapStore() }), await openWallet(network, { storage: wrapStore() })];
  const payments = await Promise.all([0, 1, 1, 0].map((order, index) => getElement(wallets, index % 2).send({ ...REQUEST, idempotencyKey: `order-${order}` })));
  assert.deepEqual([new Set(payments.map(({ state }) => state)), countDistinctTransfers(network), network.getBalance(0)], [new Set(['final']), 2, 980n]);
});
