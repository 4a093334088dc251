package membership

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// newOverlayChain has 8 producers and 2,100 hosts.
func newOverlayChain() *protocol.Chain {
	var spec protocol.Spec
	var hosts []protocol.Host
	for index := range 2108 {
		key := protocol.PublicKey(protocol.HashPayload([]byte{byte(index), byte(index >> 8)}))
		if index < 8 {
			spec.Producers = append(spec.Producers, protocol.Producer{NodeKey: key})
		} else {
			hosts = append(hosts, protocol.Host{NodeKey: key})
		}
	}
	chain := protocol.NewChain(spec, hosts, nil)
	chain.ID = protocol.Hash{} // The ID seeds the uplinks.
	return chain
}

func TestUplinksAreBalancedAndSurviveAChangeOfTheAddressBook(t *testing.T) {
	const pinned, firstLeaf = 8, 108
	overlay := NewChainDirectory(newOverlayChain()).NewOverlay(func(peer wire.Peer) bool { return peer < firstLeaf }, []wire.Peer{pinned})
	smaller := NewChainDirectory(newOverlayChain()).NewOverlay(func(peer wire.Peer) bool { return peer < firstLeaf-1 }, []wire.Peer{pinned})
	var leafCounts [firstLeaf]int
	for leaf := wire.Peer(firstLeaf); leaf < firstLeaf+2000; leaf++ {
		uplinks := overlay.GetUplinks(leaf)
		for index, uplink := range uplinks {
			if index != slices.Index(uplinks[:], uplink) || (index < ProducerUplinkCount) != (uplink < pinned) || (index == UplinkCount-1) != (uplink == pinned) {
				t.Fatalf("leaf %d has uplinks %v, expected 2 producers, 5 other mesh hosts and host %d", leaf, uplinks, pinned)
			}
			if remaining := smaller.GetUplinks(leaf); slices.Contains(remaining[:], uplink) == (uplink == firstLeaf-1) {
				t.Fatalf("removing host %d changed uplinks %v to %v", firstLeaf-1, uplinks, remaining)
			}
			leafCounts[uplink]++
		}
	}
	if producers, hosts := leafCounts[:pinned], leafCounts[pinned+1:]; slices.Max(producers) > 575 || slices.Max(hosts) > 140 {
		t.Fatalf("uplinks have %v leaves, expected about 500 for a producer and 100 for a mesh host", leafCounts)
	}
}

func TestOverlayWithoutMeshHostsUsesEveryProducer(t *testing.T) {
	overlay := NewChainDirectory(newOverlayChain()).NewOverlay(func(peer wire.Peer) bool { return peer < 8 }, nil)
	if uplinks := slices.Sorted(slices.Values(overlay.GetUplinks(8)[:])); !slices.Equal(uplinks, []wire.Peer{0, 1, 2, 3, 4, 5, 6, 7}) {
		t.Fatalf("uplinks are %v, expected every producer", uplinks)
	}
}

func TestOverlayWithoutLeavesIsNil(t *testing.T) {
	overlay := NewChainDirectory(newOverlayChain()).NewOverlay(func(peer wire.Peer) bool { return peer != 0 }, nil)
	if overlay != nil || overlay.IsLeaf(8) {
		t.Fatal("a producer without an address made an overlay")
	}
}

func TestOverlayPinsMeshHostsByDefault(t *testing.T) {
	pinned := NewChainDirectory(newOverlayChain()).NewOverlay(func(peer wire.Peer) bool { return peer < 108 }, nil).ListPinnedHosts()
	if len(pinned) != defaultPinnedCount || slices.Min(pinned) < 8 || slices.Max(pinned) >= 108 {
		t.Fatalf("pinned hosts are %v, expected %d mesh hosts", pinned, defaultPinnedCount)
	}
}

