package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// defaultPollTimeout is below the idle timeouts of common proxies.
	defaultPollTimeout = 25 * time.Second
	// minPollTimeout bounds how far the timeouts of a proxy shorten the polls.
	minPollTimeout = time.Second
)

// ErrSuccessorGap is wrapped by the error of a watch whose position is on a predecessor chain, if the successor's transfers do not continue it.
var ErrSuccessorGap = errors.New("the account may have transfers on a predecessor chain that the watch has not reported")

// WatchOptions configure WatchPayments. OnUpdate is required.
type WatchOptions struct {
	// Start is the End of the last update that the caller has stored. Storing both in one transaction counts each payment
	// exactly once. If Start is nil, the client's Store keeps the position, and saves it after OnUpdate returns, so a crash
	// can repeat the last update's entries. StartWatch stores the first one. A watch that finds none starts at a proved state
	// from before the store's first such call, or ends with ErrLateStart.
	Start *Checkpoint
	// IgnoreStoredPosition starts a watch without Start as a first one, and saves no position.
	IgnoreStoredPosition bool
	// StartTime is when the caller began to wait for payments, if that was before the call. It applies only without a position.
	StartTime time.Time
	// IsRetry states that the endpoints have failed since StartTime, as in Open. It applies only without a position.
	IsRetry bool
	// AllowGap continues at the successor's first block in place of an ErrSuccessorGap, with an update that HasGap.
	AllowGap bool
	// OnUpdate receives consecutive statements, also empty ones. Its error ends the watch.
	OnUpdate func(*Statement) error
	// OnError receives the cause each time that no endpoint proves a recent statement. The watch continues.
	OnError func(error)
	// PollTimeout is the duration of a long poll, and so of the delay that one silent or lagging endpoint can cause.
	// Default 25 s, at most 30 s. A proxy's status 504 shortens it.
	PollTimeout time.Duration
	// UpdateSize is the count of transfers after which a backlog is split at a later block, which bounds the memory. Default 5,000.
	UpdateSize int
}

// accountWatch is one call of WatchPayments.
type accountWatch struct {
	client  *Client
	address protocol.Address
	options *WatchOptions
}

// WatchPayments passes each final transfer of address to options.OnUpdate, in order and without a gap or a duplicate,
// whichever endpoints serve it. It returns when ctx ends, after a conflict, or with an error of OnUpdate or the Store,
// or with ErrLateStart.
func (c *Client) WatchPayments(ctx context.Context, address protocol.Address, options WatchOptions) error {
	if options.OnUpdate == nil || options.PollTimeout < 0 || options.PollTimeout > maxServerWait || options.UpdateSize < 0 {
		return fmt.Errorf("WatchOptions needs OnUpdate, an UpdateSize of at least 0, and a PollTimeout of at most %s", maxServerWait)
	}
	options.PollTimeout, options.UpdateSize = cmp.Or(options.PollTimeout, defaultPollTimeout), cmp.Or(options.UpdateSize, defaultUpdateSize)
	if options.OnError == nil {
		options.OnError = func(error) {}
	}
	w := &accountWatch{c, address, &options}
	if options.Start == nil {
		return w.watchFromStore(ctx)
	}
	position, err := c.checkpoints.rebaseCheckpoint(address, *options.Start)
	if err != nil {
		return err
	}
	// source is the endpoint whose last answer was complete and recent. Only it gets a long poll.
	var source *Endpoint
	var backlog []backlogPart
	// isOnPredecessor is set while the account may have had transfers between position and this chain's genesis.
	isOnPredecessor := position.Number == 0 && c.hasPredecessor()
	for retries := newWatchBackoff(); ctx.Err() == nil && c.alarm.Err() == nil; {
		var statement *Statement
		var genesisError error
		if isOnPredecessor {
			var genesis Checkpoint
			if genesis, genesisError = c.checkpoints.requestGenesisCheckpoint(ctx, address); genesisError == nil && genesis.hasStateOf(position) {
				isOnPredecessor = false
			} else if genesisError == nil && options.AllowGap {
				position, isOnPredecessor, options.OnUpdate = genesis, false, markFirstUpdateAsGap(options.OnUpdate)
			}
		}
		// The newest part has no cursor, and is read together with any later transfers.
		if last := len(backlog) - 1; last > 0 {
			if statement, err = w.readBacklogPart(ctx, position, backlog[last]); err == nil {
				statement.backlog, statement.HasMore = backlog[:last], true
			} else {
				c.endpoints.recordFailure(backlog[last].endpoint)
			}
		} else if source == nil {
			statement, source, err = c.requestStatement(ctx, position, 0, options.UpdateSize)
			switch {
			case err != nil || statement.IsComplete:
			case isOnPredecessor:
				err = fmt.Errorf("%w: a failed transfer burned a balance below its fee, which can hide earlier credits", ErrUnexplainedBalance)
			default:
				if position, err = w.scanBlocks(ctx, statement); err != nil {
					return err
				}
				source = nil
				continue
			}
			if isOnPredecessor && errors.Is(err, ErrUnexplainedBalance) {
				err = errors.Join(fmt.Errorf("%w: %w", ErrSuccessorGap, err), genesisError)
			}
			if err != nil && ctx.Err() == nil {
				options.OnError(err)
			}
		} else if statement, err = w.pollStatement(ctx, source, position); err != nil {
			c.endpoints.recordFailure(source)
		} else if retries = newWatchBackoff(); !c.clock.agreesWithClock(statement.End.TimestampMS) {
			source = nil // it may lag, so all endpoints are compared again
		}
		if err != nil {
			source, backlog = nil, nil
			retries.sleep(ctx, err)
			continue
		}
		backlog = statement.backlog
		if err := options.OnUpdate(statement); err != nil {
			return err
		}
		if position, isOnPredecessor = statement.End, false; len(statement.Entries) == 0 && !c.clock.isRecent(position.TimestampMS) && (!c.waitForProgress(ctx) || !c.clock.isRecent(position.TimestampMS)) && ctx.Err() == nil {
			options.OnError(fmt.Errorf("%w: no endpoint serves the transfers after number %d", ErrHalted, position.Number))
		}
	}
	return cmp.Or(context.Cause(c.alarm), ctx.Err())
}

