package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// epochPageLength epochs have at most 270 KB with a pool of 20,000. A call that ends early loses at most one page.
	epochPageLength = 8
	// maxEpochSourceCount bounds the requests that an endpoint causes by naming a false epoch.
	maxEpochSourceCount = 8
	// announcementTimeout bounds the wait of a payment for an announced epoch.
	announcementTimeout = time.Second
)

// epochSearch is one download of epochs, which ends once no call waits for it.
type epochSearch struct {
	// ended is closed once err is set.
	ended  chan struct{}
	err    error
	cancel context.CancelFunc
	// waiters holds the context of each waiting call.
	waiters map[*context.Context]bool
}

// epochSearches lets concurrent calls share a download.
type epochSearches struct {
	mutex sync.Mutex
	// byHash is keyed by the sought hash, so that the search for a false one delays no other.
	byHash map[protocol.Hash]*epochSearch
}

// waitForSearch returns the result of the running search for hash, or else of a new call of run.
// The bytes of the search count as progress of ctx.
func (s *epochSearches) waitForSearch(ctx context.Context, hash protocol.Hash, run func(context.Context) error) error {
	s.mutex.Lock()
	search := s.byHash[hash]
	if search == nil || isClosed(search.ended) {
		search = s.startSearch(run)
		s.byHash[hash] = search
	}
	search.waiters[&ctx] = true
	s.mutex.Unlock()
	var err error
	select {
	case <-search.ended:
		err = search.err
	case <-ctx.Done():
		err = getContextError(ctx)
	}
	s.mutex.Lock()
	delete(search.waiters, &ctx)
	isLast := len(search.waiters) == 0
	if isLast && s.byHash[hash] == search {
		delete(s.byHash, hash)
	}
	s.mutex.Unlock()
	if isLast {
		search.cancel()
		<-search.ended
	}
	return err
}

func (s *epochSearches) startSearch(run func(context.Context) error) *epochSearch {
	ctx, cancel := context.WithCancel(context.Background())
	search := &epochSearch{ended: make(chan struct{}), cancel: cancel, waiters: map[*context.Context]bool{}}
	go func() {
		defer close(search.ended)
		search.err = run(withDownloadObserver(ctx, func(size int, _ bool) {
			s.mutex.Lock()
			waiters := slices.Collect(maps.Keys(search.waiters))
			s.mutex.Unlock()
			for _, waiter := range waiters {
				reportDownload(*waiter, size, true)
			}
		}))
	}()
	return search
}

// searchEpoch adds the epochs up to the one with hash, and any announced one. It asks source first, unless that is nil.
func (c *Client) searchEpoch(ctx context.Context, hash protocol.Hash, source *Endpoint) error {
	epochs := c.verifier.epochs
	type result struct {
		source  *Endpoint
		hasMore bool
	}
	readPage := func(ctx context.Context, endpoint *Endpoint) (result, error) {
		epochs.loadStored()
		firstIndex := epochs.getNextIndex()
		page, err := requestJSON[api.EpochPage](ctx, endpoint, fmt.Sprintf("/v1/epochs?from=%d&limit=%d", firstIndex, epochPageLength), nil, maxPageSize)
		if err != nil {
			return result{}, err
		}
		// Short pages would let an endpoint choose the count of round trips.
		err = epochs.addPage(page)
		isFull := epochs.getNextIndex() >= firstIndex+epochPageLength
		if err == nil && !isFull && !epochs.hasEpoch(hash) {
			err = errors.New("has no such epoch")
		}
		return result{endpoint, isFull && page.HasMore}, endpoint.wrapError(err)
	}
	return c.epochSearches.waitForSearch(ctx, hash, func(ctx context.Context) error {
		for last := (result{source: source}); last.hasMore || !epochs.hasEpoch(hash); {
			endpoints, firstIndex := c.endpoints.listEndpoints(anyRole), epochs.getNextIndex()
			if last.source != nil {
				endpoints = preferEndpoint(last.source, endpoints)
			}
			if source != nil {
				endpoints = endpoints[:min(len(endpoints), maxEpochSourceCount)]
			}
			var err error
			last, err = hedgeRequests(ctx, c, endpoints, c.pageTimer.GetDelay(), requestTimeout, readPage)
			if err != nil && !epochs.hasEpoch(hash) && (epochs.getNextIndex() == firstIndex || ctx.Err() != nil) {
				return err
			}
		}
		return nil
	})
}

// fetchEpochOf asks the endpoints until one proves the epoch of header.
func (c *Client) fetchEpochOf(ctx context.Context, header *protocol.Header) error {
	epochs := c.verifier.epochs
	if epochs.isUnknown(header) {
		epochs.loadStored()
	}
	if !epochs.isUnknown(header) {
		return nil
	}
	if err := c.searchEpoch(ctx, header.RegistryHash, nil); err != nil {
		return fmt.Errorf("%w: number %d names an epoch after %d, the latest in the store, and fetching it failed: %w", protocol.ErrUnknownEpoch, header.Number, epochs.getNextIndex()-1, err)
	}
	return nil
}

// lacksAnnouncedEpoch reports whether the latest block announces an epoch whose parameters the client does not know.
func (c *Client) lacksAnnouncedEpoch() bool {
	hash := c.GetLatestCertificate().Header.NextEpochHash
	return hash != protocol.Hash{} && !c.verifier.epochs.hasEpoch(hash)
}

// fetchAnnouncedEpoch tries to add that epoch. A payment goes on without it, since producers could withhold it.
func (c *Client) fetchAnnouncedEpoch(ctx context.Context) {
	if hash := c.GetLatestCertificate().Header.NextEpochHash; c.lacksAnnouncedEpoch() && hash != (protocol.Hash{}) {
		c.verifier.epochs.loadStored()
		ctx, _, cancel := withDownloadTimeout(ctx, c.pageTimer.GetDelay()+announcementTimeout)
		defer cancel()
		_ = c.searchEpoch(ctx, hash, nil)
	}
}
