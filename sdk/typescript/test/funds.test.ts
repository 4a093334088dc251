// The available balance is that of a verified read, less the transfers that are signed for its nonce and later ones.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Wallet, type Payment, type Signer } from '../src/index.ts';
import { createOrders } from './support/manual-network.ts';
import { buildRefusal, MockNetwork } from './support/mock-network.ts';
import { getTestSigner, TestChain } from './support/test-chain.ts';
import { createConnection, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

const createRows = (rowCount: number, amount: bigint) => createOrders(rowCount).map((order) => ({ ...order, amount }));
const EARLIER = { ...REQUEST, idempotencyKey: 'earlier', amount: 600n };
const listStates = (payments: Payment[]) => payments.map(({ state }) => state);

test("a batch counts an open payment, another device's payment and another batch", async () => {
  const spenders = [
    (wallet: Wallet) => wallet.send(EARLIER, stopAtState('pending')),
    async (_: Wallet, network: MockNetwork) => (await openWallet(network)).send(EARLIER),
    (wallet: Wallet) => new Promise((resolve) => void wallet.sendBatch([EARLIER], { onUpdate: resolve })),
  ];
  for (const spendFunds of spenders) {
    const network = new MockNetwork(new TestChain({ balance: 1100n }));
    const wallet = await openWallet(network);
    await wallet.getAccount();
    await spendFunds(wallet, network);
    await assert.rejects(wallet.sendBatch(createRows(10, 100n)), { code: 'insufficient_funds' });
    assert.deepEqual(network.receivedTransfers.filter(({ amount }) => amount !== 600n), []);
  }
});

test('a batch repeats a refused read, or reads through checkers, before it signs', async () => {
  for (const refusalLimit of [2, Infinity]) {
    const network = new MockNetwork();
    const wallet = await openWallet(network, refusalLimit === Infinity ? {} : { checkerUrls: [] });
    await wallet.getAccount();
    let refusalCount = 0;
    network.setProducerBehavior(({ path }) => (path.includes('/accounts/') && refusalCount++ < refusalLimit ? buildRefusal(429, 'overloaded') : undefined));
    await assert.rejects(wallet.sendBatch(createRows(11, 100n)), { code: 'insufficient_funds' });
    assert.equal(network.getBalance(0), 1000n);
  }
});

test('queued payments are signed only as far as the balance covers them', async () => {
  const network = new MockNetwork(new TestChain({ minFee: 1n }));
  const connection = createConnection(network);
  const wallet = await openWallet(network, { fetch: connection.fetch });
  connection.isOnline = false;
  for (const row of createRows(6, 220n)) await wallet.send(row, stopAtState('queued'));
  connection.isOnline = true;
  assert.deepEqual(listStates(await wallet.resumePayments()), ['final', 'final', 'final', 'final', 'unsent', 'unsent']);
});

for (const [rowCount, balance] of [[3, 303n], [6, 607n]] as const) {
  test(`the going fee leaves ${rowCount} payments their funds`, async () => {
    for (const isBatch of [true, false]) {
      const network = new MockNetwork(new TestChain({ minFee: 1n, balance }));
      const fetchWithHint: typeof fetch = async (input, init) => {
        const response = await network.fetch(input, init);
        response.headers.set('Going-Fee', '5');
        return response;
      };
      const [wallet, rows] = [await openWallet(network, { fetch: fetchWithHint }), createRows(rowCount, 100n)];
      const payments = await (isBatch ? wallet.sendBatch(rows) : Promise.all(rows.map((row) => wallet.send(row))));
      assert.deepEqual([new Set(listStates(payments)), network.getBalance(0)], [new Set(['final']), 0n]);
    }
  });
}

test('a high fee is refused after spending, although the read is slow', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network);
  await wallet.send(EARLIER, stopAtState('pending'));
  network.setProducerBehavior((request) => sleep(700).then(() => network.answerHonestly(request)));
  await assert.rejects(wallet.send({ ...REQUEST, amount: 400n, fee: 300n }), { code: 'insufficient_funds' });
});

test('a slow signer sends what it has signed before the transfers expire', async (context) => {
  const [network, testSigner] = [new MockNetwork(), getTestSigner(0)];
  const getTimeMs = performance.now.bind(performance);
  let signingMs = 0;
  context.mock.method(performance, 'now', () => getTimeMs() + signingMs);
  const signer: Signer = { publicKey: testSigner.publicKey, signMessage: (message) => ((signingMs += 2000), testSigner.signMessage(message)) };
  const payments = await new Wallet(await network.openClient(), signer, { expiryBlocks: 1000 }).sendBatch(createOrders(4));
  assert.deepEqual([new Set(listStates(payments)), new Set(payments.map(({ receipt }) => receipt?.block.hash)).size > 1], [new Set(['final']), true]);
});
