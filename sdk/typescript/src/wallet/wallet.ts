import type { LightClient } from '../client/light-client.ts';
import { Backoff, createDeadline, sleep } from '../client/timers.ts';
import { convertFailure, describeError, getElement, hasErrorCode, requireCondition } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import { canonicalizeText } from '../protocol/canonical-text.ts';
import { MAX_U64 } from '../protocol/codec.ts';
import type { VerifiedAccount } from '../protocol/receipt.ts';
import { findDeclinedTransfer, type Signer } from '../protocol/transfer.ts';
import { Delivery, type WalletContext } from './delivery.ts';
import { fetchImportedReceipts, listImportedPayments } from './imported-receipts.ts';
import { deriveInvoiceKey, normalizeInvoice, waitForInvoiceStart, type Invoice, type InvoicePaymentOptions } from './invoice.ts';
import { watchChain } from './monitor.ts';
import { PaymentStore, type CallStart } from './payment-store.ts';
import { describePayment, describeUnsigned, type Payment } from './payment.ts';
import { GAP_KEY_PREFIX, type PaymentTerms, type QueuedPayment } from './records.ts';
import { adjustQueuedFee, parseRequest, requireSameTerms, type PaymentRequest } from './request.ts';
import { Scheduler } from './scheduler.ts';
import { PaymentSigner, type AccountSource } from './signing.ts';
import type { Sponsor } from './sponsor.ts';
import { submitToProducers } from './submission.ts';
import { isWaiting, PaymentTracker } from './tracker.ts';
import { isOfflineSigner } from './transfer-signing.ts';
import { WaitingPayments } from './waiting-payments.ts';

/** A batch is sent in groups, two at a time, so that one is signed while the other waits for its block. */
const BATCH_GROUP_LENGTH = 500;

const lacksReceipt = (payment: Payment | undefined): boolean => (payment?.state === 'final' || payment?.state === 'failed') && !payment.receipt;

/** The options of a Wallet. */
export interface WalletOptions {
  /** How many blocks a transfer stays valid. Default: 2 minutes of blocks, at least 20. */
  expiryBlocks?: number;
  /** The least time before a transfer also goes to checkers. Default: one block interval plus 500 ms, or the measured time of a receipt. */
  censorshipTimeoutMs?: number;
  /** Says that the key has never paid. If producers refuse its first read, that saves the 5 blocks of a read through checkers. */
  isKeyUnused?: boolean;
  /** Says that no other storage ever has open payments of this key while this one has any, or a running call. After the receipt of a new key or a confirmation, each payment is then signed at once, without a reservation. */
  isOnlyDevice?: boolean;
  /** The most that a payment without a `fee` pays under congestion. Default: 10 times `min_fee`, or 10. */
  maxFee?: bigint;
  /** Pays the fee of every transfer. While it is down, payments are `queued`. If it refuses, the call throws `sponsor_refused`, and its unsigned payments leave the queue. */
  sponsor?: Sponsor;
}

/** How long to wait for an outcome. Ending the wait does not cancel the payment. */
export interface WaitOptions {
  /** Default 30,000. */
  timeoutMs?: number;
  signal?: AbortSignal;
  /** Receives the payment once it is stored, and then on each change. */
  onUpdate?: (payment: Payment) => void;
}

/** `timeoutMs` applies to each group of 500 payments. */
export interface BatchOptions extends WaitOptions {
  /** Called whenever a payment ends. `finalCount` of the `endedCount` payments have moved their money. */
  onProgress?: (progress: { totalCount: number; endedCount: number; finalCount: number }) => void;
}

function runWithDeadline<T>({ timeoutMs = 30_000, signal }: WaitOptions, operation: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const deadline = createDeadline(timeoutMs, signal);
  return operation(deadline.signal).finally(deadline.cancel);
}

