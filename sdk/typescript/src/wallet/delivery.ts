// The state that the loops of one delivery share. Each loop resends the same signed bytes, which can execute at most once.
import { EndpointError, isEndpointFault } from '../client/endpoint.ts';
import type { LightClient } from '../client/light-client.ts';
import { createDeadline, type Deadline } from '../client/timers.ts';
import type { BucketchainError } from '../errors.ts';
import type { VerifiedInclusionList } from '../protocol/lists.ts';
import { OpenRequests } from './open-requests.ts';
import type { PaymentStore } from './payment-store.ts';
import type { PaymentRecord } from './records.ts';
import type { PaymentSigner } from './signing.ts';
import type { PaymentTracker } from './tracker.ts';

/** What the deliveries of one wallet share. */
export interface WalletContext {
  client: LightClient;
  store: PaymentStore;
  signer: PaymentSigner;
  /** The running delivery of each payment, by idempotency key. */
  deliveries: Map<string, Delivery>;
  censorshipTimeoutMs: number | undefined;
}

/** One attempt to bring the open payments of a tracker to their outcomes. */
export class Delivery {
  readonly context: WalletContext;
  readonly tracker: PaymentTracker;
  readonly requests = new OpenRequests();
  /** The tracker's open payments, and those that they or its queued ones wait for and no other delivery has. In nonce order. */
  records: PaymentRecord[] = [];
  /** The delivery has had records. */
  hasStarted = false;
  /** An answer suggests that a nonce is used. */
  isNonceSuspect = false;
  /** The first list whose deadline has not been checked. */
  uncheckedList: VerifiedInclusionList | undefined;
  private readonly scope: Deadline;
  private readonly endController = new AbortController();
  private failure: { error: unknown } | undefined;

  constructor(context: WalletContext, tracker: PaymentTracker, signal: AbortSignal) {
    this.context = context;
    this.tracker = tracker;
    this.scope = createDeadline(Infinity, signal);
  }

  /** Aborts when the loops must return. */
  get signal(): AbortSignal {
    return this.scope.signal;
  }

  /** Aborts when the loops have returned and the records are released. */
  get endSignal(): AbortSignal {
    return this.endController.signal;
  }

  /** Runs `loops` side by side until no payment is open or the signal aborts. It rejects on a conflict or a storage failure. */
  async run(...loops: ((delivery: Delivery) => Promise<void>)[]): Promise<void> {
    try {
      await this.refreshRecords();
      this.hasStarted = this.isRunning();
      if (this.hasStarted) await Promise.all(loops.map((runLoop) => runLoop(this)));
    } finally {
      this.scope.cancel();
      this.setRecords([]);
      this.endController.abort();
    }
    if (this.failure) throw this.failure.error;
    await this.tracker.updatePayments();
  }

  isRunning(): boolean {
    return !this.signal.aborted;
  }

  /** Returns the records that are signed for the client's chain. */
  listCurrentRecords(): PaymentRecord[] {
    return this.records.filter(({ chainId }) => chainId === this.context.client.chain.id);
  }

  /** Runs `step`, reports what it changed, and returns its error if that is an endpoint's fault. Any other error ends the delivery. */
  async attemptStep(step: () => Promise<void>): Promise<BucketchainError | undefined> {
    let fault: BucketchainError | undefined;
    try {
      await step().catch((error: unknown) => {
        if (!isEndpointFault(error)) throw error;
        fault = error;
        if (this.isRunning()) this.tracker.progress.detail = error.message;
        this.isNonceSuspect ||= error instanceof EndpointError && (error.serverCode === 'nonce_used' || error.serverCode === 'pruned');
      });
      if (this.isRunning()) await this.refreshRecords();
    } catch (error) {
      this.failure ??= { error };
      this.scope.cancel();
    }
    return fault;
  }

  /** A transfer cannot execute before those with lower nonces, which an earlier call may have left, and which may expire. */
  private async refreshRecords(): Promise<void> {
    const { store, signer, deliveries } = this.context;
    const { pendingKeys } = this.tracker;
    await this.tracker.updatePayments();
    const openPayments = pendingKeys.size > 0 ? await store.fillNonceGaps(signer.signPayments.bind(signer, this.signal)) : [];
    const isPending = this.tracker.createPendingFilter();
    const maxNonce = openPayments.filter(isPending).reduce((max, { transfer }) => (transfer.nonce > max ? transfer.nonce : max), -1n);
    // A queued payment waits for every open one that can still execute.
    const blockingNonce = this.tracker.hasQueuedPayment() ? ((await store.readState()).accountNonce ?? 0n) : undefined;
    const isAwaited = (nonce: bigint) => nonce < maxNonce || (blockingNonce !== undefined && nonce >= blockingNonce);
    const records = openPayments.filter(({ idempotencyKey, transfer }) => isPending({ idempotencyKey }) || (isAwaited(transfer.nonce) && (deliveries.get(idempotencyKey) ?? this) === this));
    if (records.length === 0) this.scope.cancel();
    if (this.isRunning()) this.setRecords(records);
  }

  private setRecords(records: PaymentRecord[]): void {
    const { deliveries } = this.context;
    for (const { idempotencyKey } of this.records) if (deliveries.get(idempotencyKey) === this) deliveries.delete(idempotencyKey);
    for (const { idempotencyKey } of records) deliveries.set(idempotencyKey, this);
    this.records = records.sort((left, right) => Number(left.transfer.nonce - right.transfer.nonce));
  }
}
