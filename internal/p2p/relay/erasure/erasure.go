// Package erasure cuts a payload into Reed-Solomon shards, each with a Merkle path to one root.
//
// Nobody signs the root. A receiver groups shards by the root that each one implies, so an altered shard falls into
// another group instead of poisoning decoding. It then checks the decoded payload against the hash in the header.
package erasure

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/klauspost/reedsolomon"
)

const (
	// MaxDataCount is the largest Code.DataCount. It bounds the cost of inverting the decoding matrix.
	MaxDataCount = 64
	// MaxTotalCount is the largest Code.TotalCount.
	MaxTotalCount = 128
	// HashSize is the size of each hash of a path.
	HashSize = sha256.Size
)

// Hash is a node of the Merkle tree over the shards.
type Hash = [HashSize]byte

// Code describes an encoding: any DataCount of its TotalCount shards decode.
type Code struct {
	DataCount, TotalCount int
}

// Whole is the code whose only shard is the payload.
var Whole = Code{DataCount: 1, TotalCount: 1}

// Validate checks the code's limits. The other methods require a valid code.
func (c Code) Validate() error {
	if c.DataCount < 1 || c.DataCount > min(c.TotalCount, MaxDataCount) || c.TotalCount > MaxTotalCount {
		return fmt.Errorf("invalid code %d of %d: expected 1 to %d data shards of at most %d",
			c.DataCount, c.TotalCount, MaxDataCount, MaxTotalCount)
	}
	return nil
}

// GetShardSize returns the size of each shard of a payload of payloadSize bytes.
func (c Code) GetShardSize(payloadSize int) int { return (payloadSize + c.DataCount - 1) / c.DataCount }

// GetPathSize returns the size in bytes of each shard's Merkle path.
func (c Code) GetPathSize() int { return bits.Len(uint(c.TotalCount-1)) * HashSize }

func (c Code) createEncoder() reedsolomon.Encoder {
	// A Cauchy matrix needs no inversion to build, so encoders are not worth caching.
	encoder, err := reedsolomon.New(c.DataCount, c.TotalCount-c.DataCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	mustSucceed(err)
	return encoder
}

func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Sprintf("erasure: code or shards were not validated: %v", err))
	}
}

// Encoding is the immutable result of Code.Encode.
type Encoding struct {
	Code   Code
	Shards [][]byte
	// tree is a complete binary tree in heap order. Leaves without a shard are zero.
	tree []Hash
}

// Encode returns the shards of payload, most of which alias it.
func (c Code) Encode(payload []byte) *Encoding {
	if c == Whole {
		return &Encoding{Code: c, Shards: [][]byte{payload}}
	}
	shardSize, shards := c.GetShardSize(len(payload)), make([][]byte, c.TotalCount)
	for index := range shards {
		rest := payload[min(index*shardSize, len(payload)):]
		if len(rest) >= shardSize {
			shards[index] = rest[:shardSize:shardSize]
		} else {
			shards[index] = make([]byte, shardSize)
			copy(shards[index], rest)
		}
	}
	if shardSize > 0 {
		mustSucceed(c.createEncoder().Encode(shards))
	}
	return c.Commit(shards)
}

// Commit builds the Merkle tree over shards, without checking that they are a codeword.
func (c Code) Commit(shards [][]byte) *Encoding {
	leafCount := 1 << (c.GetPathSize() / HashSize)
	tree := make([]Hash, 2*leafCount)
	for index, shard := range shards {
		tree[leafCount+index] = c.hashLeaf(index, shard)
	}
	for index := leafCount - 1; index > 1; index-- {
		tree[index] = hashChildren(tree[2*index], tree[2*index+1])
	}
	return &Encoding{Code: c, Shards: shards, tree: tree}
}

// GetPath returns the concatenated sibling hashes of shard index, from the leaf up.
func (e *Encoding) GetPath(index int) []byte {
	path := make([]byte, 0, e.Code.GetPathSize())
	for node := len(e.tree)/2 + index; node > 1; node /= 2 {
		path = append(path, e.tree[node^1][:]...)
	}
	return path
}

// ComputeRoot returns the root that a shard implies. It binds the code, the index and the shard's bytes,
// but other shards under the same root may have another code. path must have GetPathSize bytes.
func (c Code) ComputeRoot(index int, shard, path []byte) Hash {
	node := c.hashLeaf(index, shard)
	for ; len(path) > 0; path, index = path[HashSize:], index/2 {
		if index%2 == 0 {
			node = hashChildren(node, Hash(path))
		} else {
			node = hashChildren(Hash(path), node)
		}
	}
	return node
}

func (c Code) hashLeaf(index int, shard []byte) (leaf Hash) {
	hasher := sha256.New()
	hasher.Write(binary.BigEndian.AppendUint16([]byte{0, byte(c.DataCount), byte(c.TotalCount)}, uint16(index)))
	hasher.Write(shard)
	hasher.Sum(leaf[:0])
	return leaf
}

func hashChildren(left, right Hash) Hash {
	input := [1 + 2*HashSize]byte{1}
	copy(input[1:], left[:])
	copy(input[1+HashSize:], right[:])
	return sha256.Sum256(input[:])
}

// Decode returns the payload of payloadSize bytes. shards has TotalCount entries, of which at least DataCount have
// GetShardSize bytes and the others are nil. Shards that are not a codeword give a wrong payload, not an error.
func (c Code) Decode(shards [][]byte, payloadSize int) []byte {
	if c == Whole || payloadSize == 0 {
		return shards[0]
	}
	// Missing data shards are reconstructed directly into the payload.
	shardSize := c.GetShardSize(payloadSize)
	payload, inputs := make([]byte, c.DataCount*shardSize), append([][]byte(nil), shards...)
	for index, shard := range shards[:c.DataCount] {
		inputs[index] = append(payload[index*shardSize:index*shardSize:(index+1)*shardSize], shard...)
	}
	mustSucceed(c.createEncoder().ReconstructData(inputs))
	return payload[:payloadSize]
}
