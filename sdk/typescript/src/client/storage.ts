import { sha256 } from '@noble/hashes/sha2.js';
import { decodeBase64, encodeBase64, encodeText, equalBytes } from '../bytes.ts';
import { convertFailure, hasErrorCode } from '../errors.ts';
import { boundedBytes, decode, encode, fixedBytes, rejectEncoding, struct, unsigned, type Codec } from '../protocol/codec.ts';
import { runWithLock } from './locks.ts';

/**
 * A string store, such as React Native's AsyncStorage or a browser's localStorage. It is trusted.
 * `setItem` must replace a value atomically and be durable when it completes.
 */
export interface KeyValueStorage {
  getItem(key: string): Promise<string | null> | string | null;
  setItem(key: string, value: string): Promise<void> | void;
  removeItem(key: string): Promise<void> | void;
  /** Runs `operation` under the lock `name`. Only a store that several processes share needs it: the default covers one process, or one origin's tabs. */
  runExclusive?<T>(name: string, operation: () => Promise<T>): Promise<T>;
  /** Lists the keys, as AsyncStorage does. Without it, a wallet of an earlier release needs its whole history once. localStorage needs none. */
  getAllKeys?(): Promise<readonly string[]> | readonly string[];
}

/** Returns the keys of `storage`, or none if it cannot list them. */
export async function listStorageKeys(storage: KeyValueStorage): Promise<readonly string[]> {
  return (await storage.getAllKeys?.()) ?? (typeof Storage !== 'undefined' && storage instanceof Storage ? Object.keys(storage) : []);
}

/** Matches the errors of localStorage and IndexedDB, of SQLite and of a file system. */
export const isStorageFull = (error: unknown): boolean => /quota|\bfull\b|SQLITE_FULL|ENOSPC/i.test(String(error));

/** Handles the error of a value that can be downloaded again. */
export function rethrowUnlessDamage(error: unknown): undefined {
  if (!hasErrorCode(error, 'invalid_storage', 'invalid_encoding', 'invalid_proof', 'wrong_chain')) throw error;
  return undefined;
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

  getAllKeys(): string[] {
    return [...this.items.keys()];
  }
}

const STORAGE_VERSION = 3;
const Envelope = struct({ version: unsigned(1, 1, STORAGE_VERSION), content: boundedBytes(1 << 24), checksum: fixedBytes(32) });

/** One versioned, checksummed value in a storage. Callers must not modify a value that they read or wrote. */
export class StoredValue<T> {
  private readonly storage: KeyValueStorage;
  private readonly key: string;
  private readonly codec: Codec<T>;
  private readonly decodeEarlierVersion: (content: Uint8Array, version: number) => T;
  /** Saves decoding a text that has not changed. */
  private cached: { text: string; value: T } | undefined;

  constructor(storage: KeyValueStorage, key: string, codec: Codec<T>, decodeEarlierVersion: (content: Uint8Array, version: number) => T = (content) => decode(codec, content)) {
    this.storage = storage;
    this.key = key;
    this.codec = codec;
    this.decodeEarlierVersion = decodeEarlierVersion;
  }

  /** Returns undefined if nothing is stored, and throws `invalid_storage` if the value is damaged, of another key or of a later version. */
  async read(): Promise<T | undefined> {
    const text = await this.storage.getItem(this.key);
    if (text === null) return undefined;
    if (this.cached?.text !== text) {
      this.cached = { text, value: convertFailure('invalid_storage', `storage key ${this.key} is damaged or of a version above ${STORAGE_VERSION}`, () => this.decodeValue(text)) };
    }
    return this.cached.value;
  }

  async write(value: T): Promise<void> {
    const content = encode(this.codec, value);
    const text = encodeBase64(encode(Envelope, { version: STORAGE_VERSION, content, checksum: this.computeChecksum(content, STORAGE_VERSION) }));
    await this.storage.setItem(this.key, text);
    this.cached = { text, value };
  }

  async remove(): Promise<void> {
    await this.storage.removeItem(this.key);
  }

  /** Runs `operation` after every earlier one on this key has ended, also those of other storage objects and tabs. It is not reentrant. */
  runExclusive<R>(operation: () => Promise<R>): Promise<R> {
    return this.storage.runExclusive?.(this.key, operation) ?? runWithLock(this.key, operation);
  }

  private decodeValue(text: string): T {
    const { version, content, checksum } = decode(Envelope, decodeBase64(text));
    if (!equalBytes(checksum, this.computeChecksum(content, version))) rejectEncoding('the checksum is wrong');
    return version < STORAGE_VERSION ? this.decodeEarlierVersion(content, version) : decode(this.codec, content);
  }

  /** The checksum covers the key from version 2 on, and the version from version 3 on. */
  private computeChecksum(content: Uint8Array, version: number): Uint8Array {
    const hasher = sha256.create();
    if (version >= 3) hasher.update(Uint8Array.of(version));
    if (version >= 2) hasher.update(sha256(encodeText(this.key)));
    return hasher.update(content).digest();
  }
}
