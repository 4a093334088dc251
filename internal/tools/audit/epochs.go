package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxFallbackCount bounds the endpoints that are asked for epochs besides the one that served a value.
	maxFallbackCount = 16
	// maxEpochDownloadCount bounds the concurrent downloads, which have the same content and share the audit's link.
	maxEpochDownloadCount = 2
)

// errMissingEpochs replaces the error of a value that may be valid in an epoch whose download failed. It accuses nobody.
var errMissingEpochs = fmt.Errorf("%w: the download of the epoch proofs failed", ErrUnavailable)

// epochFetcher extends the audit's chain with the epochs that endpoints prove. It is safe for concurrent use.
type epochFetcher struct {
	// chain is live.
	chain *protocol.Chain
	// ctx is that of the whole audit.
	ctx           context.Context
	downloadSlots chan struct{}
	advanceMutex  sync.Mutex
	advance       func(*protocol.Chain)
}

// followEpochs replaces the chain of options with one that gains epochs.
func followEpochs(ctx context.Context, options *Options) {
	f := &epochFetcher{ctx: ctx, downloadSlots: make(chan struct{}, maxEpochDownloadCount)}
	f.chain, f.advance = protocol.NewLiveChain(options.Chain)
	options.Chain, options.epochs = f.chain, f
}

// adoptChain takes the verified epochs of extended.
func (f *epochFetcher) adoptChain(extended *protocol.Chain) {
	f.advanceMutex.Lock()
	defer f.advanceMutex.Unlock()
	if extended.GetLatestEpoch().Index > f.chain.GetLatestEpoch().Index {
		f.advance(extended)
	}
}

// fetchEpochsAfter downloads the epochs of endpoint, unless the chain has one after index. It returns nil for an answer that is
// conclusive: a complete one, an invalid proof, or that of a release without epochs.
func (f *epochFetcher) fetchEpochsAfter(index uint64, endpoint *client.Endpoint) error {
	f.downloadSlots <- struct{}{}
	defer func() { <-f.downloadSlots }()
	if f.chain.GetLatestEpoch().Index > index {
		return nil
	}
	ctx, cancel := context.WithTimeout(f.ctx, requestTimeout)
	defer cancel()
	extended, err := client.FetchEpochs(ctx, f.chain, endpoint)
	if f.adoptChain(extended); provesMisconduct(err) || client.GetErrorCode(err) == api.CodeNotFound {
		return nil
	}
	return err
}

// provesMisconduct reports an answer that fails verification. Bytes that do not decode prove nothing, since a proxy may have
// truncated or replaced them.
func provesMisconduct(err error) bool {
	return errors.Is(err, protocol.ErrInvalid) && !errors.Is(err, client.ErrBadResponse)
}

// verifyWithEpochs runs verify, and again after each download that adds an epoch. An honest node has the epoch of every value
// that it serves, so the error of verify is returned once source has supplied all of its epochs, or else every fallback has.
// Otherwise the error is errMissingEpochs. source is nil for a value from a file.
func (f *epochFetcher) verifyWithEpochs(source *client.Endpoint, fallbacks []*client.Endpoint, verify func() error) error {
	index, endpoints := f.chain.GetLatestEpoch().Index, fallbacks[:min(len(fallbacks), maxFallbackCount)]
	if source != nil {
		endpoints = slices.Concat([]*client.Endpoint{source}, endpoints)
	}
	var downloadErr error
	err := verify()
	for err != nil && len(endpoints) > 0 {
		fetchErr := f.fetchEpochsAfter(index, endpoints[0])
		if latest := f.chain.GetLatestEpoch().Index; latest > index {
			index, err = latest, verify()
		} else if fetchErr == nil && endpoints[0] == source {
			return err
		} else {
			downloadErr, endpoints = cmp.Or(downloadErr, fetchErr), endpoints[1:]
		}
	}
	if err != nil && downloadErr != nil {
		return fmt.Errorf("%w (%s), and without them: %s", errMissingEpochs, downloadErr.Error(), err.Error())
	}
	return err
}

// withEpochs returns verify for the values that source serves. source is nil for a history.
// A value that it cannot judge makes the audit incomplete.
func withEpochs[T any](a *auditor, source *node, verify func(T) error) func(T) error {
	return func(value T) error {
		var endpoint *client.Endpoint
		var producers []*client.Endpoint
		if source != nil {
			endpoint = source.Endpoint
		}
		for _, producer := range a.nodes[:a.producerCount] {
			if producer != source {
				producers = append(producers, producer.Endpoint)
			}
		}
		err := a.epochs.verifyWithEpochs(endpoint, producers, func() error { return verify(value) })
		if errors.Is(err, errMissingEpochs) {
			a.report.update(func() { a.missingEpochsErr = err })
		}
		return err
	}
}
