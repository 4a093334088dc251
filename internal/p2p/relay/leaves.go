package relay

import (
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// newMeshTopology assumes that the mesh hosts share the leaves evenly, unless they lack the capacity for all.
func newMeshTopology(epoch *membership.Epoch, overlay *membership.Overlay) topology {
	meshHostCount := len(slices.DeleteFunc(slices.Clone(epoch.HostPeers), overlay.IsLeaf))
	if len(epoch.Hosts) > meshHostCount*(1+wire.MaxLeafCount) {
		return newTopology(epoch.Epoch)
	}
	share := 1 - math.Pow(1-1/float64(epoch.BucketCount), float64(epoch.CheckerCount)/float64(meshHostCount))
	return topology{hostCount: len(epoch.Hosts), receiverCount: meshHostCount, committeeSize: max(1, int(math.Round(share*float64(meshHostCount))))}
}

// AssignLeaves makes the pushes of a prepared block treat each host's checkers as those of its element of activeHosts,
// which must not change. It must precede Distribute. Leaves may still pull.
func (d *Distributor) AssignLeaves(headerHash protocol.Hash, activeHosts []int) {
	if block := d.findBlock(headerHash); block != nil {
		block.activeHosts = activeHosts
	}
}

// manifestGroupSize is the count of leaves that share one copy of the manifest.
const manifestGroupSize = 32

// multicast is a shard for a group of leaves. No leaf is a relay: the router passes it through a mesh host.
type multicast struct {
	shard  *wire.Shard
	leaves []int
}

// planLeaves adds shard for each group of leaves.
func (p *push) planLeaves(shard *wire.Shard, groups [][]int) {
	for _, group := range groups {
		if len(group) == 1 {
			p.addRoute(shard, group[0], group)
		} else {
			p.multicasts = append(p.multicasts, multicast{shard, group})
		}
	}
}

// sendToLeaves sends the multicasts, and the manifest to the leaves whose delivery has nothing else.
func (p *push) sendToLeaves(options *Options) {
	listPeers := func(hosts []int) []wire.Peer {
		peers := make([]wire.Peer, len(hosts))
		for index, host := range hosts {
			peers[index] = p.HostPeers[host]
		}
		return peers
	}
	var leaves []int
	for host := range p.deliveries {
		if target := &p.deliveries[host]; p.isLeaf[host] && target.hasManifest && len(target.own) == 0 {
			leaves, target.hasManifest = append(leaves, host), false
		}
	}
	for group := range slices.Chunk(listPeers(leaves), manifestGroupSize) {
		sendShards(options.Network, wire.Shards{HeaderHash: p.block.hash, Manifest: p.block.manifest}, nil, group...)
	}
	for _, next := range p.multicasts {
		sendShards(options.Network, wire.Shards{HeaderHash: p.block.hash}, []wire.Shard{*next.shard}, listPeers(next.leaves)...)
	}
}
