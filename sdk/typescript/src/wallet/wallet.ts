import type { Hex } from '../bytes.ts';
import type { LightClient } from '../client/light-client.ts';
import { createDeadline, sleep, waitForAbort } from '../client/timers.ts';
import { hasErrorCode, requireCondition } from '../errors.ts';
import { deriveAddress } from '../protocol/hashes.ts';
import type { VerifiedAccount } from '../protocol/receipt.ts';
import type { Transfer } from '../protocol/structures.ts';
import { signTransfer, verifyTransfer, type Signer } from '../protocol/transfer.ts';
import { Delivery, type Progress } from './delivery.ts';
import { computeWaitMs, readAccountThroughCheckers } from './inclusion.ts';
import { deriveAccountOutcome } from './outcome.ts';
import { GAP_KEY_PREFIX, PaymentStore, type PaymentRecord } from './payment-store.ts';
import { describePayment, parseRequest, requireSameTerms, type Payment, type PaymentRequest, type PaymentTerms } from './payment.ts';

/** How long `send` reuses a verified account, which saves a round trip and a certificate. */
const MAX_ACCOUNT_AGE_MS = 10_000;

/** The options of a Wallet. */
export interface WalletOptions {
  /** How many blocks a transfer stays valid. Default: 2 minutes of blocks, at least 20. */
  expiryBlocks?: number;
  /** How long producers alone get before the transfer also goes to checkers. A failed account read skips it. Default: one block interval plus 500 ms. */
  censorshipTimeoutMs?: number;
  /** Says that the key has never paid. If producers refuse its first read, that saves the 5 blocks of a read through checkers. */
  isKeyUnused?: boolean;
}

/** How long to wait for an outcome. Ending the wait does not cancel the payment. */
export interface WaitOptions {
  /** Default 30,000. */
  timeoutMs?: number;
  signal?: AbortSignal;
  /** Receives the payment once it is stored, and then on each change. */
  onUpdate?: (payment: Payment) => void;
}

function runWithDeadline<T>({ timeoutMs = 30_000, signal }: WaitOptions, operation: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const deadline = createDeadline(timeoutMs, signal);
  return operation(deadline.signal).finally(deadline.cancel);
}

/** Sends payments from one account. It keeps them in the client's storage, and never stores the key. */
export class Wallet {
  readonly address: Hex;
  private readonly client: LightClient;
  private readonly signer: Signer;
  private readonly store: PaymentStore;
  private readonly expiryBlocks: number;
  private readonly censorshipTimeoutMs: number;
  private readonly isKeyUnused: boolean;
  /** The idempotency keys that some call is delivering. */
  private readonly activeKeys = new Set<string>();
  /** The idempotency keys of payments that were signed after a failed account read, until their delivery starts. */
  private readonly failedReadKeys = new Set<string>();
  private account: { value: VerifiedAccount; timeMs: number } | undefined;
  private accountRequest: Promise<VerifiedAccount | undefined> | undefined;

  constructor(client: LightClient, signer: Signer, options: WalletOptions = {}) {
    const { blockIntervalMs } = client.chain.parameters;
    this.address = deriveAddress(signer.publicKey);
    this.client = client;
    this.signer = signer;
    this.store = new PaymentStore(client.storage, client.storagePrefix, this.address);
    this.expiryBlocks = options.expiryBlocks ?? Math.max(Math.ceil(120_000 / blockIntervalMs), 20);
    this.censorshipTimeoutMs = options.censorshipTimeoutMs ?? blockIntervalMs + 500;
    this.isKeyUnused = options.isKeyUnused ?? false;
    requireCondition(Number.isSafeInteger(this.expiryBlocks) && this.expiryBlocks >= 1, 'invalid_argument', `expiryBlocks must be a positive integer, got ${this.expiryBlocks}`);
  }

