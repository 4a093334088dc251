// A wallet's durable state. The invariant that prevents double payments: an idempotency key is bound to one signed
// transfer, in storage, before that transfer leaves the device, and only a proof ends the binding.
import { equalBytes, type Hex } from '../bytes.ts';
import type { LightClient } from '../client/light-client.ts';
import { StoredValue } from '../client/storage.ts';
import { hasErrorCode, requireCondition } from '../errors.ts';
import { convertAddressToHex } from '../protocol/address.ts';
import { canonicalizeText, deriveCanonicalReference, listKeyReferences, listTransferReferences } from '../protocol/canonical-text.ts';
import { MAX_U64 } from '../protocol/codec.ts';
import { computeTransferId, deriveAddress } from '../protocol/hashes.ts';
import type { VerifiedAccount, VerifiedReceipt } from '../protocol/receipt.ts';
import { ClosedPayments, type ImportTarget } from './closed-payments.ts';
import { addNonce, addRange, countMissingNonces, findMissingNonce, hasNonce, mergeRange, type NonceSet } from './nonce-set.ts';
import { getRetryTerms, isExpired, resolvePayment } from './outcome.ts';
import { Bindings, decodeEarlierState, EMPTY_STATE, GAP_KEY_PREFIX, isDead, MAX_OPEN_PAYMENT_COUNT, needsTransfer, WalletState, type Binding, type PaymentRecord, type PaymentTerms, type QueuedPayment } from './records.ts';
import { adjustQueuedFee } from './request.ts';
import { createGapTerms, isReservationActive, parseReservation, Reservations } from './reservation.ts';
import type { WaitingPayments } from './waiting-payments.ts';

/** Returns the open payments of the first of `payments`, with `nonces`. They are to be added to `state`. */
type SignPayments = (payments: PaymentTerms[], nonces: Iterator<bigint, never>, state: WalletState) => Promise<PaymentRecord[]>;

/** What a SigningPolicy may read. */
export interface SigningView {
  state: WalletState;
  /** The result of `PaymentStore.listKnownNonces`. */
  knownNonces: NonceSet;
  reservations: Reservations;
  /** The queued payments, with the candidates. */
  queue: QueuedPayment[];
  /** Returns those of `payments` that need a transfer, and whose terms no transfer without a reference has. */
  selectSignable: <T extends PaymentTerms>(payments: T[]) => Promise<T[]>;
}

/** Decides, under the storage's lock, what is signed. */
export interface SigningPolicy {
  /** Returns the terms to sign now, in the order of the free nonces: queued payments, fillers, or a reservation. */
  selectPayments: (view: SigningView, candidates: PaymentTerms[]) => Promise<PaymentTerms[]>;
  signPayments: SignPayments;
}

/** Receives an open payment, and the record that closes it. */
type OutcomeListener = (record: PaymentRecord, closed: PaymentRecord) => void;

/** Returns a function that finds the one of `payments` with a key: in that form if any has it, and otherwise in another. */
function createKeyLookup<T extends { idempotencyKey: string }>(payments: T[]): (idempotencyKey: string) => T | undefined {
  const paymentsByKey = new Map([...payments.map((payment) => [canonicalizeText(payment.idempotencyKey), payment] as const), ...payments.map((payment) => [payment.idempotencyKey, payment] as const)]);
  return (idempotencyKey) => paymentsByKey.get(idempotencyKey) ?? paymentsByKey.get(canonicalizeText(idempotencyKey));
}

/** Returns a function that finds the one of `payments` whose key has one of the given references. It derives theirs at the first use. */
function createReferenceLookup<T extends { idempotencyKey: string }>(senderKey: Hex, payments: T[]): (references: Hex[]) => T | undefined {
  let paymentsByReference: Map<Hex, T> | undefined;
  return (references) => references.map((reference) => {
    paymentsByReference ??= new Map(payments.flatMap((payment) => listKeyReferences(senderKey, payment.idempotencyKey).map((form) => [form, payment])));
    return paymentsByReference.get(reference);
  }).find(Boolean);
}

/** The state of the storage at the start of a call. */
export type CallStart = Pick<WalletState, 'cancellationCount'>;

/** Yields the nonces that are neither used nor reserved, in ascending order. */
export function* generateFreeNonces({ accountNonce, openPayments }: WalletState): Generator<bigint, never> {
  const reservedNonces = new Set(openPayments.map(({ transfer }) => transfer.nonce));
  for (let nonce = accountNonce ?? 0n; ; nonce++) if (!reservedNonces.has(nonce)) yield nonce;
}

