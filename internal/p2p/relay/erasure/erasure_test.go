package erasure

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

func createPayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return payload
}

func drawCode(t *rapid.T) Code {
	dataCount := rapid.IntRange(1, MaxDataCount).Draw(t, "dataCount")
	return Code{DataCount: dataCount, TotalCount: rapid.IntRange(dataCount, MaxTotalCount).Draw(t, "totalCount")}
}

func TestAnyDataCountShardsDecode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		code, payload := drawCode(t), createPayload(rapid.IntRange(0, 100_000).Draw(t, "size"))
		encoding, shards := code.Encode(payload), make([][]byte, code.TotalCount)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for _, index := range random.Perm(code.TotalCount)[:code.DataCount] {
			shards[index] = encoding.Shards[index]
		}
		if !bytes.Equal(code.Decode(shards, len(payload)), payload) || !bytes.Equal(payload, createPayload(len(payload))) {
			t.Fatal("the decoded payload differs, or the input changed")
		}
	})
}

func TestRootBindsCodeIndexShardAndPath(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		code := drawCode(t)
		encoding := code.Encode(make([]byte, 1000)) // Equal shards, so that only the index distinguishes them.
		index := rapid.IntRange(0, code.TotalCount-1).Draw(t, "index")
		shard, path := encoding.Shards[index], encoding.GetPath(index)
		root := code.ComputeRoot(0, encoding.Shards[0], encoding.GetPath(0))
		if code.ComputeRoot(index, shard, path) != root || len(path) != code.GetPathSize() {
			t.Fatal("the shards of one encoding imply different roots")
		}
		altered := append(bytes.Clone(shard), path...)
		altered[rapid.IntRange(0, len(altered)-1).Draw(t, "offset")] ^= 1
		otherCode := Code{DataCount: code.DataCount + 1, TotalCount: code.TotalCount}
		if code.ComputeRoot(index, altered[:len(shard)], altered[len(shard):]) == root ||
			code.ComputeRoot(index^1, shard, path) == root || otherCode.ComputeRoot(index, shard, path) == root {
			t.Fatal("an altered shard implies the same root")
		}
	})
}

func BenchmarkCode(b *testing.B) {
	for _, test := range []struct {
		code Code
		size int
	}{{Code{12, 16}, 60_000}, {Code{12, 32}, 60_000}, {Code{12, 16}, 600_000}, {Code{48, 64}, 4 << 20}} {
		code, payload := test.code, createPayload(test.size)
		b.Run(fmt.Sprint("encode", code, test.size), func(b *testing.B) {
			for b.Loop() {
				code.Encode(payload)
			}
		})
		b.Run(fmt.Sprint("receive", code, test.size), func(b *testing.B) {
			encoding := code.Encode(payload)
			for b.Loop() {
				shards := make([][]byte, code.TotalCount)
				for index := code.TotalCount - code.DataCount; index < code.TotalCount; index++ {
					shards[index] = encoding.Shards[index]
					code.ComputeRoot(index, shards[index], encoding.GetPath(index))
				}
				code.Decode(shards, len(payload))
			}
		})
	}
}
