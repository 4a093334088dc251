// The panel that shows one transaction, account or bucket.
import { describeError, getElement } from '../src/errors.ts';
import type { Hex, VerifiedReceipt } from '../src/index.ts';
import { describeSigners, type BlocksView } from './blocks-view.ts';
import { createBadge, createButton, createElement, createFields, createLookupLink, createMemo, createNote, createRow, createTable, createUntrustedText, findElement, findInput, formatInteger, handleSubmit, setContent, type Content } from './dom.ts';
import type { BlockView, TransactionView } from './messages.ts';
import { callWorker } from './worker-client.ts';

const MAX_ROW_COUNT = 1000;
const CHECKER_NOTE = 'This node is a checker. It holds no blocks or accounts, and proves only transfers that it listed and their senders. Open the explorer on a producer for the rest.';

const createHash = (hash: Hex) => createElement('span', 'hash', hash);
const createResultBadge = (result: TransactionView['result']) => createBadge(({ executed: 'good', failed: 'bad', skipped: 'neutral' } as const)[result], result);

function createTransactionTable(transactions: TransactionView[]): HTMLElement {
  const rows = transactions.slice(0, MAX_ROW_COUNT).map(({ id, sender, transfer, result }) =>
    createRow(createLookupLink(id), createLookupLink(sender), createLookupLink(transfer.recipient), formatInteger(transfer.amount), createResultBadge(result), createMemo(transfer.memo)));
  return rows.length > 0 ? createTable(['Transaction', 'From', 'To', 'Amount', 'Result', 'Memo'], rows) : createNote('No transactions.');
}

function createReceiptFields({ id, sender, transfer, result, bucket, block }: VerifiedReceipt): HTMLElement {
  return createFields({
    ID: createHash(id),
    Result: createResultBadge(result),
    From: createLookupLink(sender, sender),
    To: createLookupLink(transfer.recipient, transfer.recipient),
    Amount: `${formatInteger(transfer.amount)}, fee ${formatInteger(transfer.fee)}, nonce ${transfer.nonce}`,
    Memo: createMemo(transfer.memo),
    'Final in': `block ${formatInteger(block.header.number)}, bucket ${bucket} (${describeSigners(getElement(block.buckets, bucket))})`,
  });
}

export class LookupView {
  private readonly isProducer: boolean;
  /** Identifies the newest request, whose answer alone is shown. */
  private requestCount = 0;

  constructor(isProducer: boolean, blocks: BlocksView) {
    this.isProducer = isProducer;
    findElement('close-lookup').addEventListener('click', () => (findElement('lookup').hidden = true));
    handleSubmit('search', () => {
      const query = findInput('query').value.trim().toLowerCase();
      if (/^[0-9a-f]{64}$/.test(query)) return this.showHash(query);
      return this.showResult(async () => {
        if (!/^\d[\d,]{0,24}$/.test(query)) return ['Invalid query', createNote('Enter a block number, or the 64 hexadecimal digits of a transaction ID or an address.')];
        blocks.stopFollowing();
        const block = await callWorker('getBlock', BigInt(query.replaceAll(',', '')));
        const { header } = block;
        blocks.selectBlock(block);
        const time = new Date(Number(header.timestampMs)).toISOString();
        return [`Block ${formatInteger(header.number)}`, createFields({ Hash: createHash(block.hash), Time: time, Height: formatInteger(header.height), Transactions: formatInteger(header.transactionCount), 'State root': createHash(header.stateRoot) })];
      });
    });
  }

  showBucket(block: BlockView, bucket: number): Promise<void> {
    return this.showResult(async () => {
      const title = `Bucket ${bucket} of block ${formatInteger(block.header.number)}`;
      const Committee = describeSigners(getElement(block.buckets, bucket));
      if (!this.isProducer) return [title, createFields({ Committee }), createNote(CHECKER_NOTE)];
      const { descriptor, transactions } = await callWorker('getBucket', block.header.number, bucket);
      const Payload = `${formatInteger(transactions.length)} transactions, ${formatInteger(descriptor.payloadSize)} bytes with their state proof`;
      return [title, createFields({ Committee, Payload, 'State root': createHash(descriptor.stateRoot) }), createTransactionTable(transactions)];
    });
  }

  private showHash(hash: Hex, cursor?: string): Promise<void> {
    return this.showResult(async () => {
      const result = await callWorker('lookUpHash', hash, cursor);
      if ('receipt' in result) return ['Transaction', createReceiptFields(result.receipt)];
      const { account, receipts, nextCursor } = result;
      const provenAt = `block ${formatInteger(account.block.header.number)}${account.proof.afterBucket ? `, after bucket ${account.proof.afterBucket.bucket}` : ''}`;
      if (!account.exists) return ['Not found', createNote(`No account has this address, as proven at ${provenAt}. The node shows no final transaction with this ID, which is not a proof.`)];
      return [
        'Account',
        createFields({ Address: createHash(hash), Balance: formatInteger(account.balance), Nonce: String(account.nonce), 'Proven at': provenAt }),
        this.isProducer ? createTransactionTable(receipts) : createNote(CHECKER_NOTE),
        nextCursor === undefined ? '' : createButton('secondary', () => void this.showHash(hash, nextCursor), 'Older payments'),
      ];
    });
  }

  /** `load` returns a title and its content. */
  private async showResult(load: () => Promise<[string, ...Content[]]>): Promise<void> {
    const requestIndex = ++this.requestCount;
    setContent('lookup-title', 'Verifying…');
    setContent('lookup-result');
    findElement('lookup').hidden = false;
    const [title, ...content] = await load().catch((error: unknown) => ['No verified answer', this.isProducer ? '' : createNote(CHECKER_NOTE), createNote(createUntrustedText(describeError(error)))]);
    if (requestIndex !== this.requestCount) return;
    setContent('lookup-title', title);
    setContent('lookup-result', ...content);
    findElement('lookup').scrollIntoView({ block: 'nearest' });
  }
}
