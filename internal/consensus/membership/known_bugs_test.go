package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// Filling an empty class from another would let one removal change two uplinks (journal/bugs/default-pinned-hosts.md).
func TestKnownBugMeshHostsOfOneClassYieldOneDefaultPinnedHost(t *testing.T) {
	pinned := NewChainDirectory(newOverlayChain()).NewOverlay(func(peer wire.Peer) bool { return peer < 8 || peer < 48 && peer%defaultPinnedCount == 0 }, nil).ListPinnedHosts()
	var violation error
	if len(pinned) < defaultPinnedCount {
		violation = fmt.Errorf("%d of 10 mesh hosts are pinned, expected %d", len(pinned), defaultPinnedCount)
	}
	knownbug.ExpectFailure(t, violation)
}

// Any other choice changes the uplinks of existing address books (journal/bugs/default-pinned-hosts.md).
func TestKnownBugPinnedHostFillsTwoUplinkPositions(t *testing.T) {
	const firstLeaf = 16 // 8 producers, 4 pinned hosts and 4 unpinned ones precede it.
	uplinks := NewChainDirectory(newOverlayChain()).NewOverlay(func(peer wire.Peer) bool { return peer < firstLeaf }, nil).GetUplinks(firstLeaf)
	var violation error
	if len(slices.Compact(slices.Sorted(slices.Values(uplinks[:])))) < UplinkCount {
		violation = fmt.Errorf("uplinks are %v, expected %d distinct ones of %d candidates", *uplinks, UplinkCount, firstLeaf)
	}
	knownbug.ExpectFailure(t, violation)
}
