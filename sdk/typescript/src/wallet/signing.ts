import { FailoverError } from '../client/failover.ts';
import type { LightClient } from '../client/light-client.ts';
import { Backoff, sleep, startStopwatch } from '../client/timers.ts';
import { BucketchainError, describeError, getElement, hasErrorCode, requireCondition } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import { countBlocks, getEpoch, getLatestEpoch, lacksAnnouncedEpoch, type Chain } from '../protocol/chain.ts';
import { computeTransferId, deriveAddress } from '../protocol/hashes.ts';
import type { VerifiedAccount } from '../protocol/receipt.ts';
import { joinMemo, splitMemo } from '../protocol/reference.ts';
import type { TransferFields } from '../protocol/structures.ts';
import type { Signer } from '../protocol/transfer.ts';
import { formatAmount } from '../protocol/unit.ts';
import { HistorySearchError, searchHistory } from './history-search.ts';
import { requestReceipt } from './imported-receipts.ts';
import { readAccountThroughCheckers } from './inclusion.ts';
import { InvoiceDeadlines } from './invoice-deadlines.ts';
import { NonceConfirmation } from './nonce-confirmation.ts';
import { addNonce, findMissingNonce, hasNonce, type NonceSet } from './nonce-set.ts';
import type { PaymentStore } from './payment-store.ts';
import { isSigned } from './payment.ts';
import { PreparedNonces } from './prepared-nonces.ts';
import { needsTransfer, type PaymentRecord, type PaymentTerms, type WalletState } from './records.ts';
import { getPlausibleFeeLimit, hasExcessiveFee, hasUnconfirmedFee, requireSameTerms, requireSignableTerms } from './request.ts';
import { MIN_RESERVED_COUNT } from './reservation.ts';
import type { Sponsor } from './sponsor.ts';
import { isOfflineSigner, signDrafts } from './transfer-signing.ts';
import type { WaitingPayments } from './waiting-payments.ts';

/** How long a verified account is reused, which saves a round trip and a certificate. */
const MAX_ACCOUNT_AGE_MS = 120_000;

/** Returns at most half a grace period, so that a higher `min_fee` cannot be announced and apply between two reads. */
function computeMaxAccountAgeMs(chain: Chain): number {
  const durationMs = getLatestEpoch(chain).configuration?.epochDurationMs;
  return durationMs === undefined ? MAX_ACCOUNT_AGE_MS : Math.min(MAX_ACCOUNT_AGE_MS, Math.max(Number(durationMs) / 24, 1000) / 2);
}

/** The most open payments whose receipts are requested by ID after a failed search of the history. */
const MAX_RECEIPT_LOOKUP_COUNT = 16;
const DEFAULT_EXPIRY_MS = 120_000;
const MIN_DEFAULT_EXPIRY_BLOCKS = 20;

/**
 * Which account a check of payments uses. `recent`: the last one if it covers them, and otherwise as `read`. `read`: a new one, or none if
 * producers refuse it. `required`: a new one, from checkers if necessary. `last`: that of the previous check.
 */
export type AccountSource = 'recent' | 'read' | 'required' | 'last';

interface SigningOptions {
  client: LightClient;
  store: PaymentStore;
  signer: Signer;
  sponsor: Sponsor | undefined;
  waiting: WaitingPayments;
  /** The defaults of this and of `maxFee` follow the chain's parameters. */
  expiryBlocks: number | undefined;
  isKeyUnused: boolean;
  isOnlyDevice: boolean;
  maxFee: bigint | undefined;
  /** Reports whether a call is delivering the payment. */
  isActive: (idempotencyKey: string) => boolean;
}

