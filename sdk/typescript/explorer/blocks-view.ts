// The summary tiles, the latest blocks, and the buckets of one block.
import { getElement } from '../src/errors.ts';
import type { BucketSigners } from '../src/index.ts';
import { computeQuorum } from '../src/protocol/committees.ts';
import { abbreviateHash, createButton, createElement, createRow, findElement, formatInteger, setContent } from './dom.ts';
import type { BlockView, ChainView } from './messages.ts';

const VISIBLE_BLOCK_COUNT = 12;

const countBackups = ({ buckets }: BlockView) => buckets.filter(({ backup }) => backup).length;
const formatDuration = (durationMs: number | undefined) => (durationMs === undefined ? '–' : `${formatInteger(durationMs)} ms`);
const findMedian = (values: number[]) => values.sort((left, right) => left - right)[values.length >> 1];

/** Describes who made a bucket final. */
export function describeSigners({ committeeSize, signerCount, backup }: BucketSigners): string {
  const first = `${signerCount} of ${committeeSize} signed, quorum ${computeQuorum(committeeSize)}`;
  return backup ? `${first}; backup committee of draw ${backup.draw}: ${backup.signerCount} signed` : first;
}

interface BlockRow {
  block: BlockView;
  element: HTMLTableRowElement;
  finalityCell: HTMLElement;
  finalityMs?: number;
}

/** Rows and cells are updated in place, so that a click or the keyboard focus survives a new block. */
export class BlocksView {
  private readonly chain: ChainView;
  private readonly cells: HTMLButtonElement[];
  /** Newest first. */
  private rows: BlockRow[] = [];
  private selectedBlock: BlockView | undefined;

  constructor(chain: ChainView, onSelectBucket: (block: BlockView, bucket: number) => void) {
    this.chain = chain;
    this.cells = Array.from({ length: chain.parameters.bucketCount }, (_, bucket) => createButton('cell', () => {
      const block = this.selectedBlock ?? this.rows[0]?.block;
      if (!block?.buckets[bucket]) return;
      this.selectBlock(block);
      onSelectBucket(block, bucket);
    }));
    setContent('buckets', ...this.cells);
    findElement('follow').addEventListener('click', () => this.selectBlock(undefined));
  }

  addBlock(block: BlockView): void {
    const { header, hash, signerCount } = block;
    if (this.rows.some((row) => row.block.hash === hash)) return;
    const finalityCell = createElement('span', '', '–');
    const link = createButton('link', () => this.selectBlock(block), formatInteger(header.number));
    const element = createRow(link, createElement('span', 'hash', abbreviateHash(hash)), formatInteger(header.transactionCount), formatInteger(signerCount), formatInteger(countBackups(block)), finalityCell);
    const older = this.rows.find((row) => row.block.header.number < header.number);
    findElement('blocks').insertBefore(element, older?.element ?? null);
    this.rows.splice(older ? this.rows.indexOf(older) : this.rows.length, 0, { block, element, finalityCell });
    for (const row of this.rows.splice(VISIBLE_BLOCK_COUNT)) row.element.remove();
    this.renderSummary();
    this.renderBuckets();
  }

  setFinalityTime(number: bigint, finalityMs: number): void {
    const row = this.rows.find(({ block }) => block.header.number === number);
    if (!row) return;
    row.finalityMs = finalityMs;
    row.finalityCell.textContent = formatDuration(finalityMs);
    this.renderSummary();
  }

  /** Shows the buckets of `block`, or with undefined those of each new block. */
  selectBlock(block: BlockView | undefined): void {
    this.selectedBlock = block;
    findElement('follow').hidden = !block;
    this.renderBuckets();
  }

  /** Keeps the buckets that are shown, so that a click cannot land on a block that arrives meanwhile. */
  stopFollowing(): void {
    this.selectBlock(this.selectedBlock ?? this.rows[0]?.block);
  }

  private renderSummary(): void {
    const { checkerCount } = this.chain.parameters;
    const latest = getElement(this.rows, 0).block;
    const blocks = this.rows.map(({ block }) => block).filter(({ header }) => header.number > 0n);
    const oldest = blocks.at(-1)?.header ?? latest.header;
    const meanCount = blocks.reduce((sum, { header }) => sum + header.transactionCount, 0) / blocks.length;
    const blocksPerSecond = (1000 * Number(latest.header.number - oldest.number)) / Number(latest.header.timestampMs - oldest.timestampMs);
    setContent('final-number', formatInteger(latest.header.number));
    setContent('final-detail', `${formatInteger(latest.header.height - latest.header.number)} heights voided by fraud proofs`);
    setContent('throughput', blocks.length > 1 ? formatInteger(meanCount * blocksPerSecond) : '–');
    setContent('finality', formatDuration(findMedian(this.rows.flatMap(({ finalityMs }) => finalityMs ?? []))));
    setContent('signers', formatInteger(latest.signerCount));
    setContent('signers-detail', `of ${formatInteger(checkerCount)} checkers, quorum ${formatInteger(computeQuorum(checkerCount))}`);
    setContent('verification', formatDuration(findMedian(blocks.map(({ verificationMs }) => verificationMs))));
  }

  private renderBuckets(): void {
    const block = this.selectedBlock ?? this.rows[0]?.block;
    if (!block) return;
    for (const row of this.rows) row.element.classList.toggle('selected', row.block.hash === block.hash);
    setContent('buckets-title', `Buckets of block ${formatInteger(block.header.number)}`);
    setContent('block-hash', block.hash);
    this.cells.forEach((cell, bucket) => {
      const signers = block.buckets[bucket];
      const signerCount = signers?.backup?.signerCount ?? signers?.signerCount;
      cell.className = `cell ${!signers ? '' : signers.backup ? 'backup' : signerCount === signers.committeeSize ? 'full' : 'quorum'}`;
      cell.title = `Bucket ${bucket}: ${signers ? describeSigners(signers) : 'the genesis has no committees'}`;
      cell.dataset.label = signers?.backup ? `${bucket} · draw ${signers.backup.draw}` : String(bucket);
      cell.textContent = String(signerCount ?? '–');
    });
  }
}
