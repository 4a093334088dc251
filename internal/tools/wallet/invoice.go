package wallet

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// InvoiceView is the printed form of a payment request.
type InvoiceView struct {
	URI       string        `json:"uri"`
	ChainID   protocol.Hash `json:"chain_id"`
	Recipient string        `json:"recipient"`
	Amount    uint64        `json:"amount,string"`
	Unit      protocol.Unit `json:"unit,omitzero"`
	Reference string        `json:"reference"`
	Expiry    time.Time     `json:"expiry"`
	Start     time.Time     `json:"start,omitzero"`
}

// NewInvoiceView returns the view of invoice, or the error of an invalid one.
func NewInvoiceView(invoice *client.Invoice, unit protocol.Unit) (*InvoiceView, error) {
	uri, err := invoice.EncodeURI()
	return &InvoiceView{uri, invoice.ChainID, invoice.Recipient.String(), invoice.Amount, unit, invoice.Reference, invoice.Expiry.Truncate(time.Second).UTC(), invoice.Start}, err
}

// WriteText prints the terms for people.
func (v *InvoiceView) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "Payment request %s\n", v.Reference)
	writeField(writer, "amount", "%s", formatWithCount(v.Unit, v.Amount))
	writeField(writer, "to", "%s", v.Recipient)
	writeField(writer, "expiry", "%s", v.Expiry.Format(time.RFC3339))
}

// InvoiceStatusView is the printed form of a payment request with the transfers that name it.
type InvoiceStatusView struct {
	*InvoiceView
	// State is "open", "expired", "paid" or "refunded".
	State string `json:"state"`
	// Number is the last block that the view covers.
	Number   uint64               `json:"number"`
	Payments []InvoicePaymentView `json:"payments"`
}

// InvoicePaymentView is the printed form of a client.InvoicePayment.
type InvoicePaymentView struct {
	TransactionView
	Outcome client.InvoiceOutcome `json:"outcome"`
	Refund  *TransactionView      `json:"refund,omitempty"`
}

// NewInvoiceStatusView returns the view of the payments up to end.
func NewInvoiceStatusView(invoice *InvoiceView, payments []client.InvoicePayment, end client.Checkpoint) *InvoiceStatusView {
	view := &InvoiceStatusView{InvoiceView: invoice, Number: end.Number, Payments: []InvoicePaymentView{}}
	switch index := slices.IndexFunc(payments, func(payment client.InvoicePayment) bool { return payment.Outcome == client.OutcomePaid }); {
	case index >= 0 && payments[index].Refund != nil:
		view.State = "refunded"
	case index >= 0:
		view.State = "paid"
	case convertTimestamp(end.TimestampMS).Before(invoice.Expiry):
		view.State = "open"
	default:
		view.State = "expired"
	}
	for _, payment := range payments {
		element := InvoicePaymentView{TransactionView: NewTransactionView(payment.Receipt), Outcome: payment.Outcome}
		if payment.Refund != nil {
			element.Refund = new(NewTransactionView(payment.Refund))
		}
		view.Payments = append(view.Payments, element)
	}
	return view
}

// WriteText prints the terms, and one line for each payment.
func (v *InvoiceStatusView) WriteText(writer io.Writer) {
	v.InvoiceView.WriteText(writer)
	writeField(writer, "state", "%s, at block %d", v.State, v.Number)
	for _, payment := range v.Payments {
		var refund string
		if payment.Refund != nil {
			refund = fmt.Sprintf("; %s refunded in block %d", v.Unit.FormatAmount(payment.Refund.Amount), payment.Refund.Number)
		}
		writeField(writer, string(payment.Outcome), "%s from %s in block %d%s", v.Unit.FormatAmount(payment.Amount), payment.Sender, payment.Number, refund)
	}
}
