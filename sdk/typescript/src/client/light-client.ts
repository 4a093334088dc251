import { decodeBase64, encodeText, parseHash, type Hex } from '../bytes.ts';
import { convertFailure, hasErrorCode, requireCondition, requireValid } from '../errors.ts';
import { parseAddress, type Address } from '../protocol/address.ts';
import { areMemosEqual, isPaymentOfKey } from '../protocol/canonical-text.ts';
import type { FinalBlock } from '../protocol/certificate.ts';
import type { Chain } from '../protocol/chain.ts';
import { Reader } from '../protocol/codec.ts';
import type { VerifiedAccount, VerifiedReceipt } from '../protocol/receipt.ts';
import type { AccountCheckpoint, Statement } from '../protocol/statement.ts';
import { Receipt, type Header } from '../protocol/structures.ts';
import { readAccount, readLatestBlock, verifyCertificateAnswer, verifyReceipt } from './answers.ts';
import { bootstrapVerifier } from './bootstrap.ts';
import { Endpoint } from './endpoint.ts';
import { requestWithFailover, shuffleEndpoints, type EndpointPool, type EndpointRequest, type FailoverOptions } from './failover.ts';
import { GenesisCache } from './genesis-cache.ts';
import { MAX_HISTORY_PAGE_LENGTH, readHistoryPage, type EndpointPage, type HistoryPage } from './history.ts';
import { Lineage, type GenesisSource } from './lineage.ts';
import { Liveness } from './liveness.ts';
import { searchReceipt } from './receipt-search.ts';
import { compareWithEarlierReceipts } from './receipt-window.ts';
import { getStatement, isSuccessor, type StatementOptions } from './statements.ts';
import type { KeyValueStorage } from './storage.ts';
import { HedgeTimer, sleep } from './timers.ts';
import type { ConflictError, Verifier } from './verifier.ts';
import { startWatch } from './watch-start.ts';
import { watchPayments, type WatchOptions } from './watch.ts';

/** How often a read is repeated while endpoints lag behind the latest verified block. */
const STALE_RETRY_COUNT = 3;
const MIN_POLL_INTERVAL_MS = 250;

/** The options of `LightClient.open`. */
export interface ClientOptions {
  /** The only trusted input. It ships with the app. */
  genesisHash: Hex;
  /** Base URLs. Each client uses them in its own random order. */
  producerUrls: string[];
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

/** `halted` means that endpoints answer and no newer final block has appeared for `haltTimeoutMs`, and `wrong_chain` that they serve another genesis. */
export type NetworkState = 'live' | 'halted' | 'unreachable' | 'wrong_chain';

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
export class LightClient {
  readonly chain: Chain;
  readonly verifier: Verifier;
  readonly producers: EndpointPool;
  readonly checkers: EndpointPool;
  readonly storage: KeyValueStorage;
  readonly storagePrefix: string;
  readonly liveness: Liveness;
  readonly answerTimer: HedgeTimer;
  readonly receiptTimer: HedgeTimer;
  readonly historyTimer = new HedgeTimer(1000, 300, 2);
  readonly lineage: Lineage;

  private constructor(verifier: Verifier, lineage: Lineage, producers: EndpointPool, checkers: EndpointPool, options: ClientOptions & { storagePrefix: string }) {
    this.chain = verifier.chain;
    this.verifier = verifier;
    this.producers = producers;
    this.checkers = checkers;
    this.storage = options.storage;
    this.storagePrefix = options.storagePrefix;
    this.liveness = new Liveness(this.chain.parameters, options.haltTimeoutMs);
    this.lineage = lineage;
    const { blockIntervalMs } = this.chain.parameters;
    this.answerTimer = new HedgeTimer(300, Math.min(Math.max(blockIntervalMs / 8, 50), 300));
    this.receiptTimer = new HedgeTimer(1.5 * blockIntervalMs + 300, 1.5 * blockIntervalMs);
  }

  /** Downloads the genesis once, and works offline afterwards. A `genesisHash` other than the storage's must descend from it. */
  static async open(options: ClientOptions): Promise<LightClient> {
    const { storage, storagePrefix = 'bucketchain/', requestTimeoutMs = 5000, maxGenesisSize = 8 << 20, onConflict } = options;
    const createPool = (name: 'producerUrls' | 'checkerUrls') => shuffleEndpoints((options[name] ?? []).map((url, index) => new Endpoint(url, `${name}[${index}]`, requestTimeoutMs, options.fetch)));
    const [producers, checkers] = [createPool('producerUrls'), createPool('checkerUrls')];
    const genesisHash = parseHash(options.genesisHash, 'genesisHash');
    const cache = new GenesisCache(storage, storagePrefix);
    const lineage = new Lineage(cache, options.getPredecessorGenesis);
    const verifier = await bootstrapVerifier({ genesisHash, storage, storagePrefix, cache, lineage, maxGenesisSize, onConflict, pools: [producers, checkers] });
    return new LightClient(verifier, lineage, producers, checkers, { ...options, storage: cache.createEvictingStorage(verifier.chain), storagePrefix });
  }

