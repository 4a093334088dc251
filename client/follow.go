package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// followStreamCount endpoints announce new blocks, so that one that is slow or silent delays nothing.
	followStreamCount = 2
	// followWindow blocks are downloaded at once during a backlog.
	followWindow = 4
	// followHedgeDelay is what one paused endpoint adds to a block.
	followHedgeDelay = 500 * time.Millisecond
)

// FinalBlock is a block whose transfers and results a verified certificate commits to. Its transfers' signatures are not checked.
type FinalBlock struct {
	*protocol.Block
	Certificate *protocol.Certificate
	// IDs is parallel to Transfers.
	IDs []protocol.Hash
}

// FollowOptions configure FollowBlocks. OnBlock is required.
type FollowOptions struct {
	// After is the number of the last block that the caller has processed.
	After uint64
	// OnBlock receives consecutive blocks, also empty ones. Its error ends the call.
	OnBlock func(*FinalBlock) error
	// OnError receives the cause each time that no endpoint serves a final block, or no block is new for Config.HaltTimeout.
	// The call continues. Calls may be concurrent.
	OnError func(error)
}

// FollowBlocks passes every final block above options.After to options.OnBlock. It downloads whole blocks, so its cost depends on
// the chain's rate and not on the count of accounts of interest. It returns when ctx ends, after a conflict, or with an error of OnBlock.
func (c *Client) FollowBlocks(ctx context.Context, options FollowOptions) error {
	if options.OnBlock == nil {
		return errors.New("FollowOptions.OnBlock is required")
	}
	if options.OnError == nil {
		options.OnError = func(error) {}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.alarm, func() { cancel(context.Cause(c.alarm)) })()
	advances, downloads := make(chan struct{}, 1), make(chan chan *FinalBlock, followWindow-1)
	for index := range followStreamCount {
		tasks.Go(func() { c.certificates.streamCertificates(ctx, index, advances) })
	}
	tasks.Go(func() {
		for number := options.After + 1; c.certificates.waitForNumber(ctx, number, advances, options.OnError); number++ {
			download := make(chan *FinalBlock, 1)
			select {
			case downloads <- download:
				tasks.Go(func() { download <- c.downloadFinalBlock(ctx, number, options.OnError) })
			case <-ctx.Done():
			}
		}
		close(downloads)
	})
	for download := range downloads {
		if block := <-download; ctx.Err() == nil {
			if err := options.OnBlock(block); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

// streamCertificates verifies the certificates that the producer of the given rank announces, and signals advances after each.
func (r *certificateReader) streamCertificates(ctx context.Context, rank int, advances chan<- struct{}) {
	c := r.client
	for retries := newWatchBackoff(); ctx.Err() == nil; retries.sleep(ctx, nil) {
		endpoints := c.endpoints.listEndpoints(api.RoleProducer)
		if rank >= len(endpoints) {
			continue
		}
		endpoint := endpoints[rank]
		_ = endpoint.StreamEvents(ctx, "", func(event Event) error {
			var answer api.Certificate
			if event.Name != api.EventCertificate {
				return nil
			} else if err := json.Unmarshal(event.Data, &answer); err != nil || answer.Number <= c.getLatestNumber() {
				return err
			}
			_, err := c.verifier.ForEndpoint(ctx, endpoint).VerifyCertificate(answer.Certificate)
			if err == nil {
				retries = newWatchBackoff()
				sendSignal(advances)
			}
			return err
		})
		c.endpoints.recordFailure(endpoint)
	}
}

// waitForNumber returns true once number is final, and false once ctx has ended. It polls when the streams are late.
func (r *certificateReader) waitForNumber(ctx context.Context, number uint64, advances <-chan struct{}, onError func(error)) bool {
	c := r.client
	startTime, interval := time.Now(), c.getBlockInterval()
	for ctx.Err() == nil && c.getLatestNumber() < number {
		select {
		case <-advances:
		case <-ctx.Done():
		case <-time.After(interval + max(interval/4, minRetryDelay)):
			_, err := c.RefreshLatestCertificate(ctx)
			if ctx.Err() == nil && c.getLatestNumber() < number && time.Since(startTime) > c.clock.getHaltTimeout() {
				onError(errors.Join(fmt.Errorf("%w: no endpoint has number %d", ErrHalted, number), err))
			}
		}
	}
	return ctx.Err() == nil
}

// downloadFinalBlock returns nil only once ctx has ended.
func (c *Client) downloadFinalBlock(ctx context.Context, number uint64, onError func(error)) *FinalBlock {
	for retries := (backoff{minHedgeDelay / 4, maxRetryDelay}); ; {
		certificate, err := c.GetCertificate(ctx, number)
		if err == nil {
			var block *protocol.Block
			if block, err = c.requestBlock(ctx, number, certificate.Header.Hash(), followHedgeDelay); err == nil {
				return &FinalBlock{Block: block, Certificate: certificate, IDs: protocol.ComputeTransferIDs(c.chain.ID, block.Transfers)}
			}
		}
		if ctx.Err() != nil {
			return nil
		}
		onError(fmt.Errorf("no endpoint serves number %d: %w", number, err))
		retries.sleep(ctx, err)
	}
}

// GetCertificate returns the verified certificate of a final block. It makes no request for the latest verified one.
func (c *Client) GetCertificate(ctx context.Context, number uint64) (*protocol.Certificate, error) {
	if latest := c.GetLatestCertificate(); latest.Header.Number == number {
		return latest, nil
	}
	return c.certificates.requestCertificate(ctx, number)
}
