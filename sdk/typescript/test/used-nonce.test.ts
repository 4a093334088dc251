// The search for the transfer that used an open payment's nonce, where the usual one does not find it.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { MemoryStorage } from '../src/index.ts';
import { encode } from '../src/protocol/codec.ts';
import { Transfer } from '../src/protocol/structures.ts';
import { buildRefusal, MockNetwork } from './support/mock-network.ts';
import { TestChain } from './support/test-chain.ts';
import { getTransfer, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

for (const [idempotencyKey, expectedState] of [[REQUEST.idempotencyKey, 'final'], ['other', 'replaced']] as const) {
  test(`a predecessor's payment is ${expectedState} if another device pays ${idempotencyKey} with its nonce on the successor`, async () => {
    const [network, storage] = [new MockNetwork(), new MemoryStorage()];
    await (await openWallet(network, { storage })).send(REQUEST, stopAtState('pending'));
    const successor = new MockNetwork(new TestChain({ predecessor: network.latestBlock }));
    const other = await (await openWallet(successor)).send({ ...REQUEST, idempotencyKey });
    const { state, receipt } = await (await openWallet(successor, { storage })).send(REQUEST);
    assert.deepEqual([state, receipt?.id, successor.getBalance(1)], [expectedState, other.id, 1010n]);
  });
}

test('a censored payment gets its receipt from checkers that have restarted since they listed it', async () => {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  const wallet = await openWallet(network, { storage }, { censorshipTimeoutMs: 20, expiryBlocks: 20 });
  await wallet.getAccount();
  let hasRestarted = false;
  let isSubmittedAgain = false;
  const fetchUrl: typeof fetch = (input, init) => {
    isSubmittedAgain ||= hasRestarted && (input as string).includes('/inclusion-lists');
    return (input as string).includes('/v1/transactions/') && !isSubmittedAgain ? Promise.resolve(buildRefusal(404, 'not_found')) : network.fetch(input, init);
  };
  network.setProducerBehavior(() => buildRefusal(403, 'forbidden'));
  const options = { storage, fetch: fetchUrl };
  const listed = await (await openWallet(network, options, { censorshipTimeoutMs: 20, expiryBlocks: 20 })).send(REQUEST, stopAtState('listed'));
  while (network.latestBlock.certificate.header.number <= getTransfer(listed).expiry) network.addBlock();
  assert.deepEqual([listed.state, network.getBalance(1)], ['listed', 1010n]);
  hasRestarted = true;
  const { state, id } = await (await openWallet(network, options, { censorshipTimeoutMs: 20 })).send(REQUEST);
  assert.deepEqual([state, id, network.getBalance(1)], ['final', listed.id, 1010n]);
});

test('a censored payment gets its receipt from restarted checkers although the app ended before it saw the list', async () => {
  const [network, storage] = [new MockNetwork(), new MemoryStorage()];
  const pending = await (await openWallet(network, { storage }, { expiryBlocks: 20 })).send(REQUEST, stopAtState('pending'));
  network.addBlock(getTransfer(pending));
  while (network.latestBlock.certificate.header.number <= getTransfer(pending).expiry) network.addBlock();
  await (await openWallet(network, { storage })).getAccount(); // The storage now has a block after the expiry.
  let isSubmittedAgain = false;
  const encodedTransfer = Buffer.from(encode(Transfer, getTransfer(pending))).toString('base64');
  const fetchUrl: typeof fetch = (input, init) => {
    isSubmittedAgain ||= (input as string).includes('/inclusion-lists') && (init?.body as string).includes(encodedTransfer);
    return (input as string).includes(`/v1/transactions/${pending.id ?? ''}`) && !isSubmittedAgain ? Promise.resolve(buildRefusal(404, 'not_found')) : network.fetch(input, init);
  };
  network.setProducerBehavior(() => buildRefusal(403, 'forbidden'));
  const { state, id } = await (await openWallet(network, { storage, fetch: fetchUrl }, { censorshipTimeoutMs: 20 })).send(REQUEST);
  assert.deepEqual([state, id, network.getBalance(1)], ['final', pending.id, 1010n]);
});
