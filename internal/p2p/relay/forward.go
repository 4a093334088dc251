package relay

import (
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// forwardKey separates the forwarding quotas between a producer and a relay, so that one producer cannot use up
// another's, and the many shards of large buckets cannot use up that of small ones.
type forwardKey struct {
	peer       wire.Peer
	isBackup   bool
	totalCount int
}

// getForwardQuota returns the key and the limit of the shards like shard that pass between peer and this node.
// The limit is twice a host's share of all producers' shards, if every bucket had this code.
func (o *Options) getForwardQuota(peer wire.Peer, shard *wire.Shard) (key forwardKey, limit int) {
	key = forwardKey{peer: peer, isBackup: shard.Route.Draw > 0, totalCount: o.Settings.getCode(int(shard.Size)).TotalCount}
	return key, 2*int(o.Chain.BucketCount)*key.totalCount/len(o.Chain.Hosts) + 3
}

// forwardShard queues a producer's shard for its route. Shards queued during one loop event are sent together,
// and the first draw 0 shard of each producer and code is then acknowledged.
func (r *Receiver) forwardShard(block *incomingBlock, producer wire.Peer, shard wire.Shard) {
	route := shard.Route
	key, limit := r.getForwardQuota(producer, &shard)
	if block.forwardCounts[key] >= limit || !r.isRouteValid(block, &shard) {
		r.statistics.RejectedShards++
		return
	}
	block.forwardCounts[key]++
	hosts := r.listCommitteeHosts(block.committees, wire.Committee{Draw: route.Draw, Bucket: shard.Bucket})
	recipients := r.listConnected(selectGroup(hosts, route))
	if len(block.outbox.shards) == 0 {
		r.Loop.Post(func() { r.statistics.PushedBytes += block.outbox.flush(r.Network, block.hash) })
	}
	if block.forwardCounts[key] == 1 && !key.isBackup {
		r.Loop.Post(func() { r.Network.Send(&wire.Shards{HeaderHash: block.hash}, producer) })
	}
	shard.Route = nil
	block.outbox.add(shard, recipients...)
}

// isRouteValid reports whether forwarding shard costs at most about twice as much as an honest shard of its bucket.
func (r *Receiver) isRouteValid(block *incomingBlock, shard *wire.Shard) bool {
	route, proof := shard.Route, &shard.Route.Descriptor
	honestDataCount := r.Settings.DataShards
	if r.Settings.isCoded() {
		honestDataCount = r.Settings.getCode(int(shard.Size)).DataCount
	}
	return route.Draw < r.Chain.MaxDraws && route.GroupIndex < route.GroupCount &&
		2*int(shard.DataCount)*int(route.GroupCount) >= honestDataCount &&
		uint64(shard.Size) <= uint64(proof.Descriptor.PayloadSize)+maxProofSize &&
		protocol.VerifyMerklePath(block.header.DescriptorRoot, proof.Descriptor.Hash(), shard.Bucket, r.Chain.BucketCount, proof.Path)
}
