// Usage: npm run benchmark:batch -- PRODUCER_URL [PAYMENT_COUNT]
// Test account 0 pays new addresses in one batch, and the benchmark checks every receipt and the account.
import assert from 'node:assert/strict';
import { randomBytes, randomUUID } from 'node:crypto';
import { createSigner, deriveTestAccountSeed, LightClient, MemoryStorage, parseAddress, Wallet } from '../src/node.ts';

const [producerUrl = '', paymentCount = '20000'] = process.argv.slice(2);
const { chain_id: genesisHash } = (await (await fetch(`${producerUrl}/v1/status`)).json()) as { chain_id: string };
const client = await LightClient.open({ genesisHash, producerUrls: [producerUrl], storage: new MemoryStorage() });
const wallet = new Wallet(client, createSigner(deriveTestAccountSeed(0)));
const requests = Array.from({ length: Number(paymentCount) }, () => ({ idempotencyKey: randomUUID(), isNewKey: true, recipient: parseAddress(randomBytes(32).toString('hex')), amount: 1n }));
const { balance, nonce } = await wallet.getAccount();
const startMs = performance.now();
const payments = await wallet.sendBatch(requests);
const seconds = (performance.now() - startMs) / 1000;
assert.ok(payments.every(({ state, receipt }, index) => state === 'final' && receipt?.transfer.recipient === requests[index]?.recipient));
const account = await wallet.getAccount();
// Reservations also use a nonce and pay a fee.
assert.equal(account.balance, balance - BigInt(requests.length) - (account.nonce - nonce) * client.chain.parameters.minFee);
console.log(`${requests.length} payments in ${seconds.toFixed(1)} s, ${Math.round(requests.length / seconds)} a second`);
