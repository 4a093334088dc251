import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { test } from 'node:test';
import { decodeBase64, decodeText, encodeBase64, encodeText } from '../src/bytes.ts';
import { getElement, hasErrorCode } from '../src/errors.ts';
import { decode, encode, sampleDraw } from '../src/index.ts';
import { u32, type Codec } from '../src/protocol/codec.ts';
import { hashTagged } from '../src/protocol/hashes.ts';
import { AccountProof, Certificate, Evidence, FraudProof, InclusionList, Receipt, Transfer, VoidCertificate } from '../src/protocol/structures.ts';
import { deriveTrieKey, hashAccounts, verifyMultiproof } from '../src/protocol/trie.ts';
import { buildTrieProof } from './support/proofs.ts';
import { getTestAddress } from './support/test-chain.ts';
import { vectorChain, vectors } from './support/vectors.ts';

const generateBytes = (seed: string, outputLength: number) => Uint8Array.from(createHash('shake256', { outputLength }).update(seed).digest());

test('base64 and UTF-8 agree with Node.js', () => {
  for (const length of [0, 1, 2, 3, 4, 3071, 3072, 3073, 10_000]) {
    const bytes = generateBytes('base64', length);
    assert.equal(encodeBase64(bytes), Buffer.from(bytes).toString('base64'));
    assert.deepEqual(decodeBase64(encodeBase64(bytes)), bytes);
  }
  for (const text of ['A', 'A===', 'AA=A', 'AAé=', 'AA A', 7, null]) assert.throws(() => decodeBase64(text), { code: 'invalid_encoding' });
  for (const text of ['', '100% \n\0%41', 'چائے 🍵 é']) {
    assert.deepEqual(encodeText(text), new TextEncoder().encode(text));
    assert.equal(decodeText(encodeText(text)), text);
  }
  assert.equal(decodeText(Uint8Array.of(0xc3)), undefined);
});

test('every bit of a trie proof matters', () => {
  const accounts = new Map(Array.from({ length: 12 }, (_, index) => [deriveTrieKey(getTestAddress(index)), { balance: 1n << BigInt(5 * index), nonce: 0n }]));
  const root = hashAccounts(accounts, [...accounts.keys()], 0);
  for (const key of [11, 12, 13].map((index) => deriveTrieKey(getTestAddress(index)))) {
    const proof = buildTrieProof(accounts, key);
    assert.deepEqual(verifyMultiproof(root, [key], proof).accounts.get(key), accounts.get(key));
    for (let bit = 0; bit < 8 * proof.length; bit++) {
      const damaged = proof.map((byte, index) => (index === bit >> 3 ? byte ^ (1 << (bit & 7)) : byte));
      assert.throws(() => verifyMultiproof(root, [key], damaged), (error) => hasErrorCode(error, 'invalid_proof', 'invalid_encoding'));
    }
  }
});

test('a mutated encoding is either canonical or a typed error', () => {
  const codecs: Record<string, Codec<unknown> | undefined> = { transfer: Transfer, certificate: Certificate, receipt: Receipt, account_proof: AccountProof, inclusion_list: InclusionList, void_certificate: VoidCertificate, evidence: Evidence, fraud_proof: FraudProof };
  for (const { type, name, data } of vectors.cases) {
    const codec = codecs[type];
    for (let round = 0; codec && round < 50; round++) {
      const [high = 0, low = 0, value = 0] = generateBytes(`${name} ${round}`, 3);
      const original = decodeBase64(data);
      const index = (high * 256 + low) % original.length;
      const mutated = round % 5 === 0 ? original.slice(0, index) : original.fill(value, index, index + 1);
      try {
        assert.deepEqual(encode(codec, decode(codec, mutated)), mutated);
      } catch (error) {
        if (!hasErrorCode(error, 'invalid_encoding')) throw error;
      }
    }
  }
});

test('the shuffle of a full pool equals a naive one, also when it rejects a word', () => {
  const parameters = { ...vectorChain.parameters, checkerCount: 20_000, bucketCount: 1 };
  for (let draw = 0, hasRejectedWord = false; !hasRejectedWord; draw++) {
    const key = hashTagged('drawKey', vectors.seed, encode(u32, draw));
    const words = Array.from({ length: 2501 }, (_, index) => hashTagged('generatorBlock', key, encode(u32, index)).match(/.{8}/g) ?? []).flat().map((digits) => parseInt(digits, 16));
    const expected = Array.from({ length: parameters.checkerCount }, (_, index) => index);
    for (let bound = expected.length, wordIndex = 0; bound > 1; wordIndex++) {
      const word = getElement(words, wordIndex);
      if (word >= 2 ** 32 - (2 ** 32 % bound)) {
        hasRejectedWord = true;
        continue;
      }
      [expected[word % bound], expected[bound - 1]] = [getElement(expected, bound - 1), getElement(expected, word % bound)];
      bound--;
    }
    assert.deepEqual([...sampleDraw(parameters, vectors.seed, draw)(0)], expected);
  }
});
