import type { LightClient } from '../client/light-client.ts';
import { getElement } from '../errors.ts';
import { canonicalizeText } from '../protocol/canonical-text.ts';
import { splitMemo } from '../protocol/reference.ts';
import type { PaymentStore } from './payment-store.ts';
import { describePayment, describeUnsigned, getStoredState, isSigned, type Payment, type PaymentState } from './payment.ts';
import type { PaymentTerms } from './records.ts';
import { describeConflict } from './request.ts';

const WAITING_STATES: PaymentState[] = ['queued', 'pending', 'listed', 'halted'];

/** Reports whether a payment may still reach an outcome by waiting. */
export const isWaiting = ({ state }: Payment): boolean => WAITING_STATES.includes(state);

/** What a delivery knows and the storage does not. */
export interface Progress {
  isHalted: boolean;
  /** The search for the transfers that used the nonces below this has ended. Their payments stay open, so that a later call searches again. */
  unresolvedNonce: bigint;
  /** The last failure. It may quote a server. */
  detail: string | undefined;
}

/** Follows the payments of one call in the storage, and reports each change. */
export class PaymentTracker {
  readonly progress: Progress = { isHalted: false, unresolvedNonce: 0n, detail: undefined };
  /** The keys that the call still waits for. */
  readonly pendingKeys: Set<string>;
  private readonly client: LightClient;
  private readonly store: PaymentStore;
  private readonly onUpdate: ((payment: Payment) => void) | undefined;
  private readonly payments: Map<string, Payment | undefined>;
  /** The payments that were queued at the start, by key. Another payment may take such a key. */
  private readonly queuedTerms: Map<string, PaymentTerms>;
  private lastUpdate = Promise.resolve();

  constructor(client: LightClient, store: PaymentStore, idempotencyKeys: string[], onUpdate?: (payment: Payment) => void, queuedPayments: PaymentTerms[] = []) {
    this.queuedTerms = new Map(queuedPayments.map((terms) => [terms.idempotencyKey, terms]));
    this.client = client;
    this.store = store;
    this.onUpdate = onUpdate;
    this.pendingKeys = new Set(idempotencyKeys);
    this.payments = new Map(idempotencyKeys.map((key) => [key, undefined]));
  }

  /** Returns the payments as of the last update, in the order of their keys. */
  listPayments(): Payment[] {
    return [...this.payments.values()].flatMap((payment) => (payment && isWaiting(payment) ? { ...payment, detail: this.progress.detail } : (payment ?? [])));
  }

  /** Returns a test for the keys that the call waits for now, in any form. */
  createPendingFilter(): (payment: { idempotencyKey: string }) => boolean {
    const canonicalKeys = new Set(Array.from(this.pendingKeys, canonicalizeText));
    return ({ idempotencyKey }) => canonicalKeys.has(canonicalizeText(idempotencyKey));
  }

  hasQueuedPayment(): boolean {
    return [...this.payments.values()].some((payment) => payment?.state === 'queued');
  }

  /** Reads the pending payments again. Calls run in order, so no state is reported after a later one. */
  updatePayments(): Promise<void> {
    return (this.lastUpdate = this.lastUpdate.then(async () => {
      const keys = [...this.pendingKeys];
      for (const [index, stored] of (await this.store.findPayments(keys)).entries()) {
        const key = getElement(keys, index);
        const previous = this.payments.get(key);
        if (!stored) {
          // A queued payment was refused or cancelled, or the app has forgotten a signed one with its outcome.
          this.pendingKeys.delete(key);
          if (previous) this.reportPayment(previous.transfer ? { ...previous, state: 'unresolved' } : describeUnsigned(previous, 'unsent'));
          continue;
        }
        const payment = isSigned(stored) ? { ...stored.transfer, ...splitMemo(stored.transfer.memo) } : stored;
        const terms = this.queuedTerms.get(key);
        const conflict = terms && describeConflict(payment, terms);
        if (terms && conflict) {
          // It can move money for as long as it is in the queue.
          const state = (await this.store.findQueuedPayments([key]))[0]?.idempotencyKey === key ? 'queued' : 'unsent';
          if (state !== previous?.state) this.reportPayment(describeUnsigned(terms, state), conflict);
          continue;
        }
        const open = isSigned(stored) && !stored.outcome ? stored : undefined;
        const state = open && open.transfer.nonce < this.progress.unresolvedNonce ? 'unresolved' : open && this.progress.isHalted ? 'halted' : getStoredState(stored);
        if (state !== previous?.state || open?.deadline !== previous.deadline) this.reportPayment(await describePayment(this.client, stored, state));
      }
    }));
  }

  private reportPayment(update: Payment, detail = this.progress.detail): void {
    const payment = { ...update, detail };
    this.payments.set(payment.idempotencyKey, payment);
    if (!isWaiting(payment)) this.pendingKeys.delete(payment.idempotencyKey);
    this.onUpdate?.(payment);
  }
}
