// One order moves money once, and only the money that the payer meant.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { convertAddressToHex, decodeText, encodeBase64, MemoryStorage, parseAddress, type Payment, type PaymentState, type Wallet } from '../src/index.ts';
import { buildRefusal, buildTransactionList, MockNetwork } from './support/mock-network.ts';
import { getTestAddress, getTestSigner } from './support/test-chain.ts';
import { countDistinctTransfers, createConnection, getTransfer, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

test('a mistyped address, bare hex and a public key are refused as recipients, and reads accept hex', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network);
  const hex = convertAddressToHex(REQUEST.recipient);
  const mistyped = Array.from(REQUEST.recipient, (character, index) => REQUEST.recipient.slice(0, index) + (character === 'q' ? 'p' : 'q') + REQUEST.recipient.slice(index + 1));
  for (const recipient of [...mistyped, hex, getTestSigner(1).publicKey]) await assert.rejects(wallet.send({ ...REQUEST, recipient }), { code: 'invalid_argument', message: /recipient/ });
  assert.equal((await wallet.send({ ...REQUEST, recipient: parseAddress(hex) })).state, 'final');
  assert.equal((await (await network.openClient()).getAccount(` 0x${hex}\n`)).balance, 1010n);
});

test('an implausible fee needs allowHighFee', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network);
  await assert.rejects(wallet.send({ ...REQUEST, fee: 11n }), { code: 'excessive_fee' });
  await assert.rejects(wallet.send({ ...REQUEST, amount: 2000n, fee: 900n }), { code: 'insufficient_funds' });
  assert.equal((await wallet.send({ ...REQUEST, fee: 11n, allowHighFee: true })).state, 'final');
  network.setProducerBehavior(() => buildRefusal(404, 'not_found'));
  await assert.rejects(wallet.send({ ...REQUEST, idempotencyKey: 'unread', amount: 2000n, fee: 900n }), { code: 'excessive_fee' });
  assert.deepEqual([network.getBalance(0), countDistinctTransfers(network)], [979n, 1]);
});

test('a payment without a fee pays the going fee within its limits', async () => {
  const cases = [
    { hint: '7', expected: 7n },
    { hint: '18446744073709551615', expected: 10n },
    { hint: '500', maxFee: 40n, expected: 40n },
    { hint: '7', request: { fee: 0n }, expected: 0n },
    { hint: '7', request: { amount: 997n }, expected: 3n },
    { hint: '-7', expected: 0n },
  ];
  for (const { hint, maxFee, request, expected } of cases) {
    const network = new MockNetwork();
    const fetchWithHint: typeof fetch = async (input, init) => {
      const response = await network.fetch(input, init);
      response.headers.set('Going-Fee', hint);
      return response;
    };
    const payment = await (await openWallet(network, { fetch: fetchWithHint }, { maxFee })).send({ ...REQUEST, ...request });
    assert.deepEqual([payment.state, getTransfer(payment).fee], ['final', expected]);
  }
});

test('equal payments of two devices under different keys have different IDs, and both are paid', async () => {
  const network = new MockNetwork();
  const devices = [await openWallet(network), await openWallet(network)];
  network.addBlock();
  network.isHalted = true;
  for (const device of devices) await device.getAccount();
  network.isHalted = false;
  const payments = await Promise.all(devices.map((device, index) => device.send({ ...REQUEST, idempotencyKey: `order-${index}` })));
  assert.deepEqual([payments.map(({ state }) => state), new Set(payments.map(({ id }) => id)).size, network.getBalance(1)], [['final', 'final'], 2, 1020n]);
});

