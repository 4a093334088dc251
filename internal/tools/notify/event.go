package notify

import (
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// Event is the body of a webhook.
type Event struct {
	Type string `json:"type"`
	// Timestamp is the block's.
	Timestamp time.Time `json:"timestamp"`
	Data      Payment   `json:"data"`
}

// Payment is an executed transfer from another account.
type Payment struct {
	ID      protocol.Hash `json:"id"`
	ChainID protocol.Hash `json:"chain_id"`
	Number  uint64        `json:"number"`
	// Index orders the transfers of one block.
	Index     int    `json:"index"`
	Sender    string `json:"sender"`
	Recipient string `json:"recipient"`
	Amount    uint64 `json:"amount,string"`
	// Memo has U+FFFD for bytes that are not UTF-8, and for U+0000, which many databases refuse.
	Memo string `json:"memo"`
	// CanonicalMemo is the form of Memo that a payment request's reference is compared with.
	CanonicalMemo string              `json:"canonical_memo"`
	Reference     *protocol.Reference `json:"reference,omitempty"`
}

// listEvents returns the block's payments whose recipient isSelected accepts.
func listEvents(block *client.FinalBlock, isSelected func(protocol.Address) bool) (events []*Event) {
	for index := range block.Transfers {
		transfer := &block.Transfers[index]
		if block.Results[index] == protocol.ResultExecuted && isSelected(transfer.Recipient) && transfer.Sender.Address() != transfer.Recipient {
			events = append(events, newEvent(block, index))
		}
	}
	return events
}

func newEvent(block *client.FinalBlock, index int) *Event {
	transfer, header := &block.Transfers[index], &block.Header
	memo, reference := protocol.SplitMemo(transfer.Memo)
	memo = strings.ReplaceAll(memo, "\x00", "\ufffd")
	return &Event{Type: "payment.received", Timestamp: time.UnixMilli(int64(header.TimestampMS)).UTC(), Data: Payment{
		ID: block.IDs[index], ChainID: header.ChainID, Number: header.Number, Index: index, Sender: transfer.Sender.Address().String(), Recipient: transfer.Recipient.String(),
		Amount: transfer.Amount, Memo: memo, CanonicalMemo: client.CanonicalizeMemo(memo), Reference: reference,
	}}
}
