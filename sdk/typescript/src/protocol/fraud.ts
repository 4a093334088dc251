import type { Hex } from '../bytes.ts';
import { requireValid } from '../errors.ts';
import { verifyAggregates } from './bls.ts';
import { findBucketFraud, type Fraud } from './bucket.ts';
import type { Chain } from './chain.ts';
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
  let producer: number | undefined;
  if (attestation.kind === 'seal') {
    verifyAggregates('seal', buildSealAggregate(chain, { header, seal: attestation.value }));
  } else {
    const { round, validRound, signature } = attestation.value;
    producer = attestation.value.producer;
    const nodeKey = chain.spec.producers[producer]?.nodeKey;
    requireValid(nodeKey, `producer ${producer} is not one of the ${chain.spec.producers.length} producers`);
    const instance = [encode(u64, header.height), ...(chain.parameters.pipelineDepth === 2 ? [header.parentHash] : [])];
    verifyEd25519(nodeKey, buildMessage('proposal', chain.id, ...instance, encode(u32, round), encode(i32, validRound), headerHash), signature);
  }
  const fraud = findBucketFraud(chain, proof);
  requireValid(fraud, `bucket ${data.bucket} of height ${header.height} is valid`);
  return { ...fraud, headerHash, header, bucket: data.bucket, producer };
}

/** Verifies that a pool quorum voided a height, or throws `invalid_proof`. */
export function verifyVoidCertificate(chain: Chain, { height, headerHash, parentHash, quorumSignature }: VoidCertificate): void {
  verifyQuorumSignature(chain, quorumSignature, buildMessage('void', chain.id, encode(u64, height), headerHash, parentHash), 'void certificate');
}
