import { encodeText } from '../bytes.ts';
import { encodeMemo } from '../client/light-client.ts';
import { requireCondition } from '../errors.ts';
import { parseChecksummedAddress, type Address } from '../protocol/address.ts';
import { areMemosEqual, canonicalizeText } from '../protocol/canonical-text.ts';
import type { Chain } from '../protocol/chain.ts';
import { MAX_MEMO_TEXT_SIZE } from '../protocol/reference.ts';
import { findAmountFault } from '../protocol/transfer.ts';
import { GAP_KEY_PREFIX, MAX_IDEMPOTENCY_KEY_SIZE, type PaymentTerms, type QueuedPayment } from './records.ts';

/** A fee of up to this many times `min_fee` is plausible for any amount. */
const MAX_FEE_MULTIPLE = 10n;

/** What to pay. */
export interface PaymentRequest {
  /** The app's name for this payment, such as an order ID. One key moves money at most once, on all devices of the account. Its Unicode normal form and white space around it do not matter. */
  idempotencyKey: string;
  /** In the checksummed form, which starts with `bkt1`. */
  recipient: Address;
  amount: bigint;
  /** Default: the going fee, up to the wallet's `maxFee`. That is `min_fee` unless the chain is congested. */
  fee?: bigint;
  /** Public, and at most 238 bytes. */
  memo?: string | Uint8Array;
  /** Permits a fee above 10 times `min_fee` that is not below the amount, or that no verified balance covers. */
  allowHighFee?: boolean;
  /** Says that no other device or lost storage learns `idempotencyKey` before this call stores it, which skips its look-up in the earlier history. */
  isNewKey?: boolean;
  /** Signs the key again if its payment is `failed`, `expired` or `replaced`, unless the history shows that another device has paid it. It overrides `isNewKey`. */
  allowRetry?: boolean;
  /** Pays although a transfer without a reference, as of release 0.1, has the same recipient, amount and memo. `isNewKey` implies it. */
  allowSameTerms?: boolean;
}

/** Returns the terms of `request`, or throws `invalid_argument`. */
export function parseRequest(chain: Chain, { idempotencyKey, recipient, amount, fee: namedFee, memo = '', allowHighFee = false, isNewKey = false, allowRetry = false, allowSameTerms = false }: PaymentRequest): PaymentTerms {
  const fee = namedFee ?? chain.parameters.minFee;
  const keySize = typeof idempotencyKey === 'string' ? encodeText(idempotencyKey).length : 0;
  requireCondition(keySize >= 1 && keySize <= MAX_IDEMPOTENCY_KEY_SIZE, 'invalid_argument', `idempotencyKey must be a string of 1 to ${MAX_IDEMPOTENCY_KEY_SIZE} bytes, got ${keySize}`);
  requireCondition(!canonicalizeText(idempotencyKey).startsWith(GAP_KEY_PREFIX), 'invalid_argument', `idempotencyKey must not start with the reserved prefix ${GAP_KEY_PREFIX}`);
  requireCondition(typeof amount === 'bigint' && typeof fee === 'bigint', 'invalid_argument', `amount and fee must be bigint values, got ${typeof amount} and ${typeof fee}`);
  const isUnpaid = isNewKey && !allowRetry;
  return { idempotencyKey, recipient: parseChecksummedAddress(recipient, 'recipient'), amount, fee, memo: encodeMemo(memo), allowHighFee: allowHighFee && namedFee !== undefined, isFeeNamed: namedFee !== undefined, allowRetry, allowSameTerms: allowSameTerms || isUnpaid, firstNonce: isUnpaid ? undefined : 0n, needsGoingFee: namedFee === undefined };
}

export function getPlausibleFeeLimit({ parameters }: Chain): bigint {
  return MAX_FEE_MULTIPLE * (parameters.minFee || 1n);
}

/** Reports whether the fee of `terms` needs a larger amount and a current balance, because a failed transfer burns it. */
export function hasUnconfirmedFee(chain: Chain, { fee, allowHighFee }: PaymentTerms): boolean {
  return !allowHighFee && fee > getPlausibleFeeLimit(chain);
}

export const hasExcessiveFee = (chain: Chain, terms: PaymentTerms): boolean => terms.fee >= terms.amount && hasUnconfirmedFee(chain, terms);

/** Returns `terms` with a fee that is valid on `chain`, which may succeed the one that they were queued for. A named fee stays. */
export function adjustQueuedFee(chain: Chain, terms: QueuedPayment & Pick<PaymentTerms, 'needsGoingFee'>): QueuedPayment & Pick<PaymentTerms, 'needsGoingFee'> {
  const { minFee } = chain.parameters;
  if (terms.isFeeNamed) return terms;
  // The storage lacks `needsGoingFee`. A default fee has `allowHighFee` once it is raised or signed.
  if (terms.needsGoingFee === undefined && !terms.allowHighFee) return { ...terms, fee: minFee, needsGoingFee: true };
  return terms.fee < minFee || hasUnconfirmedFee(chain, terms) ? { ...terms, fee: minFee } : terms;
}

/** Throws unless a new payment may have `terms` in a block with `minFee`. The limits do not apply to a retry, whose transfer may be of an earlier chain or release. */
export function requireSignableTerms(chain: Chain, terms: PaymentTerms, minFee: bigint): void {
  const { amount, fee, memo } = terms;
  const prefix = `payment ${JSON.stringify(terms.idempotencyKey)}:`;
  const fault = findAmountFault({ ...chain, parameters: { ...chain.parameters, minFee } }, amount, fee);
  requireCondition(fault === undefined, 'invalid_argument', `${prefix} ${fault ?? ''}`);
  requireCondition(memo.length <= MAX_MEMO_TEXT_SIZE, 'invalid_argument', `${prefix} memo has ${memo.length} bytes, the limit is ${MAX_MEMO_TEXT_SIZE}`);
  requireCondition(!hasExcessiveFee(chain, terms), 'excessive_fee', `${prefix} fee ${fee} is not below amount ${amount}, and min_fee is ${chain.parameters.minFee}: set allowHighFee to pay it`);
}

/** Returns undefined if a stored payment pays what `terms` ask for. The fee may differ. */
export function describeConflict(stored: Pick<PaymentTerms, 'recipient' | 'amount' | 'memo'>, terms: PaymentTerms): string | undefined {
  const isSame = stored.recipient === terms.recipient && stored.amount === terms.amount && areMemosEqual(stored.memo, terms.memo);
  return isSame ? undefined : `idempotencyKey ${JSON.stringify(terms.idempotencyKey)} belongs to another payment, of ${stored.amount} to ${stored.recipient}`;
}

/** Throws `idempotency_conflict` with the result of `describeConflict`. */
export function requireSameTerms(stored: Pick<PaymentTerms, 'recipient' | 'amount' | 'memo'>, terms: PaymentTerms): void {
  const conflict = describeConflict(stored, terms);
  requireCondition(conflict === undefined, 'idempotency_conflict', conflict ?? '');
}
