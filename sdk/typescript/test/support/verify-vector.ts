import assert from 'node:assert/strict';
import { decodeBase64 } from '../../src/bytes.ts';
import { verifyBlockBody } from '../../src/protocol/block.ts';
import { verifyCertificate } from '../../src/protocol/certificate.ts';
import { getLatestEpoch, hashSpec, verifyGenesis, type Chain } from '../../src/protocol/chain.ts';
import { decode, encode, type Codec } from '../../src/protocol/codec.ts';
import { applyEpochProof } from '../../src/protocol/epoch-proof.ts';
import { verifyEvidence } from '../../src/protocol/evidence.ts';
import { verifyFraudProof, verifyVoidCertificate } from '../../src/protocol/fraud.ts';
import { hashHeader } from '../../src/protocol/hashes.ts';
import { verifyInclusionList } from '../../src/protocol/lists.ts';
import { verifyAccountProof, verifyTransactionProof } from '../../src/protocol/receipt.ts';
import { AccountProof, Block, Certificate, EpochProof, Evidence, FraudProof, InclusionList, LightGenesis, Receipt, Transfer, VoidCertificate } from '../../src/protocol/structures.ts';
import { verifySuccessor } from '../../src/protocol/successor.ts';
import { verifyTransfer } from '../../src/protocol/transfer.ts';
import type { VectorCase, VectorFile } from './vectors.ts';

/** Decodes base64 `data`, and checks that encoding the value gives the same bytes. */
export function decodeData<T>(codec: Codec<T>, data: string | undefined): T {
  const value = decode(codec, decodeBase64(data));
  assert.deepEqual(encode(codec, value), decodeBase64(data));
  return value;
}

/** Returns the `value` of a valid case, or throws. A receipt's also has its result. */
export function verifyCase(chain: Chain, { type, data, certificate }: VectorCase): string {
  switch (type) {
    case 'transfer':
      return verifyTransfer(chain.id, getLatestEpoch(chain), decodeData(Transfer, data));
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
    case 'block': {
      const body = decodeData(Block, data);
      const hash = hashHeader(body.header);
      verifyBlockBody(chain, { hash, header: body.header }, body);
      return hash;
    }
    case 'epoch_proof':
      return getLatestEpoch(applyEpochProof(chain, decodeData(EpochProof, data))).hash;
    default:
      assert.fail(`unknown vector type ${type}`);
  }
}

export const VECTOR_FILE_NAMES = ['vectors.json', 'vectors_depth_1.json', 'vectors_depth_2.json', 'version_3_vectors.json'];

/** Returns the cases of the types that a light client verifies. */
export const listLightCases = ({ cases }: VectorFile): VectorCase[] => cases.filter(({ type }) => !['notice', 'update', 'epoch_state'].includes(type));

/** Returns `genesis` with the epochs under which the cases of `file` are verified. */
export function applyVectorEpochs(genesis: Chain, file: VectorFile): Chain {
  return (file.epoch_proofs ?? []).reduce((chain, proof) => applyEpochProof(chain, decodeData(EpochProof, proof)), genesis);
}
