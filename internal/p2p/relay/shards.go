package relay

import (
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const maxBatchSize = 64 << 10

// getShardRange returns the part of a payload of size bytes that is shard index of count.
func getShardRange(size, index, count int) (start, end int) {
	return size * index / count, size * (index + 1) / count
}

// cutShards returns count shards, which alias the payload.
func cutShards(data *protocol.BucketData, count int) []wire.Shard {
	shards := make([]wire.Shard, count)
	for index := range shards {
		start, end := getShardRange(len(data.Payload), index, count)
		shards[index] = wire.Shard{Bucket: data.Bucket, Index: uint8(index), Count: uint8(count), Data: data.Payload[start:end]}
	}
	setPaths(shards)
	return shards
}

func setPaths(shards []wire.Shard) {
	if len(shards) == 1 {
		return
	}
	leaves := make([]protocol.Hash, len(shards))
	for index := range shards {
		leaves[index] = protocol.HashPayload(shards[index].Data)
	}
	tree := protocol.NewMerkleTree(leaves)
	for index := range shards {
		shards[index].Path = tree.Path(index)
	}
}

// computeRoot returns the value that a shard shares with the others of its cutShards call. It binds the shard's
// count, index and bytes.
func computeRoot(shard *wire.Shard) (root protocol.Hash, isWellFormed bool) {
	root, isWellFormed = protocol.ComputeMerkleRoot(protocol.HashPayload(shard.Data), uint32(shard.Index), uint32(shard.Count), shard.Path)
	return protocol.HashPayload(append(root[:], shard.Count)), isWellFormed
}

// batchShards returns copies of template with shards, in batches of at most maxBatchSize bytes or one shard, so that the receiver
// can start on the first. Only that one has the manifest.
func batchShards(template wire.Shards, shards []wire.Shard) (messages []*wire.Shards) {
	for len(shards) > 0 || template.Manifest != nil {
		count := 0
		for size := 0; count < min(len(shards), wire.MaxShardCount); count++ {
			if size += len(shards[count].Data); size > maxBatchSize && count > 0 {
				break
			}
		}
		message := template
		message.Shards, shards, template.Manifest = shards[:count], shards[count:], nil
		messages = append(messages, &message)
	}
	return messages
}

func sendShards(network wire.Network, template wire.Shards, shards []wire.Shard, peers ...wire.Peer) {
	for _, message := range batchShards(template, shards) {
		network.Send(message, peers...)
	}
}

// estimateSize returns an upper bound of the bytes that message occupies, in memory or on a link.
func estimateSize(message *wire.Shards) int {
	size := shardOverhead
	if manifest := message.Manifest; manifest != nil {
		size += len(manifest.Listed) + descriptorCost*len(manifest.Descriptors) + len(manifest.Roots)*len(message.HeaderHash)
	}
	for _, shard := range message.Shards {
		size += shardOverhead + len(shard.Data) + len(shard.Recipients) + len(shard.Path)*len(message.HeaderHash)
	}
	return size
}
