// VerifyBucket of docs/protocol.md. The checks run in the order of its table, because the first broken rule names the fraud.
import { equalBytes } from '../bytes.ts';
import { hasErrorCode, requireCondition, requireValid } from '../errors.ts';
import { checkHeaderVersion, getEpoch, getLatestEpoch, type Chain, type Epoch } from './chain.ts';
import { decode, encode } from './codec.ts';
import { executeTransfer, executeVersion3Transfer, listTrieKeys, listVersion3TrieKeys } from './execution.ts';
import { computeTransferId, hashCertificate, hashHeader, hashListSet, hashProposal, hashResult, hashTagged, TREASURY_KEY, ZERO_HASH } from './hashes.ts';
import { orderListedTransfers } from './lists.ts';
import { computeMerkleRoot } from './merkle.ts';
import { verifyDescriptor } from './receipt.ts';
import { Payload, Payouts, Transfer, type FraudProof, type Outcome, type Transaction } from './structures.ts';
import { checkKindExists, checkTransactionFormat, verifyTransfer } from './transfer.ts';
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

/** Returns the epoch of the parent's number plus 1, whatever the header names. */
export const getBlockEpoch = (chain: Chain, { parent, parentHeader = parent.header }: BucketInputs): Epoch => getEpoch(chain, parentHeader.number + 1n);

/** Refuses inputs that a verifier of the epoch's version cannot decode, and a header that may be valid in an epoch that `chain` lacks. */
function checkEpoch(chain: Chain, epoch: Epoch, { header, parent, parentHeader = parent.header, lists, payouts }: BucketInputs): void {
  if (epoch.version !== 3) {
    for (const other of [parentHeader, parent.header]) checkHeaderVersion(epoch, other);
    for (const transfer of lists.flatMap(({ transfers }) => transfers)) checkKindExists(epoch, transfer);
    return;
  }
  const hash = header.registryHash;
  const mayHaveEnded = epoch === getLatestEpoch(chain) && parentHeader.number >= epoch.firstNumber;
  const isUndecided = mayHaveEnded && hash !== epoch.hash && hash !== ZERO_HASH && [parentHeader.registryHash, parentHeader.nextEpochHash].includes(hash);
  requireCondition(!isUndecided, 'unknown_epoch', `the child of number ${parentHeader.number} has epoch_hash ${hash}`);
  const isFirstBlock = parentHeader.number + 1n === epoch.firstNumber;
  requireValid(isFirstBlock ? hashTagged('payouts', encode(Payouts, payouts)) === epoch.payoutsHash : payouts.length === 0, `the payouts are not those of number ${parentHeader.number + 1n}`);
}

function listPayoutTransfers({ firstNumber }: Epoch, payouts: Payouts): Transfer[] {
  return payouts.map((payout, index) => ({ kind: 'payout', senderKey: TREASURY_KEY, ...payout, fee: 0n, nonce: BigInt(index), expiry: firstNumber, memo: new Uint8Array(), signature: new Uint8Array(64) }));
}

function checkCommitments(epoch: Epoch, { header, parentHeader, parent, lists, data }: BucketInputs): void {
  requireValid((parentHeader !== undefined) === (epoch.parameters.pipelineDepth === 2), 'a parent header is required at pipeline depth 2, and only there');
  requireValid(!parentHeader || hashHeader(parentHeader) === header.parentHash, 'the parent header does not have parent_hash');
  requireValid(hashCertificate(parent) === header.parentCertificateHash, 'the header names another parent certificate');
  requireValid(lists.map(hashProposal).join() === parent.listSet.join(), "the proposals are not the parent certificate's list set");
  const { payloadSize, payloadHash } = verifyDescriptor(epoch, header, data.bucket, data.current);
  if (data.previous) verifyDescriptor(epoch, header, data.bucket - 1, data.previous);
  const isOmitted = data.payload.length === 0 && payloadSize > epoch.parameters.maxPayloadSize;
  requireValid(isOmitted || (data.payload.length === payloadSize && hashTagged('payload', data.payload) === payloadHash), `the payload is not that of bucket ${data.bucket}`);
}

function checkHeader(chain: Chain, epoch: Epoch, { header, parent, parentHeader = parent.header }: BucketInputs, listedCount: number): void {
  requireRule(header.chainId === chain.id && header.registryHash === epoch.hash, 'header', "chain_id or registry_hash is not the chain's");
  const announcedHash = parentHeader.number < epoch.firstNumber ? ZERO_HASH : (parentHeader.nextEpochHash ?? ZERO_HASH);
  requireRule(announcedHash === ZERO_HASH || header.nextEpochHash === announcedHash, 'header', `next_epoch_hash is not the parent's ${announcedHash}`);
  requireRule(header.parentHash === hashHeader(parentHeader), 'header', 'parent_hash is not the hash of the named certificate\'s header');
  const namedHash = epoch.parameters.pipelineDepth === 2 && parentHeader.number > 0n ? parentHeader.parentHash : header.parentHash;
  requireRule(hashHeader(parent.header) === namedHash, 'header', `the named certificate is not that of block ${namedHash}`);
  requireRule(header.number === parentHeader.number + 1n, 'header', `number ${header.number} follows ${parentHeader.number}`);
  requireRule(header.height > parentHeader.height && header.timestampMs > parentHeader.timestampMs, 'header', "height or timestamp_ms does not exceed the parent's");
  requireRule(header.resolvedListsHash === hashListSet(parent.listSet), 'listed_transfer', "resolved_lists_hash is not the hash of the parent's list set");
  requireRule(header.transactionCount >= listedCount, 'listed_transfer', `${header.transactionCount} transactions for ${listedCount} listed transfers`);
  requireRule(header.transactionCount <= listedCount + epoch.parameters.maxBlockTransactions, 'header', `transaction_count ${header.transactionCount} exceeds the limit`);
}

