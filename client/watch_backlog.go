package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

const defaultUpdateSize = 5000

// backlogPart is a range of a history that has been verified and dropped. Pages run from the newest transfer to the oldest, and only
// the last one proves them complete. So a watch reads a long backlog once to derive the state at the end of each part, and then part by part.
type backlogPart struct {
	endpoint *Endpoint
	// cursor leads to the page with the part's newest transfer.
	cursor string
	end    Checkpoint
}

// dropNewerBlocks makes a part of the receipts before the first block that begins on the last page, which has pageSize receipts
// and was requested with cursor. It keeps them if their end does not give the state before them.
func (r *statementReader) dropNewerBlocks(cursor string, pageSize int) {
	index := len(r.Receipts) - pageSize
	if r.partSize == 0 || index < r.partSize {
		return
	}
	for index < len(r.Receipts) && r.Receipts[index].Certificate.Header.Number == r.Receipts[index-1].Certificate.Header.Number {
		index++
	}
	if index == len(r.Receipts) {
		return
	}
	state, isExact := undoReceipts(r.end, r.Receipts[:index])
	if !isExact {
		r.partSize = 0
		return
	}
	header := &r.Receipts[index].Certificate.Header
	state.Number, state.TimestampMS = header.Number, header.TimestampMS
	r.parts = append(r.parts, backlogPart{cmp.Or(r.source, r.endpoint), r.cursor, r.end})
	r.Receipts, r.cursor, r.end = slices.Clone(r.Receipts[index:]), cursor, state
}

// undoReceipts returns the state before receipts, newest first. isExact is false if they cannot lead to state,
// or if a failed transfer may have burned less than its fee. An omitted credit leaves too high a balance, which no replay reaches.
func undoReceipts(state Checkpoint, receipts []*Receipt) (_ Checkpoint, isExact bool) {
	for _, receipt := range receipts {
		if receipt.Certificate.Header.Number > state.Number || !state.undoTransfer(&receipt.Proof) {
			return state, false
		}
	}
	return state, true
}

// undoTransfer sets the state before a transfer of any account. It returns false as undoReceipts does.
func (c *Checkpoint) undoTransfer(proof *protocol.TransactionProof) (isExact bool) {
	transfer, result := &proof.Transfer, proof.Result
	if result == protocol.ResultSkipped {
		return true
	}
	var credit, cost uint64
	if result == protocol.ResultExecuted && transfer.Recipient == c.Address {
		credit = transfer.Amount
	}
	if transfer.GetPayer().Address() == c.Address {
		if cost, isExact = getPaidFee(proof); !isExact && c.Balance == 0 && cost > 0 {
			return false
		}
		// A count of 0 after a sponsored transfer means that the account was empty.
		if transfer.Kind() == protocol.KindSponsored && c.SponsoredCount > 0 {
			c.SponsoredCount--
		}
	}
	if transfer.Sender.Address() == c.Address {
		if result == protocol.ResultExecuted {
			cost += transfer.Amount
		}
		if c.Nonce--; transfer.Nonce != c.Nonce {
			return false
		}
	}
	if c.Balance < credit || c.Balance-credit > math.MaxUint64-cost {
		return false
	}
	c.Balance += cost - credit
	return true
}

// readBacklogPart returns the transfers from start to the end of part.
func (w *accountWatch) readBacklogPart(ctx context.Context, start Checkpoint, part backlogPart) (*Statement, error) {
	reader := &statementReader{PaymentPage: &PaymentPage{NextCursor: part.cursor}, client: w.client, endpoint: part.endpoint, start: start, end: part.end}
	statement, err := reader.readStatement(ctx, 0)
	if err == nil && !statement.IsComplete {
		return nil, part.endpoint.wrapError(fmt.Errorf("%w: its transfers up to number %d have changed", ErrUnexplainedBalance, part.end.Number))
	}
	return statement, err
}
