// A wallet's durable state. The invariant that prevents double payments: an idempotency key is bound to one signed
// transfer, in storage, before that transfer leaves the device, and only a proof ends the binding.
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, encodeText, equalBytes, type Hex } from '../bytes.ts';
import type { LightClient } from '../client/light-client.ts';
import { StoredValue } from '../client/storage.ts';
import { requireCondition } from '../errors.ts';
import { convertAddressToHex } from '../protocol/address.ts';
import { computeTransferId, deriveAddress } from '../protocol/hashes.ts';
import type { VerifiedAccount, VerifiedReceipt } from '../protocol/receipt.ts';
import { deriveReference } from '../protocol/reference.ts';
import { addNonce, hasNonce } from './nonce-set.ts';
import { convertReceipt, getRetryTerms, isExpired, resolvePayment } from './outcome.ts';
import { decodeEarlierRecord, decodeEarlierState, EMPTY_STATE, GAP_KEY_PREFIX, isDead, MAX_OPEN_PAYMENT_COUNT, needsTransfer, PaymentRecord, WalletState, type PaymentTerms, type QueuedPayment } from './records.ts';
import { adjustQueuedFee } from './request.ts';
import { isReservationActive, parseReservation } from './reservation.ts';

/** Returns the open payment of `terms`. */
type SignPayment = (terms: PaymentTerms, nonce: bigint) => Promise<PaymentRecord>;

/** Decides, under the storage's lock, what is signed. */
export interface SigningPolicy {
  /** Returns the terms to sign now: some of `candidates`, or a reservation. */
  selectPayments: (state: WalletState, candidates: PaymentTerms[], findRecords: (idempotencyKeys: string[]) => Promise<unknown[]>) => Promise<PaymentTerms[]>;
  signPayment: SignPayment;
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
  private readonly key: string;
  private readonly state: StoredValue<WalletState>;

  constructor(client: LightClient, senderKey: Hex) {
    this.client = client;
    this.senderKey = senderKey;
    this.key = `${client.storagePrefix}wallet/${convertAddressToHex(deriveAddress(senderKey))}`;
    this.state = new StoredValue(client.storage, this.key, WalletState, decodeEarlierState);
  }

  readState(): Promise<WalletState> {
    return this.withState((state) => Promise.resolve(state));
  }

  /** Returns the signed or queued payment of each key, or undefined. */
  findPayments(idempotencyKeys: string[]): Promise<(PaymentRecord | PaymentTerms | undefined)[]> {
    return this.withState(async (state) => {
      const records = await this.findInState(state, idempotencyKeys);
      return idempotencyKeys.map((key, index) => records[index] ?? state.queuedPayments.find(({ idempotencyKey }) => idempotencyKey === key));
    });
  }

  /**
   * Stores each of `payments` that needs a transfer: signed, with the lowest free nonces, if `policy` selects it, and otherwise
   * queued. With `source` `queue` the key must still be in the queue. Otherwise it must not be there, nor have been cancelled
   * since the state had `source.cancellationCount`.
   */
  addPayments(payments: PaymentTerms[], source: CallStart | 'queue', policy?: SigningPolicy): Promise<void> {
    return this.withState(async (state) => {
      const queue = new Map(state.queuedPayments.map((terms) => [terms.idempotencyKey, terms]));
      const records = await this.findInState(state, payments.map(({ idempotencyKey }) => idempotencyKey));
      const candidates: QueuedPayment[] = [];
      for (const [index, requested] of payments.entries()) {
        const queued = queue.get(requested.idempotencyKey);
        if (Boolean(queued) !== (source === 'queue') || (source !== 'queue' && this.isCancelledSince(state, source, requested))) continue;
        if (!needsTransfer(requested, records[index])) queue.delete(requested.idempotencyKey);
        else candidates.push(queued ? adjustQueuedFee(this.client.chain, queued) : { ...requested, firstNonce: requested.firstNonce ?? state.accountNonce ?? 0n });
      }
      for (const terms of candidates) queue.set(terms.idempotencyKey, terms);
      const openPayments = [...state.openPayments];
      requireCondition(queue.size <= state.queuedPayments.length || openPayments.length + queue.size <= MAX_OPEN_PAYMENT_COUNT, 'too_many_payments', `the wallet would have more than ${MAX_OPEN_PAYMENT_COUNT} open payments`);
      if (policy && candidates.length > 0) {
        const nonces = generateFreeNonces(state);
        for (const terms of await policy.selectPayments(state, candidates, (keys) => this.findInState(state, keys))) {
          openPayments.push(await policy.signPayment(terms, nonces.next().value));
          queue.delete(terms.idempotencyKey);
        }
      }
      if (openPayments.length !== state.openPayments.length || queue.size !== state.queuedPayments.length) await this.state.write({ ...state, openPayments, queuedPayments: [...queue.values()] });
    });
  }

