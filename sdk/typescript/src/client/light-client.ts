import { decodeBase64, encodeText, parseHash, type Hex } from '../bytes.ts';
import { convertFailure, requireCondition } from '../errors.ts';
import { parseAddress, type Address } from '../protocol/address.ts';
import { areMemosEqual, isPaymentOfKey } from '../protocol/canonical-text.ts';
import { Reader } from '../protocol/codec.ts';
import type { NativeVerifier } from '../protocol/native-pool.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import type { AccountCheckpoint, Statement } from '../protocol/statement.ts';
import { Receipt } from '../protocol/structures.ts';
import { verifyReceipt } from './answers.ts';
import { bootstrapVerifier } from './bootstrap.ts';
import { ChainReader } from './chain-reader.ts';
import { Endpoint } from './endpoint.ts';
import { preferEndpoints, shuffleEndpoints } from './failover.ts';
import { GenesisCache } from './genesis-cache.ts';
import { MAX_HISTORY_PAGE_LENGTH, readHistoryPage, type EndpointPage, type HistoryPage } from './history.ts';
import { Lineage, type EpochSource, type GenesisSource } from './lineage.ts';
import { searchReceipt } from './receipt-search.ts';
import { compareWithEarlierReceipts } from './receipt-window.ts';
import { getStatement, isSuccessor, type StatementOptions } from './statements.ts';
import type { KeyValueStorage } from './storage.ts';
import type { ConflictError } from './verifier.ts';
import { startWatch } from './watch-start.ts';
import { watchPayments, type WatchOptions } from './watch.ts';

/** The options of `LightClient.open`. */
export interface ClientOptions {
  /** The only trusted input. It ships with the app. */
  genesisHash: Hex;
  /** Base URLs. Each client uses them in its own random order. */
  producerUrls: string[];
  /** Those of `producerUrls` that are asked first while they work, such as the gateways of the user's city. */
  preferredUrls?: string[];
  /** Base URLs. Without any, a censored payment cannot get an inclusion list. */
  checkerUrls?: string[];
  storage: KeyValueStorage;
  /** Precedes every storage key. Unrelated networks need different prefixes. Default `bucketchain/`. */
  storagePrefix?: string;
  /** Default 5,000. */
  requestTimeoutMs?: number;
  /** How long the latest final block may stay the same before the network counts as halted. Default 10 block intervals, at least 10 s. */
  haltTimeoutMs?: number;
  /** Bounds the genesis download, in bytes. Default 8 MiB, which fits 80,000 checkers. */
  maxGenesisSize?: number;
  /** Called once when two final blocks conflict. From then on every method throws the same error. */
  onConflict?: (conflict: ConflictError) => void;
  /** Supplies the geneses of earlier chains that this storage has not used, to skip a successor or verify their receipts. */
  getPredecessorGenesis?: GenesisSource;
  /** Supplies the epochs of an earlier chain of version 3, for a storage that has missed its last ones. */
  getPredecessorEpochs?: EpochSource;
  /** Verifies the genesis, the epochs and the certificates in native code. Default: JavaScript, with the library of `setBlsLibrary`. */
  nativeVerifier?: NativeVerifier;
  /** Default: the global `fetch`. */
  fetch?: typeof fetch;
}

/** What a merchant expects of a receipt. */
export interface ExpectedPayment {
  recipient: Address;
  amount: bigint;
  /** An invoice number that is unique to this sale. With `null` and no `idempotencyKey`, the caller must reject a receipt ID that it has seen before. */
  memo: string | Uint8Array | null;
  /** The key that the payer used, if it is unique to this sale. It is compared through the reference. With `memo: null`, the receipt's memo must be empty or the key. */
  idempotencyKey?: string;
  /** Says that the caller rejects a receipt ID that it has seen before, so that a check by key alone accepts any memo. */
  allowAnyOrder?: boolean;
}

/** Returns the bytes of a memo. */
export function encodeMemo(memo: string | Uint8Array): Uint8Array {
  requireCondition(typeof memo === 'string' || ArrayBuffer.isView(memo), 'invalid_argument', `memo must be a string or a Uint8Array, got ${typeof memo}`);
  return typeof memo === 'string' ? encodeText(memo) : Uint8Array.from(memo);
}

