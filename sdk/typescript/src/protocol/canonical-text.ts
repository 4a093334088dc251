// The canonical form of idempotency keys and memos, which the Go client shares. Hermes has no Unicode property escapes.
import { decodeText, equalBytes, type Hex } from '../bytes.ts';
import { deriveReference, type MemoParts } from './reference.ts';

/** The Unicode property White_Space, which differs from the characters that `trim` removes. */
const WHITE_SPACE = '[\\t-\\r \\x85\\xa0\\u1680\\u2000-\\u200a\\u2028\\u2029\\u202f\\u205f\\u3000]+';
const OUTER_WHITE_SPACE_PATTERN = new RegExp(`^${WHITE_SPACE}|${WHITE_SPACE}$`, 'g');
/** A control character that is not white space, or a lone surrogate. */
// eslint-disable-next-line no-control-regex
const BINARY_PATTERN = /[\x00-\x08\x0e-\x1f\x7f-\x84\x86-\x9f\ud800-\udfff]/u;

/** Returns `text` in NFC, without white space around it. Binary data and a blank text are their own canonical form. */
export function canonicalizeText(text: string): string {
  return BINARY_PATTERN.test(text) ? text : text.normalize('NFC').replace(OUTER_WHITE_SPACE_PATTERN, '') || text;
}

/** Returns the forms under which a release may have paid `idempotencyKey`, in the order of their look-up. */
export function listKeyForms(idempotencyKey: string): string[] {
  const canonicalKey = canonicalizeText(idempotencyKey);
  return [...new Set([idempotencyKey, canonicalKey, canonicalKey.normalize('NFD')])];
}

/** Returns the canonical key with the paddings that files and forms commonly add. Release 0.2.0 derived a reference from the padded text. */
export function listPaddedKeyForms(idempotencyKey: string): string[] {
  const key = canonicalizeText(idempotencyKey);
  return canonicalizeText(`${key} `) === key ? [...[' ', '\t', '\n', '\r', '\r\n', '\u00a0'].map((suffix) => key + suffix), ` ${key}`, ` ${key} `] : [];
}

/** Returns the reference that a new transfer of `idempotencyKey` has. */
export const deriveCanonicalReference = (senderKey: Hex, idempotencyKey: string): Hex => deriveReference(senderKey, canonicalizeText(idempotencyKey));

/** Returns every reference that identifies a payment of `idempotencyKey`. */
export const listKeyReferences = (senderKey: Hex, idempotencyKey: string): Hex[] => [...listKeyForms(idempotencyKey), ...listPaddedKeyForms(idempotencyKey)].map((form) => deriveReference(senderKey, form));

/** Returns the reference of a transfer, and the canonical one if its memo is its key in another form. */
export function listTransferReferences(senderKey: Hex, { memo, reference }: MemoParts): Hex[] {
  const text = decodeText(memo);
  if (reference === undefined) return [];
  return text !== undefined && text !== canonicalizeText(text) && deriveReference(senderKey, text) === reference ? [reference, deriveCanonicalReference(senderKey, text)] : [reference];
}

/** Reports whether the transfer of `senderKey` with `parts` is a payment of `idempotencyKey`. */
export function isPaymentOfKey(senderKey: Hex, parts: MemoParts, idempotencyKey: string): boolean {
  const references = listKeyReferences(senderKey, idempotencyKey);
  return listTransferReferences(senderKey, parts).some((reference) => references.includes(reference));
}

/** Returns undefined if `memo` is not UTF-8. */
export function canonicalizeMemo(memo: Uint8Array): string | undefined {
  const text = decodeText(memo);
  return text === undefined ? undefined : canonicalizeText(text);
}

/** Reports whether two memos have the same canonical form. */
export function areMemosEqual(left: Uint8Array, right: Uint8Array): boolean {
  return equalBytes(left, right) || (canonicalizeMemo(left) ?? false) === canonicalizeMemo(right);
}