/** Returns the `resultRoot` of a bucket's transactions. */
export function computeResultRoot(chain: Chain, transactions: Transaction[]): string {
  return computeMerkleRoot(transactions.map((transaction) => hashResult(computeTransferId(chain.id, transaction.transfer), transaction)));
}

function checkRules(chain: Chain, epoch: Epoch, inputs: BucketInputs): void {
  const { header, parentHeader = inputs.parent.header, data } = inputs;
  const current = data.current.descriptor;
  const { endIndex: startIndex, stateRoot: startRoot } = data.previous?.descriptor ?? { endIndex: 0, stateRoot: parentHeader.stateRoot };
  requireRule(current.payloadSize <= epoch.parameters.maxPayloadSize, 'oversized', `payload_size ${current.payloadSize} exceeds ${epoch.parameters.maxPayloadSize}`);
  const listed = [...listPayoutTransfers(epoch, inputs.payouts), ...orderListedTransfers(chain.id, inputs.lists)];
  checkHeader(chain, epoch, inputs, listed.length);

  const isJoined = startIndex + current.transactionCount === current.endIndex && current.endIndex <= header.transactionCount;
  requireRule(isJoined, 'join', `${current.transactionCount} transactions from index ${startIndex} end at ${current.endIndex} of ${header.transactionCount}`);
  const isLast = data.bucket === epoch.parameters.bucketCount - 1;
  requireRule(!isLast || (current.endIndex === header.transactionCount && current.stateRoot === header.stateRoot), 'join', 'the last bucket does not end as the header does');
  const { transactions, multiproof } = runRule('unparsable', () => decode(Payload, data.payload));
  for (const transaction of transactions) runRule('unparsable', () => checkTransactionFormat(epoch, transaction));
  requireRule(transactions.length === current.transactionCount, 'join', `the payload has ${transactions.length} transactions, the descriptor ${current.transactionCount}`);

  transactions.forEach(({ transfer }, offset) => {
    const expected = listed[startIndex + offset];
    requireRule(!expected || equalBytes(encode(Transfer, transfer), encode(Transfer, expected)), 'listed_transfer', `transaction ${startIndex + offset} is not the listed transfer`);
  });
  // A payout fails the stateless checks. Those at the start of the block equal the epoch's.
  for (const { transfer } of transactions.slice(Math.max(inputs.payouts.length - startIndex, 0))) runRule('transfer', () => verifyTransfer(chain.id, epoch, transfer));
  const { configuration } = epoch;
  const state = runRule('multiproof', () => verifyMultiproof(startRoot, transactions.flatMap(({ transfer }) => (configuration ? listVersion3TrieKeys(chain.id, transfer) : listTrieKeys(transfer))), multiproof));
  transactions.forEach(({ transfer, result, paidFee }, offset) => {
    const index = startIndex + offset;
    const actual: Outcome = configuration ? executeVersion3Transfer(state.accounts, transfer, header.number, chain.id, configuration.bondAmount) : { result: executeTransfer(state.accounts, transfer, header.number) };
    requireRule(actual.result === result, 'result', `transaction ${index} claims ${result} and is ${actual.result}`);
    requireRule(actual.paidFee === paidFee, 'result', `transaction ${index} claims a fee of ${paidFee ?? 0n} and pays ${actual.paidFee ?? 0n}`);
    requireRule(result !== 'skipped' || index < listed.length, 'result', `transaction ${index} is skipped and not listed`);
  });
  const stateRoot = state.computeRoot();
  requireRule(stateRoot === current.stateRoot, 'state_root', `execution gives state root ${stateRoot}, the descriptor has ${current.stateRoot}`);
  requireRule(computeResultRoot(chain, transactions) === current.resultRoot, 'result_root', `the results do not have result_root ${current.resultRoot}`);
}

/** Returns a bucket's fraud, or undefined if it is valid. It throws `invalid_proof` unless the header commits to every input. */
export function findBucketFraud(chain: Chain, inputs: BucketInputs): Fraud | undefined {
  const epoch = getBlockEpoch(chain, inputs);
  checkEpoch(chain, epoch, inputs);
  checkCommitments(epoch, inputs);
  try {
    checkRules(chain, epoch, inputs);
    return undefined;
  } catch (error) {
    if (error instanceof FraudError) return { kind: error.kind, detail: error.message };
    throw error;
  }
}
