import type { LightClient } from '../client/light-client.ts';
import { Backoff, createDeadline } from '../client/timers.ts';
import { convertFailure, describeError, getElement, hasErrorCode, requireCondition } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import type { VerifiedAccount } from '../protocol/receipt.ts';
import type { Signer } from '../protocol/transfer.ts';
import { Delivery, type WalletContext } from './delivery.ts';
import { watchChain } from './monitor.ts';
import { PaymentStore } from './payment-store.ts';
import { describePayment, describeUnsigned, type Payment } from './payment.ts';
import { GAP_KEY_PREFIX, type PaymentTerms } from './records.ts';
import { getPlausibleFeeLimit, parseRequest, requireSameTerms, type PaymentRequest } from './request.ts';
import { PaymentSigner } from './signing.ts';
import { submitToProducers } from './submission.ts';
import { isWaiting, PaymentTracker } from './tracker.ts';

/** A batch is sent in groups, two at a time, so that one is signed while the other waits for its block. */
const BATCH_GROUP_LENGTH = 500;

/** The options of a Wallet. */
export interface WalletOptions {
  /** How many blocks a transfer stays valid. Default: 2 minutes of blocks, at least 20. */
  expiryBlocks?: number;
  /** The least time before a transfer also goes to checkers. Default: one block interval plus 500 ms, or the measured time of a receipt. */
  censorshipTimeoutMs?: number;
  /** Says that the key has never paid. If producers refuse its first read, that saves the 5 blocks of a read through checkers. */
  isKeyUnused?: boolean;
  /** The most that a payment without a `fee` pays under congestion. Default: 10 times `min_fee`, or 10. */
  maxFee?: bigint;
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

const isRefusal = (error: unknown): boolean => hasErrorCode(error, 'insufficient_funds', 'incomplete_history', 'excessive_fee', 'invalid_argument');

function runWithDeadline<T>({ timeoutMs = 30_000, signal }: WaitOptions, operation: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const deadline = createDeadline(timeoutMs, signal);
  return operation(deadline.signal).finally(deadline.cancel);
}

/** Sends payments from one account. It keeps them in the client's storage, and never stores the key. */
export class Wallet {
  readonly address: Address;
  private readonly client: LightClient;
  private readonly store: PaymentStore;
  private readonly signer: PaymentSigner;
  private readonly context: WalletContext;
  private sendingCallCount = 0;

  constructor(client: LightClient, signer: Signer, options: WalletOptions = {}) {
    const { expiryBlocks = Math.max(Math.ceil(120_000 / client.chain.parameters.blockIntervalMs), 20), censorshipTimeoutMs, isKeyUnused = false, maxFee = getPlausibleFeeLimit(client.chain) } = options;
    requireCondition(typeof maxFee === 'bigint', 'invalid_argument', `maxFee must be a bigint value, got ${typeof maxFee}`);
    requireCondition(Number.isSafeInteger(expiryBlocks) && expiryBlocks >= 1, 'invalid_argument', `expiryBlocks must be a positive integer, got ${expiryBlocks}`);
    const deliveries = new Map<string, Delivery>();
    this.client = client;
    this.store = new PaymentStore(client, signer.publicKey);
    this.signer = new PaymentSigner({ client, store: this.store, signer, expiryBlocks, isKeyUnused, maxFee, isActive: (idempotencyKey) => deliveries.has(idempotencyKey), hasConcurrentCalls: () => this.sendingCallCount > 1 });
    this.address = this.signer.address;
    this.context = { client, store: this.store, signer: this.signer, deliveries, censorshipTimeoutMs };
  }

  /** Returns the verified balance and nonce, and closes the payments that they prove expired. */
  getAccount(signal?: AbortSignal): Promise<VerifiedAccount> {
    return this.signer.readAccount(signal);
  }

  /**
   * Pays once for each idempotency key, and resolves with the payment's state when it has an outcome or the wait ends.
   * After any other state or any error, call it again with the same key: it resends the stored transfer.
   */
  async send(request: PaymentRequest, options: WaitOptions = {}): Promise<Payment> {
    const terms = parseRequest(this.client.chain, request);
    this.client.verifier.checkConflict();
    return getElement(await runWithDeadline(options, (signal) => this.sendPayments([terms], signal, options.onUpdate)), 0);
  }

