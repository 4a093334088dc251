import assert from 'node:assert/strict';
import { test } from 'node:test';
import { decodeBase64 } from '../src/bytes.ts';
import { hasErrorCode } from '../src/errors.ts';
import { setBlsLibrary } from '../src/protocol/bls.ts';
import { verifyGenesis } from '../src/protocol/chain.ts';
import { sampleAuthors, sampleDraw } from '../src/protocol/committees.ts';
import { Transfer } from '../src/protocol/structures.ts';
import { createSigner, deriveTestAccountSeed, signTransfer } from '../src/protocol/transfer.ts';
import { BLS_LIBRARIES } from './support/bls-libraries.ts';
import { getVectorData, readVectors, vectorChain as chain, vectors } from './support/vectors.ts';
import { applyVectorEpochs, decodeData, listLightCases, VECTOR_FILE_NAMES, verifyCase } from './support/verify-vector.ts';

for (const fileName of VECTOR_FILE_NAMES) {
  const file = readVectors(fileName);
  const fileChain = applyVectorEpochs(verifyGenesis(file.chain_id, decodeBase64(file.light_genesis)), file);
  for (const vector of listLightCases(file)) {
    test(`${fileName}: ${vector.type} "${vector.name}" is ${vector.valid ? 'valid' : 'rejected'}`, () => {
      for (const [name, library] of BLS_LIBRARIES) {
        setBlsLibrary(library);
        if (vector.valid) assert.equal(verifyCase(fileChain, vector), vector.value, name);
        else assert.throws(() => verifyCase(fileChain, vector), (error) => hasErrorCode(error, 'invalid_encoding', 'invalid_proof', 'invalid_successor'), name);
      }
    });
  }
  if (file.epoch_proofs) continue;
  test(`${fileName}: authors match`, () => {
    assert.deepEqual([...sampleAuthors(fileChain.parameters, fileChain.id, 7n)], file.authors_of_anchor_7);
  });
}

test('committees match the vectors, also when the shuffle stops early', () => {
  vectors.committees.forEach((committees, draw) => {
    committees.forEach((expected, bucket) => {
      assert.deepEqual([...sampleDraw(chain.parameters, vectors.seed, draw)(bucket)], expected);
      assert.deepEqual([...sampleDraw(chain.parameters, vectors.seed, draw, bucket)(bucket)], expected);
    });
  });
});

test('test account 0 signs the same bytes as in the vectors', async () => {
  const expected = decodeData(Transfer, getVectorData('transfer', 'from test account 0'));
  assert.deepEqual(await signTransfer(chain.id, createSigner(deriveTestAccountSeed(0)), expected), expected);
});
