// What identifies a payment: the forms of its key, its record in the storage, and the terms of a transfer without a reference.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { encodeText } from '../src/bytes.ts';
import { StoredValue } from '../src/client/storage.ts';
import { getElement } from '../src/errors.ts';
import { deriveReference, MemoryStorage, type Payment, type Transfer } from '../src/index.ts';
import { canonicalizeText } from '../src/protocol/canonical-text.ts';
import { computeTransferId } from '../src/protocol/hashes.ts';
import { joinMemo } from '../src/protocol/reference.ts';
import { signTransfer } from '../src/protocol/transfer.ts';
import { WalletState } from '../src/wallet/records.ts';
import { createOrders } from './support/manual-network.ts';
import { MockNetwork } from './support/mock-network.ts';
import { getTestSigner } from './support/test-chain.ts';
import { copyStorage, createConnection, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

const SIGNER = getTestSigner(0);

/** Executes the account's first transfer, as an earlier release signs it. */
async function executeEarlierTransfer(network: MockNetwork, memo: Uint8Array, amount = REQUEST.amount): Promise<Transfer> {
  const transfer = await signTransfer(network.testChain.chain.id, SIGNER, { recipient: REQUEST.recipient, amount, fee: 0n, nonce: 0n, expiry: 1000n, memo });
  network.addBlock(transfer);
  return transfer;
}

test('every form of a key and a memo pays once, on one storage and on two, and verifies', async () => {
  for (const forms of [['Jose\u0301', 'Jos\u00e9', ' Jos\u00e9\t'], ['\u095b', '\u091c\u093c'], ['may-1 a', '\ufeffmay\u20111\u00a0a', 'ma\u00ady-1 a \u200e\u{e0041}']]) {
    for (const firstForm of forms) {
      const network = new MockNetwork();
      const [wallet, merchant] = [await openWallet(network), await network.openClient()];
      await wallet.send({ ...REQUEST, idempotencyKey: firstForm, memo: firstForm }, stopAtState('pending'));
      for (const form of forms) {
        for (const device of [wallet, await openWallet(network)]) {
          const { idempotencyKey, state, receipt } = await device.send({ ...REQUEST, idempotencyKey: form, memo: form });
          assert.deepEqual([idempotencyKey, state, network.getBalance(1)], [form, 'final', 1010n]);
          await merchant.verifyPayment(receipt?.bytes ?? '', { ...REQUEST, idempotencyKey: form, memo: form });
        }
      }
      await assert.rejects(wallet.sendBatch(forms.map((idempotencyKey) => ({ ...REQUEST, idempotencyKey }))), { message: /requests\[1\].*repeated/ });
    }
  }
});

test('keys of only invisible characters are distinct, as in Go', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network);
  for (const idempotencyKey of ['\u200b\u200b', '\u200b']) assert.equal((await wallet.send({ ...REQUEST, idempotencyKey })).state, 'final');
  assert.equal(network.getBalance(1), 1020n);
});

test('a queued payment is found and cancelled by another form of its key', async () => {
  const network = new MockNetwork();
  const connection = createConnection(network);
  const wallet = await openWallet(network, { fetch: connection.fetch });
  connection.isOnline = false;
  for (const idempotencyKey of [' a', 'a ', ' b']) await wallet.send({ ...REQUEST, idempotencyKey }, stopAtState('queued'));
  connection.isOnline = true;
  assert.equal(await wallet.cancelPayment('b'), true);
  assert.deepEqual([(await wallet.send({ ...REQUEST, idempotencyKey: 'a' })).state, await wallet.resumePayments(), network.getBalance(1)], ['final', [], 1010n]);
});

for (const isInterrupted of [false, true]) {
  test(`of two payments that release 0.3.0 queued under keys that look the same, the second is unsent${isInterrupted ? ' after a restart' : ''}`, async () => {
    const [network, storage] = [new MockNetwork(), new MemoryStorage()];
    const connection = createConnection(network);
    const wallet = await openWallet(network, { storage, fetch: connection.fetch });
    const request = { ...REQUEST, idempotencyKey: 'order' };
    connection.isOnline = false;
    await wallet.send(request, stopAtState('queued'));
    const stored = new StoredValue(storage, [...storage.items.keys()].find((key) => /wallet\/[0-9a-f]+$/.test(key)) ?? assert.fail('no wallet state'), WalletState);
    const state = (await stored.read()) ?? assert.fail('no wallet state');
    await stored.write({ ...state, queuedPayments: state.queuedPayments.flatMap((terms) => [terms, { ...terms, idempotencyKey: 'or\u200cder', amount: 20n }]) });
    if (isInterrupted) await (await openWallet(network, { storage })).resumePayments(stopAtState('pending'));
    const [restarted, updates] = [await openWallet(network, { storage }), [] as Payment[]];
    const payments = await restarted.resumePayments({ onUpdate: (payment) => updates.push(payment) });
    assert.deepEqual(payments.map(({ state, amount }) => [state, amount]), [['final', 10n], ['unsent', 20n]]);
    assert.match(payments[1]?.detail ?? '', /belongs to another payment, of 10/);
    assert.ok(updates.every(({ idempotencyKey, id }) => idempotencyKey === 'order' || id === undefined));
    assert.deepEqual([(await restarted.send(request)).state, await restarted.resumePayments(), network.getBalance(1)], ['final', [], 1010n]);
    await assert.rejects(restarted.send({ ...request, idempotencyKey: 'or\u200cder', amount: 20n }), { code: 'idempotency_conflict' });
  });
}

