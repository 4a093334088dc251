package notify

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	queueDirectoryName = "notify-queue"
	queueEntryFormat   = "bucketchain/notify-queue/v1"
	// defaultOrderedRetryTime is how long later webhooks wait for one that the receiver refuses.
	defaultOrderedRetryTime = 5 * time.Second
	// maxCountedPause leaves a webhook one attempt after the receiver's pause.
	maxCountedPause = 3 * time.Second
	downloadTimeout = 15 * time.Second
)

// queueEntry is a file with undelivered webhooks of one block.
type queueEntry struct {
	Format string `json:"format"`
	blockKey
	Events []*Event `json:"events,omitempty"`
	// RecipientPrefixes replaces Events until the block has been downloaded again.
	RecipientPrefixes []addressPrefix `json:"recipient_prefixes,omitempty"`
}

// retryQueue delivers webhooks in order, and stores one that keeps failing so that it blocks no other.
type retryQueue struct {
	options     *Options
	directory   string
	receiver    *webhook
	lightClient *client.Client
	// entryCount is above 0 while the order has been given up.
	entryCount atomic.Int64
	additions  chan struct{}
	// slowRecipients holds each recipient whose last webhook timed out. Its later ones go to the queue without an attempt.
	slowRecipients sync.Map
}

func openRetryQueue(options *Options, receiver *webhook, lightClient *client.Client) (*retryQueue, error) {
	q := &retryQueue{options: options, directory: filepath.Join(options.StateDirectory, queueDirectoryName), receiver: receiver, lightClient: lightClient, additions: make(chan struct{}, 1)}
	if err := durablefile.CreateDirectory(q.directory, 0o700); err != nil {
		return nil, err
	}
	paths, err := q.listPaths()
	q.entryCount.Store(int64(len(paths)))
	return q, err
}

// listPaths returns the entries in the order of their blocks.
func (q *retryQueue) listPaths() (paths []string, _ error) {
	files, err := os.ReadDir(q.directory)
	for _, file := range files {
		if strings.HasSuffix(file.Name(), ".json") {
			paths = append(paths, filepath.Join(q.directory, file.Name()))
		}
	}
	return paths, err
}

func (q *retryQueue) addEntry(entry *queueEntry) error {
	entry.Format = queueEntryFormat
	q.entryCount.Add(1)
	err := durablefile.Replace(filepath.Join(q.directory, fmt.Sprintf("%020d-%s.json", entry.Number, rand.Text())), durablefile.Private, durablefile.JSON{Value: entry})
	select {
	case q.additions <- struct{}{}:
	default:
	}
	return err
}

// addRecipients queues the payments of a processed block to the addresses with prefixes.
func (q *retryQueue) addRecipients(block blockKey, prefixes []addressPrefix) error {
	return q.addEntry(&queueEntry{blockKey: block, RecipientPrefixes: prefixes})
}

// listFailures calls deliver for the events in order, for at most limit at once, and returns those for which it failed.
func listFailures(events []*Event, limit int, deliver func(*Event) error) []*Event {
	var deliveries errgroup.Group
	deliveries.SetLimit(limit)
	failures := make([]*Event, len(events))
	for index, event := range events {
		deliveries.Go(func() error {
			if deliver(event) != nil {
				failures[index] = event
			}
			return nil
		})
	}
	_ = deliveries.Wait() // no task returns an error
	return slices.DeleteFunc(failures, func(event *Event) bool { return event == nil })
}

func (q *retryQueue) postEvent(ctx context.Context, event *Event, mayPause bool) (time.Duration, error) {
	duration, err := q.receiver.postEvent(ctx, event, mayPause)
	if errors.Is(err, context.DeadlineExceeded) && !isUnreachable(err) {
		q.slowRecipients.Store(event.Data.Recipient, nil)
	} else {
		q.slowRecipients.Delete(event.Data.Recipient)
	}
	return duration, err
}

