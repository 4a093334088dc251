import type { Hex } from '../bytes.ts';
import type { LightClient } from '../client/light-client.ts';
import { hasErrorCode, requireCondition } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import { computeTransferId } from '../protocol/hashes.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { splitMemo } from '../protocol/reference.ts';
import type { Transfer } from '../protocol/structures.ts';
import { resolvePayment } from './outcome.ts';
import type { PaymentRecord, PaymentTerms } from './records.ts';

/**
 * `final`, `failed`, `expired` and `replaced` are proven for one transfer. After the last three, another device may have paid the key or may still,
 * so pay it again only with `allowRetry`.
 * A payment that is `queued`, `pending`, `listed` or `halted` may still execute. One that is `unresolved` may have: its nonce is used,
 * and no endpoint proves by which transfer. One that is `unsent` is not stored and will not execute.
 */
export type PaymentState = 'queued' | 'unsent' | 'pending' | 'listed' | 'halted' | 'final' | 'failed' | 'expired' | 'replaced' | 'unresolved';

/** A payment at one moment. */
export interface Payment {
  readonly idempotencyKey: string;
  readonly recipient: Address;
  readonly amount: bigint;
  /** Without the reference. */
  readonly memo: Uint8Array;
  readonly state: PaymentState;
  /** A `queued` or `unsent` payment has no ID, reference or transfer. */
  readonly id?: Hex;
  readonly reference?: Hex;
  /** Its signature is zero if another device signed it. */
  readonly transfer?: Transfer;
  /** The proof of `final` or `failed`. For `replaced` it is that of the transfer that used the nonce. It needs the genesis of the payment's chain, and `forgetPayment` deletes it. */
  readonly receipt?: VerifiedReceipt;
  /** The number by which a verified inclusion list puts the transfer in a final block. */
  readonly deadline?: bigint;
  /** The last failure, for logs. It may quote a server. */
  readonly detail?: string;
}

async function verifyOutcome(client: LightClient, record: PaymentRecord): Promise<VerifiedReceipt | undefined> {
  const { idempotencyKey, chainId, outcome } = record;
  if (!outcome?.receipt) return undefined;
  let receipt: VerifiedReceipt | undefined;
  try {
    receipt = await client.verifyStoredReceipt(outcome.receipt);
  } catch (error) {
    // A full storage drops its epochs, which only an endpoint can restore.
    if (hasErrorCode(error, 'unknown_epoch') || (chainId !== client.chain.id && hasErrorCode(error, 'wrong_chain'))) return undefined;
    if (!hasErrorCode(error, 'invalid_encoding', 'invalid_proof', 'wrong_chain')) throw error;
  }
  requireCondition(receipt && resolvePayment(record, receipt)?.outcome?.kind === outcome.kind, 'invalid_storage', `the stored receipt of ${JSON.stringify(idempotencyKey)} does not prove the state ${outcome.kind}`);
  return receipt;
}

/** Returns the app's view of a payment without a transfer. */
export function describeUnsigned({ idempotencyKey, recipient, amount, memo }: PaymentTerms | Payment, state: PaymentState, detail?: string): Payment {
  return { idempotencyKey, recipient, amount, memo, state, detail };
}

/** Returns the app's view of a stored payment, whose receipt it verifies again. */
export async function describePayment(client: LightClient, stored: PaymentRecord | PaymentTerms, state = getStoredState(stored)): Promise<Payment> {
  if (!isSigned(stored)) return describeUnsigned(stored, state);
  const { idempotencyKey, chainId, transfer, transfer: { recipient, amount }, deadline } = stored;
  return { idempotencyKey, recipient, amount, ...splitMemo(transfer.memo), state, id: computeTransferId(chainId, transfer), transfer, deadline, receipt: await verifyOutcome(client, stored) };
}

export const isSigned = (stored: PaymentRecord | PaymentTerms | undefined): stored is PaymentRecord => stored !== undefined && 'transfer' in stored;

export function getStoredState(stored: PaymentRecord | PaymentTerms): PaymentState {
  return isSigned(stored) ? (stored.outcome?.kind ?? (stored.deadline === undefined ? 'pending' : 'listed')) : 'queued';
}
