// The stored forms of a wallet's state, and their migration from earlier storage versions.
import { bytesToHex, decodeText, encodeText, hexToBytes, type Hex } from '../bytes.ts';
import { bool, boundedBytes, decode, enumeration, fixedBytes, hash, list, mapCodec, optional, struct, u64, type Decoded } from '../protocol/codec.ts';
import { address, MAX_MEMO_SIZE, Transfer, TransferTerms } from '../protocol/structures.ts';
import { NonceSet } from './nonce-set.ts';

/** The most UTF-8 bytes in an idempotency key. */
export const MAX_IDEMPOTENCY_KEY_SIZE = 256;
/** Counts queued payments too. It keeps the state below the 2 MB that Android's AsyncStorage can read. */
export const MAX_OPEN_PAYMENT_COUNT = 1280;
/** The most keys that a wallet's reservations bind together. Their references take 700 KB of storage. */
export const MAX_RESERVED_COUNT = 32_768;
export const INDEX_SEGMENT_LENGTH = 256;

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

const version2Fields = {
  ...version1Fields,
  /** No lower nonce has paid the key. It is 0 unless the request had `isNewKey`. */
  firstNonce: u64,
  /** A node has answered a submission before the expiry. Otherwise the device was offline, and an expired payment is queued again. */
  isReceived: bool,
  /** No read of the account preceded the signature, so a replaced payment is queued again. */
  hasCachedNonce: bool,
};

/** One signed payment. It is open until it has an outcome. A `final` one has no receipt once the app has forgotten it. */
export const PaymentRecord = struct({ ...version2Fields, allowSameTerms: bool });
/** A record that was read from an ImportedPartition has its `importedName`, and no receipt. */
export type PaymentRecord = Decoded<typeof PaymentRecord> & { importedName?: Hex };

/** Reports whether the transfer of `record` provably moved no money and never can. */
export const isDead = (record: PaymentRecord | undefined): boolean => record?.outcome !== undefined && record.outcome.kind !== 'final';

/** The flags of a record that is never queued again. */
export const NO_REQUEUE_FLAGS = { firstNonce: 0n, isReceived: true, hasCachedNonce: false, allowSameTerms: false };

const version2QueuedFields = { idempotencyKey, recipient: address, amount: u64, fee: u64, memo: boundedBytes(MAX_MEMO_SIZE), allowHighFee: bool, firstNonce: u64 };

/** A payment that waits to be signed. Unless `isFeeNamed`, its fee follows the `min_fee` of the chain that it is signed for. */
const QueuedPayment = struct({ ...version2QueuedFields, isFeeNamed: bool, allowSameTerms: bool });
export type QueuedPayment = Decoded<typeof QueuedPayment>;
/** A request in canonical form. A new key has no `firstNonce` until it is stored. The optional fields are not stored in the queue. */
export type PaymentTerms = Omit<QueuedPayment, 'firstNonce'> & { firstNonce: bigint | undefined; needsGoingFee?: boolean; allowRetry?: boolean; expiry?: bigint; nonce?: bigint; boundReferences?: Hex[]; isKeyRandom?: boolean };

/** Reports whether `terms` are to be signed, given the record of their key. */
export const needsTransfer = ({ allowRetry = false }: PaymentTerms, record: PaymentRecord | undefined): boolean => !record || (allowRetry && isDead(record));

const reservationFields = { chainId: hash, nonce: u64, endNonce: u64, lastNumber: u64 };

/** A final transfer which announces that its device signs the nonces below `endNonce` without waiting for receipts, with expiries of at most `lastNumber`. */
const Reservation = struct({ ...reservationFields, reference: optional(reference) });
export type Reservation = Decoded<typeof Reservation>;

/** The keys of this storage's reservation with `reference` and `nonce`. Element i of `boundReferences` is signed only with nonce `nonce` + 1 + i. */
const Binding = struct({ reference, nonce: u64, boundReferences: list(reference, MAX_RESERVED_COUNT) });
export type Binding = Decoded<typeof Binding>;
export const Bindings = list(Binding, MAX_RESERVED_COUNT);

/** The expiries of invoices, by the references of their payments. */
export const Deadlines = list(struct({ reference, deadlineMs: u64 }), MAX_OPEN_PAYMENT_COUNT);

/** The most stored nonces of prepared transfers that can still execute, and of the others. They take 800 KB of storage. */
export const MAX_LIVE_PREPARED_COUNT = 8192;
export const MAX_ENDED_PREPARED_COUNT = 1024;

