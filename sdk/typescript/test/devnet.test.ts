import assert from 'node:assert/strict';
import { copyFileSync, mkdirSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, test } from 'node:test';
import { listEndpoints, penalizeEndpoint } from '../src/client/failover.ts';
import { Block, createSigner, decode, generateSeed, getCheckpoint, MemoryStorage, verifyBlockBody, Wallet, type PaymentState, type Statement } from '../src/index.ts';
import { Devnet, DEVNET_BALANCE, PACKAGE_DIRECTORY, runCommand } from './support/devnet.ts';
import { buildRefusal } from './support/mock-network.ts';
import { buildNativeVerifier } from './support/native.ts';
import { forwardRequest, startServer } from './support/server.ts';
import { getTestAddress, getTestSigner } from './support/test-chain.ts';
import { refuseAccountReads } from './support/wallets.ts';

const nativeVerifier = buildNativeVerifier();
const devnet = new Devnet();
before(() => devnet.start());
after(() => devnet.stop());

const REQUEST = { idempotencyKey: 'order', recipient: getTestAddress(99), amount: 10n };

test('a new key receives concurrent payments, spends them, and lists both with proofs', async () => {
  const client = await devnet.openClient();
  const payer = new Wallet(client, getTestSigner(1));
  const recipient = new Wallet(client, createSigner(generateSeed()));
  const payments = await Promise.all(Array.from({ length: 12 }, (_, index) => payer.send({ idempotencyKey: `order ${index}`, recipient: recipient.address, amount: 5n }, { timeoutMs: 120_000 })));
  assert.deepEqual(new Set(payments.map(({ state }) => state)), new Set(['final']));
  const { receipt } = await recipient.send({ ...REQUEST, amount: 59n, fee: 1n, memo: 'چائے' });
  assert.ok(receipt);
  assert.deepEqual([(await payer.getAccount()).balance, (await recipient.getAccount()).balance], [DEVNET_BALANCE - 60n, 0n]);
  assert.equal((await client.getReceipt(receipt.id))?.result, 'executed');

  const firstPage = await client.listPayments(recipient.address, { limit: 10 });
  const lastPage = await client.listPayments(recipient.address, { cursor: firstPage.nextCursor });
  assert.deepEqual([...firstPage.receipts, ...lastPage.receipts].map(({ id }) => id).sort(), [receipt.id, ...payments.map(({ id }) => id)].sort());

  const body = decode(Block, new Uint8Array(await (await fetch(`${devnet.producerUrl}/v1/blocks/${receipt.block.header.number}?format=binary`)).arrayBuffer()));
  assert.equal(verifyBlockBody(client.chain, receipt.block, body).flatMap(({ transactions }) => transactions).length, 1);
  const altered = { ...body, transactions: body.transactions.map(({ transfer }) => ({ transfer, result: 'failed' as const })) };
  assert.throws(() => verifyBlockBody(client.chain, receipt.block, altered), { code: 'invalid_proof' });
});

test('a watch gets each payment once although its producer is paused, and a statement proves the same payments', async () => {
  const [client, payer] = [await devnet.openClient(), new Wallet(await devnet.openClient(), getTestSigner(20))];
  const [recipient, controller, amounts] = [getTestAddress(1000), new AbortController(), [] as bigint[]];
  const onUpdate = ({ incoming }: Statement) => amounts.push(...incoming.map(({ credit }) => credit)) === 3 && controller.abort();
  const watch = client.watchPayments(recipient, { start: getCheckpoint(await client.getAccount(recipient)), onUpdate, pollTimeoutMs: 1000, signal: controller.signal });
  const sendAmount = (amount: bigint) => payer.send({ idempotencyKey: `order ${amount}`, recipient, amount });
  await sendAmount(1n);
  await devnet.pauseNodes(devnet.producers.filter(({ api_url }) => api_url === listEndpoints(client.producers)[0]?.url), async () => {
    for (const amount of [2n, 3n]) await sendAmount(amount);
    await watch;
  });
  assert.deepEqual([amounts, (await client.getStatement(recipient)).entries.map(({ balance }) => balance)], [[1n, 2n, 3n], [1n, 3n, 6n]]);
});

test('overspending and a nonce taken by another device are proven failures', async () => {
  // Without a read of the account, the second payment is signed although the first has spent the balance.
  const [wallet, otherDevice] = [new Wallet(await devnet.openClient({ fetch: refuseAccountReads(fetch) }), getTestSigner(2), { isKeyUnused: true }), new Wallet(await devnet.openClient(), getTestSigner(2))];
  const controller = new AbortController();
  await otherDevice.send(REQUEST, { signal: controller.signal, onUpdate: () => controller.abort() });
  const payments = await Promise.all(['first', 'second'].map((idempotencyKey) => wallet.send({ ...REQUEST, idempotencyKey, amount: DEVNET_BALANCE - 1n })));
  assert.deepEqual([...payments, await otherDevice.send(REQUEST)].map(({ state }) => state), ['final', 'failed', 'replaced']);
});