/** Every operation reads the storage under a lock, so all instances on one store agree. */
export class PaymentStore {
  private readonly client: LightClient;
  private readonly senderKey: Hex;
  private readonly state: StoredValue<WalletState>;
  /** Written before the state that has their reservation. They are apart from it because they are large and rarely change. */
  private readonly bindings: StoredValue<Binding[]>;
  private readonly closedPayments: ClosedPayments;
  private readonly onOutcome: OutcomeListener;
  private readonly waiting: WaitingPayments;
  private hasListedRecords = false;
  private readonly unstoredKey: string | undefined;
  /** Holds the payment of `unstoredKey` while it is queued. */
  private unstoredQueue: QueuedPayment[] = [];
  /** The stored queue at the start of the running operation. */
  private storedQueue: QueuedPayment[] = [];

  /** The payment of the idempotency key `unstoredKey` is queued only in this instance's memory, where no wallet that can sign finds it. */
  constructor(client: LightClient, senderKey: Hex, waiting: WaitingPayments, onOutcome: OutcomeListener, unstoredKey?: string) {
    const key = `${client.storagePrefix}wallet/${convertAddressToHex(deriveAddress(senderKey))}`;
    this.client = client;
    this.senderKey = senderKey;
    this.state = new StoredValue(client.storage, key, WalletState, decodeEarlierState);
    this.bindings = new StoredValue(client.storage, `${key}/bindings`, Bindings);
    this.closedPayments = new ClosedPayments(client.storage, `${key}/`, senderKey);
    this.onOutcome = onOutcome;
    this.waiting = waiting;
    this.unstoredKey = unstoredKey;
  }

  readState(): Promise<WalletState> {
    return this.withState((state) => Promise.resolve(state));
  }

  /** Returns the `knownNonces` of `state`, and those of the transfers that only this process knows. */
  listKnownNonces({ knownNonces }: WalletState): NonceSet {
    return this.closedPayments.unstored.nonces.reduce(mergeRange, knownNonces);
  }

  readReservations(): Promise<Reservations> {
    return this.withState((state) => this.loadReservations(state));
  }

  /** Returns the signed or queued payment of each key, with the key in the given form, or undefined. */
  findPayments(idempotencyKeys: string[]): Promise<(PaymentRecord | PaymentTerms | undefined)[]> {
    return this.withState(async (state) => {
      const [records, findQueued] = [await this.findInState(state, idempotencyKeys), createKeyLookup(state.queuedPayments)];
      return idempotencyKeys.map((idempotencyKey, index) => {
        const stored = records[index] ?? findQueued(idempotencyKey);
        return stored && { ...stored, idempotencyKey };
      });
    });
  }

  /** Returns the queued payment of each key, or undefined. */
  async findQueuedPayments(idempotencyKeys: string[]): Promise<(QueuedPayment | undefined)[]> {
    return idempotencyKeys.map(createKeyLookup((await this.readState()).queuedPayments));
  }

  /** Returns for each of `payments` an executed transfer without a reference that may have paid it, or undefined. */
  findSameTerms(payments: PaymentTerms[]): Promise<(PaymentRecord | undefined)[]> {
    return this.withState(({ paidIndex }) => this.closedPayments.findSameTerms(paidIndex, payments));
  }