/** As `Promise.all`, but after a failure it calls `cancel` and waits for the other tasks, which must not outlive the call. */
function waitForTasks<T>(tasks: Promise<T>[], cancel: () => void): Promise<T[]> {
  return Promise.all(tasks).finally(cancel).finally(() => Promise.all(tasks.map((task) => task.catch(() => undefined))));
}

/** Sends payments from one account. It keeps them in the client's storage, and never stores the key. */
export class Wallet {
  readonly address: Address;
  private readonly client: LightClient;
  private readonly store: PaymentStore;
  private readonly signer: PaymentSigner;
  private readonly context: WalletContext;
  private readonly scheduler: Scheduler;
  private readonly waiting: WaitingPayments;

  constructor(client: LightClient, signer: Signer, options: WalletOptions = {}) {
    const { expiryBlocks, censorshipTimeoutMs, isKeyUnused = false, isOnlyDevice = false, maxFee, sponsor } = options;
    requireCondition(maxFee === undefined || typeof maxFee === 'bigint', 'invalid_argument', `maxFee must be a bigint value, got ${typeof maxFee}`);
    requireCondition(expiryBlocks === undefined || (Number.isSafeInteger(expiryBlocks) && expiryBlocks >= 1), 'invalid_argument', `expiryBlocks must be a positive integer, got ${String(expiryBlocks)}`);
    const deliveries = new Map<string, Delivery>();
    this.client = client;
    this.waiting = new WaitingPayments(signer.publicKey);
    this.store = new PaymentStore(client, signer.publicKey, this.waiting, (record, closed) => this.signer.observeOutcome(record, closed), isOfflineSigner(signer) ? signer.idempotencyKey : undefined);
    this.signer = new PaymentSigner({ client, store: this.store, signer, sponsor, waiting: this.waiting, expiryBlocks, isKeyUnused, isOnlyDevice, maxFee, isActive: (idempotencyKey) => deliveries.has(idempotencyKey) });
    this.scheduler = new Scheduler(client, this.signer, this.waiting, isOnlyDevice);
    this.address = this.signer.address;
    this.context = { client, store: this.store, signer: this.signer, deliveries, censorshipTimeoutMs };
  }

  /** Returns the verified balance and nonce, and closes the payments that they prove expired. It throws an OldTimestampError for an old block. */
  getAccount(signal?: AbortSignal): Promise<VerifiedAccount> {
    return this.client.liveness.requireCurrentAccount(() => this.signer.readAccount(signal));
  }

  /**
   * Pays once for each idempotency key, and resolves with the payment's state when it has an outcome or the wait ends.
   * After `failed`, `expired` or `replaced`, call it again with `allowRetry`. After a wait that ends or any error, repeat the call: it resends the stored transfer.
   */
  async send(request: PaymentRequest, options: WaitOptions = {}): Promise<Payment> {
    const terms = parseRequest(this.client.chain, request);
    return getElement(await this.runRequests([terms], (start) => runWithDeadline(options, (signal) => this.sendPayments([terms], start, signal, options.onUpdate))), 0);
  }

  /** Is `send` for an invoice, which the account pays once on all its devices. An unpaid one that has expired throws `too_late`, or leaves the queue. If its transfer executed late, it throws `paid_late`. */
  async payInvoice(invoice: Invoice, options: WaitOptions & InvoicePaymentOptions = {}): Promise<Payment> {
    const [{ chainId, recipient, amount, reference, expiryMs, startMs = 0 }, idempotencyKey] = [normalizeInvoice(invoice), deriveInvoiceKey(invoice)];
    requireCondition(chainId === this.client.chain.id, 'wrong_chain', `the payment request is for chain ${chainId}, and this wallet is on ${this.client.chain.id}`);
    await waitForInvoiceStart(this.client, startMs);
    await this.signer.deadlines.saveDeadline(idempotencyKey, expiryMs);
    const payment = await this.send({ ...options, idempotencyKey, recipient, amount, memo: reference }, options);
    if (payment.state !== 'final' || !payment.receipt) return payment;
    const { id, block: { header: { timestampMs } } } = payment.receipt;
    requireCondition(timestampMs >= startMs, 'idempotency_conflict', `transfer ${id} precedes the payment request, whose reference was used before`);
    requireCondition(timestampMs < expiryMs, 'paid_late', `the money moved after the payment request had expired: transfer ${id} does not pay it, and its recipient owes a refund`);
    return payment;
  }

