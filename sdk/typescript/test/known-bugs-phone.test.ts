// Each test asserts the right behavior, and passes only while that assertion fails. The README's known issues describe the bugs.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { MemoryStorage, readInvoiceStartMs, Wallet, type Signer } from '../src/node.ts';
import { expectFailure } from './support/known-bug.ts';
import { LimitedStorage } from './support/limited-storage.ts';
import { MockNetwork } from './support/mock-network.ts';
import { getTestSigner, INITIAL_BALANCE, TestChain } from './support/test-chain.ts';
import { createConnection, openWallet, REQUEST } from './support/wallets.ts';

const CHURN = { removed: [0, 7], added: [3, 23] };

/** Returns a network that has migrated at number 1, so that it is in epoch 1. */
function createMigratedNetwork(): MockNetwork {
  const network = new MockNetwork(new TestChain({ hasProducer: true }));
  network.addEpoch();
  network.addBlock();
  return network;
}

// The payment store awaits the signer under the lock that every read of its state takes.
test('known bug: an open signer prompt delays the repetition of a paid order past its timeoutMs', async () => {
  const [network, key] = [new MockNetwork(), getTestSigner(0)];
  let promptDurationMs = 0;
  const signer: Signer = { publicKey: key.publicKey, signMessage: (...values) => sleep(promptDurationMs).then(() => key.signMessage(...values)) };
  const wallet = new Wallet(await network.openClient(), signer);
  await wallet.send(REQUEST);
  promptDurationMs = 20_000;
  const prompted = wallet.send({ ...REQUEST, idempotencyKey: 'order-2' });
  await sleep(500);
  const startMs = performance.now();
  await wallet.send(REQUEST, { timeoutMs: 1000 });
  const durationMs = performance.now() - startMs;
  assert.equal((await prompted).state, 'final');
  expectFailure(() => assert.ok(durationMs < 2000, `send took ${durationMs} ms with a timeoutMs of 1000`));
});

// The successor's endpoints do not serve the predecessor's epochs, without which its last certificate cannot be verified.
test('known bug: a phone that missed the last epoch of a predecessor refuses the successor', async () => {
  const [network, storage] = [createMigratedNetwork(), new MemoryStorage()];
  await (await network.openClient({ storage })).getLatestBlock();
  network.addEpoch(CHURN);
  const successor = new MockNetwork(new TestChain({ predecessor: network.addBlock() }));
  const refusal = await successor.openClient({ storage }).then(() => undefined, String);
  if (refusal !== undefined) assert.match(refusal, /epoch_hash/);
  expectFailure(() => assert.equal(refusal, undefined));
});

// No snapshot of a pool replaces old records. The quota is scaled to the test's pool.
test('known bug: epoch records outgrow the storage, and every start downloads them again', async () => {
  const [network, storage] = [createMigratedNetwork(), new LimitedStorage()];
  const countEpochRequests = () => network.requestLog.filter((entry) => entry.endsWith('/v1/epochs')).length;
  const sendOrder = async (idempotencyKey: string) => assert.equal((await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey })).state, 'final');
  await sendOrder('order-1');
  storage.quota = storage.size + 16_000;
  for (let count = 0; count < 30; count++) network.addEpoch(CHURN);
  await sendOrder('order-2');
  const requestCount = countEpochRequests();
  await sendOrder('order-3');
  expectFailure(() => assert.equal(countEpochRequests(), requestCount));
});

// Only payInvoice checks startMs, and only if it can read a block. The queued request does not store it.
test('known bug: an invoice that is queued offline is paid before its start', async () => {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  const startMs = (await readInvoiceStartMs(await network.openClient())) + 240_000;
  const invoice = { chainId: network.testChain.chain.id, recipient: REQUEST.recipient, amount: REQUEST.amount, reference: 'order-7', startMs, expiryMs: startMs + 3_600_000 };
  const connection = createConnection(network);
  const offline = await openWallet(network, { storage, fetch: connection.fetch });
  connection.isOnline = false;
  assert.equal((await offline.payInvoice(invoice, { timeoutMs: 1000 })).state, 'queued');
  await (await openWallet(network, { storage })).resumePayments();
  assert.ok(Date.now() < startMs);
  expectFailure(() => assert.equal(network.getBalance(1), INITIAL_BALANCE));
});
