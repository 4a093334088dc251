import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getElement } from '../src/errors.ts';
import { Certificate, ConflictError, encode, MemoryStorage, Receipt, type Transfer } from '../src/index.ts';
import { computeTransferId } from '../src/protocol/hashes.ts';
import { signTransfer } from '../src/protocol/transfer.ts';
import { buildRefusal, buildTransactionList, encodeField, MockNetwork, neverRespond, type Behavior } from './support/mock-network.ts';
import { getTestAddress, getTestSigner, TestChain } from './support/test-chain.ts';

const SENDER = getTestAddress(0);
const RECIPIENT = getTestAddress(1);

function signPayment(network: MockNetwork, nonce: bigint, amount: bigint, sender = 0, recipient = RECIPIENT): Promise<Transfer> {
  return signTransfer(network.testChain.chain.id, getTestSigner(sender), { recipient, amount, fee: 0n, nonce, expiry: 1000n, memo: Uint8Array.of(0x37) });
}

const serveCertificate = (certificate: Certificate): Behavior => () => Response.json({ certificate: encodeField(Certificate, certificate) });

test('a genesis that differs from the pin is rejected, and another endpoint serves the right one', async () => {
  const network = new MockNetwork();
  const otherKeys = Uint8Array.from(network.testChain.genesisBytes).fill(1, -100, -99);
  network.behaviors.producer0 = () => new Response(Uint8Array.from(new TestChain({ checkerCount: 12 }).genesisBytes));
  network.behaviors.producer1 = () => new Response(otherKeys);
  await assert.rejects(network.openClient({ checkerUrls: [] }), { code: 'wrong_chain', message: /the genesis has hash.*registry hash/ });
  assert.equal((await network.openClient()).chain.id, network.testChain.chain.id);
});

test('every wrong account answer is rejected, and the next endpoint is used', async () => {
  const network = new MockNetwork();
  const block = network.addBlock(await signPayment(network, 0n, 10n));
  const richBlock = { ...block, accounts: new Map([...block.accounts].map(([key]) => [key, { balance: 5000n, nonce: 0n }])) };
  const richHeader = network.testChain.buildBlock(richBlock).certificate.header;
  const lies: Record<string, Behavior> = {
    'another state': () => network.buildAccountAnswer(richBlock, SENDER),
    'an unsigned header': () => network.buildAccountAnswer({ ...richBlock, certificate: { ...block.certificate, header: richHeader } }, SENDER),
    'another address': () => network.buildAccountAnswer(block, RECIPIENT),
    'no proof': () => Response.json({ balance: '5000', exists: true }),
    'JSON null': () => Response.json(null),
    'an HTML page': () => new Response('<html>'),
    'an endless body': () => new Response(new ReadableStream({ pull: (controller) => controller.enqueue(new Uint8Array(1 << 16)) })),
    'no answer': neverRespond,
  };
  for (const [name, lie] of Object.entries(lies)) {
    const storage = new MemoryStorage();
    network.behaviors.producer0 = undefined;
    const alone = await network.openClient({ storage, producerUrls: ['http://producer0.invalid'], requestTimeoutMs: name === 'no answer' ? 300 : 5000 });
    network.behaviors.producer0 = lie;
    await assert.rejects(alone.getAccount(SENDER), { code: 'unavailable' }, name);
    if (name !== 'no answer') assert.equal((await (await network.openClient({ storage })).getAccount(SENDER)).balance, 990n, name);
  }
});

test('an absent account is proven absent', async () => {
  const client = await new MockNetwork().openClient();
  for (let index = 10; index < 20; index++) assert.equal((await client.getAccount(getTestAddress(index))).exists, false);
});

test('the client never goes back to an older block, also after a restart', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  const oldBlock = network.addBlock();
  network.addBlock(await signPayment(network, 0n, 10n));
  assert.equal((await (await network.openClient({ storage })).getAccount(SENDER)).balance, 990n);
  network.setProducerBehavior(() => network.buildAccountAnswer(oldBlock, SENDER));
  const restarted = await network.openClient({ storage, checkerUrls: [] });
  await assert.rejects(restarted.getAccount(SENDER), { code: 'stale' });
  await assert.rejects(restarted.getLatestBlock(), { code: 'stale' });
  await assert.rejects(restarted.getBlock(2n), { code: 'unavailable', message: /expected 2/ });
});

test('a new client that gets an old answer asks the other endpoints too', async () => {
  const network = new MockNetwork();
  network.addBlock(await signPayment(network, 0n, 10n));
  const client = await network.openClient();
  network.behaviors.producer0 = () => network.buildAccountAnswer(network.testChain.genesisBlock, SENDER);
  assert.equal((await client.getAccount(SENDER)).balance, 990n);
});

for (const [name, childCount] of [['at one number', 0], ['at consecutive numbers', 1]] as const) {
  test(`conflicting certificates ${name} raise an alarm that survives a restart`, async () => {
    const network = new MockNetwork();
    const storage = new MemoryStorage();
    const conflicts: ConflictError[] = [];
    const client = await network.openClient({ storage, onConflict: (conflict) => conflicts.push(conflict) });
    const first = await client.getLatestBlock();
    let fork = network.testChain.buildBlock(network.testChain.genesisBlock, [await signPayment(network, 0n, 1n)]);
    if (childCount > 0) fork = network.testChain.buildBlock(fork);
    network.behaviors.producer0 = serveCertificate(fork.certificate);
    await assert.rejects(client.getLatestBlock(), ConflictError);
    assert.deepEqual(conflicts.map(({ certificates }) => certificates), [[encode(Certificate, first.certificate), encode(Certificate, fork.certificate)]]);
    network.behaviors.producer0 = undefined;
    await assert.rejects((await network.openClient({ storage })).getAccount(SENDER), { code: 'conflict' });
  });
}

