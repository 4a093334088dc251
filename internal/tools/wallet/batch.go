package wallet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
	"github.com/sitarapay/bucketchain/protocol"
)

// A memo is public and final, so a column with a similar name is neither sent nor silently ignored.
var batchColumns = []csvtable.Column{
	{Name: "id"},
	{Name: "recipient", Kind: csvtable.Address},
	{Name: "amount", Kind: csvtable.Number},
	{Name: "memo", IsOptional: true, Synonyms: regexp.MustCompile(`(^|[^a-z])(memo|note|message|comment|description|remark|reference|purpose|narration)s?($|[^a-z])`)},
}

// ReadBatchFile returns a copy of template for each row of a CSV file with the columns id, recipient, amount and,
// optionally, memo. getUnit is that of csvtable.Row.ParseAmount.
func ReadBatchFile(path string, template client.PaymentRequest, getUnit func() (protocol.Unit, error)) (requests []client.PaymentRequest, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	err = csvtable.Read(file, batchColumns, func(row *csvtable.Row) (err error) {
		request := template
		request.IdempotencyKey, request.Memo = row.GetText("id"), row.GetText("memo")
		// In another encoding, the same ID would be a new payment.
		if !utf8.ValidString(request.IdempotencyKey + " " + request.Memo) {
			return row.NewError("id", "or its memo is not UTF-8; save the file as UTF-8 CSV")
		}
		if HasControlCharacter(request.IdempotencyKey) {
			return row.NewError("id", "has a control character; remove it")
		}
		if request.Recipient, err = protocol.ParseChecksummedAddress(row.GetText("recipient")); err != nil {
			return fmt.Errorf("%w: %w", row.NewError("recipient", "is not accepted as an address"), err)
		}
		request.Amount, err = row.ParseAmount("amount", getUnit)
		requests = append(requests, request)
		return err
	})
	if err == nil && len(requests) == 0 {
		err = errors.New("the file has no payment")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return requests, nil
}

// HasControlCharacter reports whether a client would take id for binary data, and so for another order than the one that it looks like.
func HasControlCharacter(id string) bool {
	return strings.ContainsFunc(id, func(character rune) bool { return unicode.IsControl(character) && !unicode.IsSpace(character) })
}

// BatchView is the printed form of a batch's payments, without their receipts.
type BatchView struct {
	RowCount   int `json:"row_count"`
	FinalCount int `json:"final_count"`
	// Payments lacks the rows that were not started.
	Payments []BatchPaymentView `json:"payments"`
}

// BatchPaymentView is one payment of a BatchView.
type BatchPaymentView struct {
	IdempotencyKey string        `json:"idempotency_key"`
	ID             protocol.Hash `json:"id"`
	State          client.State  `json:"state"`
	Number         uint64        `json:"number,omitempty"`
}

// NewBatchView returns the view of the started payments of a batch of rowCount.
func NewBatchView(rowCount int, payments []client.Payment) *BatchView {
	view := &BatchView{RowCount: rowCount}
	for _, payment := range payments {
		if payment.State == "" {
			continue
		}
		row := BatchPaymentView{IdempotencyKey: payment.IdempotencyKey, ID: payment.ID, State: payment.State}
		if payment.Receipt != nil {
			row.Number = payment.Receipt.Certificate.Header.Number
		}
		if view.Payments = append(view.Payments, row); payment.State == client.StateFinal {
			view.FinalCount++
		}
	}
	return view
}

// WriteText prints the totals, and one line for each payment that is not final.
func (v *BatchView) WriteText(writer io.Writer) {
	for _, payment := range v.Payments {
		if payment.State != client.StateFinal {
			fmt.Fprintf(writer, "%-10s %s  %q\n", payment.State, payment.ID, payment.IdempotencyKey)
		}
	}
	fmt.Fprintf(writer, "%d of %d payments executed with a verified receipt\n", v.FinalCount, v.RowCount)
}
