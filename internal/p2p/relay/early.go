package relay

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// earlyLifetime is how long each message waits for its block's next Fetch call or its manifest.
	earlyLifetime = 3 * time.Second
	// Producers share maxHeldSize bytes of early messages equally. So do hosts, but each gets at least
	// minHeldSize.
	maxHeldSize = 256 << 20
	minHeldSize = 1 << 20
	// shardOverhead is the size charged for each shard, and each early message, in addition to its bytes.
	shardOverhead = 1 << 10
)

// chargeMemory charges size to sender, and reports whether that is within the sender's share.
func (r *Receiver) chargeMemory(sender wire.Peer, size int) bool {
	limit := max(minHeldSize, maxHeldSize/len(r.Directory.ListHosts()))
	if r.Directory.IsProducer(sender) {
		limit = maxHeldSize / len(r.Directory.ListProducers())
	}
	if r.heldSizes[sender]+size > limit {
		r.statistics.RejectedShards++
		return false
	}
	r.heldSizes[sender] += size
	return true
}

// earlyMessages holds what arrived of one block before its manifest, or before the Fetch call of the bucket.
type earlyMessages struct {
	messages    []earlyMessage
	cancelTimer func()
}

type earlyMessage struct {
	arrival
	size       int
	expiryTime time.Duration
}

func (r *Receiver) addEarly(message arrival) {
	hash, size := message.HeaderHash, estimateSize(message.Shards)
	if !r.chargeMemory(message.sender, size) {
		return
	}
	if r.early[hash] == nil {
		r.early[hash] = &earlyMessages{cancelTimer: r.Loop.After(earlyLifetime, func() { r.expireEarly(hash) })}
	}
	r.early[hash].messages = append(r.early[hash].messages, earlyMessage{message, size, r.Loop.Elapsed() + earlyLifetime})
}

// expireEarly drops the block's expired messages, and sets the timer for the oldest remaining one.
func (r *Receiver) expireEarly(hash protocol.Hash) {
	early, now := r.early[hash], r.Loop.Elapsed()
	for len(early.messages) > 0 && early.messages[0].expiryTime <= now {
		r.heldSizes[early.messages[0].sender] -= early.messages[0].size
		early.messages[0], early.messages = earlyMessage{}, early.messages[1:]
	}
	if len(early.messages) == 0 {
		delete(r.early, hash)
		return
	}
	early.cancelTimer = r.Loop.After(early.messages[0].expiryTime-now, func() { r.expireEarly(hash) })
}

func (r *Receiver) takeEarly(hash protocol.Hash) []earlyMessage {
	early := r.early[hash]
	if early == nil {
		return nil
	}
	delete(r.early, hash)
	early.cancelTimer()
	for _, held := range early.messages {
		r.heldSizes[held.sender] -= held.size
	}
	return early.messages
}