  /**
   * Sends `requests` as `send` would, and resolves with their payments in the same order. It signs nothing unless all are valid and
   * funded. After a timeout the remaining ones have their stored state, or are `unsent`. After a timeout, an error or a crash, call it again with the same requests.
   */
  async sendBatch(requests: PaymentRequest[], options: BatchOptions = {}): Promise<Payment[]> {
    const keys = new Set<string>();
    const allTerms = requests.map((request, index) => convertFailure('invalid_argument', `requests[${index}]`, () => {
      const terms = parseRequest(this.client.chain, request);
      requireCondition(keys.add(canonicalizeText(terms.idempotencyKey)).size > index, 'invalid_argument', `idempotencyKey ${JSON.stringify(terms.idempotencyKey)} is repeated`);
      return terms;
    }));
    return this.runRequests(allTerms, async (start) => {
      await runWithDeadline(options, (signal) => this.signer.checkPayments(allTerms, signal, 'required'));
      const payments = await this.sendGroups(await this.sortRows(allTerms), start, options);
      const paymentsByKey = new Map(payments.map((payment) => [payment.idempotencyKey, payment]));
      return allTerms.flatMap(({ idempotencyKey }) => paymentsByKey.get(idempotencyKey) ?? []);
    });
  }

  /** Resumes every open and queued payment. An app calls it at start, and when the device comes online. */
  async resumePayments(options: WaitOptions = {}): Promise<Payment[]> {
    await this.client.verifier.synchronize();
    const { openPayments, queuedPayments } = await this.store.readState();
    const keys = [...openPayments, ...queuedPayments].map(({ idempotencyKey }) => idempotencyKey).filter((key) => !key.startsWith(GAP_KEY_PREFIX));
    const tracker = new PaymentTracker(this.client, this.store, keys, options.onUpdate, queuedPayments);
    return this.runRequests(queuedPayments, () => runWithDeadline(options, (signal) => this.deliverPayments(tracker, signal)), keys);
  }

  /** Returns the stored state of a payment, without a request. */
  async getPayment(idempotencyKey: string): Promise<Payment | undefined> {
    await this.client.verifier.synchronize();
    const [record] = await this.store.findPayments([idempotencyKey]);
    return record && describePayment(this.client, record);
  }

  /** Removes a `queued` payment. It returns false if the payment is in any other state, which only a proof can end. */
  async cancelPayment(idempotencyKey: string): Promise<boolean> {
    const isCancelled = await this.store.dequeuePayments([idempotencyKey]);
    if (isCancelled) this.waiting.removePayment(idempotencyKey);
    return isCancelled;
  }

  /** Frees the storage of a payment that has an outcome. A `final` one loses only its receipt, so its key stays paid. */
  forgetPayment(idempotencyKey: string): Promise<void> {
    return this.store.removePayment(idempotencyKey);
  }

  /** Is `runCall` for an app's requests. Those that a sponsor or the signer has refused must not execute later, after the app has reported the refusal. */
  private runRequests<T>(payments: PaymentTerms[], operation: (start: CallStart) => Promise<T>, idempotencyKeys?: string[]): Promise<T> {
    return this.runCall(payments, operation, idempotencyKeys).catch(async (error: unknown) => {
      // `resumePayments` names its keys. The app has accepted those payments one by one, so declining one keeps the others.
      const isCallRefused = hasErrorCode(error, 'sponsor_refused') || (findDeclinedTransfer(error) !== undefined && !idempotencyKeys);
      const refused = isCallRefused ? payments : this.waiting.selectDeclined(payments, error);
      if (refused.length > 0) await this.store.dequeuePayments(refused.map(({ idempotencyKey }) => idempotencyKey));
      throw error;
    });
  }

