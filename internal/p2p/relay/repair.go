package relay

import (
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// pullRate is the bytes per second that hosts may pull from one producer. Each has an equal share.
	pullRate = 512 << 20
	// maxPullDebt exceeds the size of any bucket.
	maxPullDebt = 1 << 30
	// descriptorCost is the size charged for each descriptor of a manifest.
	descriptorCost = 144
)

// newPullBudget returns a budget that holds one second of a host's share above maxPullDebt.
func newPullBudget(hostCount int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(pullRate/hostCount), pullRate/hostCount+maxPullDebt)
}

// chargePull reports whether host is free of debt, and charges size to it if so.
func (d *Distributor) chargePull(block *outgoingBlock, host wire.Peer, size int) bool {
	now, budget := d.Loop.Now(), d.getPullBudget(block, host)
	return budget.TokensAt(now) >= maxPullDebt && budget.AllowN(now, size)
}

func (d *Distributor) handlePull(block *outgoingBlock, requester wire.Peer, pull *wire.ShardPull) {
	answer := wire.Shards{HeaderHash: block.hash, IsRepair: true}
	if len(pull.Buckets) == 0 && d.chargePull(block, requester, shardOverhead+descriptorCost*len(block.manifest.Descriptors)) {
		answer.Manifest = block.manifest
	}
	var shards []wire.Shard
	for index := range pull.Buckets {
		requested, size := block.listShards(&pull.Buckets[index])
		if !d.chargePull(block, requester, size) {
			break
		}
		shards = append(shards, requested...)
	}
	d.resentShardCount += uint64(len(shards))
	sendShards(d.Network, answer, shards, requester)
}

// listShards returns the shards that request asks for, and their cost.
func (b *outgoingBlock) listShards(request *wire.BucketPull) (shards []wire.Shard, size int) {
	if int(request.Bucket) >= len(b.sources) {
		return nil, 0
	}
	bucket := &b.sources[request.Bucket]
	if len(bucket.shards) > 0 && (len(bucket.shards) == 1 || request.Root != bucket.root) {
		return cutShards(bucket.data, 1), len(bucket.data.Payload) + shardOverhead
	}
	for index, shard := range bucket.shards {
		if request.Indexes.Has(uint32(index)) {
			shards, size = append(shards, shard), size+len(shard.Data)+shardOverhead
		}
	}
	return shards, size
}

// getPullBudget gives a mesh host a larger share, because it also pulls for its leaves.
func (d *Distributor) getPullBudget(block *outgoingBlock, host wire.Peer) *rate.Limiter {
	if d.pullBudgets[host] == nil {
		hostCount := max(block.meshHostCount, 1)
		if d.Overlay.IsLeaf(host) {
			hostCount = len(block.Hosts)
		}
		d.pullBudgets[host] = newPullBudget(hostCount)
	}
	return d.pullBudgets[host]
}