  /**
   * Sends `requests` as `send` would, and resolves with their payments in the same order. It signs nothing unless all are valid and
   * funded. After a timeout the remaining ones are `unsent`. After that, an error or a crash, call it again with the same requests.
   */
  async sendBatch(requests: PaymentRequest[], options: BatchOptions = {}): Promise<Payment[]> {
    const keys = new Set<string>();
    const allTerms = requests.map((request, index) => convertFailure('invalid_argument', `requests[${index}]`, () => {
      requireCondition(keys.add(request.idempotencyKey).size > index, 'invalid_argument', `idempotencyKey ${JSON.stringify(request.idempotencyKey)} is repeated`);
      return parseRequest(this.client.chain, request);
    }));
    this.client.verifier.checkConflict();
    await runWithDeadline(options, (signal) => this.signer.checkPayments(allTerms, signal));
    const payments = allTerms.map((terms) => describeUnsigned(terms, 'unsent', 'the wait ended before its turn'));
    const progress = { totalCount: requests.length, endedCount: 0, finalCount: 0 };
    const reportUpdate = (payment: Payment) => {
      options.onUpdate?.(payment);
      if (isWaiting(payment)) return;
      progress.endedCount++;
      progress.finalCount += Number(payment.state === 'final');
      options.onProgress?.({ ...progress });
    };
    const scope = createDeadline(Infinity, options.signal);
    let nextIndex = 0;
    const sendGroups = async () => {
      while (nextIndex < allTerms.length && !scope.signal.aborted) {
        const firstIndex = nextIndex;
        const group = allTerms.slice(firstIndex, (nextIndex += BATCH_GROUP_LENGTH));
        const results = await runWithDeadline({ ...options, signal: scope.signal }, (signal) => this.sendPayments(group, signal, reportUpdate));
        payments.splice(firstIndex, results.length, ...results);
        if (results.some(isWaiting)) scope.cancel();
      }
    };
    const workers = [sendGroups(), sendGroups()];
    // A failure stops the other worker, which must not outlive the call.
    await Promise.all(workers).finally(scope.cancel).finally(() => Promise.all(workers.map((worker) => worker.catch(() => undefined))));
    return payments;
  }

  /** Resumes every open and queued payment. An app calls it at start, and when the device comes online. */
  async resumePayments(options: WaitOptions = {}): Promise<Payment[]> {
    this.client.verifier.checkConflict();
    const { openPayments, queuedPayments } = await this.store.readState();
    const keys = [...openPayments, ...queuedPayments].map(({ idempotencyKey }) => idempotencyKey).filter((key) => !key.startsWith(GAP_KEY_PREFIX));
    return runWithDeadline(options, (signal) => this.deliverPayments(new PaymentTracker(this.client, this.store, keys, options.onUpdate), signal));
  }

  /** Returns the stored state of a payment, without a request. */
  async getPayment(idempotencyKey: string): Promise<Payment | undefined> {
    this.client.verifier.checkConflict();
    const [record] = await this.store.findPayments([idempotencyKey]);
    return record && describePayment(this.client, record);
  }

  /** Removes a `queued` payment. It returns false if the payment is in any other state, which only a proof can end. */
  cancelPayment(idempotencyKey: string): Promise<boolean> {
    return this.store.dequeuePayment(idempotencyKey);
  }

  /** Deletes a payment that has an outcome, which frees its storage. Its key can then pay again. */
  forgetPayment(idempotencyKey: string): Promise<void> {
    return this.store.removePayment(idempotencyKey);
  }

  private async sendPayments(payments: PaymentTerms[], signal: AbortSignal, onUpdate: WaitOptions['onUpdate']): Promise<Payment[]> {
    const termsByKey = new Map(payments.map((terms) => [terms.idempotencyKey, terms]));
    // Another device's transfer may close a payment at any time, so each update is compared with the request.
    const tracker = new PaymentTracker(this.client, this.store, [...termsByKey.keys()], (payment) => {
      const terms = termsByKey.get(payment.idempotencyKey);
      if (terms) requireSameTerms(payment, terms);
      onUpdate?.(payment);
    });
    this.sendingCallCount++;
    try {
      const isOnline = await this.checkPaymentsIfOnline(payments, tracker, signal);
      await this.store.addPayments(payments, 'new', isOnline ? this.signer.signPayment : undefined);
    } finally {
      this.sendingCallCount--;
    }
    const results = new Map((await this.deliverPayments(tracker, signal)).map((payment) => [payment.idempotencyKey, payment]));
    return payments.map((terms) => results.get(terms.idempotencyKey) ?? describeUnsigned(terms, 'unsent', 'the payment was cancelled'));
  }

  private async checkPaymentsIfOnline(payments: PaymentTerms[], tracker: PaymentTracker, signal: AbortSignal): Promise<boolean> {
    try {
      await this.signer.checkPayments(payments, signal);
      return true;
    } catch (error) {
      // A refused payment must not wait in the queue until the account is funded.
      if (isRefusal(error)) for (const { idempotencyKey } of payments) await this.store.dequeuePayment(idempotencyKey);
      tracker.progress.detail = describeError(error);
      if (hasErrorCode(error, 'unavailable', 'stale')) return false;
      throw error;
    }
  }

  private async signQueuedPayments(tracker: PaymentTracker, signal: AbortSignal): Promise<void> {
    const queuedPayments = (await this.store.readState()).queuedPayments.filter(({ idempotencyKey }) => tracker.pendingKeys.has(idempotencyKey));
    if (queuedPayments.length > 0) this.signer.invalidateAccount();
    for (const terms of queuedPayments) {
      try {
        if (signal.aborted || !(await this.checkPaymentsIfOnline([terms], tracker, signal))) return;
        await this.store.addPayments([terms], 'queue', this.signer.signPayment);
      } catch (error) {
        if (!isRefusal(error)) throw error;
        await tracker.updatePayments();
      }
    }
  }

  private async deliverPayments(tracker: PaymentTracker, signal: AbortSignal): Promise<Payment[]> {
    const backoff = new Backoff();
    await tracker.updatePayments();
    do {
      await this.signQueuedPayments(tracker, signal);
      await new Delivery(this.context, tracker, signal).run(submitToProducers, watchChain);
    } while (tracker.pendingKeys.size > 0 && (await backoff.waitForRetry(signal)));
    return tracker.listPayments();
  }
}