/** Turns terms into stored transfers, once the account shows that they are funded and not yet paid. */
export class PaymentSigner {
  readonly address: Address;
  lastAccount: VerifiedAccount | undefined;
  /** Over a third of the producers denied the last read of the account, which only censors do, and none proved it. */
  isReadDenied = false;
  private readonly options: SigningOptions;
  readonly confirmation = new NonceConfirmation();
  readonly deadlines: InvoiceDeadlines;
  private readonly preparedNonces: PreparedNonces;
  /** The balance of `lastAccount`, less the transfers that are signed for its nonce and later ones. It is 0 after a failed transfer. */
  private availableBalance = 0n;
  /** The last read of the account succeeded. */
  private isBalanceCurrent = false;
  /** What each transfer that this wallet signed takes from the balance, by nonce, until a read covers it. */
  private readonly signedCosts = new Map<bigint, bigint>();
  /** The last check of payments had no new account. */
  private hasCachedNonce = false;
  /** The latest number at the last read. */
  private head: { number: bigint; getAgeMs: () => number } | undefined;
  private accountRequest: Promise<VerifiedAccount | undefined> | undefined;

  constructor(options: SigningOptions) {
    this.address = deriveAddress(options.signer.publicKey);
    this.options = options;
    this.deadlines = new InvoiceDeadlines(options.client, options.signer.publicKey);
    this.preparedNonces = new PreparedNonces(options.client, options.signer.publicKey);
  }

  /** Returns the latest number if the chain has kept its pace since a recent read, or undefined without one. */
  estimateNumber(): bigint | undefined {
    const { chain, latestHeader } = this.options.client;
    if (!this.head || this.getHeadAgeMs() > 2 * MAX_ACCOUNT_AGE_MS) return undefined;
    const number = this.head.number + BigInt(countBlocks(chain, this.head.number, this.getHeadAgeMs()));
    return number > latestHeader.number ? number : latestHeader.number;
  }

  async readAccount(signal?: AbortSignal): Promise<VerifiedAccount> {
    const account = await this.options.client.readLatestAccount(this.address, signal);
    this.isReadDenied = false;
    return this.saveAccount(account);
  }

  /** Reads the account without a producer, which takes about 5 blocks. */
  async readAccountFromCheckers(signal?: AbortSignal): Promise<VerifiedAccount> {
    return this.saveAccount(await readAccountThroughCheckers(this.options.client, this.options.signer, signal));
  }

  /** `closed` is `record` with its outcome. */
  observeOutcome(record: PaymentRecord, closed: PaymentRecord): void {
    this.confirmation.observeOutcome(record, closed);
    if (closed.outcome?.kind === 'failed') this.availableBalance = 0n;
  }

  /** Reports whether payments may be signed behind open ones without a reservation. */
  isNonceConfirmed(state: WalletState): boolean {
    return this.options.isOnlyDevice && this.confirmation.isConfirmed(state);
  }

  /** Returns the nonces of open payments that, by `isOnlyDevice`, no other device has used. */
  listOwnNonces({ openPayments }: WalletState): bigint[] {
    return openPayments.filter((record) => this.confirmation.hasConfirmedNonce(record)).map(({ transfer }) => transfer.nonce);
  }