// deliverEvents returns nil once each event of one block is acknowledged or stored. It waits for an unreachable
// receiver without a limit, since no event is the cause of that.
func (q *retryQueue) deliverEvents(ctx context.Context, events []*Event) error {
	var hasFailure atomic.Bool
	failures := listFailures(events, q.options.Concurrency, func(event *Event) error {
		if _, isSlow := q.slowRecipients.Load(event.Data.Recipient); isSlow {
			return context.DeadlineExceeded
		}
		remainingTime := cmp.Or(q.options.orderedRetryTime, defaultOrderedRetryTime)
		for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
			duration, err := q.postEvent(ctx, event, true)
			if err == nil || ctx.Err() != nil {
				return err
			}
			q.options.OnDelay(err)
			if !isUnreachable(err) {
				if remainingTime -= duration + max(delay, min(getPause(err), maxCountedPause)); remainingTime < 0 || hasFailure.Load() || q.entryCount.Load() > 0 {
					hasFailure.Store(true)
					return err
				}
			}
			timing.Sleep(ctx, delay)
		}
	})
	if len(failures) == 0 {
		return nil
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	return q.addEntry(&queueEntry{blockKey: blockKey{failures[0].Data.ChainID, failures[0].Data.Number}, Events: failures})
}

// deliverQueued passes over the stored entries until ctx ends or a write fails.
func (q *retryQueue) deliverQueued(ctx context.Context) error {
	for delay := minRetryDelay; ctx.Err() == nil; {
		paths, err := q.listPaths()
		for index := 0; index < len(paths) && err == nil && ctx.Err() == nil; index++ {
			err = q.deliverEntry(ctx, paths[index])
		}
		if err != nil {
			return err
		} else if len(paths) > 0 {
			timing.Sleep(ctx, delay)
			delay = min(2*delay, maxRetryDelay)
			continue
		}
		select {
		case <-q.additions:
			delay = minRetryDelay
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// deliverEntry makes one attempt for each event of the entry at path, and keeps the others.
func (q *retryQueue) deliverEntry(ctx context.Context, path string) error {
	var entry queueEntry
	err := durablefile.ReadJSON(path, queueEntryFormat, &entry)
	storedCount := len(entry.Events)
	if err == nil && entry.RecipientPrefixes != nil {
		err = q.downloadEvents(ctx, &entry)
	}
	if err != nil {
		q.reportFailure(ctx, path, err)
		return nil
	}
	// Half of the requests, or of the time, stay free for new blocks. A pause delays only the queue, since its cause may be this webhook.
	entry.Events = listFailures(entry.Events, max(q.options.Concurrency/2, 1), func(event *Event) error {
		duration, err := q.postEvent(ctx, event, false)
		if err != nil {
			q.reportFailure(ctx, path, err)
			timing.Sleep(ctx, max(minRetryDelay, duration, getPause(err)))
		}
		return err
	})
	switch len(entry.Events) {
	case 0:
		q.entryCount.Add(-1)
		return os.Remove(path)
	case storedCount:
		return nil
	}
	return durablefile.Replace(path, durablefile.Private, durablefile.JSON{Value: &entry})
}

func (q *retryQueue) reportFailure(ctx context.Context, path string, err error) {
	if ctx.Err() == nil {
		q.options.OnDelay(fmt.Errorf("%w; %s is retried beside later blocks", err, path))
	}
}

var errDownloaded = errors.New("the block is downloaded")

// downloadEvents replaces the entry's RecipientPrefixes by Events.
func (q *retryQueue) downloadEvents(ctx context.Context, entry *queueEntry) error {
	if entry.ChainID != q.lightClient.Chain().ID {
		return fmt.Errorf("block %d of chain %s pays an address that was listed later, and needs a run on that chain", entry.Number, entry.ChainID)
	}
	ctx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	slices.Sort(entry.RecipientPrefixes)
	err := q.lightClient.FollowBlocks(ctx, client.FollowOptions{After: entry.Number - 1, OnBlock: func(block *client.FinalBlock) error {
		entry.Events = listEvents(block, func(recipient protocol.Address) bool {
			_, exists := slices.BinarySearch(entry.RecipientPrefixes, getAddressPrefix(recipient))
			return exists
		})
		return errDownloaded
	}})
	if !errors.Is(err, errDownloaded) {
		return fmt.Errorf("no endpoint serves number %d, which pays an address that was listed later: %w", entry.Number, err)
	}
	entry.RecipientPrefixes = nil
	return nil
}
