package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// refreshEndpointCount is the count of endpoints that one refresh asks for a newer block.
const refreshEndpointCount = 4

// mixEndpoints takes refreshEndpointCount endpoints, half from each role if it can, since one role may fail as a whole.
func mixEndpoints(first, second []*Endpoint) []*Endpoint {
	half := min(len(first), refreshEndpointCount/2)
	mixed := slices.Concat(first[:half], second, first[half:])
	return mixed[:min(len(mixed), refreshEndpointCount)]
}

// RefreshLatestCertificate asks a few endpoints for a newer block and returns the latest verified one.
// It fails only if none answers. Calls within a quarter of a block interval share their requests.
func (c *Client) RefreshLatestCertificate(ctx context.Context) (*protocol.Certificate, error) {
	err := c.certificates.refreshes.run(ctx, c.getBlockInterval()/4, c.certificates.requestNewerCertificate)
	if err := cmp.Or(c.recorder.saveProgress(), err); err != nil {
		return nil, err
	}
	return c.GetLatestCertificate(), nil
}

// certificateReader requests and verifies certificates.
type certificateReader struct {
	client *Client
	// refreshes and polls let concurrent callers share a request for the latest one.
	refreshes, polls *sharedRequest
}

// requestNewerCertificate asks its endpoints at once. After the first answer it waits for the others at most one hedge delay.
func (r *certificateReader) requestNewerCertificate(ctx context.Context) error {
	c := r.client
	endpoints := mixEndpoints(c.endpoints.sampleEndpoints(api.RoleProducer), c.endpoints.sampleEndpoints(api.RoleChecker))
	ctx, _, cancel := withDownloadTimeout(ctx, requestTimeout)
	defer cancel()
	errs := make([]error, len(endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range endpoints {
		requests.Go(func() {
			if errs[index] = r.verifyLatestCertificate(ctx, endpoint); errs[index] != nil {
				c.endpoints.recordFailure(endpoint)
			} else {
				time.AfterFunc(max(c.answerTimer.GetDelay(), initialHedgeDelay), cancel)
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
func (r *certificateReader) verifyLatestCertificate(ctx context.Context, endpoint *Endpoint) error {
	status, err := endpoint.GetStatus(ctx)
	if err != nil || status.FinalHash == r.client.GetLatestCertificate().Header.Hash() {
		return err
	}
	_, err = r.readLatestCertificate(ctx, endpoint)
	return err
}

// pollLatestCertificate asks one producer or one host for its latest block. Every waiting wallet does this during
// a stall, so it is a single request, which the client's concurrent deliveries share.
func (r *certificateReader) pollLatestCertificate(ctx context.Context, isHostPreferred bool) error {
	c := r.client
	return r.polls.run(ctx, minRetryDelay/2, func(ctx context.Context) error {
		ctx, _, cancel := withDownloadTimeout(ctx, requestTimeout/4)
		defer cancel()
		first, second := c.endpoints.listEndpoints(api.RoleProducer), c.endpoints.sampleEndpoints(api.RoleChecker)
		if isHostPreferred {
			first, second = second, first
		}
		_, err := requestVerified(ctx, c, mixEndpoints(first, second), c.answerTimer, nil, r.readLatestCertificate)
		return err
	})
}

func (r *certificateReader) readLatestCertificate(ctx context.Context, endpoint *Endpoint) (*protocol.Certificate, error) {
	answer, err := endpoint.GetLatestCertificate(ctx)
	if err != nil {
		return nil, err
	}
	return r.client.verifier.ForEndpoint(ctx, endpoint).VerifyCertificate(answer.Certificate)
}

// sharedRequest lets concurrent and closely following callers share one request.
type sharedRequest struct {
	// slot admits one caller at a time, and guards endTime and err.
	slot    chan struct{}
	endTime time.Time
	err     error
}

func newSharedRequest() *sharedRequest { return &sharedRequest{slot: make(chan struct{}, 1)} }

// run calls request unless a call has ended within maxAge, and returns the latest call's error.
func (s *sharedRequest) run(ctx context.Context, maxAge time.Duration, request func(context.Context) error) error {
	select {
	case s.slot <- struct{}{}:
		defer func() { <-s.slot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if time.Since(s.endTime) > maxAge {
		err := request(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		s.endTime, s.err = time.Now(), err
	}
	return s.err
}