  /**
   * Stores each of `payments` that needs a transfer: signed, with the lowest free nonces, if `policy` selects it, and otherwise
   * queued. With `source` `queue` the key must still be in the queue. Otherwise it must not be there, nor have been cancelled
   * since the state had `source.cancellationCount`.
   */
  addPayments(payments: PaymentTerms[], source: CallStart | 'queue', policy?: SigningPolicy): Promise<void> {
    return this.withState(async (state) => {
      const queue = new Map(state.queuedPayments.map((terms) => [terms.idempotencyKey, adjustQueuedFee(this.client.chain, terms)]));
      const findQueued = createKeyLookup([...queue.values()]);
      const records = await this.findInState(state, payments.map(({ idempotencyKey }) => idempotencyKey));
      const candidates: QueuedPayment[] = [];
      for (const [index, requested] of payments.entries()) {
        const queued = findQueued(requested.idempotencyKey);
        if (Boolean(queued) !== (source === 'queue') || (source !== 'queue' && this.isCancelledSince(state, source, requested))) continue;
        // The check of a queued payment has set its going fee.
        const checked = queued && (queued.isFeeNamed || requested.isFeeNamed || requested.fee <= queued.fee ? queued : { ...queued, fee: requested.fee, allowHighFee: true });
        if (needsTransfer(requested, records[index])) candidates.push(checked ?? { ...requested, firstNonce: requested.firstNonce ?? state.accountNonce ?? 0n });
        else if (queued) queue.delete(queued.idempotencyKey);
      }
      for (const terms of candidates) queue.set(terms.idempotencyKey, terms);
      requireCondition(queue.size <= state.queuedPayments.length || state.openPayments.length + queue.size <= MAX_OPEN_PAYMENT_COUNT, 'too_many_payments', `the wallet would have more than ${MAX_OPEN_PAYMENT_COUNT} open payments`);
      const signed = policy && candidates.length > 0 ? await this.signSelectedPayments(state, [...queue.values()], candidates, policy) : [];
      for (const { idempotencyKey } of signed) queue.delete(idempotencyKey);
      if (signed.length > 0 || queue.size !== state.queuedPayments.length) await this.writeState({ ...state, openPayments: [...state.openPayments, ...signed], queuedPayments: [...queue.values()] });
    });
  }

  /** Signs and stores a payment for each free nonce that blocks an app's unexpired payment, and returns the open payments. */
  fillNonceGaps(signPayments: SignPayments): Promise<PaymentRecord[]> {
    const { chain, latestHeader } = this.client;
    return this.withState(async (state) => {
      const blocked = state.openPayments.filter(({ idempotencyKey, chainId, transfer }) => chainId === chain.id && transfer.expiry > latestHeader.number && !idempotencyKey.startsWith(GAP_KEY_PREFIX));
      const fillers: PaymentTerms[] = [];
      for (const nonce of generateFreeNonces(state)) {
        // A filler that outlived the payments behind it would burn its fee for nothing.
        const expiry = blocked.reduce((max, { transfer }) => (transfer.nonce > nonce && transfer.expiry > max ? transfer.expiry : max), 0n);
        if (expiry === 0n || fillers.length === MAX_OPEN_PAYMENT_COUNT) break;
        fillers.push(createGapTerms(this.client, deriveAddress(this.senderKey), nonce, expiry));
      }
      const signed = await this.signWithFreeNonces(state, fillers, signPayments).catch((error: unknown) => {
        // Without its sponsor, a payment behind the gap still expires with a proof.
        if (hasErrorCode(error, 'unavailable', 'sponsor_refused')) return [];
        throw error;
      });
      const openPayments = [...state.openPayments, ...signed];
      if (openPayments.length > state.openPayments.length) await this.writeState({ ...state, openPayments });
      return openPayments;
    });
  }

  /** Applies `change` to each of `records` that is still open. */
  updatePayments(records: PaymentRecord[], change: Partial<Pick<PaymentRecord, 'deadline' | 'isReceived'>>): Promise<void> {
    const signatures = new Map(records.map(({ idempotencyKey, transfer }) => [idempotencyKey, transfer.signature]));
    // A forgotten key may belong to a new transfer while a call still delivers the old one.
    const isSelected = ({ idempotencyKey, transfer }: PaymentRecord) => equalBytes(transfer.signature, signatures.get(idempotencyKey) ?? new Uint8Array());
    const needsChange = (record: PaymentRecord) => isSelected(record) && Object.entries(change).some(([name, value]) => record[name as keyof typeof change] !== value);
    return this.withState(async (state) => {
      if (state.openPayments.some(needsChange)) await this.writeState({ ...state, openPayments: state.openPayments.map((record) => (needsChange(record) ? { ...record, ...change } : record)) });
    });
  }

