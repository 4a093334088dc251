package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

// olderRetryCount is how often a read is repeated while every answer is older than the client's latest block, or not_ready.
const olderRetryCount = 4

// ErrOlderBlock is wrapped by the error for a valid answer of a block below one that the client has seen final.
var ErrOlderBlock = errors.New("the answer is older than the latest verified block")

// GetAccount returns the account's state at a block that is recent, and not older than any block that the client
// has verified. If the block is old on the local clock or the endpoint's, it waits for the next block. If none comes
// within Config.HaltTimeout, or ctx ends first, it returns the state together with an error that wraps ErrHalted.
// If the new blocks are old too, it returns the state together with an error that wraps ErrOldTimestamp.
func (c *Client) GetAccount(ctx context.Context, address protocol.Address) (*Account, error) {
	for retryCount := uint64(0); ; retryCount++ {
		account, err := c.readAdvancingAccount(ctx, address)
		if err != nil {
			return account, err
		}
		// The blocks that were in flight during a stall have old timestamps.
		if err = c.CheckTimestamp(&account.Certificate.Header); err == nil || retryCount > c.chain.GetDepth() {
			return account, err
		}
		if timing.Sleep(ctx, c.getBlockInterval()); ctx.Err() != nil {
			return account, errors.Join(err, ctx.Err())
		}
	}
}

// readAdvancingAccount is GetAccount for a block of any age, provided that the endpoints serve new ones.
func (c *Client) readAdvancingAccount(ctx context.Context, address protocol.Address) (*Account, error) {
	account, err := c.requestAccount(ctx, address)
	if err != nil || c.clock.isCurrent(account) {
		return account, err
	}
	if c.waitForProgress(ctx) {
		return c.requestAccount(ctx, address)
	}
	if err := c.recorder.saveProgress(); err != nil {
		return nil, err
	}
	duration := c.verifier.getTimeSinceAdvance().Round(100 * time.Millisecond)
	return account, errors.Join(fmt.Errorf("%w: number %d has been the latest for at least %s", ErrHalted, c.getLatestNumber(), duration), ctx.Err())
}

// requestAccount returns the first current state that a producer proves, or else the newest.
func (c *Client) requestAccount(ctx context.Context, address protocol.Address) (*Account, error) {
	return c.requestObservedAccount(ctx, address, func(*Endpoint) {})
}

// requestObservedAccount is requestAccount, and calls onDenial, concurrently, for each refusal that is not transient.
func (c *Client) requestObservedAccount(ctx context.Context, address protocol.Address, onDenial func(*Endpoint)) (*Account, error) {
	if err := c.recorder.saveProgress(); err != nil { // another process may have seen a later block
		return nil, err
	}
	account, err := c.requestAccountFrom(ctx, address, c.getLatestNumber(), onDenial)
	if err != nil || !account.isStale {
		return account, err
	}
	// Every producer may be cut off, while hosts know a later block.
	if _, _ = c.RefreshLatestCertificate(ctx); c.getLatestNumber() == account.GetCompleteNumber() {
		return account, nil
	}
	return c.requestAccountFrom(ctx, address, c.getLatestNumber(), onDenial)
}

func (c *Client) requestAccountFrom(ctx context.Context, address protocol.Address, minimumNumber uint64, onDenial func(*Endpoint)) (*Account, error) {
	return retryWhileBehind(ctx, func() (*Account, error) {
		return requestVerified(ctx, c, c.endpoints.listEndpoints(api.RoleProducer), c.answerTimer, (*Account).GetCompleteNumber,
			func(ctx context.Context, endpoint *Endpoint) (*Account, error) {
				account, err := c.readAccount(ctx, endpoint, address, minimumNumber)
				switch {
				case !isTransient(err):
					onDenial(endpoint)
				case err != nil:
				case account.Proof.IsAfterBucket:
					return nil, endpoint.wrapError(fmt.Errorf("the proof is of the state after bucket %d, expected the state after a block", account.Proof.Bucket))
				case !c.clock.isCurrent(account):
					err = ErrHalted
				}
				return account, err
			})
	})
}

