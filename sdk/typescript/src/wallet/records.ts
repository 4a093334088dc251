// The stored forms of a wallet's state, and their migration from earlier storage versions.
import { bytesToHex, decodeText, encodeText, hexToBytes } from '../bytes.ts';
import { bool, boundedBytes, decode, enumeration, fixedBytes, hash, list, mapCodec, optional, struct, u64, type Decoded } from '../protocol/codec.ts';
import { address, MAX_MEMO_SIZE, Transfer } from '../protocol/structures.ts';
import { NonceSet } from './nonce-set.ts';

/** The most UTF-8 bytes in an idempotency key. */
export const MAX_IDEMPOTENCY_KEY_SIZE = 256;
/** Counts queued payments too. It keeps the state below the 2 MB that Android's AsyncStorage can read. */
export const MAX_OPEN_PAYMENT_COUNT = 1280;

/** Starts the key of a transfer of 1 to the wallet's own account, which takes an expired transfer's nonce so that later ones can execute, or reserves nonces. */
export const GAP_KEY_PREFIX = 'nonce-gap/';

const idempotencyKey = mapCodec(boundedBytes(MAX_IDEMPOTENCY_KEY_SIZE), (bytes) => decodeText(bytes) ?? '', encodeText);

const reference = mapCodec(fixedBytes(16), bytesToHex, hexToBytes);

const version1Fields = {
  idempotencyKey,
  chainId: hash,
  transfer: Transfer,
  /** The deadline of the newest verified inclusion list that has not resolved as `skipped`. */
  deadline: optional(u64),
  outcome: optional(struct({
    kind: enumeration(['final', 'failed', 'replaced', 'expired']),
    /** The encoded receipt. For `replaced` it is that of the other transfer. */
    receipt: optional(boundedBytes(1 << 20)),
  })),
};

/** One signed payment. It is open until it has an outcome. */
export const PaymentRecord = struct({
  ...version1Fields,
  /** No lower nonce has paid the key. It is 0 unless the request had `isNewKey`. */
  firstNonce: u64,
  /** A node has answered a submission before the expiry. Otherwise the device was offline, and an expired payment is queued again. */
  isReceived: bool,
  /** No read of the account preceded the signature, so a replaced payment is queued again. */
  hasCachedNonce: bool,
});
export type PaymentRecord = Decoded<typeof PaymentRecord>;

/** Reports whether the transfer of `record` provably moved no money and never can. */
export const isDead = (record: PaymentRecord | undefined): boolean => record?.outcome !== undefined && record.outcome.kind !== 'final';

/** The flags of a record that is never queued again. */
export const NO_REQUEUE_FLAGS = { firstNonce: 0n, isReceived: true, hasCachedNonce: false };

const version2QueuedFields = { idempotencyKey, recipient: address, amount: u64, fee: u64, memo: boundedBytes(MAX_MEMO_SIZE), allowHighFee: bool, firstNonce: u64 };

/** A payment that waits to be signed. Unless `isFeeNamed`, its fee follows the `min_fee` of the chain that it is signed for. */
const QueuedPayment = struct({ ...version2QueuedFields, isFeeNamed: bool });
export type QueuedPayment = Decoded<typeof QueuedPayment>;
/** A request in canonical form. A new key has no `firstNonce` until it is stored. `needsGoingFee`, `allowRetry` and `expiry` are not stored. */
export type PaymentTerms = Omit<QueuedPayment, 'firstNonce'> & { firstNonce: bigint | undefined; needsGoingFee?: boolean; allowRetry?: boolean; expiry?: bigint };

/** Reports whether `terms` are to be signed, given the record of their key. */
export const needsTransfer = ({ allowRetry = false }: PaymentTerms, record: PaymentRecord | undefined): boolean => !record || (allowRetry && isDead(record));

/** A final transfer which announces that its device signs the nonces below `endNonce` without waiting for receipts, with expiries of at most `lastNumber`. */
const Reservation = struct({ chainId: hash, nonce: u64, endNonce: u64, lastNumber: u64, isOwn: bool });
export type Reservation = Decoded<typeof Reservation>;

/** Open payments share one value with the nonces, so that one atomic write reserves a nonce and binds its key. */
export const WalletState = struct({
  /** The account's nonce as last proven. */
  accountNonce: optional(u64),
  /** The used nonces whose transfers are recorded by reference. Any other used nonce may have paid any idempotency key. */
  knownNonces: NonceSet,
  openPayments: list(PaymentRecord, MAX_OPEN_PAYMENT_COUNT),
  queuedPayments: list(QueuedPayment, MAX_OPEN_PAYMENT_COUNT),
  /** Those among `knownNonces` that were active at the last receipt. */
  reservations: list(Reservation, MAX_OPEN_PAYMENT_COUNT),
  /** Counts the payments that were removed from the queue. A call that began before a removal does not store that payment again. */
  cancellationCount: u64,
  /** The references of the last of them, oldest first. */
  cancelledReferences: list(reference, MAX_OPEN_PAYMENT_COUNT),
});
export type WalletState = Decoded<typeof WalletState>;

export const EMPTY_STATE: WalletState = { accountNonce: undefined, knownNonces: [], openPayments: [], queuedPayments: [], reservations: [], cancellationCount: 0n, cancelledReferences: [] };

const Version1Record = mapCodec(struct(version1Fields), (record): PaymentRecord => ({ ...record, ...NO_REQUEUE_FLAGS }), (record) => record);
const Version1State = struct({ accountNonce: optional(u64), openPayments: list(Version1Record, 256) });

const Version2State = struct({
  accountNonce: optional(u64),
  knownNonces: NonceSet,
  openPayments: list(PaymentRecord, MAX_OPEN_PAYMENT_COUNT),
  queuedPayments: list(struct(version2QueuedFields), MAX_OPEN_PAYMENT_COUNT),
  reservations: list(Reservation, MAX_OPEN_PAYMENT_COUNT),
});

export const decodeEarlierRecord = (content: Uint8Array, version: number): PaymentRecord => decode(version === 1 ? Version1Record : PaymentRecord, content);

export function decodeEarlierState(content: Uint8Array, version: number): WalletState {
  if (version === 2) {
    const state = decode(Version2State, content);
    return { ...EMPTY_STATE, ...state, queuedPayments: state.queuedPayments.map((terms) => ({ ...terms, isFeeNamed: false })) };
  }
  // The transfers of version 1 have no reference, so a search of their nonces could find nothing.
  const state = decode(Version1State, content);
  return { ...EMPTY_STATE, ...state, knownNonces: state.accountNonce ? [{ start: 0n, end: state.accountNonce }] : [] };
}
