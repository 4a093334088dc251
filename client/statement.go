package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// ErrUnexplainedBalance is wrapped by the error for verified transfers that do not lead from a checkpoint to the proved
// state: the endpoint has pruned or omitted some, or no endpoint proves the account's state at the genesis.
var ErrUnexplainedBalance = errors.New("the transfers do not explain the account")

// ErrRangeOnPredecessor is wrapped by the error for a range that starts before a successor genesis, whose chain proves no earlier transfer.
var ErrRangeOnPredecessor = errors.New("the range starts on a predecessor chain")

// Statement holds an account's executed and failed transfers in a range, oldest first.
type Statement struct {
	// Start and End are the two states that prove the entries complete. They enclose the range.
	Start, End                     Checkpoint
	OpeningBalance, ClosingBalance uint64
	Entries                        []StatementEntry
	// IsComplete is false with IsRangeOpen or HasGap, and if a failed transfer before version 3, in or after the range, burned a balance below its fee.
	// That can hide earlier credits which total less than that fee, so a watch reads the whole blocks up to such a transfer.
	IsComplete bool
	// FirstServedNumber is 0 unless no answering endpoint has all blocks after Start. The proofs still show that no transfer which
	// changed the account is missing, but Entries lack the failed transfers from other accounts in the blocks below this number.
	FirstServedNumber uint64
	// IsRangeOpen reports that a block after End may still fall within ToTime or ToNumber.
	IsRangeOpen bool
	// HasGap reports that WatchOptions.AllowGap has passed transfers of a predecessor. Start is then the state at this chain's genesis.
	HasGap bool
	// HasMore reports that the watch knows of final transfers after End, which its next updates hold.
	HasMore bool
	// backlog holds the ranges of those transfers, newest first.
	backlog []backlogPart
}

// StatementEntry is a transfer with its effect on the account.
type StatementEntry struct {
	*Receipt
	// Credit and Debit are the amounts that moved, and PaidFee is what the account paid as the sender or the sponsor.
	// A transfer to itself has all three.
	Credit, Debit, PaidFee uint64
	// Balance is the balance after the transfer.
	Balance uint64
	// isFeeUnderpaid marks a failed transfer that burned less than its fee.
	isFeeUnderpaid bool
}

// ListIncoming returns the executed transfers from other accounts.
func (s *Statement) ListIncoming() []StatementEntry {
	return slices.DeleteFunc(slices.Clone(s.Entries), func(entry StatementEntry) bool { return entry.Credit <= entry.Debit })
}

// replayReceipts applies an account's distinct receipts, newest first, to start. The nonces enumerate the outgoing transfers,
// the sponsored ones are counted, and every amount is at least 1, so an omitted transfer leaves a difference from end.
func replayReceipts(start, end Checkpoint, receipts []*Receipt) (*Statement, error) {
	statement, err := applyReceipts(start, end, receipts)
	if err == nil && statement.End.SponsoredCount != end.SponsoredCount {
		return nil, fmt.Errorf("%w: those after number %d give a count of %d sponsored transfers, expected %d",
			ErrUnexplainedBalance, start.Number, statement.End.SponsoredCount, end.SponsoredCount)
	} else if err == nil && !statement.End.hasStateOf(end) {
		return nil, fmt.Errorf("%w: those after number %d give balance %d and nonce %d, expected %d and %d",
			ErrUnexplainedBalance, start.Number, statement.End.Balance, statement.End.Nonce, end.Balance, end.Nonce)
	}
	return statement, err
}

// getPaidFee returns what the payer paid for a transfer that was not skipped. For a failed one before protocol version 3,
// that is only an upper bound.
func getPaidFee(proof *protocol.TransactionProof) (_ uint64, isExact bool) {
	if proof.HasPaidFee {
		return proof.PaidFee, true
	}
	return proof.Transfer.Fee, proof.Result == protocol.ResultExecuted
}

// applyReceipts returns the statement of receipts, newest first, whose End is end with the resulting state.
func applyReceipts(start, end Checkpoint, receipts []*Receipt) (*Statement, error) {
	statement := &Statement{Start: start, End: end, OpeningBalance: start.Balance, IsComplete: true}
	balance, nonce, sponsoredCount := start.Balance, start.Nonce, start.SponsoredCount
	for _, receipt := range slices.Backward(receipts) {
		entry, transfer, amount := StatementEntry{Receipt: receipt}, &receipt.Proof.Transfer, uint64(0)
		switch number := receipt.Certificate.Header.Number; {
		case number <= start.Number || number > end.Number:
			return nil, fmt.Errorf("%w: transfer %s is of number %d, expected %d to %d", protocol.ErrInvalid, receipt.ID, number, start.Number+1, end.Number)
		case receipt.Proof.Result == protocol.ResultSkipped:
			continue
		case receipt.Proof.Result == protocol.ResultExecuted:
			amount = transfer.Amount
		}
		isSender, isPayer := transfer.Sender.Address() == start.Address, transfer.GetPayer().Address() == start.Address
		if isSender {
			entry.Debit = amount
		} else if isPayer && (trie.Account{Balance: balance, Nonce: nonce, SponsoredCount: sponsoredCount}).CountsSponsorship(transfer.Fee) {
			sponsoredCount++
		} else if isPayer && transfer.Recipient != start.Address && receipt.Proof.Result == protocol.ResultFailed && receipt.Proof.PaidFee == 0 {
			continue // No proof shows a transfer whose sponsor was an empty account, so no statement of that account has it.
		}
		if isPayer {
			var isExact bool
			if entry.PaidFee, isExact = getPaidFee(&receipt.Proof); !isExact {
				entry.PaidFee, entry.isFeeUnderpaid = min(transfer.Fee, balance), balance < transfer.Fee
			}
		}
		// A proved fee below the transfer's took the whole balance.
		if isSender && transfer.Nonce != nonce || balance < entry.Debit+entry.PaidFee || isPayer && entry.PaidFee != min(transfer.Fee, balance) {
			return nil, fmt.Errorf("%w: transfer %s cannot follow balance %d and nonce %d", ErrUnexplainedBalance, receipt.ID, balance, nonce)
		}
		if isSender {
			nonce++
		}
		if transfer.Recipient == start.Address {
			entry.Credit = amount
		}
		balance += entry.Credit - entry.Debit - entry.PaidFee
		entry.Balance = balance
		statement.Entries, statement.IsComplete = append(statement.Entries, entry), statement.IsComplete && !entry.isFeeUnderpaid
	}
	statement.End.Balance, statement.End.Nonce, statement.End.SponsoredCount, statement.ClosingBalance = balance, nonce, sponsoredCount, balance
	return statement, nil
}

