import { EndpointError, isEndpointFault, type Endpoint, type RequestOptions } from '../client/endpoint.ts';
import { penalizeEndpoint, requestWithFailover } from '../client/failover.ts';
import { MAX_HISTORY_PAGE_LENGTH, readHistoryPage, retryLaterPage } from '../client/history.ts';
import type { LightClient } from '../client/light-client.ts';
import { BucketchainError, requireValid } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import { deriveAddress } from '../protocol/hashes.ts';
import type { UnsignedTransfer } from '../protocol/structures.ts';
import { addNonce, findMissingNonce, hasNonce, type NonceSet } from './nonce-set.ts';
import type { PaymentStore } from './payment-store.ts';

/** The cursor at which each wallet's last search ran out of time, with the nonces that it sought. */
const interruptedSearches = new WeakMap<PaymentStore, { range: string; cursor: string }>();

/** No endpoint served every transfer. `reason` is `missing` if one served its whole history, `refused` if one answered at all, and otherwise `unreachable`. */
export class HistorySearchError extends BucketchainError {
  readonly reason: 'missing' | 'refused' | 'unreachable';

  constructor({ code, message }: BucketchainError, reason: HistorySearchError['reason']) {
    super(code, message);
    this.reason = reason;
  }
}

/**
 * Saves the receipt of each transfer from `address` with a nonce from `firstNonce` to before `endNonce` that `excludedNonces` lacks, or throws a
 * HistorySearchError. Nonces enumerate an account's transfers, so an endpoint cannot hide one. Verified positions must fall, so the true history bounds the work.
 */
export async function searchHistory(client: LightClient, store: PaymentStore, address: Address, excludedNonces: NonceSet, firstNonce: bigint, endNonce: bigint, signal: AbortSignal): Promise<void> {
  let coveredNonces = excludedNonces;
  const isComplete = () => findMissingNonce(coveredNonces, firstNonce) >= endNonce;
  const isSelected = ({ senderKey, nonce }: UnsignedTransfer) => nonce >= firstNonce && !hasNonce(coveredNonces, nonce) && deriveAddress(senderKey) === address;
  if (isComplete()) return;
  let reason: HistorySearchError['reason'] = client.producers.length > 0 ? 'unreachable' : 'refused';
  const noteFailure = (error: unknown): never => {
    if (reason === 'unreachable' && !(error instanceof EndpointError && error.serverCode === undefined && !error.isDenial)) reason = 'refused';
    throw error;
  };
  const range = `${firstNonce}/${endNonce}`;
  /** Reads from `cursor` until the search is complete or the history ends, and returns the history's `first_number`. */
  const readPages = async (endpoint: Endpoint, options: RequestOptions, cursor: string | undefined) => {
    let previousPosition: bigint | undefined;
    const onLastPosition = (position: bigint) => {
      requireValid(position < (previousPosition ?? Infinity), 'a page does not advance');
      previousPosition = position;
    };
    try {
      for (;;) {
        const requestPage = () => readHistoryPage(client.verifier, endpoint, address, { ...options, cursor: cursor ?? '', limit: MAX_HISTORY_PAGE_LENGTH, isSelected, onLastPosition }).catch(noteFailure);
        const { receipts, nextCursor, firstNumber } = await (cursor === undefined ? requestPage() : retryLaterPage(requestPage, options.signal));
        await store.saveReceipts(receipts);
        coveredNonces = receipts.map(({ transfer }) => transfer.nonce).reduce(addNonce, coveredNonces);
        if ((cursor = nextCursor) === undefined || isComplete()) return firstNumber;
      }
    } finally {
      if (signal.aborted && cursor !== undefined) {
        // The endpoint may be the cause, so the next call continues with another.
        interruptedSearches.set(store, { range, cursor });
        penalizeEndpoint(endpoint);
      }
    }
  };
  const interrupted = interruptedSearches.get(store);
  interruptedSearches.delete(store);
  await requestWithFailover([client.producers], async (endpoint, options) => {
    // The cursor is another endpoint's claim, so only a search from the newest page can show that a nonce is missing.
    if (interrupted?.range === range) await readPages(endpoint, options, interrupted.cursor);
    const firstNumber = isComplete() ? undefined : await readPages(endpoint, options, undefined);
    if (isComplete()) return;
    reason = 'missing';
    throw new BucketchainError('unavailable', `its history, with first_number ${firstNumber ?? 'unknown'}, lacks nonce ${findMissingNonce(coveredNonces, firstNonce)}`);
  }, { hedgeTimer: client.historyTimer, signal }).catch((error: unknown) => {
    throw isEndpointFault(error) ? new HistorySearchError(error, reason) : error;
  });
}