func markFirstUpdateAsGap(onUpdate func(*Statement) error) func(*Statement) error {
	isFirst := true
	return func(statement *Statement) error {
		if isFirst {
			statement.HasGap, statement.IsComplete, isFirst = true, false, false
		}
		return onUpdate(statement)
	}
}

func newWatchBackoff() backoff { return backoff{minRetryDelay / 4, maxRetryDelay} }

// pollStatement fails for every answer that another endpoint may improve.
func (w *accountWatch) pollStatement(ctx context.Context, endpoint *Endpoint, start Checkpoint) (*Statement, error) {
	c, options := w.client, w.options
	startTime, timeout := time.Now(), options.PollTimeout
	pollContext, cancel := context.WithTimeout(ctx, timeout+requestTimeout/4)
	defer cancel()
	reader, err := c.openStatement(pollContext, endpoint, start, timeout)
	// A load balancer counts each poll that exceeds its timeout as a failure of the node.
	if failure, ok := errors.AsType[*ResponseError](err); ok && failure.StatusCode == http.StatusGatewayTimeout {
		options.PollTimeout = min(timeout, max(time.Since(startTime).Truncate(time.Second)/2, minPollTimeout))
	}
	if err != nil {
		return nil, err
	}
	isRecent := c.clock.isRecent(reader.headTimestampMS) // The later pages may take any time.
	statement, err := reader.readStatement(ctx, options.UpdateSize)
	if err == nil && (!statement.IsComplete || statement.FirstServedNumber > 0 || !isRecent || len(reader.Receipts) == 0 && time.Since(startTime) < timeout/2) {
		err = errors.New("the answer is unproved, old or early")
	}
	return statement, err
}

// watchFromStore runs a watch whose position is in the client's store.
func (w *accountWatch) watchFromStore(ctx context.Context) error {
	address, options := w.address, w.options
	store, key, onUpdate := w.client.config.Store, formatWatchKey(address), options.OnUpdate
	if options.IgnoreStoredPosition {
		store = &MemoryStore{}
	}
	options.StartTime = cmp.Or(options.StartTime, time.Now())
	unlock, err := lockWatch(ctx, store, address)
	if err != nil {
		return err
	}
	defer unlock()
	if options.Start, err = loadRecord[Checkpoint](store, key, recordVersion); options.Start == nil && err == nil {
		options.Start, err = w.saveFirstPosition(ctx, store)
	}
	if err != nil {
		return err
	}
	options.OnUpdate = func(statement *Statement) error {
		if err := onUpdate(statement); err != nil {
			return err
		}
		return saveRecord(store, key, statement.End)
	}
	return w.client.WatchPayments(ctx, address, *options)
}
