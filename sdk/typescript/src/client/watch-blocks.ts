// No account proof shows a credit that a failed transfer burned as an underpaid fee, unless the result states that fee, as in version 3. So a watch reads every block up to such a transfer.
import type { Hex } from '../bytes.ts';
import { requireCondition } from '../errors.ts';
import { verifyBlockBody } from '../protocol/block.ts';
import type { FinalBlock } from '../protocol/certificate.ts';
import { decode } from '../protocol/codec.ts';
import { computeTransferId } from '../protocol/hashes.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { applyReceipts, type AccountCheckpoint, type Statement } from '../protocol/statement.ts';
import { Block } from '../protocol/structures.ts';
import { involvesAccount } from '../protocol/transfer.ts';
import type { ChainReader } from './chain-reader.ts';
import { searchReceipt } from './receipt-search.ts';

/** The most blocks of one update, and so the most that a restart repeats. */
const SCAN_BLOCK_COUNT = 64n;
const BLOCK_REQUEST_OPTIONS = { maxSize: 256 << 20 };

/** The last block that a watch must read, and the receipts that it need not request. */
export interface BlockScan {
  lastNumber: bigint;
  known: Map<Hex, VerifiedReceipt>;
  /** The progress of one update, which a retry continues: the next block, and the receipts of the later ones. */
  run?: { startNumber: bigint; last: FinalBlock; number: bigint; hash: Hex; receipts: VerifiedReceipt[] };
}

/** Returns the scan up to the last underpaid fee of an incomplete statement. */
export function planBlockScan({ start, entries }: Statement): BlockScan {
  const underpaid = entries.filter(({ sender, paidFee, transfer, block }) => block.header.version !== 3 && sender === start.address && paidFee < transfer.fee).pop();
  return { lastNumber: underpaid?.block.header.number ?? start.number, known: new Map(entries.map((entry) => [entry.id, entry])) };
}

/** Returns the body of the block with `hash`. */
export function requestBlockBody(client: ChainReader, number: bigint, hash: Hex, signal?: AbortSignal): Promise<Block> {
  return client.requestAny([client.producers], async (endpoint, options) => {
    const body = decode(Block, await endpoint.requestBytes(`/v1/blocks/${number}?format=binary`, { ...options, ...BLOCK_REQUEST_OPTIONS }));
    verifyBlockBody(client.chain, { header: body.header, hash }, body);
    return body;
  }, { hedgeTimer: client.historyTimer, signal });
}

/** Returns the account's transfers in the next blocks of `scan`. The certificate of the last authenticates the others through their parent hashes. */
export async function readBlockStatement(client: ChainReader, start: AccountCheckpoint, scan: BlockScan, signal?: AbortSignal): Promise<Statement> {
  const lastNumber = start.number + SCAN_BLOCK_COUNT < scan.lastNumber ? start.number + SCAN_BLOCK_COUNT : scan.lastNumber;
  if (scan.run?.startNumber !== start.number) {
    const last = await client.getBlock(lastNumber, signal);
    scan.run = { startNumber: start.number, last, number: lastNumber, hash: last.hash, receipts: [] };
  }
  const { run } = scan;
  for (; run.number > start.number; run.number--) {
    const { header, transactions } = await requestBlockBody(client, run.number, run.hash, signal);
    const receipts: VerifiedReceipt[] = [];
    for (const { transfer, result } of transactions) {
      if (result === 'skipped' || !involvesAccount(transfer, start.address)) continue;
      const id = computeTransferId(client.chain.id, transfer);
      const receipt = scan.known.get(id) ?? (await searchReceipt(client, id, { signal, needsEveryEndpoint: true }));
      requireCondition(receipt && receipt.result !== 'skipped', 'unexplained_balance', `no endpoint proves transfer ${id} of number ${run.number}`);
      receipts.push(receipt);
    }
    [run.hash, run.receipts] = [header.parentHash, receipts.concat(run.receipts)];
  }
  return { ...applyReceipts(start, { ...start, number: lastNumber, timestampMs: run.last.header.timestampMs }, run.receipts, {}), isComplete: true };
}
