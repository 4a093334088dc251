package relay

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// forwardQuotaFactor bounds the bytes of a block that one producer can make a host forward, in largest honest routes.
const forwardQuotaFactor = 4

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
		return r.Homes.HandleMessage(sender, message)
	}
	return true
}

func (r *Receiver) handleShards(message *arrival) {
	sender, block := message.sender, r.findBlock(message.HeaderHash)
	if block == nil {
		r.addEarly(*message)
		return
	} else if block.isReleased {
		block.hasHomeManifest = block.hasHomeManifest || sender == block.home && message.Manifest != nil
		return
	}
	// Any producer can be first with false roots, so the home's manifest replaces another's.
	isManifestNeeded := block.descriptorList == nil && block.IsProducer(sender) || sender == block.home && sender != block.manifestSender
	if isManifestNeeded && message.Manifest != nil && r.acceptManifest(block, message) {
		defer r.updateBlock(block)
	}
	var unused []wire.Shard
	for _, shard := range message.Shards.Shards {
		if block.descriptorList == nil || !r.handleShard(block, message, shard) {
			unused = append(unused, shard)
		}
	}
	if len(unused) > 0 {
		r.addEarly(arrival{&wire.Shards{HeaderHash: block.hash, IsRepair: message.IsRepair, Shards: unused}, sender, message.time})
	}
}

// handleShard returns false if the shard may fit a Fetch call, or the roots of a manifest, that is still to come.
func (r *Receiver) handleShard(block *incomingBlock, message *arrival, shard wire.Shard) bool {
	if shard.Bucket >= block.BucketCount || shard.Recipients != nil && !block.IsProducer(message.sender) {
		r.statistics.RejectedShards++
		return true
	}
	current, recipients := block.findFetch(shard.Bucket), block.listRecipients(&shard)
	switch {
	case current != nil && (current.isExpected || current.isPulled(&shard)):
	case !shard.IsPrepositioned || current != nil && current.isRequested:
		return false
	case len(recipients) == 0:
		return true
	default:
		current = block.findOrAddFetch(shard.Bucket)
		r.sizeFetches(block)
	}
	if !block.isShardValid(&shard) {
		if block.manifestSender != block.home {
			return false
		}
		r.statistics.RejectedShards++
		return true
	}
	if shard.Recipients != nil && !r.forwardShard(block, current, message.sender, &shard, recipients) {
		r.statistics.RejectedShards++
	} else if current.result == nil && r.collectShard(block, current, message.sender, &shard) {
		gain := min(len(shard.Data), current.missingSize)
		if current.missingSize -= gain; current.isExpected {
			r.recordProgress(&block.progress, current, message, gain)
			r.recordDelivery(block, message, gain)
		}
	}
	return true
}

// acceptManifest reports whether the header commits to the message's manifest, and applies it if so.
func (r *Receiver) acceptManifest(block *incomingBlock, message *arrival) bool {
	list := openManifest(block.Epoch.Epoch, &block.header, message.Manifest)
	if list == nil {
		return false
	}
	// A manifest that was pulled before the block's own timeout does not show that the shards are lost.
	isOverdue := message.IsRepair && block.manifestPulls.pullCount > 0 && r.history.computeTimeout(&block.progress) <= r.getIdleTimeout()
	block.descriptorList, block.hasHomeManifest = list, message.sender == block.home
	if block.progress.remoteDelay = 0; message.Manifest.HasRemoteSources {
		block.progress.remoteDelay = r.Homes.GetQuorumRoundTrip()
	}
	blockSize, largestSize := 0, 0
	for bucket := range block.descriptors {
		size := getRelayedSize(block.Epoch.Epoch, &block.descriptors[bucket])
		blockSize, largestSize = blockSize+size, max(largestSize, size)
	}
	block.forwardQuotas = slices.Repeat([]int{forwardQuotaFactor * max(block.getShareSize(blockSize), largestSize)}, len(block.Producers))
	block.progress.size = block.getMeanSize(blockSize)
	block.manifestSender, block.progress.latency = message.sender, block.manifestPulls.getLatency(message)
	for _, current := range block.fetches {
		if current.isOverdue = isOverdue; current.root != list.roots[current.bucket] {
			current.assembly = assembly{root: list.roots[current.bucket]}
		}
	}
	r.sizeFetches(block)
	return true
}

// isShardValid checks all but the hash of a whole payload.
func (b *incomingBlock) isShardValid(shard *wire.Shard) bool {
	if shard.Index >= shard.Count {
		return false
	}
	if start, end := getShardRange(int(b.descriptors[shard.Bucket].PayloadSize), int(shard.Index), int(shard.Count)); len(shard.Data) != end-start {
		return false
	}
	if shard.Count == 1 {
		return len(shard.Path) == 0
	}
	root, isWellFormed := computeRoot(shard)
	return isWellFormed && root == b.roots[shard.Bucket]
}
