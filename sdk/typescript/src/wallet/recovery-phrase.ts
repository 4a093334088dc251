import { generateMnemonic, mnemonicToSeedSync, validateMnemonic } from '@scure/bip39';
import { wordlist } from '@scure/bip39/wordlists/english.js';
import { HDKey } from 'micro-key-producer/slip10.js';
import { requireCondition } from '../errors.ts';

const DERIVATION_PATH = "m/44'/7337'/0'";
const WORD_COUNTS = [12, 15, 18, 21, 24];

/** Returns 24 new BIP-39 English words. It needs `crypto.getRandomValues`. */
export function generateRecoveryPhrase(): string {
  return generateMnemonic(wordlist, 256);
}

/** Returns the SLIP-0010 Ed25519 seed of `phrase`, for `createSigner`. It ignores case, numbering and separators. No error quotes a word. */
export function deriveSeedFromPhrase(phrase: string): Uint8Array {
  const words = phrase.normalize('NFKD').toLowerCase().split(/[^a-z]+/).filter(Boolean);
  requireCondition(WORD_COUNTS.includes(words.length), 'invalid_argument', `phrase has ${words.length} words, expected one of ${WORD_COUNTS.join(', ')}`);
  const unknownIndex = words.findIndex((word) => !wordlist.includes(word));
  requireCondition(unknownIndex < 0, 'invalid_argument', `word ${unknownIndex + 1} of phrase is not in the BIP-39 English word list`);
  requireCondition(validateMnemonic(words.join(' '), wordlist), 'invalid_argument', 'the checksum of phrase does not match, so a word is wrong or out of order');
  return HDKey.fromMasterSeed(mnemonicToSeedSync(words.join(' '))).derive(DERIVATION_PATH).privateKey;
}
