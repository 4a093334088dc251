package relay

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// earlyLifetime is how long shards wait for the Fetch call of their bucket.
	earlyLifetime = 3 * time.Second
	// Producers share maxHeldSize bytes of early and undecoded shards equally. So do hosts, but each gets at least
	// minHeldSize.
	maxHeldSize = 256 << 20
	minHeldSize = 1 << 20
	// shardOverhead is the memory charged for each shard in addition to its bytes.
	shardOverhead = 1 << 10
)

// heldShard is a shard whose memory is charged to its sender.
type heldShard struct {
	sender wire.Peer
	shard  wire.Shard
}

// holdShard charges shard to sender, unless that exceeds the sender's share.
func (r *Receiver) holdShard(sender wire.Peer, shard *wire.Shard) (held heldShard, isHeld bool) {
	limit := max(minHeldSize, maxHeldSize/len(r.Chain.Hosts))
	if sender.IsProducer(r.Chain) {
		limit = maxHeldSize / len(r.Chain.Producers)
	}
	size := getShardSize(shard) + shardOverhead
	if r.heldSizes[sender]+size > limit {
		r.statistics.RejectedShards++
		return held, false
	}
	r.heldSizes[sender] += size
	return heldShard{sender: sender, shard: *shard}, true
}

func (r *Receiver) releaseShards(shards []heldShard) {
	for index := range shards {
		r.heldSizes[shards[index].sender] -= getShardSize(&shards[index].shard) + shardOverhead
	}
}

type earlyKey struct {
	headerHash protocol.Hash
	bucket     uint32
}

// earlyShards arrived before the Fetch call of their bucket.
type earlyShards struct {
	shards      []heldShard
	cancelTimer func()
}

func (r *Receiver) addEarly(key earlyKey, sender wire.Peer, shard *wire.Shard) {
	held, isHeld := r.holdShard(sender, shard)
	if !isHeld {
		return
	}
	if r.early[key] == nil {
		r.early[key] = &earlyShards{cancelTimer: r.Loop.After(earlyLifetime, func() { r.takeEarly(key) })}
	}
	r.early[key].shards = append(r.early[key].shards, held)
}

func (r *Receiver) takeEarly(key earlyKey) []heldShard {
	early := r.early[key]
	if early == nil {
		return nil
	}
	delete(r.early, key)
	early.cancelTimer()
	r.releaseShards(early.shards)
	return early.shards
}
