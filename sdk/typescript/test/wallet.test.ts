import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getElement, hasErrorCode } from '../src/errors.ts';
import { InclusionList, MemoryStorage, type Payment } from '../src/index.ts';
import { buildRefusal, buildTransactionList, encodeField, MockNetwork, neverRespond } from './support/mock-network.ts';
import { getTestAddress, TestChain } from './support/test-chain.ts';
import { censorTransfers, countDistinctTransfers, getTransfer, openWallet, refuseAccountReads, REQUEST, runAfterReceipt, stopAtState } from './support/wallets.ts';

test('concurrent sends from two instances get consecutive nonces, and a repeated key pays once', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  const wallets = [await openWallet(network, { storage }), await openWallet(network, { storage })];
  const payments = await Promise.all([0, 0, 1, 2, 3, 3].map((order, index) => getElement(wallets, index % 2).send({ ...REQUEST, idempotencyKey: `order-${order}` })));
  assert.ok(payments.every(({ state, receipt, id }) => state === 'final' && receipt?.id === id));
  assert.deepEqual(new Set(payments.map(({ transfer }) => transfer?.nonce)), new Set([0n, 1n, 2n, 3n]));
  assert.equal(network.getBalance(0), 960n);
  await assert.rejects(getElement(wallets, 0).send({ ...REQUEST, amount: 11n }), { code: 'idempotency_conflict' });
});

test('a crash at any storage write, before or after it takes effect, never pays twice', async () => {
  let crashCount = 0;
  for (let step = 0, hasCrashed = true; hasCrashed; step++) {
    const network = new MockNetwork();
    const storage = new MemoryStorage();
    await network.openClient({ storage });
    let remainingWrites = step >> 1;
    const setItem = (key: string, value: string) => {
      if (remainingWrites > 0 || (remainingWrites === 0 && step % 2 === 1)) storage.setItem(key, value);
      if (remainingWrites-- <= 0) throw new Error('crash');
    };
    const wallet = await openWallet(network, { storage: { setItem, getItem: (key) => storage.getItem(key), removeItem: (key) => storage.removeItem(key) } });
    hasCrashed = await wallet.send(REQUEST).then(() => false, (error: unknown) => (error as Error).message === 'crash');
    crashCount += Number(hasCrashed);
    network.addBlock();
    const restarted = await openWallet(network, { storage });
    assert.equal((await restarted.send(REQUEST)).state, 'final');
    assert.deepEqual([network.getBalance(0), countDistinctTransfers(network), await restarted.resumePayments()], [990n, 1, []], `step ${step}`);
  }
  assert.ok(crashCount >= 8, `${crashCount} crash points`);
});

test('a server that executes a transfer and claims to refuse it causes no second payment', async () => {
  const network = new MockNetwork();
  network.behaviors.producer0 = ({ transfer }) => transfer && (network.addBlock(transfer), buildRefusal(422, 'expired'));
  assert.equal((await (await openWallet(network)).send(REQUEST)).state, 'final');
  assert.deepEqual([network.getBalance(0), countDistinctTransfers(network)], [990n, 1]);
});

test('a send fails over from a producer that never answers', async () => {
  const network = new MockNetwork();
  network.behaviors.producer0 = (request) => request.transfer && neverRespond(request);
  assert.equal((await (await openWallet(network, { checkerUrls: [], requestTimeoutMs: 600_000 })).send(REQUEST)).state, 'final');
});

test('neither a replayed nor an altered receipt, nor a list of another transfer, changes the state', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network, {}, { censorshipTimeoutMs: 0 });
  const earlier = getTransfer(await wallet.send({ ...REQUEST, idempotencyKey: 'earlier' }));
  const receipt = getElement(network.listReceipts(), 0);
  const controller = new AbortController();
  let listCount = 0;
  network.behaviors.producer0 = ({ transfer }) => transfer && buildTransactionList([receipt]);
  network.behaviors.producer1 = ({ transfer }) => transfer && buildTransactionList([{ ...receipt, proof: { ...receipt.proof, transfer } }]);
  network.behaviors.checker0 = network.behaviors.checker1 = ({ transfer }) => {
    if (transfer && ++listCount === 3) controller.abort();
    return transfer && Response.json({ list: encodeField(InclusionList, network.testChain.confirmList(100n, [earlier])) });
  };
  assert.equal((await wallet.send(REQUEST, { signal: controller.signal })).state, 'pending');
  assert.equal(listCount, 3);
});

