// What one client on a storage has seen binds every other, also after a restart.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getElement } from '../src/errors.ts';
import { encode, MemoryStorage, Receipt } from '../src/index.ts';
import { signTransfer } from '../src/protocol/transfer.ts';
import { MockNetwork } from './support/mock-network.ts';
import { getTestAddress, getTestSigner, TestChain, type TestBlock } from './support/test-chain.ts';
import { openWallet, REQUEST } from './support/wallets.ts';

/** Returns the receipts of two blocks of one number. The network serves the first. */
async function buildFork() {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  const { testChain, latestBlock } = network;
  const sign = (amount: bigint, nonce = 0n) => signTransfer(testChain.chain.id, getTestSigner(2), { recipient: getTestAddress(3), amount, fee: 0n, nonce, expiry: 1000n, memo: new Uint8Array() });
  const encodeReceipt = (block: TestBlock) => encode(Receipt, getElement(testChain.buildReceipts(block), 0));
  const [first, second] = [encodeReceipt(network.addBlock(await sign(1n))), encodeReceipt(testChain.buildBlock(latestBlock, [await sign(2n)]))];
  const unserved = encodeReceipt(testChain.buildBlock(network.latestBlock, [await sign(1n, 1n)]));
  return { network, storage, first, second, unserved, openClient: () => network.openClient({ storage }) };
}

test('an open client adopts the conflict of another one', async () => {
  const { network, storage, first, second, openClient } = await buildFork();
  const [merchant, other, wallet] = [await openClient(), await openClient(), await openWallet(network, { storage })];
  for (const client of [merchant, other]) await client.verifyReceipt(first);
  await wallet.getAccount();
  await assert.rejects(other.verifyReceipt(second), { code: 'conflict' });
  await assert.rejects(merchant.verifyReceipt(first), { code: 'conflict' });
  await assert.rejects(wallet.send(REQUEST), { code: 'conflict' });
  assert.deepEqual(network.receivedTransfers, []);
});

test('receipts of one number are compared across restarts', async () => {
  const { network, first, second, openClient } = await buildFork();
  await (await openClient()).verifyReceipt(first);
  network.addBlock();
  network.addBlock();
  await (await openClient()).getLatestBlock();
  await assert.rejects((await openClient()).verifyReceipt(second), { code: 'conflict' });
});

test('a failed write of a conflict is repeated', async (context) => {
  const { storage, first, second, openClient } = await buildFork();
  const client = await openClient();
  await client.verifyReceipt(first);
  context.mock.method(storage, 'setItem', () => assert.fail('the disk is full'), { times: 1 });
  await assert.rejects(client.verifyReceipt(second), /full/);
  await assert.rejects(client.verifyReceipt(first), { code: 'conflict' });
  await assert.rejects((await openClient()).verifyReceipt(first), { code: 'conflict' });
});

test('a balance is never older than another client has seen', async () => {
  const { unserved, openClient } = await buildFork();
  const client = await openClient();
  await (await openClient()).verifyReceipt(unserved);
  await assert.rejects(client.getAccount(getTestAddress(2)), { code: 'stale' });
});

test('a false predecessor certificate in the cache is replaced', async () => {
  const [first, storage] = [new MockNetwork(), new MemoryStorage()];
  await (await first.openClient({ storage })).getLatestBlock();
  const second = new MockNetwork(new TestChain({ predecessor: first.latestBlock }));
  const third = new MockNetwork(new TestChain({ predecessor: second.addBlock() }));
  const { genesisBytes } = second.testChain;
  const falseBytes = genesisBytes.map((byte, index) => (index === genesisBytes.length - 20 ? byte ^ 1 : byte));
  await assert.rejects(third.openClient({ storage, getPredecessorGenesis: () => falseBytes }), { code: 'invalid_successor' });
  await third.openClient({ storage, getPredecessorGenesis: () => genesisBytes });
  await third.openClient({ storage });
});

test('a storage with a conflict moves to no successor, and keeps the conflict', async () => {
  const { network, storage, first, second, openClient } = await buildFork();
  const client = await openClient();
  await client.verifyReceipt(second);
  await assert.rejects(client.verifyReceipt(first), { code: 'conflict' });
  network.addBlock();
  const successor = new MockNetwork(new TestChain({ predecessor: network.addBlock() }));
  await assert.rejects(successor.openClient({ storage }), { code: 'invalid_successor', message: /conflicting.*new storage/ });
  await assert.rejects((await openClient()).getLatestBlock(), { code: 'conflict' });
  await successor.openClient({ storage, storagePrefix: 'successor/' });
});
