import { bech32m } from '@scure/base';
import { bytesToHex, hexToBytes, matchHash, type Hex } from '../bytes.ts';
import { requireCondition } from '../errors.ts';

const PREFIX = 'bkt';
/** The prefix, the separator, 52 data characters and 6 checksum characters. */
const ADDRESS_LENGTH = 62;

/** An account's 32 bytes in lowercase bech32m, starting with `bkt1`. */
export type Address = string;

export const encodeAddress = (bytes: Uint8Array): Address => bech32m.encode(PREFIX, bech32m.toWords(bytes));
export const decodeAddress = (address: Address): Uint8Array => bech32m.decodeToBytes(address).bytes;

/** Returns the form of `address` in the HTTP API's JSON. */
export const convertAddressToHex = (address: string): Hex => bytesToHex(decodeAddress(parseAddress(address)));

/** Returns the canonical form of a bech32m address, or throws `invalid_argument`. `name` identifies the parameter in the error. */
export function parseChecksummedAddress(text: string, name = 'address'): Address {
  requireCondition(typeof text === 'string', 'invalid_argument', `${name} must be a string, got ${typeof text}`);
  requireCondition(!matchHash(text), 'invalid_argument', `${name} is hexadecimal, which has no checksum: use the form that starts with ${PREFIX}1, or convert a confirmed address with parseAddress`);
  const address = text.trim().toLowerCase();
  const hasAddressShape = address.length === ADDRESS_LENGTH && address.startsWith(`${PREFIX}1`);
  requireCondition(hasAddressShape, 'invalid_argument', `${name} has ${address.length} characters that start with ${JSON.stringify(address.slice(0, 4))}, expected ${ADDRESS_LENGTH} that start with "${PREFIX}1"`);
  // The library's error states the matching checksum, which would help a person to complete a mistyped address.
  const decoded = bech32m.decodeUnsafe(text.trim());
  requireCondition(decoded?.prefix === PREFIX && bech32m.fromWordsUnsafe(decoded.words), 'invalid_argument', `the checksum of ${name} does not match, so a character is wrong`);
  return address;
}

/** Is like `parseChecksummedAddress`, and also converts 64 hexadecimal digits, in which it cannot detect a mistake. */
export function parseAddress(text: string, name = 'address'): Address {
  const hex = matchHash(text);
  return hex ? encodeAddress(hexToBytes(hex)) : parseChecksummedAddress(text, name);
}
