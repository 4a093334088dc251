// A merchant's request for one payment, and its URI.
import { matchHash, type Hex } from '../bytes.ts';
import type { LightClient } from '../client/light-client.ts';
import { createDeadline, sleep } from '../client/timers.ts';
import { convertFailure, getElement, requireCondition } from '../errors.ts';
import { parseChecksummedAddress, type Address } from '../protocol/address.ts';
import { MAX_U64 } from '../protocol/codec.ts';
import { ZERO_HASH } from '../protocol/hashes.ts';
import type { PaymentRequest } from './request.ts';

const MAX_URI_LENGTH = 1024;
/** The end of the year 9999. */
const MAX_EXPIRY_MS = 253_402_300_799_999;
/** It has no space, so the memo of a refund never names an invoice. */
const REFERENCE_PATTERN = /^[A-Za-z0-9][A-Za-z0-9._:/#-]{0,63}$/;

/** The white space, invisible marks, quotes and brackets that surround a pasted URI. */
const WRAPPING_CLASS = String.raw`[\t-\r \x85\xa0\u061c\u1680\u2000-\u200f\u2018-\u201f\u2028-\u202f\u205f-\u2069\u3000\ufeff\xab\xbb<>()[\]"'\x60]`;
const WRAPPING_PATTERN = new RegExp(`^${WRAPPING_CLASS}+|${WRAPPING_CLASS}+$`, 'g');
/** Matches a fragment. It leaves one after the reference, which may be part of that. */
const FRAGMENT_PATTERN = /([?&](?:amount|expires|start_ms|chain)=[0-9A-Za-z]+)#[^]*$/;
const START_TIMEOUT_MS = 2000;
/** With a block interval, how far the latest block of an honest endpoint may be behind the start of an invoice. */
const MAX_START_LEAD_MS = 5000;
/** How far the clock of a merchant without an endpoint may be ahead. */
const MAX_CLOCK_ERROR_MS = 60_000;

/** Starts the idempotency key of an invoice's payment. */
export const INVOICE_KEY_PREFIX = 'bucketchain-request/';

/** A merchant's request for one payment. Its URI is public and unsigned. */
export interface Invoice {
  readonly chainId: Hex;
  readonly recipient: Address;
  readonly amount: bigint;
  /** Becomes the payment's memo, and is never used twice by a recipient. It has 1 to 64 ASCII letters and digits, and after the first also any of `._:/#-`. */
  readonly reference: string;
  /** A payment is late from this time on, rounded down to a second. */
  readonly expiryMs: number;
  /** No transfer before this time is a payment of the invoice. Set it to the result of `readInvoiceStartMs`. Without it, any earlier transfer with the reference as its memo counts too. */
  readonly startMs?: number;
}

/** The fields of a PaymentRequest that an invoice does not fix. */
export type InvoicePaymentOptions = Omit<PaymentRequest, 'idempotencyKey' | 'recipient' | 'amount' | 'memo'>;

/** Returns the canonical form of `invoice`, or throws `invalid_argument`. */
export function normalizeInvoice({ chainId, recipient, amount, reference, expiryMs, startMs }: Invoice): Invoice {
  const hash = matchHash(chainId);
  requireCondition(hash && hash !== ZERO_HASH, 'invalid_argument', `the chain is ${JSON.stringify(chainId)}, expected a genesis hash of 64 hexadecimal digits`);
  requireCondition(typeof amount === 'bigint' && amount >= 1n && amount <= MAX_U64, 'invalid_argument', `the amount is ${String(amount)}, expected a bigint from 1 to ${MAX_U64}`);
  requireCondition(typeof reference === 'string' && REFERENCE_PATTERN.test(reference), 'invalid_argument', `the reference is ${JSON.stringify(reference)}, expected 1 to 64 ASCII letters and digits, and after the first also any of ._:/#-`);
  requireCondition(typeof expiryMs === 'number' && expiryMs >= 1000 && expiryMs <= MAX_EXPIRY_MS, 'invalid_argument', `the expiry is ${expiryMs} ms, expected a Unix time from 1000 to ${MAX_EXPIRY_MS} ms`);
  requireCondition(startMs === undefined || (Number.isInteger(startMs) && startMs >= 1 && startMs <= MAX_EXPIRY_MS), 'invalid_argument', `the start is ${String(startMs)}, expected Unix milliseconds from 1 to ${MAX_EXPIRY_MS}`);
  return { chainId: hash, recipient: parseChecksummedAddress(recipient, 'the recipient'), amount, reference, expiryMs: Math.floor(expiryMs / 1000) * 1000, ...(startMs !== undefined && { startMs }) };
}

/**
 * Returns the `startMs` of a new invoice: the millisecond after the latest final block, which no payment of that invoice precedes,
 * whatever the local clock says. If no endpoint answers in time, it is at most a minute before the local time.
 */
export async function readInvoiceStartMs(client: LightClient): Promise<number> {
  const deadline = createDeadline(START_TIMEOUT_MS);
  const minStartMs = await client.getLatestBlock(deadline.signal).then(() => 0, () => Date.now() - MAX_CLOCK_ERROR_MS).finally(deadline.cancel);
  return Math.max(Number(client.latestHeader.timestampMs) + 1, minStartMs);
}

/** Returns the text for a link or a QR code. The chain is last and has a fixed length, so no truncated URI parses. */
export function encodeInvoice(invoice: Invoice): string {
  const { chainId, recipient, amount, reference, expiryMs, startMs } = normalizeInvoice(invoice);
  return `bucketchain:${recipient}?amount=${amount}&reference=${encodeURIComponent(reference)}&expires=${expiryMs / 1000}${startMs === undefined ? '' : `&start_ms=${startMs}`}&chain=${chainId}`;
}

/** Returns text with a malformed escape unchanged. No known parameter accepts its percent sign. */
function unescapeParameter(text: string): string {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

/** Is the inverse of `encodeInvoice`, and throws `invalid_argument`. It ignores unknown parameters, line breaks, a fragment, and white space, invisible marks, quotes and brackets around the URI. */
export function parseInvoice(text: string): Invoice {
  return convertFailure('invalid_argument', 'the payment request is not valid', () => {
    requireCondition(text.length <= MAX_URI_LENGTH, 'invalid_argument', `it has ${text.length} characters, the maximum is ${MAX_URI_LENGTH}`);
    const uri = text.replace(WRAPPING_PATTERN, '').replace(/[ \t]*[\r\n][ \t]*/g, '').replace(/&amp;/g, '&').replace(FRAGMENT_PATTERN, '$1');
    const [, recipient, query = ''] = /^bucketchain:(?:\/\/)?([^?]*?)\/?(?:\?([^]*))?$/i.exec(uri) ?? [];
    requireCondition(recipient !== undefined, 'invalid_argument', 'it does not start with "bucketchain:"');
    // React Native's URLSearchParams cannot parse a query.
    const pairs = query.split('&').map((pair) => pair.split(/=([^]*)/, 2).map(unescapeParameter));
    const getParameter = (name: string) => {
      const values = pairs.filter(([key]) => key === name).map(([, value = '']) => value);
      requireCondition(values.length === 1, 'invalid_argument', `it has the parameter ${name} ${values.length} times, expected once`);
      return getElement(values, 0);
    };
    const [amount, seconds] = [getParameter('amount'), getParameter('expires')];
    requireCondition(/^\d+$/.test(amount), 'invalid_argument', `the amount is ${JSON.stringify(amount)}, expected a count of the smallest unit in decimal digits`);
    requireCondition(/^\d+$/.test(seconds), 'invalid_argument', `the expiry is ${JSON.stringify(seconds)}, expected Unix seconds`);
    const start = pairs.some(([key]) => key === 'start_ms') ? getParameter('start_ms') : undefined;
    requireCondition(start === undefined || /^\d+$/.test(start), 'invalid_argument', `the start is ${JSON.stringify(start)}, expected Unix milliseconds`);
    return normalizeInvoice({ chainId: getParameter('chain'), recipient, amount: BigInt(amount), reference: getParameter('reference'), expiryMs: 1000 * Number(seconds), ...(start !== undefined && { startMs: Number(start) }) });
  });
}

/** Returns the idempotency key under which every wallet pays `invoice`. */
export function deriveInvoiceKey(invoice: Invoice): string {
  const { recipient, reference } = normalizeInvoice(invoice);
  return `${INVOICE_KEY_PREFIX}${recipient}/${reference}`;
}

/** Returns once a new transfer cannot precede `startMs`, and throws if that is far ahead of the chain. A failed read refuses nothing, so that an offline phone queues its payment. */
export async function waitForInvoiceStart(client: LightClient, startMs: number): Promise<void> {
  const getLeadMs = () => startMs - Number(client.latestHeader.timestampMs) - 1;
  if (getLeadMs() <= 0) return;
  const deadline = createDeadline(START_TIMEOUT_MS);
  if (!(await client.getLatestBlock(deadline.signal).then(() => true, () => false).finally(deadline.cancel))) return;
  requireCondition(getLeadMs() <= MAX_START_LEAD_MS + client.chain.parameters.blockIntervalMs, 'invalid_argument',
    `the payment request starts ${Math.round(getLeadMs() / 1000)} s after the latest block, so a payment would not count; the merchant's clock may be ahead`);
  if (getLeadMs() > 0) await sleep(getLeadMs());
}
