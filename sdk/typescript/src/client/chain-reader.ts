import { hasErrorCode, requireCondition, requireValid } from '../errors.ts';
import { parseAddress, type Address } from '../protocol/address.ts';
import type { FinalBlock } from '../protocol/certificate.ts';
import type { Chain } from '../protocol/chain.ts';
import type { VerifiedAccount } from '../protocol/receipt.ts';
import type { Header } from '../protocol/structures.ts';
import { readAccount, readLatestBlock, verifyCertificateAnswer } from './answers.ts';
import { PageSizer } from './download.ts';
import { requestWithFailover, type EndpointPool, type EndpointRequest, type FailoverOptions } from './failover.ts';
import { MAX_HISTORY_PAGE_LENGTH, MIN_HISTORY_PAGE_LENGTH } from './history.ts';
import type { Lineage } from './lineage.ts';
import { Liveness } from './liveness.ts';
import type { KeyValueStorage } from './storage.ts';
import { HedgeTimer, sleep } from './timers.ts';
import type { Verifier } from './verifier.ts';

/** How often a read is repeated while endpoints lag behind the latest verified block. */
const STALE_RETRY_COUNT = 3;
const MIN_POLL_INTERVAL_MS = 250;

/** `halted` means that endpoints answer and no newer final block has appeared for `haltTimeoutMs`, and `wrong_chain` that they serve another genesis. */
export type NetworkState = 'live' | 'halted' | 'unreachable' | 'wrong_chain';

/** Reads blocks and accounts through untrusted endpoints. Receipts, statements and watches are built on it. */
export class ChainReader {
  readonly verifier: Verifier;
  readonly producers: EndpointPool;
  readonly checkers: EndpointPool;
  readonly storage: KeyValueStorage;
  readonly storagePrefix: string;
  readonly liveness: Liveness;
  readonly answerTimer: HedgeTimer;
  readonly receiptTimer: HedgeTimer;
  readonly historyTimer = new HedgeTimer(1000, 300, 2);
  readonly historySizer = new PageSizer(MIN_HISTORY_PAGE_LENGTH, MAX_HISTORY_PAGE_LENGTH);
  readonly lineage: Lineage;

  protected constructor(verifier: Verifier, lineage: Lineage, producers: EndpointPool, checkers: EndpointPool, options: { storage: KeyValueStorage; storagePrefix: string; haltTimeoutMs?: number }) {
    this.verifier = verifier;
    this.producers = producers;
    this.checkers = checkers;
    this.storage = options.storage;
    this.storagePrefix = options.storagePrefix;
    this.liveness = new Liveness(() => this.chain.parameters, options.haltTimeoutMs);
    this.lineage = lineage;
    const getIntervalMs = () => this.chain.parameters.blockIntervalMs;
    this.answerTimer = new HedgeTimer(300, () => Math.min(Math.max(getIntervalMs() / 8, 50), 300));
    this.receiptTimer = new HedgeTimer(1.5 * getIntervalMs() + 300, () => 1.5 * getIntervalMs());
  }

  /** The genesis and the epochs proved so far. Each new epoch replaces the value. */
  get chain(): Chain {
    return this.verifier.chain;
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
      const block = await verifyCertificateAnswer(this.verifier, await endpoint.requestJson(`/v1/certificates/${number}`, options), options);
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
