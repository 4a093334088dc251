// Fees and expiries follow the epoch that decides, also on a phone that was away.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { buildPayment, MemoryStorage, signPreparedPayment, submitPayment, Wallet } from '../src/index.ts';
import { buildRefusal, MockNetwork } from './support/mock-network.ts';
import { getTestSigner, TestChain, type TestChainOptions } from './support/test-chain.ts';
import { createConnection, REQUEST } from './support/wallets.ts';

const LEAD = 16;

/** Returns a wallet whose client has verified the present block. */
async function openIdleWallet(options: TestChainOptions) {
  const [network, storage] = [new MockNetwork(new TestChain({ hasProducer: true, balance: 1_000_000n, ...options })), new MemoryStorage()];
  network.addEpoch();
  const connection = createConnection(network);
  const openWallet = async () => new Wallet(await network.openClient({ storage, fetch: connection.fetch }), getTestSigner(0));
  await (await network.openClient({ storage })).getLatestBlock();
  return { network, storage, connection, openWallet, wallet: await openWallet() };
}

for (const [name, minFee, fee, hasBegun, expectedFee] of [
  ['named after a fall', 1n, 1n, true, 1n],
  ['named before a fall', 1n, 1n, false, undefined],
  ['default before a fall', 1n, undefined, false, 1000n],
  ['named after a rise', 100_000n, 100_000n, true, 100_000n],
  ['old before a rise', 100_000n, 1000n, false, 1000n],
  ['old after a rise', 100_000n, 1000n, true, undefined],
  ['new before a rise', 100_000n, 100_000n, false, 100_000n],
  ['default before a rise', 100_000n, undefined, false, 100_000n],
] as const) {
  test(`a fee that is ${name} of min_fee follows the epoch that decides`, async () => {
    const { network, wallet } = await openIdleWallet({ minFee: 1000n });
    network.addEpoch({ parameters: { minFee } }, hasBegun ? 1 : LEAD);
    if (hasBegun) network.addBlock();
    const payment = wallet.send({ ...REQUEST, amount: 50n, fee });
    if (expectedFee === undefined) await assert.rejects(payment, { code: 'invalid_argument' });
    else assert.equal((await payment).transfer?.fee, expectedFee);
  });
}

for (const isExecuted of [true, false]) {
  test(`a prepared payment with an old fee that has ${isExecuted ? 'executed is final' : 'not executed is refused'}`, async () => {
    const { network } = await openIdleWallet({ minFee: 1000n });
    const { prepared } = await buildPayment(await network.openClient(), getTestSigner(0).publicKey, { ...REQUEST, amount: 50n });
    assert.ok(prepared);
    const signed = await signPreparedPayment(prepared, getTestSigner(0));
    if (isExecuted) network.addBlock(signed.transfer);
    network.addEpoch({ parameters: { minFee: 2000n } }, 1);
    network.addBlock();
    const client = await network.openClient();
    await client.getLatestBlock();
    const payment = submitPayment(client, signed);
    if (isExecuted) assert.equal((await payment).state, 'final');
    else await assert.rejects(payment, { code: 'invalid_argument' });
  });
}

for (const blockIntervalMs of [100, 1250]) {
  test(`the default expiry counts each block at its own interval, before a change to ${blockIntervalMs} ms`, async () => {
    const { network, wallet } = await openIdleWallet({ blockIntervalMs: 1000 });
    network.addEpoch({ parameters: { blockIntervalMs } }, LEAD);
    const lastOldNumber = Number(network.latestBlock.certificate.header.number) + LEAD - 1;
    const lifetimeMs = (LEAD - 1) * 1000 + (Number((await wallet.send(REQUEST)).transfer?.expiry) - lastOldNumber) * blockIntervalMs;
    assert.ok(Math.abs(lifetimeMs - 120_000) <= blockIntervalMs, `the transfer expires after ${lifetimeMs} ms`);
  });
}

test('a built payment lasts 12 hours at an interval that the phone has missed', async () => {
  const { network, storage } = await openIdleWallet({ blockIntervalMs: 1000 });
  network.addEpoch({ parameters: { blockIntervalMs: 100 } });
  const { number } = network.addBlock().certificate.header;
  const { prepared } = await buildPayment(await network.openClient({ storage }), getTestSigner(0).publicKey, REQUEST);
  assert.equal(prepared?.transfer.expiry, number + 432_000n);
});

test('a transfer that no node received before a rise of min_fee is signed again', async () => {
  const { network, connection, openWallet, wallet } = await openIdleWallet({ minFee: 1n, blockIntervalMs: 5000 });
  await wallet.getAccount();
  connection.isOnline = false;
  const { state, transfer } = await wallet.send(REQUEST, { timeoutMs: 1000 });
  assert.equal(state, 'pending');
  network.addEpoch({ parameters: { minFee: 2n } });
  while (network.latestBlock.certificate.header.number <= (transfer?.expiry ?? 0n)) network.addBlock();
  network.setProducerBehavior((request) => (request.transfer?.fee === 1n ? buildRefusal(422, 'invalid_transfer') : undefined));
  connection.isOnline = true;
  assert.deepEqual((await (await openWallet()).resumePayments()).map((payment) => [payment.state, payment.transfer?.fee]), [['final', 2n]]);
});

for (const [goingFee, expectedFee] of [[undefined, 1n], ['7', 7n]] as const) {
  test(`after a restart and a fall of min_fee, a queued payment pays the going fee of ${expectedFee}`, async () => {
    const { network, connection, openWallet, wallet } = await openIdleWallet({ minFee: 10n });
    connection.isOnline = false;
    assert.equal((await wallet.send(REQUEST, { timeoutMs: 1000 })).state, 'queued');
    network.addEpoch({ parameters: { minFee: 1n } });
    network.addBlock();
    network.setProducerBehavior((request) => new Response(network.answerHonestly(request).body, { headers: goingFee ? { 'Going-Fee': goingFee } : {} }));
    connection.isOnline = true;
    assert.deepEqual((await (await openWallet()).resumePayments()).map(({ transfer }) => transfer?.fee), [expectedFee]);
  });
}

test('an offline phone that has lost its epochs still reports a final payment', async () => {
  const { storage, connection, openWallet, wallet } = await openIdleWallet({});
  const { id } = await wallet.send(REQUEST);
  for (const key of storage.getAllKeys().filter((other) => other.includes('/epochs/'))) storage.removeItem(key);
  connection.isOnline = false;
  const restarted = await openWallet();
  for (const payment of [await restarted.getPayment(REQUEST.idempotencyKey), await restarted.send(REQUEST)]) assert.deepEqual([payment?.state, payment?.id], ['final', id]);
});

test('maxFee is compared with min_fee after a fall', async () => {
  const { network, storage } = await openIdleWallet({ minFee: 1000n });
  const wallet = new Wallet(await network.openClient({ storage }), getTestSigner(0), { maxFee: 20n });
  network.addEpoch({ parameters: { minFee: 2n } }, 1);
  network.addBlock();
  assert.equal((await wallet.send({ ...REQUEST, amount: 50n })).transfer?.fee, 2n);
});
