// A reservation binds each key to one nonce, in every copy of the storage.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getElement } from '../src/errors.ts';
import { MemoryStorage } from '../src/index.ts';
import { createOrders, ManualNetwork, SHORT_WAIT } from './support/manual-network.ts';
import { MockNetwork } from './support/mock-network.ts';
import { TestChain } from './support/test-chain.ts';
import { copyStorage, openWallet, stopAtState } from './support/wallets.ts';

const ORDERS = createOrders(6);

/** Starts a batch of ORDERS, and returns a copy of its storage from the submission of the reservation, which is then final. The payments are held. */
async function copyDuringReservation(network: ManualNetwork): Promise<MemoryStorage> {
  const [storage, controller] = [new MemoryStorage(), new AbortController()];
  const call = (await network.openDevice({ storage })).sendBatch(ORDERS, { signal: controller.signal });
  const reservation = await network.waitForTransfer(0n);
  const copy = copyStorage(storage);
  network.executeTransfers(reservation);
  await network.waitForTransfer(6n);
  controller.abort();
  await call;
  return copy;
}

for (const [name, orders] of Object.entries({ 'the last key': ORDERS.slice(5), 'the reversed batch': [...ORDERS].reverse() })) {
  test(`a copy of the storage signs ${name} only with the bound nonces`, async () => {
    const network = new ManualNetwork();
    const copy = await network.openDevice({ storage: await copyDuringReservation(network) });
    const heldCount = network.receivedTransfers.length;
    const call = copy.sendBatch(orders);
    const hasCopySigned = () => network.receivedTransfers.slice(heldCount).some(({ recipient }) => recipient !== copy.address);
    await network.waitUntil(hasCopySigned);
    assert.ok(hasCopySigned());
    const payments = network.receivedTransfers.filter(({ recipient }) => recipient !== copy.address);
    assert.equal(new Set(payments.map(({ memo, nonce }) => `${memo.join()} ${nonce}`)).size, 6);
    await network.executeDuring(call);
    assert.deepEqual([network.receivedAmount, network.nonce], [6n, 7n]);
  });
}

test('a copy that has lost the bound keys waits as another device does', async () => {
  const network = new ManualNetwork();
  const storage = await copyDuringReservation(network);
  for (const key of storage.items.keys()) if (key.endsWith('/bindings')) storage.removeItem(key);
  const copy = await network.openDevice({ storage });
  await copy.resumePayments(SHORT_WAIT);
  assert.equal((await copy.send(getElement(ORDERS, 5), SHORT_WAIT)).state, 'queued');
});

test('a restart continues its batch without a wait or a second reservation, and then frees the bound keys', async () => {
  const [network, storage, controller] = [new ManualNetwork(), new MemoryStorage(), new AbortController()];
  const call = (await network.openDevice({ storage })).sendBatch(ORDERS, { signal: controller.signal });
  await network.waitForTransfer(0n);
  controller.abort();
  await call;
  await network.executeDuring((await network.openDevice({ storage })).sendBatch(ORDERS));
  assert.deepEqual([network.receivedAmount, network.nonce, [...storage.items.keys()].filter((key) => key.endsWith('/bindings'))], [6n, 7n, []]);
});

test('the nonce of a payment that is cancelled during the reservation is filled, and the others are paid', async () => {
  const network = new ManualNetwork();
  const wallet = await network.openDevice();
  const calls = ORDERS.map((order) => wallet.send(order));
  await network.waitForTransfer(0n);
  assert.equal(await wallet.cancelPayment('order-2'), true);
  const states = (await network.executeDuring(...calls)).map(({ state }) => state);
  assert.deepEqual([states, network.receivedAmount, network.nonce], [['final', 'final', 'unsent', 'final', 'final', 'final'], 5n, 7n]);
});

test('no filler spends the funds of queued payments', async () => {
  const [network, storage] = [new MockNetwork(new TestChain({ minFee: 1n, balance: 13n })), new MemoryStorage()];
  await (await openWallet(network, { storage })).sendBatch(ORDERS, stopAtState('queued'));
  const restarted = await openWallet(network, { storage });
  await restarted.send(getElement(ORDERS, 5), { timeoutMs: 1500 });
  assert.deepEqual([(await restarted.resumePayments()).map(({ state }) => state), network.getBalance(0)], [Array(6).fill('final'), 0n]);
});

test('a batch that is repeated in reverse order stores its bound rows in nonce order', async () => {
  const [network, storage, orders] = [new MockNetwork(new TestChain({ balance: 2000n })), new MemoryStorage(), createOrders(1003)];
  const wallet = await openWallet(network, { storage });
  await wallet.sendBatch(orders, stopAtState('queued'));
  for (const { idempotencyKey } of orders.slice(999)) await wallet.cancelPayment(idempotencyKey);
  // The two groups have room for the 999 queued rows and for the one with the next nonce.
  const payments = await wallet.sendBatch([...orders].reverse(), stopAtState('queued'));
  assert.deepEqual(payments.slice(0, 4).map(({ state }) => state), ['unsent', 'unsent', 'unsent', 'queued']);
});
