package transport

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// topology determines which links a node has, and when it dials them.
type topology struct {
	directory *membership.Directory
	overlay   *membership.Overlay
	self      wire.Peer
	class     nodeClass
	// revision is that of overlay.
	revision uint64
	// dialedPeers is sorted. It holds a leaf's distinct uplinks, or else every admitted mesh node and self.
	dialedPeers []wire.Peer
}

func newTopology(directory *membership.Directory, overlay *membership.Overlay, self wire.Peer) *topology {
	t := &topology{directory: directory, overlay: overlay, self: self, revision: overlay.GetRevision()}
	if overlay.IsLeaf(self) {
		t.class, t.dialedPeers = classLeaf, slices.Compact(slices.Sorted(slices.Values(overlay.GetUplinks(self)[:])))
		return t
	}
	for peer := range wire.Peer(directory.CountMembers()) {
		if !overlay.IsLeaf(peer) && (peer == self || directory.IsAdmitted(peer)) {
			t.dialedPeers = append(t.dialedPeers, peer)
		}
	}
	if len(t.dialedPeers) > smallMeshSize {
		t.class = classLargeMesh
	}
	return t
}

func (t *topology) isDialed(peer wire.Peer) bool {
	_, isDialed := slices.BinarySearch(t.dialedPeers, peer)
	return isDialed
}

// isUnassignedLeaf reports whether peer is a leaf whose uplinks do not include this node.
func (t *topology) isUnassignedLeaf(peer wire.Peer) bool {
	return t.overlay.IsLeaf(peer) && !slices.Contains(t.overlay.GetUplinks(peer)[:], t.self)
}

// countSockets allows one connection in each direction for each dialed peer, and one for each leaf that may connect.
func (t *topology) countSockets() int {
	count, unassignedCount := 2*len(t.dialedPeers), 0
	if t.class == classLeaf {
		return count
	}
	for peer := range wire.Peer(t.directory.CountMembers()) {
		if !t.directory.IsAdmitted(peer) {
			continue
		}
		if t.isUnassignedLeaf(peer) {
			unassignedCount++
		} else if t.overlay.IsLeaf(peer) {
			count++
		}
	}
	return count + min(unassignedCount, maxUnassignedLeafCount)
}

// drawDialDelay returns the delay before a dial to peer after failureCount consecutive failures.
// In a large mesh, dials to hosts are spread over time; producer links still form at once because hosts dial them.
func (t *topology) drawDialDelay(peer wire.Peer, failureCount int) time.Duration {
	window := min(fastDialWindow, minDialWindow<<min(failureCount, 8))
	if !t.directory.IsAdmitted(t.self) { // Peers refuse this node until its bond is in a table, which can take an epoch.
		window = min(maxDialWindow, t.directory.GetLatestEpoch().Configuration.GetGracePeriod(), minDialWindow<<min(failureCount, 16))
	} else if t.class == classLargeMesh {
		window = fastDialWindow
		if peerCount := len(t.dialedPeers); !t.directory.IsProducer(peer) {
			// After every node restarts, no host signs before it has links to two thirds of the stake. In ring order,
			// each interval adds one outbound and one inbound link, so that takes peerCount/3 intervals.
			if failureCount == 0 {
				ownIndex, _ := slices.BinarySearch(t.dialedPeers, t.self)
				peerIndex, _ := slices.BinarySearch(t.dialedPeers, peer)
				return time.Duration((peerIndex-ownIndex+peerCount)%peerCount) * firstDialInterval
			}
			window = min(maxDialWindow, time.Duration(peerCount)*dialWindowPerPeer)
		}
	}
	if failureCount == 0 {
		return rand.N(window)
	}
	return window/2 + rand.N(window/2)
}
