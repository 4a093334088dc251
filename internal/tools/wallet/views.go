package wallet

import (
	"fmt"
	"io"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// PaymentView is the printed form of a payment in any state.
type PaymentView struct {
	IdempotencyKey string        `json:"idempotency_key"`
	ID             protocol.Hash `json:"id"`
	State          client.State  `json:"state"`
	Expiry         uint64        `json:"expiry,string"`
	// InclusionList is set if the transfer went through checkers.
	InclusionList *ListView `json:"inclusion_list,omitempty"`
	// ReceiptView is set for the states final and failed.
	*ReceiptView
}

// ListView is the printed form of a verified inclusion list.
type ListView struct {
	Anchor   uint64 `json:"anchor"`
	Deadline uint64 `json:"deadline"`
	// List is the encoded protocol.InclusionList.
	List []byte `json:"list"`
}

// NewPaymentView returns the view of payment. It is valid, without a receipt, even if the error is not nil.
func NewPaymentView(lightClient *client.Client, payment *client.Payment) (view *PaymentView, err error) {
	view = &PaymentView{IdempotencyKey: payment.IdempotencyKey, ID: payment.ID, State: payment.State, Expiry: payment.Transfer.Expiry}
	if list := payment.List; list != nil {
		view.InclusionList = &ListView{Anchor: list.Anchor, Deadline: list.Deadline(), List: protocol.Encode(list)}
	}
	if payment.Receipt == nil {
		return view, nil
	}
	chain, err := lightClient.LoadChain(payment.ChainID)
	if err == nil {
		view.ReceiptView, err = NewReceiptView(chain, payment.Receipt)
	}
	return view, err
}

// WriteText prints the payment for people.
func (v *PaymentView) WriteText(writer io.Writer) {
	if v.ReceiptView != nil {
		v.ReceiptView.WriteText(writer)
	} else {
		fmt.Fprintf(writer, "Payment: %s\n", v.State)
		writeField(writer, "transfer", "%s", v.ID)
		writeField(writer, "expiry", "block %d", v.Expiry)
	}
	if list := v.InclusionList; list != nil {
		writeField(writer, "inclusion list", "verified, anchor %d, deadline block %d", list.Anchor, list.Deadline)
	}
}

// BalanceView is the printed form of a verified account.
type BalanceView struct {
	Address   string    `json:"address"`
	Exists    bool      `json:"exists"`
	Balance   uint64    `json:"balance,string"`
	Nonce     uint64    `json:"nonce,string"`
	Number    uint64    `json:"number"`
	BlockTime time.Time `json:"block_time"`
	// IsStale is set if no endpoint proves a recent block.
	IsStale bool          `json:"stale"`
	Unit    protocol.Unit `json:"unit,omitzero"`
}

// NewBalanceView returns the view of account.
func NewBalanceView(account *client.Account, unit protocol.Unit, isStale bool) *BalanceView {
	header := &account.Certificate.Header
	return &BalanceView{account.Address.String(), account.Exists, account.Balance, account.Nonce, header.Number, convertTimestamp(header.TimestampMS), isStale, unit}
}

// WriteText prints the balance for people.
func (v *BalanceView) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "Verified balance: %s\n", v.Unit.FormatAmount(v.Balance))
	writeField(writer, "address", "%s", v.Address)
	if v.Exists {
		writeField(writer, "next nonce", "%d", v.Nonce)
	} else {
		writeField(writer, "account", "does not exist until it receives a transfer")
	}
	writeField(writer, "final block", "%d at %s", v.Number, v.BlockTime.Format(time.RFC3339))
	if v.IsStale {
		writeField(writer, "stale", "this block is %s old on this machine's clock, and later ones may exist", max(time.Since(v.BlockTime), 0).Round(time.Second))
	}
}

// HistoryView is the printed form of an account's verified transactions, newest first.
type HistoryView struct {
	Address      string            `json:"address"`
	Transactions []TransactionView `json:"transactions"`
	NextCursor   string            `json:"next_cursor,omitempty"`
	FirstNumber  uint64            `json:"first_number"`
	IsTruncated  bool              `json:"truncated"`
	// HasPredecessor is set on a successor chain.
	HasPredecessor bool `json:"has_predecessor,omitempty"`
	// IsStale is set if no endpoint has a recent block.
	IsStale bool          `json:"stale,omitempty"`
	Unit    protocol.Unit `json:"unit,omitzero"`
}

// NewHistoryView returns the view of page.
func NewHistoryView(address protocol.Address, unit protocol.Unit, page *client.PaymentPage) *HistoryView {
	view := &HistoryView{Address: address.String(), FirstNumber: page.FirstNumber, IsTruncated: page.IsTruncated(), Transactions: []TransactionView{}, NextCursor: page.NextCursor}
	view.HasPredecessor, view.IsStale, view.Unit = page.HasPredecessor, page.IsStale, unit
	for _, receipt := range page.Receipts {
		view.Transactions = append(view.Transactions, NewTransactionView(receipt))
	}
	return view
}

// WriteText prints one line for each transaction. Memos and the server's cursor are quoted.
func (v *HistoryView) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%d verified transactions of %s\n", len(v.Transactions), v.Address)
	for _, transaction := range v.Transactions {
		direction, other := "from", transaction.Sender
		if transaction.Sender == v.Address {
			direction, other = "to", transaction.Recipient
		} else if transaction.Recipient != v.Address {
			direction = "sponsored for"
		}
		fmt.Fprintf(writer, "%s  block %-7d %-8s %12s %-4s %s", transaction.BlockTime.Format(time.RFC3339), transaction.Number, transaction.Result, v.Unit.FormatAmount(transaction.Amount), direction, other)
		if transaction.Memo != "" {
			fmt.Fprintf(writer, "  %q", transaction.Memo)
		}
		fmt.Fprintln(writer)
	}
	if v.IsStale {
		fmt.Fprintln(writer, "No endpoint has a recent block, so newer transactions may exist.")
	}
	if v.NextCursor != "" {
		fmt.Fprintf(writer, "Older ones: --cursor %q\n", v.NextCursor)
	}
	if v.IsTruncated && v.FirstNumber > 1 {
		fmt.Fprintf(writer, "No endpoint covers the blocks before %d, so older transactions may exist.\n", v.FirstNumber)
	}
	if v.IsTruncated && v.HasPredecessor {
		fmt.Fprintln(writer, "This chain continues a predecessor. Transactions before its genesis are only in an archive of that chain.")
	}
}
