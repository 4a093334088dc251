import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { getEpoch, MemoryStorage, Wallet } from '../src/node.ts';
import { Devnet, DEVNET_BALANCE } from './support/devnet.ts';
import { buildNativeVerifier } from './support/native.ts';
import { getTestAddress, getTestSigner } from './support/test-chain.ts';
import { refuseAccountReads } from './support/wallets.ts';

const nativeVerifier = buildNativeVerifier();
const devnet = new Devnet();
const INTERVAL_FLAG = '--block-interval=200ms';
before(() => devnet.start(INTERVAL_FLAG));
after(() => devnet.stop());

const REQUEST = { idempotencyKey: 'order', recipient: getTestAddress(99), amount: 10n, fee: 3n };
const WAIT = { timeoutMs: 60_000 };
const VERIFIERS = Object.entries({ JavaScript: {}, native: { nativeVerifier } });

async function waitForEpoch(index: number): Promise<void> {
  const readEpochIndex = async () => ((await (await fetch(`${devnet.producerUrl}/v1/status`)).json()) as { epoch: number }).epoch;
  while ((await readEpochIndex()) < index) await setTimeout(100);
}

test('phones of both verifiers miss the migration and two boundaries, pay with their pin, and verify old and new receipts offline', { timeout: 240_000 }, async () => {
  const phones = VERIFIERS.map(([, options], index) => ({ options: { ...options, storage: new MemoryStorage() }, signer: getTestSigner(10 + index) }));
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
    const [signer, storage] = [getTestSigner(20 + index), new MemoryStorage()];
    // Without a read of the account, the second payment is signed although the first has left a balance of 5.
    const wallet = new Wallet(await devnet.openClient({ ...options, storage, fetch: refuseAccountReads(fetch) }), signer, { isKeyUnused: true });
    const payments = await Promise.all(['first', 'second'].map((idempotencyKey) => wallet.send({ ...REQUEST, idempotencyKey, amount: DEVNET_BALANCE - 8n }, WAIT)));
    assert.deepEqual(payments.map(({ state, receipt }) => [state, receipt?.block.header.version, receipt?.paidFee]), [['final', 3, undefined], ['failed', 3, 3n]]);
    const { isComplete, entries } = await (await devnet.openClient({ ...options, storage })).getStatement(wallet.address);
    assert.deepEqual([isComplete, entries.map(({ paidFee }) => paidFee)], [true, [3n, 3n]]);
  });
}
