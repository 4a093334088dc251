package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxStartDelay is how long after its call a first watch may still start at the latest block: about one round trip.
	maxStartDelay = 250 * time.Millisecond
	// backfillDelay is the time in which a truncated history must grow, as a new archive's does, for the watch to keep waiting.
	backfillDelay = 2 * time.Second
	// comparisonWarningDelay is how long a first watch compares histories without a report.
	comparisonWarningDelay = 2 * time.Second
)

// getElapsedTime returns the longer of the monotonic time, which may stop in a suspension, and the wall-clock time, which may be set back.
func getElapsedTime(startTime time.Time) time.Duration {
	return max(time.Since(startTime), time.Since(startTime.Round(0)))
}

// requestFirstStatement returns the account's transfers that may have become final since options.StartTime.
// Unless it HasLateStart, it has only the latest state as its Start and End.
func (c *Client) requestFirstStatement(ctx context.Context, address protocol.Address, options *WatchOptions) (*Statement, error) {
	account, err := c.requestAccount(ctx, address)
	if err != nil {
		return nil, err
	}
	latest, delay := account.GetCheckpoint(), getElapsedTime(options.StartTime)
	empty := &Statement{Start: latest, End: latest}
	if delay <= maxStartDelay {
		return empty, nil
	}
	// On the chain's clock the call was not before start.TimestampMS. The factor allows for blocks at half of their interval.
	intervalCount := uint64(delay/c.chain.BlockInterval()) + 1
	start, blockCount := latest, 2*intervalCount+c.chain.GetDepth()
	start.Number, start.TimestampMS = start.Number-min(start.Number, blockCount), start.TimestampMS-min(start.TimestampMS, uint64(delay.Milliseconds()))
	// A block's timestamp does not bound its finality. That of the block that names its certificate does. One producer's
	// clock can make timestamps jump, so the blocks after that one must also span the delay.
	wasFinalAtCall := func(number uint64) bool {
		if number <= start.Number || number+c.chain.GetDepth()+intervalCount > latest.Number {
			return number <= start.Number
		}
		naming, err := c.requestCertificate(ctx, number+c.chain.GetDepth())
		return err == nil && naming.Header.TimestampMS < start.TimestampMS
	}
	receipts, lastOmitted, isTruncated := []*Receipt(nil), uint64(0), false
	for previous := uint64(math.MaxUint64); ; previous = lastOmitted {
		history, failure := c.requestLongestHistory(ctx, start, latest.Number, options.OnError)
		if history == nil {
			return nil, failure
		}
		receipts, lastOmitted = history.Receipts, max(start.Number+1, history.FirstNumber)-1
		if isTruncated = !wasFinalAtCall(lastOmitted); isTruncated && failure != nil {
			return nil, fmt.Errorf("the endpoints that answer have no block before number %d, and another may have payments since the watch's call: %w", lastOmitted+1, failure)
		}
		if !isTruncated || lastOmitted >= previous {
			break
		}
		timing.Sleep(ctx, backfillDelay)
	}
	for index, receipt := range receipts {
		header := &receipt.Certificate.Header
		isNextBlock := index == 0 || header.Number != receipts[index-1].Certificate.Header.Number
		if isNextBlock && header.TimestampMS < start.TimestampMS && wasFinalAtCall(header.Number) {
			receipts, lastOmitted = receipts[:index], header.Number
			break
		}
	}
	if isTruncated {
		options.OnError(fmt.Errorf("no endpoint has a block before number %d, so the watch may omit payments since its call", lastOmitted+1))
	} else if len(receipts) == 0 {
		return empty, nil
	}
	start.Number = lastOmitted
	statement, err := replayAfterGap(start, latest, receipts)
	if err == nil && !isTruncated && !c.hasPredecessor() && slices.ContainsFunc(statement.Entries, isEmptiedByFailure) {
		statement = c.replayFromGenesis(ctx, statement, receipts, options.OnError)
	}
	if err == nil {
		statement.IsComplete, statement.HasGap, statement.HasLateStart = false, isTruncated, true
	}
	return statement, err
}

