import { concatBytes, decodeBase64, encodeBase64, type Hex } from '../bytes.ts';
import { hasErrorCode } from '../errors.ts';
import { verifyGenesis, type Chain } from '../protocol/chain.ts';
import { fixedBytes, struct, u32 } from '../protocol/codec.ts';
import { BLS_KEY_SIZE } from '../protocol/structures.ts';
import { StoredValue, type KeyValueStorage } from './storage.ts';

/** 512 KiB as base64. Android's AsyncStorage cannot read a value above 2 MB. */
const CHUNK_SIZE = 384 << 10;

const Manifest = struct({ chunkCount: u32, keyTotal: fixedBytes(BLS_KEY_SIZE) });

/** Stored light geneses, each with the sum of its checker keys. */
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
      if (hasErrorCode(error, 'invalid_storage', 'invalid_encoding', 'invalid_proof', 'wrong_chain')) return undefined;
      throw error;
    }
  }

  /** Stores `bytes`, the encoded light genesis of `chain`. The manifest is written last. */
  async saveChain(chain: Chain, bytes: Uint8Array): Promise<void> {
    const chunkCount = Math.ceil(bytes.length / CHUNK_SIZE);
    await Promise.all(this.listChunkKeys(chain.id, chunkCount).map(async (key, index) => {
      await this.storage.setItem(key, encodeBase64(bytes.subarray(index * CHUNK_SIZE, (index + 1) * CHUNK_SIZE)));
    }));
    await this.getManifest(chain.id).write({ chunkCount, keyTotal: chain.registry.getTotal() });
  }

  private getManifest(genesisHash: Hex) {
    return new StoredValue(this.storage, this.keyPrefix + genesisHash, Manifest);
  }

  private listChunkKeys(genesisHash: Hex, chunkCount: number): string[] {
    return Array.from({ length: chunkCount }, (_, index) => `${this.keyPrefix}${genesisHash}/${index}`);
  }
}
