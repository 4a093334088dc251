// The proof that a list of an account's transfers is complete.
import { requireCondition, requireValid } from '../errors.ts';
import { hash, struct, u64, type Codec, type Decoded } from './codec.ts';
import type { VerifiedAccount, VerifiedReceipt } from './receipt.ts';
import { address } from './structures.ts';
import { deriveFeePayer } from './transfer.ts';
import { countsSponsorship, setSponsoredCount, type Account } from './trie.ts';

const CheckpointFields = struct({ chainId: hash, address, number: u64, timestampMs: u64, balance: u64, nonce: u64 });
/** The bit of an encoded checkpoint's `number` that announces a `sponsoredCount` after the other fields. */
const SPONSOR_FLAG = 1n << 63n;

/** An account's proved state after a block. It holds no proof, so take one only from trusted storage. */
export type AccountCheckpoint = Decoded<typeof CheckpointFields> & Account;
export const AccountCheckpoint: Codec<AccountCheckpoint> = {
  read(reader) {
    const fields = CheckpointFields.read(reader);
    return fields.number < SPONSOR_FLAG ? fields : { ...fields, number: fields.number - SPONSOR_FLAG, sponsoredCount: u64.read(reader) };
  },
  write(parts, checkpoint) {
    CheckpointFields.write(parts, checkpoint.sponsoredCount ? { ...checkpoint, number: checkpoint.number + SPONSOR_FLAG } : checkpoint);
    if (checkpoint.sponsoredCount) u64.write(parts, checkpoint.sponsoredCount);
  },
};

/** Returns the checkpoint of an account's state after a whole block. */
export function getCheckpoint({ address, number, balance, nonce, sponsoredCount = 0n, block: { header } }: VerifiedAccount): AccountCheckpoint {
  requireValid(number === header.number, 'the account proof is of the state after a bucket, expected the state after a block');
  return setSponsoredCount({ chainId: header.chainId, address, number, timestampMs: header.timestampMs, balance, nonce }, sponsoredCount);
}

/** A transfer with its effect on the account. A transfer to itself has both a `credit` and a `debit`. */
export interface StatementEntry extends VerifiedReceipt {
  readonly credit: bigint;
  readonly debit: bigint;
  /** What this account paid, as the sender or the sponsor. */
  readonly paidFee: bigint;
  /** The balance after the transfer. */
  readonly balance: bigint;
}

/** An account's executed and failed transfers in a range, oldest first. */
export interface Statement {
  /** The two states that prove the entries complete. They enclose the range. */
  readonly start: AccountCheckpoint;
  readonly end: AccountCheckpoint;
  readonly openingBalance: bigint;
  readonly closingBalance: bigint;
  readonly entries: StatementEntry[];
  /** The executed entries from other accounts. */
  readonly incoming: StatementEntry[];
  /** False with `isRangeOpen` or `hasGap`, and if a failed transfer of version 1 or 2, in or after the range, burned a balance below its fee. That can hide earlier credits which total less than that fee, so a watch reads the whole blocks up to such a transfer. */
  readonly isComplete: boolean;
  /** Set if no answering endpoint has all blocks after `start`. The proofs still show that no transfer which changed the account is missing, but `entries` lack the failed transfers from other accounts in the blocks below this number. */
  readonly firstServedNumber?: bigint;
  /** A block after `end` may still fall within `toTimeMs` or `toNumber`. */
  readonly isRangeOpen: boolean;
  /** A watch's `allowGap` has passed transfers of a predecessor. `start` is then the state at this chain's genesis. */
  readonly hasGap: boolean;
}

/** A range of blocks. `toTimeMs` is exclusive, and the other bounds are inclusive. */
export interface StatementRange {
  fromTimeMs?: number;
  toTimeMs?: number;
  fromNumber?: bigint;
  toNumber?: bigint;
}

type BlockPosition = Pick<AccountCheckpoint, 'number' | 'timestampMs'>;

export const isBeforeRange = ({ number, timestampMs }: BlockPosition, range: StatementRange): boolean => number < (range.fromNumber ?? 0) || timestampMs < (range.fromTimeMs ?? 0);
const isAfterRange = ({ number, timestampMs }: BlockPosition, range: StatementRange) => number > (range.toNumber ?? Infinity) || timestampMs >= (range.toTimeMs ?? Infinity);

