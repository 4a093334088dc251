// Package notify posts a signed webhook for each verified payment to a set of addresses, at least once.
package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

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
	// idleSaveInterval separates the writes of the position while no block has a payment.
	idleSaveInterval = time.Second
	minRetryDelay    = 100 * time.Millisecond
	maxRetryDelay    = 10 * time.Second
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
}

// Event is the body of a webhook.
type Event struct {
	Type string `json:"type"`
	// Timestamp is the block's.
	Timestamp time.Time `json:"timestamp"`
	Data      Payment   `json:"data"`
}

// Payment is an executed transfer from another account.
type Payment struct {
	ID        protocol.Hash `json:"id"`
	ChainID   protocol.Hash `json:"chain_id"`
	Number    uint64        `json:"number"`
	Sender    string        `json:"sender"`
	Recipient string        `json:"recipient"`
	Amount    uint64        `json:"amount,string"`
	// Memo has U+FFFD for bytes that are not UTF-8.
	Memo      string              `json:"memo"`
	Reference *protocol.Reference `json:"reference,omitempty"`
}

type notifier struct {
	Options
	addresses    *addressfile.Set
	webhook      webhook
	position     *position
	positionPath string
	saveTime     time.Time
}

// Run returns when ctx ends, after conflicting certificates, or for invalid options or a failed write.
// It retries every failure of the endpoints, the receiver and a changed address file, and skips no payment.
func Run(ctx context.Context, options Options) error {
	addressPath, err := filepath.Abs(options.AddressPath)
	if err != nil {
		return err
	}
	n := &notifier{Options: options, addresses: &addressfile.Set{Path: addressPath, KeepsRemoved: true}, positionPath: filepath.Join(options.StateDirectory, positionFileName)}
	if err := durablefile.CreateDirectory(n.StateDirectory, 0o700); err != nil {
		return err
	}
	lock := flock.New(n.positionPath + ".lock")
	if isLocked, err := lock.TryLock(); !isLocked {
		return cmp.Or(err, fmt.Errorf("another notifier uses %s; give each its own --state-dir", n.StateDirectory))
	}
	defer lock.Close()
	if err := n.addresses.Reload(); err != nil {
		return err
	}
	key, err := loadSecret(cmp.Or(n.SecretPath, filepath.Join(n.StateDirectory, SecretFileName)), n.SecretPath == "")
	if err != nil {
		return err
	}
	n.webhook = webhook{url: n.WebhookURL, key: key, httpClient: client.NewHTTPClient()}
	if n.position, err = openPosition(n.positionPath, addressPath, n.After != nil); err != nil {
		return err
	}
	lightClient, err := n.start(ctx)
	if err != nil {
		return err
	}
	n.OnStart(n.position.Number, n.addresses.Len())
	onBlock := func(block *client.FinalBlock) error { return n.notifyBlock(ctx, block) }
	return lightClient.FollowBlocks(ctx, client.FollowOptions{After: n.position.Number, OnBlock: onBlock, OnError: n.OnDelay})
}

// start returns once the stored position is a block of the client's chain.
func (n *notifier) start(ctx context.Context) (lightClient *client.Client, err error) {
	if retryError := n.retry(ctx, func() error {
		if lightClient, err = n.OpenClient(ctx); errors.Is(err, client.ErrGenesisUnavailable) {
			return err
		}
		return nil
	}); cmp.Or(retryError, err) != nil {
		return nil, cmp.Or(retryError, err)
	}
	switch chain := lightClient.Chain(); {
	case n.After != nil:
		n.position.ChainID, n.position.Number = chain.ID, *n.After
	case n.position.ChainID == protocol.Hash{}:
		n.position.ChainID = chain.ID
		err = n.retry(ctx, func() (err error) {
			n.position.Number, err = findNumberBefore(ctx, lightClient, n.position.StartTime)
			return err
		})
	default:
		err = n.position.moveToChain(chain)
	}
	if err != nil {
		return nil, err
	}
	return lightClient, n.position.save(n.positionPath)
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

// notifyBlock advances the position once the receiver has acknowledged each of the block's payments.
// It reads the addresses after the block is final, so an address that was written before it was handed out is known.
func (n *notifier) notifyBlock(ctx context.Context, block *client.FinalBlock) error {
	if err := n.retry(ctx, n.addresses.Reload); err != nil {
		return err
	}
	var deliveries errgroup.Group
	deliveries.SetLimit(n.Concurrency)
	hasPayment := false
	for index := range block.Transfers {
		transfer := &block.Transfers[index]
		if n.addresses.Contains(transfer.Recipient) && block.Results[index] == protocol.ResultExecuted && transfer.Sender.Address() != transfer.Recipient {
			hasPayment = true
			deliveries.Go(func() error { return n.deliverEvent(ctx, newEvent(block, index)) })
		}
	}
	if err := deliveries.Wait(); err != nil {
		return err
	}
	if n.position.Number = block.Header.Number; !hasPayment && time.Since(n.saveTime) < idleSaveInterval {
		return nil
	}
	n.saveTime = time.Now()
	return n.position.save(n.positionPath)
}

func newEvent(block *client.FinalBlock, index int) *Event {
	transfer, header := &block.Transfers[index], &block.Header
	memo, reference := protocol.SplitMemo(transfer.Memo)
	return &Event{Type: "payment.received", Timestamp: time.UnixMilli(int64(header.TimestampMS)).UTC(), Data: Payment{
		ID: block.IDs[index], ChainID: header.ChainID, Number: header.Number, Sender: transfer.Sender.Address().String(), Recipient: transfer.Recipient.String(),
		Amount: transfer.Amount, Memo: memo, Reference: reference,
	}}
}

func (n *notifier) deliverEvent(ctx context.Context, event *Event) error {
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	return n.retry(ctx, func() error {
		if err := n.webhook.postMessage(ctx, event.Data.ID.String(), body); err != nil {
			return fmt.Errorf("the webhook of payment %s in block %d failed: %w", event.Data.ID, event.Data.Number, err)
		}
		return nil
	})
}
