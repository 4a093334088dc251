package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// maxStartDelay is how long after its call a first watch may still start at the latest block. A block's timestamp
// precedes its finality, so this is about the uncertainty of the start in any case.
const maxStartDelay = 250 * time.Millisecond

// requestFirstStatement returns the account's transfers since options.StartTime. Unless it HasLateStart, it has only
// the latest state as its Start and End.
func (c *Client) requestFirstStatement(ctx context.Context, address protocol.Address, options *WatchOptions) (*Statement, error) {
	// The first proved state counts even if it is old. The blocks that a halt delays have timestamps from before the call.
	first, err := c.requestAccount(ctx, address)
	if err != nil {
		return nil, err
	}
	latest, delay := first.GetCheckpoint(), time.Since(options.StartTime)
	empty := &Statement{Start: latest, End: latest}
	if delay <= maxStartDelay {
		return empty, nil
	}
	account, err := c.readAdvancingAccount(ctx, address)
	if account == nil {
		return nil, err
	}
	startMS := latest.TimestampMS - min(latest.TimestampMS, uint64(delay.Milliseconds()))
	// That is too early by the latest block's age, which only a correct clock can tell.
	if isHalted := err != nil; isHalted || c.agreesWithClock(account.Certificate.Header.TimestampMS) {
		startMS = max(startMS, uint64(options.StartTime.UnixMilli()))
	}
	if startMS >= latest.TimestampMS {
		return empty, nil
	}
	// Blocks follow each other at about their interval, and the factor allows for a chain that catches up.
	blockCount := 2*uint64(delay/c.chain.BlockInterval()) + c.chain.GetDepth() + 2
	start := Checkpoint{ChainID: c.chain.ID, Address: address, Number: latest.Number - min(latest.Number, blockCount), TimestampMS: startMS}
	statement, _, err := c.requestStatement(ctx, start, latest.Number, allowAnyGap)
	if errors.Is(err, ErrUnexplainedBalance) {
		options.OnError(fmt.Errorf("the watch starts after number %d, without the payments of the last %s: %w", latest.Number, delay.Round(time.Second), err))
		return empty, nil
	} else if err != nil {
		return nil, err
	}
	var receipts []*Receipt
	for index := len(statement.Entries) - 1; index >= 0; index-- {
		receipt := statement.Entries[index].Receipt
		if header := &receipt.Certificate.Header; header.TimestampMS < startMS {
			start.Number = header.Number
			break
		}
		receipts = append(receipts, receipt)
	}
	if len(receipts) == 0 {
		return empty, nil
	}
	if statement, err = replayAfterGap(start, statement.End, receipts); err == nil {
		statement.HasGap, statement.HasLateStart = false, true
	}
	return statement, err
}
