import { concatBytes, decodeBase64, encodeBase64, type Hex } from '../bytes.ts';
import { hasErrorCode } from '../errors.ts';
import { hashSpec, verifyGenesis, type Chain } from '../protocol/chain.ts';
import { encode, fixedBytes, Reader, struct, u32 } from '../protocol/codec.ts';
import { ZERO_HASH } from '../protocol/hashes.ts';
import { BLS_KEY_SIZE, Spec } from '../protocol/structures.ts';
import { isStorageFull, listStorageKeys, StoredValue, type KeyValueStorage } from './storage.ts';

/** 512 KiB as base64. Android's AsyncStorage cannot read a value above 2 MB. */
const CHUNK_SIZE = 384 << 10;

const Manifest = struct({ chunkCount: u32, keyTotal: fixedBytes(BLS_KEY_SIZE) });

function rethrowUnlessDamage(error: unknown): undefined {
  if (!hasErrorCode(error, 'invalid_storage', 'invalid_encoding', 'invalid_proof', 'wrong_chain')) throw error;
  return undefined;
}

/** Stored light geneses, each with the sum of its checker keys. In a full storage only the specs of earlier chains remain, because two geneses can fill a phone's. */
export class GenesisCache {
  private readonly storage: KeyValueStorage;
  private readonly keyPrefix: string;

  constructor(storage: KeyValueStorage, storagePrefix: string) {
    this.storage = storage;
    this.keyPrefix = `${storagePrefix}genesis/`;
  }

  /** Returns the chain, verified against its hash again, or undefined if the cache is missing or damaged. */
  async loadChain(genesisHash: Hex): Promise<Chain | undefined> {
    try {
      const manifest = await this.getManifest(genesisHash).read();
      if (!manifest) return undefined;
      const chunks = await Promise.all(this.listChunkKeys(genesisHash, manifest.chunkCount).map(async (key) => decodeBase64(await this.storage.getItem(key))));
      return verifyGenesis(genesisHash, concatBytes(...chunks), manifest.keyTotal);
    } catch (error) {
      rethrowUnlessDamage(error);
      return undefined;
    }
  }

  /** Returns the spec of a cached or evicted genesis, verified against its hash. */
  async loadSpec(genesisHash: Hex): Promise<Spec | undefined> {
    try {
      const spec = Spec.read(new Reader(decodeBase64(await this.storage.getItem(this.getChunkKey(genesisHash, 0)))));
      return hashSpec(spec) === genesisHash ? spec : undefined;
    } catch (error) {
      rethrowUnlessDamage(error);
      return undefined;
    }
  }

  /** Stores `bytes`, the encoded light genesis of the pinned `chain`. */
  saveChain(chain: Chain, bytes: Uint8Array): Promise<void> {
    return this.writeWithEviction(chain, () => this.writeChain(chain, bytes));
  }

  /** Stores `bytes`, the encoded light genesis of an earlier `chain`, or only its spec if the storage is full. */
  async savePredecessor(chain: Chain, bytes: Uint8Array): Promise<void> {
    try {
      await this.writeChain(chain, bytes);
    } catch (error) {
      if (!isStorageFull(error)) throw error;
      await this.evictChain(chain.id, chain.spec).catch((evictionError: unknown) => {
        if (!isStorageFull(evictionError)) throw evictionError;
      });
    }
  }

  /** Returns the storage for a client of `chain`, whose writes take precedence over the geneses before it. */
  createEvictingStorage(chain: Chain): KeyValueStorage {
    const { storage } = this;
    return {
      getItem: (key) => storage.getItem(key),
      setItem: (key, value) => this.writeWithEviction(chain, () => storage.setItem(key, value)),
      removeItem: (key) => storage.removeItem(key),
      getAllKeys: () => listStorageKeys(storage),
      runExclusive: storage.runExclusive?.bind(storage),
    };
  }

  private async writeWithEviction(chain: Chain, write: () => Promise<void> | void): Promise<void> {
    try {
      await write();
    } catch (error) {
      if (!isStorageFull(error) || chain.spec.predecessorChainId === ZERO_HASH) throw error;
      for (let id = chain.spec.predecessorChainId, spec; (spec = await this.loadSpec(id)); id = spec.predecessorChainId) await this.evictChain(id, spec);
      await write();
    }
  }

  /** The manifest is written first, so that it covers the chunks of an interrupted write. */
  private async writeChain(chain: Chain, bytes: Uint8Array): Promise<void> {
    const chunkCount = Math.ceil(bytes.length / CHUNK_SIZE);
    await this.getManifest(chain.id).write({ chunkCount, keyTotal: chain.registry.getTotal() });
    for (const [index, key] of this.listChunkKeys(chain.id, chunkCount).entries()) await this.storage.setItem(key, encodeBase64(bytes.subarray(index * CHUNK_SIZE, (index + 1) * CHUNK_SIZE)));
  }

  /** A light genesis starts with its spec, so the first chunk is cut to that. */
  private async evictChain(genesisHash: Hex, spec: Spec): Promise<void> {
    const manifest = await this.getManifest(genesisHash).read().catch(rethrowUnlessDamage);
    for (const key of this.listChunkKeys(genesisHash, manifest?.chunkCount ?? 0).slice(1)) await this.storage.removeItem(key);
    await this.storage.setItem(this.getChunkKey(genesisHash, 0), encodeBase64(encode(Spec, spec)));
  }

  private getChunkKey(genesisHash: Hex, index: number): string {
    return `${this.keyPrefix}${genesisHash}/${index}`;
  }

  private getManifest(genesisHash: Hex) {
    return new StoredValue(this.storage, this.keyPrefix + genesisHash, Manifest);
  }

  private listChunkKeys(genesisHash: Hex, chunkCount: number): string[] {
    return Array.from({ length: chunkCount }, (_, index) => this.getChunkKey(genesisHash, index));
  }
}
