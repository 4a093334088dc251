// Several devices of one account, with producers that choose the transfer for each nonce and withhold reads.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { getElement } from '../src/errors.ts';
import { BucketchainError, decodeText, MemoryStorage, Wallet, type PaymentRequest, type Signer } from '../src/index.ts';
import { splitMemo } from '../src/protocol/reference.ts';
import { ACCOUNT_PATH, createOrders, HISTORY_PATH, ManualNetwork, SHORT_WAIT } from './support/manual-network.ts';
import { MockNetwork } from './support/mock-network.ts';
import { createRandom } from './support/random.ts';
import { getTestSigner } from './support/test-chain.ts';
import { getTransfer, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

for (const isNewKey of [false, true]) {
  test(`an order behind an open payment is not also paid by another device, with isNewKey ${isNewKey}`, async () => {
    const network = new ManualNetwork();
    const [first, second] = [await network.openDevice(), await network.openDevice()];
    await first.send({ ...REQUEST, idempotencyKey: 'earlier', amount: 1n }, SHORT_WAIT);
    await first.send({ ...REQUEST, isNewKey }, SHORT_WAIT);
    const paid = second.send(REQUEST);
    network.executeTransfers(await network.waitForTransfer(0n, 1));
    const payments = await network.executeDuring(paid, first.send(REQUEST));
    assert.deepEqual([payments.map(({ state }) => state), network.receivedAmount], [['final', 'final'], 10n]);
  });
}

test('the nonce of an unresolved payment may have paid any order', async () => {
  const network = new ManualNetwork();
  const first = await network.openDevice({ haltTimeoutMs: 100 });
  const earlier = { ...REQUEST, idempotencyKey: 'earlier', amount: 1n };
  await first.send(earlier, stopAtState('pending'));
  network.executeTransfers(getTransfer(await (await network.openDevice()).send(REQUEST, stopAtState('pending'))));
  network.withheldPaths = [HISTORY_PATH, HISTORY_PATH];
  assert.equal((await first.send(earlier)).state, 'unresolved');
  await assert.rejects(first.send(REQUEST, SHORT_WAIT), { code: 'incomplete_history' });
  network.withheldPaths = [HISTORY_PATH];
  assert.deepEqual([(await first.send(REQUEST)).state, network.receivedAmount], ['final', 10n]);
});

test('a withheld account delays an order and does not repeat it', async () => {
  const network = new ManualNetwork();
  const first = await network.openDevice();
  network.executeTransfers();
  await first.getAccount();
  await network.executeDuring((await network.openDevice()).send(REQUEST));
  network.withheldPaths = [ACCOUNT_PATH, ACCOUNT_PATH];
  const requests = [{ ...REQUEST, idempotencyKey: 'earlier', amount: 1n }, REQUEST];
  await assert.rejects(first.sendBatch(requests, SHORT_WAIT), { code: 'unavailable' });
  await network.executeDuring(...requests.map((request) => first.send(request, SHORT_WAIT)));
  network.withheldPaths = [];
  await network.executeDuring(first.sendBatch(requests));
  assert.equal(network.receivedAmount, 11n);
});

test('a new key that waited offline is not paid after another device has paid it', async () => {
  const network = new MockNetwork();
  let isOnline = true;
  const phone = await openWallet(network, { fetch: (input, init) => (isOnline ? network.fetch(input, init) : Promise.reject(new Error('offline'))) });
  isOnline = false;
  await phone.send({ ...REQUEST, isNewKey: true }, stopAtState('queued'));
  const { id } = await (await openWallet(network)).send(REQUEST);
  isOnline = true;
  assert.deepEqual([(await phone.resumePayments()).map((payment) => payment.id), network.getBalance(1)], [[id], 1010n]);
});

test('a restored phone pays new keys at once, although its history is withheld', async () => {
  const network = new ManualNetwork();
  await network.executeDuring((await network.openDevice()).send({ ...REQUEST, idempotencyKey: 'earlier' }));
  network.withheldPaths = [HISTORY_PATH, HISTORY_PATH];
  const restored = await network.openDevice();
  const payments = await network.executeDuring(...createOrders(6).map((order) => restored.send({ ...order, isNewKey: true })));
  assert.deepEqual([payments.filter(({ state }) => state === 'final').length, network.receivedAmount], [6, 16n]);
});

const ORDERS = createOrders(9);
for (const [name, secondBatch] of Object.entries({ same: ORDERS.slice(0, 6), reversed: ORDERS.slice(0, 6).reverse(), overlapping: ORDERS.slice(3), single: ORDERS.slice(5, 6) })) {
  test(`overlapping batches of two devices pay each order once: ${name}`, async () => {
    for (const winner of [0, 1]) {
      const network = new ManualNetwork();
      const calls = [(await network.openDevice()).sendBatch(ORDERS.slice(0, 6))];
      await network.waitForTransfer(0n);
      calls.push((await network.openDevice()).sendBatch(secondBatch));
      network.executeTransfers(await network.waitForTransfer(0n, winner).finally(() => network.waitForTransfer(0n, 1)));
      const states = (await network.executeDuring(...calls)).flat().map(({ state }) => state);
      assert.deepEqual([new Set(states), network.receivedAmount], [new Set(['final']), name === 'overlapping' ? 9n : 6n]);
    }
  });
}

test('a restored phone waits for the reservation of a lost one', async () => {
  const network = new ManualNetwork();
  const [orders, controller, storage] = [createOrders(5), new AbortController(), new MemoryStorage()];
  const lostCall = (await network.openDevice()).sendBatch(orders, { signal: controller.signal });
  const reservation = await network.waitForTransfer(0n);
  network.executeTransfers(reservation);
  assert.deepEqual([decodeText(splitMemo(reservation.memo).memo), (await network.waitForTransfer(5n)).expiry], ['reserve-nonces-below:6', reservation.expiry]);
  controller.abort();
  await lostCall;
  network.executeTransfers(await network.waitForTransfer(1n));
  assert.equal((await (await network.openDevice({ storage })).send(getElement(orders, 0))).state, 'final');
  const restored = await network.openDevice({ storage });
  const { state, detail } = await restored.send(getElement(orders, 4), SHORT_WAIT);
  assert.deepEqual([state, detail], ['queued', `another device has reserved the nonces below 6, until block ${reservation.expiry}`]);
  while (network.blocks.length <= reservation.expiry) network.executeTransfers();
  await network.executeDuring(restored.sendBatch(orders));
  assert.equal(network.receivedAmount, 5n);
});

test('a batch outlasts its reservation', async () => {
  const network = new ManualNetwork();
  const call = (await network.openDevice()).sendBatch(createOrders(5));
  const { expiry } = await network.waitForTransfer(0n);
  while (network.blocks.length < expiry - 1n) network.executeTransfers();
  await network.executeDuring(call);
  // The first row still has its bound nonce, and the others get a second reservation.
  assert.deepEqual([network.receivedAmount, network.nonce], [5n, 7n]);
});

test('the nonce of a payment that expires under a reservation is filled, so that the later ones execute', async (context) => {
  const [network, testSigner, getTimeMs] = [new ManualNetwork(), getTestSigner(0), Date.now];
  let signatureCount = 0;
  const signer: Signer = { publicKey: testSigner.publicKey, signMessage: (message) => (signatureCount++, testSigner.signMessage(message)) };
  // The device sleeps for 10 blocks after it has signed the reservation and one payment, so the others expire later.
  context.mock.method(Date, 'now', () => getTimeMs() + (signatureCount >= 2 ? 30_000 : 0));
  const wallet = new Wallet(await network.openClient({ checkerUrls: [] }), signer, { expiryBlocks: 5 });
  const calls = createOrders(4).map((order) => wallet.send(order));
  network.executeTransfers(await network.waitForTransfer(0n));
  const expiring = await network.waitForTransfer(1n);
  await network.waitForTransfer(4n);
  while (network.canExecute(expiring)) network.executeTransfers();
  assert.equal((await network.waitForTransfer(1n)).recipient, wallet.address);
  const states = (await network.executeDuring(...calls)).map(({ state }) => state);
  // No producer answered the submission of the expired transfer, so its payment is signed again, with nonce 5.
  assert.deepEqual([new Set(states), network.receivedAmount, network.nonce], [new Set(['final']), 4n, 6n]);
});

/** Makes a few batches or groups of concurrent calls, and ignores their refusals. */
async function sendRandomOrders(wallet: Wallet, getRandom: (bound: number) => number, orders: PaymentRequest[]): Promise<void> {
  const ignoreRefusal = (error: unknown) => assert.ok(error instanceof BucketchainError && ['incomplete_history', 'unavailable', 'stale'].includes(error.code), String(error));
  for (let round = 0; round < 4; round++) {
    const requests = [...new Set(Array.from({ length: 1 + getRandom(7) }, () => getElement(orders, getRandom(orders.length))))];
    const options = { timeoutMs: getRandom(2000) };
    const calls = getRandom(2) === 0 ? [wallet.sendBatch(requests, options)] : requests.map((request) => wallet.send(request, options));
    await Promise.all(calls.map((call) => call.catch(ignoreRefusal)));
  }
}

// Each seed fixes the orders of each device and the producers' choices, but not the timing. From seed 4 on, every order has `allowRetry`.
for (const seed of [0, 1, 2, 3, 4, 5, 6, 7]) {
  test(`devices with overlapping orders never pay one twice: seed ${seed}`, async () => {
    const [network, orders, getRandom, paidMemos] = [new ManualNetwork(), createOrders(16).map((order) => ({ ...order, allowRetry: seed >= 4 })), createRandom(4 * seed), new Set<string>()];
    const executeRandomTransfer = () => {
      const transfers = network.listExecutable();
      const selected = transfers.length > 0 ? [getElement(transfers, getRandom(transfers.length))] : [];
      network.executeTransfers(...selected);
      for (const { memo } of selected) paidMemos.add(memo.join());
      const repeatedNonces = network.receivedTransfers.filter((transfer) => paidMemos.has(transfer.memo.join()) && network.canExecute(transfer)).map(({ nonce }) => nonce);
      assert.deepEqual(repeatedNonces, [], 'a paid order can execute again');
    };
    const devices = Promise.all([1, 2, 3].map(async (device) => sendRandomOrders(await network.openDevice({ haltTimeoutMs: 1000 }), createRandom(4 * seed + device), orders)));
    while (!(await Promise.race([devices.then(() => true), sleep(getRandom(200), false)]))) {
      if (getRandom(5) === 0) network.withheldPaths = Array<RegExp | undefined>(1 + getRandom(2)).fill([undefined, undefined, HISTORY_PATH, ACCOUNT_PATH][getRandom(4)]);
      executeRandomTransfer();
    }
    while (network.receivedTransfers.some(network.canExecute)) executeRandomTransfer();
    for (const lastExpiry = Math.max(...network.receivedTransfers.map(({ expiry }) => Number(expiry))); network.blocks.length <= lastExpiry; ) network.executeTransfers();
    network.withheldPaths = [];
    await network.executeDuring((await network.openDevice()).sendBatch(orders));
    assert.equal(network.receivedAmount, BigInt(orders.length));
  });
}