test('one key that two devices signed is final on both, whichever nonce paid it', async () => {
  for (const earlierKeys of [[], ['other']]) {
    const network = new MockNetwork();
    const [phone, tablet] = [await openWallet(network), await openWallet(network, {}, { expiryBlocks: 500 })];
    await phone.send(REQUEST, stopAtState('pending'));
    for (const idempotencyKey of earlierKeys) await tablet.send({ ...REQUEST, idempotencyKey });
    const { id } = await tablet.send(REQUEST);
    const payment = await phone.send(REQUEST);
    assert.deepEqual([payment.state, payment.id, network.getBalance(0)], ['final', id, 990n - 10n * BigInt(earlierKeys.length)]);
  }
});

test('several payments of an idle device do not repeat the payment of another device', async (context) => {
  const requests = [{ ...REQUEST, idempotencyKey: 'order-2' }, REQUEST] as const;
  const sendAfterOpenPayment = async (wallet: Wallet) => {
    const first = await new Promise<{ result: Promise<Payment> }>((resolve) => {
      const result: Promise<Payment> = wallet.send(requests[0], { onUpdate: () => resolve({ result }) });
    });
    return Promise.all([first.result, wallet.send(requests[1])]);
  };
  for (const sendRequests of [(wallet: Wallet) => wallet.sendBatch([...requests]), (wallet: Wallet) => Promise.all(requests.map((request) => wallet.send(request))), sendAfterOpenPayment]) {
    const network = new MockNetwork();
    const [idle, other] = [await openWallet(network), await openWallet(network)];
    await idle.getAccount();
    const { id } = await other.send(REQUEST);
    const getTime = Date.now;
    const clock = context.mock.method(Date, 'now', () => getTime() + 10_000);
    const payments = await sendRequests(idle);
    clock.mock.restore();
    assert.deepEqual([payments.map(({ state }) => state), payments[1]?.id, network.getBalance(1)], [['final', 'final'], id, 1020n]);
  }
});

test('a restored phone finds a paid order, although an endpoint omits it, and signs nothing if all do', async () => {
  const network = new MockNetwork();
  const lost = await openWallet(network);
  const request = { ...REQUEST, amount: 900n, memo: 'invoice 1' };
  const { id } = await lost.send(request);
  await lost.send({ ...REQUEST, idempotencyKey: 'order-2' });
  network.setProducerBehavior(({ path }) => (path.endsWith('/transactions') ? buildTransactionList(network.listReceipts(({ nonce }) => nonce === 1n)) : undefined));
  const restored = await openWallet(network);
  await assert.rejects(restored.send(request), { code: 'incomplete_history', message: /lacks nonce 0/ });
  network.behaviors.producer1 = undefined;
  const payment = await restored.send(request);
  assert.deepEqual([payment.state, payment.id, decodeText(payment.memo), countDistinctTransfers(network)], ['final', id, 'invoice 1', 2]);
  await assert.rejects(restored.send({ ...request, idempotencyKey: 'order-2' }), { code: 'idempotency_conflict' });
});

test('a merchant identifies a sale by its memo or its key, in a receipt as people save it', async () => {
  const network = new MockNetwork();
  const { receipt } = await (await openWallet(network)).send(REQUEST);
  assert.ok(receipt);
  const merchant = await network.openClient();
  for (const encoded of [receipt.bytes, Uint8Array.of(...receipt.bytes, 13, 10), `${encodeBase64(receipt.bytes).replace(/.{76}/g, '$&\n')}\n`]) {
    assert.equal((await merchant.verifyPayment(encoded, { ...REQUEST, memo: '' })).id, receipt.id);
  }
  await assert.rejects(merchant.verifyPayment(receipt.bytes, { ...REQUEST, idempotencyKey: 'order-2', memo: null }), { code: 'payment_mismatch' });
  await assert.rejects(merchant.verifyPayment(receipt.bytes, { ...REQUEST, idempotencyKey: undefined, memo: '' }), { code: 'invalid_argument' });
  await assert.rejects(merchant.verifyReceipt(Uint8Array.of(...receipt.bytes, 0)), { code: 'invalid_encoding' });
});