  /** Returns the verified balance and nonce, and closes the payments that they prove expired. */
  async getAccount(signal?: AbortSignal): Promise<VerifiedAccount> {
    return this.saveAccount(await this.client.getAccount(this.address, { signal }));
  }

  /**
   * Pays once for each idempotency key, and resolves with the payment's state when it has an outcome or the wait ends.
   * After any other state or any error, call it again with the same key: it resends the stored transfer.
   */
  async send(request: PaymentRequest, options: WaitOptions = {}): Promise<Payment> {
    const { idempotencyKey } = request;
    const terms = parseRequest(this.client.chain, request);
    this.client.verifier.checkConflict();
    return runWithDeadline(options, async (signal) => {
      const record = (await this.store.findPayment(idempotencyKey)) ?? (await this.openPayment(idempotencyKey, terms, signal));
      requireSameTerms(idempotencyKey, record.transfer, terms);
      return this.waitForOutcome(record, signal, options.onUpdate);
    });
  }

  /** Resumes every open payment. An app calls it at start. */
  async resumePayments(options: WaitOptions = {}): Promise<Payment[]> {
    this.client.verifier.checkConflict();
    const records = await this.store.listOpenPayments();
    return runWithDeadline(options, (signal) => Promise.all(records.map((record) => this.waitForOutcome(record, signal, options.onUpdate))));
  }

  /** Returns the stored state of a payment, without a request. */
  async getPayment(idempotencyKey: string): Promise<Payment | undefined> {
    this.client.verifier.checkConflict();
    const record = await this.store.findPayment(idempotencyKey);
    return record && this.addReceipt({ record });
  }

  /** Deletes a payment that has an outcome, which frees its storage. Its key can then pay again. */
  forgetPayment(idempotencyKey: string): Promise<void> {
    return this.store.removePayment(idempotencyKey);
  }

  private async saveAccount(value: VerifiedAccount): Promise<VerifiedAccount> {
    await this.store.saveAccountNonce(value.nonce);
    for (const record of await this.store.listOpenPayments()) {
      const outcome = await deriveAccountOutcome(this.client, record, value);
      if (outcome) await this.store.closePayment(record, outcome);
    }
    this.account = { value, timeMs: Date.now() };
    return value;
  }

  private async openPayment(idempotencyKey: string, terms: PaymentTerms, signal: AbortSignal): Promise<PaymentRecord> {
    const { chain } = this.client;
    const cost = terms.amount + terms.fee;
    const maxAgeMs = Math.min(MAX_ACCOUNT_AGE_MS, (this.expiryBlocks * chain.parameters.blockIntervalMs) / 4);
    if (!this.account || Math.abs(Date.now() - this.account.timeMs) > maxAgeMs || this.account.value.balance < cost) {
      // Concurrent calls share the request, so one call's signal does not abort it.
      this.accountRequest ??= this.refreshAccount().finally(() => (this.accountRequest = undefined));
      const account = await Promise.race([this.accountRequest, waitForAbort(signal).then(() => undefined)]);
      requireCondition(!signal.aborted, 'unavailable', 'the wait ended before the account was read, and nothing was signed');
      // A concurrent call with the same key may have spent the funds.
      const existing = await this.store.findPayment(idempotencyKey);
      if (existing) return existing;
      if (!account) this.failedReadKeys.add(idempotencyKey);
      requireCondition(!account || account.balance >= cost, 'insufficient_funds', `the balance ${account?.balance ?? 0} is less than the amount and fee, ${cost}`);
    }
    return this.store.openPayment(idempotencyKey, chain.id, (nonce) => this.signTerms(terms, nonce));
  }

  private async signTerms(terms: PaymentTerms, nonce: bigint): Promise<Transfer> {
    const { chain, latestHeader } = this.client;
    const transfer = await signTransfer(chain.id, this.signer, { ...terms, nonce, expiry: latestHeader.number + BigInt(this.expiryBlocks) });
    // An invalid signature from an external signer would reserve the nonce until the expiry.
    verifyTransfer(chain, transfer);
    return transfer;
  }