  /** Closes the payments that `receipts` resolve, and records the account's other transfers. */
  async saveReceipts(receipts: VerifiedReceipt[]): Promise<void> {
    if (receipts.length === 0) return;
    return this.withState(async (state) => {
      let { accountNonce, knownNonces, firstUnstoredNonce } = state;
      const openPayments = new Set(state.openPayments);
      const queuedPayments = [...state.queuedPayments];
      const reservations = [...state.reservations];
      const importedReferences = new Set<Hex>();
      const paidNames: Hex[] = [];
      const { unstored } = this.closedPayments;
      const unstoredNonces = new Set<bigint>();
      let hasFreeSpace: boolean | undefined;
      const selectTarget = async (isRequested: boolean): Promise<ImportTarget> => {
        if (isRequested) return 'value';
        hasFreeSpace ??= await unstored.probeFreeSpace(receipts.length, countMissingNonces(knownNonces, accountNonce ?? 0n));
        return hasFreeSpace ? 'partition' : 'memory';
      };
      const paymentsByNonce = new Map(state.openPayments.map((record) => [record.transfer.nonce, record]));
      const [findOpen, findQueued] = [createReferenceLookup(this.senderKey, state.openPayments), createReferenceLookup(this.senderKey, state.queuedPayments)];
      for (const receipt of receipts) {
        const { result, transfer: { senderKey, nonce } } = receipt;
        if (senderKey !== this.senderKey || result === 'skipped' || ((hasNonce(knownNonces, nonce) || hasNonce(unstored.nonces, nonce)) && !paymentsByNonce.has(nonce))) continue;
        const holder = paymentsByNonce.get(nonce);
        const isOwn = holder !== undefined && computeTransferId(holder.chainId, holder.transfer) === receipt.id;
        const reservation = parseReservation(receipt);
        if (reservation) reservations.push(reservation);
        const isNonceReserved = reservations.some(({ endNonce }) => nonce < endNonce);
        const references = isOwn ? [] : listTransferReferences(senderKey, receipt);
        const sameIntent = findOpen(references);
        // The app has had the outcome of this failure, and may have queued a retry or forgotten it.
        const isReportedFailure = result === 'failed' && hasNonce(state.earlierNonces, nonce);
        if (!isOwn && !isReportedFailure && !(sameIntent && openPayments.has(sameIntent))) {
          const target = await selectTarget(findQueued(references) !== undefined || references.some((reference) => this.waiting.byReference.has(reference)));
          const names = await this.closedPayments.importReceipt(receipt, target);
          for (const name of [...references, ...names]) importedReferences.add(name);
          if (target === 'memory') unstoredNonces.add(nonce);
          else paidNames.push(...names);
        }
        for (const record of [sameIntent, holder]) {
          const closed = record && openPayments.has(record) && resolvePayment(record, receipt);
          if (closed && openPayments.delete(record)) paidNames.push(...(await this.closePayment(record, closed, queuedPayments, isNonceReserved)));
        }
        if (!unstoredNonces.has(nonce)) knownNonces = addNonce(knownNonces, nonce);
        else if (nonce < (firstUnstoredNonce ?? MAX_U64)) firstUnstoredNonce = nonce;
        if (nonce >= (accountNonce ?? 0n)) accountNonce = nonce + 1n;
      }
      const isUnpaid = ({ idempotencyKey }: PaymentTerms) => importedReferences.size === 0 || !listKeyReferences(this.senderKey, idempotencyKey).some((reference) => importedReferences.has(reference));
      const nextState = {
        ...state, accountNonce, knownNonces, firstUnstoredNonce, openPayments: [...openPayments], queuedPayments: queuedPayments.filter(isUnpaid), hasImports: state.hasImports || importedReferences.size > 0,
        reservations: reservations.filter((reservation) => isReservationActive(this.client, reservation, accountNonce)),
        paidIndex: await this.closedPayments.index.appendNames(state.paidIndex, paidNames),
      };
      await this.writeState(nextState);
      for (const nonce of unstoredNonces) unstored.addNonce(nonce);
      if (nextState.reservations.length < reservations.length && (await this.loadReservations(nextState)).own.length === 0) await this.bindings.remove();
    });
  }

  /** Stores element i of `receipts` with element i of `records`, which were imported without one. */
  attachReceipts(records: PaymentRecord[], receipts: (VerifiedReceipt | undefined)[]): Promise<void> {
    return this.withState(async () => {
      for (const [index, { importedName }] of records.entries()) {
        const receipt = receipts[index];
        if (receipt && importedName !== undefined) await this.closedPayments.attachReceipt(importedName, receipt);
      }
    });
  }

  /** Counts those of the `earlierNonces` as known whose records the storage lists. It lists them once in each process. */
  adoptEarlierRecords(): Promise<void> {
    return this.withState(async (state) => {
      const { earlierNonces, knownNonces, paidIndex } = state;
      if (this.hasListedRecords || earlierNonces.every(({ start, end }) => findMissingNonce(knownNonces, start) >= end)) return;
      const { nonces, names } = await this.closedPayments.adoptEarlierRecords((nonce) => hasNonce(earlierNonces, nonce) && !hasNonce(knownNonces, nonce));
      if (nonces.length > 0) await this.writeState({ ...state, knownNonces: nonces.reduce(addNonce, knownNonces), paidIndex: await this.closedPayments.index.appendNames(paidIndex, names) });
      this.hasListedRecords = true;
    });
  }

