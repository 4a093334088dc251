// Property tests with storages that are copied, restored or partly lost, faulty reads and cancellations. A seed fixes the choices, but not the timing.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { getElement, hasErrorCode } from '../src/errors.ts';
import { deriveReference, MemoryStorage, splitMemo, type Payment, type PaymentRequest, type Wallet } from '../src/index.ts';
import { createOrders, ManualNetwork } from './support/manual-network.ts';
import { buildRefusal, MockNetwork } from './support/mock-network.ts';
import { createRandom } from './support/random.ts';
import { getTestAddress, getTestSigner } from './support/test-chain.ts';
import { copyStorage, openWallet } from './support/wallets.ts';

type Random = ReturnType<typeof createRandom>;

const getReference = (idempotencyKey: string) => deriveReference(getTestSigner(0).publicKey, idempotencyKey);

function listPaidReferences({ blocks }: MockNetwork): (string | undefined)[] {
  const transactions = blocks.flatMap(({ buckets }) => buckets.flatMap((bucket) => bucket.transactions));
  return transactions.filter(({ result, transfer }) => result === 'executed' && transfer.recipient === getTestAddress(1)).map(({ transfer }) => splitMemo(transfer.memo).reference);
}

function ignoreRefusal(error: unknown): Payment[] {
  assert.ok(hasErrorCode(error, 'incomplete_history', 'unavailable', 'stale') || (hasErrorCode(error, 'invalid_storage') && error.message.includes('has lost its record')), String(error));
  return [];
}

/** The storages of one account's devices, with a backup from each write. */
class Backups {
  private readonly copies = [new MemoryStorage()];
  private readonly getRandom: Random;

  constructor(getRandom: Random) {
    this.getRandom = getRandom;
  }

  /** Returns a copy of a recent backup. One in three lacks a value. */
  restoreStorage(): MemoryStorage {
    const storage = copyStorage(getElement(this.copies, Math.max(this.copies.length - 1 - this.getRandom(40), 0)));
    const keys = [...storage.items.keys()].filter((key) => key.includes('/wallet/'));
    if (keys.length > 0 && this.getRandom(3) === 0) storage.removeItem(getElement(keys, this.getRandom(keys.length)));
    storage.setItem = (key, value) => {
      storage.items.set(key, value);
      this.copies.push(copyStorage(storage));
    };
    return storage;
  }
}

/** Returns a `fetch` whose reads of an account or its history may fail, be slow, or be outdated. */
function createFaultyFetch(network: MockNetwork, getRandom: Random, isEnabled = () => true): typeof fetch {
  return async (input, init) => {
    const fault = isEnabled() && (input as string).includes('/accounts/') ? getRandom(10) : undefined;
    if (fault === 0) throw new Error('connection reset');
    if (fault === 1) return buildRefusal(429, 'overloaded');
    if (fault === 2) await sleep(getRandom(400));
    if (fault === 3 && !(input as string).includes('/transactions')) return network.buildAccountAnswer(getElement(network.blocks, getRandom(network.blocks.length)), getTestAddress(0));
    return network.fetch(input, init);
  };
}

/** Sends some of `orders` as a batch or concurrently, and checks that each reported state is true. */
async function sendRandomOrders(network: MockNetwork, wallet: Wallet, getRandom: Random, orders: PaymentRequest[], timeoutMs: number): Promise<void> {
  const requests = [...new Set(Array.from({ length: 1 + getRandom(8) }, () => getElement(orders, getRandom(orders.length))))];
  const calls = getRandom(2) === 0 ? [wallet.sendBatch(requests, { timeoutMs })] : requests.map(async (request) => [await wallet.send(request, { timeoutMs })]);
  for (const { idempotencyKey, state } of (await Promise.all(calls.map((call) => call.catch(ignoreRefusal)))).flat()) {
    assert.ok(state !== 'unsent' && state !== 'failed', `${idempotencyKey} is ${state}`);
    if (state === 'final') assert.ok(listPaidReferences(network).includes(getReference(idempotencyKey)), `${idempotencyKey} is final and unpaid`);
  }
}

