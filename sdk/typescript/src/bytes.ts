import { base64, utf8 } from '@scure/base';
import { convertFailure, requireCondition } from './errors.ts';

export { bytesToHex, concatBytes, hexToBytes } from '@noble/hashes/utils.js';
export { equalBytes } from '@noble/curves/utils.js';

/** Lowercase hexadecimal. Hashes and Ed25519 keys have 64 digits, and compare as their bytes do. */
export type Hex = string;

/** Returns the canonical form of 64 hexadecimal digits with an optional `0x` and surrounding white space, or undefined. */
export function matchHash(text: string): Hex | undefined {
  return /^\s*(?:0x)?([0-9a-f]{64})\s*$/i.exec(text)?.[1]?.toLowerCase();
}

/** Returns the result of `matchHash`, or throws `invalid_argument`. `name` identifies the parameter in the error. */
export function parseHash(text: string, name: string): Hex {
  const hash = matchHash(text);
  requireCondition(hash, 'invalid_argument', `${name} must be 64 hexadecimal digits, got ${JSON.stringify(text)}`);
  return hash;
}

/** Returns padded standard base64. */
export const encodeBase64 = (bytes: Uint8Array): string => base64.encode(bytes);

/** Decodes padded standard base64. It throws `invalid_encoding` for any other value, so it accepts untrusted JSON fields. */
export const decodeBase64 = (text: unknown): Uint8Array => convertFailure('invalid_encoding', 'expected padded base64', () => base64.decode(text as string));

/** Returns the UTF-8 bytes of `text`. An unpaired surrogate is an `invalid_argument`. */
export const encodeText = (text: string): Uint8Array => convertFailure('invalid_argument', 'a text has no UTF-8 form', () => utf8.decode(text));

/** Returns the text of UTF-8 `bytes`, or undefined if they are not valid UTF-8. */
export function decodeText(bytes: Uint8Array): string | undefined {
  try {
    return utf8.encode(bytes);
  } catch {
    return undefined;
  }
}
