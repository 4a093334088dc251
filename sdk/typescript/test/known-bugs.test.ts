// Each test asserts the right behavior, and passes only while that assertion fails. The README's known issues describe the bugs.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { MemoryStorage } from '../src/index.ts';
import { deriveReference, joinMemo } from '../src/protocol/reference.ts';
import { signTransfer } from '../src/protocol/transfer.ts';
import { loadFixture } from './support/fixtures.ts';
import { expectFailure } from './support/known-bug.ts';
import { HISTORY_PATH } from './support/manual-network.ts';
import { buildRefusal, buildTransactionList, MockNetwork } from './support/mock-network.ts';
import { getTestSigner, INITIAL_BALANCE } from './support/test-chain.ts';
import { createConnection, getTransfer, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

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

test('known bug: a key that release 0.2.0 paid with unusual padding is paid again by another storage in its trimmed form', async () => {
  const [network, signer] = [new MockNetwork(), getTestSigner(0)];
  const memo = joinMemo(new Uint8Array(), deriveReference(signer.publicKey, `${REQUEST.idempotencyKey}   `));
  network.addBlock(await signTransfer(network.testChain.chain.id, signer, { recipient: REQUEST.recipient, amount: REQUEST.amount, fee: 0n, nonce: 0n, expiry: 1000n, memo }));
  await (await openWallet(network)).send(REQUEST);
  expectFailure(() => assert.equal(network.getBalance(1), 1010n));
});

test('known bug: an upgraded storage that lacks a record pays only new keys while a producer withholds its history', async (context) => {
  const { network, storage } = loadFixture(context, 2);
  network.setProducerBehavior(({ path }) => (HISTORY_PATH.test(path) ? buildRefusal(429, 'overloaded') : undefined));
  const result = await (await openWallet(network, { storage })).send(REQUEST).then(({ state }) => state, String);
  expectFailure(() => assert.equal(result, 'final'));
});

test('known bug: a queued retry ends as the older failure of another device', async () => {
  const [network, storage, signer] = [new MockNetwork(), new MemoryStorage(), getTestSigner(0)];
  const [request, connection] = [{ ...REQUEST, amount: INITIAL_BALANCE + 1n, allowRetry: true }, createConnection(network)];
  const fields = { recipient: request.recipient, amount: request.amount, fee: 0n, nonce: 0n, expiry: 1000n, memo: joinMemo(new Uint8Array(), deriveReference(signer.publicKey, request.idempotencyKey)) };
  network.addBlock(await signTransfer(network.testChain.chain.id, signer, fields));
  const wallet = await openWallet(network, { storage, fetch: connection.fetch });
  network.addBlock(await signTransfer(network.testChain.chain.id, getTestSigner(2), { ...fields, recipient: wallet.address, amount: 1n, memo: new Uint8Array() }));
  connection.isOnline = false;
  assert.equal((await wallet.send(request, stopAtState('queued'))).state, 'queued');
  const restarted = await openWallet(network, { storage });
  const [resumed] = await restarted.resumePayments();
  assert.equal((await restarted.send(request)).state, 'final');
  expectFailure(() => assert.equal(resumed?.state, 'final'));
});

test('known bug: a new key stays queued if a restored phone with a pruned history is offline at its first read', async () => {
  const network = new MockNetwork();
  await (await openWallet(network)).send(REQUEST);
  network.setProducerBehavior(({ path }) => (HISTORY_PATH.test(path) ? buildTransactionList([], undefined, 2) : undefined));
  const connection = createConnection(network);
  const wallet = await openWallet(network, { fetch: connection.fetch });
  connection.isOnline = false;
  const { state } = await wallet.send({ ...REQUEST, idempotencyKey: 'order-2', isNewKey: true }, { timeoutMs: 10_000, onUpdate: () => (connection.isOnline = true) });
  assert.ok(connection.isOnline);
  expectFailure(() => assert.equal(state, 'final'));
});
