import assert from 'node:assert/strict';
import { test } from 'node:test';
import { BucketchainError, buildPayment, createHttpSponsor, createKeySponsor, formatPreparedPayment, MemoryStorage, parsePreparedPayment, signPreparedPayment, submitPayment, Wallet, type BuildOptions, type PaymentRequest, type PreparedPayment, type Signer, type Sponsor, type SponsorshipRequest, type SubmitOptions } from '../src/node.ts';
import { verifyTransfer, verifyTransferSignature } from '../src/protocol/transfer.ts';
import { getLatestEpoch } from '../src/protocol/chain.ts';
import { HISTORY_PATH } from './support/manual-network.ts';
import { buildRefusal, MockNetwork } from './support/mock-network.ts';
import { getTestSigner, INITIAL_BALANCE, TestChain } from './support/test-chain.ts';
import { copyStorage, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

const FEE = 2n;
const ORDER = { ...REQUEST, fee: FEE };

function createNetwork(): MockNetwork {
  const network = new MockNetwork(new TestChain({ hasProducer: true }));
  network.addEpoch();
  network.addBlock();
  return network;
}

/** Returns test account 2 as a sponsor. `check` precedes each answer, and may replace it. */
async function createSponsor(network: MockNetwork, check?: (requests: SponsorshipRequest[]) => Uint8Array[] | undefined): Promise<Sponsor> {
  const sponsor = createKeySponsor(await network.openClient(), getTestSigner(2));
  return { ...sponsor, signSponsorships: async (chainId, requests) => check?.(requests) ?? sponsor.signSponsorships(chainId, requests) };
}

const listChanges = (network: MockNetwork) => [0, 1, 2].map((index) => (network.getBalance(index) ?? 0n) - INITIAL_BALANCE);
const createRows = (count: number, amount: bigint) => Array.from({ length: count }, (_, index) => ({ ...ORDER, idempotencyKey: `row-${index}`, amount }));

test('a sponsored wallet spends its whole balance, alone and under a reservation', async () => {
  for (const [count, feeCount] of [[1, 1n], [10, 11n]] as const) {
    const network = createNetwork();
    const client = await network.openClient();
    const payments = await new Wallet(client, getTestSigner(0), { sponsor: await createSponsor(network) }).sendBatch(createRows(count, INITIAL_BALANCE / BigInt(count)));
    assert.ok(payments.every(({ state }) => state === 'final'));
    for (const transfer of network.receivedTransfers) verifyTransfer(client.chain.id, getLatestEpoch(client.chain), transfer);
    assert.equal(network.receivedTransfers.filter(({ kind }) => kind === 'sponsored').length, Number(feeCount));
    assert.deepEqual(listChanges(network).slice(0, 2), [-INITIAL_BALANCE, INITIAL_BALANCE]);
  }
});

test('a sponsor that refuses or answers falsely leaves no payment, and holds no transfer that can execute', async () => {
  for (const answer of [() => assert.fail('over the limit'), () => [new Uint8Array(64)], () => [new Uint8Array(3)], () => []]) {
    const [network, storage] = [createNetwork(), new MemoryStorage()];
    const seen: SponsorshipRequest[] = [];
    const wallet = await openWallet(network, { storage }, { sponsor: await createSponsor(network, (requests) => (seen.push(...requests) > 0 ? answer() : undefined)) });
    await assert.rejects(wallet.send(ORDER), { code: 'sponsor_refused' });
    assert.equal(await wallet.getPayment(ORDER.idempotencyKey), undefined);
    assert.equal(seen.length, 1);
    for (const { transfer, signature } of seen) assert.throws(() => verifyTransferSignature(network.testChain.chain.id, { ...transfer, signature }), { code: 'invalid_proof' });
    assert.equal((await (await openWallet(network, { storage })).send(ORDER)).transfer?.nonce, 0n);
    assert.deepEqual(listChanges(network), [-12n, 10n, 0n]);
  }
});

test('a payment waits in the queue while its sponsor is down, and is paid once after a restart', async () => {
  const [network, storage] = [createNetwork(), new MemoryStorage()];
  const sponsor = await createSponsor(network, () => { throw new BucketchainError('unavailable', 'down'); });
  const { state, detail } = await (await openWallet(network, { storage }, { sponsor })).send(ORDER, { timeoutMs: 3000 });
  assert.deepEqual([state, detail?.includes('the sponsor is unavailable')], ['queued', true]);
  const restarted = await openWallet(network, { storage }, { sponsor: await createSponsor(network) });
  await restarted.resumePayments();
  assert.equal((await restarted.send(ORDER)).state, 'final');
  assert.deepEqual(listChanges(network), [-10n, 10n, -FEE]);
});

test('the rows that a sponsor refuses after their reservation leave the queue, and a repeated batch pays each once', async () => {
  const network = createNetwork();
  let isRefusing = true;
  const wallet = await openWallet(network, {}, { sponsor: await createSponsor(network, (requests) => (isRefusing && requests.length > 1 ? [] : undefined)) });
  await assert.rejects(wallet.sendBatch(createRows(10, 5n)), { code: 'sponsor_refused' });
  isRefusing = false;
  assert.deepEqual(await wallet.resumePayments(), []);
  await wallet.sendBatch(createRows(10, 5n));
  assert.deepEqual(listChanges(network).slice(0, 2), [-50n, 50n]);
});

test('another device finds each sponsored payment with its ID and receipt', async () => {
  const network = createNetwork();
  const rows = createRows(3, 5n);
  const paid = await (await openWallet(network, {}, { sponsor: await createSponsor(network) })).sendBatch(rows);
  const other = await openWallet(network);
  for (const [index, row] of rows.entries()) {
    const { id, receipt } = await other.send(row);
    assert.deepEqual([id, receipt?.id], [paid[index]?.id, paid[index]?.id]);
  }
  assert.deepEqual(listChanges(network), [-15n, 15n, -3n * FEE]);
});

test('a sponsor needs version 3, and an account that covers the fee', async () => {
  const earlier = new MockNetwork();
  await assert.rejects((await openWallet(earlier, {}, { sponsor: await createSponsor(earlier) })).send(ORDER), { code: 'invalid_argument', message: /version 3/ });
  const network = createNetwork();
  const sponsor = createKeySponsor(await network.openClient(), getTestSigner(5000));
  await assert.rejects((await openWallet(network, {}, { sponsor })).send(ORDER), { code: 'sponsor_refused', message: /has 0/ });
});

test('a min_fee above maxFee signs nothing', async () => {
  const network = createNetwork();
  network.addEpoch({ parameters: { minFee: FEE } });
  for (let index = 0; index < 20; index++) network.addBlock();
  await assert.rejects((await openWallet(network, {}, { maxFee: FEE - 1n })).send(REQUEST), { code: 'excessive_fee' });
  assert.deepEqual(listChanges(network), [0n, 0n, 0n]);
});

test('only status 403 of a sponsor service removes a payment', async () => {
  for (const status of [404, 422, 403]) {
    const network = createNetwork();
    const sponsor = createHttpSponsor('http://sponsor.test', { fetch: () => Promise.resolve(new Response('{}', { status })) });
    const wallet = await openWallet(network, {}, { sponsor });
    const outcome = await wallet.send(ORDER, { timeoutMs: 2000 }).then(({ state }) => state, (error: unknown) => (error as BucketchainError).code);
    assert.equal(outcome, status === 403 ? 'sponsor_refused' : 'queued');
    assert.equal((await wallet.getPayment(ORDER.idempotencyKey))?.state, status === 403 ? undefined : 'queued');
  }
});

test('a sponsor refuses once its account has been emptied', async () => {
  const network = createNetwork();
  const wallet = await openWallet(network, {}, { sponsor: await createSponsor(network) });
  assert.equal((await wallet.send(ORDER)).state, 'final');
  const owner = new Wallet(await network.openClient(), getTestSigner(2));
  assert.equal((await owner.send({ ...ORDER, amount: INITIAL_BALANCE - 2n * FEE })).state, 'final');
  await new Promise((resolve) => setTimeout(resolve, 1500));
  await assert.rejects(wallet.send({ ...ORDER, idempotencyKey: 'second' }), { code: 'sponsor_refused', message: /has 0/ });
});

/** Builds, by default in a new storage, and passes the payment through its file form before and after the signature. */
async function preparePayment(network: MockNetwork, request: PaymentRequest, options?: BuildOptions, storage = new MemoryStorage()): Promise<PreparedPayment> {
  const client = await network.openClient({ storage });
  const { prepared } = await buildPayment(client, getTestSigner(0).publicKey, request, options);
  assert.ok(prepared);
  assert.equal(await new Wallet(client, getTestSigner(0)).getPayment(request.idempotencyKey), undefined);
  const copyPayment = (payment: PreparedPayment) => parsePreparedPayment(`\ufeff${formatPreparedPayment(payment).replaceAll('\n', '\r\n')}`);
  return copyPayment(await signPreparedPayment(copyPayment(prepared), getTestSigner(0)));
}

const submitFromNewStorage = async (network: MockNetwork, prepared: PreparedPayment, options?: SubmitOptions) => submitPayment(await network.openClient(), prepared, options);

test('an order that is prepared several times is paid once', async () => {
  const network = createNetwork();
  const [first, second] = [await preparePayment(network, ORDER), await preparePayment(network, { ...ORDER, fee: 3n })];
  const later = await preparePayment(network, ORDER, { after: await preparePayment(network, { ...ORDER, idempotencyKey: 'other' }) });
  const { id } = await submitFromNewStorage(network, second);
  for (const prepared of [first, second, later]) assert.equal((await submitFromNewStorage(network, prepared)).id, id);
  assert.equal((await buildPayment(await network.openClient(), first.transfer.senderKey, ORDER)).existing?.id, id);
  assert.deepEqual(listChanges(network), [-13n, 10n, 0n]);
});

test('a prepared payment is sent only with the next nonce, before its expiry and with its sponsor', async () => {
  const network = createNetwork();
  const sponsor = await createSponsor(network);
  const [first, rival] = [await preparePayment(network, ORDER), await preparePayment(network, { ...ORDER, idempotencyKey: 'rival' })];
  const second = await preparePayment(network, { ...ORDER, idempotencyKey: 'second' }, { after: first, sponsor });
  await assert.rejects(submitFromNewStorage(network, second, { sponsor }), { code: 'earlier_payment_missing' });
  await submitFromNewStorage(network, first);
  await assert.rejects(submitFromNewStorage(network, rival), { code: 'outdated_payment' });
  await assert.rejects(submitFromNewStorage(network, second), { code: 'invalid_argument' });
  await submitFromNewStorage(network, second, { sponsor });
  const late = await preparePayment(network, { ...ORDER, idempotencyKey: 'late' }, { expiryBlocks: 1 });
  while (network.blocks.length <= late.transfer.expiry) network.addBlock();
  await assert.rejects(submitFromNewStorage(network, late), { code: 'outdated_payment', message: /expired/ });
  assert.deepEqual(listChanges(network), [-22n, 20n, -FEE]);
});

test('a crash during buildPayment or submitPayment leaves nothing that a wallet would sign, and a repeated submitPayment pays', async () => {
  for (const step of ['build', 'submit']) {
    const [network, storage] = [createNetwork(), new MemoryStorage()];
    const prepared = await preparePayment(network, ORDER);
    const client = await network.openClient({ storage });
    const [crashedStorages, setItem] = [[] as MemoryStorage[], storage.setItem.bind(storage)];
    storage.setItem = (key, value) => {
      setItem(key, value);
      crashedStorages.push(copyStorage(storage));
    };
    network.setProducerBehavior(() => buildRefusal(503, 'not_ready'));
    const options = { timeoutMs: 2000 };
    await assert.rejects(step === 'build' ? buildPayment(client, prepared.transfer.senderKey, ORDER, options) : submitPayment(client, prepared, options), { code: 'unavailable' });
    network.setProducerBehavior(() => undefined);
    assert.ok(crashedStorages.length > 0);
    for (const crashed of crashedStorages) assert.deepEqual(await (await openWallet(network, { storage: copyStorage(crashed) })).resumePayments(), []);
    for (const crashed of crashedStorages) assert.equal((await submitPayment(await network.openClient({ storage: crashed }), prepared)).state, 'final');
    assert.equal(listChanges(network)[1], 10n);
  }
});

test('submitPayment gives the sponsor no transfer that can execute', async () => {
  const [network, seen] = [createNetwork(), [] as SponsorshipRequest[]];
  const sponsor = await createSponsor(network, (requests) => (seen.push(...requests) > 0 ? [] : undefined));
  const prepared = await preparePayment(network, ORDER, { sponsor });
  await assert.rejects(submitFromNewStorage(network, prepared, { sponsor }), { code: 'sponsor_refused' });
  assert.deepEqual(seen.map(({ transfer }) => Object.values(transfer).includes(prepared.transfer.signature)), [false]);
});

test('a storage signs a built order at no other nonce until its transfer has expired', async () => {
  const [network, storage] = [createNetwork(), new MemoryStorage()];
  const first = await preparePayment(network, { ...ORDER, idempotencyKey: 'first' });
  const [second, late] = [await preparePayment(network, ORDER, { after: first }, storage), { ...ORDER, idempotencyKey: 'late' }];
  const wallet = await openWallet(network, { storage });
  await assert.rejects(wallet.send(ORDER), { code: 'already_prepared' });
  await assert.rejects(preparePayment(network, ORDER, {}, storage), { code: 'already_prepared' });
  await preparePayment(network, ORDER, { after: first }, storage);
  const { expiry } = (await preparePayment(network, late, { after: second, expiryBlocks: 3 }, storage)).transfer;
  while (network.blocks.length <= expiry) network.addBlock();
  assert.equal((await (await openWallet(network, { storage })).send(late)).transfer?.nonce, 0n);
  assert.equal((await wallet.send(ORDER)).transfer?.nonce, second.transfer.nonce);
  assert.equal(listChanges(network)[1], 20n);
});

test('a posted file is never outdated, and its new key is not paid again', async () => {
  for (const [refusedPaths, expected] of [['', 'final'], ['history', 'final'], ['receipts', 'final'], ['history receipts', 'incomplete_history']] as const) {
    const [network, storage, request] = [createNetwork(), new MemoryStorage(), { ...ORDER, isNewKey: true }];
    const [rival, prepared] = [await preparePayment(network, { ...ORDER, idempotencyKey: 'rival' }), await preparePayment(network, request, {}, storage)];
    network.addBlock(prepared.transfer);
    const isRefused = (path: string) => (refusedPaths.includes('history') && HISTORY_PATH.test(path)) || (refusedPaths.includes('receipts') && path.startsWith('/v1/transactions/'));
    const fetchUrl: typeof fetch = (input, init) => (isRefused(new URL(input as string).pathname + new URL(input as string).search) ? Promise.resolve(buildRefusal(404, 'not_found')) : network.fetch(input, init));
    const describeResult = (result: Promise<{ state: string }>) => result.then(({ state }) => state, (error: unknown) => (error as BucketchainError).code);
    const submit = async (payment: PreparedPayment) => describeResult(submitPayment(await network.openClient({ fetch: fetchUrl }), payment, { isNewKey: true }));
    const hasHistory = !refusedPaths.includes('history');
    assert.equal(await describeResult((await openWallet(network, { storage, fetch: fetchUrl })).send(request)), hasHistory ? 'final' : 'incomplete_history');
    assert.deepEqual([await submit(prepared), await submit(rival)], [expected, hasHistory ? 'outdated_payment' : 'incomplete_history']);
    assert.equal(listChanges(network)[1], 10n);
  }
});

test('a payment that the signer declines in its turn leaves the queue, and resumePayments keeps the others', async () => {
  const [network, key, declined] = [createNetwork(), getTestSigner(0), new Error('declined')];
  let failure: Error = declined;
  const signMessage: Signer['signMessage'] = (message, context) => (context?.transfer.amount === 10n ? key.signMessage(message) : Promise.reject(failure));
  const wallet = new Wallet(await network.openClient(), { publicKey: key.publicKey, signMessage });
  const createOrder = (amount: bigint) => ({ ...ORDER, idempotencyKey: `order-${amount}`, amount });
  await wallet.send(ORDER, stopAtState('pending'));
  const [, second] = await Promise.allSettled([wallet.send(ORDER), wallet.send(createOrder(20n))]);
  assert.deepEqual([second, await wallet.getPayment('order-20')], [{ status: 'rejected', reason: declined }, undefined]);
  failure = new BucketchainError('unavailable', 'the device is locked');
  for (const amount of [30n, 40n]) assert.equal((await wallet.send(createOrder(amount), stopAtState('queued'))).state, 'queued');
  failure = declined;
  await assert.rejects(wallet.resumePayments(), declined);
  assert.deepEqual([await wallet.getPayment('order-30'), (await wallet.getPayment('order-40'))?.state], [undefined, 'queued']);
});

test('a signer that rejects because the wait has ended has not declined', async () => {
  const signMessage: Signer['signMessage'] = (_, __, signal) => new Promise((___, reject) => signal?.addEventListener('abort', () => { reject(new Error('the prompt was closed')); }));
  const wallet = new Wallet(await createNetwork().openClient(), { publicKey: getTestSigner(0).publicKey, signMessage });
  assert.equal((await wallet.send(ORDER, { timeoutMs: 1000 })).state, 'queued');
  await wallet.resumePayments({ timeoutMs: 1000 });
  assert.equal((await wallet.getPayment(ORDER.idempotencyKey))?.state, 'queued');
});

test('no changed character of a file changes its payment', async () => {
  const prepared = await preparePayment(createNetwork(), ORDER);
  const text = formatPreparedPayment(prepared);
  for (let index = 0; index < text.length; index++) {
    let parsed = prepared;
    try {
      parsed = parsePreparedPayment(text.slice(0, index) + String.fromCharCode(text.charCodeAt(index) ^ 1) + text.slice(index + 1));
    } catch (error) {
      assert.ok(error instanceof BucketchainError && error.code === 'invalid_encoding');
    }
    assert.deepEqual(parsed, prepared);
  }
});

test('a signer that hangs blocks the wallet only until the wait ends, and its late signature is not sent', async () => {
  for (const isSponsored of [false, true]) {
    const [network, key] = [createNetwork(), getTestSigner(0)];
    const prompts: { signal?: AbortSignal; confirm: () => void }[] = [];
    let isHanging = true;
    const signMessage: Signer['signMessage'] = async (message, _, signal) => {
      if (isHanging) await new Promise<void>((confirm) => prompts.push({ signal, confirm }));
      return key.signMessage(message);
    };
    const wallet = new Wallet(await network.openClient(), { publicKey: key.publicKey, signMessage }, isSponsored ? { sponsor: await createSponsor(network) } : {});
    const { state, detail } = await wallet.send(ORDER, { timeoutMs: 3000 });
    assert.deepEqual([state, detail?.includes('signer'), prompts.map(({ signal }) => signal?.aborted)], ['queued', true, [true]]);
    assert.ok(await wallet.cancelPayment(ORDER.idempotencyKey));
    isHanging = false;
    prompts[0]?.confirm();
    assert.equal((await wallet.send({ ...ORDER, idempotencyKey: 'next', amount: 7n })).transfer?.nonce, 0n);
    assert.equal(listChanges(network)[1], 7n);
  }
});

test('a queued payment that its sponsor refuses on resumption leaves the queue', async () => {
  const network = createNetwork();
  let failure: Error | undefined = new BucketchainError('unavailable', 'down');
  const wallet = await openWallet(network, {}, { sponsor: await createSponsor(network, () => { if (failure) throw failure; }) });
  assert.equal((await wallet.send(ORDER, stopAtState('queued'))).state, 'queued');
  failure = new Error('over the limit');
  await assert.rejects(wallet.resumePayments(), { code: 'sponsor_refused' });
  assert.equal(await wallet.getPayment(ORDER.idempotencyKey), undefined);
  failure = undefined;
  assert.deepEqual(await wallet.resumePayments(), []);
  assert.deepEqual(listChanges(network), [0n, 0n, 0n]);
});

test('no concurrent call waits behind the nonces that a sponsor at its limit has refused', async () => {
  const network = createNetwork();
  let grantedCount = 0;
  const sponsor = await createSponsor(network, ({ length }) => (grantedCount + length > 2 ? [] : void (grantedCount += length)));
  const wallet = await openWallet(network, {}, { sponsor });
  const results = await Promise.all(createRows(25, 5n).map((row) => wallet.send(row, { timeoutMs: 60_000 }).then(({ state }) => state, (error: unknown) => (error as BucketchainError).code)));
  assert.deepEqual(new Set(results.filter((state) => state !== 'final')), new Set(['sponsor_refused']));
  assert.deepEqual(await wallet.resumePayments(), []);
  assert.equal(listChanges(network)[1], 5n * BigInt(results.filter((state) => state === 'final').length));
});