test('a wallet whose producers refuse writes and reads goes through checkers', async () => {
  const network = new MockNetwork();
  network.setProducerBehavior(() => buildRefusal(503, 'not_ready'));
  network.behaviors.checker0 = ({ transfer }) => transfer && buildRefusal(429, 'overloaded');
  const updates: Payment[] = [];
  const payment = await (await openWallet(network, {}, { isKeyUnused: true })).send(REQUEST, { onUpdate: (update) => updates.push(update) });
  assert.deepEqual(updates.map(({ state }) => state), ['pending', 'listed', 'final']);
  assert.ok(payment.receipt && payment.deadline !== undefined && payment.receipt.block.header.number <= payment.deadline);
});

test('a restored wallet whose producers refuse reads learns its nonce through checkers', async () => {
  const network = new MockNetwork();
  await (await openWallet(network)).send(REQUEST);
  network.setProducerBehavior(() => buildRefusal(503, 'not_ready'));
  const restored = await openWallet(network);
  await assert.rejects(restored.send(REQUEST), { code: 'incomplete_history' });
  const { state, transfer } = await restored.send({ ...REQUEST, idempotencyKey: 'order-2', isNewKey: true });
  assert.deepEqual([state, transfer?.nonce, network.getBalance(0)], ['final', 1n, 980n]);
});

test('a wait that ends before the account is read signs nothing', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network, { requestTimeoutMs: 200 });
  network.setProducerBehavior(neverRespond);
  const { state, transfer } = await wallet.send(REQUEST, { timeoutMs: 1 });
  assert.deepEqual([state, transfer, (await wallet.getPayment(REQUEST.idempotencyKey))?.state], ['queued', undefined, 'queued']);
});

test('a payment that the balance does not cover is refused before signing, or fails with a proof', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  const wallet = await openWallet(network, { storage });
  await assert.rejects(wallet.send({ ...REQUEST, amount: 1001n }), { code: 'insufficient_funds' });
  assert.equal(await wallet.getPayment(REQUEST.idempotencyKey), undefined);
  const results = await Promise.allSettled(['first', 'second'].map((idempotencyKey) => wallet.send({ ...REQUEST, idempotencyKey, amount: 600n })));
  assert.deepEqual(results.map((result) => (result.status === 'fulfilled' ? result.value.state : hasErrorCode(result.reason, 'insufficient_funds'))), ['final', true]);
  const { state, receipt } = await (await openWallet(network, { fetch: refuseAccountReads(network.fetch), storage })).send({ ...REQUEST, amount: 600n });
  assert.deepEqual([state, receipt?.result], ['failed', 'failed']);
});

test('a nonce that another device took is a proven replacement, and the next payment succeeds', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  await (await openWallet(network, { storage })).send(REQUEST, stopAtState('pending'));
  const other = await (await openWallet(network)).send({ ...REQUEST, idempotencyKey: 'other' });
  const wallet = await openWallet(network, { storage }, { censorshipTimeoutMs: 600_000 });
  const { state, receipt } = await wallet.send(REQUEST);
  assert.deepEqual([state, receipt?.id], ['replaced', other.id]);
  assert.equal((await wallet.send({ ...REQUEST, idempotencyKey: 'retry' })).state, 'final');
});

test('a dropped transfer expires provably, stays expired, and frees its nonce', async () => {
  const network = new MockNetwork();
  network.setProducerBehavior(censorTransfers);
  const wallet = await openWallet(network, { checkerUrls: [] }, { expiryBlocks: 2 });
  const expired = await wallet.send(REQUEST);
  assert.equal(expired.state, 'expired');
  assert.ok(network.latestBlock.certificate.header.number >= getTransfer(expired).expiry);
  network.setProducerBehavior(undefined);
  assert.equal((await wallet.send(REQUEST)).state, 'expired');
  const retry = await wallet.send({ ...REQUEST, idempotencyKey: 'retry' });
  assert.deepEqual([retry.state, retry.transfer?.nonce, network.getBalance(0)], ['final', 0n, 990n]);
});

