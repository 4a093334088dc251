package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// refreshEndpointCount is the count of endpoints that one refresh asks for a newer block.
const refreshEndpointCount = 4

// RefreshLatestCertificate asks a few endpoints for a newer block and returns the latest verified one.
// It fails only if none answers. Calls within a quarter of a block interval share their requests.
func (c *Client) RefreshLatestCertificate(ctx context.Context) (*protocol.Certificate, error) {
	select {
	case c.refreshSlot <- struct{}{}:
		defer func() { <-c.refreshSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if time.Since(c.refreshTime) > c.chain.BlockInterval()/4 {
		err := c.requestNewerCertificate(ctx)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		c.refreshTime, c.refreshError = time.Now(), err
	}
	if err := cmp.Or(c.saveProgress(), c.refreshError); err != nil {
		return nil, err
	}
	return c.GetLatestCertificate(), nil
}

// requestNewerCertificate asks its endpoints at once. After the first answer it waits for the others at most HedgeDelay.
func (c *Client) requestNewerCertificate(ctx context.Context) error {
	endpoints := c.endpoints.listEndpoints(anyRole)
	endpoints = endpoints[:min(len(endpoints), refreshEndpointCount)]
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	errs := make([]error, len(endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range endpoints {
		requests.Go(func() {
			if errs[index] = c.verifyLatestCertificate(ctx, endpoint.Endpoint); errs[index] != nil {
				endpoint.recordFailure()
			} else {
				time.AfterFunc(c.config.HedgeDelay, cancel)
			}
		})
	}
	requests.Wait()
	if slices.Contains(errs, nil) {
		return nil
	}
	return cmp.Or(errors.Join(errs...), ErrNoEndpoint)
}

// verifyLatestCertificate downloads the endpoint's latest certificate, unless the endpoint claims the client's own block.
func (c *Client) verifyLatestCertificate(ctx context.Context, endpoint *Endpoint) error {
	status, err := endpoint.GetStatus(ctx)
	if err != nil || status.FinalHash == c.GetLatestCertificate().Header.Hash() {
		return err
	}
	answer, err := endpoint.GetLatestCertificate(ctx)
	if err == nil {
		_, err = c.verifier.VerifyCertificate(answer.Certificate)
	}
	return err
}
