// Package notify posts a signed webhook for each verified payment to a set of addresses, at least once.
package notify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/internal/tools/addressfile"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// SecretFileName is the file in Options.StateDirectory that holds the default secret.
	SecretFileName   = "webhook-secret"
	positionFileName = "notify-position.json"
	// pollInterval separates the reads of the address file while no block arrives, and the writes of the position while none has a payment.
	pollInterval  = time.Second
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 10 * time.Second
)

// Options configure Run. The callbacks may be called concurrently.
type Options struct {
	AddressPath, WebhookURL, StateDirectory string
	// SecretPath defaults to SecretFileName in StateDirectory, which the first run creates.
	SecretPath string
	// After, if set, replaces the stored position.
	After *uint64
	// Concurrency bounds the requests to WebhookURL.
	Concurrency int
	// OpenClient is repeated while its error wraps client.ErrGenesisUnavailable.
	OpenClient func(context.Context) (*client.Client, error)
	// OnStart receives the stored position and the count of addresses.
	OnStart func(number uint64, addressCount int)
	// OnDelay receives each failure that Run retries.
	OnDelay func(error)
	// orderedRetryTime replaces defaultOrderedRetryTime in tests.
	orderedRetryTime time.Duration
}

type notifier struct {
	Options
	lightClient *client.Client
	addresses   *addressfile.Set
	// addedPrefixes holds the addresses whose earlier payments are not yet in the retry queue.
	addedPrefixes map[addressPrefix]struct{}
	// addressNumber was final before the last successful read of the address file began.
	addressNumber uint64
	unlisted      *unlistedRecipients
	queue         *retryQueue
	position      *position
	positionPath  string
	savedPosition position
}

// Run returns when ctx ends, after conflicting certificates, or for invalid options or a failed write.
// It retries every failure of the endpoints, the receiver and a changed address file, and skips no payment.
func Run(ctx context.Context, options Options) error {
	startTime := time.Now()
	webhookURL, err := parseWebhookURL(options.WebhookURL)
	if err != nil {
		return err
	}
	addressPath, err := filepath.Abs(options.AddressPath)
	if err != nil {
		return err
	}
	n := &notifier{Options: options, addedPrefixes: map[addressPrefix]struct{}{}, positionPath: filepath.Join(options.StateDirectory, positionFileName)}
	n.addresses = &addressfile.Set{Path: addressPath, KeepsRemoved: true, OnAdd: func(address protocol.Address) { n.addedPrefixes[getAddressPrefix(address)] = struct{}{} }}
	if err := durablefile.CreateDirectory(n.StateDirectory, 0o700); err != nil {
		return err
	}
	lock := flock.New(n.positionPath + ".lock")
	if isLocked, err := lock.TryLock(); !isLocked {
		return cmp.Or(err, fmt.Errorf("another notifier uses %s; give each its own --state-dir", n.StateDirectory))
	}
	defer lock.Close()
	key, err := loadSecret(cmp.Or(n.SecretPath, filepath.Join(n.StateDirectory, SecretFileName)), n.SecretPath == "")
	if err != nil {
		return err
	}
	// A first run that fails on its address file still fixes the start.
	if n.position, err = openPosition(n.positionPath, addressPath, startTime, n.After); err != nil {
		return err
	}
	if err := n.addresses.Reload(); err != nil {
		return err
	}
	if n.unlisted, err = openUnlistedRecipients(n.StateDirectory, n.After != nil); err != nil {
		return err
	}
	defer n.unlisted.log.Close()
	if err := n.start(ctx); err != nil {
		return err
	}
	receiver := &webhook{url: webhookURL, key: key, httpClient: client.NewHTTPClient(), slots: semaphore.NewWeighted(int64(n.Concurrency))}
	if n.queue, err = openRetryQueue(&n.Options, receiver, n.lightClient); err != nil {
		return err
	}
	n.OnStart(n.position.Number, n.addresses.Len())
	return n.followChain(ctx)
}

