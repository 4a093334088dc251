package relay

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// forwardQuotaFactor bounds the bytes of a block that one producer can make a host forward, in largest honest routes.
	forwardQuotaFactor = 3 * routesPerHost
	// maxPathLength is that of the largest wire.Shard.Count.
	maxPathLength = 8
)

// arrival is a received message.
type arrival struct {
	*wire.Shards
	sender wire.Peer
	time   time.Duration
}

// HandleMessage reports whether message is a relay message, and handles it if so.
func (r *Receiver) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Shards:
		r.handleShards(&arrival{message, sender, r.Loop.Elapsed()})
		if block := r.findBlock(message.HeaderHash); block != nil {
			block.runCallbacks()
		}
	case *wire.ShardPull:
		if block := r.findBlock(message.HeaderHash); block != nil {
			for index := range message.Buckets {
				r.handlePull(block, sender, &message.Buckets[index])
			}
		}
	default:
		return false
	}
	return true
}

func (r *Receiver) handleShards(message *arrival) {
	sender, block := message.sender, r.findBlock(message.HeaderHash)
	if block == nil {
		r.addEarly(*message)
		return
	} else if block.isReleased {
		return
	}
	if block.descriptorList == nil && message.Manifest != nil && sender.IsProducer(r.Chain) && r.acceptManifest(block, message) {
		defer r.updateBlock(block)
	}
	var unused []wire.Shard
	for _, shard := range message.Shards.Shards {
		switch current := block.findFetch(shard.Bucket); {
		case current == nil || !current.isSized:
			unused = append(unused, shard)
		case !block.isWellFormed(&shard) || shard.Recipients != nil && !r.forwardShard(block, current, sender, &shard):
			r.statistics.RejectedShards++
		case current.result == nil && r.collectShard(block, current, sender, &shard):
			r.recordProgress(&block.progress, current, message, min(len(shard.Data), current.missingSize))
		}
	}
	if len(unused) > 0 {
		r.addEarly(arrival{&wire.Shards{HeaderHash: block.hash, IsRepair: message.IsRepair, Shards: unused}, sender, message.time})
	}
}

// acceptManifest reports whether the header commits to the message's manifest, and applies it if so.
func (r *Receiver) acceptManifest(block *incomingBlock, message *arrival) bool {
	if block.descriptorList = openManifest(r.Chain, &block.header, message.Manifest); block.descriptorList == nil {
		return false
	}
	blockSize, largestSize := 0, 0
	for bucket := range block.descriptors {
		size := getRelayedSize(r.Chain, &block.descriptors[bucket])
		blockSize, largestSize = blockSize+size, max(largestSize, size)
	}
	block.forwardQuotas = slices.Repeat([]int{forwardQuotaFactor * max(r.getShareSize(blockSize), largestSize)}, len(r.Chain.Producers))
	block.progress.size = r.getMeanSize(blockSize)
	block.manifestSender, block.progress.latency = message.sender, block.manifestPulls.getLatency(message)
	for _, current := range block.fetches {
		current.isOverdue = message.IsRepair
	}
	r.sizeFetches(block)
	return true
}

func (b *incomingBlock) isWellFormed(shard *wire.Shard) bool {
	if shard.Index >= shard.Count || len(shard.Path) > maxPathLength {
		return false
	}
	start, end := getShardRange(int(b.descriptors[shard.Bucket].PayloadSize), int(shard.Index), int(shard.Count))
	return len(shard.Data) == end-start
}
