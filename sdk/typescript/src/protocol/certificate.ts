import type { Hex } from '../bytes.ts';
import { requireValid } from '../errors.ts';
import { verifyAggregates } from './bls.ts';
import { buildGenesisCertificate, type Chain } from './chain.ts';
import { computeListSetLimit, computeCommitteeSize, computeQuorum, deriveSeed, sampleDraw } from './committees.ts';
import { hashCertificate, hashHeader, hashListSet } from './hashes.ts';
import { buildSealAggregate, buildVoteMessage, hasBit, isStrictlyAscending, requireQuorum } from './signatures.ts';
import type { Certificate, Header } from './structures.ts';

/** Who signed one bucket. */
export interface BucketSigners {
  committeeSize: number;
  /** The signers in the bucket's draw 0 committee. */
  signerCount: number;
  backup?: { draw: number; signerCount: number };
}

/** A block whose certificate was verified. */
export interface FinalBlock {
  readonly hash: Hex;
  readonly header: Header;
  readonly certificate: Certificate;
  /** The draw 0 signers in the whole pool. */
  readonly signerCount: number;
  /** Indexed by bucket. It is empty for the genesis certificate. */
  readonly buckets: BucketSigners[];
}

function countBucketSigners({ parameters }: Chain, { signers, backups }: Certificate, seed: Hex): BucketSigners[] {
  const backupsByBucket = new Map<number, BucketSigners['backup']>();
  requireValid(isStrictlyAscending(backups.map(({ bucket }) => bucket)), 'the backups are not strictly ascending by bucket');
  for (const { bucket, draw, signers: backupSigners } of backups) {
    requireValid(bucket < parameters.bucketCount && draw >= 1 && draw < parameters.maxDraws, `the backup of bucket ${bucket} in draw ${draw} is out of range`);
    const size = computeCommitteeSize(parameters, bucket);
    backupsByBucket.set(bucket, { draw, signerCount: size - requireQuorum(backupSigners, size, `backup of bucket ${bucket}`).length });
  }
  const getCommittee = sampleDraw(parameters, seed, 0);
  return Array.from({ length: parameters.bucketCount }, (_, bucket) => {
    const committee = getCommittee(bucket);
    const signerCount = committee.reduce((count, checker) => count + Number(hasBit(signers, checker)), 0);
    const backup = backupsByBucket.get(bucket);
    requireValid(backup ?? signerCount >= computeQuorum(committee.length), `bucket ${bucket}: ${signerCount} signers, the quorum is ${computeQuorum(committee.length)}`);
    return { committeeSize: committee.length, signerCount, backup };
  });
}

/** Returns the pool indexes of the signers of all backups in `draw`. */
function listBackupSigners({ parameters }: Chain, certificate: Certificate, seed: Hex, draw: number): number[] {
  const backups = certificate.backups.filter((backup) => backup.draw === draw);
  const getCommittee = sampleDraw(parameters, seed, draw, backups[0]?.bucket);
  return backups.flatMap(({ bucket, signers }) => Array.from(getCommittee(bucket)).filter((_, position) => hasBit(signers, position)));
}

/** Verifies a certificate, or throws `invalid_proof`. Every count is checked before any curve operation. */
export function verifyCertificate(chain: Chain, certificate: Certificate): FinalBlock {
  const { header, listSet } = certificate;
  const { parameters, registry } = chain;
  const hash = hashHeader(header);
  requireValid(header.chainId === chain.id, `the certificate is of chain ${header.chainId}, expected ${chain.id}`);
  const isGenesis = header.number === 0n && hashCertificate(certificate) === hashCertificate(buildGenesisCertificate(chain));
  if (isGenesis) return { hash, header, certificate, signerCount: 0, buckets: [] };
  requireValid(listSet.length <= computeListSetLimit(parameters) && isStrictlyAscending(listSet), `the list set of ${listSet.length} hashes is too long or not strictly ascending`);
  const absentCheckers = requireQuorum(certificate.signers, parameters.checkerCount, 'pool');
  const seed = deriveSeed(certificate.seal);
  const buckets = countBucketSigners(chain, certificate, seed);

  const listSetHash = hashListSet(listSet);
  const terms = Array.from(new Set([0, ...certificate.backups.map(({ draw }) => draw)]), (draw) => ({
    key: draw === 0 ? registry.sumKeysExcept(absentCheckers) : registry.sumKeys(listBackupSigners(chain, certificate, seed, draw)),
    message: buildVoteMessage(chain.id, hash, seed, listSetHash, draw),
  }));
  verifyAggregates(`seal and votes of number ${header.number}`, { signature: certificate.signature, terms }, buildSealAggregate(chain, certificate));
  return { hash, header, certificate, signerCount: parameters.checkerCount - absentCheckers.length, buckets };
}
