package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// noticeCopyCount endpoints of each role get a notice, among which there should be an honest host.
const noticeCopyCount = 8

// SubmitNotices calls POST /v1/notices.
func (e *Endpoint) SubmitNotices(ctx context.Context, notices []protocol.Notice) error {
	request := &api.NoticesRequest{}
	for index := range notices {
		request.Notices = append(request.Notices, protocol.Encode(&notices[index]))
	}
	_, err := requestJSON[api.NoticesAnswer](ctx, e, "/v1/notices", request, maxPageSize)
	return err
}

// SubmitNotices sends notices to random hosts and producers, and returns how many claim to have stored all of them.
// It fails if none does. Once an honest host has a notice, hosts approve no update that omits it for over a grace period.
// Only a later result of GetBonds proves the change. Repeating the call is harmless.
func (c *Client) SubmitNotices(ctx context.Context, notices []protocol.Notice) (acceptedCount int, _ error) {
	var endpoints []*Endpoint
	for _, role := range []api.Role{api.RoleChecker, api.RoleProducer} {
		sample := slices.DeleteFunc(c.endpoints.sampleEndpoints(role), func(candidate *Endpoint) bool {
			return slices.ContainsFunc(endpoints, func(other *Endpoint) bool { return other.URL == candidate.URL })
		})
		endpoints = append(endpoints, sample[:min(len(sample), noticeCopyCount)]...)
	}
	if len(endpoints) == 0 {
		return 0, ErrNoEndpoint
	}
	errs := make([]error, len(endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range endpoints {
		requests.Go(func() {
			for page := range slices.Chunk(notices, protocol.MaxNoticeListCount) {
				requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
				errs[index] = RetryWhileBusy(requestContext, func() error { return endpoint.SubmitNotices(requestContext, page) })
				if cancel(); errs[index] != nil {
					c.endpoints.recordFailure(endpoint)
					return
				}
			}
		})
	}
	requests.Wait()
	if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) == len(endpoints) {
		return 0, fmt.Errorf("none of %d endpoints has accepted the notices: %w", len(endpoints), errors.Join(errs[:min(len(errs), maxReportedErrors)]...))
	}
	return len(endpoints) - len(errs), nil
}

// ExitBonds asks the next update to take bonds out of the pool for good, and is otherwise SubmitNotices. Each bond must
// belong to ownerKey. Its host must keep voting while the bond is leaving, and the stake is repaid after unbonding_epochs.
func (c *Client) ExitBonds(ctx context.Context, ownerKey protocol.PrivateKey, bonds []protocol.Bond) (acceptedCount int, _ error) {
	var exits []protocol.Notice
	for index := range bonds {
		if owner := bonds[index].OwnerKey; owner != ownerKey.PublicKey() {
			return 0, fmt.Errorf("%w: bond %d belongs to %s, not to %s", protocol.ErrInvalid, bonds[index].ID, owner.Address(), ownerKey.PublicKey().Address())
		}
		exits = append(exits, *protocol.NewExitNotice(c.chain.ID, bonds[index].ID, ownerKey))
	}
	return c.SubmitNotices(ctx, exits)
}
