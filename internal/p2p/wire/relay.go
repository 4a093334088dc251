package wire

import (
	"github.com/sitarapay/bucketchain/protocol"
)

// The codes 20 to 29 belong to this file.
func init() {
	register[Shards](20, Bulk, bucketMessageSize)
	register[ShardPull](21, Urgent, mediumMessageSize)
	register[BackupNotice](22, Urgent, mediumMessageSize)
	register[HomeProbe](23, Urgent, smallMessageSize)
	register[HomeAnswer](24, Urgent, smallMessageSize)
	register[PushNotice](25, Urgent, smallMessageSize)
}

// Shards carries parts of one block's payloads, from a producer or a host to a host.
type Shards struct {
	_          struct{} `cbor:",toarray"`
	HeaderHash protocol.Hash
	// Manifest is set in a producer's first message to a host.
	Manifest *Manifest
	// IsRepair marks an answer to a ShardPull.
	IsRepair bool
	Shards   ShardList
}

// Manifest holds a block's descriptors. A bucket outside Listed is the valid empty bucket after its predecessor.
type Manifest struct {
	_           struct{} `cbor:",toarray"`
	Listed      protocol.Bitmap
	Descriptors []protocol.Descriptor
	// Roots is parallel to Descriptors, or empty if no bucket has several shards. Each authenticates a bucket's shards.
	Roots []protocol.Hash
	// HasRemoteSources tells that some buckets come from other producers than the sender.
	HasRemoteSources bool
}

// MaxShardCount is the largest length of a ShardList.
const MaxShardCount = 255

// ShardList has at most MaxShardCount elements, because 9 bytes of input can decode to a whole Shard.
type ShardList []Shard

// Shard is one of Count consecutive parts of a bucket's payload.
type Shard struct {
	_            struct{} `cbor:",toarray"`
	Bucket       uint32
	Index, Count uint8
	// Path is the shard's path in a Merkle tree over the Count shards.
	Path []protocol.Hash
	Data []byte
	// Recipients holds the indexes of the hosts to which the receiver should forward the shard. Only a producer may set it.
	Recipients protocol.Bitmap
	// IsPrepositioned restricts Recipients to the bucket's committee of draw 0, which the producer did not know yet.
	IsPrepositioned bool
}

// ShardPull asks a producer, or a host that has forwarded a shard of the bucket, for shards. Without buckets it asks a
// producer for the manifest. A node that lacks the block does not answer.
type ShardPull struct {
	_          struct{} `cbor:",toarray"`
	HeaderHash protocol.Hash
	Buckets    []BucketPull
}

// BucketPull asks for the shards with Indexes under Root. A producer sends the whole payload if Root is zero or not its own.
type BucketPull struct {
	_       struct{} `cbor:",toarray"`
	Bucket  uint32
	Root    protocol.Hash
	Indexes protocol.Bitmap
}

// BackupNotice asks the other producers to send their part of the buckets for which the sender has requested backups.
type BackupNotice struct {
	HeaderHash protocol.Hash
	Committees []Committee
}

// PushNotice tells the other producers that the sender is sending its part of a block for the committees of draw 0.
type PushNotice struct {
	HeaderHash protocol.Hash
	// Producers has the bit of each producer index among which the sender has divided the block. Without its own, it sends nothing.
	Producers uint64
}

// HomeProbe states which producers a host prefers, and asks the receiving producer for a HomeAnswer unless Nonce is 0.
type HomeProbe struct {
	Nonce uint64
	// Number is a block number of the epoch to which Ranking refers.
	Number uint64
	// Ranking holds each producer's index once. The first is the host's home.
	Ranking []uint8
	// RoundTripUS is the host's measurement for the receiver, or 0 if it has none.
	RoundTripUS uint32
}

// HomeAnswer repeats the nonce of a HomeProbe.
type HomeAnswer struct {
	Nonce uint64
}
