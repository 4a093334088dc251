package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// maxStartDelay is how long after the first call of WatchPayments its first attempt may derive the position from the latest state.
// It bounds the blocks that rewindToCall downloads.
const maxStartDelay = 2 * time.Second

var (
	// ErrWatchNotStarted is wrapped by the error of a read that would have given a watch its first position. A retry may succeed.
	ErrWatchNotStarted = errors.New("the watch has no position")
	// ErrLateStart is wrapped by the error that ends a first watch which could otherwise omit a payment since its call.
	// It repeats until StartWatch has stored a position, or the endpoints prove the missing history.
	ErrLateStart = errors.New("the watch got no position in time, and no endpoint proves the account's state at its first call")
)

func formatWatchKey(address protocol.Address) string { return "watch-" + address.Hex() }

func lockWatch(ctx context.Context, store Store, address protocol.Address) (unlock func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if unlock, err = store.Lock(ctx, formatWatchKey(address)); err != nil {
		return nil, fmt.Errorf("a store has one watch of an account at a time: %w", err)
	}
	return unlock, nil
}

// GetCheckpoint returns a first position for a caller that stores its own: the newest state that an endpoint proves, also in a halt.
func (c *Client) GetCheckpoint(ctx context.Context, address protocol.Address) (Checkpoint, error) {
	account, err := c.requestWatchedAccount(ctx, address)
	if err != nil {
		return Checkpoint{}, err
	}
	return account.GetCheckpoint(), nil
}

func (c *Client) requestWatchedAccount(ctx context.Context, address protocol.Address) (*Account, error) {
	account, err := c.requestAccount(ctx, address)
	if err != nil {
		return nil, cmp.Or(context.Cause(c.alarm), fmt.Errorf("%w: %w", ErrWatchNotStarted, err))
	}
	return account, nil
}

// StartWatch returns the stored position of the watch of address, and first stores the result of GetCheckpoint if there is none.
// Once it has succeeded, WatchPayments reports every later payment whenever it runs, so hand out the address only then.
func (c *Client) StartWatch(ctx context.Context, address protocol.Address) (Checkpoint, error) {
	store, key := c.config.Store, formatWatchKey(address)
	position, err := loadRecord[Checkpoint](store, key, recordVersion)
	if position == nil && err == nil { // a running watch holds the lock
		var unlock func()
		if unlock, err = lockWatch(ctx, store, address); err == nil {
			defer unlock()
			position, err = loadRecord[Checkpoint](store, key, recordVersion)
		}
	}
	if position != nil || err != nil {
		return *cmp.Or(position, &Checkpoint{}), err
	}
	latest, err := c.GetCheckpoint(ctx, address)
	if err != nil {
		return latest, err
	}
	return latest, saveRecord(store, key, latest)
}

// saveFirstPosition starts a watch whose caller may have handed out the address at the call. It stores the time of that call
// before any request, so that a restart does not move it.
func (w *accountWatch) saveFirstPosition(ctx context.Context, store Store) (*Checkpoint, error) {
	address, options := w.address, w.options
	key := "watch-start-" + address.Hex()
	callTime, err := loadRecord[time.Time](store, key, recordVersion)
	isRetry := options.IsRetry || callTime != nil
	if err == nil && callTime == nil {
		callTime = new(options.StartTime.Round(0)) // the monotonic clock may stop in a suspension
		err = saveRecord(store, key, callTime)
	}
	for retries := newWatchBackoff(); err == nil; isRetry = true {
		var position Checkpoint
		if position, err = w.requestFirstPosition(ctx, *callTime, isRetry); err == nil {
			return &position, saveRecord(store, formatWatchKey(address), position)
		}
		if err = cmp.Or(context.Cause(w.client.alarm), ctx.Err(), err); errors.Is(err, ErrWatchNotStarted) {
			options.OnError(err)
			retries.sleep(ctx, err)
			err = nil
		}
	}
	return nil, err
}

