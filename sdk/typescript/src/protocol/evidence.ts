import { requireValid } from '../errors.ts';
import { createBitmap } from './bitmap.ts';
import { verifyAggregates } from './bls.ts';
import { getEpoch, type Chain } from './chain.ts';
import { deriveSeed } from './committees.ts';
import { hashHeader, hashProposal } from './hashes.ts';
import { verifyListSignature } from './lists.ts';
import { buildSealAggregate, buildVoteMessage, isStrictlyAscending } from './signatures.ts';
import type { Evidence, SealedHeader, SealedVote } from './structures.ts';

/** Two conflicting signatures. */
export interface VerifiedEvidence {
  readonly kind: Evidence['kind'];
  /** The height, or the slot of a double list. */
  readonly height: bigint;
  /** The checkers that signed twice. It is empty for a double seal. */
  readonly checkers: number[];
}

function verifyDoubleSeal(chain: Chain, first: SealedHeader, second: SealedHeader): bigint {
  const { height } = first.header;
  requireValid(height === second.header.height && hashHeader(first.header) !== hashHeader(second.header), 'the seals are not of different headers at one height');
  verifyAggregates('seals', ...[first, second].map((sealed) => buildSealAggregate(chain, getEpoch(chain, sealed.header.number), sealed)));
  return height;
}

function verifyVote(chain: Chain, { sealed, vote }: SealedVote): void {
  const { checkers, draw, headerHash, signature } = vote;
  const { parameters, pool } = getEpoch(chain, sealed.header.number);
  requireValid(headerHash === hashHeader(sealed.header), 'the vote is for another header');
  requireValid(draw < parameters.maxDraws, `draw ${draw} is not below max_draws ${parameters.maxDraws}`);
  requireValid(isStrictlyAscending(checkers) && checkers.every((checker) => checker < parameters.checkerCount), "the vote's checkers are not strictly ascending pool indexes");
  const message = buildVoteMessage(chain.id, headerHash, deriveSeed(sealed.seal), vote.listSetHash, draw);
  pool.verifySignature('vote', createBitmap(checkers, parameters.checkerCount), message, signature);
}

/** Verifies that two statements are signed and conflict, or throws `invalid_proof`. */
export function verifyEvidence(chain: Chain, { kind, value }: Evidence): VerifiedEvidence {
  switch (kind) {
    case 'double_seal':
      requireValid(chain.parameters.pipelineDepth < 2 || value.first.header.parentHash === value.second.header.parentHash, 'the headers have different parents, so they belong to different instances');
      return { kind, height: verifyDoubleSeal(chain, value.first, value.second), checkers: [] };
    case 'double_vote': {
      const firstCheckers = new Set(value.first.vote.checkers);
      const checkers = value.second.vote.checkers.filter((checker) => firstCheckers.has(checker));
      requireValid(checkers.length > 0, 'no checker is in both votes');
      const height = verifyDoubleSeal(chain, value.first.sealed, value.second.sealed);
      verifyVote(chain, value.first);
      verifyVote(chain, value.second);
      return { kind, height, checkers };
    }
    case 'double_list': {
      const { first, second } = value;
      const isConflict = first.slot === second.slot && first.author === second.author && hashProposal(first) !== hashProposal(second);
      requireValid(isConflict, 'the proposals are not different proposals of one author for one slot');
      verifyListSignature(chain, first);
      verifyListSignature(chain, second);
      return { kind, height: first.slot, checkers: [first.author] };
    }
  }
}
