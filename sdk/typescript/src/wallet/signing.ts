import { isEndpointFault } from '../client/endpoint.ts';
import { FailoverError } from '../client/failover.ts';
import type { LightClient } from '../client/light-client.ts';
import { sleep } from '../client/timers.ts';
import { hasErrorCode, requireCondition } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import { computeTransferId, deriveAddress } from '../protocol/hashes.ts';
import type { VerifiedAccount } from '../protocol/receipt.ts';
import { deriveReference, joinMemo, splitMemo } from '../protocol/reference.ts';
import { isBuiltInSigner, signTransfer, verifyTransfer, type Signer } from '../protocol/transfer.ts';
import { searchHistory } from './history-search.ts';
import { readAccountThroughCheckers } from './inclusion.ts';
import { addNonce, findMissingNonce, hasNonce, type NonceSet } from './nonce-set.ts';
import type { PaymentStore } from './payment-store.ts';
import { isSigned } from './payment.ts';
import { needsTransfer, type PaymentRecord, type PaymentTerms } from './records.ts';
import { hasUnconfirmedFee, requireSameTerms, requireSignableTerms } from './request.ts';

/** How long a verified account is reused, which saves a round trip and a certificate. */
const MAX_ACCOUNT_AGE_MS = 120_000;

/** The most open payments whose receipts are requested by ID after a failed search of the history. */
const MAX_RECEIPT_LOOKUP_COUNT = 16;

interface SigningOptions {
  client: LightClient;
  store: PaymentStore;
  signer: Signer;
  expiryBlocks: number;
  isKeyUnused: boolean;
  isOnlyDevice: boolean;
  maxFee: bigint;
  /** Reports whether a call is delivering the payment. */
  isActive: (idempotencyKey: string) => boolean;
}

/** Turns terms into stored transfers, once the account shows that they are funded and not yet paid. */
export class PaymentSigner {
  readonly address: Address;
  lastAccount: VerifiedAccount | undefined;
  /** Every producer denied the last read of the account, which only censors do. */
  isReadDenied = false;
  private readonly options: SigningOptions;
  /** The last balance, less what has been signed since. A larger payment reads the account again. */
  unspentBalance = 0n;
  /** The last check of payments made no read. */
  private hasCachedNonce = false;
  /** The latest number at the last read. */
  private head: { number: bigint; monotonicMs: number; wallClockMs: number } | undefined;
  private accountRequest: Promise<VerifiedAccount | undefined> | undefined;

  constructor(options: SigningOptions) {
    this.address = deriveAddress(options.signer.publicKey);
    this.options = options;
  }

  /** Returns the latest number if the chain has kept its pace since a recent read, or undefined without one. */
  estimateNumber(): bigint | undefined {
    const { chain, latestHeader } = this.options.client;
    if (!this.head || this.getHeadAgeMs() > 2 * MAX_ACCOUNT_AGE_MS) return undefined;
    const number = this.head.number + BigInt(Math.floor(this.getHeadAgeMs() / chain.parameters.blockIntervalMs));
    return number > latestHeader.number ? number : latestHeader.number;
  }

  async readAccount(signal?: AbortSignal): Promise<VerifiedAccount> {
    const account = await this.options.client.getAccount(this.address, { signal });
    this.isReadDenied = false;
    return this.saveAccount(account);
  }

  /** Makes the next payment read the account. */
  invalidateAccount(): void {
    this.unspentBalance = 0n;
  }