test('a queued payment is unsent if another device has paid its key with other terms', async () => {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  const connection = createConnection(network);
  const wallet = await openWallet(network, { storage, fetch: connection.fetch });
  connection.isOnline = false;
  await wallet.send({ ...REQUEST, amount: 20n }, stopAtState('queued'));
  await (await openWallet(network)).send(REQUEST);
  const payments = await (await openWallet(network, { storage })).resumePayments();
  assert.deepEqual([payments.map(({ state, amount }) => [state, amount]), network.getBalance(1)], [[['unsent', 20n]], 1010n]);
});

// The Go client has the same cases. U+1DF9 is of Unicode 10, U+11935 of 13 and U+105D2 of 16.
test('the canonical form uses only the tables of Unicode 8', () => {
  for (const [text, expected] of [
    ['e\u0301\u{105d2}\u0307e\u0301', '\u00e9\u{105d2}\u0307\u00e9'], ['\u{11935}\u{11930}', '\u{11935}\u{11930}'],
    ['x\u0301\u1df9', 'x\u0301\u1df9'], ['e\u1df9\u0301', 'e\u1df9\u0301'], ['x\u0301\u0323', 'x\u0323\u0301'], ['\u1100\u1161\u11a8', '\uac01'],
  ] as const) assert.equal(canonicalizeText(text), expected);
});

test('a key of a later Unicode version is found in the form that the runtime composes or decomposes, as release 0.3.0 paid it', async () => {
  const forms = ['\u{11935}\u{11930}', '\u{11938}'];
  for (const firstForm of forms) {
    const network = new MockNetwork();
    const wallet = await openWallet(network);
    for (const idempotencyKey of [firstForm, ...forms]) {
      for (const device of [wallet, await openWallet(network)]) assert.deepEqual([(await device.send({ ...REQUEST, idempotencyKey })).state, network.getBalance(1)], ['final', 1010n]);
    }
  }
});

test('texts that release 0.3.0 equated stay equal', async () => {
  const network = new MockNetwork();
  const [paidForm, form] = ['x\u0301\u1df9', 'x\u1df9\u0301'];
  await executeEarlierTransfer(network, joinMemo(encodeText(paidForm), deriveReference(SIGNER.publicKey, paidForm)));
  const payment = await (await openWallet(network)).send({ ...REQUEST, idempotencyKey: form, memo: form });
  assert.deepEqual([payment.state, network.getBalance(1)], ['final', 1010n]);
});

test('a key that an earlier release paid in its raw form is found', async () => {
  for (const [paidForm, form] of [['Jose\u0301', 'Jose\u0301'], ['Jose\u0301', 'Jos\u00e9'], [' a', ' a'], [' a', 'a'], ['order-1\r\n', 'order-1'], ['a\u00a0', ' a'], ['\ufeffa', 'a'], ['a\u200b', 'a'], ['a\u200db', ' a\u200db'], ['a\u200db ', 'a\u200db']] as const) {
    const network = new MockNetwork();
    await executeEarlierTransfer(network, joinMemo(new Uint8Array(), deriveReference(SIGNER.publicKey, paidForm)));
    const { receipt } = await (await openWallet(network)).send({ ...REQUEST, idempotencyKey: form });
    await (await network.openClient()).verifyPayment(receipt?.bytes ?? '', { ...REQUEST, idempotencyKey: form, memo: null });
    assert.equal(network.getBalance(1), 1010n);
  }
});

test('a key that an earlier release paid in any raw form is found by the memo that has that form', async () => {
  const [network, storage, paidForm, request] = [new MockNetwork(), new MemoryStorage(), '  e\u0301\u00e9  ', { ...REQUEST, idempotencyKey: '\u00e9\u00e9', memo: '\u00e9\u00e9' }];
  await executeEarlierTransfer(network, joinMemo(encodeText(paidForm), deriveReference(SIGNER.publicKey, paidForm)));
  await (await openWallet(network, { storage })).send(REQUEST);
  for (const options of [{ storage }, {}]) {
    const { receipt } = await (await openWallet(network, options)).send(request);
    await (await network.openClient()).verifyPayment(receipt?.bytes ?? '', { ...request, memo: null });
    assert.equal(network.getBalance(1), 1020n);
  }
});

