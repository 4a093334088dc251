package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// ErrDeadlineMissed is wrapped by the error for final blocks that provably ignore an inclusion list. More than a third
// of the stake is then dishonest. The transfer may still execute.
var ErrDeadlineMissed = errors.New("alarm: the checkers broke the promise of an inclusion list")

// checkDeadline examines one list of an open transfer whose deadline is at most number.
func (d *delivery) checkDeadline(ctx context.Context, number uint64) {
	for _, outgoing := range d.listOpenTransfers() {
		list := outgoing.uncheckedList.Load()
		if list == nil || list.Deadline() > number {
			continue
		}
		var err error
		if d.client.chain.IsDeadlineMissed(list, func(number uint64) (set protocol.ListSet, isKnown bool) {
			set, isKnown, err = d.client.certificates.requestResolvedSet(ctx, number)
			return set, isKnown
		}) {
			d.onAlarm(fmt.Errorf("%w: list %s holds transfer %s, but number %d is final and no block resolved it", ErrDeadlineMissed, list.Proposal.Hash(), outgoing.id, list.Deadline()))
		} else if err == nil {
			outgoing.uncheckedList.Store(nil)
		}
		return
	}
}

// requestResolvedSet returns the list set that a final block resolves. It is unknown if the endpoint serves another
// certificate than the named one.
func (r *certificateReader) requestResolvedSet(ctx context.Context, number uint64) (_ protocol.ListSet, isKnown bool, _ error) {
	certificate, err := r.requestCertificate(ctx, number)
	if err != nil || certificate.Header.ResolvedListsHash == protocol.ListSet(nil).Hash() {
		return nil, err == nil, err
	}
	named, err := r.requestCertificate(ctx, number-r.client.chain.GetDepth())
	if err != nil {
		return nil, false, err
	}
	return named.ListSet, named.ListSet.Hash() == certificate.Header.ResolvedListsHash, nil
}

func (r *certificateReader) requestCertificate(ctx context.Context, number uint64) (*protocol.Certificate, error) {
	c := r.client
	return requestVerified(ctx, c, c.endpoints.listEndpoints(anyRole), c.answerTimer, nil, func(ctx context.Context, endpoint *Endpoint) (*protocol.Certificate, error) {
		answer, err := endpoint.GetCertificate(ctx, number)
		if err != nil {
			return nil, err
		}
		certificate, err := c.verifier.ForEndpoint(ctx, endpoint).VerifyCertificate(answer.Certificate)
		if err == nil && certificate.Header.Number != number {
			return nil, fmt.Errorf("%s: %w: the certificate is not that of number %d", endpoint.URL, protocol.ErrInvalid, number)
		}
		return certificate, err
	})
}
