package relay

import (
	"github.com/sitarapay/bucketchain/internal/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// forwardKey separates the forwarding quotas, so that one producer cannot use up another's.
type forwardKey struct {
	producer wire.Peer
	isBackup bool
}

// forwardShard queues a producer's shard for its route. Shards queued during one loop event are sent together.
func (r *Receiver) forwardShard(block *incomingBlock, producer wire.Peer, shard wire.Shard) {
	route := shard.Route
	key := forwardKey{producer: producer, isBackup: route.Draw > 0}
	// The quota of each producer is twice this host's share of all producers' shards.
	totalCount := int(r.Chain.BucketCount) * r.Settings.getCode(int(shard.Size)).TotalCount
	if block.forwardCounts[key] >= 2*totalCount/len(r.Chain.Hosts)+3 || !r.isRouteValid(block, &shard) {
		r.statistics.RejectedShards++
		return
	}
	block.forwardCounts[key]++
	hosts := r.listCommitteeHosts(block.committees, wire.Committee{Draw: route.Draw, Bucket: shard.Bucket})
	recipients := r.listConnected(selectGroup(hosts, route))
	if len(block.outbox.shards) == 0 {
		r.Loop.Post(func() { r.statistics.PushedBytes += block.outbox.flush(r.Network, block.hash) })
	}
	shard.Route = nil
	block.outbox.add(shard, recipients...)
}

// isRouteValid reports whether forwarding shard costs at most about twice as much as an honest shard of its bucket.
func (r *Receiver) isRouteValid(block *incomingBlock, shard *wire.Shard) bool {
	route, proof := shard.Route, &shard.Route.Descriptor
	return route.Draw < r.Chain.MaxDraws && route.GroupIndex < route.GroupCount &&
		2*int(shard.DataCount)*int(route.GroupCount) >= r.Settings.DataShards &&
		uint64(shard.Size) <= uint64(proof.Descriptor.PayloadSize)+maxProofSize &&
		protocol.VerifyMerklePath(block.header.DescriptorRoot, proof.Descriptor.Hash(), shard.Bucket, r.Chain.BucketCount, proof.Path)
}