// start returns once the stored position is a block of the client's chain.
func (n *notifier) start(ctx context.Context) (err error) {
	if retryError := n.retry(ctx, func() error {
		if n.lightClient, err = n.OpenClient(ctx); errors.Is(err, client.ErrGenesisUnavailable) {
			return err
		}
		return nil
	}); cmp.Or(retryError, err) != nil {
		return cmp.Or(retryError, err)
	}
	switch chain := n.lightClient.Chain(); {
	case n.position.ChainID != protocol.Hash{}:
		err = n.position.moveToChain(chain)
	case time.Since(n.position.StartTime) < 0:
		err = fmt.Errorf("the first run started at %s, which is after the local time; pass --after with a block before that run", n.position.StartTime.Format(time.RFC3339))
	case n.position.StartTime.IsZero():
		n.position.ChainID = chain.ID
	default:
		n.position.ChainID = chain.ID
		err = n.retry(ctx, func() (err error) {
			n.position.Number, err = findNumberBefore(ctx, n.lightClient, n.position.StartTime)
			return err
		})
	}
	if err != nil {
		return err
	}
	return n.savePosition()
}

// retry returns nil once attempt does, or else the error of ctx.
func (n *notifier) retry(ctx context.Context, attempt func() error) error {
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			n.OnDelay(err)
		}
		timing.Sleep(ctx, delay)
	}
	return ctx.Err()
}

func (n *notifier) followChain(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	blocks, after := make(chan *client.FinalBlock), n.position.Number
	tasks.Go(func() error { return n.queue.deliverQueued(ctx) })
	tasks.Go(func() error {
		return n.lightClient.FollowBlocks(ctx, client.FollowOptions{After: after, OnError: n.OnDelay, OnBlock: func(block *client.FinalBlock) error {
			select {
			case blocks <- block:
			case <-ctx.Done():
			}
			return nil
		}})
	})
	tasks.Go(func() error {
		polls := time.NewTicker(pollInterval)
		defer polls.Stop()
		err := n.reloadAddresses(ctx)
		for err == nil {
			select {
			case block := <-blocks:
				err = n.notifyBlock(ctx, block)
			case <-polls.C:
				if err = n.savePosition(); err == nil {
					err = n.reloadAddresses(ctx)
				}
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		return err
	})
	err := tasks.Wait()
	return cmp.Or(n.savePosition(), err)
}

// reloadAddresses waits for a valid address file, and queues the recent payments to its new addresses.
func (n *notifier) reloadAddresses(ctx context.Context) error {
	var latest *protocol.Header
	if err := n.retry(ctx, func() error {
		latest = &n.lightClient.GetLatestCertificate().Header
		err := n.addresses.Reload()
		if err == nil && n.addresses.IsFileEmpty() && n.unlisted.hasHadAddresses {
			return fmt.Errorf("%s has no address, and had some before", n.addresses.Path)
		}
		return err
	}); err != nil {
		return err
	}
	n.addressNumber = latest.Number
	if len(n.addedPrefixes) == 0 {
		return nil
	}
	err := n.unlisted.removeListed(n.addedPrefixes, n.queue.addRecipients)
	n.addedPrefixes = map[addressPrefix]struct{}{}
	return err
}

// notifyBlock advances the position once each of the block's payments is acknowledged or queued.
// It uses addresses that were read after the block was final, so an address that was written before it was handed out is known.
func (n *notifier) notifyBlock(ctx context.Context, block *client.FinalBlock) error {
	if block.Header.Number > n.addressNumber {
		if err := n.reloadAddresses(ctx); err != nil {
			return err
		}
	}
	var unlistedPrefixes []addressPrefix
	events := listEvents(block, func(recipient protocol.Address) bool {
		isListed := n.addresses.Contains(recipient)
		if !isListed {
			unlistedPrefixes = append(unlistedPrefixes, getAddressPrefix(recipient))
		}
		return isListed
	})
	if err := n.queue.deliverEvents(ctx, events); err != nil {
		return err
	}
	n.unlisted.addBlock(&block.Header, n.lightClient.GetLatestCertificate().Header.TimestampMS, unlistedPrefixes)
	if n.position.Number = block.Header.Number; len(events) == 0 {
		return nil
	}
	return n.savePosition()
}

// savePosition first makes the unlisted recipients of the processed blocks durable.
func (n *notifier) savePosition() error {
	if *n.position == n.savedPosition {
		return nil
	}
	if err := n.unlisted.saveChanges(); err != nil {
		return err
	}
	n.savedPosition = *n.position
	return n.position.save(n.positionPath)
}
