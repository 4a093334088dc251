package wire

import (
	"github.com/sitarapay/bucketchain/protocol"
)

// The codes 20 to 29 belong to this file.
func init() {
	register[Shards](20, Bulk, bucketMessageSize)
	register[ShardPull](21, Urgent, smallMessageSize)
}

// Shards carries shards of one block's buckets, from a producer or a host to a host. Without shards, from a host to a
// producer, it acknowledges that the host has forwarded that producer's shards of the block.
type Shards struct {
	_          struct{} `cbor:",toarray"`
	HeaderHash protocol.Hash
	Shards     ShardList
}

// MaxShardCount is the largest length of a ShardList.
const MaxShardCount = 255

// ShardList has at most MaxShardCount elements, because 9 bytes of input can decode to a whole Shard.
type ShardList []Shard

// Shard is one Reed-Solomon shard of an encoded protocol.BucketData. With a code of 1 of 1 it is all the bytes.
type Shard struct {
	_      struct{} `cbor:",toarray"`
	Bucket uint32
	// Size is the size of the encoded BucketData.
	Size uint32
	// Any DataCount of the TotalCount shards decode.
	DataCount, TotalCount uint8
	Index                 uint8
	// Path is the shard's Merkle path, as concatenated hashes.
	Path []byte
	Data []byte
	// Route is set if the receiver should forward the shard. Only a producer may set it.
	Route *ShardRoute
}

// ShardRoute names the recipients of a forwarded shard: the hosts of the bucket's committee in Draw whose rank
// modulo GroupCount is GroupIndex.
type ShardRoute struct {
	_                      struct{} `cbor:",toarray"`
	Draw                   uint32
	GroupIndex, GroupCount uint8
	// Descriptor proves the bucket's size, which bounds the bytes that a producer can make a host forward.
	Descriptor protocol.DescriptorProof
}

// ShardPull asks a producer or a host for what the sender lacks of a bucket. A node that lacks the bucket does not answer.
type ShardPull struct {
	HeaderHash protocol.Hash
	Committee  Committee
	// Held holds the indexes of the shards that the sender has. If it is empty, the answer is the whole bucket.
	Held protocol.Bitmap
	// If PartCount is not 0, the sender offers to forward shards to Committee. A producer then answers with
	// each shard outside Held whose rank among those, modulo PartCount, is PartIndex.
	PartIndex, PartCount uint8
}
