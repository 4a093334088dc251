import { encodeText, equalBytes, parseHash, type Hex } from '../bytes.ts';
import { hasErrorCode, requireCondition, requireValid } from '../errors.ts';
import type { FinalBlock } from '../protocol/certificate.ts';
import type { Chain } from '../protocol/chain.ts';
import { decode } from '../protocol/codec.ts';
import type { VerifiedAccount, VerifiedReceipt } from '../protocol/receipt.ts';
import { Receipt, type Header } from '../protocol/structures.ts';
import { verifyAccountAnswer, verifyCertificateAnswer, verifyHistoryAnswer, verifyReceipt, verifyTransactionAnswer } from './answers.ts';
import { bootstrapVerifier } from './bootstrap.ts';
import { Endpoint, EndpointError, getField } from './endpoint.ts';
import { EndpointPool, MAX_ATTEMPT_COUNT, requestWithFailover, type FailoverOptions } from './failover.ts';
import type { KeyValueStorage } from './storage.ts';
import { sleep } from './timers.ts';
import type { ConflictError, Verifier } from './verifier.ts';

/** How often a read is repeated while endpoints lag behind the latest verified block. */
const STALE_RETRY_COUNT = 3;
const MAX_HISTORY_PAGE_LENGTH = 100;

/** The options of `LightClient.open`. */
export interface ClientOptions {
  /** The only trusted input. It ships with the app. */
  genesisHash: Hex;
  /** Base URLs, in order of preference. */
  producerUrls: string[];
  /** Base URLs. Without any, a censored payment cannot get an inclusion list. */
  checkerUrls?: string[];
  storage: KeyValueStorage;
  /** Precedes every storage key. Unrelated networks need different prefixes. Default `bucketchain/`. */
  storagePrefix?: string;
  /** Default 5,000. After an eighth of it, a read also goes to the next endpoint. */
  requestTimeoutMs?: number;
  /** How long the latest final block may stay the same before the network counts as halted. Default 10 block intervals, at least 10 s. */
  haltTimeoutMs?: number;
  /** Bounds the genesis download, in bytes. Default 8 MiB, which fits 80,000 checkers. */
  maxGenesisSize?: number;
  /** Called once when two final blocks conflict. From then on every method throws the same error. */
  onConflict?: (conflict: ConflictError) => void;
  /** Default: the global `fetch`. */
  fetch?: typeof fetch;
}

/** What a merchant expects of a receipt. */
export interface ExpectedPayment {
  recipient: Hex;
  amount: bigint;
  /** An invoice number that is unique to this sale. With `null`, the caller must reject a receipt ID that it has seen before. */
  memo: string | Uint8Array | null;
}

/** `halted` means that endpoints answer and no newer final block has appeared for `haltTimeoutMs`. */
export type NetworkState = 'live' | 'halted' | 'unreachable';

/** Returns the bytes of a memo. */
export function encodeMemo(memo: string | Uint8Array): Uint8Array {
  return typeof memo === 'string' ? encodeText(memo) : memo;
}

/** Reads the chain through untrusted endpoints. Every result is verified against the pinned genesis. */
export class LightClient {
  readonly chain: Chain;
  readonly verifier: Verifier;
  readonly producers: EndpointPool;
  readonly checkers: EndpointPool;
  readonly storage: KeyValueStorage;
  readonly storagePrefix: string;
  readonly haltTimeoutMs: number;
  /** Lets a read reach every producer within one request timeout, also if none answers. */
  private readonly hedgeDelayMs: number;

  private constructor(verifier: Verifier, producers: EndpointPool, checkers: EndpointPool, options: ClientOptions & { storagePrefix: string; requestTimeoutMs: number }) {
    this.chain = verifier.chain;
    this.verifier = verifier;
    this.producers = producers;
    this.checkers = checkers;
    this.storage = options.storage;
    this.storagePrefix = options.storagePrefix;
    this.haltTimeoutMs = options.haltTimeoutMs ?? Math.max(10 * this.chain.parameters.blockIntervalMs, 10_000);
    this.hedgeDelayMs = options.requestTimeoutMs / MAX_ATTEMPT_COUNT;
  }

