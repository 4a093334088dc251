import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { decodeBase64, deriveReference, deriveSeedFromPhrase, generateRecoveryPhrase, parseAddress, parseChecksummedAddress, splitMemo } from '../src/index.ts';

const vectors = JSON.parse(readFileSync(new URL('../../../protocol/testdata/wallet_vectors.json', import.meta.url), 'utf8')) as {
  addresses: { name: string; text: string; canonical?: string; valid_recipient: boolean }[];
  references: { sender_key: string; idempotency_key: string; reference: string }[];
  memos: { name: string; memo: string; text: string; reference?: string }[];
  recovery_phrases: { phrase: string; seed: string }[];
};

test('addresses match the vectors', () => {
  for (const { name, text, canonical, valid_recipient } of vectors.addresses) {
    for (const [parseText, isValid] of [[parseAddress, canonical !== undefined], [parseChecksummedAddress, valid_recipient]] as const) {
      if (isValid) assert.equal(parseText(text), canonical, name);
      else assert.throws(() => parseText(text), { code: 'invalid_argument' }, name);
    }
  }
});

test('references, memos and recovery phrases match the vectors', () => {
  for (const { phrase, seed } of vectors.recovery_phrases) assert.equal(Buffer.from(deriveSeedFromPhrase(phrase)).toString('hex'), seed);
  for (const { sender_key, idempotency_key, reference } of vectors.references) assert.equal(deriveReference(sender_key, idempotency_key), reference);
  for (const { name, memo, text, reference } of vectors.memos) assert.deepEqual(splitMemo(decodeBase64(memo)), { memo: decodeBase64(text), reference }, name);
});

test('a recovery phrase gives one seed however it is typed, and an error quotes no word', () => {
  const words = generateRecoveryPhrase().split(' ');
  assert.equal(words.length, 24);
  for (const phrase of [` ${words.join(',\u00a0').toUpperCase()}\r\n`, `"${words.join(' ')}"`, ...['N. ', '(N) ', '#N ', '\u2022 '].map((label) => words.map((word, index) => label.replace('N', String(index + 1)) + word).join('\n'))]) assert.deepEqual(deriveSeedFromPhrase(phrase), deriveSeedFromPhrase(words.join(' ')));
  for (const [lastWord, message] of [['', /^phrase has 11 words/], ['abuot', /^word 12 of phrase is not in/], ['abandon', /^the checksum/]] as const) {
    assert.throws(() => deriveSeedFromPhrase('abandon '.repeat(11) + lastWord), (error: Error) => message.test(error.message) && !/abandon|abuot/.test(error.message));
  }
});
