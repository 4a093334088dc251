// Usage: node pay.mjs DEVNET_DIRECTORY
// Test account 0 pays a new key, and the recipient verifies the receipt offline.
import { readFileSync } from 'node:fs';
import { createSigner, deriveAddress, deriveTestAccountSeed, generateSeed, LightClient, MemoryStorage, Wallet } from '@sitarapay/bucketchain';

const { nodes } = JSON.parse(readFileSync(`${process.argv[2]}/devnet.json`, 'utf8'));
const listUrls = (role) => nodes.filter((node) => node.role === role).map((node) => node.api_url);
// A real app ships with this hash. Asking a node for it is safe only on your own devnet.
const { chain_id: genesisHash } = await (await fetch(`${nodes[0].api_url}/v1/status`)).json();

const storage = new MemoryStorage();
const client = await LightClient.open({ genesisHash, producerUrls: listUrls('producer'), checkerUrls: listUrls('checker'), storage });
const wallet = new Wallet(client, createSigner(deriveTestAccountSeed(0)));
const invoice = { recipient: deriveAddress(createSigner(generateSeed()).publicKey), amount: 250n, memo: 'invoice 1' };

const payment = await wallet.send({ idempotencyKey: 'invoice 1', ...invoice });
if (payment.state !== 'final') throw new Error(`the payment is ${payment.state}: ${payment.detail}`);

const merchant = await LightClient.open({ genesisHash, producerUrls: [], storage });
const { block } = await merchant.verifyPayment(payment.receipt.bytes, invoice);
const { balance } = await client.getAccount(invoice.recipient);
console.log(`final in block ${block.header.number} with ${block.signerCount} signers; the recipient has ${balance}`);