  /** Throws unless each of `payments` has a transfer with the same terms, here or on the chain, or all the others can be signed. */
  async checkPayments(payments: PaymentTerms[], signal: AbortSignal, source: AccountSource): Promise<void> {
    const { client, waiting } = this.options;
    let unsigned = await this.selectUnsigned(payments);
    if (unsigned.length === 0) return;
    // An epoch that the client lacks may accept a fee that the known one refuses.
    if (unsigned.some((terms) => (terms.isFeeNamed ? terms.fee < this.getNextMinFee() || hasExcessiveFee(client.chain, terms) : this.exceedsMaxFee(client.chain.parameters.minFee)))) {
      await this.waitForAccount(signal);
      await client.verifier.fetchAnnouncedEpoch(signal);
    }
    const [{ minFee }, nextMinFee] = [client.chain.parameters, this.getNextMinFee()];
    // A signed transfer may have executed under an earlier `min_fee`, so its terms are checked after the search.
    const isSigned = 'signedTransfer' in this.options.signer;
    if (!isSigned) this.checkTerms(unsigned);
    const needsBalance = unsigned.some((terms) => hasUnconfirmedFee(client.chain, terms));
    const isCacheSufficient = source === 'recent' && !needsBalance && (await this.canReuseAccount(unsigned));
    if (source === 'required') await this.requireAccount(signal);
    else if (source !== 'last' && !isCacheSufficient) await this.waitForAccount(signal);
    const isPrepared = await this.includePreparedNonces(unsigned);
    if (await this.importSignedTransfer(signal)) unsigned = await this.selectUnsigned(unsigned);
    if (unsigned.length > 0) await this.importOtherTransfers(unsigned, signal, isPrepared);
    // The expiry follows from the read, which a search may have outlasted.
    while (this.head && this.getHeadAgeMs() > MAX_ACCOUNT_AGE_MS) {
      await this.waitForAccount(signal);
      if (unsigned.length > 0) await this.importOtherTransfers(unsigned, signal, isPrepared);
    }
    await client.verifier.fetchAnnouncedEpoch(signal);
    // A concurrent call's read may have failed since this one's.
    const hasBalance = source === 'required' || this.isBalanceCurrent;
    this.hasCachedNonce = isCacheSufficient || !hasBalance;
    // Another device, or a concurrent call, may have paid and so spent the funds.
    unsigned = await this.selectUnsigned(unsigned);
    // The reads may have proved an epoch with another `min_fee`.
    if (isSigned || client.chain.parameters.minFee !== minFee || this.getNextMinFee() !== nextMinFee) this.checkTerms(unsigned);
    const { version } = getLatestEpoch(client.chain);
    requireCondition(!this.options.sponsor || version >= 3 || unsigned.length === 0, 'invalid_argument', `a sponsor needs protocol version 3, the chain has version ${version}`);
    await this.requireUniqueTerms(unsigned);
    if (isPrepared) await this.preparedNonces.requireSameNonces(unsigned, (await this.options.store.readState()).accountNonce ?? 0n, isOfflineSigner(this.options.signer) ? this.options.signer.minNonce : undefined);
    // A prepared transfer has its invoice's deadline in its expiry.
    for (const { idempotencyKey } of isSigned ? [] : unsigned) {
      const hasBlockAfter = async (number: bigint) => (await this.deadlines.getLastNumber(idempotencyKey)) > number;
      if (await hasBlockAfter(this.estimateNumber() ?? client.latestHeader.number)) continue;
      // The estimate assumes that no block was late, so only a verified timestamp refuses a payment.
      if (await hasBlockAfter(client.latestHeader.number)) await client.getLatestBlock(signal);
      requireCondition(await hasBlockAfter(client.latestHeader.number), 'too_late', `payment ${JSON.stringify(idempotencyKey)}: the payment request has expired, and nothing was signed`);
    }
    const reservationFee = source === 'required' ? await this.computeReservationFee(unsigned) : 0n;
    if (hasBalance && !this.isFunded(unsigned, reservationFee)) await this.releaseSignedPayments(waiting.listChecked(unsigned));
    if (unsigned.length === 0) return;
    requireCondition(hasBalance || !needsBalance, 'excessive_fee', 'no producer proves that the balance covers the fee, which a failed transfer burns: set allowHighFee to pay it');
    const isFunded = !hasBalance || this.isFunded(unsigned, reservationFee);
    waiting.setChecked(unsigned, isFunded);
    if (!isFunded) throw this.createFundsError(unsigned, reservationFee);
    this.raiseToGoingFee(unsigned.filter(({ needsGoingFee }) => needsGoingFee));
  }

  /** Returns how many times `min_fee` the balance has beyond `payments` and the checked ones. It is Infinity without a balance or a fee. */
  countAffordableFees(payments: PaymentTerms[] = []): number {
    const { client: { chain: { parameters: { minFee } } }, waiting } = this.options;
    return !this.isBalanceCurrent || minFee === 0n || this.options.sponsor ? Infinity : Number((this.availableBalance - this.computeCost([...payments, ...waiting.listChecked(payments)])) / minFee);
  }

  raiseReservationFee(terms: PaymentTerms): void {
    this.raiseToGoingFee([terms], true);
  }

  /** Returns the expiry of a transfer that stays valid for `blockCount` blocks. */
  computeExpiry(blockCount = this.options.expiryBlocks): bigint {
    const { client: { chain, latestHeader }, signer } = this.options;
    const [number, lifetimeMs = DEFAULT_EXPIRY_MS] = [this.estimateNumber() ?? latestHeader.number, isOfflineSigner(signer) ? signer.defaultLifetimeMs : undefined];
    return number + BigInt(blockCount ?? Math.max(countBlocks(chain, number, lifetimeMs), MIN_DEFAULT_EXPIRY_BLOCKS));
  }