/** Decodes a receipt's bytes or base64 text. It ignores the white space that saving or pasting adds. */
function decodeReceipt(encoded: Uint8Array | string): Receipt {
  // Decoded values alias their input, and the verifier caches them.
  const reader = new Reader(typeof encoded === 'string' ? decodeBase64(encoded.replace(/\s/g, '')) : Uint8Array.from(encoded));
  const receipt = convertFailure('invalid_encoding', 'expected the bytes of a receipt, or their base64 as a string', () => Receipt.read(reader));
  const trailingBytes = reader.readBytes(reader.remainingCount);
  requireCondition(trailingBytes.every((byte) => ' \t\r\n'.includes(String.fromCharCode(byte))), 'invalid_encoding', `the receipt has ${trailingBytes.length} trailing bytes`);
  return receipt;
}

/** Reads the chain through untrusted endpoints. Every result is verified against the pinned genesis. */
export class LightClient extends ChainReader {
  /** Downloads the genesis once, and works offline afterwards. A `genesisHash` other than the storage's must descend from it. */
  static async open(options: ClientOptions): Promise<LightClient> {
    const { storage, storagePrefix = 'bucketchain/', requestTimeoutMs = 5000, maxGenesisSize = 8 << 20, onConflict } = options;
    const createPool = (name: 'producerUrls' | 'checkerUrls') => shuffleEndpoints((options[name] ?? []).map((url, index) => new Endpoint(url, `${name}[${index}]`, requestTimeoutMs, options.fetch)));
    const [producers, checkers] = [preferEndpoints(createPool('producerUrls'), options.preferredUrls ?? []), createPool('checkerUrls')];
    const genesisHash = parseHash(options.genesisHash, 'genesisHash');
    const cache = new GenesisCache(storage, storagePrefix, options.nativeVerifier);
    const lineage = new Lineage(cache, options.getPredecessorGenesis, options.getPredecessorEpochs);
    const verifier = await bootstrapVerifier({ genesisHash, storage, storagePrefix, cache, lineage, maxGenesisSize, onConflict, pools: [producers, checkers] });
    return new LightClient(verifier, lineage, producers, checkers, { ...options, storage: cache.createEvictingStorage(verifier.chain), storagePrefix });
  }

  /**
   * Returns a transaction's receipt, preferring one that is not `skipped`. Undefined means that no endpoint showed one, which proves nothing.
   * It asks every producer, and with `needsEveryEndpoint` every checker.
   */
  async getReceipt(id: Hex, signal?: AbortSignal, needsEveryEndpoint = false): Promise<VerifiedReceipt | undefined> {
    return searchReceipt(this, parseHash(id, 'id'), { signal, needsEveryEndpoint });
  }

  /**
   * Returns one page of the executed and failed transfers from and to `address`, newest first. It comes from a producer that
   * retains the blocks of the whole page, or else from the one that retains the most. A producer can omit transfers, but not invent any.
   */
  async listPayments(address: string, { cursor = '', limit = 20, signal }: { cursor?: string; limit?: number; signal?: AbortSignal } = {}): Promise<HistoryPage> {
    const canonicalAddress = parseAddress(address);
    requireCondition(Number.isInteger(limit) && limit >= 1 && limit <= MAX_HISTORY_PAGE_LENGTH, 'invalid_argument', `limit must be 1 to ${MAX_HISTORY_PAGE_LENGTH}, got ${limit}`);
    let best: EndpointPage | undefined;
    const result = await this.requestAny([this.producers], async (endpoint, options) => {
      const page = await readHistoryPage(this.verifier, endpoint, canonicalAddress, { ...options, cursor, limit, allowStale: true });
      if (best && best.isStale !== page.isStale) return (best = page.isStale ? best : page);
      const isBetter = !best || !page.isTruncated || page.receipts.length > best.receipts.length || (page.receipts.length === best.receipts.length && (page.firstNumber ?? Infinity) < (best.firstNumber ?? Infinity));
      return (best = isBetter ? page : (best ?? page));
    }, { isSufficient: ({ isTruncated, isStale }) => !isTruncated && !isStale, hedgeTimer: this.historyTimer, needsEveryEndpoint: true, signal });
    const hasPredecessor = result.nextCursor === undefined && isSuccessor(this);
    return { ...result, isTruncated: result.isTruncated || hasPredecessor, hasPredecessor };
  }