  /** Signs and stores a payment for each free nonce that blocks an app's unexpired payment, and returns the open payments. */
  fillNonceGaps(signPayment: SignPayment): Promise<PaymentRecord[]> {
    const { chain, latestHeader } = this.client;
    return this.withState(async (state) => {
      const blocked = state.openPayments.filter(({ idempotencyKey, chainId, transfer }) => chainId === chain.id && transfer.expiry > latestHeader.number && !idempotencyKey.startsWith(GAP_KEY_PREFIX));
      const openPayments = [...state.openPayments];
      for (const nonce of generateFreeNonces(state)) {
        if (openPayments.length === MAX_OPEN_PAYMENT_COUNT || !blocked.some(({ transfer }) => transfer.nonce > nonce)) break;
        const terms = { idempotencyKey: `${GAP_KEY_PREFIX}${nonce}/${latestHeader.number}`, recipient: deriveAddress(this.senderKey), amount: 1n, fee: chain.parameters.minFee, memo: new Uint8Array(), allowHighFee: false, isFeeNamed: false, firstNonce: nonce };
        openPayments.push(await signPayment(terms, nonce));
      }
      if (openPayments.length > state.openPayments.length) await this.state.write({ ...state, openPayments });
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
      if (state.openPayments.some(needsChange)) await this.state.write({ ...state, openPayments: state.openPayments.map((record) => (needsChange(record) ? { ...record, ...change } : record)) });
    });
  }

  /** Closes the payments that `receipts` resolve, and records the account's other transfers by reference. */
  async saveReceipts(receipts: VerifiedReceipt[]): Promise<void> {
    if (receipts.length === 0) return;
    return this.withState(async (state) => {
      let { accountNonce, knownNonces } = state;
      const openPayments = new Set(state.openPayments);
      const queuedPayments = [...state.queuedPayments];
      const reservations = [...state.reservations];
      const importedReferences = new Set<Hex>();
      const paymentsByNonce = new Map(state.openPayments.map((record) => [record.transfer.nonce, record]));
      const paymentsByReference = new Map(state.openPayments.map((record) => [deriveReference(this.senderKey, record.idempotencyKey), record]));
      for (const receipt of receipts) {
        const { reference, result, transfer: { senderKey, nonce } } = receipt;
        if (senderKey !== this.senderKey || result === 'skipped' || (hasNonce(knownNonces, nonce) && !paymentsByNonce.has(nonce))) continue;
        const holder = paymentsByNonce.get(nonce);
        const reservation = parseReservation(receipt);
        if (reservation) reservations.push({ ...reservation, isOwn: holder !== undefined && computeTransferId(holder.chainId, holder.transfer) === receipt.id });
        const isNonceReserved = reservations.some(({ isOwn, endNonce }) => !isOwn && nonce < endNonce);
        const sameIntent = reference === undefined ? undefined : paymentsByReference.get(reference);
        if (reference !== undefined && !(sameIntent && openPayments.has(sameIntent))) {
          const stored = this.getClosedPayment(reference);
          importedReferences.add(reference);
          if ((await stored.read())?.outcome?.kind !== 'final') await stored.write(convertReceipt(receipt));
        }
        for (const record of [sameIntent, holder]) {
          const closed = record && openPayments.has(record) && resolvePayment(record, receipt);
          if (closed && openPayments.delete(record)) await this.closePayment(closed, queuedPayments, isNonceReserved);
        }
        knownNonces = addNonce(knownNonces, nonce);
        if (nonce >= (accountNonce ?? 0n)) accountNonce = nonce + 1n;
      }
      const isUnpaid = ({ idempotencyKey }: PaymentTerms) => !importedReferences.has(deriveReference(this.senderKey, idempotencyKey));
      await this.state.write({ ...state, accountNonce, knownNonces, openPayments: [...openPayments], queuedPayments: queuedPayments.filter(isUnpaid), reservations: reservations.filter((reservation) => isReservationActive(this.client, reservation, accountNonce)) });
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
      for (const record of expired) await this.closePayment({ ...record, outcome: { kind: 'expired', receipt: undefined } }, queuedPayments, false);
      if (expired.size > 0 || accountNonce !== state.accountNonce) await this.state.write({ ...state, accountNonce, queuedPayments, openPayments: state.openPayments.filter((record) => !expired.has(record)) });
    });
  }