  /** Throws unless each of `payments` has a transfer with the same terms, here or on the chain, or all the others can be signed. */
  async checkPayments(payments: PaymentTerms[], signal: AbortSignal, getExtraFee?: (paymentCount: number) => bigint): Promise<void> {
    const { chain } = this.options.client;
    const computeCost = (selected: PaymentTerms[]) => selected.reduce((sum, { amount, fee }) => sum + amount + fee, getExtraFee?.(selected.length) ?? 0n);
    let unsigned = await this.selectUnsigned(payments);
    if (unsigned.length === 0) return;
    for (const terms of unsigned) requireSignableTerms(chain, terms);
    const needsBalance = unsigned.some((terms) => hasUnconfirmedFee(chain, terms));
    // A transfer with an outdated nonce cannot execute, and none is signed behind it.
    const isCacheSufficient = !needsBalance && !unsigned.some(({ allowRetry }) => allowRetry) && this.getHeadAgeMs() <= MAX_ACCOUNT_AGE_MS && this.unspentBalance >= computeCost(unsigned);
    const account = isCacheSufficient ? this.lastAccount : await this.waitForAccount(signal);
    await this.importOtherTransfers(unsigned, signal);
    this.hasCachedNonce = isCacheSufficient;
    // Another device, or a concurrent call, may have paid and so spent the funds.
    unsigned = await this.selectUnsigned(unsigned);
    requireCondition(account ?? !needsBalance, 'excessive_fee', 'no producer proves that the balance covers the fee, which a failed transfer burns: set allowHighFee to pay it');
    requireCondition(!account || account.balance >= computeCost(unsigned), 'insufficient_funds', `the balance ${account?.balance ?? 0} is less than the amount and fee, ${computeCost(unsigned)}`);
    this.raiseToGoingFee(unsigned.filter(({ needsGoingFee }) => needsGoingFee), this.unspentBalance - computeCost(unsigned));
  }

  /** Returns the expiry of a transfer that stays valid for `blockCount` blocks. */
  computeExpiry(blockCount = this.options.expiryBlocks): bigint {
    return (this.estimateNumber() ?? this.options.client.latestHeader.number) + BigInt(blockCount);
  }

  readonly signPayment = async ({ idempotencyKey, recipient, amount, fee, memo, firstNonce = 0n, expiry = this.computeExpiry() }: PaymentTerms, nonce: bigint): Promise<PaymentRecord> => {
    const { client: { chain }, signer } = this.options;
    const fields = { recipient, amount, fee, nonce, expiry, memo: joinMemo(memo, deriveReference(signer.publicKey, idempotencyKey)) };
    const transfer = await signTransfer(chain.id, signer, fields);
    // An invalid signature from an external signer would reserve the nonce for good.
    if (!isBuiltInSigner(signer)) verifyTransfer(chain, transfer);
    this.unspentBalance -= amount + fee;
    return { idempotencyKey, chainId: chain.id, transfer, deadline: undefined, outcome: undefined, firstNonce, isReceived: false, hasCachedNonce: this.hasCachedNonce };
  };

  /** Raises the fees of `payments` to the newest hint, as far as `maxFee` and `spareBalance` allow. */
  raiseToGoingFee(payments: PaymentTerms[], spareBalance: bigint): void {
    const { client, maxFee } = this.options;
    const goingFee = client.producers.map((endpoint) => endpoint.goingFee).sort((left, right) => right.timeMs - left.timeMs)[0]?.value ?? 0n;
    for (const terms of payments) {
      const fee = [goingFee, maxFee, terms.fee + spareBalance / BigInt(payments.length)].reduce((left, right) => (left < right ? left : right));
      if (fee > terms.fee) Object.assign(terms, { fee, allowHighFee: true });
      terms.needsGoingFee = false;
    }
  }

  private async selectUnsigned(payments: PaymentTerms[]): Promise<PaymentTerms[]> {
    const storedPayments = await this.options.store.findPayments(payments.map(({ idempotencyKey }) => idempotencyKey));
    return payments.filter((terms, index) => {
      const stored = storedPayments[index];
      if (stored) requireSameTerms(isSigned(stored) ? { ...stored.transfer, ...splitMemo(stored.transfer.memo) } : stored, terms);
      // If an open payment ended after this check, its retry would be signed unchecked.
      if (isSigned(stored) && !stored.outcome) terms.allowRetry = false;
      return !isSigned(stored) || needsTransfer(terms, stored);
    });
  }

