package epochs_test

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// A gateway can send to a host's handle, but the answer arrives from the upstream that claims the host's name.
func TestGatewayDownloadsStatesOnlyFromItsSources(t *testing.T) {
	f := newFixture(t, 12)
	n, sourceRequestCount := f.startNode(firstHost, storage.NewMemoryDatabase()), 0
	f.startNode(firstHost+1, storage.NewMemoryDatabase())
	f.network.Filter = func(_, recipient wire.Peer, message wire.Message) bool {
		if _, isRequest := message.(*wire.EpochStateRequest); !isRequest {
			return true
		} else if !slices.Contains(n.Sources, recipient) {
			t.Errorf("the gateway requests a state from peer %d, expected one of %v", recipient, n.Sources)
		}
		sourceRequestCount++
		return sourceRequestCount > 6
	}
	f.SkipToNextEpoch()
	f.startCurrentNode(producer)
	f.followChain(n, producer)
	f.requireLatestState(n)
}
