// Inclusion lists, fraud proofs and evidence.
import type { VerifiedEvidence, VerifiedFraud, VerifiedInclusionList } from '../src/index.ts';
import { createBadge, createButton, createElement, createRow, createTransferLink, createUntrustedText, formatInteger, type Content } from './dom.ts';
import { LiveTable, type LiveRow } from './live-table.ts';

export class RecordsView {
  /** A row's rank is its list's deadline. */
  private readonly lists = new LiveTable<LiveRow & { state: HTMLElement }>('lists');
  private readonly faults = new LiveTable('faults');
  private finalNumber = 0n;

  setFinalNumber(number: bigint): void {
    if (number > this.finalNumber) this.finalNumber = number;
  }

  renderRecords(): void {
    for (const { rank, state } of this.lists.rows) state.replaceChildren(rank > this.finalNumber ? createBadge('warning', `due within ${rank - this.finalNumber}`) : createBadge('good', 'included'));
    this.lists.renderRows();
    this.faults.renderRows();
  }

  addList({ hash, author, deadline, transactionIds }: VerifiedInclusionList): void {
    const [firstLink = '', ...otherLinks] = transactionIds.map((id) => createTransferLink(id));
    const expandButton = createButton('link', () => {
      expandButton.replaceWith(...otherLinks);
      otherLinks[0]?.focus();
    }, `+${otherLinks.length}`);
    const state = createElement('span');
    const element = createRow(createElement('span', 'links', firstLink, otherLinks.length > 0 ? expandButton : ''), String(author), `block ${formatInteger(deadline)}`, state);
    this.lists.addRow({ key: hash, rank: deadline, element, state });
  }

  addFraud({ headerHash, header, bucket, kind, detail, producer }: VerifiedFraud): void {
    this.addFault(`${headerHash} ${bucket}`, header.height, kind, producer === undefined ? 'producer quorum' : `producer ${producer}`, `bucket ${bucket}: ${detail}`);
  }

  addEvidence({ kind, height, checkers }: VerifiedEvidence): void {
    const signer = checkers.length === 0 ? 'producer quorum' : `${formatInteger(checkers.length)} checkers`;
    const detail = checkers.length === 0 ? 'two sealed headers' : `two signatures, the first offender is checker ${checkers[0] ?? 0}`;
    this.addFault(`${kind} ${height} ${checkers[0] ?? ''}`, height, kind, signer, detail);
  }

  private addFault(key: string, height: bigint, kind: string, signer: Content, detail: string): void {
    this.faults.addRow({ key, rank: height, element: createRow(formatInteger(height), createBadge('bad', kind), signer, createUntrustedText(detail)) });
  }
}
