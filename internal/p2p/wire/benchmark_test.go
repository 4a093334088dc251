package wire_test

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// BenchmarkCodec encodes and decodes the most frequent messages.
func BenchmarkCodec(b *testing.B) {
	createShards := func(size int) wire.Message {
		return &wire.Shards{Shards: []wire.Shard{{Path: make([]protocol.Hash, 3), Data: make([]byte, size)}}}
	}
	for _, test := range []struct {
		name    string
		message wire.Message
	}{
		{"vote", &wire.Vote{Vote: protocol.Vote{Checkers: make([]uint32, 20)}}},
		{"shard=1KB", createShards(1000)},
		{"shard=100KB", createShards(100_000)},
		{"transfers=100", &wire.Transfers{Transfers: make(protocol.TransferList, 100)}},
		{"body", &wire.ProposalBody{Descriptors: make([]protocol.Descriptor, 100)}},
		{"selection", &wire.ProposalSelection{EndIndexes: make([]byte, 400), ShortIDs: make([]byte, 4000)}},
	} {
		b.Run(test.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := wire.Decode(wire.Encode(test.message)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