  /** The final header with the highest number that this storage has seen. */
  get latestHeader(): Header {
    return this.verifier.latestHeader;
  }

  /** Returns the latest final block. It is never older than one that this storage has seen. */
  async getLatestBlock(signal?: AbortSignal): Promise<FinalBlock> {
    await this.verifier.synchronize();
    const { liveness, latestHeader } = this;
    let newest: FinalBlock | undefined;
    const block = await this.requestUntilFresh([this.producers, this.checkers], async (endpoint, options) => {
      const answer = await readLatestBlock(this.verifier, endpoint, latestHeader.number, options);
      return (newest = newest && newest.header.number > answer.header.number ? newest : answer);
    }, { isSufficient: ({ header }) => liveness.hasRecentTimestamp(header), signal });
    requireCondition(!signal?.aborted, 'unavailable', 'the read was aborted');
    if (!liveness.hasRecentTimestamp(block.header)) liveness.calibrateClock(block.header);
    liveness.observeHead(block.header.number);
    return block;
  }

  /** Returns the final block with `number`, if an endpoint retains it. */
  getBlock(number: bigint, signal?: AbortSignal): Promise<FinalBlock> {
    return this.requestAny([this.producers, this.checkers], async (endpoint, options) => {
      const block = await verifyCertificateAnswer(this.verifier, await endpoint.requestJson(`/v1/certificates/${number}`, options));
      requireValid(block.header.number === number, `the certificate is of number ${block.header.number}, expected ${number}`);
      return block;
    }, { signal });
  }

  /** Reports whether finality continues. Without recent reads it watches the chain: for one block, or for `haltTimeoutMs` if none comes. */
  async getNetworkState(signal?: AbortSignal): Promise<NetworkState> {
    try {
      for (;;) {
        await this.getLatestBlock(signal);
        const state = this.liveness.getState();
        if (state) return state;
        await sleep(Math.max(this.chain.parameters.blockIntervalMs / 2, MIN_POLL_INTERVAL_MS), signal);
      }
    } catch (error) {
      if (hasErrorCode(error, 'wrong_chain')) return 'wrong_chain';
      if (hasErrorCode(error, 'unavailable', 'stale')) return 'unreachable';
      throw error;
    }
  }

  /**
   * Returns the current state of an account, or throws an OldTimestampError that has the newest one. With `minNumber` it accepts any state
   * from that block on, such as a checker's, but only if no endpoint has one of the latest block that this storage has seen.
   */
  async getAccount(address: string, { minNumber, signal }: { minNumber?: bigint; signal?: AbortSignal } = {}): Promise<VerifiedAccount> {
    const canonicalAddress = parseAddress(address);
    if (minNumber === undefined) return this.liveness.requireCurrentAccount(() => this.readLatestAccount(canonicalAddress, signal));
    await this.verifier.synchronize();
    const latestNumber = this.latestHeader.number;
    let newest: VerifiedAccount | undefined;
    return this.requestUntilFresh([this.producers, this.checkers], async (endpoint, options) => {
      const answer = await readAccount(this.verifier, endpoint, canonicalAddress, minNumber, options);
      return (newest = newest && newest.number > answer.number ? newest : answer);
    }, { isSufficient: ({ block }) => block.header.number >= latestNumber, signal });
  }

  /** Returns an account as of the newest block that any endpoint proves, whatever its timestamp. Payments, statements and watches work with any clock. */
  async readLatestAccount(address: Address, signal?: AbortSignal): Promise<VerifiedAccount> {
    // A checker proves an account only as of the last transfer that it listed.
    let newest: VerifiedAccount | undefined;
    const readFromProducers = (minNumber: bigint) => this.requestUntilFresh([this.producers], async (endpoint, options) => {
      const answer = await readAccount(this.verifier, endpoint, address, minNumber, options);
      requireValid(!answer.proof.afterBucket, 'the account proof is of the state after a bucket, expected the state after a block');
      return (newest = newest && newest.number > answer.number ? newest : answer);
    }, { isSufficient: ({ isStale }) => !isStale, signal });
    await this.verifier.synchronize();
    const account = await readFromProducers(this.latestHeader.number);
    if (!account.isStale && this.liveness.hasRecentTimestamp(account.block.header)) return account;
    const { number } = (await this.getLatestBlock(signal)).header;
    return account.number >= number ? account : readFromProducers(number);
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

  async requestAny<T>(pools: EndpointPool[], request: EndpointRequest<T>, options: FailoverOptions<T>): Promise<T> {
    this.verifier.checkConflict();
    return requestWithFailover(pools, request, { hedgeTimer: this.answerTimer, ...options });
  }

  /** Repeats `requestAny` while endpoints lag. */
  async requestUntilFresh<T>(pools: EndpointPool[], request: EndpointRequest<T>, options: FailoverOptions<T>): Promise<T> {
    for (let retryCount = 0; ; retryCount++) {
      try {
        return await this.requestAny(pools, request, options);
      } catch (error) {
        if (!hasErrorCode(error, 'stale') || retryCount === STALE_RETRY_COUNT) throw error;
        await sleep(50 << retryCount, options.signal);
      }
    }
  }
}
