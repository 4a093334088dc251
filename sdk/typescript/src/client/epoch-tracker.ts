import type { Hex } from '../bytes.ts';
import { getLatestEpoch, hasEpoch, hasUnknownEpoch, lacksAnnouncedEpoch, type Chain } from '../protocol/chain.ts';
import { applyEpochProof } from '../protocol/epoch-proof.ts';
import { EpochProof, type EpochRecord, type Header } from '../protocol/structures.ts';
import { DownloadMeter, PageSizer } from './download.ts';
import { decodeField, getArrayField, getField, isEndpointFault, type Endpoint, type RequestOptions } from './endpoint.ts';
import type { EpochStore } from './epoch-store.ts';
import { requestWithFailover, type EndpointPool } from './failover.ts';
import { isStorageFull } from './storage.ts';
import { createDeadline, HedgeTimer, sleep, sleepExtensibly, waitForAbort } from './timers.ts';

/** At most 270 KB at 20,000 checkers. */
const PAGE_LENGTH = 8;
const MAX_PAGE_LENGTH = 64;
const PAGE_REQUEST_OPTIONS = { maxSize: 4 << 20, extraTimeoutMs: 10_000 };
/** Bounds the wait of a payment for an announced epoch, unless its bytes are arriving. */
const ANNOUNCEMENT_TIMEOUT_MS = 3000;

/** It is cancelled once no call waits for it. */
interface Search {
  result: Promise<void>;
  waiters: Set<RequestOptions>;
  cancel: () => void;
}

/** Extends a chain with the epochs that the storage holds or an endpoint proves. */
export class EpochTracker {
  /** It is replaced whenever an epoch is added. */
  chain: Chain;
  private readonly store: EpochStore;
  private readonly pools: EndpointPool[];
  private readonly hedgeTimer = new HedgeTimer(2000, 1000, 2);
  private readonly pageSizer = new PageSizer(1, PAGE_LENGTH);
  /** By the epoch hash that each seeks, so that a search for a false one delays no other. */
  private readonly searches = new Map<Hex, Search>();

  constructor(chain: Chain, store: EpochStore, pools: EndpointPool[]) {
    this.chain = chain;
    this.store = store;
    this.pools = pools;
  }

  /** Adds the epochs up to that of `header`, if the chain lacks it. A failure or an abort leaves it unknown, and is no error. */
  async fetchEpochOf(header: Header, options: RequestOptions): Promise<void> {
    if (!hasUnknownEpoch(this.chain, header)) return;
    options.onEpochSearch?.(() => this.chain.epochs.length);
    await this.waitForSearch(header.registryHash, options);
  }

  /** Tries to add the epoch that `header` announces. A payment goes on without it, since producers could withhold it. */
  async fetchAnnouncedEpoch(header: Header, signal: AbortSignal): Promise<void> {
    if (!lacksAnnouncedEpoch(this.chain, header) || header.nextEpochHash === undefined) return;
    const [scope, meter] = [createDeadline(Infinity, signal), new DownloadMeter()];
    void sleepExtensibly(() => ANNOUNCEMENT_TIMEOUT_MS + meter.durationMs, scope.signal).then(scope.cancel);
    await this.waitForSearch(header.nextEpochHash, { signal: scope.signal, onDownload: (size) => meter.addBytes(size) }).finally(scope.cancel);
  }

  /** Adds every later epoch that `endpoint` proves. */
  async fetchEpochs(endpoint: Endpoint, options: RequestOptions): Promise<void> {
    for (let hasMore = true; hasMore; ) {
      const page = await this.fetchPage(endpoint, options);
      hasMore = page.hasMore && page.addedCount > 0;
    }
  }

  private async fetchPage(endpoint: Endpoint, options: RequestOptions): Promise<{ hasMore: boolean; addedCount: number; isFull: boolean }> {
    const [firstIndex, { length: requestedLength }] = [this.chain.epochs.length, this.pageSizer];
    const json = await this.pageSizer.requestPage((length) => endpoint.requestJson(`/v1/epochs?from=${firstIndex}&limit=${length}`, { ...options, ...PAGE_REQUEST_OPTIONS }));
    await this.applyPage(getArrayField(json, 'epochs', MAX_PAGE_LENGTH));
    const addedCount = this.chain.epochs.length - firstIndex;
    return { hasMore: getField(json, 'has_more') === true, addedCount, isFull: addedCount >= requestedLength };
  }

  private async waitForSearch(hash: Hex, { signal, onDownload }: RequestOptions): Promise<void> {
    const [search, waiter, wait] = [this.searches.get(hash) ?? this.startSearch(hash), { onDownload }, createDeadline(Infinity, signal)];
    search.waiters.add(waiter);
    try {
      await Promise.race([search.result, waitForAbort(wait.signal)]);
    } finally {
      wait.cancel();
      search.waiters.delete(waiter);
      if (search.waiters.size === 0) {
        search.cancel();
        this.searches.delete(hash);
      }
    }
  }

  private startSearch(hash: Hex): Search {
    const [{ signal, cancel }, waiters] = [createDeadline(Infinity), new Set<RequestOptions>()];
    const search = { result: this.searchEpoch(hash, signal, (size) => waiters.forEach(({ onDownload }) => onDownload?.(size, true))), waiters, cancel };
    this.searches.set(hash, search);
    return search;
  }

  /** Each page fails over by itself. Short pages would let an endpoint choose the count of round trips. */
  private async searchEpoch(hash: Hex, signal: AbortSignal, onDownload: (size: number) => void): Promise<void> {
    const isKnown = () => hasEpoch(this.chain, hash);
    const stored = await this.store.loadEpochs(this.chain);
    if (stored.epochs.length > this.chain.epochs.length) this.chain = stored;
    for (let needsPage = !isKnown(); needsPage && !signal.aborted; ) {
      const epochCount = this.chain.epochs.length;
      const page = await requestWithFailover(this.pools, (endpoint, options) => this.fetchPage(endpoint, options), {
        isSufficient: ({ isFull }) => isFull || isKnown(), hedgeTimer: this.hedgeTimer, signal, onDownload,
      }).catch((error: unknown) => {
        if (!isEndpointFault(error)) throw error;
      });
      needsPage = this.chain.epochs.length > epochCount && (!isKnown() || (page?.isFull === true && page.hasMore));
    }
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
