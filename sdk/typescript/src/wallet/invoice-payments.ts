// A merchant's view of an invoice.
import { decodeText, type Hex } from '../bytes.ts';
import { requireCondition } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import { canonicalizeText } from '../protocol/canonical-text.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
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

const formatRefundMemo = (id: Hex) => `refund of ${id}`;

/** A successor chain starts its numbers again, but its timestamps follow its predecessor's. */
const comparePositions = (left: VerifiedReceipt, right: VerifiedReceipt): number =>
  Number(left.block.header.timestampMs - right.block.header.timestampMs) || Number(left.block.header.number - right.block.header.number) || left.bucket - right.bucket || left.index - right.index;

/** Indexes verified receipts, so that matching an invoice takes a time independent of their count. */
export class InvoiceLedger {
  /** By recipient and canonical memo, and then by ID. */
  private readonly receipts = new Map<string, Map<Hex, VerifiedReceipt>>();

  /** Takes receipts in any order, and ignores repeats and those that moved no money to another account. */
  constructor(receipts: readonly VerifiedReceipt[]) {
    for (const receipt of receipts) {
      if (receipt.result !== 'executed' || receipt.sender === receipt.transfer.recipient) continue;
      const key = receipt.transfer.recipient + canonicalizeText(decodeText(receipt.memo) ?? '');
      this.receipts.set(key, (this.receipts.get(key) ?? new Map<Hex, VerifiedReceipt>()).set(receipt.id, receipt));
    }
  }

  /**
   * Returns the payments of `invoice`, oldest first. With every receipt of its recipient since it was made, as in a statement,
   * the outcomes are final. With fewer, a duplicate can appear as `paid`, but the transfer that paid never appears as anything else.
   * A transfer before its `startMs` is no payment, and is not due back: it may have paid something else.
   */
  matchPayments(invoice: Invoice): InvoicePayment[] {
    const { recipient, amount, reference, expiryMs, startMs = 0 } = normalizeInvoice(invoice);
    let paidCount = 0;
    const getOutcome = ({ transfer, block }: VerifiedReceipt): InvoicePayment['outcome'] => {
      if (transfer.amount !== amount) return 'wrong_amount';
      if (block.header.timestampMs >= expiryMs) return 'late';
      return paidCount++ === 0 ? 'paid' : 'duplicate';
    };
    return this.listReceipts(recipient, reference).filter(({ block }) => block.header.timestampMs >= startMs).sort(comparePositions).map((receipt) => ({
      receipt,
      outcome: getOutcome(receipt),
      refund: this.listReceipts(receipt.sender, formatRefundMemo(receipt.id)).find(({ sender, transfer }) => sender === recipient && transfer.amount === receipt.transfer.amount),
    }));
  }

  private listReceipts(recipient: Address, memo: string): VerifiedReceipt[] {
    return [...(this.receipts.get(recipient + memo)?.values() ?? [])];
  }
}

/** Returns the request with which the recipient of an executed transfer pays its amount back, once on all its devices. */
export function buildRefundRequest({ id, result, sender, transfer }: VerifiedReceipt): PaymentRequest {
  requireCondition(result === 'executed', 'invalid_argument', `transfer ${id} is ${result}, so it moved no money to refund`);
  return { idempotencyKey: `refund/${id}`, recipient: sender, amount: transfer.amount, memo: formatRefundMemo(id) };
}