  /** Downloads the genesis once, and works offline afterwards. A `genesisHash` other than the storage's must be its successor. */
  static async open(options: ClientOptions): Promise<LightClient> {
    const { storage, storagePrefix = 'bucketchain/', requestTimeoutMs = 5000, maxGenesisSize = 8 << 20, onConflict, fetch: sendRequest = fetch } = options;
    // The wrapper calls fetch without a receiver, which browsers require.
    const createPool = (urls: string[]) => new EndpointPool(urls.map((url) => new Endpoint(url, requestTimeoutMs, (input, init) => sendRequest(input, init))));
    const producers = createPool(options.producerUrls);
    const checkers = createPool(options.checkerUrls ?? []);
    const genesisHash = parseHash(options.genesisHash, 'genesisHash');
    const verifier = await bootstrapVerifier({ genesisHash, storage, storagePrefix, maxGenesisSize, onConflict, pools: [producers, checkers] });
    return new LightClient(verifier, producers, checkers, { ...options, storagePrefix, requestTimeoutMs });
  }

  /** The final header with the highest number that this storage has seen. */
  get latestHeader(): Header {
    return this.verifier.latestHeader;
  }

  /** Returns the latest final block. It is never older than one that this storage has seen. */
  getLatestBlock(signal?: AbortSignal): Promise<FinalBlock> {
    return this.readRecent(this.latestHeader.number, async (endpoint, signal) => {
      const block = await verifyCertificateAnswer(this.verifier, await endpoint.requestJson('/v1/certificates/latest', { signal }));
      return { value: block, block, number: block.header.number };
    }, signal);
  }

  /** Returns the final block with `number`, if an endpoint retains it. */
  getBlock(number: bigint, signal?: AbortSignal): Promise<FinalBlock> {
    return this.requestAny(async (endpoint, signal) => {
      const block = await verifyCertificateAnswer(this.verifier, await endpoint.requestJson(`/v1/certificates/${number}`, { signal }));
      requireValid(block.header.number === number, `the certificate is of number ${block.header.number}, expected ${number}`);
      return block;
    }, { signal });
  }

  /** Asks for the latest block and reports whether finality continues. */
  async getNetworkState(signal?: AbortSignal): Promise<NetworkState> {
    try {
      await this.getLatestBlock(signal);
    } catch (error) {
      if (hasErrorCode(error, 'unavailable', 'stale')) return 'unreachable';
      throw error;
    }
    return this.hasAdvancedRecently() ? 'live' : 'halted';
  }

  /** Returns an account as of `minNumber` or later. The default is the latest block that this storage has seen. */
  async getAccount(address: Hex, { minNumber = this.latestHeader.number, signal }: { minNumber?: bigint; signal?: AbortSignal } = {}): Promise<VerifiedAccount> {
    const canonicalAddress = parseHash(address, 'address');
    return this.readRecent(minNumber, async (endpoint, signal) => {
      const account = await verifyAccountAnswer(this.verifier, await endpoint.requestJson(`/v1/accounts/${canonicalAddress}`, { signal }), canonicalAddress);
      return { value: account, block: account.block, number: account.number };
    }, signal);
  }

  /** Returns a transaction's receipt, preferring one that is not `skipped`. Undefined means that no endpoint showed one, which proves nothing. */
  async getReceipt(id: Hex, signal?: AbortSignal): Promise<VerifiedReceipt | undefined> {
    const canonicalId = parseHash(id, 'id');
    let receipt: VerifiedReceipt | undefined;
    return this.requestAny(async (endpoint, signal) => {
      try {
        receipt = (await verifyTransactionAnswer(this.verifier, await endpoint.requestJson(`/v1/transactions/${canonicalId}`, { signal }), canonicalId)) ?? receipt;
      } catch (error) {
        if (!(error instanceof EndpointError && error.serverCode === 'not_found')) throw error;
      }
      return receipt;
    }, { isSufficient: (found) => found !== undefined && found.result !== 'skipped', signal });
  }

