// Inclusion lists, fraud proofs and evidence.
import type { VerifiedEvidence, VerifiedFraud, VerifiedInclusionList } from '../src/index.ts';
import { createBadge, createButton, createElement, createRow, createTransferLink, createUntrustedText, formatInteger, setContent, type Content } from './dom.ts';
import { LiveTable, type LiveRow } from './live-table.ts';
import type { NodeClaims, RecordField } from './messages.ts';

export class RecordsView {
  /** A row's rank is its list's deadline. */
  private readonly lists = new LiveTable<LiveRow & { state: HTMLElement }>('lists');
  private readonly faults = new LiveTable('faults');
  private finalNumber = 0n;
  /** The result of each field's last request: its error, or undefined. */
  private readonly readErrors = new Map<RecordField, string | undefined>();
  private readonly role: NodeClaims['role'];

  constructor(role: NodeClaims['role']) {
    this.role = role;
  }

  /** An empty table says that the node has no records only after it has answered so. */
  setReadResult(field: RecordField, error: string | undefined): void {
    this.readErrors.set(field, error);
    const describeResult = (fields: RecordField[], emptyText: string): Content[] => {
      const [readError] = fields.flatMap((other) => this.readErrors.get(other) ?? []);
      return readError === undefined ? [fields.every((other) => this.readErrors.has(other)) ? emptyText : 'Loading…'] : ['Unknown, because the request failed: ', createUntrustedText(readError)];
    };
    const listsNote = describeResult(['inclusion_lists'], 'This node has none. Checkers make one when a wallet cannot get a transfer past the producers.');
    setContent('lists-note', ...(this.role === 'gateway' ? ['Not stored here: a gateway keeps no inclusion lists. A checker shows them.'] : listsNote));
    setContent('faults-note', ...describeResult(['fraud_proofs', 'evidence'], 'This node has none. A proof appears here after this browser has executed its bucket again.'));
  }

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
