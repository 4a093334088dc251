import type { Hex } from '../bytes.ts';
import { deriveCanonicalReference } from '../protocol/canonical-text.ts';
import { splitMemo } from '../protocol/reference.ts';
import { findDeclinedTransfer } from '../protocol/transfer.ts';
import type { PaymentTerms } from './records.ts';

/** A payment of a running call that may still need a transfer. */
export interface WaitingPayment {
  readonly terms: PaymentTerms;
  /** It has passed its checks, so its amount and fee are not available to other payments. */
  readonly isChecked: boolean;
}

/** The unsigned payments of one wallet's running calls, which share its balance and its reservations. */
export class WaitingPayments {
  /** By canonical reference, in the order of their calls. */
  readonly byReference = new Map<Hex, WaitingPayment>();
  /** The references of the waiting keys, which every check needs. */
  private readonly references = new Map<string, Hex>();
  /** The sponsor's or the signer's error for each waiting payment that it has refused, by canonical reference. */
  private readonly refusals = new Map<Hex, unknown>();
  private readonly senderKey: Hex;

  constructor(senderKey: Hex) {
    this.senderKey = senderKey;
  }

  getReference(idempotencyKey: string): Hex {
    return this.references.get(idempotencyKey) ?? deriveCanonicalReference(this.senderKey, idempotencyKey);
  }

  /** Adds those of `payments` that no other call has. */
  addPayments(payments: PaymentTerms[]): void {
    for (const terms of payments) {
      const reference = this.getReference(terms.idempotencyKey);
      this.references.set(terms.idempotencyKey, reference);
      if (!this.byReference.has(reference)) this.byReference.set(reference, { terms, isChecked: false });
    }
  }

  setChecked(payments: PaymentTerms[], isChecked: boolean): void {
    for (const terms of payments) this.byReference.set(this.getReference(terms.idempotencyKey), { terms, isChecked });
  }

  /** One call signs the payments of all. After a refusal no other call signs `payments`, and their own calls throw `error`. */
  setRefused(payments: PaymentTerms[], error: unknown): void {
    for (const { idempotencyKey } of payments) {
      const reference = this.getReference(idempotencyKey);
      if (this.byReference.has(reference)) this.refusals.set(reference, error);
    }
  }

  /** Returns the one of `payments` that the signer declined by throwing `error`, if any. */
  selectDeclined(payments: PaymentTerms[], error: unknown): PaymentTerms[] {
    const transfer = findDeclinedTransfer(error);
    const reference = transfer && splitMemo(transfer.memo).reference;
    return reference === undefined ? [] : payments.filter(({ idempotencyKey }) => this.getReference(idempotencyKey) === reference);
  }

  /** Throws the error of `setRefused` if one of `payments` has one. */
  requireNoRefusal(payments: PaymentTerms[]): void {
    for (const { idempotencyKey } of payments) {
      const reference = this.getReference(idempotencyKey);
      if (this.refusals.has(reference)) throw this.refusals.get(reference);
    }
  }

  removePayment(idempotencyKey: string): void {
    this.refusals.delete(this.getReference(idempotencyKey));
    this.byReference.delete(this.getReference(idempotencyKey));
    this.references.delete(idempotencyKey);
  }

  listPayments(): PaymentTerms[] {
    return Array.from(this.byReference.values(), ({ terms }) => terms);
  }

  /** Returns the checked payments, without the refused ones and those of the keys of `excluded`. */
  listChecked(excluded: PaymentTerms[] = []): PaymentTerms[] {
    const references = new Set(excluded.map(({ idempotencyKey }) => this.getReference(idempotencyKey)));
    return [...this.byReference].flatMap(([reference, { terms, isChecked }]) => (isChecked && !this.refusals.has(reference) && !references.has(reference) ? terms : []));
  }
}
