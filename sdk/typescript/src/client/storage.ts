import { sha256 } from '@noble/hashes/sha2.js';
import { decodeBase64, encodeBase64, equalBytes } from '../bytes.ts';
import { BucketchainError, describeError } from '../errors.ts';
import { boundedBytes, decode, encode, fixedBytes, rejectEncoding, struct, version, type Codec } from '../protocol/codec.ts';

/**
 * A string store, such as React Native's AsyncStorage or a browser's localStorage. It is trusted.
 * `setItem` must replace a value atomically and be durable when it completes. One process uses it at a time.
 */
export interface KeyValueStorage {
  getItem(key: string): Promise<string | null> | string | null;
  setItem(key: string, value: string): Promise<void> | void;
  removeItem(key: string): Promise<void> | void;
}

/** A storage that forgets everything at exit, idempotency keys included. It is for tests and read-only clients. */
export class MemoryStorage implements KeyValueStorage {
  readonly items = new Map<string, string>();

  getItem(key: string): string | null {
    return this.items.get(key) ?? null;
  }

  setItem(key: string, value: string): void {
    this.items.set(key, value);
  }

  removeItem(key: string): void {
    this.items.delete(key);
  }
}

const Envelope = struct({ version, content: boundedBytes(1 << 24), checksum: fixedBytes(32) });

/** The last operation queued by `runExclusive`, for each storage object and key. */
const queues = new WeakMap<KeyValueStorage, Map<string, Promise<unknown>>>();

/** One versioned, checksummed value in a storage. */
export class StoredValue<T> {
  private readonly storage: KeyValueStorage;
  private readonly key: string;
  private readonly codec: Codec<T>;

  constructor(storage: KeyValueStorage, key: string, codec: Codec<T>) {
    this.storage = storage;
    this.key = key;
    this.codec = codec;
  }

  /** Returns undefined if nothing is stored, and throws `invalid_storage` if the value is damaged or of another version. */
  async read(): Promise<T | undefined> {
    const text = await this.storage.getItem(this.key);
    if (text === null) return undefined;
    try {
      const { content, checksum } = decode(Envelope, decodeBase64(text));
      return equalBytes(sha256(content), checksum) ? decode(this.codec, content) : rejectEncoding('the checksum is wrong');
    } catch (error) {
      throw new BucketchainError('invalid_storage', `storage key ${this.key} is damaged or not of version 1: ${describeError(error)}`);
    }
  }

  async write(value: T): Promise<void> {
    const content = encode(this.codec, value);
    await this.storage.setItem(this.key, encodeBase64(encode(Envelope, { version: 1, content, checksum: sha256(content) })));
  }

  async remove(): Promise<void> {
    await this.storage.removeItem(this.key);
  }

  /** Runs `operation` after every earlier one on this key has ended, also those of other instances. It is not reentrant. */
  runExclusive<R>(operation: () => Promise<R>): Promise<R> {
    const tails = queues.get(this.storage) ?? new Map<string, Promise<unknown>>();
    const result = (tails.get(this.key) ?? Promise.resolve()).then(operation);
    queues.set(this.storage, tails.set(this.key, result.catch(() => undefined)));
    return result;
  }
}
