import assert from 'node:assert/strict';
import { test } from 'node:test';
import { decodeBase64 } from '../src/bytes.ts';
import { hasErrorCode } from '../src/errors.ts';
import { setBlsLibrary } from '../src/protocol/bls.ts';
import { verifyCertificate } from '../src/protocol/certificate.ts';
import { hashSpec, verifyGenesis, type Chain } from '../src/protocol/chain.ts';
import { decode, encode, type Codec } from '../src/protocol/codec.ts';
import { sampleAuthors, sampleDraw } from '../src/protocol/committees.ts';
import { verifyEvidence } from '../src/protocol/evidence.ts';
import { verifyFraudProof, verifyVoidCertificate } from '../src/protocol/fraud.ts';
import { verifyInclusionList } from '../src/protocol/lists.ts';
import { verifyAccountProof, verifyTransactionProof } from '../src/protocol/receipt.ts';
import { AccountProof, Certificate, Evidence, FraudProof, InclusionList, LightGenesis, Receipt, Transfer, VoidCertificate } from '../src/protocol/structures.ts';
import { verifySuccessor } from '../src/protocol/successor.ts';
import { createSigner, deriveTestAccountSeed, signTransfer, verifyTransfer } from '../src/protocol/transfer.ts';
import { BLS_LIBRARIES } from './support/bls-libraries.ts';
import { getVectorData, readVectors, vectorChain as chain, vectors, type VectorCase } from './support/vectors.ts';

/** Decodes base64 `data`, and checks that encoding the value gives the same bytes. */
function decodeData<T>(codec: Codec<T>, data: string | undefined): T {
  const value = decode(codec, decodeBase64(data));
  assert.deepEqual(encode(codec, value), decodeBase64(data));
  return value;
}

function verifyCase(chain: Chain, { type, data, certificate }: VectorCase): string {
  switch (type) {
    case 'transfer':
      return verifyTransfer(chain, decodeData(Transfer, data));
    case 'certificate':
      return verifyCertificate(chain, decodeData(Certificate, data)).hash;
    case 'receipt': {
      const receipt = decodeData(Receipt, data);
      const { id, result } = verifyTransactionProof(chain, verifyCertificate(chain, receipt.certificate), receipt.proof);
      return `${id} ${result}`;
    }
    case 'account_proof': {
      const { exists, balance, nonce } = verifyAccountProof(chain, verifyCertificate(chain, decodeData(Certificate, certificate)), decodeData(AccountProof, data));
      return `exists=${exists} balance=${balance} nonce=${nonce}`;
    }
    case 'inclusion_list':
      return `deadline=${verifyInclusionList(chain, decodeData(InclusionList, data)).deadline}`;
    case 'void_certificate': {
      const voidCertificate = decodeData(VoidCertificate, data);
      verifyVoidCertificate(chain, voidCertificate);
      return `height=${voidCertificate.height}`;
    }
    case 'evidence':
      return verifyEvidence(chain, decodeData(Evidence, data)).kind;
    case 'fraud_proof':
      return verifyFraudProof(chain, decodeData(FraudProof, data)).kind;
    case 'successor_genesis': {
      const successor = verifyGenesis(hashSpec(decodeData(LightGenesis, data).spec), decodeBase64(data));
      verifySuccessor(chain, decodeData(Certificate, certificate).header, successor);
      return successor.id;
    }
    default:
      assert.fail(`unknown vector type ${type}`);
  }
}

for (const fileName of ['vectors.json', 'vectors_depth_1.json', 'vectors_depth_2.json']) {
  const file = readVectors(fileName);
  const fileChain = verifyGenesis(file.chain_id, decodeBase64(file.light_genesis));
  for (const vector of file.cases) {
    test(`${fileName}: ${vector.type} "${vector.name}" is ${vector.valid ? 'valid' : 'rejected'}`, () => {
      for (const [name, library] of BLS_LIBRARIES) {
        setBlsLibrary(library);
        if (vector.valid) assert.equal(verifyCase(fileChain, vector), vector.value, name);
        else assert.throws(() => verifyCase(fileChain, vector), (error) => hasErrorCode(error, 'invalid_encoding', 'invalid_proof', 'invalid_successor'), name);
      }
    });
  }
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
