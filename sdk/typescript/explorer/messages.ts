// What the page and its worker send to each other. The worker does all fetching and verification, so the page stays responsive.
import type { BucketSigners, Header, Hex, NetworkState, Payment, Transfer, VerifiedAccount, VerifiedEvidence, VerifiedFraud, VerifiedInclusionList, VerifiedReceipt } from '../src/index.ts';
import type { Descriptor, Parameters, Result } from '../src/protocol/structures.ts';

/** A verified block. */
export interface BlockView {
  hash: Hex;
  header: Header;
  signerCount: number;
  buckets: BucketSigners[];
  verificationMs: number;
}

/** The verified genesis. */
export interface ChainView {
  id: Hex;
  name: string;
  isTestNetwork: boolean;
  accountCount: bigint;
  producerCount: number;
  parameters: Parameters;
}

/** What the node says of itself, which cannot be verified. */
export interface NodeClaims {
  chainId: Hex;
  name: string;
  isProducer: boolean;
}

/** A transaction in a verified block. */
export interface TransactionView {
  id: Hex;
  sender: Hex;
  transfer: Omit<Transfer, 'signature'>;
  result: Result;
}

/** The result of a look-up by 64 hexadecimal digits, which may be a transaction ID or an address. */
export type LookupResult = { receipt: VerifiedReceipt } | { account: VerifiedAccount; receipts: VerifiedReceipt[]; nextCursor: string | undefined };

/** The calls that the page makes to the worker. */
export interface Calls {
  getNodeClaims: () => Promise<NodeClaims>;
  start: (genesisHash: Hex, isProducer: boolean) => Promise<ChainView>;
  getBlock: (number: bigint) => Promise<BlockView>;
  getBucket: (number: bigint, bucket: number) => Promise<{ descriptor: Descriptor; transactions: TransactionView[] }>;
  lookUpHash: (hash: Hex, cursor?: string) => Promise<LookupResult>;
  getTestAccount: (index: bigint) => Promise<VerifiedAccount>;
  sendTestPayment: (index: bigint, recipient: Hex, amount: bigint, memo: string) => Promise<Payment>;
}

/** What the worker reports by itself. */
export type Update =
  | { kind: 'block'; block: BlockView }
  | { kind: 'network'; state: NetworkState }
  | { kind: 'timing'; number: bigint; finalityMs: number }
  | { kind: 'list'; list: VerifiedInclusionList }
  | { kind: 'fraud'; fraud: VerifiedFraud }
  | { kind: 'evidence'; evidence: VerifiedEvidence }
  | { kind: 'payment'; payment: Payment }
  | { kind: 'alarm' | 'rejection'; message: string };

/** A message from the page. */
export interface CallMessage {
  callId: number;
  name: keyof Calls;
  parameters: unknown[];
}

/** A message from the worker. */
export type WorkerMessage = Update | { kind: 'result'; callId: number; value?: unknown; error?: string };
