import type { Hex } from '../bytes.ts';
import { getLatestEpoch, hasUnknownEpoch, type Chain } from '../protocol/chain.ts';
import { applyEpochProof } from '../protocol/epoch-proof.ts';
import { EpochProof, type EpochRecord, type Header } from '../protocol/structures.ts';
import { decodeField, getArrayField, getField, isEndpointFault, type Endpoint, type RequestOptions } from './endpoint.ts';
import type { EpochStore } from './epoch-store.ts';
import { requestWithFailover, type EndpointPool } from './failover.ts';
import { isStorageFull } from './storage.ts';
import { createDeadline, HedgeTimer, sleep, waitForAbort } from './timers.ts';

/** At most 250 KB at 20,000 checkers, which arrive within the timeout at 128 kbit/s even if `fetch` cannot stream. */
const PAGE_LENGTH = 8;
const MAX_PAGE_LENGTH = 64;
const PAGE_REQUEST_OPTIONS = { maxSize: 4 << 20, extraTimeoutMs: 10_000, maxDownloadMs: 20_000 };

/** It is cancelled once no call waits for it. */
interface Search {
  result: Promise<void>;
  waiterCount: number;
  cancel: () => void;
}

/** Extends a chain with the epochs that the storage holds or an endpoint proves. */
export class EpochTracker {
  /** It is replaced whenever an epoch is added. */
  chain: Chain;
  private readonly store: EpochStore;
  private readonly pools: EndpointPool[];
  private readonly hedgeTimer = new HedgeTimer(2000, 1000, 2);
  /** By the epoch hash that each seeks, so that a search for a false one delays no other. */
  private readonly searches = new Map<Hex, Search>();

  constructor(chain: Chain, store: EpochStore, pools: EndpointPool[]) {
    this.chain = chain;
    this.store = store;
    this.pools = pools;
  }

  /** Adds the epochs up to that of `header`, if the chain lacks it. A failure or an abort leaves it unknown, and is no error. */
  async fetchEpochOf(header: Header, { signal, onEpochSearch }: RequestOptions): Promise<void> {
    if (!hasUnknownEpoch(this.chain, header)) return;
    onEpochSearch?.(() => this.chain.epochs.length);
    const [hash, wait] = [header.registryHash, createDeadline(Infinity, signal)];
    const search = this.searches.get(hash) ?? this.startSearch(hash);
    search.waiterCount++;
    try {
      await Promise.race([search.result, waitForAbort(wait.signal)]);
    } finally {
      wait.cancel();
      if (--search.waiterCount === 0) {
        search.cancel();
        this.searches.delete(hash);
      }
    }
  }

  /** Adds every later epoch that `endpoint` proves. */
  async fetchEpochs(endpoint: Endpoint, options: RequestOptions): Promise<void> {
    for (let hasMore = true; hasMore; ) {
      const firstIndex = this.chain.epochs.length;
      const json = await endpoint.requestJson(`/v1/epochs?from=${firstIndex}&limit=${PAGE_LENGTH}`, { ...options, ...PAGE_REQUEST_OPTIONS });
      await this.applyPage(getArrayField(json, 'epochs', MAX_PAGE_LENGTH));
      hasMore = getField(json, 'has_more') === true && this.chain.epochs.length > firstIndex;
    }
  }

  private startSearch(hash: Hex): Search {
    const { signal, cancel } = createDeadline(Infinity);
    const search = { result: this.searchEpoch(hash, signal), waiterCount: 0, cancel };
    this.searches.set(hash, search);
    return search;
  }

  private async searchEpoch(hash: Hex, signal: AbortSignal): Promise<void> {
    const isKnown = () => this.chain.epochs.some((epoch) => epoch.hash === hash);
    const stored = await this.store.loadEpochs(this.chain);
    if (stored.epochs.length > this.chain.epochs.length) this.chain = stored;
    if (isKnown()) return;
    await requestWithFailover(this.pools, (endpoint, options) => this.fetchEpochs(endpoint, options), { isSufficient: isKnown, hedgeTimer: this.hedgeTimer, signal }).catch((error: unknown) => {
      if (!isEndpointFault(error)) throw error;
    });
  }

  /** Stores each epoch before it verifies the next, so that a slow phone keeps its progress. It yields to the event loop between them. */
  private async applyPage(elements: unknown[]): Promise<void> {
    for (const element of elements) {
      const proof = decodeField(EpochProof, element, 'proof');
      // A concurrent search may have added it.
      if (proof.record.index <= getLatestEpoch(this.chain).index) continue;
      await this.saveEpoch((this.chain = applyEpochProof(this.chain, proof)), proof.record);
      await sleep(0);
    }
  }

  /** A full storage only costs a download at the next start. */
  private async saveEpoch(chain: Chain, record: EpochRecord): Promise<void> {
    await this.store.saveEpoch(chain, record).catch((error: unknown) => {
      if (!isStorageFull(error)) throw error;
    });
  }
}
