// What seals, votes and quorum signatures claim.
import type { Aggregate } from '../bls/library.ts';
import type { Hex } from '../bytes.ts';
import { requireValid } from '../errors.ts';
import { hasBit, listIndexes } from './bitmap.ts';
import { checkHeaderVersion, type Chain, type Epoch } from './chain.ts';
import { encode, u32 } from './codec.ts';
import { computeQuorum } from './committees.ts';
import { buildMessage, hashHeader } from './hashes.ts';
import type { QuorumSignature, SealedHeader } from './structures.ts';

/** Checks that `bitmap` is canonical for `memberCount` indexes and holds a quorum, and returns the indexes that it lacks. */
export function requireQuorum(bitmap: Uint8Array, memberCount: number, name: string): number[] {
  requireValid(bitmap.length === Math.ceil(memberCount / 8), `${name}: a bitmap of ${bitmap.length} bytes for ${memberCount} members`);
  for (let index = memberCount; index < bitmap.length * 8; index++) requireValid(!hasBit(bitmap, index), `${name}: signer ${index} of ${memberCount} members`);
  const absentIndexes = listIndexes(bitmap, memberCount, false);
  const signerCount = memberCount - absentIndexes.length;
  requireValid(signerCount >= computeQuorum(memberCount), `${name}: ${signerCount} signers, the quorum is ${computeQuorum(memberCount)}`);
  return absentIndexes;
}

/** Returns what a seal claims. */
export function buildSealAggregate(chain: Chain, epoch: Epoch, { header, seal }: SealedHeader): Aggregate {
  checkHeaderVersion(epoch, header);
  return { signature: seal, terms: [{ key: epoch.sealKey, message: buildMessage('seal', chain.id, hashHeader(header)) }] };
}

/** Returns the message of all votes in one draw. */
export function buildVoteMessage(chainId: Hex, headerHash: Hex, seed: Hex, listSetHash: Hex, draw: number): Uint8Array {
  return buildMessage('vote', chainId, headerHash, seed, listSetHash, encode(u32, draw));
}

/** Verifies that a pool quorum signed `message`, and returns the number of signers. */
export function verifyQuorumSignature({ parameters, pool }: Epoch, { signers, signature }: QuorumSignature, message: Uint8Array, name: string): number {
  const absentCheckers = requireQuorum(signers, parameters.checkerCount, name);
  pool.verifySignature(name, signers, message, signature);
  return parameters.checkerCount - absentCheckers.length;
}

/** Reports whether each of `values` exceeds the one before it. */
export function isStrictlyAscending(values: number[] | Hex[]): boolean {
  return values.every((value, index) => index === 0 || value > (values[index - 1] ?? value));
}
