package transport

import (
	"errors"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// createOverlay makes leaves of the hosts from the index meshCount on.
func createOverlay(nodeCount, meshCount int) *membership.Overlay {
	var hosts []protocol.Host
	for index := range nodeCount {
		hosts = append(hosts, protocol.Host{NodeKey: deriveKey(index).PublicKey()})
	}
	chain := protocol.NewChain(protocol.Spec{}, hosts, nil)
	chain.ID = protocol.Hash{} // The ID seeds the uplinks.
	return membership.NewChainDirectory(chain).NewOverlay(func(peer wire.Peer) bool { return int(peer) < meshCount }, nil)
}

// createLeafConfigs returns the configurations of meshCount mesh hosts and of one leaf.
func createLeafConfigs(t *testing.T, meshCount int) (meshHosts []Config, leaf Config) {
	configs, overlay := createConfigs(t, meshCount+1), createOverlay(meshCount+1, meshCount)
	for index := range configs {
		configs[index].Overlay = overlay
		configs[index].removeAddress(meshCount)
	}
	configs[meshCount].Listener = nil
	return configs[:meshCount], configs[meshCount]
}

func TestLinksAndDialDelaysDoNotGrowWithTheLeafCount(t *testing.T) {
	const nodeCount = 2000
	directory := createDirectory(nodeCount, 0)
	for _, meshCount := range []int{3, smallMeshSize, 200} {
		overlay := createOverlay(nodeCount, meshCount)
		leaf, host := newTopology(directory, overlay, nodeCount-1), newTopology(directory, overlay, 1)
		if count := min(meshCount, membership.UplinkCount); len(leaf.dialedPeers) != count || leaf.countSockets() != 2*count || len(host.dialedPeers) != meshCount {
			t.Fatalf("with %d mesh hosts, a leaf dials %d and a mesh host %d", meshCount, len(leaf.dialedPeers), len(host.dialedPeers))
		}
		if limit := 2*meshCount + 2*nodeCount*membership.UplinkCount/meshCount + maxUnassignedLeafCount; host.countSockets() > limit {
			t.Errorf("one of %d mesh hosts reserves %d sockets, expected at most %d", meshCount, host.countSockets(), limit)
		}
		for failureCount := range 20 {
			leafDelay, hostDelay := leaf.drawDialDelay(leaf.dialedPeers[0], failureCount), host.drawDialDelay(0, failureCount)
			if leafDelay > fastDialWindow || meshCount <= smallMeshSize && hostDelay > fastDialWindow {
				t.Fatalf("with %d mesh hosts and %d failures, a leaf waits %v and a mesh host %v", meshCount, failureCount, leafDelay, hostDelay)
			}
		}
	}
}

func TestSecondInstanceOfALeafIsStopped(t *testing.T) {
	configs, leafConfig := createLeafConfigs(t, 1)
	uplink, leaf := startNode(t, configs[0]), startNode(t, leafConfig)
	expectConnection(t, uplink, leaf)
	if err := receive(t, startNode(t, leafConfig).result); !errors.Is(err, ErrDuplicateInstance) {
		t.Fatalf("Run returned %v, expected ErrDuplicateInstance", err)
	}
	expectDelivery(t, leaf, uplink)
}

// After a change of address, neither end receives a packet or a reset on the old connection.
func TestLeafReconnectsAfterItsConnectionBecomesSilent(t *testing.T) {
	t.Parallel()
	configs, leafConfig := createLeafConfigs(t, 1)
	gate := startGate(t, configs[0].Listener.Addr().String())
	leafConfig.Addresses = map[protocol.PublicKey]string{configs[0].Key.PublicKey(): gate.address}
	uplink, leaf := startNode(t, configs[0]), startNode(t, leafConfig)
	expectConnection(t, uplink, leaf)
	gate.isCut.Store(true)
	leaf.expectEvent(t, "disconnect", 0)
	gate.isCut.Store(false)
	uplink.expectEvent(t, "disconnect", 1)
	expectConnection(t, uplink, leaf)
}

func TestLinkTimingIsEqualAlthoughAddressBooksDiffer(t *testing.T) {
	configs, leafConfig := createLeafConfigs(t, 1)
	configs[0].Overlay = nil
	uplink, leaf := startNode(t, configs[0]), startNode(t, leafConfig)
	expectConnection(t, uplink, leaf)
	if first, second := uplink.links.At(1).current.Load().timing, leaf.links.At(0).current.Load().timing; first != second || first != getLinkTiming(classLeaf, false) {
		t.Fatalf("the uplink has the timing %+v, and the leaf %+v", first, second)
	}
}

func TestLeavesOfOtherUplinksAreAcceptedUpToALimit(t *testing.T) {
	configs, leafConfig := createLeafConfigs(t, membership.UplinkCount+1)
	leaf := createMesh(t, leafConfig)
	for peer, config := range configs {
		config.Addresses = nil
		host := startNode(t, config)
		for _, count := range []int32{maxUnassignedLeafCount - 1, maxUnassignedLeafCount} {
			host.unassignedLeafCount.Store(count)
			_, err := leaf.authenticate(dialAddress(t, config.Listener.Addr().String()), wire.Peer(peer))
			if expected := count < maxUnassignedLeafCount || slices.Contains(leaf.topology.Load().dialedPeers, wire.Peer(peer)); (err == nil) != expected {
				t.Errorf("host %d with %d unassigned leaves: the handshake returns %v", peer, count, err)
			}
		}
	}
}