  /** Counts the `earlierNonces` from `firstNonce` to before `firstUnstoredNonce` as known again, after a search that no endpoint could complete. */
  acceptEarlierNonces(firstNonce: bigint): Promise<void> {
    return this.withState(async (state) => {
      const endNonce = state.firstUnstoredNonce ?? MAX_U64;
      const ranges = state.earlierNonces.map(({ start, end }) => ({ start: start > firstNonce ? start : firstNonce, end: end < endNonce ? end : endNonce }));
      if (ranges.some(({ start, end }) => findMissingNonce(state.knownNonces, start) < end)) await this.writeState({ ...state, knownNonces: ranges.reduce(addRange, state.knownNonces) });
    });
  }

  /** Records the nonce of the wallet's `account`, and closes the payments that it proves expired. */
  saveAccount(account: VerifiedAccount): Promise<void> {
    const { chain, verifier } = this.client;
    return this.withState(async (state) => {
      // A proof of the newest verified block overrides the stored nonce, whatever that is.
      const isNewest = account.number >= (await verifier.readStoredNumber());
      const accountNonce = isNewest || account.nonce >= (state.accountNonce ?? 0n) ? account.nonce : state.accountNonce;
      const expired = new Set(state.openPayments.filter((record) => isExpired(chain, record, account)));
      const queuedPayments = [...state.queuedPayments];
      for (const record of expired) await this.closePayment(record, { ...record, outcome: { kind: 'expired', receipt: undefined } }, queuedPayments, false);
      if (expired.size > 0 || accountNonce !== state.accountNonce) await this.writeState({ ...state, accountNonce, queuedPayments, openPayments: state.openPayments.filter((record) => !expired.has(record)) });
    });
  }

  /** Removes the queued ones among the keys, and reports whether there were any and all of them are unpaid. */
  dequeuePayments(idempotencyKeys: string[]): Promise<boolean> {
    return this.withState(async (state) => {
      const canonicalKeys = new Set(idempotencyKeys.map(canonicalizeText));
      const isSelected = ({ idempotencyKey }: QueuedPayment) => canonicalKeys.has(canonicalizeText(idempotencyKey));
      const removedKeys = state.queuedPayments.filter(isSelected).map(({ idempotencyKey }) => idempotencyKey);
      if (removedKeys.length === 0) return false;
      const cancelledReferences = [...state.cancelledReferences, ...removedKeys.map((key) => deriveCanonicalReference(this.senderKey, key))].slice(-MAX_OPEN_PAYMENT_COUNT);
      const queuedPayments = state.queuedPayments.filter((terms) => !isSelected(terms));
      await this.writeState({ ...state, queuedPayments, cancelledReferences, cancellationCount: state.cancellationCount + BigInt(removedKeys.length) });
      // Another device may have paid them.
      return !(await this.findInState(state, idempotencyKeys)).some(Boolean);
    });
  }

  /** Frees the storage of a closed payment. */
  removePayment(idempotencyKey: string): Promise<void> {
    return this.withState(async ({ openPayments, queuedPayments }) => {
      requireCondition(!createKeyLookup([...openPayments, ...queuedPayments])(idempotencyKey), 'invalid_argument', `payment ${JSON.stringify(idempotencyKey)} is open`);
      await this.closedPayments.forgetRecords(idempotencyKey);
    });
  }

  private async signSelectedPayments(state: WalletState, queue: QueuedPayment[], candidates: QueuedPayment[], policy: SigningPolicy): Promise<PaymentRecord[]> {
    const excludeSameTerms = async <T extends PaymentTerms>(payments: T[]) => {
      const matches = await this.closedPayments.findSameTerms(state.paidIndex, payments);
      return payments.filter((_, index) => !matches[index]);
    };
    const selectSignable = async <T extends PaymentTerms>(payments: T[]) => {
      const records = await this.findInState(state, payments.map(({ idempotencyKey }) => idempotencyKey));
      return excludeSameTerms(payments.filter((terms, index) => needsTransfer(terms, records[index])));
    };
    const reservations = await this.loadReservations(state);
    const selected = await policy.selectPayments({ state, knownNonces: this.listKnownNonces(state), reservations, queue, selectSignable }, await excludeSameTerms(candidates));
    const { idempotencyKey = '', nonce = 0n, boundReferences } = selected[0] ?? {};
    if (boundReferences) await this.bindings.write([...reservations.own.map(({ binding }) => binding), { reference: deriveCanonicalReference(this.senderKey, idempotencyKey), nonce, boundReferences }]);
    return this.signWithFreeNonces(state, selected, policy.signPayments);
  }

