package relay

import (
	"math/rand/v2"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// maxServedCount is the count of a bucket's other shards that a relay sends to each of its recipients on request.
const maxServedCount = 4

// listRecipients returns the hosts to which shard is routed. Their order is pseudorandom, so that the relays do not
// converge on a few links at a time. It is the same for all shards of a bucket, so that a host's buckets complete in
// turn, and it verifies one while it receives the next.
func (b *incomingBlock) listRecipients(shard *wire.Shard) (recipients []wire.Peer) {
	if shard.Recipients == nil {
		return nil
	}
	members := b.allHosts
	if shard.IsPrepositioned {
		members = b.listHosts(b.committees, wire.Committee{Bucket: shard.Bucket}, nil)
	}
	// A key has the host's index in its low half.
	var keys []uint64
	for _, host := range members {
		if shard.Recipients.Has(uint32(host)) {
			keys = append(keys, rand.NewPCG(b.header.Height<<32|uint64(shard.Bucket), uint64(host)).Uint64()<<32|uint64(host))
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		recipients = append(recipients, b.HostPeers[uint32(key)])
	}
	return recipients
}

// forwardShard sends shard to recipients, and removes its route. It reports whether the producer sender has the quota for that.
func (r *Receiver) forwardShard(block *incomingBlock, current *fetch, sender wire.Peer, shard *wire.Shard, recipients []wire.Peer) bool {
	producer, size := block.GetProducerIndex(sender), (len(shard.Data)+shardOverhead)*len(recipients)
	if size > block.forwardQuotas[producer] {
		return false
	}
	block.forwardQuotas[producer] -= size
	shard.Recipients, shard.IsPrepositioned = nil, false
	sendShards(r.Network, wire.Shards{HeaderHash: block.hash}, []wire.Shard{*shard}, recipients...)
	if shard.Count > 1 {
		if current.allowances == nil {
			current.allowances = make(map[wire.Peer]int, len(recipients))
		}
		for _, recipient := range recipients {
			current.allowances[recipient] = maxServedCount
		}
	}
	return true
}

// handlePull serves a recipient of this host's shard. That shard has shown the whole group that this host works, so
// all of them ask it for the preceding shards if those fail. It pulls each from a producer only once.
func (r *Receiver) handlePull(block *incomingBlock, requester wire.Peer, request *wire.BucketPull) {
	current := block.findFetch(request.Bucket)
	if current == nil || current.root != request.Root || current.allowances[requester] == 0 {
		return
	}
	pulls := pullList{}
	for index := range current.slots {
		if !request.Indexes.Has(uint32(index)) || current.allowances[requester] == 0 {
			continue
		}
		slot := &current.slots[index]
		if current.allowances[requester]--; slot.shard != nil {
			r.sendRepair(block, slot.shard, requester)
		} else if slot.waiters = append(slot.waiters, requester); !slot.isPulled {
			pulls.addShard(r.selectProducer(block, current, 0), current, index)
		}
	}
	r.sendPulls(block, pulls)
}

func (r *Receiver) sendRepair(block *incomingBlock, shard *wire.Shard, peers ...wire.Peer) {
	if len(peers) > 0 {
		sendShards(r.Network, wire.Shards{HeaderHash: block.hash, IsRepair: true}, []wire.Shard{*shard}, peers...)
	}
}
