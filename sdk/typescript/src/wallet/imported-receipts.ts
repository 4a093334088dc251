import { isEndpointFault, type Endpoint } from '../client/endpoint.ts';
import type { LightClient } from '../client/light-client.ts';
import { searchReceipt } from '../client/receipt-search.ts';
import { Backoff } from '../client/timers.ts';
import { computeTransferId } from '../protocol/hashes.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import type { PaymentStore } from './payment-store.ts';
import { isSigned } from './payment.ts';
import type { PaymentRecord } from './records.ts';

const CONCURRENT_REQUEST_COUNT = 8;

/** Returns the receipt of the transfer of `record`, or undefined if no endpoint serves one. That of an open payment may be only at the checkers that listed it. */
export function requestReceipt(client: LightClient, { chainId, transfer, outcome }: Pick<PaymentRecord, 'chainId' | 'transfer' | 'outcome'>, signal: AbortSignal, undecidedProducers = new Set<Endpoint>()): Promise<VerifiedReceipt | undefined> {
  return searchReceipt(client, computeTransferId(chainId, transfer), { signal, needsEveryEndpoint: outcome === undefined, undecidedProducers }).catch((error: unknown) => {
    if (!isEndpointFault(error)) throw error;
    return undefined;
  });
}

/** Repeats `requestReceipt` until `signal` aborts, unless every producer that it asks states that it has none. */
async function waitForReceipt(client: LightClient, record: PaymentRecord, signal: AbortSignal): Promise<VerifiedReceipt | undefined> {
  for (const backoff = new Backoff(); ; ) {
    const undecidedProducers = new Set<Endpoint>();
    const receipt = await requestReceipt(client, record, signal, undecidedProducers);
    if (receipt ?? (undecidedProducers.size === 0 || !(await backoff.waitForRetry(signal)))) return receipt;
  }
}

/** Returns the payments of those of `idempotencyKeys` that an earlier search of this chain recorded without a receipt. */
export async function listImportedPayments(client: LightClient, store: PaymentStore, idempotencyKeys: string[]): Promise<PaymentRecord[]> {
  return (await store.findPayments(idempotencyKeys)).filter(isSigned).filter(({ importedName, chainId }) => importedName !== undefined && chainId === client.chain.id);
}

/** Stores the receipts of the imported payments among `idempotencyKeys`. It goes from the newest to the first that no endpoint retains. */
export async function fetchImportedReceipts(client: LightClient, store: PaymentStore, idempotencyKeys: string[], signal: AbortSignal): Promise<void> {
  const records = await listImportedPayments(client, store, idempotencyKeys);
  records.sort((left, right) => Number(right.transfer.nonce - left.transfer.nonce));
  for (let isRetained = !signal.aborted; isRetained && records.length > 0; ) {
    const group = records.splice(0, CONCURRENT_REQUEST_COUNT);
    const receipts = await Promise.all(group.map((record) => waitForReceipt(client, record, signal)));
    await store.attachReceipts(group, receipts);
    isRetained = receipts.some(Boolean);
  }
}
