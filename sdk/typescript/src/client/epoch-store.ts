import { encodeBase64, type Hex } from '../bytes.ts';
import { requireValid } from '../errors.ts';
import { getLatestEpoch, type Chain } from '../protocol/chain.ts';
import { encode, fixedBytes, hash, list, optional, struct } from '../protocol/codec.ts';
import { restoreEpoch } from '../protocol/epoch-proof.ts';
import { Registry } from '../protocol/registry.ts';
import { BLS_KEY_SIZE, EpochRecord } from '../protocol/structures.ts';
import { rethrowUnlessDamage, StoredValue, type KeyValueStorage } from './storage.ts';

/** `latestHash` covers every record through their links. `keyTotals` has one element for each record: the sum of its pool, if JavaScript has computed it. */
const Manifest = struct({ latestHash: hash, keyTotals: list(optional(fixedBytes(BLS_KEY_SIZE)), 1 << 20) });

/** The records of proved epochs, one value each. Any of them can be downloaded again. */
export class EpochStore {
  private readonly storage: KeyValueStorage;
  private readonly keyPrefix: string;

  constructor(storage: KeyValueStorage, storagePrefix: string) {
    this.storage = storage;
    this.keyPrefix = `${storagePrefix}epochs/`;
  }

  /** Returns `chain` with the later epochs that are stored, or unchanged if one of them is damaged. */
  async loadEpochs(chain: Chain): Promise<Chain> {
    try {
      const manifest = await this.getManifest(chain.id).read();
      const firstIndex = chain.epochs.length;
      if (!manifest || manifest.keyTotals.length < firstIndex) return chain;
      const keyTotals = manifest.keyTotals.slice(firstIndex - 1);
      const records = await Promise.all(keyTotals.map(async (_, offset) => this.storage.getItem(this.getRecordKey(chain.id, firstIndex + offset))));
      const restored = records.reduce((previous, record, offset) => restoreEpoch(previous, record ?? '', keyTotals[offset]), chain);
      requireValid(getLatestEpoch(restored).hash === manifest.latestHash, `the stored records do not lead to epoch hash ${manifest.latestHash}`);
      return restored;
    } catch (error) {
      rethrowUnlessDamage(error);
      return chain;
    }
  }

  /** Stores the `record` of the latest epoch of `chain`. The manifest is written last, so that an interrupted write changes nothing. */
  saveEpoch(chain: Chain, record: EpochRecord): Promise<void> {
    const manifest = this.getManifest(chain.id);
    return manifest.runExclusive(async () => {
      const storedCount = (await manifest.read().catch(rethrowUnlessDamage))?.keyTotals.length ?? 0;
      // After an eviction, no record can be restored without the earlier ones.
      if (storedCount + 1 < record.index) return;
      await this.storage.setItem(this.getRecordKey(chain.id, Number(record.index)), encodeBase64(encode(EpochRecord, record)));
      // Another client is ahead, or this one has repaired damaged records.
      if (storedCount >= chain.epochs.length) return;
      await manifest.write({ latestHash: getLatestEpoch(chain).hash, keyTotals: chain.epochs.slice(1).map(({ pool }) => (pool instanceof Registry ? pool.getTotal() : undefined)) });
    });
  }

  /** Removes the records of the chain `chainId`, and reports whether there were any. */
  async evictEpochs(chainId: Hex): Promise<boolean> {
    let recordCount = 0;
    while ((await this.storage.getItem(this.getRecordKey(chainId, recordCount + 1))) !== null) recordCount++;
    if (recordCount > 0) await this.getManifest(chainId).remove();
    // The highest index goes first, so that the next call finds what an interrupted one has left.
    for (let index = recordCount; index > 0; index--) await this.storage.removeItem(this.getRecordKey(chainId, index));
    return recordCount > 0;
  }

  private getManifest(chainId: Hex) {
    return new StoredValue(this.storage, this.keyPrefix + chainId, Manifest);
  }

  private getRecordKey(chainId: Hex, index: number): string {
    return `${this.keyPrefix}${chainId}/${index}`;
  }
}
