// Delivers one stored transfer. Three loops run side by side, so that an endpoint which never answers delays only its own.
// Each resends the same signed bytes, which can execute at most once.
import { encodeBase64, type Hex } from '../bytes.ts';
import { decodeTransactionList, verifyReceipt } from '../client/answers.ts';
import { EndpointError, isEndpointFault, type Endpoint } from '../client/endpoint.ts';
import type { EndpointPool } from '../client/failover.ts';
import type { LightClient } from '../client/light-client.ts';
import { createDeadline, sleep, waitForAbort, type Deadline } from '../client/timers.ts';
import { encode } from '../protocol/codec.ts';
import { computeTransferId, deriveAddress } from '../protocol/hashes.ts';
import type { VerifiedAccount } from '../protocol/receipt.ts';
import { Transfer } from '../protocol/structures.ts';
import { computeWaitMs, LIST_WAIT_BLOCK_COUNT, requestInclusionList, waitForListedReceipt } from './inclusion.ts';
import { deriveAccountOutcome, deriveReceiptOutcome, findNonceOutcome } from './outcome.ts';
import type { Outcome, PaymentRecord, PaymentStore } from './payment-store.ts';

const MAX_BACKOFF_MS = 4000;

/** What is known of a payment at one moment. */
export interface Progress {
  record: PaymentRecord;
  isHalted?: boolean;
  /** The nonce is used, and the search for its transfer has ended. The record stays open, so that a later call searches again. */
  isUnresolved?: boolean;
  /** The last obstacle. It may quote a server. */
  detail?: string;
}

/** The options of a Delivery. */
export interface DeliveryOptions {
  client: LightClient;
  store: PaymentStore;
  /** The sender's account, which gives the transfer priority when lists are full. */
  funds: VerifiedAccount | undefined;
  censorshipTimeoutMs: number;
  onProgress: (progress: Progress) => void;
}

/** One attempt to bring an open payment to its outcome. */
export class Delivery {
  private readonly options: DeliveryOptions;
  private readonly progress: Progress;
  private readonly id: Hex;
  private readonly transaction: string;
  /** How long one producer gets to produce a receipt. */
  private readonly attemptMs: number;
  private readonly scope: Deadline;
  private outcome: Outcome | undefined;
  private failure: { error: unknown } | undefined;
  private isNonceSuspect = false;
  /** When the nonce was first proven used. */
  private searchStartMs: number | undefined;

  constructor(options: DeliveryOptions, record: PaymentRecord, signal: AbortSignal) {
    this.options = options;
    this.progress = { record };
    this.id = computeTransferId(record.chainId, record.transfer);
    this.transaction = encodeBase64(encode(Transfer, record.transfer));
    this.attemptMs = computeWaitMs(options.client, 3);
    this.scope = createDeadline(Infinity, signal);
  }

  /** Resolves when the outcome is stored, the payment is unresolved or the signal aborts. It rejects on a conflict or a storage failure. */
  async run(): Promise<Progress> {
    const { client, store } = this.options;
    const isCurrentChain = this.progress.record.chainId === client.chain.id;
    const loops = isCurrentChain ? [this.runProducerLoop(), this.runCheckerLoop(), this.runMonitorLoop()] : [this.attempt(() => this.checkAccount()).then(this.scope.cancel)];
    await Promise.all([...loops, waitForAbort(this.scope.signal)]);
    if (this.failure) throw this.failure.error;
    return this.outcome ? { record: await store.closePayment(this.progress.record, this.outcome) } : this.progress;
  }

  private isRunning(): boolean {
    return !this.scope.signal.aborted;
  }

  private finishIfProven(outcome: Outcome | undefined): void {
    this.outcome ??= outcome;
    if (outcome) this.scope.cancel();
  }

  /** Runs `step` and returns the delay that the server asked for. Only an error that is not an endpoint's fault ends the delivery. */
  private async attempt(step: () => Promise<void>): Promise<number> {
    try {
      await step();
    } catch (error) {
      if (!isEndpointFault(error)) {
        this.failure ??= { error };
        this.scope.cancel();
      } else if (this.isRunning()) {
        this.progress.detail = error.message;
        if (error instanceof EndpointError) {
          this.isNonceSuspect ||= error.serverCode === 'nonce_used' || error.serverCode === 'pruned';
          return error.retryAfterMs;
        }
      }
    }
    return 0;
  }