  /** A censor may refuse reads too. Then the stored nonce serves, and the latest block sets the expiry. */
  private async refreshAccount(): Promise<VerifiedAccount | undefined> {
    try {
      return await this.getAccount();
    } catch (error) {
      if (!hasErrorCode(error, 'unavailable', 'stale')) throw error;
      await this.client.getLatestBlock();
      if (this.isKeyUnused || (await this.store.hasAccountNonce())) return undefined;
      return this.saveAccount(await readAccountThroughCheckers(this.client, this.signer));
    }
  }

  private async waitForOutcome(record: PaymentRecord, signal: AbortSignal, onUpdate: WaitOptions['onUpdate']): Promise<Payment> {
    let progress: Progress = { record };
    if (!record.outcome) {
      onUpdate?.(describePayment(progress));
      const deadline = createDeadline(Infinity, signal);
      const delivery = this.deliver(record, deadline.signal, (update) => onUpdate?.(describePayment(update))).finally(deadline.cancel);
      [progress] = await Promise.all([delivery, this.deliverEarlierPayments(record, deadline.signal)]).finally(deadline.cancel);
    }
    const payment = await this.addReceipt(progress);
    if (progress.record.outcome || progress.isUnresolved) onUpdate?.(payment);
    return payment;
  }

  /** A transfer cannot execute before those with lower nonces, which an earlier run of the app may have left, and which may expire. */
  private async deliverEarlierPayments(record: PaymentRecord, signal: AbortSignal): Promise<void> {
    const deliveries = new Map<string, Promise<Progress>>();
    const scope = createDeadline(Infinity, signal);
    try {
      while (!scope.signal.aborted) {
        await this.fillNonceGaps(record);
        for (const other of await this.store.listOpenPayments()) {
          const { idempotencyKey, transfer } = other;
          if (transfer.nonce >= record.transfer.nonce || this.activeKeys.has(idempotencyKey) || deliveries.has(idempotencyKey)) continue;
          const delivery = this.deliver(other, scope.signal, () => undefined);
          // A rejection ends the loop, and is thrown below.
          delivery.catch(scope.cancel);
          deliveries.set(idempotencyKey, delivery);
        }
        await sleep(computeWaitMs(this.client, 1), scope.signal);
      }
    } finally {
      scope.cancel();
    }
    await Promise.all(deliveries.values());
  }

  /** Takes each free nonce below that of `blocked`, if that is an app's payment that can still execute. */
  private async fillNonceGaps(blocked: PaymentRecord): Promise<void> {
    const { chain, latestHeader } = this.client;
    if (blocked.chainId !== chain.id || blocked.transfer.expiry <= latestHeader.number || blocked.idempotencyKey.startsWith(GAP_KEY_PREFIX)) return;
    const terms = { recipient: this.address, amount: 1n, fee: chain.parameters.minFee, memo: new Uint8Array() };
    while (await this.store.fillNonceGap(blocked, (nonce) => this.signTerms(terms, nonce)));
  }

  private async deliver(record: PaymentRecord, signal: AbortSignal, onProgress: (progress: Progress) => void): Promise<Progress> {
    const { client, store } = this;
    const censorshipTimeoutMs = this.failedReadKeys.delete(record.idempotencyKey) ? 0 : this.censorshipTimeoutMs;
    this.activeKeys.add(record.idempotencyKey);
    try {
      return await new Delivery({ client, store, censorshipTimeoutMs, funds: this.account?.value, onProgress }, record, signal).run();
    } finally {
      this.activeKeys.delete(record.idempotencyKey);
    }
  }

  private async addReceipt(progress: Progress): Promise<Payment> {
    const { chainId, outcome } = progress.record;
    const receipt = outcome?.receipt && chainId === this.client.chain.id ? await this.client.verifyReceipt(outcome.receipt) : undefined;
    return { ...describePayment(progress), receipt };
  }
}
