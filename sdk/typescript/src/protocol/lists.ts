import { bytesToHex, type Hex } from '../bytes.ts';
import { requireValid } from '../errors.ts';
import { verifyAggregates } from './bls.ts';
import type { Chain } from './chain.ts';
import { encode, u64 } from './codec.ts';
import { buildMessage, computeTransferId, hashProposal } from './hashes.ts';
import { verifyQuorumSignature } from './signatures.ts';
import type { InclusionList, ListProposal, Transfer } from './structures.ts';

/** A pool quorum's promise that these transactions are in a block from `slot` + 4 to `deadline`, or that `deadline` is never final. */
export interface VerifiedInclusionList {
  readonly hash: Hex;
  readonly slot: bigint;
  readonly anchor: bigint;
  readonly deadline: bigint;
  readonly author: number;
  readonly signerCount: number;
  readonly transactionIds: Hex[];
}

/** Verifies the confirmations of a list, or throws `invalid_proof`. */
export function verifyInclusionList(chain: Chain, { proposal, quorumSignature, anchor }: InclusionList): VerifiedInclusionList {
  const { slot, author, transfers } = proposal;
  const hash = hashProposal(proposal);
  const isVersion1 = chain.spec.version === 1;
  requireValid(isVersion1 ? anchor === slot : anchor >= slot, `a list of slot ${slot} cannot have anchor ${anchor} in version ${chain.spec.version}`);
  const message = isVersion1 ? buildMessage('confirm', chain.id, hash) : buildMessage('confirm', chain.id, hash, encode(u64, anchor));
  const signerCount = verifyQuorumSignature(chain, quorumSignature, message, 'inclusion list');
  return { hash, slot, anchor, deadline: anchor + 4n, author, signerCount, transactionIds: transfers.map((transfer) => computeTransferId(chain.id, transfer)) };
}

/** Verifies that the checker `author` signed the proposal. It checks neither the transfers nor the slot's authors. */
export function verifyListSignature(chain: Chain, proposal: ListProposal): void {
  const { author, signature } = proposal;
  requireValid(author < chain.parameters.checkerCount, `author ${author} is not one of the ${chain.parameters.checkerCount} checkers`);
  const message = buildMessage('list', chain.id, hashProposal({ ...proposal, signature: new Uint8Array(96) }));
  verifyAggregates('list proposal', { signature, terms: [{ key: chain.registry.sumKeys([author]), message }] });
}

/** Returns the transfers that a block which resolves `lists` must begin with. */
export function orderListedTransfers(chainId: Hex, lists: ListProposal[]): Transfer[] {
  const entries = lists.flatMap(({ transfers }) => transfers).map((transfer) => {
    const id = computeTransferId(chainId, transfer);
    return { transfer, id, sortKey: transfer.senderKey + bytesToHex(encode(u64, transfer.nonce)) + id + bytesToHex(transfer.signature) };
  });
  entries.sort((left, right) => Number(left.sortKey > right.sortKey) - Number(left.sortKey < right.sortKey));
  return entries.filter(({ id }, index) => id !== entries[index - 1]?.id).map(({ transfer }) => transfer);
}
