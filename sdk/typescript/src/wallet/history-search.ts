import { EndpointError, isEndpointFault } from '../client/endpoint.ts';
import { requestWithFailover } from '../client/failover.ts';
import { MAX_HISTORY_PAGE_LENGTH, readHistoryPage } from '../client/history.ts';
import type { LightClient } from '../client/light-client.ts';
import { BucketchainError } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import { deriveAddress } from '../protocol/hashes.ts';
import type { UnsignedTransfer } from '../protocol/structures.ts';
import { addNonce, findMissingNonce, hasNonce, type NonceSet } from './nonce-set.ts';
import type { PaymentStore } from './payment-store.ts';

/** Bounds the work that one endpoint can cause. */
const MAX_PAGE_COUNT = 1000;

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
 * HistorySearchError. Nonces enumerate an account's transfers, so an endpoint cannot hide one.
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
  await requestWithFailover([client.producers], async (endpoint, options) => {
    for (let cursor = '', pageCount = 1; ; pageCount++) {
      const { receipts, nextCursor, firstNumber } = await readHistoryPage(client.verifier, endpoint, address, { ...options, cursor, limit: MAX_HISTORY_PAGE_LENGTH, isSelected }).catch(noteFailure);
      await store.saveReceipts(receipts);
      coveredNonces = receipts.map(({ transfer }) => transfer.nonce).reduce(addNonce, coveredNonces);
      if (isComplete()) return;
      if (nextCursor === undefined || pageCount === MAX_PAGE_COUNT) {
        reason = 'missing';
        throw new BucketchainError('unavailable', `its history, with first_number ${firstNumber ?? 'unknown'}, lacks nonce ${findMissingNonce(coveredNonces, firstNonce)}`);
      }
      cursor = nextCursor;
    }
  }, { hedgeTimer: client.historyTimer, signal }).catch((error: unknown) => {
    throw isEndpointFault(error) ? new HistorySearchError(error, reason) : error;
  });
}