/** Reports whether `range` has an upper bound that a block after `end` can still meet. */
export const isOpenAfter = (end: BlockPosition, range: StatementRange): boolean => (range.toNumber ?? range.toTimeMs) !== undefined && !isAfterRange({ ...end, number: end.number + 1n }, range);

export const haveEqualState = (a: Account, b: Account): boolean => a.balance === b.balance && a.nonce === b.nonce && (a.sponsoredCount ?? 0n) === (b.sponsoredCount ?? 0n);

/**
 * Applies distinct receipts, oldest first, to `start`. The nonces enumerate the outgoing transfers, the sponsored ones are counted,
 * and every amount is at least 1, so an omitted transfer leaves a difference from `end`, which throws `unexplained_balance`.
 */
export function replayReceipts(start: AccountCheckpoint, end: AccountCheckpoint, receipts: VerifiedReceipt[], range: StatementRange): Statement {
  const statement = applyReceipts(start, end, receipts, range);
  const { balance, nonce, sponsoredCount = 0n } = statement.end;
  requireCondition(sponsoredCount === (end.sponsoredCount ?? 0n), 'unexplained_balance', `the transfers after number ${start.number} give a count of ${sponsoredCount} sponsored transfers, expected ${end.sponsoredCount ?? 0n}`);
  requireCondition(haveEqualState(statement.end, end), 'unexplained_balance', `the transfers after number ${start.number} give balance ${balance} and nonce ${nonce}, expected ${end.balance} and ${end.nonce}`);
  return statement;
}

/** Returns the statement of `receipts`, oldest first, whose `end` has the resulting state. */
export function applyReceipts(start: AccountCheckpoint, end: AccountCheckpoint, receipts: VerifiedReceipt[], range: StatementRange): Statement {
  let { balance, nonce, sponsoredCount = 0n, balance: openingBalance } = start;
  const isRangeOpen = isOpenAfter(end, range);
  let isComplete = !isRangeOpen;
  const entries: StatementEntry[] = [];
  for (const receipt of receipts) {
    const { id, sender, transfer, result, block: { header } } = receipt;
    requireValid(header.number > start.number && header.number <= end.number, `transfer ${id} is of number ${header.number}, expected ${start.number + 1n} to ${end.number}`);
    if (result === 'skipped') continue;
    const [amount, isOutgoing] = [result === 'executed' ? transfer.amount : 0n, sender === start.address];
    const isPayer = transfer.kind === 'sponsored' ? deriveFeePayer(transfer) === start.address : isOutgoing;
    const [credit, debit, fee] = [transfer.recipient === start.address ? amount : 0n, isOutgoing ? amount : 0n, isPayer ? transfer.fee : 0n];
    const paidFee = balance < fee ? balance : fee;
    // A failed result of version 3 states its fee, and an underpaid one thereby the balance before it.
    const provedFee = !isPayer ? 0n : result === 'executed' ? fee : header.version === 3 ? receipt.paidFee : undefined;
    const canFollow = (!isOutgoing || transfer.nonce === nonce) && balance >= debit + paidFee && paidFee === (provedFee ?? paidFee);
    requireCondition(canFollow, 'unexplained_balance', `transfer ${id} cannot follow balance ${balance} and nonce ${nonce}`);
    if (isOutgoing) nonce++;
    else if (isPayer && countsSponsorship({ balance, nonce, sponsoredCount }, fee)) sponsoredCount++;
    // No proof shows a transfer whose sponsor was an empty account, so no statement of that account has it.
    else if (isPayer && transfer.recipient !== start.address) continue;
    balance += credit - debit - paidFee;
    if (isBeforeRange(header, range)) {
      openingBalance = balance;
      continue;
    }
    isComplete &&= paidFee === fee || provedFee !== undefined;
    if (!isAfterRange(header, range)) entries.push({ ...receipt, credit, debit, paidFee, balance });
  }
  return { start, end: setSponsoredCount({ ...end, balance, nonce }, sponsoredCount), openingBalance, closingBalance: entries[entries.length - 1]?.balance ?? openingBalance, entries, incoming: entries.filter(({ credit, debit }) => credit > debit), isComplete, isRangeOpen, hasGap: false };
}