// StatementOptions select a range of blocks. A zero field sets no bound.
type StatementOptions struct {
	// FromTime is inclusive and ToTime is exclusive. Both are compared with block timestamps.
	FromTime, ToTime time.Time
	// FromNumber and ToNumber are inclusive.
	FromNumber, ToNumber uint64
	// Start adds a checkpoint to the stored ones.
	Start *Checkpoint
}

func (o *StatementOptions) isBeforeRange(number, timestampMS uint64) bool {
	return number < o.FromNumber || time.UnixMilli(int64(timestampMS)).Before(o.FromTime)
}

func (o *StatementOptions) isAfterRange(number, timestampMS uint64) bool {
	return o.ToNumber != 0 && number > o.ToNumber || !o.ToTime.IsZero() && !time.UnixMilli(int64(timestampMS)).Before(o.ToTime)
}

// isOpenAfter reports whether the range has an upper bound that a block after end can still meet.
func (o *StatementOptions) isOpenAfter(end Checkpoint) bool {
	return (o.ToNumber != 0 || !o.ToTime.IsZero()) && !o.isAfterRange(end.Number+1, end.TimestampMS)
}

// GetStatement returns the account's transfers in a range, proved complete. The proof reads every transfer up to the latest
// block, from the last checkpoint before the range or else from the genesis. Each call stores a checkpoint, even if it fails.
// As for GetAccount, a statement whose End is not recent comes with an error that wraps ErrHalted or ErrOldTimestamp,
// unless the range has ended.
// If ToTime has passed on the local clock, the call waits up to Config.HaltTimeout for the block that ends the range.
func (c *Client) GetStatement(ctx context.Context, address protocol.Address, options StatementOptions) (*Statement, error) {
	var account *Account
	var haltError error
	if options.ToNumber != 0 || !options.ToTime.IsZero() {
		account, _ = c.requestAccount(ctx, address)
	}
	// A range that has ended needs no recent block, which the archive of a stopped chain never has.
	if account == nil || options.isOpenAfter(account.GetCheckpoint()) {
		account, haltError = c.GetAccount(ctx, address)
	}
	polls, deadline := backoff{c.getBlockInterval() / 2, c.clock.getHaltTimeout() / 10}, time.Now().Add(c.clock.getHaltTimeout())
	for haltError == nil && options.isOpenAfter(account.GetCheckpoint()) && !options.ToTime.IsZero() && options.ToTime.Before(time.Now()) && time.Now().Before(deadline) {
		polls.sleep(ctx, nil)
		account, haltError = c.GetAccount(ctx, address)
	}
	if account == nil {
		return nil, haltError
	}
	checkpoints, err := c.checkpoints.saveCheckpoint(ctx, account.GetCheckpoint(), &options)
	if err != nil {
		return nil, err
	}
	if options.Start != nil {
		checkpoints = append(checkpoints, *options.Start)
	}
	start, err := c.checkpoints.selectStart(ctx, address, checkpoints, &options)
	if err != nil {
		return nil, err
	}
	statement, _, err := c.requestStatement(ctx, start, account.GetCompleteNumber(), 0)
	if oldest := checkpoints[0]; errors.Is(err, ErrUnexplainedBalance) && oldest.Number > start.Number {
		err = fmt.Errorf("%w\na range from number %d on can start at a stored checkpoint", err, oldest.Number+1)
	}
	if err != nil {
		return nil, err
	}
	statement.selectRange(&options)
	if options.isAfterRange(statement.End.Number+1, statement.End.TimestampMS) {
		haltError = nil
	}
	return statement, haltError
}

func (s *Statement) selectRange(options *StatementOptions) {
	entries := s.Entries
	s.IsRangeOpen = options.isOpenAfter(s.End)
	if s.FirstServedNumber <= options.FromNumber {
		s.FirstServedNumber = 0
	}
	s.Entries, s.ClosingBalance, s.IsComplete = nil, s.OpeningBalance, !s.IsRangeOpen
	for _, entry := range entries {
		header := &entry.Certificate.Header
		if options.isBeforeRange(header.Number, header.TimestampMS) {
			s.OpeningBalance, s.ClosingBalance = entry.Balance, entry.Balance
			continue
		}
		if s.IsComplete = s.IsComplete && !entry.isFeeUnderpaid; !options.isAfterRange(header.Number, header.TimestampMS) {
			s.Entries, s.ClosingBalance = append(s.Entries, entry), entry.Balance
		}
	}
}
