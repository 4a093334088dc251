package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

// olderRetryCount is how often a read is repeated while every answer is older than the client's latest block.
const olderRetryCount = 3

var (
	// ErrOlderBlock is wrapped by the error for a valid answer of a block below one that the client has seen final.
	ErrOlderBlock = errors.New("the answer is older than the latest verified block")
	// ErrHalted is wrapped when the newest block that any endpoint proves is older than Config.HaltTimeout:
	// the network has halted, or the endpoints hide newer blocks, or the local clock is ahead.
	ErrHalted = errors.New("no recent block is final")
)

func (c *Client) newHaltedError(header *protocol.Header) error {
	return fmt.Errorf("%w: number %d is from %s", ErrHalted, header.Number, time.UnixMilli(int64(header.TimestampMS)).UTC().Format(time.RFC3339))
}

// GetAccount returns the account's state at a block that is recent, and not older than any block that the client
// has verified. If only a block older than Config.HaltTimeout can be proved, it returns that state together
// with an error that wraps ErrHalted.
func (c *Client) GetAccount(ctx context.Context, address protocol.Address) (*Account, error) {
	minimumNumber := c.getLatestNumber()
	for retryCount := 0; ; retryCount++ {
		account, err := c.requestAccount(ctx, address, minimumNumber)
		// An honest producer may be a moment behind the node that supplied the latest block.
		if account != nil || !errors.Is(err, ErrOlderBlock) || retryCount == olderRetryCount || ctx.Err() != nil {
			return account, err
		}
		timing.Sleep(ctx, c.config.HedgeDelay/2)
	}
}

func (c *Client) requestAccount(ctx context.Context, address protocol.Address, minimumNumber uint64) (*Account, error) {
	var mutex sync.Mutex
	var newestStale *Account
	account, _, err := requestVerified(ctx, c, c.endpoints.listEndpoints(api.RoleProducer), func(ctx context.Context, endpoint *Endpoint) (*Account, error) {
		account, err := c.readAccount(ctx, endpoint, address, minimumNumber)
		if err == nil && account.Proof.IsAfterBucket {
			return nil, fmt.Errorf("%s: the proof is of the state after bucket %d, expected the state after a block", endpoint.URL, account.Proof.Bucket)
		}
		if err != nil || !c.isStale(&account.Certificate.Header) {
			return account, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if newestStale == nil || account.GetCompleteNumber() > newestStale.GetCompleteNumber() {
			newestStale = account
		}
		return nil, c.newHaltedError(&account.Certificate.Header)
	})
	if err != nil && newestStale != nil && c.saveProgress() == nil {
		return newestStale, c.newHaltedError(&newestStale.Certificate.Header)
	}
	return account, err
}

// readAccount returns one endpoint's verified state of address, which reflects at least the block minimumNumber.
func (c *Client) readAccount(ctx context.Context, endpoint *Endpoint, address protocol.Address, minimumNumber uint64) (*Account, error) {
	answer, err := endpoint.GetAccount(ctx, address)
	if err != nil {
		return nil, err
	}
	account, err := c.verifier.VerifyAccount(address, answer)
	if err == nil && account.GetCompleteNumber() < minimumNumber {
		err = fmt.Errorf("%w: number %d, expected at least %d", ErrOlderBlock, account.GetCompleteNumber(), minimumNumber)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", endpoint.URL, err)
	}
	return account, nil
}

// errNotFinal reports an answer without a receipt.
var errNotFinal = errors.New("the transfer has no final result")

// GetReceipt returns the receipt of a transfer, preferring an executed or failed result to a skipped one.
// An error does not prove that the transfer is not final.
func (c *Client) GetReceipt(ctx context.Context, id protocol.Hash) (*Receipt, error) {
	var mutex sync.Mutex
	var skipped *Receipt
	endpoints := slices.Concat(c.endpoints.listEndpoints(api.RoleProducer), c.endpoints.listEndpoints(api.RoleChecker))
	receipt, _, err := requestVerified(ctx, c, endpoints, func(ctx context.Context, endpoint *Endpoint) (*Receipt, error) {
		receipt, err := c.readReceipt(ctx, endpoint, id, 0)
		if err != nil || receipt.Proof.Result != protocol.ResultSkipped {
			return receipt, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		skipped = receipt
		return nil, errNotFinal
	})
	if err != nil && skipped != nil && c.saveProgress() == nil {
		return skipped, nil
	}
	return receipt, err
}

func (c *Client) readReceipt(ctx context.Context, endpoint *Endpoint, id protocol.Hash, waitTimeout time.Duration) (*Receipt, error) {
	answer, err := endpoint.GetTransaction(ctx, id, waitTimeout)
	if err != nil {
		return nil, err
	}
	if len(answer.Receipt) == 0 {
		return nil, fmt.Errorf("%s: %w", endpoint.URL, errNotFinal)
	}
	receipt, err := c.verifier.VerifyReceipt(answer.Receipt)
	if err == nil && receipt.ID != id {
		err = fmt.Errorf("%w: the receipt is of transaction %s, expected %s", protocol.ErrInvalid, receipt.ID, id)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", endpoint.URL, err)
	}
	return receipt, nil
}