  async signPayments(signal: AbortSignal, payments: PaymentTerms[], nonces: Iterator<bigint, never>, state: WalletState): Promise<PaymentRecord[]> {
    const { client: { chain }, signer, sponsor, waiting } = this.options;
    const drafts: TransferFields[] = [];
    for (const { idempotencyKey, recipient, amount, fee, memo, expiry = this.computeExpiry() } of payments) {
      const [lastNumber, reference] = [await this.deadlines.getLastNumber(idempotencyKey), waiting.getReference(idempotencyKey)];
      drafts.push({ senderKey: signer.publicKey, recipient, amount, fee, nonce: nonces.next().value, expiry: expiry < lastNumber ? expiry : lastNumber, memo: joinMemo(memo, reference) });
    }
    const transfers = await signDrafts(chain.id, drafts, signer, sponsor, this.lastAccount, signal).catch((error: unknown) => {
      waiting.setRefused(hasErrorCode(error, 'sponsor_refused') ? payments : waiting.selectDeclined(payments, error), error);
      throw error;
    });
    // Only its key can sign an offline payment again, so it never returns to the queue.
    const isOffline = isOfflineSigner(signer);
    return transfers.map((transfer, index) => {
      const { idempotencyKey, allowSameTerms, firstNonce = 0n, isKeyRandom = false } = getElement(payments, index);
      const record = { idempotencyKey, chainId: chain.id, transfer, deadline: undefined, outcome: undefined, firstNonce, isReceived: isOffline, hasCachedNonce: this.hasCachedNonce && !isOffline, allowSameTerms };
      this.confirmation.observeSignature(record, this.isNonceConfirmed(state), isKeyRandom);
      this.signedCosts.set(transfer.nonce, this.computeDebit(record));
      this.availableBalance -= this.computeDebit(record);
      waiting.removePayment(idempotencyKey);
      return record;
    });
  }

  /** Returns the amounts of `payments`, and their fees unless a sponsor pays those. */
  computeCost(payments: PaymentTerms[]): bigint {
    return payments.reduce((sum, { amount, fee }) => sum + amount + (this.options.sponsor ? 0n : fee), 0n);
  }

  private computeDebit({ transfer: { kind, recipient, amount, fee } }: PaymentRecord): bigint {
    return (recipient === this.address ? 0n : amount) + (kind === 'sponsored' ? 0n : fee);
  }

  private exceedsMaxFee(fee: bigint): boolean {
    const { maxFee, sponsor } = this.options;
    return sponsor === undefined && maxFee !== undefined && fee > maxFee;
  }

  /** Gives the current `min_fee` to each payment that has no fee of its own or too low a default, and throws unless all can be signed. */
  private checkTerms(payments: PaymentTerms[]): void {
    const { client: { chain }, maxFee } = this.options;
    for (const terms of payments) {
      requireCondition(terms.isFeeNamed || !this.exceedsMaxFee(chain.parameters.minFee), 'excessive_fee', `min_fee is ${chain.parameters.minFee}, and maxFee is ${String(maxFee)}`);
      if (!terms.isFeeNamed && (terms.needsGoingFee === true || terms.fee < chain.parameters.minFee)) terms.fee = chain.parameters.minFee;
      requireSignableTerms(chain, terms, this.getNextMinFee());
    }
  }

  /** Returns the `min_fee` of the block after the latest, without that of an announced epoch. */
  private getNextMinFee(): bigint {
    const { chain, latestHeader } = this.options.client;
    return getEpoch(chain, latestHeader.number + 1n).parameters.minFee;
  }

