import { findElement, isInUse } from './dom.ts';
import { VISIBLE_ROW_COUNT } from './messages.ts';

export interface LiveRow {
  key: string;
  rank: bigint;
  element: HTMLTableRowElement;
}

/** A table body of the rows with the highest ranks. */
export class LiveTable<Row extends LiveRow> {
  /** Highest rank first. */
  rows: Row[] = [];
  private readonly body: HTMLElement;

  constructor(id: string) {
    this.body = findElement(id);
  }

  addRow(row: Row): void {
    if (this.rows.some(({ key }) => key === row.key)) return;
    this.rows = [...this.rows, row].sort((left, right) => Number(right.rank - left.rank)).slice(0, VISIBLE_ROW_COUNT);
    this.renderRows();
  }

  /** Leaves the rows in position while they have the focus or the pointer. */
  renderRows(): void {
    const isCurrent = this.rows.every(({ element }) => element.isConnected);
    if (!isCurrent && !isInUse(this.body)) this.body.replaceChildren(...this.rows.map(({ element }) => element));
  }
}
