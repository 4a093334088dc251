// The summary tiles, the latest blocks, and the buckets of the newest one.
import { getElement } from '../src/errors.ts';
import type { BucketSigners } from '../src/index.ts';
import { computeQuorum } from '../src/protocol/committees.ts';
import { abbreviateHash, createBlockLink, createElement, createLink, createRow, findElement, formatInteger, isInUse, setContent } from './dom.ts';
import { LiveTable, type LiveRow } from './live-table.ts';
import type { BlockView } from './messages.ts';

const countBackups = ({ buckets }: BlockView) => buckets.filter(({ backup }) => backup).length;
const formatDuration = (durationMs: number | undefined) => (durationMs === undefined ? '–' : `${formatInteger(durationMs)} ms`);
const findMedian = (values: number[]) => values.sort((left, right) => left - right)[values.length >> 1];

/** Describes who made a bucket final. */
export function describeSigners({ committeeSize, signerCount, backup }: BucketSigners): string {
  const first = `${signerCount} of ${committeeSize} signed, quorum ${computeQuorum(committeeSize)}`;
  return backup ? `${first}; backup committee of draw ${backup.draw}: ${backup.signerCount} signed` : first;
}

/** Returns a link with the signer count for each bucket of a block. */
export function createBucketCells({ header, buckets }: BlockView): HTMLElement[] {
  return buckets.map((signers, bucket) => {
    const signerCount = signers.backup?.signerCount ?? signers.signerCount;
    const cell = createLink(['bucket', header.number, bucket], `cell ${signers.backup ? 'backup' : signerCount === signers.committeeSize ? 'full' : 'quorum'}`, String(signerCount));
    cell.title = `Bucket ${bucket}: ${describeSigners(signers)}`;
    cell.dataset.label = signers.backup ? `${bucket} · draw ${signers.backup.draw}` : String(bucket);
    return cell;
  });
}

interface BlockRow extends LiveRow {
  block: BlockView;
  checkerCount: number;
  verificationMs: number;
  finalityCell: HTMLElement;
  finalityMs?: number;
}

export class BlocksView {
  private readonly table = new LiveTable<BlockRow>('blocks');
  private bucketsBlock: BlockView | undefined;
  /** The rate of the listed blocks is current only while the chain is live. */
  isLive = false;

  addBlock(block: BlockView, checkerCount: number, verificationMs: number): void {
    const { header, hash, signerCount } = block;
    const finalityCell = createElement('span', '', '–');
    const element = createRow(createBlockLink(header.number), createElement('span', 'hash', abbreviateHash(hash)), formatInteger(header.transactionCount), formatInteger(signerCount), formatInteger(countBackups(block)), finalityCell);
    this.table.addRow({ key: hash, rank: header.number, element, block, checkerCount, verificationMs, finalityCell });
    this.renderBlocks();
  }

  setFinalityTime(number: bigint, finalityMs: number): void {
    const row = this.table.rows.find(({ rank }) => rank === number);
    if (!row) return;
    row.finalityMs = finalityMs;
    row.finalityCell.textContent = formatDuration(finalityMs);
  }

  renderBlocks(): void {
    const block = this.table.rows[0]?.block;
    if (!block) return;
    this.table.renderRows();
    this.renderSummary();
    if (block === this.bucketsBlock || isInUse(findElement('buckets'))) return;
    this.bucketsBlock = block;
    setContent('buckets-title', `Buckets of block ${formatInteger(block.header.number)}`);
    setContent('buckets', ...createBucketCells(block));
  }

  private renderSummary(): void {
    const { rows } = this.table;
    const { block: latest, checkerCount } = getElement(rows, 0);
    const blocks = rows.map(({ block }) => block).filter(({ header }) => header.number > 0n);
    const oldest = blocks.at(-1)?.header ?? latest.header;
    const meanCount = blocks.reduce((sum, { header }) => sum + header.transactionCount, 0) / blocks.length;
    const blocksPerSecond = (1000 * Number(latest.header.number - oldest.number)) / Number(latest.header.timestampMs - oldest.timestampMs);
    setContent('final-number', formatInteger(latest.header.number));
    setContent('final-detail', `${formatInteger(latest.header.height - latest.header.number)} heights voided by fraud proofs`);
    setContent('throughput', this.isLive && blocks.length > 1 ? formatInteger(meanCount * blocksPerSecond) : '–');
    setContent('finality', formatDuration(findMedian(rows.flatMap(({ finalityMs }) => finalityMs ?? []))));
    setContent('signers', formatInteger(latest.signerCount));
    setContent('signers-detail', `of ${formatInteger(checkerCount)} checkers, quorum ${formatInteger(computeQuorum(checkerCount))}`);
    setContent('verification', formatDuration(findMedian(rows.map(({ verificationMs }) => verificationMs))));
  }
}
