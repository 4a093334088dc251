package relay

import (
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// maxServedCount is the count of a bucket's other shards that a relay sends to each of its recipients on request.
const maxServedCount = 4

// forwardShard sends shard to its recipients, and removes them from it. It reports whether sender may ask for that.
func (r *Receiver) forwardShard(block *incomingBlock, current *fetch, sender wire.Peer, shard *wire.Shard) bool {
	producer := block.epoch.GetProducerIndex(sender)
	if producer < 0 {
		return false
	}
	var recipients []wire.Peer
	for host, peer := range block.epoch.HostPeers {
		if shard.Recipients.Has(uint32(host)) {
			recipients = append(recipients, peer)
		}
	}
	size := (len(shard.Data) + shardOverhead) * max(len(recipients), 1)
	if size > block.forwardQuotas[producer] {
		return false
	}
	block.forwardQuotas[producer], shard.Recipients = block.forwardQuotas[producer]-size, nil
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
