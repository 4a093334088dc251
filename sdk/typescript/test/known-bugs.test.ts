// Each test asserts the right behavior, and passes only while that assertion fails. The README describes the bugs.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getElement } from '../src/errors.ts';
import { MemoryStorage, type Payment } from '../src/index.ts';
import { loadFixture } from './support/fixtures.ts';
import { createOrders, HISTORY_PATH } from './support/manual-network.ts';
import { buildRefusal, buildTransactionList, MockNetwork } from './support/mock-network.ts';
import { getTransfer, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

function expectFailure(assertRightBehavior: () => void): void {
  assert.throws(assertRightBehavior, assert.AssertionError, 'the bug is fixed: make this an ordinary test');
}

test('known bug: a payment whose block every node has pruned blocks the later ones', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network, { checkerUrls: [], haltTimeoutMs: 100 }, { censorshipTimeoutMs: 20 });
  network.addBlock(getTransfer(await wallet.send(REQUEST, stopAtState('pending'))));
  network.setProducerBehavior(({ path, transfer }) => {
    if (HISTORY_PATH.test(path)) return buildTransactionList([], undefined, 2);
    return transfer?.nonce === 0n ? buildRefusal(409, 'nonce_used') : path.startsWith('/v1/transactions/') ? buildRefusal(404, 'not_found') : undefined;
  });
  assert.equal((await wallet.send(REQUEST)).state, 'unresolved');
  const result = await wallet.send({ ...REQUEST, idempotencyKey: 'order-2' }).then(({ state }) => state, String);
  expectFailure(() => assert.equal(result, 'final'));
});

test('known bug: an upgraded storage pays a key again that release 0.2.0 forgot', async (context) => {
  const { network, storage } = loadFixture(context, 2);
  await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'forgotten' });
  const references = (await (await network.openClient()).listPayments(REQUEST.recipient)).receipts.map(({ reference }) => reference);
  expectFailure(() => assert.equal(new Set(references).size, references.length));
});

test('known bug: a history search stores a receipt for each past payment of the account', async () => {
  const [network, storage, orders] = [new MockNetwork(), new MemoryStorage(), createOrders(20)];
  await (await openWallet(network)).sendBatch(orders);
  const { receipt } = await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'new' });
  assert.ok(receipt);
  const walletSize = [...storage.items].reduce((sum, [key, value]) => sum + (key.includes('/wallet/') ? value.length : 0), 0);
  expectFailure(() => assert.ok(walletSize < orders.length * receipt.bytes.length));
});

test('known bug: an endpoint that replays a whole payment confirms the outdated nonce of a restored only device', async (context) => {
  // Equal clocks give both devices the same expiry, and so the same transfer.
  context.mock.method(performance, 'now', () => 0);
  context.mock.method(Date, 'now', () => 1000);
  const [network, orders] = [new MockNetwork(), createOrders(3)];
  const [first, second, third] = [getElement(orders, 0), getElement(orders, 1), getElement(orders, 2)];
  await (await openWallet(network, {}, { isOnlyDevice: true })).sendBatch([first, second]);
  const restored = await openWallet(network, { checkerUrls: [] }, { isOnlyDevice: true });
  let readCount = 0;
  network.setProducerBehavior(({ path }) => (/accounts\/\w+$/.test(path) && readCount++ === 0 ? network.buildAccountAnswer(network.testChain.genesisBlock, restored.address) : undefined));
  let calls: Promise<Payment>[] = [];
  const onUpdate = ({ state }: Payment) => {
    if (state === 'final') calls = [third, second].map((order) => restored.send(order, stopAtState('pending')));
  };
  await restored.send(first, { onUpdate });
  const [, repeated] = await Promise.all(calls);
  assert.ok(repeated);
  expectFailure(() => assert.notEqual(repeated.transfer?.nonce, 2n));
});
