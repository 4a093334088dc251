// Old, pruned or foreign answers are never presented as current or complete.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Liveness } from '../src/client/liveness.ts';
import { MemoryStorage, OldTimestampError } from '../src/index.ts';
import { createOrders } from './support/manual-network.ts';
import { buildRefusal, buildTransactionList, MockNetwork } from './support/mock-network.ts';
import { getTestAddress, TestChain, type TestBlock } from './support/test-chain.ts';
import { openWallet, REQUEST } from './support/wallets.ts';

const SENDER = getTestAddress(0);

test('a restored wallet under censorship neither shows nor signs with the old account of a checker', async () => {
  const network = new MockNetwork();
  const lost = await openWallet(network);
  await lost.send(REQUEST);
  const listedBlock = network.latestBlock;
  for (const idempotencyKey of ['order-2', 'order-3']) await lost.send({ ...REQUEST, idempotencyKey });
  network.setProducerBehavior(() => buildRefusal(404, 'not_found'));
  let hasListed = false;
  network.behaviors.checker0 = network.behaviors.checker1 = ({ path, transfer }) => {
    hasListed ||= transfer !== undefined;
    return path.includes('accounts') && !hasListed ? network.buildAccountAnswer(listedBlock, SENDER) : undefined;
  };
  const restored = await openWallet(network);
  await assert.rejects(restored.getAccount(), { code: 'unavailable' });
  const { state, transfer } = await restored.send({ ...REQUEST, idempotencyKey: 'order-4', isNewKey: true });
  assert.deepEqual([state, transfer?.nonce], ['final', 3n]);
});

test('history comes from a producer that retains it, or says that none does', async () => {
  const network = new MockNetwork();
  await (await openWallet(network)).send(REQUEST);
  const client = await network.openClient();
  const summarizePage = async () => {
    const { receipts, isTruncated, firstNumber } = await client.listPayments(SENDER);
    return [receipts.length, isTruncated, firstNumber];
  };
  network.behaviors.producer0 = () => buildTransactionList([], undefined, 20);
  for (let index = 0; index < 3; index++) assert.deepEqual(await summarizePage(), [1, false, 0n]);
  network.behaviors.producer1 = () => buildTransactionList([], undefined, 30);
  assert.deepEqual(await summarizePage(), [0, true, 20n]);
});

for (const offsetMs of [-3_600_000, -25_000, 0, 3_600_000]) {
  test(`with the device's clock off by ${offsetMs} ms, a new client tells a live chain from a halted one`, async (context) => {
    const network = new MockNetwork();
    context.mock.method(Date, 'now', () => new Date().getTime() + offsetMs);
    network.testChain.getTimeMs = () => new Date().getTime();
    assert.equal(await (await network.openClient()).getNetworkState(), 'live');
    network.isHalted = true;
    assert.equal(await (await network.openClient({ haltTimeoutMs: 300 })).getNetworkState(), 'halted');
  });
}

test('blocks that became final at an unknown time are no sign of progress', (context) => {
  let nowMs = 0;
  context.mock.method(performance, 'now', () => nowMs);
  const { parameters } = new TestChain().chain;
  const liveness = new Liveness(() => parameters);
  for (const [timeMs, number, expected] of [[0, 5n, undefined], [1000, 6n, 'live'], [60_000, 9n, undefined], [70_000, 9n, 'halted'], [71_000, 10n, 'live']] as const) {
    nowMs = timeMs;
    liveness.observeHead(number);
    assert.equal(liveness.getState(), expected, `at ${timeMs} ms`);
  }
});

test('a client skips a successor, verifies the receipts that it kept, and names an outdated pin', async () => {
  const first = new MockNetwork();
  const storage = new MemoryStorage();
  const { receipt } = await (await openWallet(first, { storage })).send(REQUEST);
  const second = new MockNetwork(new TestChain({ predecessor: first.latestBlock }));
  const { receipt: revertedReceipt } = await (await openWallet(first)).send({ ...REQUEST, idempotencyKey: 'after the export' });
  const third = new MockNetwork(new TestChain({ predecessor: second.addBlock() }));
  assert.ok(receipt && revertedReceipt);

  const outdated = { storage, fetch: third.fetch };
  assert.equal(await (await first.openClient(outdated)).getNetworkState(), 'wrong_chain');
  await assert.rejects((await openWallet(first, outdated)).send({ ...REQUEST, idempotencyKey: 'new' }), { code: 'wrong_chain', message: new RegExp(third.testChain.chain.id) });
  await assert.rejects(third.openClient({ storage }), { code: 'invalid_successor', message: new RegExp(`getPredecessorGenesis.*${second.testChain.chain.id}`) });
  await assert.rejects((await third.openClient()).verifyReceipt(receipt.bytes), { code: 'wrong_chain', message: /getPredecessorGenesis/ });

  await third.openClient({ storage, getPredecessorGenesis: () => second.testChain.genesisBytes });
  const client = await third.openClient({ storage });
  assert.equal((await client.verifyPayment(receipt.bytes, { ...REQUEST, memo: null })).id, receipt.id);
  await assert.rejects(client.verifyReceipt(revertedReceipt.bytes), { code: 'invalid_proof', message: /not part of its successor/ });
  assert.deepEqual([(await (await openWallet(third, { storage })).send(REQUEST)).receipt?.id, third.receivedTransfers], [receipt.id, []]);
});