// isEmptiedByFailure reports whether entry may have burned less than its fee, so that no later state gives the balance before it.
func isEmptiedByFailure(entry StatementEntry) bool {
	return entry.Debit == 0 && entry.PaidFee > 0 && entry.Balance == 0
}

// replayFromGenesis returns the statement of receipts with the opening balance that the account's earlier transfers give.
// It returns derived if no endpoint serves them all, or if they do not lead from an empty account to derived.End.
func (c *Client) replayFromGenesis(ctx context.Context, derived *Statement, receipts []*Receipt, onError func(error)) *Statement {
	genesis := Checkpoint{ChainID: c.chain.ID, Address: derived.Start.Address}
	history, _ := c.requestLongestHistory(ctx, genesis, derived.Start.Number, onError)
	if history == nil {
		return derived
	}
	if earlier, err := applyReceipts(genesis, derived.Start, history.Receipts); err == nil && history.FirstNumber <= 1 {
		if statement, err := replayReceipts(earlier.End, derived.End, receipts); err == nil {
			return statement
		}
	}
	return derived
}

// requestLongestHistory asks every endpoint for the receipts after start and up to lastNumber, since no state at start proves one
// answer complete. It returns the page with the most, together with the failures that a retry may end.
// After comparisonWarningDelay it calls onError before each further endpoint, since the watch still has no position.
func (c *Client) requestLongestHistory(ctx context.Context, start Checkpoint, lastNumber uint64, onError func(error)) (longest *PaymentPage, _ error) {
	var errs []error
	// addHistory reports whether reader has a whole history.
	addHistory := func(reader *statementReader, err error) bool {
		if err == nil {
			_, err = replayAfterGap(start, reader.account.GetCheckpoint(), reader.Receipts)
		}
		if err != nil {
			errs = append(errs, err)
			return false
		}
		reader.Receipts = slices.DeleteFunc(reader.Receipts, func(receipt *Receipt) bool { return receipt.Certificate.Header.Number > lastNumber })
		// The endpoint's claim cannot exclude a block that it has served.
		if reader.FirstNumber = min(reader.FirstNumber, lastNumber+1); len(reader.Receipts) > 0 {
			reader.FirstNumber = min(reader.FirstNumber, reader.Receipts[len(reader.Receipts)-1].Certificate.Header.Number)
		}
		if longest == nil || cmp.Or(cmp.Compare(len(reader.Receipts), len(longest.Receipts)), cmp.Compare(longest.FirstNumber, reader.FirstNumber)) > 0 {
			longest = reader.PaymentPage
		}
		return reader.FirstNumber <= start.Number+1
	}
	startTime, remaining, hasWholeHistory := time.Now(), c.endpoints.listEndpoints(api.RoleProducer), false
	for reader, err := range c.readHistories(ctx, slices.Clone(remaining), start, lastNumber) {
		if reader != nil {
			remaining = slices.DeleteFunc(remaining, func(endpoint *Endpoint) bool { return endpoint == reader.endpoint })
		}
		if hasWholeHistory = addHistory(reader, err); hasWholeHistory {
			break
		}
	}
	// That history may omit payments. Each other endpoint gets the link to itself, and its own request timeouts.
	for index := 0; hasWholeHistory && index < len(remaining) && ctx.Err() == nil; index++ {
		if elapsed := time.Since(startTime); elapsed >= comparisonWarningDelay {
			onError(fmt.Errorf("comparing the endpoints' histories has taken %s, and %d remain", elapsed.Round(time.Second), len(remaining)-index))
		}
		for reader, err := range c.readHistories(ctx, remaining[index:index+1], start, lastNumber) {
			addHistory(reader, err)
		}
	}
	if longest != nil {
		errs = slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, errDenied) })
	}
	return longest, errors.Join(errs[:min(len(errs), maxReportedErrors)]...)
}
