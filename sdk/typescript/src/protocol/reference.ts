// A reference at the end of a memo identifies the payer's intent, so that two intents never share a transfer ID.
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, encodeText, equalBytes, hexToBytes, type Hex } from '../bytes.ts';
import { MAX_MEMO_SIZE } from './structures.ts';

/** No UTF-8 text contains the byte 0xFF. */
const MARKER = Uint8Array.of(0xff, 0x01);
const REFERENCE_SIZE = 16;
const SUFFIX_SIZE = MARKER.length + REFERENCE_SIZE;

/** The most bytes of a memo that fit before a reference. */
export const MAX_MEMO_TEXT_SIZE = MAX_MEMO_SIZE - SUFFIX_SIZE;

/** The two parts of a transfer's memo field. */
export interface MemoParts {
  /** What the payer wrote. */
  readonly memo: Uint8Array;
  /** 32 hexadecimal digits, or undefined if the payer's wallet adds none. */
  readonly reference: Hex | undefined;
}

/** Returns the reference of the payment that `senderKey` makes under `idempotencyKey`. */
export function deriveReference(senderKey: Hex, idempotencyKey: string): Hex {
  return bytesToHex(sha256(concatBytes(encodeText('bucketchain/v1/reference\0'), hexToBytes(senderKey), encodeText(idempotencyKey))).subarray(0, REFERENCE_SIZE));
}

/** Returns a transfer's memo field. */
export const joinMemo = (memo: Uint8Array, reference: Hex): Uint8Array => concatBytes(memo, MARKER, hexToBytes(reference));

/** Is the inverse of `joinMemo`. */
export function splitMemo(field: Uint8Array): MemoParts {
  const hasReference = equalBytes(field.subarray(-SUFFIX_SIZE, -REFERENCE_SIZE), MARKER);
  return hasReference ? { memo: field.subarray(0, -SUFFIX_SIZE), reference: bytesToHex(field.subarray(-REFERENCE_SIZE)) } : { memo: field, reference: undefined };
}
