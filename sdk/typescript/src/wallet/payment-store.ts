// A wallet's durable state. The invariant that prevents double payments: an idempotency key is bound to one signed
// transfer, in storage, before that transfer leaves the device, and the binding is never replaced.
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, decodeText, encodeText, equalBytes, type Hex } from '../bytes.ts';
import { StoredValue, type KeyValueStorage } from '../client/storage.ts';
import { requireCondition } from '../errors.ts';
import { boundedBytes, enumeration, hash, list, mapCodec, optional, struct, u64, type Decoded } from '../protocol/codec.ts';
import { Transfer } from '../protocol/structures.ts';

/** The most UTF-8 bytes in an idempotency key. */
export const MAX_IDEMPOTENCY_KEY_SIZE = 256;
const MAX_OPEN_PAYMENT_COUNT = 256;

/** Starts the key of a transfer of 1 to the wallet's own account, which takes an expired transfer's nonce so that later ones can execute. */
export const GAP_KEY_PREFIX = 'nonce-gap/';

const Outcome = struct({
  kind: enumeration(['final', 'failed', 'replaced', 'expired']),
  /** The encoded receipt. For `replaced` it is that of the other transfer. */
  receipt: optional(boundedBytes(1 << 20)),
});
/** The proven end of a payment. */
export type Outcome = Decoded<typeof Outcome>;

const PaymentRecord = struct({
  idempotencyKey: mapCodec(boundedBytes(MAX_IDEMPOTENCY_KEY_SIZE), (bytes) => decodeText(bytes) ?? '', encodeText),
  chainId: hash,
  transfer: Transfer,
  /** The deadline of the newest verified inclusion list that has not resolved as `skipped`. */
  deadline: optional(u64),
  outcome: optional(Outcome),
});
/** One payment. It is open until it has an outcome. */
export type PaymentRecord = Decoded<typeof PaymentRecord>;

/** Open payments share one value with `minNonce`, so that one atomic write reserves a nonce and binds its key. */
const WalletState = struct({ minNonce: optional(u64), openPayments: list(PaymentRecord, MAX_OPEN_PAYMENT_COUNT) });
type WalletState = Decoded<typeof WalletState>;

/** A forgotten key may belong to a new transfer while a call still delivers the old one. */
function isSamePayment(left: PaymentRecord, right: PaymentRecord): boolean {
  return left.idempotencyKey === right.idempotencyKey && equalBytes(left.transfer.signature, right.transfer.signature);
}

function raiseMinNonce(state: WalletState, nonce: bigint): WalletState {
  return state.minNonce !== undefined && state.minNonce >= nonce ? state : { ...state, minNonce: nonce };
}

/** Returns the lowest nonce that is neither used nor reserved. */
function findFreeNonce({ minNonce, openPayments }: WalletState): bigint {
  const reservedNonces = new Set(openPayments.map(({ transfer }) => transfer.nonce));
  let nonce = minNonce ?? 0n;
  while (reservedNonces.has(nonce)) nonce++;
  return nonce;
}

/** Every operation reads the storage under a lock, so instances on one storage object agree. */
export class PaymentStore {
  private readonly storage: KeyValueStorage;
  private readonly key: string;
  private readonly state: StoredValue<WalletState>;

  constructor(storage: KeyValueStorage, storagePrefix: string, address: Hex) {
    this.storage = storage;
    this.key = `${storagePrefix}wallet/${address}`;
    this.state = new StoredValue(storage, this.key, WalletState);
  }

  findPayment(idempotencyKey: string): Promise<PaymentRecord | undefined> {
    return this.withState((state) => this.findInState(state, idempotencyKey));
  }

  /** Returns the open payments in nonce order. */
  listOpenPayments(): Promise<PaymentRecord[]> {
    return this.withState(({ openPayments }) => Promise.resolve(openPayments.sort((left, right) => Number(left.transfer.nonce - right.transfer.nonce))));
  }

  /** Reports whether the account's nonce has ever been proven. */
  hasAccountNonce(): Promise<boolean> {
    return this.withState(({ minNonce }) => Promise.resolve(minNonce !== undefined));
  }

  /** Records that the account's nonce is at least `nonce`. */
  saveAccountNonce(nonce: bigint): Promise<void> {
    return this.withState(async (state) => {
      const raised = raiseMinNonce(state, nonce);
      if (raised !== state) await this.state.write(raised);
    });
  }

