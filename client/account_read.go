package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/api"
)

// accountRead is one read of a sender's account from the producers. It continues after a payment has stopped waiting
// for it, so that slow denials still show censorship.
type accountRead struct {
	// ended is closed once account or err is set.
	ended   chan struct{}
	account *Account
	err     error
	// denied is closed once over a third of the producers have denied the read, which fewer faulty ones cannot cause.
	denied chan struct{}
}

// startRead requests the account until the sender's lifetime ends. The caller holds the mutex.
func (r *accountReader) startRead() *accountRead {
	s, read := r.sender, &accountRead{ended: make(chan struct{}), denied: make(chan struct{})}
	if read.err = context.Cause(s.lifetime); read.err != nil {
		close(read.ended)
		return read
	}
	var deniers sync.Map
	var denialCount atomic.Int64
	reportDenial := sync.OnceFunc(func() { close(read.denied) })
	s.tasks.Go(func() {
		defer close(read.ended)
		read.account, read.err = s.client.requestObservedAccount(s.lifetime, s.address, func(endpoint *Endpoint) {
			// A host that has not stated its role denies reads too.
			hasRole, producerCount := s.client.endpoints.countRole(api.RoleProducer, endpoint)
			if _, isCounted := deniers.LoadOrStore(endpoint.base, true); hasRole && !isCounted && 3*int(denialCount.Add(1)) > min(producerCount, maxAttemptCount) {
				reportDenial()
			}
		})
		if errors.Is(read.err, errDenied) || errors.Is(read.err, ErrNoEndpoint) {
			reportDenial()
		}
	})
	return read
}

// waitForAccount returns the read's result, or the error of ctx.
func (r *accountRead) waitForAccount(ctx context.Context) (*Account, error) {
	select {
	case <-r.ended:
		return r.account, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// waitUnlessDenied is waitForAccount, but returns errDenied as soon as the read is denied.
func (r *accountRead) waitUnlessDenied(ctx context.Context) (*Account, error) {
	select {
	case <-r.ended:
	case <-r.denied:
	case <-ctx.Done():
	}
	switch {
	case isClosed(r.ended):
		return r.account, r.err
	case isClosed(r.denied):
		return nil, errDenied
	}
	return nil, ctx.Err()
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