for (const seed of [0, 1, 2, 3]) {
  test(`concurrent devices on restored storages never pay an order twice, or a cancelled one: seed ${seed}`, async () => {
    const [network, getRandom, orders] = [new ManualNetwork(), createRandom(8 * seed), createOrders(24).map((order) => ({ ...order, allowRetry: seed % 2 === 1 }))];
    const [backups, cancelledReferences] = [new Backups(createRandom(8 * seed + 1)), new Set<string | undefined>()];
    const runDevice = async (device: number) => {
      const getDeviceRandom = createRandom(8 * seed + 2 + device);
      for (let round = 0; round < 4; round++) {
        const wallet = await network.openDevice({ storage: backups.restoreStorage(), fetch: createFaultyFetch(network, getDeviceRandom), haltTimeoutMs: 1000 });
        const [idempotencyKey, timeoutMs] = [`cancelled-${device}-${round}`, getDeviceRandom(2000)];
        const cancellation = sleep(getDeviceRandom(500)).then(() => wallet.cancelPayment(idempotencyKey));
        const call = wallet.send({ ...getElement(orders, 0), idempotencyKey }, { timeoutMs }).catch(ignoreRefusal);
        await Promise.all([call, sendRandomOrders(network, wallet, getDeviceRandom, orders, timeoutMs)]);
        if (!(await cancellation)) continue;
        cancelledReferences.add(getReference(idempotencyKey));
        assert.ok([undefined, 'expired', 'replaced'].includes((await wallet.getPayment(idempotencyKey))?.state), `${idempotencyKey} is stored after its cancellation`);
      }
    };
    const executeRandomTransfer = () => {
      const transfers = network.listExecutable();
      network.executeTransfers(...(transfers.length > 0 ? [getElement(transfers, getRandom(transfers.length))] : []));
      const forbiddenReferences = new Set([...listPaidReferences(network), ...cancelledReferences]);
      const repeated = network.receivedTransfers.filter((transfer) => network.canExecute(transfer) && forbiddenReferences.has(splitMemo(transfer.memo).reference));
      assert.deepEqual(repeated.map(({ nonce }) => nonce), [], 'a paid or cancelled order can execute');
    };
    const devices = Promise.all([0, 1, 2].map(runDevice));
    while (!(await Promise.race([devices.then(() => true), sleep(getRandom(200), false)]))) executeRandomTransfer();
    while (network.receivedTransfers.some(network.canExecute)) executeRandomTransfer();
    for (const lastExpiry = Math.max(...network.receivedTransfers.map(({ expiry }) => Number(expiry))); network.blocks.length <= lastExpiry; ) network.executeTransfers();
    await network.executeDuring((await network.openDevice()).sendBatch(orders));
    const paidReferences = listPaidReferences(network).filter((reference) => orders.some(({ idempotencyKey }) => getReference(idempotencyKey) === reference));
    assert.deepEqual([paidReferences.length, listPaidReferences(network).filter((reference) => cancelledReferences.has(reference))], [orders.length, []]);
  });

  test(`devices that take turns with isOnlyDevice never pay an order twice: seed ${seed}`, async () => {
    const [network, getRandom, orders] = [new MockNetwork(), createRandom(8 * seed + 5), createOrders(24).map((order) => ({ ...order, allowRetry: seed % 2 === 1 }))];
    const backups = new Backups(createRandom(8 * seed + 6));
    let areReadsFaulty = true;
    const fetchUrl = createFaultyFetch(network, createRandom(8 * seed + 7), () => areReadsFaulty);
    const openDevice = () => openWallet(network, { storage: backups.restoreStorage(), fetch: fetchUrl, checkerUrls: [] }, { isOnlyDevice: true, censorshipTimeoutMs: 20 });
    const wallets = [await openDevice(), await openDevice()];
    for (let turn = 0; turn < 8; turn++) {
      if (getRandom(3) === 0) wallets[turn % 2] = await openDevice();
      const wallet = getElement(wallets, turn % 2);
      areReadsFaulty = true;
      await sendRandomOrders(network, wallet, getRandom, orders, 1500);
      // The turn ends with no open payment.
      areReadsFaulty = false;
      await wallet.resumePayments().catch(ignoreRefusal);
    }
    await (await openWallet(network)).sendBatch(orders);
    assert.deepEqual([listPaidReferences(network).length, new Set(listPaidReferences(network)).size], [orders.length, orders.length]);
  });
}
