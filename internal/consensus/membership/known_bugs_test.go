package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

func TestKnownBugRemovingADefaultPinnedHostChangesTwoUplinks(t *testing.T) {
	const firstLeaf = 28
	overlay := NewOverlay(newOverlayChain(), func(peer wire.Peer) bool { return peer < firstLeaf }, nil)
	removed := overlay.ListPinnedHosts()[0]
	smaller := NewOverlay(newOverlayChain(), func(peer wire.Peer) bool { return peer < firstLeaf && peer != removed }, nil)
	var violation error
	for leaf := wire.Peer(firstLeaf); leaf < firstLeaf+200; leaf++ {
		before, after := *overlay.GetUplinks(leaf), smaller.GetUplinks(leaf)
		if lost := slices.DeleteFunc(before[:], func(uplink wire.Peer) bool { return slices.Contains(after[:], uplink) }); len(lost) > 1 {
			violation = fmt.Errorf("without host %d, leaf %d loses the uplinks %v", removed, leaf, lost)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