  /** Signs the payments whose turn it is, and queues the others. It queues all while the sponsor is down, or if `signal` aborts before the signer answers. */
  private async signOrQueuePayments(payments: PaymentTerms[], source: CallStart | 'queue', tracker: PaymentTracker, signal: AbortSignal): Promise<void> {
    try {
      await this.store.addPayments(payments, source, { selectPayments: this.scheduler.selectPayments, signPayments: this.signer.signPayments.bind(this.signer, signal) });
    } catch (error) {
      if (!hasErrorCode(error, 'unavailable')) throw error;
      tracker.progress.detail = error.message;
      await this.store.addPayments(payments, source);
    }
  }

  /** Runs `operation` while `payments` wait. `idempotencyKeys` are all the keys that it may sign. */
  private runCall<T>(payments: PaymentTerms[], operation: (start: CallStart) => Promise<T>, idempotencyKeys = payments.map(({ idempotencyKey }) => idempotencyKey)): Promise<T> {
    this.waiting.addPayments(payments);
    // The read comes first, so that it precedes every later cancellation.
    return this.signer.confirmation.runCall(() => this.store.readState(), async (start) => {
      await this.client.verifier.synchronize();
      return operation(start);
    }).finally(() => idempotencyKeys.forEach((key) => this.waiting.removePayment(key)));
  }

  /** Rows that an earlier call left open or queued go first, and bound ones in nonce order, because they take the slots and the nonces that the others need. */
  private async sortRows(allTerms: PaymentTerms[]): Promise<PaymentTerms[]> {
    const [{ openPayments, queuedPayments }, reservations] = [await this.store.readState(), await this.store.readReservations()];
    const storedKeys = new Set([...openPayments, ...queuedPayments].map(({ idempotencyKey }) => canonicalizeText(idempotencyKey)));
    const rows = allTerms.map((terms) => ({
      terms, isStored: storedKeys.has(canonicalizeText(terms.idempotencyKey)), nonce: reservations.findBinding(this.waiting.getReference(terms.idempotencyKey))?.nonce ?? MAX_U64,
    }));
    return rows.sort((left, right) => Number(right.isStored) - Number(left.isStored) || Number(left.nonce - right.nonce)).map(({ terms }) => terms);
  }

  private async sendGroups(allTerms: PaymentTerms[], start: CallStart, options: BatchOptions): Promise<Payment[]> {
    const groupResults: Payment[][] = [];
    const progress = { totalCount: allTerms.length, endedCount: 0, finalCount: 0 };
    const reportUpdate = (payment: Payment) => {
      options.onUpdate?.(payment);
      if (isWaiting(payment)) return;
      progress.endedCount++;
      progress.finalCount += Number(payment.state === 'final');
      options.onProgress?.({ ...progress });
    };
    const scope = createDeadline(Infinity, options.signal);
    let nextIndex = 0;
    const runWorker = async () => {
      while (nextIndex < allTerms.length && !scope.signal.aborted) {
        const firstIndex = nextIndex;
        const group = allTerms.slice(firstIndex, (nextIndex += BATCH_GROUP_LENGTH));
        const results = await runWithDeadline({ ...options, signal: scope.signal }, (signal) => this.sendPayments(group, start, signal, reportUpdate));
        groupResults[firstIndex / BATCH_GROUP_LENGTH] = results;
        if (results.some(isWaiting)) scope.cancel();
      }
    };
    await waitForTasks([runWorker(), runWorker()], scope.cancel);
    return [...groupResults.flat(), ...(await this.describeStoredPayments(allTerms.slice(nextIndex), 'the wait ended before its turn'))];
  }

