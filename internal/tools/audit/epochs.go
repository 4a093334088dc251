package audit

import (
	"context"
	"sync"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// epochSourceCount bounds the endpoints that are asked for epochs. They are spread over all, and include the first.
const epochSourceCount = 16

// epochFetcher extends the audit's chain with the epochs that endpoints prove. It is safe for concurrent use.
type epochFetcher struct {
	// chain is live.
	chain     *protocol.Chain
	endpoints []*client.Endpoint
	// ctx is that of the whole audit.
	ctx context.Context
	// fetchMutex allows one fetch at a time, and is acquired before advanceMutex.
	fetchMutex, advanceMutex sync.Mutex
	advance                  func(*protocol.Chain)
}

// followEpochs replaces the chain of options with one that gains epochs.
func followEpochs(ctx context.Context, options *Options) {
	f := &epochFetcher{ctx: ctx}
	f.chain, f.advance = protocol.NewLiveChain(options.Chain)
	count := min(len(options.Endpoints), epochSourceCount)
	for index := range count {
		f.endpoints = append(f.endpoints, client.NewEndpoint(options.Endpoints[index*len(options.Endpoints)/count], nil))
	}
	options.Chain, options.epochs = f.chain, f
}

// adoptChain takes the verified epochs of extended, and reports whether any is new. f may be nil.
func (f *epochFetcher) adoptChain(extended *protocol.Chain) bool {
	if f == nil {
		return false
	}
	f.advanceMutex.Lock()
	defer f.advanceMutex.Unlock()
	isNew := extended.GetLatestEpoch().Index > f.chain.GetLatestEpoch().Index
	if isNew {
		f.advance(extended)
	}
	return isNew
}

// fetchEpochsAfter reports whether the chain has, or an endpoint proves, an epoch after the one with index.
func (f *epochFetcher) fetchEpochsAfter(index uint64) bool {
	f.fetchMutex.Lock()
	defer f.fetchMutex.Unlock()
	if f.chain.GetLatestEpoch().Index > index {
		return true
	}
	ctx, cancel := context.WithTimeout(f.ctx, statusTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, endpoint := range f.endpoints {
		requests.Go(func() {
			if extended, err := client.FetchEpochs(ctx, f.chain, endpoint); f.adoptChain(extended) && err == nil {
				cancel()
			}
		})
	}
	requests.Wait()
	return f.chain.GetLatestEpoch().Index > index
}

// withEpochs returns verify with a retry: a value that fails may belong to an epoch that began after the last fetch.
func withEpochs[T any](options *Options, verify func(T) error) func(T) error {
	return func(value T) error {
		for {
			latest := options.Chain.GetLatestEpoch()
			if err := verify(value); err == nil || options.epochs == nil || !options.epochs.fetchEpochsAfter(latest.Index) {
				return err
			}
		}
	}
}
