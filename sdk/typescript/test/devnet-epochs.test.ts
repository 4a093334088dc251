import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { buildPayment, createHttpSponsor, encodeInvoice, formatPreparedPayment, getEpoch, MemoryStorage, parsePreparedPayment, signPreparedPayment, submitPayment, Wallet } from '../src/node.ts';
import { Devnet, DEVNET_BALANCE, runCommand } from './support/devnet.ts';
import { buildNativeVerifier } from './support/native.ts';
import { getTestAddress, getTestSigner } from './support/test-chain.ts';
import { refuseAccountReads } from './support/wallets.ts';

const nativeVerifier = buildNativeVerifier();
const devnet = new Devnet();
const INTERVAL_FLAG = '--block-interval=200ms';
before(() => devnet.start(INTERVAL_FLAG, '--version-2'));
after(() => devnet.stop());

const REQUEST = { idempotencyKey: 'order', recipient: getTestAddress(99), amount: 10n, fee: 3n };
const WAIT = { timeoutMs: 60_000 };
/** Each storage keeps the verified epochs for the later tests, so that a slow run adds no work to a call. */
const OPTIONS = { JavaScript: { storage: new MemoryStorage() }, native: { storage: new MemoryStorage(), nativeVerifier } };
const VERIFIERS = Object.entries(OPTIONS);

async function waitForEpoch(index: number): Promise<void> {
  const readEpochIndex = async () => ((await (await fetch(`${devnet.producerUrl}/v1/status`)).json()) as { epoch: number }).epoch;
  while ((await readEpochIndex()) < index) await setTimeout(100);
}

test('phones of both verifiers miss the migration and two boundaries, pay with their pin, and verify old and new receipts offline', { timeout: 240_000 }, async () => {
  const phones = VERIFIERS.map(([, options], index) => ({ options, signer: getTestSigner(10 + index) }));
  const sendOrders = (idempotencyKey: string) => Promise.all(phones.map(async ({ options, signer }) => {
    const client = await devnet.openClient(options);
    const { receipt, detail } = await new Wallet(client, signer).send({ ...REQUEST, idempotencyKey }, WAIT);
    assert.ok(receipt, detail);
    return { receipt, options, epochIndex: getEpoch(client.chain, receipt.block.header.number).index };
  }));
  const earlier = await sendOrders('earlier');
  await devnet.restart(INTERVAL_FLAG, '--epoch-duration=4s');
  await waitForEpoch(3);
  const later = await sendOrders('later');
  assert.ok(earlier.every(({ epochIndex }) => epochIndex === 0) && later.every(({ epochIndex }) => epochIndex >= 3));
  for (const { receipt, options } of [...earlier, ...later]) {
    const offline = await devnet.openClient({ ...options, fetch: () => assert.fail('a request was made') });
    assert.equal((await offline.verifyReceipt(receipt.bytes)).id, receipt.id);
  }
});

// These use the migrated network.
for (const [index, [name, options]] of VERIFIERS.entries()) {
  test(`${name}: a wallet pays in version 3, and a failed transfer proves the fee that it paid`, async () => {
    const signer = getTestSigner(20 + index);
    // Without a read of the account, the second payment is signed although the first has left a balance of 5.
    const wallet = new Wallet(await devnet.openClient({ ...options, fetch: refuseAccountReads(fetch) }), signer, { isKeyUnused: true });
    const payments = await Promise.all(['first', 'second'].map((idempotencyKey) => wallet.send({ ...REQUEST, idempotencyKey, amount: DEVNET_BALANCE - 8n }, WAIT)));
    assert.deepEqual(payments.map(({ state, receipt }) => [state, receipt?.block.header.version, receipt?.paidFee]), [['final', 3, undefined], ['failed', 3, 3n]]);
    const { isComplete, entries } = await (await devnet.openClient(options)).getStatement(wallet.address);
    assert.deepEqual([isComplete, entries.map(({ paidFee }) => paidFee)], [true, [3n, 3n]]);
  });
}

test('the sponsor service pays for a phone up to its limit, and prepared payments pass between both clients', { timeout: 240_000 }, async (context) => {
  const [accountsPath, path] = [join(devnet.temporaryDirectory, 'accounts'), join(devnet.temporaryDirectory, 'payment.json')];
  writeFileSync(accountsPath, getTestAddress(30));
  const limitFlags = ['--account-limit=9', '--total-limit=100', '--period=876000h'];
  const service = spawn(devnet.binary, ['sponsor', '--dir', devnet.directory, '--test-account=31', '--accounts', accountsPath, ...limitFlags, '--listen=127.0.0.1:0'], { stdio: ['ignore', 'pipe', 'inherit'] });
  context.after(() => service.kill());
  const url = /http:[^,]+/.exec(String(await once(service.stdout, 'data')))?.[0] ?? '';
  const [client, signer, sponsor] = [await devnet.openClient(OPTIONS.JavaScript), getTestSigner(30), createHttpSponsor(url, { timeoutMs: 60_000 })];
  const runWallet = (...words: string[]) => runCommand(devnet.binary, ['wallet', ...words]);
  const networkFlags = ['--dir', devnet.directory, '--sponsor-url', url];

  const { prepared } = await buildPayment(client, signer.publicKey, { ...REQUEST, idempotencyKey: 'built here' }, { ...WAIT, sponsor, expiryBlocks: 10_000 });
  writeFileSync(path, formatPreparedPayment(await signPreparedPayment(prepared ?? assert.fail(), signer)));
  await runWallet('submit', path, ...networkFlags);
  const uri = encodeInvoice({ chainId: client.chain.id, recipient: REQUEST.recipient, amount: 10n, reference: 'built-there', expiryMs: Date.now() + 3_600_000 });
  await runWallet('build', '--from', signer.publicKey, '--request', uri, '--fee=3', '--out', path, ...networkFlags);
  await runWallet('sign', path, '--test-account=30', '--out', path);
  assert.equal((await submitPayment(client, parsePreparedPayment(readFileSync(path, 'utf8')), { ...WAIT, sponsor })).state, 'final');

  const wallet = new Wallet(client, signer, { sponsor });
  const { state, receipt } = await wallet.send(REQUEST, WAIT);
  await assert.rejects(wallet.send({ ...REQUEST, idempotencyKey: 'over the limit' }, WAIT), { code: 'sponsor_refused', message: /9 of its limit of 9/ });
  assert.deepEqual([state, receipt?.transfer.kind, (await wallet.getAccount()).balance], ['final', 'sponsored', DEVNET_BALANCE - 30n]);
});