  /** Raises the fees of `payments` to the newest hint, up to `maxFee`. All waiting payments and their reservation or confirmation get equal shares of the spare balance. */
  private raiseToGoingFee(payments: PaymentTerms[], isReservation = false): void {
    if (payments.length === 0) return;
    const { client, maxFee = getPlausibleFeeLimit(client.chain), waiting } = this.options;
    const goingFee = client.producers.map((endpoint) => endpoint.goingFee).sort((left, right) => right.timeMs - left.timeMs)[0]?.value ?? 0n;
    const waitingPayments = waiting.listPayments();
    const reservationCount = isReservation || waitingPayments.length >= MIN_RESERVED_COUNT ? 1n : 0n;
    const spareBalance = (this.isBalanceCurrent ? this.availableBalance : 0n) - this.computeCost(waitingPayments) - reservationCount * client.chain.parameters.minFee;
    const surcharge = spareBalance / (BigInt(Math.max(waitingPayments.length, 1)) + reservationCount);
    for (const terms of payments) {
      const fee = [goingFee, maxFee, this.options.sponsor ? maxFee : terms.fee + surcharge].reduce((left, right) => (left < right ? left : right));
      if (fee > terms.fee) Object.assign(terms, { fee, allowHighFee: true });
      terms.needsGoingFee = false;
    }
  }

  /** A transfer with an outdated nonce cannot execute, and none is signed behind it. With `isOnlyDevice`, another device may have taken its turn while the wallet was idle. */
  private async canReuseAccount(payments: PaymentTerms[]): Promise<boolean> {
    const { client, store, isOnlyDevice } = this.options;
    // Without an announced epoch, the block interval since the last read is unknown.
    if (lacksAnnouncedEpoch(client.chain, client.latestHeader) || payments.some(({ allowRetry }) => allowRetry) || (isOnlyDevice && !this.isNonceConfirmed(await store.readState()))) return false;
    return this.getHeadAgeMs() <= computeMaxAccountAgeMs(client.chain) && this.isBalanceCurrent && this.isFunded(payments);
  }

  /** Reports whether the available balance covers `payments`, `extraFee` and the other checked payments. */
  private isFunded(payments: PaymentTerms[], extraFee = 0n): boolean {
    return this.availableBalance >= this.computeCost([...payments, ...this.options.waiting.listChecked(payments)]) + extraFee;
  }

  private createFundsError(payments: PaymentTerms[], extraFee: bigint): BucketchainError {
    const { balance = 0n } = this.lastAccount ?? {};
    const otherCost = balance - this.availableBalance + this.computeCost(this.options.waiting.listChecked(payments));
    const format = (amount: bigint) => formatAmount(this.options.client.chain, amount);
    return new BucketchainError('insufficient_funds', `the balance ${format(balance)} is less than the amount and fee, ${format(this.computeCost(payments) + extraFee)}${otherCost > 0n ? `, and the ${format(otherCost)} of other open payments` : ''}`);
  }

  /** Returns the least that a new reservation adds to the cost of `payments`. */
  private async computeReservationFee(payments: PaymentTerms[]): Promise<bigint> {
    const { client, store, waiting, isOnlyDevice } = this.options;
    const reservations = await store.readReservations();
    const unbound = payments.filter(({ idempotencyKey }) => !reservations.findBinding(waiting.getReference(idempotencyKey)));
    return isOnlyDevice || this.options.sponsor || unbound.length < MIN_RESERVED_COUNT ? 0n : client.chain.parameters.minFee;
  }

  /** Frees the funds of those of `payments` that another tab or device has signed. */
  private async releaseSignedPayments(payments: PaymentTerms[]): Promise<void> {
    const storedPayments = await this.options.store.findPayments(payments.map(({ idempotencyKey }) => idempotencyKey));
    for (const [index, terms] of payments.entries()) {
      const stored = storedPayments[index];
      if (isSigned(stored) && !needsTransfer(terms, stored)) this.options.waiting.removePayment(terms.idempotencyKey);
    }
  }

  private async requireUniqueTerms(payments: PaymentTerms[]): Promise<void> {
    for (const [index, match] of (await this.options.store.findSameTerms(payments)).entries()) {
      if (!match) continue;
      const name = `transfer ${computeTransferId(match.chainId, match.transfer)} with nonce ${match.transfer.nonce}`;
      throw new BucketchainError('same_terms', `payment ${JSON.stringify(payments[index]?.idempotencyKey)}: ${name} has the same recipient, amount and memo, and no reference. If it paid another order, set allowSameTerms`);
    }
  }

