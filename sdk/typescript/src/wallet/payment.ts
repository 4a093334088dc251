import { equalBytes, encodeText, parseHash, type Hex } from '../bytes.ts';
import { encodeMemo } from '../client/light-client.ts';
import { requireCondition } from '../errors.ts';
import type { Chain } from '../protocol/chain.ts';
import { computeTransferId } from '../protocol/hashes.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { MAX_MEMO_SIZE, type Transfer } from '../protocol/structures.ts';
import { findAmountFault } from '../protocol/transfer.ts';
import type { Progress } from './delivery.ts';
import { GAP_KEY_PREFIX, MAX_IDEMPOTENCY_KEY_SIZE } from './payment-store.ts';

/** What to pay. */
export interface PaymentRequest {
  /** The app's name for this payment, such as an order ID. One key moves money at most once. */
  idempotencyKey: string;
  recipient: Hex;
  amount: bigint;
  /** Default: the chain's `min_fee`. */
  fee?: bigint;
  /** Public, and at most 256 bytes. */
  memo?: string | Uint8Array;
}

/**
 * `final`, `failed`, `expired` and `replaced` are proven and permanent; only after the last three is it safe to pay again under a new key.
 * A payment that is `pending`, `listed` or `halted` may still execute. One that is `unresolved` may have: its nonce is used,
 * and no endpoint proves by which transfer.
 */
export type PaymentState = 'pending' | 'listed' | 'halted' | 'final' | 'failed' | 'expired' | 'replaced' | 'unresolved';

/** A payment at one moment. */
export interface Payment {
  readonly idempotencyKey: string;
  readonly id: Hex;
  readonly transfer: Transfer;
  readonly state: PaymentState;
  /** The proof of `final` or `failed`. For `replaced` it is that of the transfer that used the nonce. A predecessor chain's payment has none. */
  readonly receipt?: VerifiedReceipt;
  /** The number by which a verified inclusion list puts the transfer in a final block. */
  readonly deadline?: bigint;
  /** The last obstacle, for logs. It may quote a server. */
  readonly detail?: string;
}

/** The fields of a transfer that a request fixes. */
export type PaymentTerms = Pick<Transfer, 'recipient' | 'amount' | 'fee' | 'memo'>;

/** Returns the terms of `request`, or throws `invalid_argument`. */
export function parseRequest(chain: Chain, { idempotencyKey, recipient, amount, fee = chain.parameters.minFee, memo = '' }: PaymentRequest): PaymentTerms {
  const keySize = typeof idempotencyKey === 'string' ? encodeText(idempotencyKey).length : 0;
  requireCondition(keySize >= 1 && keySize <= MAX_IDEMPOTENCY_KEY_SIZE, 'invalid_argument', `idempotencyKey must be a string of 1 to ${MAX_IDEMPOTENCY_KEY_SIZE} bytes, got ${keySize}`);
  requireCondition(!idempotencyKey.startsWith(GAP_KEY_PREFIX), 'invalid_argument', `idempotencyKey must not start with the reserved prefix ${GAP_KEY_PREFIX}`);
  requireCondition(typeof amount === 'bigint' && typeof fee === 'bigint', 'invalid_argument', `amount and fee must be bigint values, got ${typeof amount} and ${typeof fee}`);
  const fault = findAmountFault(chain, amount, fee);
  requireCondition(fault === undefined, 'invalid_argument', fault ?? '');
  requireCondition(typeof memo === 'string' || ArrayBuffer.isView(memo), 'invalid_argument', `memo must be a string or a Uint8Array, got ${typeof memo}`);
  const memoBytes = Uint8Array.from(encodeMemo(memo));
  requireCondition(memoBytes.length <= MAX_MEMO_SIZE, 'invalid_argument', `memo has ${memoBytes.length} bytes, the limit is ${MAX_MEMO_SIZE}`);
  return { recipient: parseHash(recipient, 'recipient'), amount, fee, memo: memoBytes };
}

/** Throws `idempotency_conflict` unless a stored transfer pays what `terms` ask for. The fee may differ. */
export function requireSameTerms(idempotencyKey: string, transfer: Transfer, terms: PaymentTerms): void {
  const isSame = transfer.recipient === terms.recipient && transfer.amount === terms.amount && equalBytes(transfer.memo, terms.memo);
  requireCondition(isSame, 'idempotency_conflict', `idempotencyKey ${JSON.stringify(idempotencyKey)} belongs to another payment, of ${transfer.amount} to ${transfer.recipient}`);
}

/** Returns the app's view of `progress`, without a receipt. */
export function describePayment({ record, isHalted, isUnresolved, detail }: Progress): Payment {
  const { idempotencyKey, chainId, transfer, deadline, outcome } = record;
  const openState = isUnresolved ? 'unresolved' : isHalted ? 'halted' : deadline === undefined ? 'pending' : 'listed';
  return { idempotencyKey, id: computeTransferId(chainId, transfer), transfer, deadline, detail, state: outcome?.kind ?? openState };
}