  /** Returns the payment of `idempotencyKey`. If there is none, it signs and stores one with the lowest nonce that is neither used nor reserved. */
  openPayment(idempotencyKey: string, chainId: Hex, signWithNonce: (nonce: bigint) => Promise<Transfer>): Promise<PaymentRecord> {
    return this.withState(async (state) => {
      const existing = await this.findInState(state, idempotencyKey);
      if (existing) return existing;
      requireCondition(state.openPayments.length < MAX_OPEN_PAYMENT_COUNT, 'too_many_payments', `the wallet has ${MAX_OPEN_PAYMENT_COUNT} open payments`);
      return this.addPayment(state, idempotencyKey, chainId, await signWithNonce(findFreeNonce(state)));
    });
  }

  /** Signs and stores a payment for the lowest free nonce if `blocked` is open and waits for it. Reports whether it did. */
  fillNonceGap(blocked: PaymentRecord, signWithNonce: (nonce: bigint) => Promise<Transfer>): Promise<boolean> {
    return this.withState(async (state) => {
      const nonce = findFreeNonce(state);
      const { openPayments } = state;
      if (nonce > blocked.transfer.nonce || openPayments.length >= MAX_OPEN_PAYMENT_COUNT || !openPayments.some((other) => isSamePayment(other, blocked))) return false;
      const transfer = await signWithNonce(nonce);
      await this.addPayment(state, `${GAP_KEY_PREFIX}${nonce}/${transfer.expiry}`, blocked.chainId, transfer);
      return true;
    });
  }

  /** Replaces the record of a payment, if that is still open. */
  updatePayment(record: PaymentRecord): Promise<void> {
    return this.withState((state) => {
      const openPayments = state.openPayments.map((other) => (isSamePayment(other, record) ? record : other));
      return this.state.write({ ...state, openPayments });
    });
  }

  /** Stores an outcome, and only then releases the payment's nonce. It writes nothing if the payment is already closed. */
  closePayment(record: PaymentRecord, outcome: Outcome): Promise<PaymentRecord> {
    return this.withState(async (state) => {
      const closed = { ...record, outcome };
      const openPayments = state.openPayments.filter((other) => !isSamePayment(other, record));
      if (openPayments.length === state.openPayments.length) return closed;
      // No app repeats the key of a payment that fills a gap, so it needs no record.
      if (!record.idempotencyKey.startsWith(GAP_KEY_PREFIX)) await this.getClosedPayment(record.idempotencyKey).write(closed);
      await this.state.write({ ...(outcome.kind === 'expired' ? state : raiseMinNonce(state, record.transfer.nonce + 1n)), openPayments });
      return closed;
    });
  }

  /** Removes a closed payment. */
  removePayment(idempotencyKey: string): Promise<void> {
    return this.withState(({ openPayments }) => {
      requireCondition(!openPayments.some((record) => record.idempotencyKey === idempotencyKey), 'invalid_argument', `payment ${JSON.stringify(idempotencyKey)} is open`);
      return this.getClosedPayment(idempotencyKey).remove();
    });
  }

  private async addPayment(state: WalletState, idempotencyKey: string, chainId: Hex, transfer: Transfer): Promise<PaymentRecord> {
    const record = { idempotencyKey, chainId, transfer, deadline: undefined, outcome: undefined };
    await this.state.write({ ...state, openPayments: [...state.openPayments, record] });
    return record;
  }

  /** A crash in `closePayment` leaves a payment both open and closed. The open record wins, so that it is closed again. */
  private async findInState({ openPayments }: WalletState, idempotencyKey: string): Promise<PaymentRecord | undefined> {
    return openPayments.find((record) => record.idempotencyKey === idempotencyKey) ?? this.getClosedPayment(idempotencyKey).read();
  }

  private getClosedPayment(idempotencyKey: string): StoredValue<PaymentRecord> {
    return new StoredValue(this.storage, `${this.key}/${bytesToHex(sha256(encodeText(idempotencyKey)))}`, PaymentRecord);
  }

  private withState<T>(operation: (state: WalletState) => Promise<T>): Promise<T> {
    return this.state.runExclusive(async () => operation((await this.state.read()) ?? { minNonce: undefined, openPayments: [] }));
  }
}
