// The proofs that end a payment. A server's refusal is never one: the transfer may have reached another node.
import { convertFailure } from '../errors.ts';
import { isPaymentOfKey } from '../protocol/canonical-text.ts';
import type { Chain } from '../protocol/chain.ts';
import { computeTransferId } from '../protocol/hashes.ts';
import { isProvablyExpired, type VerifiedAccount, type VerifiedReceipt } from '../protocol/receipt.ts';
import { splitMemo } from '../protocol/reference.ts';
import { verifyTransferSignature } from '../protocol/transfer.ts';
import { GAP_KEY_PREFIX, NO_REQUEUE_FLAGS, type PaymentRecord, type QueuedPayment } from './records.ts';

/** Returns the closed payment of an executed or failed transfer. A receipt has neither its idempotency key nor its signature. */
export function convertReceipt({ block, transfer, result, bytes }: VerifiedReceipt): PaymentRecord {
  const outcome = { kind: result === 'executed' ? 'final' : 'failed', receipt: bytes } as const;
  return { idempotencyKey: '', chainId: block.header.chainId, transfer: { ...transfer, signature: new Uint8Array(64) }, deadline: undefined, outcome, ...NO_REQUEUE_FLAGS };
}

/** Returns `record` with the outcome that `receipt` proves, if any. A transfer with the same reference is the same payment, signed elsewhere. */
export function resolvePayment(record: PaymentRecord, receipt: VerifiedReceipt): PaymentRecord | undefined {
  const { idempotencyKey, chainId, transfer } = record;
  if (receipt.result === 'skipped' || receipt.transfer.senderKey !== transfer.senderKey) return undefined;
  const proven = convertReceipt(receipt);
  if (receipt.id === computeTransferId(chainId, transfer)) return { ...record, outcome: proven.outcome };
  const hasSameNonce = receipt.transfer.nonce === transfer.nonce;
  const hasSameReference = isPaymentOfKey(transfer.senderKey, receipt, idempotencyKey);
  if (hasSameReference && (hasSameNonce || receipt.result === 'executed')) return { ...proven, idempotencyKey };
  if (!hasSameNonce) return undefined;
  requireIntactRecord(record);
  return { ...record, outcome: { kind: 'replaced', receipt: receipt.bytes } };
}

/** Reports whether the `sender` account on `chain` proves that a payment never executed and never can. */
export function isExpired(chain: Chain, record: PaymentRecord, sender: VerifiedAccount): boolean {
  // A transfer of a predecessor chain is invalid on this one, and nonces carry over.
  const isProven = record.chainId === chain.id ? isProvablyExpired(record.transfer, sender) : sender.nonce <= record.transfer.nonce;
  if (isProven) requireIntactRecord(record);
  return isProven;
}

/** Returns the terms to sign again if `closed` provably never executes only because the device was offline, its nonce was outdated or a reservation gave its nonce to another transfer. */
export function getRetryTerms(chain: Chain, closed: PaymentRecord, isNonceReserved: boolean): QueuedPayment | undefined {
  const { idempotencyKey, chainId, transfer: { recipient, amount, fee, memo }, outcome, firstNonce, isReceived, hasCachedNonce, allowSameTerms } = closed;
  const isRetryable = (outcome?.kind === 'expired' && !isReceived) || (outcome?.kind === 'replaced' && (hasCachedNonce || isNonceReserved));
  return isRetryable && chainId === chain.id && !idempotencyKey.startsWith(GAP_KEY_PREFIX) ? { idempotencyKey, recipient, amount, fee, memo: splitMemo(memo).memo, allowHighFee: true, isFeeNamed: false, allowSameTerms, firstNonce } : undefined;
}

/** The verdict that a transfer cannot execute holds only if the record has the fields that were signed. */
function requireIntactRecord({ idempotencyKey, chainId, transfer }: PaymentRecord): void {
  convertFailure('invalid_storage', `the stored payment ${JSON.stringify(idempotencyKey)} is damaged`, () => verifyTransferSignature(chainId, transfer));
}
