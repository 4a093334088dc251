// One transfer's fields, and tables of transfers.
import { bytesToHex } from '../src/bytes.ts';
import { getElement } from '../src/errors.ts';
import { deriveAddress, TREASURY_ADDRESS } from '../src/protocol/hashes.ts';
import { decodeText, splitMemo, type Address, type VerifiedReceipt } from '../src/index.ts';
import { formatAmount } from './amounts.ts';
import { describeSigners } from './blocks-view.ts';
import { createAccountLink, createBadge, createBlockLink, createElement, createFields, createHash, createLink, createNote, createRow, createTransferLink, createUntrustedText, formatInteger, formatTime, type Content } from './dom.ts';
import type { TransactionView } from './messages.ts';

const createLine = (...children: Content[]) => createElement('div', '', ...children);
const createLabel = (text: string) => createElement('span', 'note', text);
const createFullAccountLink = (address: Address) => createAccountLink(address, address === TREASURY_ADDRESS ? undefined : address);
const createResultBadge = ({ result }: TransactionView) => createBadge(({ executed: 'good', failed: 'bad', skipped: 'neutral' } as const)[result], result);

function createMemo({ transfer }: TransactionView): HTMLElement {
  const { memo } = splitMemo(transfer.memo);
  return createUntrustedText(decodeText(memo) ?? `0x${bytesToHex(memo)}`);
}

/** The supply fits in 64 bits, so no transfer fails by overflowing its recipient's balance. */
function describeFailure({ result, transfer, paidFee, block }: TransactionView): string {
  if (result === 'executed') return '';
  if (result === 'failed' && transfer.kind === 'deposit') return 'The deposit was not the bond amount, was not paid to the treasury, or had insufficient funds. The amount did not move.';
  if (result === 'failed' && paidFee !== undefined && transfer.recipient === TREASURY_ADDRESS) return 'The treasury accepts only deposits. The amount did not move.';
  if (result === 'failed' && transfer.kind === 'sponsored') return 'Insufficient funds: the sender lacked the amount, or the sponsor the fee. The amount did not move.';
  if (result === 'failed') return `Insufficient funds: the sender had less than ${formatAmount(transfer.amount + transfer.fee)}. The amount did not move.`;
  if (block.header.number > transfer.expiry) return `Expired after block ${formatInteger(transfer.expiry)}. Nothing moved in this block.`;
  return `The sender had no account, or its next nonce was not ${transfer.nonce}. Nothing moved in this block.`;
}

const KIND_NAMES = { deposit: 'Deposit of a checker’s stake', payout: 'Payout of a stake or a reward', sponsored: '', ordinary: '' };
const describeKind = ({ transfer }: TransactionView) => KIND_NAMES[transfer.kind ?? 'ordinary'];

/** Reports whether `account` is neither the sender nor the recipient, as a sponsor usually is. */
const isThirdParty = ({ sender, transfer }: TransactionView, account: Address | undefined) => account !== undefined && account !== sender && account !== transfer.recipient;

function createParties(transaction: TransactionView, account: Address | undefined): HTMLElement {
  const { sender, transfer: { recipient }, result } = transaction;
  if (account === undefined) return createLine(createLine(createLabel('From '), createAccountLink(sender)), createLine(createLabel('To '), createAccountLink(recipient)));
  if (isThirdParty(transaction, account)) return createLine(createLine('Sponsored for '), createAccountLink(sender));
  const [sentLabel, receivedLabel] = result === 'executed' ? ['Sent to ', 'Received from '] : ['Not sent to ', 'Not received from '];
  if (sender === recipient) return createLine(`${sentLabel}itself`);
  return sender === account ? createLine(createLine(sentLabel), createAccountLink(recipient)) : createLine(createLine(receivedLabel), createAccountLink(sender));
}

/** Describes the fee that was paid. A failed transfer takes the whole balance if that is less, which only version 3 proves. */
export function describePaidFee({ transfer, result, paidFee }: TransactionView, sign = ''): string {
  return `fee ${result === 'failed' && paidFee === undefined && transfer.fee > 0n ? 'up to ' : ''}${sign}${formatAmount(result === 'skipped' ? 0n : (paidFee ?? transfer.fee))}`;
}

/** Returns the fee that `account` paid. */
function createFee(transaction: TransactionView, account: Address | undefined): Content {
  const { sender, transfer, result } = transaction;
  const payer = transfer.kind === 'sponsored' ? deriveAddress(transfer.sponsorKey) : sender;
  return payer !== account || transfer.fee === 0n || result === 'skipped' ? '' : createLine(createLabel(describePaidFee(transaction, '−')));
}

/** With `account`, each row states its direction. */
export function createTransferTable(transactions: TransactionView[], account?: Address): HTMLElement {
  if (transactions.length === 0) return createNote('No transfers.');
  const rows = transactions.map((transaction) => {
    const { id, sender, transfer, result, block } = transaction;
    const sign = account === undefined || result !== 'executed' || sender === transfer.recipient ? '' : sender === account ? '−' : '+';
    const amount = createLine(isThirdParty(transaction, account) ? '' : createLine(createElement('strong', '', sign + formatAmount(transfer.amount))), createFee(transaction, account), createResultBadge(transaction));
    return createRow(createLine(createTransferLink(id), createNote(formatTime(block.header))), createParties(transaction, account), amount, createLine(createMemo(transaction), createNote(describeKind(transaction)), createNote(describeFailure(transaction))));
  });
  const head = createElement('thead', '', createElement('tr', '', ...['Transfer', 'Direction', 'Amount', 'Memo'].map((heading) => createElement('th', '', heading))));
  return createElement('table', account === undefined ? 'transfers' : 'transfers live', head, createElement('tbody', '', ...rows));
}

export function createReceiptFields(receipt: VerifiedReceipt): HTMLElement {
  const { id, sender, transfer, reference, bucket, block } = receipt;
  const { number } = block.header;
  return createFields({
    ID: createHash(id),
    Result: createLine(createResultBadge(receipt), ' ', describeFailure(receipt)),
    ...(describeKind(receipt) && { Kind: describeKind(receipt) }),
    Time: formatTime(block.header),
    From: createFullAccountLink(sender),
    To: createFullAccountLink(transfer.recipient),
    Amount: `${formatAmount(transfer.amount)}, ${describePaidFee(receipt)}, nonce ${transfer.nonce}`,
    ...(transfer.kind === 'sponsored' && { 'Fee paid by': createAccountLink(deriveAddress(transfer.sponsorKey)) }),
    Memo: createMemo(receipt),
    ...(reference && { Reference: createHash(reference) }),
    'Final in': createLine('block ', createBlockLink(number), ', ', createLink(['bucket', number, bucket], '', `bucket ${bucket}`), ` (${describeSigners(getElement(block.buckets, bucket))})`),
  });
}
