import { bytesToHex, type Hex } from '../bytes.ts';
import { requireValid } from '../errors.ts';
import { createBitmap } from './bitmap.ts';
import { getListEpoch, type Chain } from './chain.ts';
import { encode, u64 } from './codec.ts';
import { buildMessage, computeTransferId, hashProposal } from './hashes.ts';
import { verifyQuorumSignature } from './signatures.ts';
import type { InclusionList, ListProposal, Transfer } from './structures.ts';
import { checkKindExists } from './transfer.ts';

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
  const [epoch, anchorEpoch] = [getListEpoch(chain, slot), getListEpoch(chain, anchor)];
  requireValid(epoch.version === 1 ? anchor === slot : anchor >= slot, `a list of slot ${slot} cannot have anchor ${anchor} in version ${epoch.version}`);
  for (const transfer of transfers) checkKindExists(epoch, transfer);
  // The epoch hash keeps a client that lacks the epoch from counting the signers in an earlier pool. Epoch 1 has the genesis pool.
  const fields = [hash, ...(anchorEpoch.version > 1 ? [encode(u64, anchor)] : []), ...(anchorEpoch.index > 1 ? [anchorEpoch.hash] : [])];
  const signerCount = verifyQuorumSignature(epoch, quorumSignature, buildMessage('confirm', chain.id, ...fields), 'inclusion list');
  return { hash, slot, anchor, deadline: anchor + 4n, author, signerCount, transactionIds: transfers.map((transfer) => computeTransferId(chain.id, transfer)) };
}

/** Verifies that the checker `author` signed the proposal. It checks neither the transfers nor the slot's authors. */
export function verifyListSignature(chain: Chain, proposal: ListProposal): void {
  const { author, signature } = proposal;
  const epoch = getListEpoch(chain, proposal.slot);
  const { checkerCount } = epoch.parameters;
  for (const transfer of proposal.transfers) checkKindExists(epoch, transfer);
  requireValid(author < checkerCount, `author ${author} is not one of the ${checkerCount} checkers`);
  const message = buildMessage('list', chain.id, hashProposal({ ...proposal, signature: new Uint8Array(96) }));
  epoch.pool.verifySignature('list proposal', createBitmap([author], checkerCount), message, signature);
}

/** Returns the transfers that a block which resolves `lists` must begin with. */
export function orderListedTransfers(chainId: Hex, lists: ListProposal[]): Transfer[] {
  const entries = lists.flatMap(({ transfers }) => transfers).map((transfer) => {
    const id = computeTransferId(chainId, transfer);
    return { transfer, id, sortKey: transfer.senderKey + bytesToHex(encode(u64, transfer.nonce)) + id + bytesToHex(transfer.signature) + bytesToHex(transfer.sponsorSignature ?? new Uint8Array()) };
  });
  entries.sort((left, right) => Number(left.sortKey > right.sortKey) - Number(left.sortKey < right.sortKey));
  return entries.filter(({ id }, index) => id !== entries[index - 1]?.id).map(({ transfer }) => transfer);
}
