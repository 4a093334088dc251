import { readAccount } from '../client/answers.ts';
import { EndpointError, isEndpointFault, type Endpoint, type RequestOptions } from '../client/endpoint.ts';
import { penalizeEndpoint, requestWithFailover } from '../client/failover.ts';
import { readHistoryPage, retryLaterPage } from '../client/history.ts';
import type { LightClient } from '../client/light-client.ts';
import { isSuccessor } from '../client/statements.ts';
import { BucketchainError, requireValid } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import { deriveAddress } from '../protocol/hashes.ts';
import type { UnsignedTransfer } from '../protocol/structures.ts';
import { addNonce, findMissingNonce, hasNonce, type NonceSet } from './nonce-set.ts';
import type { PaymentStore } from './payment-store.ts';

/** How far a search for the nonces of `range` has read. */
interface SearchProgress {
  range: string;
  /** Where the last call ran out of time. */
  lastCursor: string | undefined;
  /** A read from `lastCursor` has reached the end of a history. Each endpoint with its own cursor then continues there. */
  hasReachedEnd?: true;
  /** Where each endpoint's history, read from its newest page, continues. */
  cursors: Map<Endpoint, string | undefined>;
  /** The `first_number` of each endpoint whose history has been read from its newest page to its end. */
  firstNumbers: Map<Endpoint, bigint | undefined>;
  /** Each endpoint can have pruned only nonces below this: below the account's as it proved that before its newest page, since it may lag, and below any that it served. */
  pruningLimits: Map<Endpoint, bigint>;
}

/** Each wallet's last search, if it ran out of time. */
const interruptedSearches = new WeakMap<PaymentStore, SearchProgress>();

/** No endpoint served every transfer. `reason` is `missing` if each one has pruned the missing ones, `refused` if one answered at all, and otherwise `unreachable`. */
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
 * It tries every producer, since any may be the only archive. Only with `needsPruningLimits` can the reason be `missing`.
 */
export async function searchHistory(client: LightClient, store: PaymentStore, address: Address, excludedNonces: NonceSet, firstNonce: bigint, endNonce: bigint, signal: AbortSignal, needsPruningLimits = false): Promise<void> {
  let coveredNonces = excludedNonces;
  const isComplete = () => findMissingNonce(coveredNonces, firstNonce) >= endNonce;
  const isSelected = ({ senderKey, nonce }: UnsignedTransfer) => nonce >= firstNonce && !hasNonce(coveredNonces, nonce) && deriveAddress(senderKey) === address;
  if (isComplete()) return;
  let reason: HistorySearchError['reason'] = client.producers.length > 0 ? 'unreachable' : 'refused';
  const noteFailure = (error: unknown): never => {
    if (reason === 'unreachable' && !(error instanceof EndpointError && error.serverCode === undefined && !error.isDenial)) reason = 'refused';
    throw error;
  };
  const [range, interrupted] = [`${firstNonce}/${endNonce}`, interruptedSearches.get(store)];
  const progress: SearchProgress = interrupted?.range === range ? interrupted : { range, lastCursor: undefined, cursors: new Map(), firstNumbers: new Map(), pruningLimits: new Map() };
  const { lastCursor, cursors, firstNumbers, pruningLimits } = progress;
  interruptedSearches.delete(store);
  /** Reads from `cursor` until the search is complete or the history ends. `isFromNewest` says that `endpoint` has served all pages before `cursor`. */
  const readPages = async (endpoint: Endpoint, options: RequestOptions, cursor: string | undefined, isFromNewest: boolean) => {
    const allowStale = !needsPruningLimits && !pruningLimits.has(endpoint);
    let previousPosition: bigint | undefined;
    const onLastPosition = (position: bigint) => {
      requireValid(position < (previousPosition ?? Infinity), 'a page does not advance');
      previousPosition = position;
    };
    const observeTransfer = (transfer: UnsignedTransfer) => {
      if (transfer.nonce < (pruningLimits.get(endpoint) ?? 0n) && deriveAddress(transfer.senderKey) === address) pruningLimits.set(endpoint, transfer.nonce);
      return isSelected(transfer);
    };
    try {
      do {
        const requestPage = () => readHistoryPage(client.verifier, endpoint, address, { ...options, cursor: cursor ?? '', limit: client.historySizer, allowStale, isSelected: observeTransfer, onLastPosition }).catch(noteFailure);
        const { receipts, nextCursor, firstNumber } = await (cursor === undefined ? requestPage() : retryLaterPage(requestPage, options.signal));
        await store.saveReceipts(receipts);
        coveredNonces = receipts.map(({ transfer }) => transfer.nonce).reduce(addNonce, coveredNonces);
        cursor = nextCursor;
        if (isFromNewest) cursors.set(endpoint, cursor);
        if (isFromNewest && cursor === undefined) firstNumbers.set(endpoint, firstNumber);
      } while (cursor !== undefined && !isComplete());
      if (!isFromNewest) [progress.lastCursor, progress.hasReachedEnd] = [undefined, true];
    } finally {
      if (signal.aborted && cursor !== undefined) {
        // The endpoint may be the cause, so the next call continues with another.
        progress.lastCursor = cursor;
        penalizeEndpoint(endpoint);
      }
    }
  };
  const readPruningLimit = async (endpoint: Endpoint, { signal: attemptSignal }: RequestOptions) => {
    try {
      pruningLimits.set(endpoint, (await readAccount(client.verifier, endpoint, address, 0n, { signal: attemptSignal })).nonce);
    } catch (error) {
      if (!isEndpointFault(error)) throw error;
    }
  };
  const hasPrunedMissingNonces = (endpoint: Endpoint) => {
    const isTruncated = firstNumbers.has(endpoint) && ((firstNumbers.get(endpoint) ?? Infinity) > 1n || isSuccessor(client));
    const limit = pruningLimits.get(endpoint) ?? 0n;
    return isTruncated && findMissingNonce(coveredNonces, limit > firstNonce ? limit : firstNonce) >= endNonce;
  };
  await requestWithFailover([client.producers], async (endpoint, options) => {
    // The cursor is another endpoint's claim, so only a search from the newest page can show that a nonce is missing.
    const isBehind = !cursors.has(endpoint) || (!progress.hasReachedEnd && ![undefined, lastCursor].includes(cursors.get(endpoint)));
    if (lastCursor !== undefined && isBehind) await readPages(endpoint, options, lastCursor, false);
    if (needsPruningLimits && !isComplete() && !cursors.has(endpoint)) await readPruningLimit(endpoint, options);
    if (!isComplete() && !firstNumbers.has(endpoint)) await readPages(endpoint, options, cursors.get(endpoint), true);
    if (isComplete()) return;
    reason = 'refused';
    throw new BucketchainError('unavailable', `its history, with first_number ${firstNumbers.get(endpoint) ?? 'unknown'}, lacks nonce ${findMissingNonce(coveredNonces, firstNonce)}`);
  }, { hedgeTimer: client.historyTimer, needsEveryEndpoint: true, signal }).catch((error: unknown) => {
    if (signal.aborted) interruptedSearches.set(store, progress);
    throw isEndpointFault(error) ? new HistorySearchError(error, firstNumbers.size > 0 && client.producers.every(hasPrunedMissingNonces) ? 'missing' : reason) : error;
  });
}