  /** Returns one page of the executed and failed transfers from and to `address`, newest first. An endpoint can omit some, but not invent any. */
  async listPayments(address: Hex, { cursor = '', limit = 20, signal }: { cursor?: string; limit?: number; signal?: AbortSignal } = {}): Promise<{ receipts: VerifiedReceipt[]; nextCursor: string | undefined }> {
    const canonicalAddress = parseHash(address, 'address');
    requireCondition(Number.isInteger(limit) && limit >= 1 && limit <= MAX_HISTORY_PAGE_LENGTH, 'invalid_argument', `limit must be 1 to ${MAX_HISTORY_PAGE_LENGTH}, got ${limit}`);
    this.verifier.checkConflict();
    return requestWithFailover([this.producers], async (endpoint) => {
      const json = await endpoint.requestJson(`/v1/accounts/${canonicalAddress}/transactions?limit=${limit}&cursor=${encodeURIComponent(cursor)}`, { signal });
      const nextCursor = getField(json, 'next_cursor');
      return { receipts: await verifyHistoryAnswer(this.verifier, json, canonicalAddress, limit), nextCursor: typeof nextCursor === 'string' && nextCursor !== '' ? nextCursor : undefined };
    });
  }

  /** Verifies an encoded receipt of any result, offline. A merchant calls `verifyPayment` instead. */
  async verifyReceipt(bytes: Uint8Array): Promise<VerifiedReceipt> {
    // Decoded values alias their input, and the verifier caches them.
    return verifyReceipt(this.verifier, decode(Receipt, Uint8Array.from(bytes)));
  }

  /** Verifies offline that an encoded receipt proves the `expected` payment, or throws `payment_mismatch`. */
  async verifyPayment(bytes: Uint8Array, expected: ExpectedPayment): Promise<VerifiedReceipt> {
    const receipt = await this.verifyReceipt(bytes);
    const { recipient, amount, memo } = receipt.transfer;
    requireCondition(receipt.result === 'executed', 'payment_mismatch', `the transfer's result is ${receipt.result}, so no money moved`);
    requireCondition(recipient === parseHash(expected.recipient, 'recipient'), 'payment_mismatch', `the recipient is ${recipient}, expected ${expected.recipient}`);
    requireCondition(amount === expected.amount, 'payment_mismatch', `the amount is ${amount}, expected ${expected.amount}`);
    requireCondition(expected.memo === null || equalBytes(memo, encodeMemo(expected.memo)), 'payment_mismatch', 'the memo is not the expected one');
    return receipt;
  }

  private hasAdvancedRecently(): boolean {
    return Date.now() - this.verifier.lastAdvanceTimeMs < this.haltTimeoutMs;
  }

  private async requestAny<T>(request: (endpoint: Endpoint, signal: AbortSignal) => Promise<T>, options: FailoverOptions<T>): Promise<T> {
    this.verifier.checkConflict();
    return requestWithFailover([this.producers, this.checkers], request, { ...options, hedgeDelayMs: this.hedgeDelayMs });
  }

  /**
   * Returns the first answer of at least `minNumber` that looks recent, else the newest one. The device's clock only
   * decides whether more endpoints are asked, so a wrong clock costs requests and never changes a result's validity.
   */
  private async readRecent<T>(minNumber: bigint, request: (endpoint: Endpoint, signal: AbortSignal) => Promise<{ value: T; block: FinalBlock; number: bigint }>, signal?: AbortSignal): Promise<T> {
    let newestNumber = minNumber;
    const requestNewer = async (endpoint: Endpoint, attemptSignal: AbortSignal) => {
      const answer = await request(endpoint, attemptSignal);
      requireCondition(answer.number >= newestNumber, 'stale', `the answer is of number ${answer.number}, expected at least ${newestNumber}`);
      newestNumber = answer.number;
      return answer;
    };
    const isSufficient = ({ block }: { block: FinalBlock }) => this.hasAdvancedRecently() && Date.now() - Number(block.header.timestampMs) < this.haltTimeoutMs;
    for (let retryCount = 0; ; retryCount++) {
      try {
        return (await this.requestAny(requestNewer, { isSufficient, signal })).value;
      } catch (error) {
        if (!hasErrorCode(error, 'stale') || retryCount === STALE_RETRY_COUNT) throw error;
        await sleep(50 << retryCount, signal);
      }
    }
  }
}