  /** Records the final transfers that may have paid `payments`, but for those that a delivery is resolving, or throws `incomplete_history`. */
  private async importOtherTransfers(payments: PaymentTerms[], signal: AbortSignal): Promise<void> {
    const { client, store, isActive, isOnlyDevice } = this.options;
    const { accountNonce = 0n, knownNonces, openPayments } = await store.readState();
    const firstNonce = payments.reduce((min, terms) => ((terms.firstNonce ?? min) < min ? (terms.firstNonce ?? min) : min), accountNonce);
    const addNonces = (set: NonceSet, records: PaymentRecord[]) => records.map(({ transfer }) => transfer.nonce).reduce(addNonce, set);
    const excludedNonces = addNonces(knownNonces, openPayments.filter(({ idempotencyKey }) => isActive(idempotencyKey)));
    try {
      await searchHistory(client, store, this.address, excludedNonces, firstNonce, accountNonce, signal);
    } catch (error) {
      if (!isEndpointFault(error)) throw error;
      // Under censorship, only a checker has the receipt of a payment that an earlier call left open.
      const usedPayments = openPayments.filter(({ transfer: { nonce } }) => nonce >= firstNonce && nonce < accountNonce && !hasNonce(excludedNonces, nonce));
      await Promise.all(usedPayments.slice(0, isOnlyDevice ? 0 : MAX_RECEIPT_LOOKUP_COUNT).map((record) => this.importReceipt(record, signal)));
      requireCondition(!signal.aborted, 'unavailable', 'the wait ended before the history was read, and nothing was signed');
      const ownPayments = openPayments.filter(({ idempotencyKey }) => isOnlyDevice || isActive(idempotencyKey));
      const isComplete = findMissingNonce(addNonces((await store.readState()).knownNonces, ownPayments), firstNonce) >= accountNonce;
      requireCondition(isComplete, 'incomplete_history', `another device or a lost storage may have paid this idempotencyKey, so nothing was signed. If none has, set isNewKey, without allowRetry. Cause: ${error.message}`);
    }
  }

  private async importReceipt({ chainId, transfer }: PaymentRecord, signal: AbortSignal): Promise<void> {
    const { client, store } = this.options;
    const receipt = await client.getReceipt(computeTransferId(chainId, transfer), signal).catch((error: unknown) => {
      if (!isEndpointFault(error)) throw error;
    });
    await store.saveReceipts(receipt ? [receipt] : []);
  }

  private async waitForAccount(signal: AbortSignal): Promise<VerifiedAccount | undefined> {
    // Concurrent calls share the request, so one call's signal does not abort it.
    this.accountRequest ??= this.refreshAccount().finally(() => (this.accountRequest = undefined));
    const account = await Promise.race([this.accountRequest, sleep(Infinity, signal).then(() => undefined)]);
    requireCondition(!signal.aborted, 'unavailable', 'the wait ended before the account was read, and nothing was signed');
    return account;
  }

  /** A censor may refuse reads too. Then the stored nonce serves, and the latest block sets the expiry. */
  private async refreshAccount(): Promise<VerifiedAccount | undefined> {
    const { client, store, signer, isKeyUnused } = this.options;
    try {
      return await this.readAccount();
    } catch (error) {
      if (!hasErrorCode(error, 'unavailable', 'stale', 'wrong_chain')) throw error;
      this.invalidateAccount();
      this.setHead((await client.getLatestBlock()).header.number);
      this.isReadDenied = error instanceof FailoverError && error.isDenied;
      if (isKeyUnused || (await store.readState()).accountNonce !== undefined) return undefined;
      // A list request would only add load to a chain that finalizes nothing.
      if ((await client.getNetworkState()) !== 'live') throw error;
      return this.saveAccount(await readAccountThroughCheckers(client, signer));
    }
  }

  private async saveAccount(value: VerifiedAccount): Promise<VerifiedAccount> {
    await this.options.store.saveAccount(value);
    this.lastAccount = value;
    this.unspentBalance = value.balance;
    this.setHead(value.block.header.number);
    return value;
  }

  private setHead(number: bigint): void {
    this.head = { number, monotonicMs: performance.now(), wallClockMs: Date.now() };
  }

  /** Monotonic time may stop while a phone sleeps. */
  private getHeadAgeMs(): number {
    return this.head ? Math.max(performance.now() - this.head.monotonicMs, Date.now() - this.head.wallClockMs) : Infinity;
  }
}