  /** Signs the first of `payments` with the lowest free nonces, at most as many as fit in the state. */
  private async signWithFreeNonces(state: WalletState, payments: PaymentTerms[], signPayments: SignPayments): Promise<PaymentRecord[]> {
    const fitting = payments.slice(0, MAX_OPEN_PAYMENT_COUNT - state.openPayments.length);
    return fitting.length === 0 ? [] : signPayments(fitting, generateFreeNonces(state), state);
  }

  private async loadReservations(state: WalletState): Promise<Reservations> {
    return new Reservations(this.client, state, (await this.bindings.read()) ?? []);
  }

  /** Every key counts as cancelled if the state no longer lists all the cancellations since `start`. */
  private isCancelledSince({ cancellationCount, cancelledReferences }: WalletState, start: CallStart, { idempotencyKey }: PaymentTerms): boolean {
    const count = Number(cancellationCount - start.cancellationCount);
    return count > 0 && (count > cancelledReferences.length || cancelledReferences.includes(deriveCanonicalReference(this.senderKey, idempotencyKey), -count));
  }

  /**
   * A closed payment is written before the state releases its nonce. After a crash between the two the open record wins, so that it is closed again.
   * A queued retry hides the dead record of its key.
   */
  private async findInState(state: WalletState, idempotencyKeys: string[]): Promise<(PaymentRecord | undefined)[]> {
    const [findOpen, findQueued] = [createKeyLookup(state.openPayments), createKeyLookup(state.queuedPayments)];
    const closedKeys = idempotencyKeys.filter((idempotencyKey) => !findOpen(idempotencyKey));
    const closedRecords = await this.closedPayments.findRecords(state, closedKeys);
    const recordsByKey = new Map(closedKeys.map((idempotencyKey, index) => [idempotencyKey, closedRecords[index]]));
    return idempotencyKeys.map((idempotencyKey) => {
      const record = findOpen(idempotencyKey) ?? recordsByKey.get(idempotencyKey);
      return isDead(record) && findQueued(idempotencyKey) ? undefined : record;
    });
  }

  /** Stores `closed`, which is `record` with its outcome, or appends its retry to `queuedPayments`. It returns the names for the index. */
  private async closePayment(record: PaymentRecord, closed: PaymentRecord, queuedPayments: QueuedPayment[], isNonceReserved: boolean): Promise<Hex[]> {
    this.onOutcome(record, closed);
    const retryTerms = getRetryTerms(this.client.chain, closed, isNonceReserved);
    if (retryTerms) queuedPayments.push(retryTerms);
    // No app repeats the key of a payment that fills a gap or reserves nonces.
    return retryTerms || closed.idempotencyKey.startsWith(GAP_KEY_PREFIX) ? [] : this.closedPayments.saveRecord(closed);
  }

  private withState<T>(operation: (state: WalletState) => Promise<T>): Promise<T> {
    return this.state.runExclusive(async () => {
      await this.closedPayments.unstored.removeProbe();
      const state = (await this.state.read()) ?? EMPTY_STATE;
      if (this.unstoredKey === undefined) return operation(state);
      const findStored = createKeyLookup((this.storedQueue = state.queuedPayments));
      return operation({ ...state, queuedPayments: [...state.queuedPayments, ...this.unstoredQueue.filter(({ idempotencyKey }) => !findStored(idempotencyKey))] });
    });
  }

  private async writeState(state: WalletState): Promise<void> {
    if (this.unstoredKey === undefined) return this.state.write(state);
    const [findStored, ownKey] = [createKeyLookup(this.storedQueue), canonicalizeText(this.unstoredKey)];
    const isUnstored = ({ idempotencyKey }: QueuedPayment) => !findStored(idempotencyKey) && canonicalizeText(idempotencyKey) === ownKey;
    await this.state.write({ ...state, queuedPayments: state.queuedPayments.filter((terms) => !isUnstored(terms)) });
    this.unstoredQueue = state.queuedPayments.filter(isUnstored);
  }
}