/** Stands for the transfers that `buildPayment` has returned for one key, all at one nonce. */
const PreparedNonce = struct({ reference, chainId: hash, nonce: u64, expiry: u64 });
export type PreparedNonce = Decoded<typeof PreparedNonce>;
export const PreparedNonceList = list(PreparedNonce, MAX_LIVE_PREPARED_COUNT + MAX_ENDED_PREPARED_COUNT);

/** The imported transfers whose record names have one prefix. */
export const ImportedPartition = list(struct({
  name: reference,
  chainId: hash,
  isExecuted: bool,
  transfer: TransferTerms,
}), 1 << 16);
export type ImportedPartition = Decoded<typeof ImportedPartition>;

/** A part of the index of final records. A fingerprint is the first 8 bytes of a record's name. */
export const IndexSegment = struct({ previousHash: optional(hash), fingerprints: list(u64, INDEX_SEGMENT_LENGTH) });
export type IndexSegment = Decoded<typeof IndexSegment>;

/** Open payments share one value with the nonces, so that one atomic write reserves a nonce and binds its key. */
export const WalletState = struct({
  /** The account's nonce as last proven. */
  accountNonce: optional(u64),
  /** The used nonces whose transfers are recorded by reference. Any other used nonce may have paid any idempotency key. */
  knownNonces: NonceSet,
  /** The nonces that an earlier storage version counted as known. It may lack their records, so they are searched once, unless every endpoint lacks them. */
  earlierNonces: NonceSet,
  /** The lowest nonce whose transfer a search found and could not store. No earlier nonce from there on counts as known because it is pruned. */
  firstUnstoredNonce: optional(u64),
  openPayments: list(PaymentRecord, MAX_OPEN_PAYMENT_COUNT),
  queuedPayments: list(QueuedPayment, MAX_OPEN_PAYMENT_COUNT),
  /** Those among `knownNonces` that were active at the last receipt. */
  reservations: list(Reservation, MAX_OPEN_PAYMENT_COUNT),
  /** Counts the payments that were removed from the queue. A call that began before a removal does not store that payment again. */
  cancellationCount: u64,
  /** The references of the last of them, oldest first. */
  cancelledReferences: list(reference, MAX_OPEN_PAYMENT_COUNT),
  /** The index has names of transfers that another storage or release signed, possibly under a key that is not canonical. */
  hasImports: bool,
  /** The last segment of the index. */
  paidIndex: IndexSegment,
});
export type WalletState = Decoded<typeof WalletState>;

export const EMPTY_STATE: WalletState = { accountNonce: undefined, knownNonces: [], earlierNonces: [], firstUnstoredNonce: undefined, openPayments: [], queuedPayments: [], reservations: [], cancellationCount: 0n, cancelledReferences: [], hasImports: false, paidIndex: { previousHash: undefined, fingerprints: [] } };

const Version1Record = mapCodec(struct(version1Fields), (record): PaymentRecord => ({ ...record, ...NO_REQUEUE_FLAGS }), (record) => record);
const Version1State = struct({ accountNonce: optional(u64), openPayments: list(Version1Record, 256) });

const Version2Record = mapCodec(struct(version2Fields), (record): PaymentRecord => ({ ...record, allowSameTerms: false }), (record) => record);
const Version2State = struct({
  accountNonce: optional(u64),
  knownNonces: NonceSet,
  openPayments: list(Version2Record, MAX_OPEN_PAYMENT_COUNT),
  queuedPayments: list(struct(version2QueuedFields), MAX_OPEN_PAYMENT_COUNT),
  reservations: list(struct({ ...reservationFields, isOwn: bool }), MAX_OPEN_PAYMENT_COUNT),
});

export const decodeEarlierRecord = (content: Uint8Array, version: number): PaymentRecord => decode(version === 1 ? Version1Record : Version2Record, content);

export function decodeEarlierState(content: Uint8Array, version: number): WalletState {
  if (version === 2) {
    const state = decode(Version2State, content);
    const queuedPayments = state.queuedPayments.map((terms) => ({ ...terms, isFeeNamed: false, allowSameTerms: false }));
    // Its reservations bind no keys, so they count as another device's.
    return { ...EMPTY_STATE, ...state, knownNonces: [], earlierNonces: state.knownNonces, queuedPayments, reservations: state.reservations.map((reservation) => ({ ...reservation, reference: undefined })) };
  }
  const state = decode(Version1State, content);
  return { ...EMPTY_STATE, ...state, earlierNonces: state.accountNonce ? [{ start: 0n, end: state.accountNonce }] : [] };
}
