// Pages run from the newest transfer to the oldest, and only the last one proves them complete. So a watch reads a long backlog
// once to derive the state at the end of each part, and then part by part.
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import type { AccountCheckpoint } from '../protocol/statement.ts';
import { deriveFeePayer } from '../protocol/transfer.ts';
import { setSponsoredCount } from '../protocol/trie.ts';
import type { Endpoint } from './endpoint.ts';

export const DEFAULT_UPDATE_SIZE = 5000;

/** A range of a history that has been verified and dropped. */
export interface BacklogPart {
  endpoint: Endpoint;
  /** Leads to the page with the part's newest transfer. */
  cursor: string;
  end: AccountCheckpoint;
}

/**
 * Returns the state before `receipts`, newest first. It returns undefined if they cannot lead to `end`, or if a failed
 * transfer of version 1 or 2 may have burned less than its fee. An omitted credit leaves too high a balance, which no replay reaches.
 */
export function undoReceipts(end: AccountCheckpoint, receipts: VerifiedReceipt[]): AccountCheckpoint | undefined {
  return receipts.some(({ block }) => block.header.number > end.number) ? undefined : undoTransfers(end, receipts);
}

/** Is `undoReceipts` for the transfers of any accounts. */
export function undoTransfers(end: AccountCheckpoint, transfers: Pick<VerifiedReceipt, 'sender' | 'transfer' | 'result' | 'paidFee'>[]): AccountCheckpoint | undefined {
  let { balance, nonce, sponsoredCount = 0n } = end;
  for (const { sender, transfer, result, paidFee } of transfers) {
    if (result === 'skipped') continue;
    const amount = result === 'executed' ? transfer.amount : 0n;
    if (transfer.recipient === end.address) balance -= amount;
    if (balance < 0n) return undefined;
    if (transfer.kind === 'sponsored' ? deriveFeePayer(transfer) === end.address : sender === end.address) {
      if (result === 'failed' && paidFee === undefined && balance === 0n && transfer.fee > 0n) return undefined;
      balance += paidFee ?? transfer.fee;
      // A count of 0 after a sponsored transfer means that the account was empty.
      if (transfer.kind === 'sponsored' && sponsoredCount > 0n) sponsoredCount--;
    }
    if (sender !== end.address) continue;
    if (transfer.nonce !== --nonce) return undefined;
    balance += amount;
  }
  return setSponsoredCount({ ...end, balance, nonce }, sponsoredCount);
}