test('payments made offline wait across a restart, and are then sent, refused or cancelled', async () => {
  const network = new MockNetwork();
  const connection = createConnection(network);
  const options = { storage: new MemoryStorage(), fetch: connection.fetch };
  const wallet = await openWallet(network, options);
  connection.isOnline = false;
  for (const [idempotencyKey, amount] of [['unfunded', 5000n], ['cancelled', 1n], ['sent', 10n]] as const) assert.equal((await wallet.send({ ...REQUEST, idempotencyKey, amount }, stopAtState('queued'))).state, 'queued');
  await assert.rejects(wallet.send({ ...REQUEST, idempotencyKey: 'sent', amount: 11n }), { code: 'idempotency_conflict' });
  assert.equal(await wallet.cancelPayment('cancelled'), true);
  const payments = await (await openWallet(network, options)).resumePayments({ onUpdate: () => setImmediate(() => (connection.isOnline = true)) });
  assert.deepEqual([payments.map(({ state }) => state), network.getBalance(0)], [['unsent', 'final'], 990n]);
  assert.match(payments[0]?.detail ?? '', /balance 1000 is less/);
  assert.deepEqual([await wallet.cancelPayment('sent'), await wallet.resumePayments()], [false, []]);
});

test('a transfer that expired while the device was offline is signed again', async () => {
  const network = new MockNetwork();
  const connection = createConnection(network);
  const options = { storage: new MemoryStorage(), fetch: connection.fetch };
  const wallet = await openWallet(network, options, { expiryBlocks: 2 });
  await wallet.getAccount();
  connection.isOnline = false;
  const { expiry } = getTransfer(await wallet.send(REQUEST, { timeoutMs: 100 }));
  while (network.blocks.length <= expiry) network.addBlock();
  connection.isOnline = true;
  const states: PaymentState[] = [];
  await (await openWallet(network, options)).resumePayments({ onUpdate: ({ state }) => states.push(state) });
  assert.deepEqual([states, network.getBalance(0)], [['pending', 'queued', 'pending', 'final'], 990n]);
});

const BATCH = [1, 2, 3].map((index) => ({ idempotencyKey: `row-${index}`, recipient: getTestAddress(index), amount: BigInt(index) }));

test('a batch with a repeated key, an invalid row or too few funds signs nothing', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network);
  await assert.rejects(wallet.sendBatch([...BATCH, ...BATCH]), { code: 'invalid_argument', message: /requests\[3\].*repeated/ });
  await assert.rejects(wallet.sendBatch([...BATCH, { ...REQUEST, amount: 0n }]), { code: 'invalid_argument', message: /order-1.*amount/ });
  await assert.rejects(wallet.sendBatch([...BATCH, { ...REQUEST, amount: 995n }]), { code: 'insufficient_funds' });
  assert.deepEqual([await wallet.sendBatch([]), await wallet.resumePayments(), network.receivedTransfers], [[], [], []]);
});

test('a batch pays each row once after a crash at any storage write', async () => {
  let writeLimit = 0;
  for (let hasCrashed = true; hasCrashed; writeLimit++) {
    const network = new MockNetwork();
    const storage = new MemoryStorage();
    const wallet = await openWallet(network, { storage });
    let writeCount = 0;
    storage.setItem = (key, value) => (writeCount++ < writeLimit ? storage.items.set(key, value) : assert.fail('crash'));
    hasCrashed = await wallet.sendBatch(BATCH).then(() => false, (error: unknown) => (error as Error).message === 'crash');
    writeCount = -Infinity;
    const finalCounts: number[] = [];
    const payments = await (await openWallet(network, { storage })).sendBatch(BATCH, { onProgress: ({ finalCount }) => finalCounts.push(finalCount) });
    assert.deepEqual([payments.map(({ receipt }) => receipt?.transfer.amount), finalCounts, network.getBalance(0), countDistinctTransfers(network)], [[1n, 2n, 3n], [1, 2, 3], 994n, 3]);
  }
  assert.ok(writeLimit > 6, `${writeLimit} crash points`);
});
