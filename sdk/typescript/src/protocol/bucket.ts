// VerifyBucket of docs/protocol.md. The checks run in the order of its table, because the first broken rule names the fraud.
import { equalBytes } from '../bytes.ts';
import { hasErrorCode, requireValid } from '../errors.ts';
import type { Chain } from './chain.ts';
import { decode, encode } from './codec.ts';
import { computeTransferId, hashCertificate, hashHeader, hashListSet, hashProposal, hashResult, hashTagged } from './hashes.ts';
import { orderListedTransfers } from './lists.ts';
import { computeMerkleRoot } from './merkle.ts';
import { verifyDescriptor } from './receipt.ts';
import { Payload, Transfer, type FraudProof, type Transaction } from './structures.ts';
import { executeTransfer, listTrieKeys, verifyTransfer } from './transfer.ts';
import { verifyMultiproof } from './trie.ts';

/** The first rule that a bucket breaks. */
export interface Fraud {
  kind: 'oversized' | 'header' | 'listed_transfer' | 'join' | 'unparsable' | 'transfer' | 'multiproof' | 'result' | 'state_root' | 'result_root';
  detail: string;
}

type BucketInputs = Omit<FraudProof, 'attestation'>;

class FraudError extends Error {
  readonly kind: Fraud['kind'];

  constructor(kind: Fraud['kind'], detail: string) {
    super(detail);
    this.kind = kind;
  }
}

function requireRule(condition: boolean, kind: Fraud['kind'], detail: string): void {
  if (!condition) throw new FraudError(kind, detail);
}

/** Runs `check` on committed bytes, whose invalidity is the fraud `kind`. */
function runRule<T>(kind: Fraud['kind'], check: () => T): T {
  try {
    return check();
  } catch (error) {
    throw hasErrorCode(error, 'invalid_encoding', 'invalid_proof') ? new FraudError(kind, error.message) : error;
  }
}

function checkCommitments(chain: Chain, { header, parentHeader, parent, lists, data }: BucketInputs): void {
  requireValid((parentHeader !== undefined) === (chain.parameters.pipelineDepth === 2), 'a parent header is required at pipeline depth 2, and only there');
  requireValid(!parentHeader || hashHeader(parentHeader) === header.parentHash, 'the parent header does not have parent_hash');
  requireValid(hashCertificate(parent) === header.parentCertificateHash, 'the header names another parent certificate');
  requireValid(lists.map(hashProposal).join() === parent.listSet.join(), "the proposals are not the parent certificate's list set");
  const { payloadSize, payloadHash } = verifyDescriptor(chain, header, data.bucket, data.current);
  if (data.previous) verifyDescriptor(chain, header, data.bucket - 1, data.previous);
  const isOmitted = data.payload.length === 0 && payloadSize > chain.parameters.maxPayloadSize;
  requireValid(isOmitted || (data.payload.length === payloadSize && hashTagged('payload', data.payload) === payloadHash), `the payload is not that of bucket ${data.bucket}`);
}

function checkHeader(chain: Chain, { header, parent, parentHeader = parent.header }: BucketInputs, listedCount: number): void {
  requireRule(header.chainId === chain.id && header.registryHash === chain.spec.registryHash, 'header', "chain_id or registry_hash is not the chain's");
  requireRule(header.parentHash === hashHeader(parentHeader), 'header', 'parent_hash is not the hash of the named certificate\'s header');
  const namedHash = chain.parameters.pipelineDepth === 2 && parentHeader.number > 0n ? parentHeader.parentHash : header.parentHash;
  requireRule(hashHeader(parent.header) === namedHash, 'header', `the named certificate is not that of block ${namedHash}`);
  requireRule(header.number === parentHeader.number + 1n, 'header', `number ${header.number} follows ${parentHeader.number}`);
  requireRule(header.height > parentHeader.height && header.timestampMs > parentHeader.timestampMs, 'header', "height or timestamp_ms does not exceed the parent's");
  requireRule(header.resolvedListsHash === hashListSet(parent.listSet), 'listed_transfer', "resolved_lists_hash is not the hash of the parent's list set");
  requireRule(header.transactionCount >= listedCount, 'listed_transfer', `${header.transactionCount} transactions for ${listedCount} listed transfers`);
  requireRule(header.transactionCount <= listedCount + chain.parameters.maxBlockTransactions, 'header', `transaction_count ${header.transactionCount} exceeds the limit`);
}

