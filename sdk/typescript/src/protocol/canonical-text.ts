// The canonical form of idempotency keys and memos, which the Go client shares. Hermes has no Unicode property escapes.
import { decodeText, equalBytes, type Hex } from '../bytes.ts';
import { deriveReference, type MemoParts } from './reference.ts';
import { composeAsUnicode8 } from './unicode-8.ts';

/** The Unicode property White_Space, which differs from the characters that `trim` removes. */
const WHITE_SPACE = '[\\t-\\r \\x85\\xa0\\u1680\\u2000-\\u200a\\u2028\\u2029\\u202f\\u205f\\u3000]+';
const OUTER_WHITE_SPACE_PATTERN = new RegExp(`^${WHITE_SPACE}|${WHITE_SPACE}$`, 'g');
/** A control character that is not white space, or a lone surrogate. */
// eslint-disable-next-line no-control-regex
const BINARY_PATTERN = /[\x00-\x08\x0e-\x1f\x7f-\x84\x86-\x9f\ud800-\udfff]/u;

/** The Unicode property Default_Ignorable_Code_Point. */
// eslint-disable-next-line no-misleading-character-class
const INVISIBLE_PATTERN = /[\xad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b-\u180f\u200b-\u200f\u202a-\u202e\u2060-\u206f\u3164\ufe00-\ufe0f\ufeff\uffa0\ufff0-\ufff8\u{1bca0}-\u{1bca3}\u{1d173}-\u{1d17a}\u{e0000}-\u{e0fff}]/gu;
const SPACE_PATTERN = /[\xa0\u1680\u2000-\u200a\u202f\u205f\u3000]/g;
const HYPHEN_PATTERN = /[\u2010\u2011]/g;

/** Returns `text` in the NFC of Unicode 8, without surrounding white space and invisible characters, and with ASCII spaces and hyphens in place of those that look the same. */
export function canonicalizeText(text: string): string {
  if (BINARY_PATTERN.test(text)) return text;
  const visible = text.replace(INVISIBLE_PATTERN, '').replace(SPACE_PATTERN, ' ').replace(HYPHEN_PATTERN, '-');
  const kept = visible.replace(OUTER_WHITE_SPACE_PATTERN, '') || text;
  return composeAsUnicode8(kept).replace(OUTER_WHITE_SPACE_PATTERN, '') || kept;
}

/** Returns `text` in NFC, without white space around it. Release 0.3.0 derived references from that form. Binary data and a blank text stay as they are. */
function normalizeText(text: string): string {
  return BINARY_PATTERN.test(text) ? text : text.normalize('NFC').replace(OUTER_WHITE_SPACE_PATTERN, '') || text;
}

const foldText = (text: string): string => normalizeText(canonicalizeText(text));

/** Returns the forms under which a release may have paid `idempotencyKey`, in the order of their look-up. */
export function listKeyForms(idempotencyKey: string): string[] {
  return [...new Set([idempotencyKey, ...listBaseForms(idempotencyKey).flatMap((form) => [form, form.normalize('NFD')])])];
}

/** Reports whether two keys or memos have the same canonical form, or two that this runtime's NFC equates, as in release 0.3.0. */
export const areTextsEquivalent = (left: string, right: string): boolean => foldText(left) === foldText(right);

const listBaseForms = (idempotencyKey: string): string[] => [...new Set([canonicalizeText(idempotencyKey), normalizeText(idempotencyKey)])];

const padKey = (idempotencyKey: string, pad: (form: string) => string[]): string[] => listBaseForms(idempotencyKey).flatMap((form) => (normalizeText(`${form} `) === form ? pad(form) : []));

/** Returns the key with the invisible characters that files and web pages commonly add, which release 0.3.0 kept. */
export const listInvisiblyPaddedKeyForms = (idempotencyKey: string): string[] =>
  padKey(idempotencyKey, (form) => [`\ufeff${form}`, `${form}\u200b`].filter((padded) => canonicalizeText(padded) !== padded));

/** Returns the canonical key with the paddings that files and forms commonly add. Release 0.2.0 derived a reference from the padded text. */
export function listPaddedKeyForms(idempotencyKey: string): string[] {
  const spaced = padKey(idempotencyKey, (form) => [...[' ', '\t', '\n', '\r', '\r\n', '\u00a0'].map((suffix) => form + suffix), ` ${form}`, ` ${form} `]);
  return [...spaced, ...listInvisiblyPaddedKeyForms(idempotencyKey)];
}

/** Returns the reference that a new transfer of `idempotencyKey` has. */
export const deriveCanonicalReference = (senderKey: Hex, idempotencyKey: string): Hex => deriveReference(senderKey, canonicalizeText(idempotencyKey));

/** Returns every reference that identifies a payment of `idempotencyKey`. */
export const listKeyReferences = (senderKey: Hex, idempotencyKey: string): Hex[] => [...listKeyForms(idempotencyKey), ...listPaddedKeyForms(idempotencyKey)].map((form) => deriveReference(senderKey, form));

/** Returns the other references under which a lookup of an equivalent key must find a payment that has the reference of `keyForm`. */
export const listAliasReferences = (senderKey: Hex, keyForm: string): Hex[] =>
  [...new Set([canonicalizeText(keyForm), foldText(keyForm)])].filter((form) => form !== keyForm).map((form) => deriveReference(senderKey, form));

/** Returns the reference of a transfer, and its aliases if its memo is its key in another form. */
export function listTransferReferences(senderKey: Hex, { memo, reference }: MemoParts): Hex[] {
  const text = decodeText(memo);
  if (reference === undefined) return [];
  return text !== undefined && text !== foldText(text) && deriveReference(senderKey, text) === reference ? [reference, ...listAliasReferences(senderKey, text)] : [reference];
}

/** Reports whether the transfer of `senderKey` with `parts` is a payment of `idempotencyKey`. */
export function isPaymentOfKey(senderKey: Hex, parts: MemoParts, idempotencyKey: string): boolean {
  const references = listKeyReferences(senderKey, idempotencyKey);
  return listTransferReferences(senderKey, parts).some((reference) => references.includes(reference));
}

/** Returns undefined if `memo` is not UTF-8. */
export function normalizeMemo(memo: Uint8Array): string | undefined {
  const text = decodeText(memo);
  return text === undefined ? undefined : normalizeText(text);
}

/** Reports whether two memos have the same bytes or equivalent texts. */
export function areMemosEqual(left: Uint8Array, right: Uint8Array): boolean {
  const [leftText, rightText] = [decodeText(left), decodeText(right)];
  return equalBytes(left, right) || (leftText !== undefined && rightText !== undefined && areTextsEquivalent(leftText, rightText));
}
