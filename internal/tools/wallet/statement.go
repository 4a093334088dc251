package wallet

import (
	"encoding/csv"
	"fmt"
	"io"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
	"github.com/sitarapay/bucketchain/protocol"
)

// EntryView is the printed form of a transfer as one account sees it.
type EntryView struct {
	// Direction is in, out, self, or fee if the account is only the sponsor. Counterparty is then the sender.
	Direction    string `json:"direction"`
	Counterparty string `json:"counterparty"`
	Credit       uint64 `json:"credit,string"`
	Debit        uint64 `json:"debit,string"`
	PaidFee      uint64 `json:"paid_fee,string"`
	Balance      uint64 `json:"balance,string"`
	TransactionView
}

// NewEntryView returns the view of an entry of the account at address.
func NewEntryView(address protocol.Address, entry client.StatementEntry) EntryView {
	transaction := NewTransactionView(entry.Receipt)
	view := EntryView{"in", transaction.Sender, entry.Credit, entry.Debit, entry.PaidFee, entry.Balance, transaction}
	if transfer := &entry.Proof.Transfer; transfer.Recipient != address && transfer.Sender.Address() != address {
		view.Direction = "fee"
	} else if transaction.Sender == transaction.Recipient {
		view.Direction = "self"
	} else if entry.Proof.Transfer.Recipient != address {
		view.Direction, view.Counterparty = "out", transaction.Recipient
	}
	return view
}

// WriteText prints one line, with the amounts in unit. The memo is quoted.
func (v *EntryView) WriteText(writer io.Writer, unit protocol.Unit) {
	fmt.Fprintf(writer, "%s  block %-7d %-8s %-4s %12s  %s  fee %s  balance %s  transfer %s  %q\n",
		v.BlockTime.Format(time.RFC3339), v.Number, v.Result, v.Direction, unit.FormatAmount(v.Amount), v.Counterparty, unit.FormatAmount(v.PaidFee), unit.FormatAmount(v.Balance), v.ID, v.Memo)
}

// StatementView is the printed form of a statement.
type StatementView struct {
	Address    string `json:"address"`
	IsComplete bool   `json:"complete"`
	// FirstServedNumber is that of client.Statement.
	FirstServedNumber uint64 `json:"first_served_number,omitempty"`
	// From and To are the bounds as the user gave them.
	From string `json:"from,omitempty"`
	To   string `json:"to,omitempty"`
	// LastNumber and LastTime are of the latest block, after which the range may have more transfers.
	LastNumber     uint64        `json:"last_number"`
	LastTime       time.Time     `json:"last_time"`
	OpeningBalance uint64        `json:"opening_balance,string"`
	ClosingBalance uint64        `json:"closing_balance,string"`
	Transactions   []EntryView   `json:"transactions"`
	Unit           protocol.Unit `json:"unit,omitzero"`
}

// NewStatementView returns the view of statement.
func NewStatementView(statement *client.Statement, unit protocol.Unit, from, to string) *StatementView {
	end := statement.End
	view := &StatementView{end.Address.String(), statement.IsComplete, statement.FirstServedNumber, from, to, end.Number, convertTimestamp(end.TimestampMS), statement.OpeningBalance, statement.ClosingBalance, []EntryView{}, unit}
	for _, entry := range statement.Entries {
		view.Transactions = append(view.Transactions, NewEntryView(end.Address, entry))
	}
	return view
}

// WriteText prints the statement for people.
func (v *StatementView) WriteText(writer io.Writer) {
	for _, entry := range v.Transactions {
		entry.WriteText(writer, v.Unit)
	}
	v.WriteSummary(writer)
}

// WriteSummary prints everything but the transfers.
func (v *StatementView) WriteSummary(writer io.Writer) {
	fmt.Fprintf(writer, "%d verified transfers of %s\n", len(v.Transactions), v.Address)
	writeField(writer, "opening balance", "%s", v.Unit.FormatAmount(v.OpeningBalance))
	writeField(writer, "closing balance", "%s", v.Unit.FormatAmount(v.ClosingBalance))
	if v.IsComplete {
		writeField(writer, "proved complete", "as of block %d at %s", v.LastNumber, v.LastTime.Format(time.RFC3339))
	}
	if v.FirstServedNumber > 0 {
		fmt.Fprintf(writer, "No endpoint covers the blocks before %d, so their failed transfers from other accounts, which moved no money, are not listed.\n", v.FirstServedNumber)
	}
}

// WriteCSV prints a header and one row for each transfer.
func (v *StatementView) WriteCSV(writer io.Writer) error {
	rows := [][]string{{"time", "number", "id", "result", "direction", "counterparty", "amount", "credit", "debit", "paid_fee", "balance", "memo"}}
	for _, entry := range v.Transactions {
		rows = append(rows, []string{
			entry.BlockTime.Format("2006-01-02T15:04:05.000Z"), fmt.Sprint(entry.Number), entry.ID.String(), entry.Result, entry.Direction, entry.Counterparty,
			fmt.Sprint(entry.Amount), fmt.Sprint(entry.Credit), fmt.Sprint(entry.Debit), fmt.Sprint(entry.PaidFee), fmt.Sprint(entry.Balance), csvtable.EscapeText(entry.Memo),
		})
	}
	return csv.NewWriter(writer).WriteAll(rows)
}
