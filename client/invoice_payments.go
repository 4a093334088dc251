package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// InvoiceOutcome is what one transfer with an invoice's reference did for that invoice.
type InvoiceOutcome string

// Only the first outcome pays the invoice. The money of the others has arrived too, and is due back.
const (
	// OutcomePaid is that of the first transfer with the invoice's amount in a block before its expiry.
	OutcomePaid        InvoiceOutcome = "paid"
	OutcomeDuplicate   InvoiceOutcome = "duplicate"
	OutcomeWrongAmount InvoiceOutcome = "wrong_amount"
	OutcomeLate        InvoiceOutcome = "late"
)

// InvoicePayment is an executed transfer from another account to an invoice's recipient, with its reference as the memo.
type InvoicePayment struct {
	Receipt *Receipt
	Outcome InvoiceOutcome
	// Refund is the executed transfer of BuildRefundRequest, if the receipts include it.
	Refund *Receipt
}

// InvoiceLedger indexes verified receipts, so that matching an invoice takes a time independent of their count.
type InvoiceLedger struct {
	receipts map[ledgerKey][]*Receipt
}

type ledgerKey struct {
	recipient protocol.Address
	memo      string
}

// NewInvoiceLedger takes receipts in any order, and ignores repeats and those that moved no money to another account.
func NewInvoiceLedger(receipts []*Receipt) *InvoiceLedger {
	ledger := &InvoiceLedger{map[ledgerKey][]*Receipt{}}
	for _, receipt := range receipts {
		if transfer := &receipt.Proof.Transfer; receipt.Proof.Result == protocol.ResultExecuted && transfer.Sender.Address() != transfer.Recipient {
			key := ledgerKey{transfer.Recipient, getMemoText(transfer)}
			ledger.receipts[key] = append(ledger.receipts[key], receipt)
		}
	}
	return ledger
}

// MatchPayments returns the payments of invoice, oldest first. A transfer before its Start is none, and is not due back: it may have paid something else.
// With every receipt of its recipient since it was made, as in a statement, the outcomes are final.
// With fewer, a duplicate can appear as OutcomePaid, but the transfer that paid never appears as anything else.
func (l *InvoiceLedger) MatchPayments(invoice *Invoice) (payments []InvoicePayment) {
	for _, receipt := range l.receipts[ledgerKey{invoice.Recipient, invoice.Reference}] {
		if !receipt.precedesTime(invoice.Start) {
			payments = append(payments, InvoicePayment{Receipt: receipt, Refund: l.findRefund(receipt)})
		}
	}
	// A successor chain starts its numbers again, but its timestamps follow its predecessor's.
	slices.SortFunc(payments, func(first, second InvoicePayment) int {
		a, b := first.Receipt, second.Receipt
		return cmp.Or(cmp.Compare(a.Certificate.Header.TimestampMS, b.Certificate.Header.TimestampMS), cmp.Compare(a.Certificate.Header.Number, b.Certificate.Header.Number),
			cmp.Compare(a.Proof.Bucket, b.Proof.Bucket), cmp.Compare(a.Proof.Index, b.Proof.Index))
	})
	payments = slices.CompactFunc(payments, func(a, b InvoicePayment) bool { return a.Receipt.ID == b.Receipt.ID })
	next := OutcomePaid
	for index := range payments {
		switch payment := &payments[index]; {
		case payment.Receipt.Proof.Transfer.Amount != invoice.Amount:
			payment.Outcome = OutcomeWrongAmount
		case !payment.Receipt.precedesTime(invoice.Expiry.Truncate(time.Second)):
			payment.Outcome = OutcomeLate
		default:
			payment.Outcome, next = next, OutcomeDuplicate
		}
	}
	return payments
}

// precedesTime compares the timestamp of the receipt's block with limit, in whole milliseconds.
func (r *Receipt) precedesTime(limit time.Time) bool {
	return r.Certificate.Header.TimestampMS < uint64(max(limit.UnixMilli(), 0))
}

// checkTime fails unless the executed transfer of payment was in time for the request.
func (r *PaymentRequest) checkTime(payment *Payment) error {
	switch receipt := payment.Receipt; {
	case receipt == nil:
	case receipt.precedesTime(r.Start):
		return fmt.Errorf("%w: transfer %s precedes the payment request, whose reference was used before", ErrKeyReused, payment.ID)
	case !r.Deadline.IsZero() && !receipt.precedesTime(r.Deadline):
		return fmt.Errorf("%w: transfer %s does not pay it, and its recipient owes a refund", ErrPaidLate, payment.ID)
	}
	return nil
}

// CanonicalizeMemo returns the form in which an InvoiceLedger compares a memo, without its reference, with Invoice.Reference.
func CanonicalizeMemo(memo string) string { return foldText(memo) }

func (l *InvoiceLedger) findRefund(payment *Receipt) *Receipt {
	request, _ := BuildRefundRequest(payment)
	for _, receipt := range l.receipts[ledgerKey{request.Recipient, request.Memo}] {
		if transfer := &receipt.Proof.Transfer; transfer.Sender.Address() == payment.Proof.Transfer.Recipient && transfer.Amount == request.Amount {
			return receipt
		}
	}
	return nil
}

// BuildRefundRequest returns the request with which the recipient of an executed transfer pays its amount back to its
// sender. Its idempotency key derives from the transfer's ID, so a transfer is refunded once, on any device.
func BuildRefundRequest(payment *Receipt) (PaymentRequest, error) {
	if payment.Proof.Result != protocol.ResultExecuted {
		return PaymentRequest{}, fmt.Errorf("transfer %s is %s, so it moved no money to refund", payment.ID, payment.Proof.Result)
	}
	transfer := &payment.Proof.Transfer
	return PaymentRequest{IdempotencyKey: "refund/" + payment.ID.String(), Recipient: transfer.Sender.Address(), Amount: transfer.Amount, Memo: "refund of " + payment.ID.String()}, nil
}

// CheckReceipt returns nil if receipt proves a payment with the invoice's terms between its start and its expiry.
// One receipt cannot show that another payer was first.
func (i *Invoice) CheckReceipt(receipt *Receipt) error {
	if err := (&Expectation{Recipient: i.Recipient, Amount: i.Amount, Memo: &i.Reference}).Check(receipt); err != nil {
		return err
	}
	if receipt.precedesTime(i.Start) {
		return fmt.Errorf("%w: it precedes the payment request", ErrUnexpectedPayment)
	}
	if payments := NewInvoiceLedger([]*Receipt{receipt}).MatchPayments(i); len(payments) == 0 {
		return fmt.Errorf("%w: its sender is the recipient", ErrUnexpectedPayment)
	} else if payments[0].Outcome != OutcomePaid {
		return fmt.Errorf("%w: it is %s", ErrUnexpectedPayment, payments[0].Outcome)
	}
	return nil
}
