import { requireValid } from '../errors.ts';
import { convertAddressToHex, type Address } from '../protocol/address.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import type { Receipt, UnsignedTransfer } from '../protocol/structures.ts';
import { involvesAccount } from '../protocol/transfer.ts';
import { decodeTransactionList, verifyReceipt } from './answers.ts';
import type { PageSizer } from './download.ts';
import { EndpointError, getField, type Endpoint, type RequestOptions } from './endpoint.ts';
import { Backoff, sleep } from './timers.ts';
import type { Verifier } from './verifier.ts';

export const MAX_HISTORY_PAGE_LENGTH = 100;
/** A page has up to 101 certificates, each with one bit for every checker. */
export const PAGE_REQUEST_OPTIONS = { maxSize: 16 << 20 };
export const MIN_HISTORY_PAGE_LENGTH = 4;
const LATER_PAGE_RETRY_MS = 10_000;

/** Executed and failed transfers from and to one account, newest first. */
export interface HistoryPage {
  receipts: VerifiedReceipt[];
  /** Undefined on the last page. */
  nextCursor: string | undefined;
  /** The oldest block that the endpoint claims to retain, or undefined if it does not say. */
  firstNumber: bigint | undefined;
  /** This is the last page, and older transfers may exist in blocks before `firstNumber`, or on a predecessor. */
  isTruncated: boolean;
  /** This is the last page of a successor chain, whose endpoints do not have the predecessor's transfers. */
  hasPredecessor: boolean;
  /** The endpoint's latest block is old, as in a halt, so the first page may lack later transfers. */
  isStale: boolean;
}

/** A page as one endpoint serves it. */
export type EndpointPage = Omit<HistoryPage, 'hasPredecessor'>;

interface PageRequest extends RequestOptions {
  cursor: string;
  /** A number is the length of the page. */
  limit: number | PageSizer;
  /** A search that may conclude that a nonce is pruned must not set it. */
  allowStale?: boolean;
  /** Selects the transfers to verify and return. Each other block saves a pairing. */
  isSelected?: (transfer: UnsignedTransfer) => boolean;
  /** Receives the verified position of the last transaction of a page that has a next one, which must not be empty. */
  onLastPosition?: (position: bigint) => void;
}

/** Returns a number that orders the transactions of a chain. */
export const getPosition = ({ certificate, proof }: Receipt): bigint => (certificate.header.number << 64n) | (BigInt(proof.bucket) << 32n) | BigInt(proof.index);

/** Returns the `next_cursor` of a page, or undefined if it is the last. */
export function readNextCursor(json: unknown): string | undefined {
  const cursor = getField(json, 'next_cursor');
  if (typeof cursor !== 'string' || cursor === '') return undefined;
  // encodeURIComponent throws for a lone surrogate.
  requireValid(/^[ -~]+$/.test(cursor), 'next_cursor is not printable ASCII');
  return cursor;
}

/** Repeats the request for a page after the first while a rate limit or a restart refuses it, because a failure discards the position. */
export const retryLaterPage = <T>(requestPage: () => Promise<T>, signal: AbortSignal | undefined): Promise<T> => retryRequest(requestPage, ({ isTransient }) => isTransient, signal);

/** Repeats `request` for up to `LATER_PAGE_RETRY_MS` while its error satisfies `isRetryable`. */
export async function retryRequest<T>(request: () => Promise<T>, isRetryable: (error: EndpointError) => boolean, signal: AbortSignal | undefined): Promise<T> {
  for (const [backoff, deadlineMs] = [new Backoff(), performance.now() + LATER_PAGE_RETRY_MS]; ; ) {
    try {
      return await request();
    } catch (error) {
      const canRetry = error instanceof EndpointError && isRetryable(error) && performance.now() + error.retryAfterMs < deadlineMs;
      if (!canRetry || !(await backoff.waitForRetry(signal, error.retryAfterMs))) throw error;
    }
  }
}

/** Reads and verifies one page of the transactions of `address`. It yields to the event loop between blocks. */
export async function readHistoryPage(verifier: Verifier, endpoint: Endpoint, address: Address, { cursor, limit, allowStale, isSelected = () => true, onLastPosition, ...options }: PageRequest): Promise<EndpointPage> {
  const requestPage = async (length: number) => ({
    json: await endpoint.requestJson(`/v1/accounts/${convertAddressToHex(address)}/transactions?limit=${length}&cursor=${encodeURIComponent(cursor)}${allowStale ? '&allow_stale=true' : ''}`, { ...options, ...PAGE_REQUEST_OPTIONS }),
    length,
  });
  const { json, length } = await (typeof limit === 'number' ? requestPage(limit) : limit.requestPage(requestPage));
  const [page, nextCursor] = [decodeTransactionList(json, length), readNextCursor(json)];
  const receipts: VerifiedReceipt[] = [];
  // A listed transfer may be skipped in several blocks, but has at most one other result.
  for (const unverified of page.filter(({ proof }) => proof.result !== 'skipped' && isSelected(proof.transfer))) {
    const receipt = await verifyReceipt(verifier, unverified, options);
    const { id, transfer, block } = receipt;
    const previousNumber = receipts[receipts.length - 1]?.block.header.number ?? Infinity;
    requireValid(involvesAccount(transfer, address), `transfer ${id} is neither from nor to ${address}`);
    requireValid(block.header.number <= previousNumber, 'the transactions are not newest first');
    requireValid(!receipts.some((other) => other.id === id), `transfer ${id} is repeated`);
    receipts.push(receipt);
    if (block.header.number < previousNumber) await sleep(0);
  }
  if (onLastPosition && nextCursor !== undefined) {
    const last = page[page.length - 1];
    requireValid(last, 'an empty page has a next_cursor');
    const { id, transfer } = await verifyReceipt(verifier, last, options);
    requireValid(involvesAccount(transfer, address), `transfer ${id} is neither from nor to ${address}`);
    onLastPosition(getPosition(last));
  }
  const firstNumber = readFirstNumber(json);
  return { receipts, nextCursor, firstNumber, isTruncated: nextCursor === undefined && (firstNumber ?? Infinity) > 1n, isStale: getField(json, 'stale') === true };
}

/** Returns the oldest block that a page and its next pages cover, if the endpoint states it. */
export function readFirstNumber(json: unknown): bigint | undefined {
  const field = getField(json, 'first_number');
  return Number.isSafeInteger(field) ? BigInt(field as number) : undefined;
}
