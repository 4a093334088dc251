// No account proof shows a credit that a failed transfer burned as an underpaid fee, so a watch reads every block up to such a transfer.
import type { Hex } from '../bytes.ts';
import { requireCondition } from '../errors.ts';
import { verifyBlockBody } from '../protocol/block.ts';
import type { FinalBlock } from '../protocol/certificate.ts';
import { decode } from '../protocol/codec.ts';
import { computeTransferId, deriveAddress } from '../protocol/hashes.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { applyReceipts, type AccountCheckpoint, type Statement } from '../protocol/statement.ts';
import { Block } from '../protocol/structures.ts';
import type { LightClient } from './light-client.ts';

/** The most blocks of one update, and so the most that a failure or a restart repeats. */
const SCAN_BLOCK_COUNT = 64n;
const BLOCK_REQUEST_OPTIONS = { maxSize: 256 << 20, maxDownloadMs: 600_000 };

/** The last block that a watch must read, and the receipts that it need not request. */
export interface BlockScan {
  lastNumber: bigint;
  known: Map<Hex, VerifiedReceipt>;
}

/** Returns the scan up to the last underpaid fee of an incomplete statement. */
export function planBlockScan({ start, entries }: Statement): BlockScan {
  const underpaid = entries.filter(({ sender, paidFee, transfer }) => sender === start.address && paidFee < transfer.fee).pop();
  return { lastNumber: underpaid?.block.header.number ?? start.number, known: new Map(entries.map((entry) => [entry.id, entry])) };
}

/** Returns the body of the block with `hash`. `descendant` supplies only the bucket count. */
function requestBlockBody(client: LightClient, number: bigint, hash: Hex, descendant: FinalBlock, signal?: AbortSignal): Promise<Block> {
  return client.requestAny([client.producers], async (endpoint, options) => {
    const body = decode(Block, await endpoint.requestBytes(`/v1/blocks/${number}?format=binary`, { ...options, ...BLOCK_REQUEST_OPTIONS }));
    verifyBlockBody(client.chain, { ...descendant, header: body.header, hash }, body);
    return body;
  }, { hedgeTimer: client.historyTimer, signal });
}

/** Returns the account's transfers in the next blocks of `scan`. The certificate of the last authenticates the others through their parent hashes. */
export async function readBlockStatement(client: LightClient, start: AccountCheckpoint, scan: BlockScan, signal?: AbortSignal): Promise<Statement> {
  const last = await client.getBlock(start.number + SCAN_BLOCK_COUNT < scan.lastNumber ? start.number + SCAN_BLOCK_COUNT : scan.lastNumber, signal);
  const receipts: VerifiedReceipt[] = [];
  for (let { number } = last.header, { hash } = last; number > start.number; number--) {
    const { header, transactions } = await requestBlockBody(client, number, hash, last, signal);
    for (const { transfer, result } of transactions.reverse()) {
      if (result === 'skipped' || (transfer.recipient !== start.address && deriveAddress(transfer.senderKey) !== start.address)) continue;
      const id = computeTransferId(client.chain.id, transfer);
      const receipt = scan.known.get(id) ?? (await client.getReceipt(id, signal, true));
      requireCondition(receipt && receipt.result !== 'skipped', 'unexplained_balance', `no endpoint proves transfer ${id} of number ${number}`);
      receipts.push(receipt);
    }
    hash = header.parentHash;
  }
  return { ...applyReceipts(start, { ...start, number: last.header.number, timestampMs: last.header.timestampMs }, receipts.reverse(), {}), isComplete: true };
}
