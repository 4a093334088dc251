// Base64 and UTF-8 are implemented here because Hermes versions differ in which of the web APIs they have.
import { BucketchainError, getElement, requireCondition } from './errors.ts';

export { bytesToHex, concatBytes, hexToBytes } from '@noble/hashes/utils.js';
export { equalBytes } from '@noble/curves/utils.js';

/** Lowercase hexadecimal. Hashes, addresses and Ed25519 keys have 64 digits, and compare as their bytes do. */
export type Hex = string;

/** Returns the canonical form of a 32-byte value. `name` identifies the parameter in the error. */
export function parseHash(text: string, name: string): Hex {
  requireCondition(/^[0-9a-f]{64}$/i.test(text), 'invalid_argument', `${name} must be 64 hexadecimal digits, got ${JSON.stringify(text)}`);
  return text.toLowerCase();
}

const BASE64_ALPHABET = 'ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/';
const BASE64_VALUES = Int8Array.from({ length: 128 }, (_, code) => BASE64_ALPHABET.indexOf(String.fromCharCode(code)));

/** Returns padded standard base64. */
export function encodeBase64(bytes: Uint8Array): string {
  const parts: string[] = [];
  for (let start = 0; start < bytes.length; start += 3072) {
    const codes: number[] = [];
    for (let index = start; index < Math.min(start + 3072, bytes.length); index += 3) {
      const group = ((bytes[index] ?? 0) << 16) | ((bytes[index + 1] ?? 0) << 8) | (bytes[index + 2] ?? 0);
      for (let digit = 0; digit < 4; digit++) {
        codes.push(index + digit <= bytes.length ? BASE64_ALPHABET.charCodeAt((group >> (18 - 6 * digit)) & 63) : 0x3d);
      }
    }
    parts.push(String.fromCharCode(...codes));
  }
  return parts.join('');
}

/** Decodes padded standard base64. It throws `invalid_encoding` for any other value, so it accepts untrusted JSON fields. */
export function decodeBase64(text: unknown): Uint8Array {
  requireCondition(typeof text === 'string' && text.length % 4 === 0, 'invalid_encoding', 'expected a padded base64 string');
  const digitCount = text.length - (text.endsWith('==') ? 2 : text.endsWith('=') ? 1 : 0);
  const bytes = new Uint8Array(Math.floor((digitCount * 3) / 4));
  for (let index = 0, offset = 0, buffer = 0; index < digitCount; index++) {
    const value = BASE64_VALUES[text.charCodeAt(index)] ?? -1;
    if (value < 0) throw new BucketchainError('invalid_encoding', `invalid base64 character at index ${index}`);
    buffer = (buffer << 6) | value;
    if ((index & 3) !== 0) bytes[offset++] = buffer >> (6 - 2 * (index & 3));
  }
  return bytes;
}

/** Returns the UTF-8 bytes of `text`. An unpaired surrogate is an `invalid_argument`. */
export function encodeText(text: string): Uint8Array {
  let escaped: string;
  try {
    escaped = encodeURIComponent(text);
  } catch {
    throw new BucketchainError('invalid_argument', `text ${JSON.stringify(text)} has an unpaired surrogate`);
  }
  return Uint8Array.from(escaped.match(/%..|./g) ?? [], (part) => (part.length === 1 ? part.charCodeAt(0) : parseInt(part.slice(1), 16)));
}

/** Returns the text of UTF-8 `bytes`, or undefined if they are not valid UTF-8. */
export function decodeText(bytes: Uint8Array): string | undefined {
  let escaped = '';
  for (let index = 0; index < bytes.length; index++) {
    const byte = getElement(bytes, index);
    escaped += byte < 0x80 && byte !== 0x25 ? String.fromCharCode(byte) : `%${byte.toString(16)}`;
  }
  try {
    return decodeURIComponent(escaped);
  } catch {
    return undefined;
  }
}
