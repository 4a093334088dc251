import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { getElement } from '../src/errors.ts';
import { buildPayment, buildRefundRequest, deriveInvoiceKey, encodeInvoice, formatAmount, InvoiceLedger, MemoryStorage, parseInvoice, readInvoiceStartMs, signPreparedPayment, submitPayment, Wallet, type Invoice, type Payment } from '../src/node.ts';
import { MockNetwork } from './support/mock-network.ts';
import { getTestAddress, getTestSigner, INITIAL_BALANCE, TestChain } from './support/test-chain.ts';

const vectors = JSON.parse(readFileSync(new URL('../../../protocol/testdata/invoice_uris.json', import.meta.url), 'utf8')) as {
  canonical: string; with_start: string; idempotency_key: string; equivalent: string[]; invalid: Record<string, string>;
};
const HOUR_MS = 3_600_000;

const createInvoice = (network: MockNetwork, lifetimeMs = HOUR_MS): Invoice => ({ chainId: network.testChain.chain.id, recipient: getTestAddress(1), amount: 250n, reference: 'order-7', expiryMs: Date.now() + lifetimeMs });
const openWallet = async (network: MockNetwork, accountIndex: number, storage = new MemoryStorage()) => new Wallet(await network.openClient({ storage }), getTestSigner(accountIndex));

/** Moves the timestamps of later blocks, and not the local clock. */
function advanceChainTime(network: MockNetwork): void {
  network.testChain.getTimeMs = () => Date.now() + 2 * HOUR_MS;
  network.addBlock();
}

test('invoice_uris.json: every form parses as in Go, and no truncated or oversized one', () => {
  for (const text of [vectors.canonical, ...vectors.equivalent]) {
    const invoice = parseInvoice(text);
    assert.deepEqual([encodeInvoice(invoice), deriveInvoiceKey(invoice), invoice.amount, invoice.expiryMs], [vectors.canonical, vectors.idempotency_key, 1250n, 1.9e12]);
  }
  assert.deepEqual([parseInvoice(vectors.with_start).startMs, encodeInvoice(parseInvoice(vectors.with_start))], [1_899_999_100_001, vectors.with_start]);
  const truncated = Array.from(vectors.canonical, (_, length) => [vectors.canonical.slice(0, length), ''] as const);
  for (const [text, cause] of [...Object.entries(vectors.invalid), ...truncated, [`${vectors.canonical}&label=${'x'.repeat(1024)}`, '1024'] as const]) {
    assert.throws(() => parseInvoice(text), { code: 'invalid_argument', message: new RegExp(cause) }, text);
  }
});

test('an account pays an invoice once, and nobody after its expiry', async () => {
  const network = new MockNetwork();
  const invoice = createInvoice(network, 30_000);
  const first = await (await openWallet(network, 0)).payInvoice(invoice);
  assert.equal(first.state, 'final');
  assert.ok((first.transfer?.expiry ?? 0n) <= network.blocks.length + 30_000 / network.testChain.chain.parameters.blockIntervalMs);
  advanceChainTime(network);
  assert.equal((await (await openWallet(network, 0)).payInvoice(invoice)).id, first.id);
  await assert.rejects((await openWallet(network, 2)).payInvoice(invoice), { code: 'too_late' });
  await assert.rejects((await openWallet(network, 2)).payInvoice({ ...invoice, chainId: '5a'.repeat(32) }), { code: 'wrong_chain' });
  assert.equal(network.getBalance(1), INITIAL_BALANCE + 250n);
});

test('an invoice that is queued offline is paid after a restart only before its expiry', async () => {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  await network.openClient({ storage });
  const offline = new Wallet(await network.openClient({ storage, fetch: () => Promise.reject(new Error('offline')) }), getTestSigner(0));
  for (const invoice of [createInvoice(network), { ...createInvoice(network, 3 * HOUR_MS), reference: 'order-8', amount: 7n }]) {
    assert.equal((await offline.payInvoice(invoice, { timeoutMs: 1000 })).state, 'queued');
  }
  advanceChainTime(network);
  const wallet = await openWallet(network, 0, storage);
  await wallet.resumePayments();
  assert.equal(await wallet.getPayment(deriveInvoiceKey(createInvoice(network))), undefined);
  assert.equal(network.getBalance(1), INITIAL_BALANCE + 7n);
});

test('a merchant sees short, second and late payments, and refunds each once', async () => {
  const network = new MockNetwork();
  const invoice = createInvoice(network);
  const payments: Payment[] = [];
  const send = async (accountIndex: number, amount: bigint, memo = invoice.reference) => payments.push(await (await openWallet(network, accountIndex)).send({ idempotencyKey: `key-${payments.length}`, recipient: invoice.recipient, amount, memo }));
  const listReceipts = () => payments.flatMap(({ receipt }) => receipt ?? []);
  await send(0, 249n);
  await send(0, 250n, 'order-70');
  await send(1, 250n);
  await send(0, 250n);
  await send(2, 250n);
  advanceChainTime(network);
  await send(3, 250n);
  for (let count = 0; count < 2; count++) payments.push(await (await openWallet(network, 1)).send(buildRefundRequest(getElement(listReceipts(), 4))));
  assert.equal(payments[6]?.id, payments[7]?.id);
  const findIndex = (id: string | undefined) => payments.findIndex((payment) => payment.id === id);
  const matches = new InvoiceLedger([...listReceipts(), ...listReceipts()].reverse()).matchPayments(invoice);
  assert.deepEqual(matches.map(({ receipt, outcome, refund }) => [findIndex(receipt.id), outcome, findIndex(refund?.id)]), [[0, 'wrong_amount', -1], [3, 'paid', -1], [4, 'duplicate', 6], [5, 'late', -1]]);
  const failed = { ...getElement(listReceipts(), 3), result: 'failed' as const };
  assert.deepEqual(new InvoiceLedger([failed]).matchPayments(invoice), []);
  assert.throws(() => buildRefundRequest(failed), { code: 'invalid_argument' });
});

