// Paying a key again after its transfer has failed, expired or been replaced.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { MemoryStorage, type ClientOptions, type PaymentState } from '../src/index.ts';
import { buildRefusal, MockNetwork } from './support/mock-network.ts';
import { censorTransfers, getTransfer, openWallet, REQUEST, stopAtState } from './support/wallets.ts';

/** It keeps `isNewKey`, as an app does that repeats its first request. */
const RETRY = { ...REQUEST, isNewKey: true, allowRetry: true };

/** Returns the client options of a device whose transfer for REQUEST can no longer execute. It has not seen a replacement yet. */
async function createDeadPayment(network: MockNetwork, state: PaymentState): Promise<Partial<ClientOptions>> {
  const options = { storage: new MemoryStorage(), checkerUrls: [] };
  if (state === 'expired') {
    network.setProducerBehavior(censorTransfers);
    assert.equal((await (await openWallet(network, options, { expiryBlocks: 2, censorshipTimeoutMs: 20 })).send(REQUEST)).state, 'expired');
    network.setProducerBehavior(undefined);
  } else {
    await (await openWallet(network, options)).send(REQUEST, stopAtState('pending'));
    await (await openWallet(network)).send({ ...REQUEST, idempotencyKey: 'other', recipient: (await openWallet(network)).address });
  }
  return options;
}

for (const state of ['expired', 'replaced'] as const) {
  for (const otherDevice of ['never', 'before the report', 'after the report', 'during the retry']) {
    test(`a retry pays an order once after ${state}, if another device pays it ${otherDevice}`, async () => {
      const network = new MockNetwork();
      const wallet = await openWallet(network, await createDeadPayment(network, state), { censorshipTimeoutMs: 20 });
      if (otherDevice !== 'before the report') for (let index = 0; index < 2; index++) assert.equal((await wallet.send(REQUEST)).state, state);
      const otherPayment = otherDevice === 'never' ? undefined : await (await openWallet(network, {}, { expiryBlocks: 999 })).send(REQUEST, stopAtState('pending'));
      if (otherDevice === 'during the retry') assert.equal((await wallet.send(RETRY, stopAtState('pending'))).state, 'pending');
      if (otherPayment) network.addBlock(getTransfer(otherPayment));
      for (const request of [RETRY, RETRY, REQUEST]) {
        const payment = await wallet.send(request);
        assert.deepEqual([payment.state, payment.id, network.getBalance(1)], ['final', otherPayment?.id ?? payment.id, 1010n]);
      }
    });
  }
}

test('a refused or cancelled retry keeps the dead payment, and a queued one is paid once after a restart', async () => {
  const network = new MockNetwork();
  const options = await createDeadPayment(network, 'expired');
  await (await openWallet(network)).send({ ...REQUEST, idempotencyKey: 'other', amount: 1n });
  let isOnline = true;
  const wallet = await openWallet(network, { ...options, fetch: (input, init) => (isOnline ? network.fetch(input, init) : Promise.reject(new Error('offline'))) });
  network.setProducerBehavior(({ path }) => (/accounts.*transactions/.test(path) ? buildRefusal(429, 'overloaded') : undefined));
  await assert.rejects(wallet.send(RETRY), { code: 'incomplete_history' });
  await assert.rejects(wallet.send({ ...RETRY, amount: 11n }), { code: 'idempotency_conflict' });
  network.setProducerBehavior(undefined);
  isOnline = false;
  assert.equal((await wallet.send(RETRY, stopAtState('queued'))).state, 'queued');
  assert.deepEqual([await wallet.cancelPayment(REQUEST.idempotencyKey), (await wallet.send(REQUEST)).state], [true, 'expired']);
  await wallet.send(RETRY, stopAtState('queued'));
  const restarted = await openWallet(network, options);
  assert.deepEqual([(await restarted.resumePayments()).map(({ state }) => state), (await restarted.send(RETRY)).state, network.getBalance(1)], [['final'], 'final', 1011n]);
});

test('an old account state from a checker does not hide that a transfer is replaced', async () => {
  const network = new MockNetwork();
  const { storage } = await createDeadPayment(network, 'replaced');
  // The refusals of the only producer put it behind the checker.
  const wallet = await openWallet(network, { storage, producerUrls: ['http://producer0.invalid'], checkerUrls: ['http://checker0.invalid'] }, { censorshipTimeoutMs: 20 });
  network.behaviors.checker0 = ({ path }) => (path.startsWith('/v1/accounts/') ? network.buildAccountAnswer(network.testChain.genesisBlock, wallet.address) : undefined);
  assert.equal((await wallet.send(REQUEST)).state, 'replaced');
});
