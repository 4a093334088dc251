// A lost record would read as "never paid". The index names every final record.
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, type Hex } from '../bytes.ts';
import { StoredValue, type KeyValueStorage } from '../client/storage.ts';
import { requireCondition } from '../errors.ts';
import { encode } from '../protocol/codec.ts';
import { INDEX_SEGMENT_LENGTH, IndexSegment } from './records.ts';

const getFingerprint = (name: Hex): bigint => BigInt(`0x${name.slice(0, 16)}`);

/** A hash chain of segments. The wallet's state holds the last one, and each full one is stored under its hash. */
export class PaidIndex {
  private readonly storage: KeyValueStorage;
  private readonly keyPrefix: string;
  /** The fingerprints of the segment `loadedHash` and of those before it. */
  private fingerprints = new Set<bigint>();
  private loadedHash: Hex | undefined;

  constructor(storage: KeyValueStorage, keyPrefix: string) {
    this.storage = storage;
    this.keyPrefix = keyPrefix;
  }

  /** Returns a test for the record names of the index that ends with `last`. It throws `invalid_storage` if a segment is missing. */
  async loadNames(last: IndexSegment): Promise<(name: Hex) => boolean> {
    const added: bigint[] = [];
    let hash = last.previousHash;
    while (hash !== undefined && hash !== this.loadedHash) {
      const segment: IndexSegment | undefined = await this.getSegment(hash).read();
      requireCondition(segment, 'invalid_storage', `storage key ${this.keyPrefix}${hash} is missing`);
      added.push(...segment.fingerprints);
      hash = segment.previousHash;
    }
    if (hash === undefined) this.fingerprints = new Set();
    for (const fingerprint of added) this.fingerprints.add(fingerprint);
    this.loadedHash = last.previousHash;
    const lastFingerprints = new Set(last.fingerprints);
    return (name) => this.fingerprints.has(getFingerprint(name)) || lastFingerprints.has(getFingerprint(name));
  }

  /** Stores the segments that `names` fill, and returns the new last one. */
  async appendNames(last: IndexSegment, names: Hex[]): Promise<IndexSegment> {
    let { previousHash } = last;
    const fingerprints = [...last.fingerprints, ...names.map(getFingerprint)];
    while (fingerprints.length > INDEX_SEGMENT_LENGTH) {
      const segment = { previousHash, fingerprints: fingerprints.splice(0, INDEX_SEGMENT_LENGTH) };
      previousHash = bytesToHex(sha256(encode(IndexSegment, segment)));
      await this.getSegment(previousHash).write(segment);
    }
    return { previousHash, fingerprints };
  }

  private getSegment(hash: Hex): StoredValue<IndexSegment> {
    return new StoredValue(this.storage, this.keyPrefix + hash, IndexSegment);
  }
}