/** Returns the `resultRoot` of a bucket's transactions. */
export function computeResultRoot(chain: Chain, transactions: Transaction[]): string {
  return computeMerkleRoot(transactions.map(({ transfer, result }) => hashResult(computeTransferId(chain.id, transfer), result)));
}

function checkRules(chain: Chain, inputs: BucketInputs): void {
  const { header, parentHeader = inputs.parent.header, data } = inputs;
  const current = data.current.descriptor;
  const { endIndex: startIndex, stateRoot: startRoot } = data.previous?.descriptor ?? { endIndex: 0, stateRoot: parentHeader.stateRoot };
  requireRule(current.payloadSize <= chain.parameters.maxPayloadSize, 'oversized', `payload_size ${current.payloadSize} exceeds ${chain.parameters.maxPayloadSize}`);
  const listed = orderListedTransfers(chain.id, inputs.lists);
  checkHeader(chain, inputs, listed.length);

  const isJoined = startIndex + current.transactionCount === current.endIndex && current.endIndex <= header.transactionCount;
  requireRule(isJoined, 'join', `${current.transactionCount} transactions from index ${startIndex} end at ${current.endIndex} of ${header.transactionCount}`);
  const isLast = data.bucket === chain.parameters.bucketCount - 1;
  requireRule(!isLast || (current.endIndex === header.transactionCount && current.stateRoot === header.stateRoot), 'join', 'the last bucket does not end as the header does');
  const { transactions, multiproof } = runRule('unparsable', () => decode(Payload, data.payload));
  requireRule(transactions.length === current.transactionCount, 'join', `the payload has ${transactions.length} transactions, the descriptor ${current.transactionCount}`);

  transactions.forEach(({ transfer }, offset) => {
    const expected = listed[startIndex + offset];
    requireRule(!expected || equalBytes(encode(Transfer, transfer), encode(Transfer, expected)), 'listed_transfer', `transaction ${startIndex + offset} is not the listed transfer`);
  });
  for (const { transfer } of transactions) runRule('transfer', () => verifyTransfer(chain, transfer));
  const state = runRule('multiproof', () => verifyMultiproof(startRoot, transactions.flatMap(({ transfer }) => listTrieKeys(transfer)), multiproof));
  transactions.forEach(({ transfer, result }, offset) => {
    const index = startIndex + offset;
    const actual = executeTransfer(state.accounts, transfer, header.number);
    requireRule(actual === result, 'result', `transaction ${index} claims ${result} and is ${actual}`);
    requireRule(result !== 'skipped' || index < listed.length, 'result', `transaction ${index} is skipped and not listed`);
  });
  const stateRoot = state.computeRoot();
  requireRule(stateRoot === current.stateRoot, 'state_root', `execution gives state root ${stateRoot}, the descriptor has ${current.stateRoot}`);
  requireRule(computeResultRoot(chain, transactions) === current.resultRoot, 'result_root', `the results do not have result_root ${current.resultRoot}`);
}

/** Returns a bucket's fraud, or undefined if it is valid. It throws `invalid_proof` unless the header commits to every input. */
export function findBucketFraud(chain: Chain, inputs: BucketInputs): Fraud | undefined {
  checkCommitments(chain, inputs);
  try {
    checkRules(chain, inputs);
    return undefined;
  } catch (error) {
    if (error instanceof FraudError) return { kind: error.kind, detail: error.message };
    throw error;
  }
}
