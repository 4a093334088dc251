package membership

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// Filling an empty class from another would let one removal change two uplinks (journal/default-pinned-hosts.md).
func TestKnownBugMeshHostsOfOneClassYieldOneDefaultPinnedHost(t *testing.T) {
	pinned := NewOverlay(newOverlayChain(), func(peer wire.Peer) bool { return peer < 8 || peer < 48 && peer%defaultPinnedCount == 0 }, nil).ListPinnedHosts()
	var violation error
	if len(pinned) < defaultPinnedCount {
		violation = fmt.Errorf("%d of 10 mesh hosts are pinned, expected %d", len(pinned), defaultPinnedCount)
	}
	knownbug.ExpectFailure(t, violation)
}