func TestRemovingAMeshHostChangesOneUplinkWithDefaultPinnedHosts(t *testing.T) {
	const firstHost, leafCount = 8, 200
	chain := newOverlayChain()
	genesis := chain.GetGenesisEpoch()
	genesis.Hosts = genesis.Hosts[:20+leafCount]
	for firstLeaf := wire.Peer(firstHost + 1); firstLeaf <= firstHost+20; firstLeaf++ {
		overlay := NewChainDirectory(chain).NewOverlay(func(peer wire.Peer) bool { return peer < firstLeaf }, nil)
		for removed := wire.Peer(firstHost); removed < firstLeaf; removed++ {
			smaller := NewChainDirectory(chain).NewOverlay(func(peer wire.Peer) bool { return peer < firstLeaf && peer != removed }, nil)
			for leaf := firstLeaf; leaf < firstLeaf+leafCount; leaf++ {
				before, after := overlay.GetUplinks(leaf), smaller.GetUplinks(leaf)
				if countMissingUplinks(before, after) > 1 || countMissingUplinks(after, before) > 1 {
					t.Fatalf("without host %d of %d mesh hosts, the uplinks of leaf %d change from %v to %v", removed, firstLeaf-firstHost, leaf, before, after)
				}
			}
		}
	}
}

// countMissingUplinks returns the count of distinct peers that are only in first.
func countMissingUplinks(first, second *[UplinkCount]wire.Peer) int {
	distinct := slices.Compact(slices.Sorted(slices.Values(first[:])))
	return len(slices.DeleteFunc(distinct, func(uplink wire.Peer) bool { return slices.Contains(second[:], uplink) }))
}

func TestFourMeshHostsArePinnedWhateverTheirClasses(t *testing.T) {
	for _, stride := range []wire.Peer{2, 4} {
		pinned := NewChainDirectory(newOverlayChain()).NewOverlay(func(peer wire.Peer) bool { return peer < 8 || peer < 48 && peer%stride == 0 }, nil).ListPinnedHosts()
		if distinct := slices.Compact(slices.Sorted(slices.Values(pinned))); len(distinct) != defaultPinnedCount {
			t.Errorf("with a stride of %d, the pinned hosts are %v, expected %d distinct ones", stride, pinned, defaultPinnedCount)
		}
	}
}

func TestUplinksAreDistinctInAnySmallMesh(t *testing.T) {
	for firstLeaf := wire.Peer(8); firstLeaf < 20; firstLeaf++ {
		overlay := NewChainDirectory(newOverlayChain()).NewOverlay(func(peer wire.Peer) bool { return peer < firstLeaf }, nil)
		for leaf := firstLeaf; leaf < firstLeaf+20; leaf++ {
			if uplinks := overlay.GetUplinks(leaf); len(slices.Compact(slices.Sorted(slices.Values(uplinks[:])))) < UplinkCount {
				t.Fatalf("uplinks are %v, expected %d distinct ones of %d candidates", *uplinks, UplinkCount, firstLeaf)
			}
		}
	}
}

// Either set of producers may be the one that runs, until another epoch is announced.
func TestLeafHasAnUplinkAmongTheReplacedAndAmongTheNewProducers(t *testing.T) {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount, options.EpochDuration = 40, 120, 0
	chain := testchain.New(options).Chain
	next := *chain.GetLatestEpoch()
	next.FirstNumber, next.Producers = 100, slices.Clone(next.Producers)
	for index := range next.Producers {
		next.Producers[index].NodeKey[0]++
	}
	for _, isReplacedSetNeeded := range []bool{true, false} {
		var err error
		if chain, err = chain.WithEpoch(next); err != nil {
			t.Fatal(err)
		}
		next.FirstNumber += 100
		directory := NewChainDirectory(chain)
		overlay := directory.NewOverlay(func(peer wire.Peer) bool { return peer < 14 || directory.IsProducer(peer) }, nil)
		for leaf := wire.Peer(14); leaf < 44; leaf++ {
			uplinks := overlay.GetUplinks(leaf)[:]
			if !slices.ContainsFunc(uplinks, directory.GetLatestEpoch().IsProducer) || slices.ContainsFunc(uplinks, directory.GetGenesisEpoch().IsProducer) != isReplacedSetNeeded {
				t.Fatalf("in epoch %d, leaf %d has the uplinks %v", directory.GetLatestEpoch().Index, leaf, uplinks)
			}
		}
	}
}
