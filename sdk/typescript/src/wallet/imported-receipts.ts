import { isEndpointFault } from '../client/endpoint.ts';
import type { LightClient } from '../client/light-client.ts';
import { createDeadline } from '../client/timers.ts';
import { computeTransferId } from '../protocol/hashes.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import type { PaymentStore } from './payment-store.ts';
import { isSigned } from './payment.ts';
import type { PaymentRecord } from './records.ts';

const CONCURRENT_REQUEST_COUNT = 8;
/** The outcomes are known without the receipts, so the call's other payments wait no longer for them. */
const FETCH_TIMEOUT_MS = 10_000;

/** Returns the receipt of the transfer of `record`, or undefined if no endpoint serves one. That of an open payment may be only at the checkers that listed it. */
export function requestReceipt(client: LightClient, { chainId, transfer, outcome }: PaymentRecord, signal: AbortSignal): Promise<VerifiedReceipt | undefined> {
  return client.getReceipt(computeTransferId(chainId, transfer), signal, outcome === undefined).catch((error: unknown) => {
    if (!isEndpointFault(error)) throw error;
    return undefined;
  });
}

/** Stores the receipts of those of `idempotencyKeys` that an earlier search recorded without one. It goes from the newest to the first that no endpoint retains. */
export async function fetchImportedReceipts(client: LightClient, store: PaymentStore, idempotencyKeys: string[], signal: AbortSignal): Promise<void> {
  const records = (await store.findPayments(idempotencyKeys)).filter(isSigned).filter(({ importedName, chainId }) => importedName !== undefined && chainId === client.chain.id);
  records.sort((left, right) => Number(right.transfer.nonce - left.transfer.nonce));
  const deadline = createDeadline(FETCH_TIMEOUT_MS, signal);
  try {
    for (let isRetained = true; isRetained && records.length > 0; ) {
      const group = records.splice(0, CONCURRENT_REQUEST_COUNT);
      const receipts = await Promise.all(group.map((record) => requestReceipt(client, record, deadline.signal)));
      await store.attachReceipts(group, receipts);
      isRetained = receipts.some(Boolean);
    }
  } finally {
    deadline.cancel();
  }
}