  private async selectUnsigned(payments: PaymentTerms[]): Promise<PaymentTerms[]> {
    const storedPayments = await this.options.store.findPayments(payments.map(({ idempotencyKey }) => idempotencyKey));
    return payments.filter((terms, index) => {
      const stored = storedPayments[index];
      if (stored) requireSameTerms(isSigned(stored) ? { ...stored.transfer, ...splitMemo(stored.transfer.memo) } : stored, terms);
      // If an open payment ended after this check, its retry would be signed unchecked.
      if (isSigned(stored) && !stored.outcome) terms.allowRetry = false;
      const isUnsigned = !isSigned(stored) || needsTransfer(terms, stored);
      if (!isUnsigned) this.options.waiting.removePayment(terms.idempotencyKey);
      return isUnsigned;
    });
  }

  /** Extends the search for each of `payments` to the nonce of its prepared transfer, which anyone may have posted, and reports whether any has one. */
  private async includePreparedNonces(payments: PaymentTerms[]): Promise<boolean> {
    const { signer } = this.options;
    const [storedNonces, signedNonce] = [await this.preparedNonces.findNonces(payments), isOfflineSigner(signer) ? signer.signedTransfer?.nonce : undefined];
    const { accountNonce = 0n } = signedNonce === undefined && storedNonces.size === 0 ? {} : await this.options.store.readState();
    for (const terms of payments) {
      for (const nonce of [storedNonces.get(terms), signedNonce]) if (nonce !== undefined && nonce <= (terms.firstNonce ?? accountNonce)) terms.firstNonce = nonce;
    }
    return signedNonce !== undefined || storedNonces.size > 0;
  }

  /** Requests the receipt of an offline signer's transfer if its nonce is used, which needs no history, and reports whether it did. */
  private async importSignedTransfer(signal: AbortSignal): Promise<boolean> {
    const { client, store, signer } = this.options;
    const transfer = isOfflineSigner(signer) ? signer.signedTransfer : undefined;
    if (!transfer || transfer.nonce >= ((await store.readState()).accountNonce ?? 0n)) return false;
    await this.importReceipt({ chainId: client.chain.id, transfer, outcome: undefined }, signal);
    return true;
  }

  /** Records the final transfers that may have paid `payments`, but for those that a delivery is resolving, or throws `incomplete_history`. */
  private async importOtherTransfers(payments: PaymentTerms[], signal: AbortSignal, isPrepared: boolean): Promise<void> {
    const { client, store, isActive } = this.options;
    await store.adoptEarlierRecords();
    const state = await store.readState();
    const { accountNonce = 0n, earlierNonces, openPayments } = state;
    const firstNonce = payments.reduce((min, terms) => ((terms.firstNonce ?? min) < min ? (terms.firstNonce ?? min) : min), accountNonce);
    const addNonces = (set: NonceSet, records: PaymentRecord[]) => records.map(({ transfer }) => transfer.nonce).reduce(addNonce, set);
    const activePayments = openPayments.filter(({ idempotencyKey }) => isActive(idempotencyKey));
    const excludedNonces = addNonces(store.listKnownNonces(state), activePayments);
    try {
      await searchHistory(client, store, this.address, excludedNonces, firstNonce, accountNonce, signal, earlierNonces.length > 0);
    } catch (error) {
      if (!(error instanceof HistorySearchError)) throw error;
      if (error.reason === 'missing') await store.acceptEarlierNonces(firstNonce);
      // Under censorship, only a checker has the receipt of a payment that an earlier call left open.
      const usedPayments = openPayments.filter(({ transfer: { nonce } }) => nonce >= firstNonce && nonce < accountNonce && !hasNonce(excludedNonces, nonce));
      const ownNonces = this.listOwnNonces(state);
      await Promise.all(usedPayments.filter(({ transfer }) => !ownNonces.includes(transfer.nonce)).slice(0, MAX_RECEIPT_LOOKUP_COUNT).map((record) => this.importReceipt(record, signal)));
      requireCondition(!signal.aborted, 'unavailable', 'the wait ended before the history was read, and nothing was signed');
      const coveredNonces = addNonces(ownNonces.reduce(addNonce, store.listKnownNonces(await store.readState())), activePayments);
      if (findMissingNonce(coveredNonces, firstNonce) >= accountNonce || (await this.selectUnsigned(payments)).length === 0) return;
      requireCondition(error.reason !== 'unreachable', 'unavailable', `the history was not read, and nothing was signed: ${error.message}`);
      const advice = isPrepared || payments.some(({ allowRetry }) => allowRetry) ? '' : ' Only a key that no other device or earlier installation has known may set isNewKey, which skips the search.';
      throw new BucketchainError('incomplete_history', `${isPrepared ? 'its prepared transfer' : 'another device or a lost storage'} may have paid this idempotencyKey, so nothing was signed. Retry, or add an archive.${advice} Cause: ${error.message}`);
    }
  }

