import { requireValid } from '../errors.ts';
import { convertAddressToHex, type Address } from '../protocol/address.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import type { UnsignedTransfer } from '../protocol/structures.ts';
import { decodeTransactionList, verifyReceipt } from './answers.ts';
import { getField, type Endpoint, type RequestOptions } from './endpoint.ts';
import { sleep } from './timers.ts';
import type { Verifier } from './verifier.ts';

export const MAX_HISTORY_PAGE_LENGTH = 100;

/** Executed and failed transfers from and to one account, newest first. */
export interface HistoryPage {
  receipts: VerifiedReceipt[];
  /** Undefined on the last page. */
  nextCursor: string | undefined;
  /** The oldest block that the endpoint claims to retain, or undefined if it does not say. */
  firstNumber: bigint | undefined;
  /** This is the last page, and older transfers may exist in blocks before `firstNumber`. */
  isTruncated: boolean;
}

interface PageRequest extends RequestOptions {
  cursor: string;
  limit: number;
  /** Selects the transfers to verify and return. Each other block saves a pairing. */
  isSelected?: (transfer: UnsignedTransfer) => boolean;
}

/** Reads and verifies one page of the transactions of `address`. It yields to the event loop between blocks. */
export async function readHistoryPage(verifier: Verifier, endpoint: Endpoint, address: Address, { cursor, limit, isSelected = () => true, ...options }: PageRequest): Promise<HistoryPage> {
  const json = await endpoint.requestJson(`/v1/accounts/${convertAddressToHex(address)}/transactions?limit=${limit}&cursor=${encodeURIComponent(cursor)}`, options);
  const receipts: VerifiedReceipt[] = [];
  // A listed transfer may be skipped in several blocks, but has at most one other result.
  for (const unverified of decodeTransactionList(json, limit).filter(({ proof }) => proof.result !== 'skipped' && isSelected(proof.transfer))) {
    const receipt = await verifyReceipt(verifier, unverified);
    const { id, sender, transfer, block } = receipt;
    const previousNumber = receipts[receipts.length - 1]?.block.header.number ?? Infinity;
    requireValid(sender === address || transfer.recipient === address, `transfer ${id} is neither from nor to ${address}`);
    requireValid(block.header.number <= previousNumber, 'the transactions are not newest first');
    requireValid(!receipts.some((other) => other.id === id), `transfer ${id} is repeated`);
    receipts.push(receipt);
    if (block.header.number < previousNumber) await sleep(0);
  }
  const [cursorField, numberField] = [getField(json, 'next_cursor'), getField(json, 'first_number')];
  const nextCursor = typeof cursorField === 'string' && cursorField !== '' ? cursorField : undefined;
  const firstNumber = Number.isSafeInteger(numberField) ? BigInt(numberField as number) : undefined;
  return { receipts, nextCursor, firstNumber, isTruncated: nextCursor === undefined && (firstNumber ?? Infinity) > 1n };
}
