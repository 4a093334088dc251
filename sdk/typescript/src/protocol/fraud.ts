import type { Hex } from '../bytes.ts';
import { requireValid } from '../errors.ts';
import { verifyAggregates } from './bls.ts';
import { findBucketFraud, getBlockEpoch, type Fraud } from './bucket.ts';
import { checkHeaderVersion, getLatestEpoch, type Chain } from './chain.ts';
import { encode, i32, u32, u64 } from './codec.ts';
import { buildMessage, hashHeader } from './hashes.ts';
import { buildSealAggregate, verifyQuorumSignature } from './signatures.ts';
import type { FraudProof, Header, VoidCertificate } from './structures.ts';
import { verifyEd25519 } from './transfer.ts';

/** A header that producers signed although one of its buckets is invalid. */
export interface VerifiedFraud extends Fraud {
  readonly headerHash: Hex;
  readonly header: Header;
  readonly bucket: number;
  /** The index of the producer that proposed the header. It is undefined if a producer quorum sealed it. */
  readonly producer: number | undefined;
}

/** Verifies a fraud proof by executing its bucket, or throws `invalid_proof`. */
export function verifyFraudProof(chain: Chain, proof: FraudProof): VerifiedFraud {
  const { header, attestation, data } = proof;
  const headerHash = hashHeader(header);
  const epoch = getBlockEpoch(chain, proof);
  checkHeaderVersion(epoch, header);
  let producer: number | undefined;
  if (attestation.kind === 'seal') {
    verifyAggregates('seal', buildSealAggregate(chain, epoch, { header, seal: attestation.value }));
  } else {
    const { round, validRound, signature } = attestation.value;
    producer = attestation.value.producer;
    const nodeKey = epoch.producers[producer]?.nodeKey;
    requireValid(nodeKey, `producer ${producer} is not one of the ${epoch.producers.length} producers`);
    const instance = [encode(u64, header.height), ...(chain.parameters.pipelineDepth === 2 ? [header.parentHash] : [])];
    verifyEd25519(nodeKey, buildMessage('proposal', chain.id, ...instance, encode(u32, round), encode(i32, validRound), headerHash), signature);
  }
  const fraud = findBucketFraud(chain, proof);
  requireValid(fraud, `bucket ${data.bucket} of height ${header.height} is valid`);
  return { ...fraud, headerHash, header, bucket: data.bucket, producer };
}

/** Verifies that a pool quorum voided a height, or throws `invalid_proof`. `epoch` is that of a child of the void's parent. */
export function verifyVoidCertificate(chain: Chain, { height, headerHash, parentHash, quorumSignature }: VoidCertificate, epoch = getLatestEpoch(chain)): void {
  verifyQuorumSignature(epoch, quorumSignature, buildMessage(epoch.version === 3 ? 'void v3' : 'void', chain.id, encode(u64, height), headerHash, parentHash), 'void certificate');
}
