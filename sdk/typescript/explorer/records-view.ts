// Inclusion lists, fraud proofs and evidence.
import type { VerifiedEvidence, VerifiedFraud, VerifiedInclusionList } from '../src/index.ts';
import { createBadge, createButton, createElement, createLookupLink, createRow, createTable, createUntrustedText, formatInteger, setContent, type Content } from './dom.ts';

const VISIBLE_RECORD_COUNT = 12;
const VISIBLE_ID_COUNT = 1;

/** A table of the records with the highest ranks. */
class RecordTable {
  private readonly id: string;
  private readonly headings: string[];
  private rows: { key: string; rank: bigint; element: HTMLTableRowElement; update?: () => void }[] = [];

  constructor(id: string, headings: string[]) {
    this.id = id;
    this.headings = headings;
  }

  addRow(key: string, rank: bigint, cells: Content[], update?: () => void): void {
    if (this.rows.some((row) => row.key === key)) return;
    this.rows = [...this.rows, { key, rank, element: createRow(...cells), update }].sort((left, right) => Number(right.rank - left.rank)).slice(0, VISIBLE_RECORD_COUNT);
    setContent(this.id, createTable(this.headings, this.rows.map(({ element }) => element)));
    update?.();
  }

  updateRows(): void {
    for (const { update } of this.rows) update?.();
  }
}

export class RecordsView {
  private readonly lists = new RecordTable('lists', ['Transfers', 'Author', 'Deadline', 'State']);
  private readonly faults = new RecordTable('faults', ['Height', 'Kind', 'Signed by', 'Detail']);
  private finalNumber = 0n;

  setFinalNumber(number: bigint): void {
    if (number > this.finalNumber) this.finalNumber = number;
    this.lists.updateRows();
  }

  addList({ hash, author, deadline, transactionIds }: VerifiedInclusionList): void {
    const hiddenCount = transactionIds.length - VISIBLE_ID_COUNT;
    const showAll = createButton('link', () => transfers.replaceChildren(...transactionIds.map((id) => createLookupLink(id))), `+${hiddenCount}`);
    const transfers: HTMLElement = createElement('span', 'links', ...transactionIds.slice(0, VISIBLE_ID_COUNT).map((id) => createLookupLink(id)), hiddenCount > 0 ? showAll : '');
    const state = createElement('span');
    this.lists.addRow(hash, deadline, [transfers, String(author), `block ${formatInteger(deadline)}`, state], () => {
      state.replaceChildren(deadline > this.finalNumber ? createBadge('warning', `due within ${deadline - this.finalNumber}`) : createBadge('good', 'included'));
    });
  }

  addFraud({ headerHash, header, bucket, kind, detail, producer }: VerifiedFraud): void {
    const signer = producer === undefined ? 'producer quorum' : `producer ${producer}`;
    this.faults.addRow(`${headerHash} ${bucket}`, header.height, [formatInteger(header.height), createBadge('bad', kind), signer, createUntrustedText(`bucket ${bucket}: ${detail}`)]);
  }

  addEvidence({ kind, height, checkers }: VerifiedEvidence): void {
    const signer = checkers.length === 0 ? 'producer quorum' : `${formatInteger(checkers.length)} checkers`;
    const detail = checkers.length === 0 ? 'two sealed headers' : `two signatures, the first offender is checker ${checkers[0] ?? 0}`;
    this.faults.addRow(`${kind} ${height} ${checkers[0] ?? ''}`, height, [formatInteger(height), createBadge('bad', kind), signer, detail]);
  }
}
