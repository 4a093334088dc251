import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { MemoryStorage, Wallet } from '../src/node.ts';
import { Devnet, DEVNET_BALANCE } from './support/devnet.ts';
import { buildNativeVerifier } from './support/native.ts';
import { getTestAddress, getTestSigner } from './support/test-chain.ts';
import { refuseAccountReads } from './support/wallets.ts';

const nativeVerifier = buildNativeVerifier();
const devnet = new Devnet();
before(() => devnet.start('--epoch-duration=1h', '--block-interval=200ms'));
after(() => devnet.stop());

const REQUEST = { idempotencyKey: 'order', recipient: getTestAddress(99), amount: 10n, fee: 3n };
const WAIT = { timeoutMs: 60_000 };

for (const [index, [name, options]] of Object.entries({ JavaScript: {}, native: { nativeVerifier } }).entries()) {
  test(`${name}: a wallet pays in version 3, and a failed transfer proves the fee that it paid`, async () => {
    const [signer, storage] = [getTestSigner(index), new MemoryStorage()];
    // Without a read of the account, the second payment is signed although the first has left a balance of 5.
    const wallet = new Wallet(await devnet.openClient({ ...options, storage, fetch: refuseAccountReads(fetch) }), signer, { isKeyUnused: true });
    const payments = await Promise.all(['first', 'second'].map((idempotencyKey) => wallet.send({ ...REQUEST, idempotencyKey, amount: DEVNET_BALANCE - 8n }, WAIT)));
    assert.deepEqual(payments.map(({ state, receipt }) => [state, receipt?.block.header.version, receipt?.paidFee]), [['final', 3, undefined], ['failed', 3, 3n]]);
    const { isComplete, entries } = await (await devnet.openClient({ ...options, storage })).getStatement(wallet.address);
    assert.deepEqual([isComplete, entries.map(({ paidFee }) => paidFee)], [true, [3n, 3n]]);
  });
}