test('a payment succeeds once through a proxy that executes it and alters every proof', async (context) => {
  const liarUrl = await startServer(context, async (path, body) => {
    const answer = await (await forwardRequest(devnet.producerUrl, path, body)).text();
    return new Response(answer.replace(/("(?:proof|receipt)":".{60})(.)/g, (_, head: string, digit) => head + (digit === 'A' ? 'B' : 'A')));
  });
  const client = await devnet.openClient({ producerUrls: [liarUrl, devnet.producerUrl] });
  const wallet = new Wallet(client, getTestSigner(3));
  await wallet.getAccount();
  client.producers.filter(({ url }) => url !== liarUrl).forEach(penalizeEndpoint);
  assert.equal((await wallet.send(REQUEST)).state, 'final');
  assert.equal((await wallet.getAccount()).balance, DEVNET_BALANCE - 10n);
});

test('a restored wallet that every producer refuses reads its nonce and pays through checkers', async (context) => {
  await new Wallet(await devnet.openClient(), getTestSigner(4)).send(REQUEST);
  const censorUrl = await startServer(context, () => buildRefusal(429, 'overloaded'));
  const states: PaymentState[] = [];
  const wallet = new Wallet(await devnet.openClient({ producerUrls: [censorUrl] }), getTestSigner(4));
  const { transfer, receipt, deadline, detail } = await wallet.send({ ...REQUEST, idempotencyKey: 'new order', isNewKey: true }, { timeoutMs: 60_000, onUpdate: ({ state }) => states.push(state) });
  assert.deepEqual([...new Set(states)], ['pending', 'listed', 'final'], detail);
  assert.ok(transfer?.nonce === 1n && receipt && deadline !== undefined && receipt.block.header.number <= deadline);
});

test('the native verifier proves a payment, and an inclusion list when every producer refuses', async (context) => {
  const [storage, censorUrl] = [new MemoryStorage(), await startServer(context, (path, body) => (body ? buildRefusal(429, 'overloaded') : forwardRequest(devnet.producerUrl, path, body)))];
  const { receipt } = await new Wallet(await devnet.openClient({ storage, nativeVerifier }), getTestSigner(8)).send(REQUEST);
  assert.deepEqual(receipt?.block.buckets, (await (await devnet.openClient()).verifyReceipt(receipt?.bytes ?? '')).block.buckets);
  const censored = new Wallet(await devnet.openClient({ storage, nativeVerifier, producerUrls: [censorUrl] }), getTestSigner(8));
  const { state, deadline } = await censored.send({ ...REQUEST, idempotencyKey: 'censored' }, { timeoutMs: 60_000 });
  assert.deepEqual([state, typeof deadline], ['final', 'bigint']);
});

test('a transfer that no node receives expires provably', async (context) => {
  const censorUrl = await startServer(context, (path, body) => (body ? buildRefusal(429, 'overloaded') : forwardRequest(devnet.producerUrl, path, body)));
  const wallet = new Wallet(await devnet.openClient({ producerUrls: [censorUrl], checkerUrls: [] }), getTestSigner(5), { expiryBlocks: 2 });
  assert.equal((await wallet.send(REQUEST)).state, 'expired');
});

test('the packed package, installed in an empty project, pays and verifies', async () => {
  const cwd = join(devnet.temporaryDirectory, 'app');
  mkdirSync(cwd);
  writeFileSync(join(cwd, 'package.json'), '{}');
  await runCommand('npm', ['pack', '--pack-destination', cwd], { cwd: PACKAGE_DIRECTORY });
  const { version } = JSON.parse(readFileSync(join(PACKAGE_DIRECTORY, 'package.json'), 'utf8')) as { version: string };
  await runCommand('npm', ['install', '--prefer-offline', `./sitarapay-bucketchain-${version}.tgz`], { cwd });
  copyFileSync(join(PACKAGE_DIRECTORY, 'examples/pay.mjs'), join(cwd, 'pay.mjs'));
  assert.match((await runCommand(process.execPath, ['pay.mjs', devnet.directory], { cwd })).stdout, /^final in block \d+ with \d+ signers; the recipient has 250\n$/);

  writeFileSync(join(cwd, 'types.mts'), "import type { Payment } from '@sitarapay/bucketchain';\nexport const getAmount = (payment: Payment): bigint => payment.amount;\n");
  await runCommand(process.execPath, [join(PACKAGE_DIRECTORY, 'node_modules/typescript/bin/tsc'), '--strict', '--noEmit', '--module', 'nodenext', 'types.mts'], { cwd });
});

test('frozen producers show as a halt, and the payment completes once after they resume', async () => {
  const storage = new MemoryStorage();
  const wallet = new Wallet(await devnet.openClient({ storage, haltTimeoutMs: 2000 }), getTestSigner(6), { expiryBlocks: 1000 });
  await wallet.getAccount();
  const controller = new AbortController();
  const payment = await devnet.pauseNodes(devnet.producers, () => wallet.send(REQUEST, { timeoutMs: 60_000, signal: controller.signal, onUpdate: ({ state }) => (state === 'halted' ? controller.abort() : undefined) }));
  assert.equal(payment.state, 'halted');
  const restarted = new Wallet(await devnet.openClient({ storage }), getTestSigner(6));
  assert.deepEqual((await restarted.resumePayments({ timeoutMs: 60_000 })).map(({ id, state }) => [id, state]), [[payment.id, 'final']]);
  assert.equal((await restarted.getAccount()).balance, DEVNET_BALANCE - 10n);
});

test('a batch that is interrupted, and then repeated on a restored phone, pays each row once', async () => {
  const requests = Array.from({ length: 1600 }, (_, index) => ({ ...REQUEST, idempotencyKey: `row ${index}` }));
  const storage = new MemoryStorage();
  const controller = new AbortController();
  const interrupted = await new Wallet(await devnet.openClient({ storage }), getTestSigner(7)).sendBatch(requests, { signal: controller.signal, onProgress: () => controller.abort() });
  assert.deepEqual([interrupted[0]?.state !== 'unsent', interrupted[1599]?.state], [true, 'unsent']);
  for (const options of [{ storage }, {}]) {
    const wallet = new Wallet(await devnet.openClient(options), getTestSigner(7));
    assert.equal((await wallet.sendBatch(requests, { timeoutMs: 120_000 })).filter(({ state }) => state === 'final').length, 1600);
    assert.equal((await wallet.getAccount()).balance, DEVNET_BALANCE - 16_000n);
  }
});