// rewindToCall returns the state after the last block that was built before callTime. latest arrived delay after that time.
// It undoes the later blocks, which it reads whole, so that no endpoint can omit a transfer. isExact is false if it cannot.
func (w *accountWatch) rewindToCall(ctx context.Context, latest *Account, callTime time.Time, delay time.Duration) (state Checkpoint, isExact bool) {
	c := w.client
	state, header := latest.GetCheckpoint(), &latest.Certificate.Header
	isClockAhead := !latest.isStale && c.CheckTimestamp(header) != nil
	// Without the local clock, the later blocks must span delay: by their timestamps, and by their count at half of the interval.
	endTimestampMS, maxBlockCount := state.TimestampMS, uint64(2*delay/c.getBlockInterval())+1
	precedesCall := func(header *protocol.Header) bool {
		return header.Number == 0 || !isClockAhead && int64(header.TimestampMS) < callTime.UnixMilli() ||
			header.Number+maxBlockCount <= latest.GetCompleteNumber() && header.TimestampMS+uint64(delay.Milliseconds()) < endTimestampMS
	}
	for hash := header.Hash(); !precedesCall(header); {
		block, err := c.requestBlock(ctx, header.Number, hash, blockHedgeDelay)
		if err != nil {
			return state, false
		}
		for index, transfer := range slices.Backward(block.Transfers) {
			proof := protocol.TransactionProof{Transfer: transfer, Result: block.Results[index]}.WithPaidFee(block.PaidFees, index)
			if !state.undoTransfer(&proof) {
				return state, false
			}
		}
		if header, err = c.certificates.requestHeader(ctx, header.Number-1); err != nil || header.Hash() != block.Header.ParentHash {
			return state, false
		}
		hash, state.Number, state.TimestampMS = block.Header.ParentHash, header.Number, header.TimestampMS
	}
	return state, true
}

func (r *certificateReader) requestHeader(ctx context.Context, number uint64) (*protocol.Header, error) {
	if number == 0 {
		return &r.client.chain.GenesisCertificate().Header, nil
	}
	certificate, err := r.requestCertificate(ctx, number)
	if err != nil {
		return nil, err
	}
	return &certificate.Header, nil
}

// requestFirstPosition returns the state at callTime if the first attempt gets the latest one in time. Otherwise only the genesis state
// is known to precede callTime. It is refused if a transfer lies between the two, which the caller may have processed already.
func (w *accountWatch) requestFirstPosition(ctx context.Context, callTime time.Time, isRetry bool) (Checkpoint, error) {
	c, address := w.client, w.address
	account, err := c.requestWatchedAccount(ctx, address)
	if err != nil {
		return Checkpoint{}, err
	}
	latest, delay := account.GetCheckpoint(), time.Since(callTime).Abs()
	if latest.isEmpty() {
		return latest, nil
	}
	if !isRetry && delay <= maxStartDelay {
		if position, isExact := w.rewindToCall(ctx, account, callTime, delay); isExact {
			return position, nil
		}
	}
	genesis, _ := c.checkpoints.requestGenesisCheckpoint(ctx, address)
	statement, _, err := c.requestStatement(ctx, genesis, latest.Number, defaultUpdateSize)
	callTimeMS := latest.TimestampMS - min(latest.TimestampMS, uint64(delay.Milliseconds())) // on the chain's clock
	switch {
	case errors.Is(err, ErrUnexplainedBalance):
		err = fmt.Errorf("%w: %w", ErrLateStart, err)
	case err != nil:
		err = fmt.Errorf("%w: %w", ErrWatchNotStarted, err)
	case len(statement.Entries) > 0 && statement.Entries[0].Certificate.Header.TimestampMS < callTimeMS:
		err = fmt.Errorf("%w: the account has transfers from before that call, which was %s ago", ErrLateStart, delay.Round(time.Second))
	case c.hasPredecessor() && !genesis.isEmpty() && genesis.TimestampMS >= callTimeMS:
		err = fmt.Errorf("%w: that call preceded this chain's genesis", ErrLateStart)
	}
	return genesis, err
}
