package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// defaultPollTimeout is below the idle timeouts of common proxies.
const defaultPollTimeout = 25 * time.Second

// ErrSuccessorGap is wrapped by the error of a watch whose position is on a predecessor chain, if the successor's transfers do not continue it.
var ErrSuccessorGap = errors.New("the account may have transfers on a predecessor chain that the watch has not reported")

// ErrWatchNotStarted is wrapped by the errors that OnError receives before a first watch has saved a position.
var ErrWatchNotStarted = errors.New("the watch has no position")

// WatchOptions configure WatchPayments. OnUpdate is required.
type WatchOptions struct {
	// Start is the End of the last update that the caller has stored. Storing both in one transaction counts each payment
	// exactly once. If Start is nil, the client's Store keeps the position, at first the latest block at the call, and saves it after
	// OnUpdate returns, so a crash can repeat the last update's entries.
	Start *Checkpoint
	// IgnoreStoredPosition starts a watch without Start as a first one, and saves no position.
	IgnoreStoredPosition bool
	// StartTime is when the caller began to wait for payments, if that was before the call. It applies only without a position.
	StartTime time.Time
	// AllowGap continues at the successor's first block in place of an ErrSuccessorGap, with an update that HasGap.
	AllowGap bool
	// OnUpdate receives consecutive statements, also empty ones. Its error ends the watch.
	OnUpdate func(*Statement) error
	// OnError receives the cause each time that no endpoint proves a recent statement. The watch continues.
	OnError func(error)
	// PollTimeout is the duration of a long poll, and so of the delay that one silent or lagging endpoint can cause.
	// Default 25 s, at most 30 s.
	PollTimeout time.Duration
}

// WatchPayments passes each final transfer of address to options.OnUpdate, in order and without a gap or a duplicate,
// whichever endpoints serve it. It returns when ctx ends, after a conflict, or with an error of OnUpdate or the Store.
func (c *Client) WatchPayments(ctx context.Context, address protocol.Address, options WatchOptions) error {
	if options.OnUpdate == nil || options.PollTimeout < 0 || options.PollTimeout > maxServerWait {
		return fmt.Errorf("WatchOptions needs OnUpdate, and a PollTimeout of at most %s", maxServerWait)
	}
	if options.OnError == nil {
		options.OnError = func(error) {}
	}
	if options.Start == nil {
		return c.watchFromStore(ctx, address, options)
	}
	position, err := c.rebaseCheckpoint(address, *options.Start)
	if err != nil {
		return err
	}
	// source is the endpoint whose last answer was complete and recent. Only it gets a long poll.
	var source *Endpoint
	for retries := newWatchBackoff(); ctx.Err() == nil && c.alarm.Err() == nil; {
		var statement *Statement
		if source == nil {
			isOnPredecessor := position.Number == 0 && c.hasPredecessor()
			statement, source, err = c.requestStatement(ctx, position, 0, isOnPredecessor && options.AllowGap)
			switch {
			case err != nil || statement.IsComplete:
			case !isOnPredecessor:
				if position, err = c.scanBlocks(ctx, statement, &options); err != nil {
					return err
				}
				source = nil
				continue
			case options.AllowGap:
				statement.HasGap = true
			default:
				err = fmt.Errorf("%w: a failed transfer burned a balance below its fee, which can hide earlier credits", ErrUnexplainedBalance)
			}
			if isOnPredecessor && errors.Is(err, ErrUnexplainedBalance) {
				err = fmt.Errorf("%w: %w", ErrSuccessorGap, err)
			}
			if err != nil && ctx.Err() == nil {
				options.OnError(err)
			}
		} else if statement, err = c.pollStatement(ctx, source, position, cmp.Or(options.PollTimeout, defaultPollTimeout)); err != nil {
			c.endpoints.recordFailure(source)
		} else if retries = newWatchBackoff(); !c.agreesWithClock(statement.End.TimestampMS) {
			source = nil // it may lag, so all endpoints are compared again
		}
		if err != nil {
			source = nil
			retries.sleep(ctx, err)
			continue
		}
		if err := options.OnUpdate(statement); err != nil {
			return err
		}
		if position = statement.End; len(statement.Entries) == 0 && !c.isRecent(position.TimestampMS) && (!c.waitForProgress(ctx) || !c.isRecent(position.TimestampMS)) && ctx.Err() == nil {
			options.OnError(fmt.Errorf("%w: no endpoint serves the transfers after number %d", ErrHalted, position.Number))
		}
	}
	return cmp.Or(context.Cause(c.alarm), ctx.Err())
}

func newWatchBackoff() backoff { return backoff{minRetryDelay / 4, maxRetryDelay} }

// pollStatement fails for every answer that another endpoint may improve.
func (c *Client) pollStatement(ctx context.Context, endpoint *Endpoint, start Checkpoint, timeout time.Duration) (*Statement, error) {
	startTime := time.Now()
	pollContext, cancel := context.WithTimeout(ctx, timeout+requestTimeout/4)
	defer cancel()
	reader, err := c.openStatement(pollContext, endpoint, start, timeout)
	if err != nil {
		return nil, err
	}
	isRecent := c.isRecent(reader.account.Certificate.Header.TimestampMS) // The later pages may take any time.
	if err := c.readLaterPages(ctx, reader); err != nil {
		return nil, err
	}
	statement, err := c.replayHistory(reader, false)
	if err == nil && (!statement.IsComplete || !isRecent || len(reader.Receipts) == 0 && time.Since(startTime) < timeout/2) {
		err = errors.New("the answer is unproved, old or early")
	}
	return statement, err
}

// watchFromStore runs a watch whose position is in the client's store.
func (c *Client) watchFromStore(ctx context.Context, address protocol.Address, options WatchOptions) error {
	store, key, onUpdate := c.config.Store, "watch-"+address.Hex(), options.OnUpdate
	if options.IgnoreStoredPosition {
		store = &MemoryStore{}
	}
	options.StartTime = cmp.Or(options.StartTime, time.Now())
	lockContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	unlock, err := store.Lock(lockContext, key)
	if err != nil {
		return fmt.Errorf("a store has one watch of an account at a time: %w", err)
	}
	defer unlock()
	options.Start, err = loadRecord[Checkpoint](store, key, recordVersion)
	if err != nil {
		return err
	}
	options.OnUpdate = func(statement *Statement) error {
		if err := onUpdate(statement); err != nil {
			return err
		}
		return saveRecord(store, key, statement.End)
	}
	firstOptions := options
	firstOptions.OnError = func(err error) { options.OnError(fmt.Errorf("%w: %w", ErrWatchNotStarted, err)) }
	for retries := newWatchBackoff(); options.Start == nil; {
		first, err := c.requestFirstStatement(ctx, address, &firstOptions)
		if err := cmp.Or(context.Cause(c.alarm), ctx.Err()); err != nil {
			return err
		}
		if err != nil {
			firstOptions.OnError(err)
			retries.sleep(ctx, err)
			continue
		}
		if err = saveRecord(store, key, first.Start); err == nil && first.HasLateStart {
			err = options.OnUpdate(first)
		}
		if err != nil {
			return err
		}
		options.Start = &first.End
	}
	return c.WatchPayments(ctx, address, options)
}
