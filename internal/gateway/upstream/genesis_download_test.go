package upstream

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

func TestSilentUpstreamDoesNotDelayTheGenesisUntilItsTimeout(t *testing.T) {
	t.Parallel()
	_, network := newSuccessor()
	// Whichever upstream is asked first stays silent.
	var requestCount atomic.Int32
	onRequest := func() {
		if requestCount.Add(1) == 1 {
			<-t.Context().Done()
		}
	}
	var urls []string
	for range 2 {
		urls = append(urls, serveGenesis(t, *network.Genesis, func(*protocol.Genesis) {}, onRequest))
	}
	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout/2)
	defer cancel()
	start := time.Now()
	if _, err := fetchFrom(ctx, network, urls...); err != nil {
		t.Errorf("there is no genesis after %s: %v", time.Since(start), err)
	}
}