  /** Returns the stored state of each of `allTerms`, which is `unsent` with `detail` if it has none. */
  private async describeStoredPayments(allTerms: PaymentTerms[], detail: string): Promise<Payment[]> {
    const payments: Payment[] = [];
    for (const [index, stored] of (await this.store.findPayments(allTerms.map(({ idempotencyKey }) => idempotencyKey))).entries()) {
      const terms = getElement(allTerms, index);
      const payment = stored ? await describePayment(this.client, stored) : describeUnsigned(terms, 'unsent', detail);
      requireSameTerms(payment, terms);
      payments.push(payment);
    }
    return payments;
  }

  private async sendPayments(payments: PaymentTerms[], start: CallStart, signal: AbortSignal, onUpdate: WaitOptions['onUpdate']): Promise<Payment[]> {
    const termsByKey = new Map(payments.map((terms) => [terms.idempotencyKey, terms]));
    // Another device's transfer may close a payment at any time, so each update is compared with the request.
    const createTracker = (idempotencyKeys: string[]) => new PaymentTracker(this.client, this.store, idempotencyKeys, (payment) => {
      const terms = termsByKey.get(payment.idempotencyKey);
      if (terms) requireSameTerms(payment, terms);
      onUpdate?.(payment);
    });
    const tracker = createTracker([...termsByKey.keys()]);
    // A queued payment keeps its stored terms, and is checked when its turn comes.
    const queuedPayments = await this.store.findQueuedPayments([...termsByKey.keys()]);
    for (const [index, terms] of payments.entries()) requireSameTerms(queuedPayments[index] ?? terms, terms);
    const newPayments = payments.filter((_, index) => !queuedPayments[index]);
    const isOnline = await this.checkPaymentsIfOnline(newPayments, tracker, signal, 'recent');
    this.signer.confirmation.observeRequests(newPayments);
    await (isOnline ? this.signOrQueuePayments(newPayments, start, tracker, signal) : this.store.addPayments(newPayments, start));
    // An imported payment is reported after the wait for its receipt, which must not delay the others.
    const importedKeys = (await listImportedPayments(this.client, this.store, [...termsByKey.keys()])).map(({ idempotencyKey }) => idempotencyKey);
    for (const idempotencyKey of importedKeys) tracker.pendingKeys.delete(idempotencyKey);
    const scope = createDeadline(Infinity, signal);
    const tasks = [this.deliverPayments(tracker, scope.signal)];
    if (importedKeys.length > 0) tasks.push(fetchImportedReceipts(this.client, this.store, importedKeys, scope.signal).then(() => this.deliverPayments(createTracker(importedKeys), scope.signal)));
    const results = new Map((await waitForTasks(tasks, scope.cancel)).flat().map((payment) => [payment.idempotencyKey, payment]));
    for (const idempotencyKey of termsByKey.keys()) this.waiting.removePayment(idempotencyKey);
    const unproven = payments.filter(({ idempotencyKey }) => lacksReceipt(results.get(idempotencyKey)) && !importedKeys.includes(idempotencyKey));
    await fetchImportedReceipts(this.client, this.store, unproven.map(({ idempotencyKey }) => idempotencyKey), signal);
    for (const payment of await this.describeStoredPayments(unproven, '')) if (payment.receipt) results.set(payment.idempotencyKey, payment);
    return payments.map((terms) => results.get(terms.idempotencyKey) ?? describeUnsigned(terms, 'unsent', 'the payment was cancelled'));
  }

  private async checkPaymentsIfOnline(payments: PaymentTerms[], tracker: PaymentTracker, signal: AbortSignal, source: AccountSource): Promise<boolean> {
    try {
      await this.signer.checkPayments(payments, signal, source);
      return true;
    } catch (error) {
      tracker.progress.detail = describeError(error);
      if (hasErrorCode(error, 'unavailable', 'stale')) return false;
      throw error;
    }
  }