  /** Runs `step` on one endpoint after another. After a round of all endpoints it backs off, so that resends cannot multiply an overload. */
  private async rotateEndpoints(pool: EndpointPool, hedgeDelayMs: number, step: (endpoint: Endpoint) => Promise<void>): Promise<void> {
    for (let backoffMs = 250; this.isRunning(); backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      let delayMs = backoffMs;
      for (const endpoint of pool.listEndpoints()) {
        // A slow request stays open while the next endpoint is tried.
        const hedge = createDeadline(hedgeDelayMs, this.scope.signal);
        delayMs = Math.max(delayMs, (await Promise.race([this.attempt(() => step(endpoint)), waitForAbort(hedge.signal)])) ?? 0);
        hedge.cancel();
        if (!this.isRunning()) return;
        pool.demoteEndpoint(endpoint);
      }
      await sleep(delayMs * (1 + Math.random() / 2), this.scope.signal);
    }
  }

  private runProducerLoop(): Promise<void> {
    const { client } = this.options;
    return this.rotateEndpoints(client.producers, this.attemptMs, async (endpoint) => {
      const request = { body: { transaction: this.transaction }, signal: this.scope.signal, extraTimeoutMs: this.attemptMs };
      const [receipt] = decodeTransactionList(await endpoint.requestJson(`/v1/transactions?wait=final&timeout=${this.attemptMs}ms`, request), 1);
      if (receipt) this.finishIfProven(deriveReceiptOutcome(this.progress.record, await verifyReceipt(client.verifier, receipt)));
    });
  }

  private async runCheckerLoop(): Promise<void> {
    const { client, funds, censorshipTimeoutMs } = this.options;
    const { signal } = this.scope;
    await sleep(censorshipTimeoutMs, signal);
    await this.rotateEndpoints(client.checkers, 2 * computeWaitMs(client, LIST_WAIT_BLOCK_COUNT), async (checker) => {
      const { deadline } = await requestInclusionList(client, checker, this.progress.record.transfer, funds, signal);
      if (deadline > (this.progress.record.deadline ?? 0n)) await this.setDeadline(deadline);
      const receipt = await waitForListedReceipt(client, checker, this.id, signal);
      this.finishIfProven(deriveReceiptOutcome(this.progress.record, receipt));
      if (receipt?.result === 'skipped') {
        this.isNonceSuspect = true;
        if (receipt.block.header.number === this.progress.record.deadline) await this.setDeadline(undefined);
      }
    });
  }

  private async setDeadline(deadline: bigint | undefined): Promise<void> {
    if (!this.isRunning()) return;
    this.progress.record = { ...this.progress.record, deadline };
    await this.options.store.updatePayment(this.progress.record);
    this.options.onProgress(this.progress);
  }

  private async runMonitorLoop(): Promise<void> {
    const { client, onProgress } = this.options;
    const { signal } = this.scope;
    for (;;) {
      await sleep(this.attemptMs, signal);
      if (!this.isRunning()) return;
      await this.attempt(async () => {
        const isHalted = (await client.getNetworkState(signal)) === 'halted';
        if (this.isRunning() && isHalted !== Boolean(this.progress.isHalted)) {
          this.progress.isHalted = isHalted;
          onProgress(this.progress);
        }
        if (this.isNonceSuspect || this.searchStartMs !== undefined || client.latestHeader.number >= this.progress.record.transfer.expiry) await this.checkAccount();
      });
    }
  }

  private async checkAccount(): Promise<void> {
    const { client, store } = this.options;
    const { record } = this.progress;
    const { senderKey, nonce, expiry } = record.transfer;
    const { signal } = this.scope;
    const isCurrentChain = record.chainId === client.chain.id;
    this.isNonceSuspect = false;
    // Nonces only rise, so an old state is safe here. A checker has no other.
    const sender = await client.getAccount(deriveAddress(senderKey), { minNumber: isCurrentChain && client.latestHeader.number >= expiry ? expiry : 0n, signal });
    await store.saveAccountNonce(sender.nonce);
    this.finishIfProven(await deriveAccountOutcome(client, record, sender));
    if (sender.nonce <= nonce) return;
    this.progress.detail = `nonce ${nonce} is used, and no endpoint has shown by which transfer`;
    this.searchStartMs ??= Date.now();
    if (isCurrentChain) await this.attempt(async () => this.finishIfProven(await findNonceOutcome(client, record, signal)));
    if (this.isRunning() && (!isCurrentChain || Date.now() - this.searchStartMs >= client.haltTimeoutMs)) {
      this.progress.isUnresolved = true;
      this.scope.cancel();
    }
  }
}