test('an executed transfer whose receipt is hidden is never called expired or failed', async () => {
  const network = new MockNetwork();
  const controller = new AbortController();
  let searchCount = 0;
  network.behaviors.producer0 = ({ path }) => (path.includes('accounts') && network.blocks.length > 1 ? network.buildAccountAnswer(network.testChain.genesisBlock, getTestAddress(0)) : path.includes('transactions') ? buildRefusal(404, 'not_found') : undefined);
  network.behaviors.producer1 = ({ path, transfer }) => {
    if (transfer) network.addBlock(transfer);
    if (/accounts.*transactions/.test(path) && ++searchCount === 2) controller.abort();
    return path.includes('transactions') ? buildRefusal(404, 'not_found') : undefined;
  };
  const wallet = await openWallet(network, { checkerUrls: [] }, { expiryBlocks: 2 });
  assert.equal((await wallet.send(REQUEST, { signal: controller.signal })).state, 'pending');
  assert.deepEqual([searchCount, network.getBalance(0)], [2, 990n]);
  await assert.rejects(wallet.forgetPayment(REQUEST.idempotencyKey), { code: 'invalid_argument' });
  network.setProducerBehavior(undefined);
  assert.equal((await wallet.send(REQUEST)).state, 'final');
});

test('a payment whose receipt stays hidden is unresolved, and its key finds the receipt later', async () => {
  const network = new MockNetwork();
  network.setProducerBehavior(({ path, transfer }) => {
    if (transfer) network.addBlock(transfer);
    return path.includes('transactions') ? buildRefusal(409, 'nonce_used') : undefined;
  });
  const wallet = await openWallet(network, { checkerUrls: [], haltTimeoutMs: 500 });
  assert.equal((await wallet.send(REQUEST)).state, 'unresolved');
  network.setProducerBehavior(undefined);
  assert.deepEqual([(await wallet.send(REQUEST)).state, network.getBalance(0), countDistinctTransfers(network)], ['final', 990n, 1]);
});

for (const [isNewKey, isRestarted] of [[false, false], [false, true], [true, false], [true, true]] as const) {
  test(`the nonces of expired payments are filled once, so that a later payment executes, with isNewKey ${isNewKey} and isRestarted ${isRestarted}`, async (context) => {
    const [network, storage, firstNonce] = [new MockNetwork(), new MemoryStorage(), isNewKey ? 1n : 5n];
    // The mock may give each of the first nonces a block of its own, and none of those may expire.
    let wallet = await openWallet(network, { storage, checkerUrls: [] }, { expiryBlocks: Number(firstNonce) + 1, isOnlyDevice: true });
    // The clock stands still, and then jumps by 1,000 blocks, so only the last payment has a late expiry.
    const [monotonicMs, wallClockMs] = [performance.now(), Date.now()];
    const clocks = [context.mock.method(performance, 'now', () => monotonicMs), context.mock.method(Date, 'now', () => wallClockMs)] as const;
    await runAfterReceipt(wallet, isNewKey, async () => {
      for (const idempotencyKey of ['expiring-0', 'expiring-1']) await wallet.send({ ...REQUEST, idempotencyKey }, stopAtState('pending'));
      clocks[1].mock.mockImplementation(() => wallClockMs + 100_000);
      await wallet.send(REQUEST, stopAtState('pending'));
    });
    for (const clock of clocks) clock.mock.restore();
    if (isRestarted) wallet = await openWallet(network, { storage, checkerUrls: [] }, { isOnlyDevice: true });
    network.setProducerBehavior((request) => (request.transfer && request.transfer.expiry < 1000n ? censorTransfers(request) : undefined));
    const [payment, resumed] = await Promise.all([wallet.send(REQUEST), wallet.resumePayments()]);
    assert.deepEqual([payment.state, payment.transfer?.nonce, ...resumed.map(({ state }) => state)], ['final', firstNonce + 2n, 'expired', 'expired', 'final']);
    const fillers = network.receivedTransfers.filter(({ recipient, nonce }) => recipient === wallet.address && nonce >= firstNonce);
    assert.deepEqual([new Set(fillers.map(({ signature }) => signature.join())).size, network.getBalance(0), network.getBalance(1)], [2, 990n, 1010n]);
    assert.ok((await wallet.resumePayments()).every(({ state }) => state === 'final'));
    assert.deepEqual(await wallet.resumePayments(), []);
  });
}

test('a halted network is reported, and the payment completes after a restart of both', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  network.isHalted = true;
  assert.equal((await (await openWallet(network, { storage, haltTimeoutMs: 100 })).send(REQUEST, stopAtState('halted'))).state, 'halted');
  const offline = await network.openClient({ storage, haltTimeoutMs: 0, fetch: () => Promise.reject(new Error('offline')) });
  assert.equal(await offline.getNetworkState(), 'unreachable');
  network.isHalted = false;
  assert.deepEqual((await (await openWallet(network, { storage })).resumePayments()).map(({ state }) => state), ['final']);
  assert.equal(network.getBalance(0), 990n);
});