test('a balance from endpoints that all lag and advance is an error that has the account', async () => {
  const network = new MockNetwork();
  network.testChain.getTimeMs = () => Date.now() - 45_000;
  const [client, wallet] = [await network.openClient(), await openWallet(network)];
  assert.equal(await client.getNetworkState(), 'live');
  for (const readAccount of [() => client.getAccount(SENDER), () => wallet.getAccount()]) {
    await assert.rejects(readAccount(), (error) => error instanceof OldTimestampError && error.code === 'stale' && error.account.balance === 1000n);
  }
});

for (const offsetMs of [-3_600_000, 3_600_000]) {
  test(`with the chain's clock off by ${offsetMs} ms, a payment, a batch and a high fee are paid`, async () => {
    const network = new MockNetwork();
    network.testChain.getTimeMs = () => Date.now() + offsetMs;
    const wallet = await openWallet(network);
    const payments = [await wallet.send({ ...REQUEST, idempotencyKey: 'single' }), ...(await wallet.sendBatch(createOrders(4))), await wallet.send({ ...REQUEST, idempotencyKey: 'high', amount: 100n, fee: 50n })];
    assert.deepEqual(new Set(payments.map(({ state }) => state)), new Set(['final']));
  });
}

test('a read with minNumber goes back to an older block only if no endpoint has a current state', async () => {
  const network = new MockNetwork();
  const [client, oldBlock] = [await network.openClient(), network.addBlock()];
  await (await openWallet(network)).send(REQUEST);
  await client.getLatestBlock();
  network.behaviors.producer0 = () => network.buildAccountAnswer(oldBlock, SENDER);
  assert.equal((await client.getAccount(SENDER, { minNumber: 0n })).balance, 990n);
  network.behaviors.producer1 = () => network.buildAccountAnswer(network.testChain.genesisBlock, SENDER);
  assert.equal((await client.getAccount(SENDER, { minNumber: 0n })).number, 1n);
});

test('the last history page of a successor says that the predecessor has older transfers', async () => {
  const { isTruncated, hasPredecessor } = await (await new MockNetwork(new TestChain({ predecessor: new MockNetwork().addBlock() })).openClient()).listPayments(SENDER);
  assert.deepEqual([isTruncated, hasPredecessor], [true, true]);
});

test('the old block 0 of a new chain is no current balance, and a payment is signed from it', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network);
  network.isHalted = true;
  await assert.rejects(wallet.getAccount(), (error) => error instanceof OldTimestampError && error.account.number === 0n);
  network.isHalted = false;
  assert.equal((await wallet.send(REQUEST)).state, 'final');
});

/** Makes the named producers treat `block` as their head, and as too old. */
function serveStale(network: MockNetwork, block: TestBlock, ...names: string[]): void {
  for (const name of names) {
    network.behaviors[name] = async ({ path, query }) => {
      if (!path.startsWith('/v1/accounts')) return buildRefusal(503, 'not_ready');
      if (query.get('allow_stale') !== 'true') return buildRefusal(503, 'not_ready');
      const answer = path.endsWith('/transactions') ? network.buildHistoryAnswer(SENDER, query, undefined, block) : network.buildAccountAnswer(block, SENDER);
      return Response.json({ ...((await answer.json()) as object), stale: true });
    };
  }
}

// The last block has the device's time, as on a clock that is behind by the halt's length.
test('reads in a halt are marked, even on a clock that is behind', async () => {
  const network = new MockNetwork();
  await (await openWallet(network)).send(REQUEST);
  const client = await network.openClient();
  network.isHalted = true;
  serveStale(network, network.latestBlock, 'producer0', 'producer1');
  await assert.rejects(client.getAccount(SENDER), (error) => error instanceof OldTimestampError && error.account.nonce === 1n && Number.isFinite(error.ageMs));
  const { receipts, isStale } = await client.listPayments(SENDER);
  assert.deepEqual([receipts.length, isStale], [1, true]);
});

test('a stale answer yields to any later block, and pays no order twice', async () => {
  const network = new MockNetwork();
  const oldBlock = network.addBlock();
  await (await openWallet(network)).send(REQUEST);
  serveStale(network, oldBlock, 'producer0');
  for (let index = 0; index < 8; index++) {
    assert.equal((await (await network.openClient()).getAccount(SENDER)).nonce, 1n);
    assert.equal((await (await network.openClient()).listPayments(SENDER)).receipts.length, 1);
    assert.equal((await (await openWallet(network)).send(REQUEST)).transfer?.nonce, 0n);
  }
  assert.equal(network.listReceipts().length, 1);
  serveStale(network, oldBlock, 'producer1');
  await assert.rejects((await network.openClient()).getAccount(SENDER), (error) => !(error instanceof OldTimestampError));
});

test('a new storage finds a paid order in a halt', async () => {
  const network = new MockNetwork();
  const paid = await (await openWallet(network)).send(REQUEST);
  const wallet = await openWallet(network);
  network.isHalted = true;
  serveStale(network, network.latestBlock, 'producer0', 'producer1');
  const found = await wallet.send(REQUEST);
  assert.deepEqual([found.state, found.receipt?.id], ['final', paid.receipt?.id ?? 'no receipt']);
});