  /**
   * Returns the transfers of `address` in a range, proved complete. The proof reads every transfer up to the latest block, from the
   * last checkpoint before the range or else from the genesis. Each call stores a checkpoint, even if it throws `unexplained_balance`.
   */
  async getStatement(address: string, options: StatementOptions = {}): Promise<Statement> {
    return getStatement(this, parseAddress(address), options);
  }

  /**
   * Returns the stored position of the watch of `address`, and first stores the latest state if there is none.
   * Once it has resolved, `watchPayments` reports every later payment whenever it runs, so show the address only then.
   */
  async startWatch(address: string, signal?: AbortSignal): Promise<AccountCheckpoint> {
    return startWatch(this, parseAddress(address), signal);
  }

  /** Passes each final transfer of `address` to `onUpdate`, in order and without a gap or a duplicate, until `signal` aborts. */
  async watchPayments(address: string, options: WatchOptions): Promise<void> {
    return watchPayments(this, parseAddress(address), options);
  }

  /** Verifies a receipt of any result, as bytes or base64, offline. It may be of a predecessor chain. A merchant calls `verifyPayment` instead. */
  async verifyReceipt(encoded: Uint8Array | string): Promise<VerifiedReceipt> {
    await this.verifier.synchronize();
    const receipt = await this.verifyStoredReceipt(encoded);
    if (receipt.block.header.chainId === this.chain.id) await compareWithEarlierReceipts(this, receipt.block.certificate);
    return receipt;
  }

  /** Verifies a receipt that this storage holds, and stores no copy of its certificate. */
  async verifyStoredReceipt(encoded: Uint8Array | string): Promise<VerifiedReceipt> {
    const receipt = decodeReceipt(encoded);
    this.verifier.checkConflict();
    return receipt.certificate.header.chainId === this.chain.id ? verifyReceipt(this.verifier, receipt) : this.lineage.verifyReceipt(this.chain, receipt);
  }

  /** Verifies offline that a receipt proves the `expected` payment, or throws `payment_mismatch`. */
  async verifyPayment(encoded: Uint8Array | string, expected: ExpectedPayment): Promise<VerifiedReceipt> {
    const { idempotencyKey, allowAnyOrder = false } = expected;
    const memo = expected.memo === null ? undefined : encodeMemo(expected.memo);
    requireCondition(memo?.length !== 0 || idempotencyKey !== undefined, 'invalid_argument', 'an empty memo identifies no sale: add idempotencyKey, or pass memo: null and accept each receipt ID once');
    const receipt = await this.verifyReceipt(encoded);
    const { senderKey, recipient, amount } = receipt.transfer;
    requireCondition(receipt.result === 'executed', 'payment_mismatch', `the transfer's result is ${receipt.result}, so no money moved`);
    requireCondition(recipient === parseAddress(expected.recipient, 'recipient'), 'payment_mismatch', `the recipient is ${recipient}, expected ${expected.recipient}`);
    requireCondition(amount === expected.amount, 'payment_mismatch', `the amount is ${amount}, expected ${expected.amount}`);
    requireCondition(!memo || areMemosEqual(receipt.memo, memo), 'payment_mismatch', 'the memo is not the expected one');
    requireCondition(idempotencyKey === undefined || isPaymentOfKey(senderKey, receipt, idempotencyKey), 'payment_mismatch', 'the reference is not that of the expected idempotencyKey');
    // The payer chooses the memo and the reference independently, so each could name another order.
    const isMemoUnchecked = !memo && idempotencyKey !== undefined && receipt.memo.length > 0 && !areMemosEqual(receipt.memo, encodeText(idempotencyKey));
    requireCondition(allowAnyOrder || !isMemoUnchecked, 'payment_mismatch', 'the receipt has a memo other than idempotencyKey, which may name another order: pass the expected memo too, or set allowAnyOrder and accept each receipt ID once');
    return receipt;
  }
}