test('amounts have the unit of the latest configuration', async () => {
  const network = new MockNetwork(new TestChain({ hasProducer: true }));
  const client = await network.openClient();
  assert.equal(formatAmount(client.chain, 1250n), '1250');
  network.addEpoch();
  await client.getLatestBlock();
  assert.deepEqual([1250n, 5n, -5n].map((amount) => formatAmount(client.chain, amount)), ['12.50 INR', '0.05 INR', '-0.05 INR']);
});

test('a new storage pays an invoice without its history only with isNewKey', async () => {
  const network = new MockNetwork();
  await (await openWallet(network, 0)).send({ idempotencyKey: 'earlier', recipient: getTestAddress(2), amount: 1n });
  const fetch: typeof network.fetch = (url, options) => (new Request(url).url.includes('/transactions?') ? Promise.resolve(new Response('{}', { status: 403 })) : network.fetch(url, options));
  const wallet = new Wallet(await network.openClient({ fetch }), getTestSigner(0));
  const invoice = createInvoice(network);
  await assert.rejects(wallet.payInvoice(invoice), { code: 'incomplete_history' });
  assert.equal((await wallet.payInvoice(invoice, { isNewKey: true })).state, 'final');
});

test('an invoice is built for an offline key only before its expiry, and is paid once', async () => {
  const network = new MockNetwork();
  const [invoice, signer] = [createInvoice(network), getTestSigner(0)];
  const request = { idempotencyKey: deriveInvoiceKey(invoice), recipient: invoice.recipient, amount: invoice.amount, memo: invoice.reference };
  await assert.rejects(buildPayment(await network.openClient(), signer.publicKey, request), { code: 'too_late' });
  const { prepared } = await buildPayment(await network.openClient(), signer.publicKey, invoice);
  assert.ok(prepared && prepared.transfer.expiry <= network.blocks.length + HOUR_MS / network.testChain.chain.parameters.blockIntervalMs);
  const { id, state } = await submitPayment(await network.openClient(), await signPreparedPayment(prepared, signer));
  assert.deepEqual([state, (await (await openWallet(network, 0)).payInvoice(invoice)).id], ['final', id]);
  advanceChainTime(network);
  await assert.rejects(buildPayment(await network.openClient(), getTestSigner(2).publicKey, invoice), { code: 'too_late' });
});

test('a transfer before the start of an invoice does not pay it', async () => {
  const network = new MockNetwork();
  const earlier = await (await openWallet(network, 0)).payInvoice(createInvoice(network));
  const invoice = { ...createInvoice(network), startMs: await readInvoiceStartMs(await network.openClient()) };
  network.testChain.getTimeMs = () => invoice.startMs;
  await assert.rejects((await openWallet(network, 0)).payInvoice(invoice), { code: 'idempotency_conflict' });
  const later = await (await openWallet(network, 2)).payInvoice(invoice);
  const payments = new InvoiceLedger([earlier, later].flatMap(({ receipt }) => receipt ?? [])).matchPayments(invoice);
  assert.deepEqual(payments.map(({ receipt, outcome }) => [receipt.id, outcome]), [[later.id, 'paid']]);
});

test('nothing is signed for an invoice that starts after the time of the chain', async () => {
  const network = new MockNetwork();
  const [wallet, invoice] = [await openWallet(network, 0), createInvoice(network)];
  const startMs = (await readInvoiceStartMs(await network.openClient())) + 240_000;
  await assert.rejects(wallet.payInvoice({ ...invoice, startMs }), { code: 'invalid_argument', message: /clock may be ahead/ });
  assert.equal(network.getBalance(1), INITIAL_BALANCE);
});

test('a payer learns that a stall made its payment late', async () => {
  const network = new MockNetwork();
  const [wallet, invoice] = [await openWallet(network, 0), createInvoice(network)];
  const onUpdate = () => (network.testChain.getTimeMs = () => Date.now() + 2 * HOUR_MS);
  await assert.rejects(wallet.payInvoice(invoice, { onUpdate }), { code: 'paid_late' });
  assert.equal((await wallet.getPayment(deriveInvoiceKey(invoice)))?.state, 'final');
});

test('a running wallet refuses an invoice only by the time of the chain', async () => {
  const network = new MockNetwork();
  const client = await network.openClient();
  const wallet = new Wallet(client, getTestSigner(0));
  await wallet.send({ idempotencyKey: 'earlier', recipient: getTestAddress(1), amount: 1n });
  await new Promise((resolve) => setTimeout(resolve, 15_000));
  network.addBlock();
  await client.getLatestBlock();
  const invoice = createInvoice(network, 10_000);
  assert.equal((await wallet.payInvoice(invoice)).state, 'final');
  await new Promise((resolve) => setTimeout(resolve, 15_000));
  network.addBlock();
  await assert.rejects(wallet.payInvoice({ ...invoice, reference: 'order-8' }), { code: 'too_late' });
});
