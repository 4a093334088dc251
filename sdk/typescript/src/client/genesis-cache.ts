import { concatBytes, decodeBase64, encodeBase64, type Hex } from '../bytes.ts';
import { hasErrorCode } from '../errors.ts';
import { verifyGenesis, type Chain } from '../protocol/chain.ts';
import { fixedBytes, struct, u32 } from '../protocol/codec.ts';
import { decodeTrustedKey } from '../protocol/registry.ts';
import { BLS_KEY_SIZE } from '../protocol/structures.ts';
import { StoredValue, type KeyValueStorage } from './storage.ts';

/** 512 KiB as base64. Android's AsyncStorage cannot read a value above 2 MB. */
const CHUNK_SIZE = 384 << 10;

const Manifest = struct({ chunkCount: u32, keyTotal: fixedBytes(BLS_KEY_SIZE) });

/** The stored light genesis of one chain, with the sum of its checker keys. */
export class GenesisCache {
  private readonly storage: KeyValueStorage;
  private readonly genesisHash: Hex;
  private readonly key: string;
  private readonly manifest;

  constructor(storage: KeyValueStorage, storagePrefix: string, genesisHash: Hex) {
    this.storage = storage;
    this.genesisHash = genesisHash;
    this.key = `${storagePrefix}genesis/${genesisHash}`;
    this.manifest = new StoredValue(storage, this.key, Manifest);
  }

  /** Returns the chain, verified against its hash again, or undefined if the cache is missing or damaged. */
  async loadChain(): Promise<Chain | undefined> {
    try {
      const manifest = await this.manifest.read();
      if (!manifest) return undefined;
      const chunks = await Promise.all(this.listChunkKeys(manifest.chunkCount).map(async (key) => decodeBase64(await this.storage.getItem(key))));
      return verifyGenesis(this.genesisHash, concatBytes(...chunks), decodeTrustedKey(manifest.keyTotal));
    } catch (error) {
      if (hasErrorCode(error, 'invalid_storage', 'invalid_encoding', 'invalid_proof')) return undefined;
      throw error;
    }
  }

  /** Stores `bytes`, the encoded light genesis of `chain`. The manifest is written last. */
  async saveChain(chain: Chain, bytes: Uint8Array): Promise<void> {
    const chunkCount = Math.ceil(bytes.length / CHUNK_SIZE);
    await Promise.all(this.listChunkKeys(chunkCount).map(async (key, index) => {
      await this.storage.setItem(key, encodeBase64(bytes.subarray(index * CHUNK_SIZE, (index + 1) * CHUNK_SIZE)));
    }));
    await this.manifest.write({ chunkCount, keyTotal: chain.registry.getTotal().toBytes(false) });
  }

  async removeChain(): Promise<void> {
    for (const key of this.listChunkKeys((await this.manifest.read())?.chunkCount ?? 0)) await this.storage.removeItem(key);
    await this.manifest.remove();
  }

  private listChunkKeys(chunkCount: number): string[] {
    return Array.from({ length: chunkCount }, (_, index) => `${this.key}/${index}`);
  }
}
