package relay

import (
	"bytes"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// assembly holds the shards of a bucket that has several.
type assembly struct {
	// root is the manifest's, which the header does not cover. If it is false, the host pulls the whole payload.
	root protocol.Hash
	// slots is indexed by wire.Shard.Index. It is nil until a shard has arrived.
	slots     []shardSlot
	heldCount int
}

type shardSlot struct {
	// shard is nil until sender has sent it. Until then, waiters holds the hosts that have pulled it.
	shard   *wire.Shard
	sender  wire.Peer
	waiters []wire.Peer
	// isPulled is set once this host has asked for the shard.
	isPulled bool
}

// findNextSender returns the sender of the first shard after index, cyclically.
func (a *assembly) findNextSender(index int) wire.Peer {
	for a.slots[index].shard == nil {
		index = (index + 1) % len(a.slots)
	}
	return a.slots[index].sender
}

// isPulled reports whether this host has asked for shard.
func (a *assembly) isPulled(shard *wire.Shard) bool {
	return int(shard.Index) < len(a.slots) && a.slots[shard.Index].isPulled
}

// collectShard adds a shard that passed isShardValid to an incomplete fetch, and reports whether it is valid and new.
func (r *Receiver) collectShard(block *incomingBlock, current *fetch, sender wire.Peer, shard *wire.Shard) bool {
	if shard.Count == 1 {
		return r.completeFetch(block, current, shard.Data)
	}
	if current.slots == nil {
		current.slots = make([]shardSlot, shard.Count)
	}
	slot := &current.slots[shard.Index]
	if slot.shard != nil {
		return false
	}
	r.sendRepair(block, shard, slot.waiters...)
	*slot = shardSlot{shard: shard, sender: sender}
	if current.heldCount++; current.heldCount < len(current.slots) {
		return true
	}
	parts := make([][]byte, len(current.slots))
	for index := range parts {
		parts[index] = current.slots[index].shard.Data
	}
	return r.completeFetch(block, current, bytes.Join(parts, nil))
}

// completeFetch reports whether payload is the committed one, and makes it the result if so.
func (r *Receiver) completeFetch(block *incomingBlock, current *fetch, payload []byte) bool {
	if protocol.HashPayload(payload) != block.descriptors[current.bucket].PayloadHash {
		r.statistics.RejectedShards++
		return false
	}
	if current.result = block.newBucketData(current.bucket, payload); current.allowances == nil {
		current.slots = nil
	}
	return true
}
