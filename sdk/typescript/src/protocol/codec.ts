// The canonical encoding of docs/protocol.md. Each structure is declared once, as a Codec, for both directions.
import { bytesToHex, hexToBytes, type Hex } from '../bytes.ts';
import { BucketchainError, getElement } from '../errors.ts';

/** The largest `u64`. */
export const MAX_U64 = 0xffffffffffffffffn;

/** Throws `invalid_encoding`. */
export function rejectEncoding(message: string): never {
  throw new BucketchainError('invalid_encoding', message);
}

/** Reads consecutive slices, which alias the input. */
export class Reader {
  private offset = 0;
  private readonly bytes: Uint8Array;

  constructor(bytes: Uint8Array) {
    this.bytes = bytes;
  }

  get remainingCount(): number {
    return this.bytes.length - this.offset;
  }

  readBytes(count: number): Uint8Array {
    if (count > this.remainingCount) rejectEncoding(`expected ${count} bytes at offset ${this.offset}, got ${this.remainingCount}`);
    return this.bytes.subarray(this.offset, (this.offset += count));
  }

  readByte(): number {
    return getElement(this.readBytes(1), 0);
  }
}

/** The encoding of values of type T. Both directions reject values out of range. */
export interface Codec<T> {
  read(reader: Reader): T;
  write(parts: Uint8Array[], value: T): void;
}

/** The type that a codec encodes. */
export type Decoded<C> = C extends Codec<infer T> ? T : never;

/** Returns the canonical bytes of `value`. */
export function encode<T>(codec: Codec<T>, value: T): Uint8Array {
  const parts: Uint8Array[] = [];
  codec.write(parts, value);
  const bytes = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

/** Decodes all of `bytes`. The result aliases them and is unverified. */
export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const reader = new Reader(bytes);
  const value = codec.read(reader);
  if (reader.remainingCount > 0) rejectEncoding(`${reader.remainingCount} trailing bytes`);
  return value;
}

/** Returns a codec that converts the values of `inner`. */
export function mapCodec<I, T>(inner: Codec<I>, fromInner: (value: I) => T, toInner: (value: T) => I): Codec<T> {
  return { read: (reader) => fromInner(inner.read(reader)), write: (parts, value) => inner.write(parts, toInner(value)) };
}

/** `[size]`. */
export function fixedBytes(size: number): Codec<Uint8Array> {
  return {
    read: (reader) => reader.readBytes(size),
    write(parts, value) {
      if (value.length !== size) rejectEncoding(`expected ${size} bytes, got ${value.length}`);
      parts.push(value);
    },
  };
}

/** An unsigned big-endian integer of `size` bytes, at most 4, from `min` to `max`. */
export function unsigned(size: number, min: number, max: number): Codec<number> {
  const checkRange = (value: number) => (Number.isInteger(value) && value >= min && value <= max ? value : rejectEncoding(`${value} is outside the range ${min} to ${max}`));
  return mapCodec(
    fixedBytes(size),
    (bytes) => checkRange(bytes.reduce((value, byte) => value * 256 + byte, 0)),
    (value) => Uint8Array.of(checkRange(value) >>> 24, value >>> 16, value >>> 8, value).subarray(4 - size),
  );
}

export const u8 = unsigned(1, 0, 255);
export const u32 = unsigned(4, 0, 0xffffffff);
export const i32 = mapCodec(u32, (value) => value | 0, (value) => value >>> 0);
export const bool = mapCodec(unsigned(1, 0, 1), Boolean, Number);
export const hash: Codec<Hex> = mapCodec(fixedBytes(32), bytesToHex, hexToBytes);
export const u64 = mapCodec(
  fixedBytes(8),
  (bytes) => BigInt(`0x${bytesToHex(bytes)}`),
  (value) => (value >= 0n && value <= MAX_U64 ? hexToBytes(value.toString(16).padStart(16, '0')) : rejectEncoding(`${value} is not a u64`)),
);

/** `bytes(maxSize)`. */
export function boundedBytes(maxSize: number): Codec<Uint8Array> {
  const length = unsigned(4, 0, maxSize);
  return {
    read: (reader) => reader.readBytes(length.read(reader)),
    write(parts, value) {
      length.write(parts, value.length);
      parts.push(value);
    },
  };
}

/** `list(element, maxCount)`. Memory grows with the bytes read, not with the claimed count. */
export function list<T>(element: Codec<T>, maxCount: number): Codec<T[]> {
  const length = unsigned(4, 0, maxCount);
  return {
    read(reader) {
      const values: T[] = [];
      for (let count = length.read(reader); count > 0; count--) values.push(element.read(reader));
      return values;
    },
    write(parts, values) {
      length.write(parts, values.length);
      for (const value of values) element.write(parts, value);
    },
  };
}

/** The fields in declaration order. Writing ignores other properties. */
export function struct<T extends object>(fields: { [K in keyof T]: Codec<T[K]> }): Codec<T> {
  const names = Object.keys(fields) as (keyof T)[];
  return {
    read(reader) {
      const value = {} as T;
      for (const name of names) value[name] = fields[name].read(reader);
      return value;
    },
    write(parts, value) {
      for (const name of names) fields[name].write(parts, value[name]);
    },
  };
}

/** A `bool`, then `inner` if it is true. */
export function optional<T>(inner: Codec<T>): Codec<T | undefined> {
  return {
    read: (reader) => (bool.read(reader) ? inner.read(reader) : undefined),
    write(parts, value) {
      bool.write(parts, value !== undefined);
      if (value !== undefined) inner.write(parts, value);
    },
  };
}

/** A `u8` from 1 that stands for one of `names`. */
export function enumeration<const T extends string>(names: readonly T[]): Codec<T> {
  return mapCodec(unsigned(1, 1, names.length), (code) => getElement(names, code - 1), (name) => names.indexOf(name) + 1);
}

/** A `u8` from `firstCode` that selects one of `variants` in declaration order, then that variant. */
export function union<T extends object>(firstCode: number, variants: { [K in keyof T]: Codec<T[K]> }): Codec<{ [K in keyof T]: { kind: K; value: T[K] } }[keyof T]> {
  const kinds = Object.keys(variants) as (keyof T)[];
  const code = unsigned(1, firstCode, firstCode + kinds.length - 1);
  return {
    read(reader) {
      const kind = getElement(kinds, code.read(reader) - firstCode);
      return { kind, value: variants[kind].read(reader) };
    },
    write(parts, { kind, value }) {
      code.write(parts, firstCode + kinds.indexOf(kind));
      variants[kind].write(parts, value);
    },
  };
}
