import type { Hex } from '../bytes.ts';
import { getElement, requireCondition, requireValid } from '../errors.ts';
import { countBits, hasBit } from './bitmap.ts';
import { verifyAggregates } from './bls.ts';
import { buildGenesisCertificate, checkHeaderVersion, getEpoch, hasUnknownEpoch, type Chain, type Epoch } from './chain.ts';
import { encode } from './codec.ts';
import { computeListSetLimit, computeCommitteeSize, computeQuorum, deriveSeed, sampleDraw } from './committees.ts';
import { hashCertificate, hashHeader, hashListSet } from './hashes.ts';
import { NativePool } from './native-pool.ts';
import type { Registry } from './registry.ts';
import { buildSealAggregate, buildVoteMessage, isStrictlyAscending, requireQuorum } from './signatures.ts';
import { Certificate, type Header } from './structures.ts';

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

type Tally = ReturnType<NativePool['verifyCertificate']>;

/** Checks the quorum of every bucket, and returns the count of signers in each draw 0 committee. */
function countBucketSigners({ parameters }: Epoch, { signers, backups }: Certificate, seed: Hex): number[] {
  const backupBuckets = backups.map(({ bucket }) => bucket);
  requireValid(isStrictlyAscending(backupBuckets), 'the backups are not strictly ascending by bucket');
  for (const { bucket, draw, signers: backupSigners } of backups) {
    requireValid(bucket < parameters.bucketCount && draw >= 1 && draw < parameters.maxDraws, `the backup of bucket ${bucket} in draw ${draw} is out of range`);
    requireQuorum(backupSigners, computeCommitteeSize(parameters, bucket), `backup of bucket ${bucket}`);
  }
  const getCommittee = sampleDraw(parameters, seed, 0);
  return Array.from({ length: parameters.bucketCount }, (_, bucket) => {
    const committee = getCommittee(bucket);
    const signerCount = committee.reduce((count, checker) => count + Number(hasBit(signers, checker)), 0);
    requireValid(signerCount >= computeQuorum(committee.length) || backupBuckets.includes(bucket), `bucket ${bucket}: ${signerCount} signers, the quorum is ${computeQuorum(committee.length)}`);
    return signerCount;
  });
}

/** Returns the pool indexes of the signers of all backups in `draw`. */
function listBackupSigners({ parameters }: Epoch, certificate: Certificate, seed: Hex, draw: number): number[] {
  const backups = certificate.backups.filter((backup) => backup.draw === draw);
  const getCommittee = sampleDraw(parameters, seed, draw, backups[0]?.bucket);
  return backups.flatMap(({ bucket, signers }) => Array.from(getCommittee(bucket)).filter((_, position) => hasBit(signers, position)));
}

/** Every count is checked before any curve operation. */
function verifySigners(chain: Chain, epoch: Epoch, registry: Registry, certificate: Certificate, hash: Hex): Tally {
  const { header, listSet } = certificate;
  const { parameters } = epoch;
  requireValid(listSet.length <= computeListSetLimit(parameters) && isStrictlyAscending(listSet), `the list set of ${listSet.length} hashes is too long or not strictly ascending`);
  const absentCheckers = requireQuorum(certificate.signers, parameters.checkerCount, 'pool');
  const seed = deriveSeed(certificate.seal);
  const bucketSignerCounts = countBucketSigners(epoch, certificate, seed);

  const listSetHash = hashListSet(listSet);
  const terms = Array.from(new Set([0, ...certificate.backups.map(({ draw }) => draw)]), (draw) => ({
    key: draw === 0 ? registry.sumKeysExcept(absentCheckers) : registry.sumKeys(listBackupSigners(epoch, certificate, seed, draw)),
    message: buildVoteMessage(chain.id, hash, seed, listSetHash, draw),
  }));
  verifyAggregates(`seal and votes of number ${header.number}`, { signature: certificate.signature, terms }, buildSealAggregate(chain, epoch, certificate));
  return { signerCount: parameters.checkerCount - absentCheckers.length, bucketSignerCounts };
}

function describeBuckets({ parameters }: Epoch, { backups }: Certificate, bucketSignerCounts: number[]): BucketSigners[] {
  const buckets = bucketSignerCounts.map((signerCount, bucket): BucketSigners => ({ committeeSize: computeCommitteeSize(parameters, bucket), signerCount, backup: undefined }));
  for (const { bucket, draw, signers } of backups) getElement(buckets, bucket).backup = { draw, signerCount: countBits(signers) };
  return buckets;
}

/** Verifies a certificate, or throws `invalid_proof`. It throws `unknown_epoch` if `chain` may lack the certificate's epoch. */
export function verifyCertificate(chain: Chain, certificate: Certificate): FinalBlock {
  const { header } = certificate;
  const hash = hashHeader(header);
  requireValid(header.chainId === chain.id, `the certificate is of chain ${header.chainId}, expected ${chain.id}`);
  const isGenesis = header.number === 0n && hashCertificate(certificate) === hashCertificate(buildGenesisCertificate(chain));
  if (isGenesis) return { hash, header, certificate, signerCount: 0, buckets: [] };
  requireCondition(!hasUnknownEpoch(chain, header), 'unknown_epoch', `number ${header.number} has epoch_hash ${header.registryHash}, and the latest proved epoch is ${chain.epochs.length - 1}`);
  const epoch = getEpoch(chain, header.number);
  checkHeaderVersion(epoch, header);
  requireValid(header.version !== 3 || header.registryHash === epoch.hash, `number ${header.number} has epoch_hash ${header.registryHash}, which is not that of epoch ${epoch.index}`);
  const { pool } = epoch;
  const { signerCount, bucketSignerCounts } = pool instanceof NativePool ? pool.verifyCertificate(encode(Certificate, certificate)) : verifySigners(chain, epoch, pool, certificate, hash);
  return { hash, header, certificate, signerCount, buckets: describeBuckets(epoch, certificate, bucketSignerCounts) };
}