// retryWhileBehind returns the first value of request, even an inferior one. An honest node may be a moment behind
// the one that supplied the latest block, or may know that it is behind.
func retryWhileBehind[T any](ctx context.Context, request func() (*T, error)) (*T, error) {
	for retryCount, retries := 0, (backoff{minHedgeDelay, maxRetryDelay}); ; retryCount++ {
		value, err := request()
		if value != nil {
			return value, nil
		}
		isBehind := errors.Is(err, ErrOlderBlock) || GetErrorCode(err) == api.CodeNotReady
		if !isBehind || retryCount == olderRetryCount || ctx.Err() != nil {
			return nil, err
		}
		retries.sleep(ctx, nil)
	}
}

// readAccount returns one endpoint's verified state of address, which reflects at least the block minimumNumber.
func (c *Client) readAccount(ctx context.Context, endpoint *Endpoint, address protocol.Address, minimumNumber uint64) (*Account, error) {
	answer, err := endpoint.GetAccountAllowingStale(ctx, address)
	if err != nil {
		return nil, err
	}
	account, err := c.verifier.ForEndpoint(ctx, endpoint).VerifyAccount(address, answer)
	if err == nil && account.GetCompleteNumber() < minimumNumber {
		err = fmt.Errorf("%w: number %d, expected at least %d", ErrOlderBlock, account.GetCompleteNumber(), minimumNumber)
	}
	if err != nil {
		return nil, endpoint.wrapError(err)
	}
	account.isStale = answer.IsStale
	return account, nil
}

// errNotFinal reports an answer without a receipt.
var errNotFinal = errors.New("the transfer has no final result")

// GetReceipt returns the receipt of a transfer, preferring an executed or failed result to a skipped one.
// It asks every endpoint before it fails, since few hosts hold a bucket. An error does not prove that the transfer is not final.
func (c *Client) GetReceipt(ctx context.Context, id protocol.Hash) (*Receipt, error) {
	return c.requestReceipt(ctx, id, c.endpoints.listAllEndpoints)
}

// requestReceipt is GetReceipt for the producers and hosts that listEndpoints returns.
func (c *Client) requestReceipt(ctx context.Context, id protocol.Hash, listEndpoints func(api.Role) []*Endpoint) (*Receipt, error) {
	endpoints := slices.Concat(listEndpoints(api.RoleProducer), listEndpoints(api.RoleChecker))
	getNumber := func(receipt *Receipt) uint64 { return receipt.Certificate.Header.Number }
	receipt, err := requestVerified(ctx, c, endpoints, c.answerTimer, getNumber, func(ctx context.Context, endpoint *Endpoint) (*Receipt, error) {
		receipt, err := c.readReceipt(ctx, endpoint, id, 0)
		if err == nil && receipt.Proof.Result == protocol.ResultSkipped {
			err = errNotFinal
		}
		return receipt, err
	})
	if receipt != nil {
		return receipt, nil
	}
	return nil, err
}

func (c *Client) readReceipt(ctx context.Context, endpoint *Endpoint, id protocol.Hash, waitTimeout time.Duration) (*Receipt, error) {
	answer, err := endpoint.GetTransaction(ctx, id, waitTimeout)
	if err != nil {
		return nil, err
	}
	if len(answer.Receipt) == 0 {
		return nil, fmt.Errorf("%s: %w", endpoint.URL, errNotFinal)
	}
	receipt, err := c.verifier.ForEndpoint(ctx, endpoint).VerifyReceipt(answer.Receipt)
	if err == nil && receipt.ID != id {
		err = fmt.Errorf("%w: the receipt is of transaction %s, expected %s", protocol.ErrInvalid, receipt.ID, id)
	}
	if err != nil {
		return nil, endpoint.wrapError(err)
	}
	return receipt, nil
}