test('a new payment delivers the unsent one before it, so no nonce gap remains', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  await (await openWallet(network, { storage })).send(REQUEST, stopAtState('pending'));
  assert.equal(network.receivedTransfers.length, 0);
  assert.equal((await (await openWallet(network, { storage })).send({ ...REQUEST, idempotencyKey: 'order-2' })).state, 'final');
  assert.equal(network.getBalance(0), 980n);
});

for (const isNewKey of [false, true]) {
  test(`on a successor chain, old keys do not pay again, and only an unused nonce counts as expired, with isNewKey ${isNewKey}`, async () => {
    const network = new MockNetwork();
    const storage = new MemoryStorage();
    const wallet = await openWallet(network, { storage }, { isOnlyDevice: true });
    await wallet.send(REQUEST);
    const unseen = await runAfterReceipt(wallet, isNewKey, () => wallet.send({ ...REQUEST, idempotencyKey: 'executed-unseen' }, stopAtState('pending')));
    await wallet.send({ ...REQUEST, idempotencyKey: 'never-sent' }, stopAtState('pending'));
    const successor = new MockNetwork(new TestChain({ predecessor: network.addBlock(getTransfer(unseen)) }));
    const moved = await openWallet(successor, { storage });
    assert.deepEqual((await moved.resumePayments()).map(({ state }) => state), ['unresolved', 'expired']);
    assert.equal((await moved.send(REQUEST)).state, 'final');
    const request = { ...REQUEST, idempotencyKey: 'new' };
    await assert.rejects(moved.send(request), { code: 'incomplete_history' });
    const onlyDevice = await openWallet(successor, { storage }, { isOnlyDevice: true });
    await assert.rejects(onlyDevice.send(request), { code: 'incomplete_history' });
    assert.equal((await onlyDevice.send({ ...request, isNewKey: true })).state, 'final');
    assert.equal(successor.getBalance(0), 970n);
  });
}

test('a wallet of the halted predecessor cannot expire a payment of the successor', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  const outdated = await openWallet(network, { storage });
  await outdated.send(REQUEST);
  network.isHalted = true;
  const successor = new MockNetwork(new TestChain({ predecessor: network.latestBlock }));
  const moved = await openWallet(successor, { storage });
  const request = { ...REQUEST, idempotencyKey: 'order-2' };
  await moved.send(request, stopAtState('pending'));
  for (const call of [() => outdated.getAccount(), () => outdated.send(request), () => outdated.resumePayments()]) {
    const error = await call().then(() => undefined, (cause: unknown) => cause);
    assert.equal((await moved.getPayment('order-2'))?.state, 'pending');
    assert.ok(hasErrorCode(error, 'invalid_storage'), String(error));
  }
  assert.equal((await moved.send(request)).state, 'final');
  assert.equal(successor.getBalance(0), 980n);
});

test('producers that never answer are asked concurrently, and the payment goes through checkers', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  await (await openWallet(network, { storage })).send(REQUEST);
  const producerNames = Array.from({ length: 8 }, (_, index) => `producer${index}`);
  let [openReadCount, maxOpenReadCount] = [0, 0];
  for (const name of producerNames) {
    network.behaviors[name] = (request) => {
      if (request.path.startsWith('/v1/accounts/')) {
        maxOpenReadCount = Math.max(maxOpenReadCount, ++openReadCount);
        request.signal?.addEventListener('abort', () => openReadCount--);
      }
      return neverRespond(request);
    };
  }
  const wallet = await openWallet(network, { storage, requestTimeoutMs: 400, producerUrls: producerNames.map((name) => `http://${name}.invalid`) });
  assert.equal((await wallet.send({ ...REQUEST, idempotencyKey: 'order-2' })).state, 'final');
  assert.ok(maxOpenReadCount > 1, 'each producer took a whole timeout before the next was asked');
  assert.equal(openReadCount, 0);
});

test('invalid requests name the parameter and send nothing', async () => {
  const network = new MockNetwork();
  const wallet = await openWallet(network);
  for (const change of [{ amount: 0n }, { amount: 1n << 64n }, { amount: 1.5 as unknown as bigint }, { fee: -1n }, { memo: 'é'.repeat(129) }, { memo: 1042 as unknown as string }, { memo: null as unknown as string }, { recipient: 'abc' }, { idempotencyKey: '' }, { idempotencyKey: 'nonce-gap/0' }]) {
    await assert.rejects(wallet.send({ ...REQUEST, ...change }), { code: 'invalid_argument', message: new RegExp(Object.keys(change).join()) });
  }
  assert.equal(network.receivedTransfers.length, 0);
});
