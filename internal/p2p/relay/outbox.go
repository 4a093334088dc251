package relay

import (
	"encoding/binary"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxBatchSize is the size at which a batch of shards is split, so that the receiver can start on the first part.
const maxBatchSize = 256 << 10

// outbox batches one block's shards by destination.
type outbox struct {
	shards []wire.Shard
	peers  []wire.Peer
	// selections holds each peer's indexes into shards, as 32-bit integers.
	selections map[wire.Peer][]byte
}

func (o *outbox) add(shard wire.Shard, peers ...wire.Peer) {
	if o.selections == nil {
		o.selections = map[wire.Peer][]byte{}
	}
	for _, peer := range peers {
		selection := o.selections[peer]
		if selection == nil {
			o.peers = append(o.peers, peer)
		}
		o.selections[peer] = binary.BigEndian.AppendUint32(selection, uint32(len(o.shards)))
	}
	o.shards = append(o.shards, shard)
}

// flush sends and empties the outbox, and returns the bytes sent. Peers that get the same shards share one message.
func (o *outbox) flush(network wire.Network, headerHash protocol.Hash) (sentSize uint64) {
	var groups [][]wire.Peer
	groupIndexes := map[string]int{}
	for _, peer := range o.peers {
		index, exists := groupIndexes[string(o.selections[peer])]
		if !exists {
			index, groups = len(groups), append(groups, nil)
			groupIndexes[string(o.selections[peer])] = index
		}
		groups[index] = append(groups[index], peer)
	}
	for _, peers := range groups {
		var shards []wire.Shard
		for selection := o.selections[peers[0]]; len(selection) > 0; selection = selection[4:] {
			shards = append(shards, o.shards[binary.BigEndian.Uint32(selection)])
		}
		sentSize += sendShards(network, headerHash, shards, peers...)
	}
	*o = outbox{}
	return sentSize
}

// sendShards sends shards in batches of at most maxBatchSize bytes or one shard, and returns the bytes sent.
func sendShards(network wire.Network, headerHash protocol.Hash, shards []wire.Shard, peers ...wire.Peer) (sentSize uint64) {
	for len(shards) > 0 {
		count, size := 1, getShardSize(&shards[0])
		for ; count < min(len(shards), wire.MaxShardCount) && size+getShardSize(&shards[count]) <= maxBatchSize; count++ {
			size += getShardSize(&shards[count])
		}
		network.Send(&wire.Shards{HeaderHash: headerHash, Shards: shards[:count]}, peers...)
		shards, sentSize = shards[count:], sentSize+uint64(size*len(peers))
	}
	return sentSize
}

func getShardSize(shard *wire.Shard) int { return len(shard.Data) + len(shard.Path) }