  /** Reports whether a verified balance, a transfer of the account or the chain's parameters rule a payment out. No other error removes a queued one. */
  private isProvenRefusal(error: unknown, terms: PaymentTerms): boolean {
    // The open payments that take the balance may still expire.
    if (hasErrorCode(error, 'insufficient_funds')) return (this.signer.lastAccount?.balance ?? MAX_U64) < this.signer.computeCost([terms]);
    return hasErrorCode(error, 'idempotency_conflict', 'invalid_argument', 'same_terms', 'too_late', 'already_prepared');
  }

  /** Returns those of `payments` that can be signed now. It checks them together, and one by one if that is refused. */
  private async checkQueuedPayments(payments: QueuedPayment[], tracker: PaymentTracker, signal: AbortSignal, source: AccountSource): Promise<QueuedPayment[]> {
    try {
      return !signal.aborted && (await this.checkPaymentsIfOnline(payments, tracker, signal, source)) ? payments : [];
    } catch (error) {
      if (hasErrorCode(error, 'incomplete_history')) {
        // The payments with a higher `firstNonce` need less of the history.
        const lowestNonce = payments.reduce((min, { firstNonce }) => (firstNonce < min ? firstNonce : min), MAX_U64);
        return this.checkQueuedPayments(payments.filter(({ firstNonce }) => firstNonce > lowestNonce), tracker, signal, 'last');
      }
      if (!hasErrorCode(error, 'insufficient_funds', 'excessive_fee', 'idempotency_conflict', 'invalid_argument', 'same_terms', 'too_late', 'already_prepared')) throw error;
      if (payments.length === 1 && this.isProvenRefusal(error, getElement(payments, 0))) {
        // A refused payment must not wait in the queue until the account is funded.
        await this.cancelPayment(getElement(payments, 0).idempotencyKey);
        await tracker.updatePayments();
      }
      // Invalid terms are refused before the account is read.
      if (hasErrorCode(error, 'insufficient_funds', 'same_terms', 'too_late')) source = 'last';
    }
    const accepted: QueuedPayment[] = [];
    if (payments.length > 1) for (const terms of payments) accepted.push(...(await this.checkQueuedPayments([terms], tracker, signal, source)));
    return accepted;
  }

  private async signQueuedPayments(tracker: PaymentTracker, signal: AbortSignal): Promise<void> {
    const queuedPayments = (await this.store.readState()).queuedPayments.filter(tracker.createPendingFilter()).map((terms) => adjustQueuedFee(this.client.chain, terms));
    if (queuedPayments.length === 0) return;
    this.waiting.requireNoRefusal(queuedPayments);
    const accepted = await this.checkQueuedPayments(queuedPayments, tracker, signal, 'read');
    if (accepted.length === 0) return;
    await this.signOrQueuePayments(accepted, 'queue', tracker, signal);
    const stillQueued = (await this.store.findQueuedPayments(accepted.map(({ idempotencyKey }) => idempotencyKey))).flatMap((terms) => terms ?? []);
    if (stillQueued.length > 0) tracker.progress.detail = this.scheduler.describeReservation(await this.store.readReservations(), stillQueued) ?? tracker.progress.detail;
  }

  private async deliverPayments(tracker: PaymentTracker, signal: AbortSignal): Promise<Payment[]> {
    await tracker.updatePayments();
    for (let backoff = new Backoff(); ; ) {
      await this.signQueuedPayments(tracker, signal);
      const delivery = new Delivery(this.context, tracker, signal);
      await delivery.run(submitToProducers, watchChain);
      if (tracker.pendingKeys.size === 0) break;
      // The remaining payments are queued. The end of a delivery may be their turn.
      const [other] = this.context.deliveries.values();
      if (other && !delivery.hasStarted) await Promise.race([sleep(Infinity, other.endSignal), sleep(Infinity, signal)]);
      if (other ?? delivery.hasStarted) backoff = new Backoff();
      else await backoff.waitForRetry(signal);
      if (signal.aborted) break;
    }
    return tracker.listPayments();
  }
}