test('two certificates of one header, or an invalid one of another, are no conflict', async () => {
  const network = new MockNetwork();
  const client = await network.openClient();
  const { certificate, hash } = await client.getLatestBlock();
  network.behaviors.producer0 = serveCertificate({ ...certificate, header: { ...certificate.header, transactionCount: 9 } });
  network.behaviors.producer1 = serveCertificate(network.testChain.certifyHeader(certificate.header, (checker) => checker > 0));
  const second = await client.getLatestBlock();
  assert.deepEqual([second.hash, second.signerCount], [hash, 23]);
});

test('a receipt of another transfer is rejected, and one endpoint cannot hide a receipt', async () => {
  const network = new MockNetwork();
  const transfer = await signPayment(network, 1n, 20n);
  network.addBlock(await signPayment(network, 0n, 10n), transfer);
  const client = await network.openClient();
  network.behaviors.producer0 = () => Response.json({ receipt: encodeField(Receipt, getElement(network.listReceipts(), 0)) });
  network.behaviors.producer1 = () => buildRefusal(404, 'not_found');
  assert.equal((await client.getReceipt(computeTransferId(client.chain.id, transfer)))?.transfer.amount, 20n);
  assert.equal(await client.getReceipt('0'.repeat(64)), undefined);
});

test('history pages hold sent and received payments, and reject foreign, repeated, reordered and altered ones', async () => {
  const network = new MockNetwork();
  network.addBlock(await signPayment(network, 0n, 10n));
  network.addBlock(await signPayment(network, 0n, 20n, 2, SENDER));
  network.addBlock(await signPayment(network, 1n, 30n), await signPayment(network, 0n, 40n, 3));
  const client = await network.openClient();
  const firstPage = await client.listPayments(SENDER, { limit: 2 });
  const lastPage = await client.listPayments(SENDER, { limit: 2, cursor: firstPage.nextCursor });
  assert.deepEqual([...firstPage.receipts, ...lastPage.receipts].map(({ transfer }) => transfer.amount), [30n, 20n, 10n]);
  assert.equal(lastPage.nextCursor, undefined);

  const findReceipt = (amount: bigint) => getElement(network.listReceipts((transfer) => transfer.amount === amount), 0);
  const own = findReceipt(10n);
  const altered = { ...own, proof: { ...own.proof, transfer: { ...own.proof.transfer, amount: 11n } } };
  for (const [receipts, message] of [[[findReceipt(40n)], /neither from nor to/], [[own, own], /repeated/], [[own, findReceipt(20n)], /newest first/], [[altered], /Merkle path/]] as const) {
    network.setProducerBehavior(() => buildTransactionList([...receipts]));
    await assert.rejects(client.listPayments(SENDER), { code: 'unavailable', message });
  }
});

test('a merchant verifies a payment offline and rejects every mismatch', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  await network.openClient({ storage });
  network.addBlock(await signPayment(network, 0n, 10n), await signPayment(network, 1n, 5000n));
  const receipts = network.listReceipts().map((receipt) => encode(Receipt, receipt));
  const executed = getElement(receipts, 0);
  const merchant = await network.openClient({ storage, fetch: () => assert.fail('the merchant is offline') });
  const expected = { recipient: RECIPIENT, amount: 10n, memo: '7' };
  assert.equal((await merchant.verifyPayment(executed, expected)).sender, SENDER);
  for (const change of [{ recipient: SENDER }, { amount: 11n }, { memo: '8' }]) await assert.rejects(merchant.verifyPayment(executed, { ...expected, ...change }), { code: 'payment_mismatch' });
  await assert.rejects(merchant.verifyPayment(getElement(receipts, 1), { ...expected, amount: 5000n }), { code: 'payment_mismatch', message: /no money moved/ });
  await assert.rejects(merchant.verifyPayment(executed.subarray(1), expected), { code: 'invalid_encoding' });
});

test('a pinned successor is accepted only if it extends what the storage saw final', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  const earlyBlock = network.addBlock();
  network.addBlock(await signPayment(network, 0n, 10n));
  await (await network.openClient({ storage })).getAccount(SENDER);
  for (const testChain of [new TestChain({ predecessor: earlyBlock }), new TestChain({ checkerCount: 12 })]) {
    await assert.rejects(new MockNetwork(testChain).openClient({ storage }), { code: 'invalid_successor' });
  }
  const successor = new MockNetwork(new TestChain({ predecessor: network.latestBlock }));
  // The pin does not cover the predecessor certificate, which this endpoint damages.
  successor.behaviors.producer0 = () => new Response(Uint8Array.from(successor.testChain.genesisBytes).fill(0, -8));
  assert.equal((await (await successor.openClient({ storage })).getAccount(SENDER)).balance, 990n);
  await assert.rejects(network.openClient({ storage }), { code: 'invalid_successor' });
});

test('a damaged genesis cache is downloaded again, and a damaged checkpoint is an error', async () => {
  const network = new MockNetwork();
  const storage = new MemoryStorage();
  const { chain } = await network.openClient({ storage });
  const damageItem = (key: string) => storage.setItem(key, (storage.getItem(key) ?? '').replace(/^(.{40})(.)/, (_, head: string, digit) => head + (digit === 'A' ? 'B' : 'A')));
  for (const key of [`bucketchain/genesis/${chain.id}`, `bucketchain/genesis/${chain.id}/0`]) {
    damageItem(key);
    assert.equal((await (await network.openClient({ storage })).getLatestBlock()).signerCount, 24);
  }
  damageItem('bucketchain/checkpoint');
  await assert.rejects(network.openClient({ storage }), { code: 'invalid_storage' });
});