  private async importReceipt(record: Pick<PaymentRecord, 'chainId' | 'transfer' | 'outcome'>, signal: AbortSignal): Promise<void> {
    const receipt = await requestReceipt(this.options.client, record, signal);
    await this.options.store.saveReceipts(receipt ? [receipt] : []);
  }

  private async waitForAccount(signal: AbortSignal): Promise<VerifiedAccount | undefined> {
    // Concurrent calls share the request, so one call's signal does not abort it.
    this.accountRequest ??= this.refreshAccount().finally(() => (this.accountRequest = undefined));
    const account = await Promise.race([this.accountRequest, sleep(Infinity, signal).then(() => undefined)]);
    requireCondition(!signal.aborted, 'unavailable', 'the wait ended before the account was read, and nothing was signed');
    return account;
  }

  /** Repeats the read until producers or checkers prove the account, or throws `unavailable` when `signal` aborts. */
  private async requireAccount(signal: AbortSignal): Promise<void> {
    const { client } = this.options;
    let cause = 'producers refuse it';
    for (const backoff = new Backoff(); !signal.aborted; await backoff.waitForRetry(signal)) {
      try {
        if (await this.waitForAccount(signal)) return;
        if (client.checkers.length === 0 || (await client.getNetworkState(signal)) !== 'live') continue;
        await this.readAccountFromCheckers(signal);
        return;
      } catch (error) {
        if (!hasErrorCode(error, 'unavailable', 'stale')) throw error;
        cause = describeError(error);
      }
    }
    throw new BucketchainError('unavailable', `the balance was not verified, and nothing was signed: ${cause}`);
  }

  /** A censor may refuse reads too. Then the stored nonce serves, and the latest block sets the expiry. */
  private async refreshAccount(): Promise<VerifiedAccount | undefined> {
    const { client, store, isKeyUnused } = this.options;
    try {
      return await this.readAccount();
    } catch (error) {
      if (!hasErrorCode(error, 'unavailable', 'stale', 'wrong_chain')) throw error;
      this.isBalanceCurrent = false;
      this.setHead((await client.getLatestBlock()).header.number);
      this.isReadDenied = error instanceof FailoverError && error.isWidelyDenied;
      if (isKeyUnused || (await store.readState()).accountNonce !== undefined) return undefined;
      // A list request would only add load to a chain that finalizes nothing.
      if ((await client.getNetworkState()) !== 'live') throw error;
      return this.readAccountFromCheckers();
    }
  }

  private async saveAccount(value: VerifiedAccount): Promise<VerifiedAccount> {
    await this.options.store.saveAccount(value);
    const { accountNonce = 0n, openPayments } = await this.options.store.readState();
    for (const nonce of this.signedCosts.keys()) if (nonce < value.nonce || nonce >= accountNonce) this.signedCosts.delete(nonce);
    for (const record of openPayments) if (record.transfer.nonce >= value.nonce) this.signedCosts.set(record.transfer.nonce, this.computeDebit(record));
    this.lastAccount = value;
    this.isBalanceCurrent = true;
    // A transfer that the balance does not cover moves no amount.
    this.availableBalance = [...this.signedCosts].sort(([left], [right]) => Number(left - right)).reduce((balance, [, cost]) => (cost <= balance ? balance - cost : balance), value.balance);
    this.setHead(value.block.header.number);
    return value;
  }

  private setHead(number: bigint): void {
    this.head = { number, getAgeMs: startStopwatch() };
  }

  private getHeadAgeMs(): number {
    return this.head?.getAgeMs() ?? Infinity;
  }
}
