// A storage with a quota, which has no room for payments beside the geneses of two chains.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getCheckpoint, MemoryStorage } from '../src/index.ts';
import { LimitedStorage } from './support/limited-storage.ts';
import { MockNetwork } from './support/mock-network.ts';
import { getTestAddress, TestChain, type TestBlock } from './support/test-chain.ts';
import { openWallet, REQUEST } from './support/wallets.ts';

/** Its genesis takes 26,000 characters. */
const createNetwork = (predecessor?: TestBlock) => new MockNetwork(new TestChain({ checkerCount: 200, predecessor }));

for (const [name, freeSize] of [['its genesis', 10_000], ['a payment', 27_000]] as const) {
  test(`a successor evicts the earlier genesis when ${name} does not fit`, async () => {
    const [first, storage] = [createNetwork(), new LimitedStorage()];
    const { id, receipt } = await (await openWallet(first, { storage })).send(REQUEST);
    storage.quota = storage.size + freeSize;
    const second = createNetwork(first.latestBlock);
    const wallet = await openWallet(second, { storage });
    assert.equal((await wallet.send({ ...REQUEST, idempotencyKey: 'order-2' })).state, 'final');
    const repeated = await (await openWallet(second, { storage })).send(REQUEST);
    assert.deepEqual([repeated.state, repeated.id, repeated.receipt, second.getBalance(1)], ['final', id, undefined, 1020n]);
    const client = await second.openClient({ storage, getPredecessorGenesis: () => first.testChain.genesisBytes });
    assert.equal((await client.verifyReceipt(receipt?.bytes ?? '')).id, id);
    assert.equal((await wallet.send({ ...REQUEST, idempotencyKey: 'order-3' })).state, 'final');
  });
}

test('a checkpoint stays valid after the geneses between it and the pinned chain are evicted', async () => {
  const [first, storage, address] = [createNetwork(), new LimitedStorage(), getTestAddress(2)];
  const start = getCheckpoint(await (await first.openClient({ storage })).getAccount(address));
  storage.quota = storage.size + 10_000;
  const second = createNetwork(first.latestBlock);
  await second.openClient({ storage });
  const third = createNetwork(second.addBlock());
  await third.openClient({ storage });
  assert.equal((await (await third.openClient({ storage })).getStatement(address, { start, fromNumber: 1n })).openingBalance, 1000n);
});

test('another failure of a write evicts nothing', async (context) => {
  const [first, storage] = [new MockNetwork(), new MemoryStorage()];
  await (await openWallet(first, { storage })).send(REQUEST);
  const second = new MockNetwork(new TestChain({ predecessor: first.latestBlock }));
  const wallet = await openWallet(second, { storage });
  context.mock.method(storage, 'setItem', () => assert.fail('I/O error'), { times: 1 });
  await assert.rejects(wallet.getAccount(), /I\/O error/);
  assert.ok((await (await openWallet(second, { storage })).getPayment(REQUEST.idempotencyKey))?.receipt);
});
