import type { PublicKey } from '../bls/library.ts';
import { concatBytes, decodeBase64, encodeBase64, type Hex } from '../bytes.ts';
import { getElement } from '../errors.ts';
import { hashSpec, verifyGenesis, verifyGenesisNatively, type Chain } from '../protocol/chain.ts';
import { encode, fixedBytes, Reader, u32, type Codec } from '../protocol/codec.ts';
import { ZERO_HASH } from '../protocol/hashes.ts';
import type { NativeVerifier } from '../protocol/native-pool.ts';
import { Registry } from '../protocol/registry.ts';
import { BLS_KEY_SIZE, Spec } from '../protocol/structures.ts';
import { EpochStore } from './epoch-store.ts';
import { isStorageFull, listStorageKeys, rethrowUnlessDamage, StoredValue, type KeyValueStorage } from './storage.ts';

/** In base64 digits. Android's AsyncStorage cannot read a value above 2 MB. */
const CHUNK_LENGTH = 512 << 10;

/** The native verifier needs no `keyTotal`, and stores none. */
const Manifest: Codec<{ chunkCount: number; keyTotal: PublicKey | undefined }> = {
  read: (reader) => ({ chunkCount: u32.read(reader), keyTotal: reader.remainingCount > 0 ? fixedBytes(BLS_KEY_SIZE).read(reader) : undefined }),
  write(parts, { chunkCount, keyTotal }) {
    u32.write(parts, chunkCount);
    if (keyTotal) parts.push(keyTotal);
  },
};

/** A verified light genesis with its base64 text. */
export interface OpenedGenesis {
  chain: Chain;
  text: string;
}

/** Stored light geneses, each with the sum of its checker keys. In a full storage only the specs of earlier chains remain, because two geneses can fill a phone's. */
export class GenesisCache {
  readonly epochs: EpochStore;
  private readonly storage: KeyValueStorage;
  private readonly keyPrefix: string;
  private readonly nativeVerifier: NativeVerifier | undefined;

  constructor(storage: KeyValueStorage, storagePrefix: string, nativeVerifier?: NativeVerifier) {
    this.epochs = new EpochStore(storage, storagePrefix);
    this.nativeVerifier = nativeVerifier;
    this.storage = storage;
    this.keyPrefix = `${storagePrefix}genesis/`;
  }

  /** Verifies an encoded light genesis against `genesisHash`. */
  openGenesis(genesisHash: Hex, bytes: Uint8Array): OpenedGenesis {
    const text = encodeBase64(bytes);
    return { chain: this.nativeVerifier ? verifyGenesisNatively(this.nativeVerifier, genesisHash, text) : verifyGenesis(genesisHash, bytes), text };
  }

  /** Returns the chain with its stored epochs, verified against its hash again, or undefined if the cache is missing or damaged. */
  async loadChain(genesisHash: Hex): Promise<Chain | undefined> {
    try {
      const manifest = await this.getManifest(genesisHash).read();
      if (!manifest) return undefined;
      const chunks = await Promise.all(this.listChunkKeys(genesisHash, manifest.chunkCount).map(async (key) => (await this.storage.getItem(key)) ?? ''));
      const { nativeVerifier } = this;
      return await this.epochs.loadEpochs(nativeVerifier ? verifyGenesisNatively(nativeVerifier, genesisHash, chunks.join('')) : verifyGenesis(genesisHash, concatBytes(...chunks.map(decodeBase64)), manifest.keyTotal));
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

  /** Stores the pinned genesis. */
  saveChain(genesis: OpenedGenesis): Promise<void> {
    return this.writeWithEviction(genesis.chain, () => this.writeChain(genesis));
  }

  /** Stores the genesis of an earlier chain, or only its spec if the storage is full. */
  async savePredecessor(genesis: OpenedGenesis): Promise<void> {
    try {
      await this.writeChain(genesis);
    } catch (error) {
      if (!isStorageFull(error)) throw error;
      await this.evictChain(genesis.chain.id, genesis.chain.spec).catch((evictionError: unknown) => {
        if (!isStorageFull(evictionError)) throw evictionError;
      });
    }
  }

  /** Returns the storage for a client of `chain`, whose writes take precedence over the geneses before it, and then over its epochs. */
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
    const evictions = [() => this.evictPredecessors(chain), () => this.epochs.evictEpochs(chain.id)];
    for (;;) {
      try {
        await write();
        return;
      } catch (error) {
        if (!isStorageFull(error)) throw error;
        let hasEvicted: boolean | undefined = false;
        while (hasEvicted === false) hasEvicted = await evictions.shift()?.();
        if (!hasEvicted) throw error;
      }
    }
  }

  /** Reports whether `chain` has a predecessor. */
  private async evictPredecessors(chain: Chain): Promise<boolean> {
    for (let id = chain.spec.predecessorChainId, spec; (spec = await this.loadSpec(id)); id = spec.predecessorChainId) await this.evictChain(id, spec);
    return chain.spec.predecessorChainId !== ZERO_HASH;
  }

  /** The manifest is written first, so that it covers the chunks of an interrupted write. */
  private async writeChain({ chain, text }: OpenedGenesis): Promise<void> {
    const [chunkCount, { pool }] = [Math.ceil(text.length / CHUNK_LENGTH), getElement(chain.epochs, 0)];
    await this.getManifest(chain.id).write({ chunkCount, keyTotal: pool instanceof Registry ? pool.getTotal() : undefined });
    for (const [index, key] of this.listChunkKeys(chain.id, chunkCount).entries()) await this.storage.setItem(key, text.slice(index * CHUNK_LENGTH, (index + 1) * CHUNK_LENGTH));
  }

  /** A light genesis starts with its spec, so the first chunk is cut to that. */
  private async evictChain(genesisHash: Hex, spec: Spec): Promise<void> {
    await this.epochs.evictEpochs(genesisHash);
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