  /** Removes a queued payment, and reports whether it was queued. */
  dequeuePayment(idempotencyKey: string): Promise<boolean> {
    return this.withState(async (state) => {
      const queuedPayments = state.queuedPayments.filter((terms) => terms.idempotencyKey !== idempotencyKey);
      if (queuedPayments.length === state.queuedPayments.length) return false;
      const cancelledReferences = [...state.cancelledReferences, deriveReference(this.senderKey, idempotencyKey)].slice(-MAX_OPEN_PAYMENT_COUNT);
      await this.state.write({ ...state, queuedPayments, cancelledReferences, cancellationCount: state.cancellationCount + 1n });
      // Another device may have paid it.
      return !(await this.findInState(state, [idempotencyKey]))[0];
    });
  }

  /** Removes a closed payment. */
  removePayment(idempotencyKey: string): Promise<void> {
    return this.withState(async ({ openPayments, queuedPayments }) => {
      requireCondition(![...openPayments, ...queuedPayments].some((record) => record.idempotencyKey === idempotencyKey), 'invalid_argument', `payment ${JSON.stringify(idempotencyKey)} is open`);
      for (const stored of this.listClosedValues(idempotencyKey)) await stored.remove();
    });
  }

  /** Every key counts as cancelled if the state no longer lists all the cancellations since `start`. */
  private isCancelledSince({ cancellationCount, cancelledReferences }: WalletState, start: CallStart, { idempotencyKey }: PaymentTerms): boolean {
    const count = Number(cancellationCount - start.cancellationCount);
    return count > 0 && (count > cancelledReferences.length || cancelledReferences.includes(deriveReference(this.senderKey, idempotencyKey), -count));
  }

  /**
   * A closed payment is written before the state releases its nonce. After a crash between the two the open record wins, so that it is closed again.
   * A queued retry hides the dead record of its key.
   */
  private findInState({ openPayments, queuedPayments }: WalletState, idempotencyKeys: string[]): Promise<(PaymentRecord | undefined)[]> {
    const paymentsByKey = new Map(openPayments.map((record) => [record.idempotencyKey, record]));
    return Promise.all(idempotencyKeys.map(async (idempotencyKey) => {
      let record = paymentsByKey.get(idempotencyKey);
      if (record) return record;
      for (const stored of this.listClosedValues(idempotencyKey)) record ??= await stored.read();
      requireCondition(!record?.idempotencyKey || record.idempotencyKey === idempotencyKey, 'invalid_storage', `the stored payment of ${JSON.stringify(idempotencyKey)} belongs to another idempotency key`);
      if (isDead(record) && queuedPayments.some((terms) => terms.idempotencyKey === idempotencyKey)) return undefined;
      return record && { ...record, idempotencyKey };
    }));
  }

  /** Stores a record with its outcome, or appends its retry to `queuedPayments`. */
  private async closePayment(record: PaymentRecord, queuedPayments: QueuedPayment[], isNonceReserved: boolean): Promise<void> {
    const retryTerms = getRetryTerms(this.client.chain, record, isNonceReserved);
    if (retryTerms) queuedPayments.push(retryTerms);
    // No app repeats the key of a payment that fills a gap or reserves nonces.
    else if (!record.idempotencyKey.startsWith(GAP_KEY_PREFIX)) await this.getClosedPayment(deriveReference(this.senderKey, record.idempotencyKey)).write(record);
  }

  /** Storage version 1 names a closed payment by the hash of its key. */
  private listClosedValues(idempotencyKey: string): StoredValue<PaymentRecord>[] {
    return [deriveReference(this.senderKey, idempotencyKey), bytesToHex(sha256(encodeText(idempotencyKey)))].map((name) => this.getClosedPayment(name));
  }

  private getClosedPayment(name: Hex): StoredValue<PaymentRecord> {
    return new StoredValue(this.client.storage, `${this.key}/${name}`, PaymentRecord, decodeEarlierRecord);
  }

  private withState<T>(operation: (state: WalletState) => Promise<T>): Promise<T> {
    return this.state.runExclusive(async () => operation((await this.state.read()) ?? EMPTY_STATE));
  }
}
