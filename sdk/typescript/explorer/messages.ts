// What the page and its worker send to each other. The worker does all fetching and verification, so the page stays responsive.
import type { Address, BucketSigners, Header, Hex, HistoryPage, NetworkState, Payment, PaymentRequest, VerifiedAccount, VerifiedEvidence, VerifiedFraud, VerifiedInclusionList, VerifiedReceipt } from '../src/index.ts';
import type { Descriptor, Result, UnsignedTransfer } from '../src/protocol/structures.ts';
import type { Unit } from '../src/protocol/unit.ts';

/** The rows of each live table. */
export const VISIBLE_ROW_COUNT = 12;
export const BUCKET_PAGE_LENGTH = 100;

/** A verified block. */
export interface BlockView {
  hash: Hex;
  header: Header;
  signerCount: number;
  buckets: BucketSigners[];
}

/** The verified genesis. */
export interface ChainView {
  id: Hex;
  name: string;
  isTestNetwork: boolean;
  accountCount: bigint;
}

/** The values that an epoch can change. The counts are those of the latest block. */
export interface EpochView {
  producerCount: number;
  checkerCount: number;
  bucketCount: number;
  minFee: bigint;
  unit: Unit;
}

/** What the node says of itself, which cannot be verified. */
export interface NodeClaims {
  chainId: Hex;
  name: string;
  role: 'producer' | 'gateway' | 'checker';
}

/** The demo wallet's values, by storage key. */
export type StoredItems = Record<string, string | undefined>;

/** The field of a route's answer that lists a node's records. */
export type RecordField = 'inclusion_lists' | 'fraud_proofs' | 'evidence';

/** A transaction in a verified block. */
export interface TransactionView {
  id: Hex;
  sender: Address;
  transfer: UnsignedTransfer;
  result: Result;
  /** Set for a failed transfer of protocol version 3. */
  paidFee?: bigint | undefined;
  block: { header: Header };
}

/** The calls that the page makes to the worker. */
export interface Calls {
  getNodeClaims: () => Promise<NodeClaims>;
  start: (genesisHash: Hex, isProducer: boolean) => Promise<ChainView>;
  getBlock: (number: bigint) => Promise<BlockView>;
  getBucket: (number: bigint, bucket: number, firstIndex: number) => Promise<{ descriptor: Descriptor; transactions: TransactionView[] }>;
  /** A string is the node's claim. */
  getTransfer: (id: Hex) => Promise<VerifiedReceipt | 'pending' | 'unknown'>;
  /** Returns unverified JSON. */
  getClaims: (path: string) => Promise<unknown>;
  getAccount: (address: string) => Promise<VerifiedAccount>;
  listPayments: (address: Address, cursor: string | undefined) => Promise<HistoryPage>;
  /** Continues from `items`. A string is the reason why nothing was signed. After an error the payment may still be made. */
  sendTestPayment: (index: bigint, request: PaymentRequest, items: StoredItems) => Promise<Payment | string>;
  /** Answers an update of kind `items`. `error` is the reason why they were not saved. */
  confirmItems: (error: string | undefined) => void;
}

/** What the worker reports by itself. */
export type Update =
  | { kind: 'epoch'; epoch: EpochView }
  | { kind: 'block'; block: BlockView; checkerCount: number; verificationMs: number }
  | { kind: 'network'; state: NetworkState | 'behind' | undefined }
  | { kind: 'timing'; number: bigint; finalityMs: number }
  | { kind: 'list'; list: VerifiedInclusionList }
  | { kind: 'fraud'; fraud: VerifiedFraud }
  | { kind: 'evidence'; evidence: VerifiedEvidence }
  | { kind: 'payment'; payment: Payment }
  | { kind: 'items'; items: StoredItems }
  | { kind: 'records'; field: RecordField; error: string | undefined }
  | { kind: 'alarm' | 'rejection'; message: string };

/** A message from the page. */
export interface CallMessage {
  callId: number;
  name: keyof Calls;
  parameters: unknown[];
}

/** A message from the worker. */
export type WorkerMessage = Update | { kind: 'result'; callId: number; value?: unknown; error?: { message: string; isRetryable: boolean } };
