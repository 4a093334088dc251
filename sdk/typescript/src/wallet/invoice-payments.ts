// A merchant's view of an invoice.
import { encodeText, type Hex } from '../bytes.ts';
import { requireCondition } from '../errors.ts';
import { areMemosEqual } from '../protocol/canonical-text.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { deriveReference } from '../protocol/reference.ts';
import { normalizeInvoice, type Invoice } from './invoice.ts';
import type { PaymentRequest } from './request.ts';

/** An executed transfer from another account to an invoice's recipient, with its reference as the memo. */
export interface InvoicePayment {
  readonly receipt: VerifiedReceipt;
  /** `paid` is the first transfer with the invoice's amount in a block before its expiry. The money of the others has arrived too, and is due back. */
  readonly outcome: 'paid' | 'duplicate' | 'wrong_amount' | 'late';
  /** The executed transfer of `buildRefundRequest`, if the receipts include it. */
  readonly refund: VerifiedReceipt | undefined;
}

const formatRefundKey = (id: Hex) => `refund/${id}`;

/** A successor chain starts its numbers again, but its timestamps follow its predecessor's. */
const comparePositions = (left: VerifiedReceipt, right: VerifiedReceipt): number =>
  Number(left.block.header.timestampMs - right.block.header.timestampMs) || Number(left.block.header.number - right.block.header.number) || left.bucket - right.bucket || left.index - right.index;

/**
 * Returns the payments of `invoice` among `receipts`, oldest first. With every receipt of the recipient since the invoice was made, as in a
 * statement, the outcomes are final. With fewer, a duplicate can appear as `paid`, but the transfer that paid never appears as anything else.
 */
export function matchInvoicePayments(invoice: Invoice, receipts: readonly VerifiedReceipt[]): InvoicePayment[] {
  const { recipient, amount, reference, expiryMs } = normalizeInvoice(invoice);
  const executed = [...new Map(receipts.filter(({ result }) => result === 'executed').map((receipt) => [receipt.id, receipt])).values()];
  const outgoing = new Map(executed.filter(({ sender }) => sender === recipient).map((receipt) => [receipt.reference, receipt]));
  const [sample] = outgoing.values();
  const matches = executed.filter(({ sender, transfer, memo }) => sender !== recipient && transfer.recipient === recipient && areMemosEqual(memo, encodeText(reference)));
  let paidCount = 0;
  const getOutcome = ({ transfer, block }: VerifiedReceipt): InvoicePayment['outcome'] => {
    if (transfer.amount !== amount) return 'wrong_amount';
    if (block.header.timestampMs >= expiryMs) return 'late';
    return paidCount++ === 0 ? 'paid' : 'duplicate';
  };
  return matches.sort(comparePositions).map((receipt) => ({ receipt, outcome: getOutcome(receipt), refund: sample && outgoing.get(deriveReference(sample.transfer.senderKey, formatRefundKey(receipt.id))) }));
}

/** Returns the request with which the recipient of an executed transfer pays its amount back, once on all its devices. */
export function buildRefundRequest({ id, result, sender, transfer }: VerifiedReceipt): PaymentRequest {
  requireCondition(result === 'executed', 'invalid_argument', `transfer ${id} is ${result}, so it moved no money to refund`);
  return { idempotencyKey: formatRefundKey(id), recipient: sender, amount: transfer.amount, memo: `refund of ${id}` };
}
