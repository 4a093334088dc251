import assert from 'node:assert/strict';
import { MemoryStorage, Wallet, type ClientOptions, type Payment, type PaymentState, type Transfer, type WalletOptions } from '../../src/index.ts';
import { buildRefusal, type Behavior, type MockNetwork } from './mock-network.ts';
import { getTestAddress, getTestSigner } from './test-chain.ts';

export const REQUEST = { idempotencyKey: 'order-1', recipient: getTestAddress(1), amount: 10n };

export async function openWallet(network: MockNetwork, clientOptions: Partial<ClientOptions> = {}, walletOptions: WalletOptions = {}): Promise<Wallet> {
  return new Wallet(await network.openClient(clientOptions), getTestSigner(0), { expiryBlocks: 1000, ...walletOptions });
}

/** Returns wait options that end the wait at the first update in `state`. */
export function stopAtState(state: PaymentState) {
  const controller = new AbortController();
  return { signal: controller.signal, onUpdate: (payment: Payment) => (payment.state === state ? controller.abort() : undefined) };
}

export const censorTransfers: Behavior = ({ transfer }) => transfer && buildRefusal(429, 'overloaded');
export const countDistinctTransfers = (network: MockNetwork) => new Set(network.receivedTransfers.map(({ signature }) => signature.join())).size;
export const getTransfer = ({ transfer, state }: Payment): Transfer => transfer ?? assert.fail(`a ${state} payment has no transfer`);

/** Returns a `fetch` to `network` that fails unless `isOnline`. */
export function createConnection(network: MockNetwork) {
  const connection: { isOnline: boolean; fetch: typeof fetch } = { isOnline: true, fetch: (input, init) => (connection.isOnline ? network.fetch(input, init) : Promise.reject(new Error('offline'))) };
  return connection;
}

/**
 * Pays the wallet's own account, and starts `operation` at the last receipt, when a wallet with `isOnlyDevice` has confirmed its nonce.
 * With `isNewKey` that takes one nonce. Otherwise it takes 5: a confirmation, and the 4 payments that cause it.
 */
export async function runAfterReceipt<T>(wallet: Wallet, isNewKey: boolean, operation: () => Promise<T>): Promise<T> {
  let result: Promise<T> | undefined;
  const requests = Array.from({ length: isNewKey ? 1 : 4 }, (_, index) => ({ idempotencyKey: `confirming-${index}`, recipient: wallet.address, amount: 1n, isNewKey }));
  const openKeys = new Set(requests.map(({ idempotencyKey }) => idempotencyKey));
  const onUpdate = ({ state, idempotencyKey }: Payment) => void (state === 'final' && openKeys.delete(idempotencyKey) && openKeys.size === 0 && (result = operation()));
  await Promise.all(requests.map((request) => wallet.send(request, { onUpdate })));
  return result ?? assert.fail('the confirming payment is not final');
}

/** Returns a `fetch` that refuses reads of an account's state, so that a wallet signs without a balance. */
export function refuseAccountReads(fetchUrl: typeof fetch): typeof fetch {
  return (input, init) => (/\/v1\/accounts\/\w+(\?|$)/.test(input as string) ? Promise.resolve(buildRefusal(429, 'overloaded')) : fetchUrl(input, init));
}

export function copyStorage({ items }: MemoryStorage): MemoryStorage {
  const copy = new MemoryStorage();
  for (const [key, value] of items) copy.setItem(key, value);
  return copy;
}