test('binary and blank keys stay distinct, and no form of the reserved prefix is accepted', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network);
  for (const idempotencyKey of ['\x00\x09', '\x00\x0a', ' ', '\t']) await wallet.send({ ...REQUEST, idempotencyKey });
  await assert.rejects(wallet.send({ ...REQUEST, idempotencyKey: ' nonce-gap/7' }), { code: 'invalid_argument' });
  assert.equal(network.getBalance(1), 1040n);
});

test('a forgotten key stays paid, and its receipt is freed', async () => {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  const wallet = await openWallet(network, { storage });
  const { id, receipt } = await wallet.send(REQUEST);
  const getStorageSize = () => [...storage.items.values()].join('').length;
  const size = getStorageSize();
  await wallet.forgetPayment(REQUEST.idempotencyKey);
  assert.ok(size - getStorageSize() > (receipt?.bytes.length ?? Infinity));
  for (const options of [{}, { isNewKey: true }, { allowRetry: true }]) {
    const payment = await (await openWallet(network, { storage })).send({ ...REQUEST, ...options });
    assert.deepEqual([payment.state, payment.id, payment.receipt, network.getBalance(1)], ['final', id, undefined, 1010n]);
  }
  await assert.rejects(wallet.send({ ...REQUEST, amount: 11n }), { code: 'idempotency_conflict' });
});

test('a storage that lost a record or a segment of its index signs nothing for a paid key', async () => {
  const [network, storage, orders] = [new MockNetwork(), new MemoryStorage(), createOrders(258)];
  await (await openWallet(network, { storage }, { isOnlyDevice: true })).sendBatch(orders);
  for (const order of [getElement(orders, 0), getElement(orders, 257)]) {
    for (const lostNames of [[deriveReference(SIGNER.publicKey, order.idempotencyKey)], [deriveReference(SIGNER.publicKey, order.idempotencyKey), '/index/']]) {
      const damaged = copyStorage(storage);
      for (const key of storage.items.keys()) if (lostNames.some((name) => key.includes(name))) damaged.removeItem(key);
      assert.equal(damaged.items.size, storage.items.size - lostNames.length);
      await assert.rejects((await openWallet(network, { storage: damaged })).send(order), { code: 'invalid_storage' });
    }
  }
  assert.equal(network.getBalance(1), 1258n);
});

test('a transfer without a reference stops a payment with its terms, and is named', async () => {
  for (const change of [{ amount: 11n }, { memo: 'other' }, { allowSameTerms: true }, { isNewKey: true }]) {
    const [network, storage, request] = [new MockNetwork(), new MemoryStorage(), { ...REQUEST, memo: ' invoice' }];
    const id = computeTransferId(network.testChain.chain.id, await executeEarlierTransfer(network, encodeText('invoice')));
    const expectedError = { code: 'same_terms', message: new RegExp(`${id} with nonce 0`) };
    await assert.rejects((await openWallet(network, { storage })).send(request), expectedError);
    const restarted = await openWallet(network, { storage });
    await assert.rejects(restarted.sendBatch([...createOrders(1), request]), expectedError);
    await assert.rejects(restarted.send({ ...request, isNewKey: true, allowRetry: true }), expectedError);
    assert.deepEqual([network.receivedTransfers.length, (await restarted.send({ ...request, ...change })).state], [0, 'final']);
  }
});

test('a failed transfer without a reference stops no payment', async () => {
  const network = new MockNetwork();
  await executeEarlierTransfer(network, new Uint8Array(), 1500n);
  network.addBlock(await signTransfer(network.testChain.chain.id, getTestSigner(2), { recipient: (await openWallet(network)).address, amount: 500n, fee: 0n, nonce: 0n, expiry: 1000n, memo: new Uint8Array() }));
  assert.equal((await (await openWallet(network)).send({ ...REQUEST, amount: 1500n })).state, 'final');
});

test('a check by key alone refuses a memo that may name another order', async () => {
  const network = new MockNetwork();
  const [wallet, merchant] = [await openWallet(network), await network.openClient()];
  const payOrder = async (idempotencyKey: string, memo: string) => (await wallet.send({ ...REQUEST, idempotencyKey, memo })).receipt?.bytes ?? assert.fail();
  const bytes = await payOrder('order-1', 'order-2');
  await assert.rejects(merchant.verifyPayment(bytes, { ...REQUEST, memo: null }), { code: 'payment_mismatch', message: /pass the expected memo/ });
  for (const expected of [{ memo: 'order-2' }, { memo: 'order-2', idempotencyKey: undefined }, { memo: null, allowAnyOrder: true }]) await merchant.verifyPayment(bytes, { ...REQUEST, ...expected });
  for (const [idempotencyKey, memo] of [['order-3', ''], ['order-4', 'order-4']] as const) await merchant.verifyPayment(await payOrder(idempotencyKey, memo), { ...REQUEST, idempotencyKey, memo: null });
});
