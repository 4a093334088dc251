package byzantine

import (
	"math/rand/v2"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// CorruptMessage returns a false copy of message, or message itself if its type has none.
// wrongSignature replaces a checker signature or a seal share.
func CorruptMessage(message wire.Message, wrongSignature protocol.Signature, random *rand.Rand) wire.Message {
	switch original := message.(type) {
	case *wire.Vote:
		return editCopy(original, func(vote *wire.Vote) { vote.Vote.Signature = wrongSignature })
	case *wire.VoidVote:
		return editCopy(original, func(vote *wire.VoidVote) { vote.Signature = wrongSignature })
	case *wire.AggregateVote:
		return editCopy(original, func(vote *wire.AggregateVote) { vote.Vote.Signature = wrongSignature })
	case *wire.AggregateVoidVote:
		return editCopy(original, func(vote *wire.AggregateVoidVote) { vote.Signature = wrongSignature })
	case *wire.LeafBucket:
		return editCopy(original, func(bucket *wire.LeafBucket) { bucket.Data.Payload = append(slices.Clone(bucket.Data.Payload), 0) })
	case *wire.Share:
		return editCopy(original, func(share *wire.Share) { share.Signature = wrongSignature })
	case *wire.PartialSum:
		return editCopy(original, func(sum *wire.PartialSum) { sum.Signature = wrongSignature })
	case *wire.ListSignature:
		return editCopy(original, func(answer *wire.ListSignature) { answer.Signature = wrongSignature })
	case *wire.SealShare:
		return editCopy(original, func(share *wire.SealShare) { share.Signature = wrongSignature })
	case *wire.Heartbeat:
		return &wire.Heartbeat{FinalNumber: original.FinalNumber + 100, Height: original.Height + 100, IsVoting: true}
	case *wire.SnapshotChunk:
		return editCopy(original, func(chunk *wire.SnapshotChunk) { chunk.Chunk = chunk.Chunk[:len(chunk.Chunk)/2] })
	case *wire.Shards:
		shards := slices.Clone(original.Shards)
		for index := range shards {
			shards[index].Data = slices.Clone(shards[index].Data)
			shards[index].Data[random.IntN(len(shards[index].Data))] ^= 1
		}
		return editCopy(original, func(corrupt *wire.Shards) { corrupt.Shards = shards })
	case *wire.Blocks:
		blocks := slices.Clone(original.Blocks)
		for index := range blocks {
			block := &blocks[index].Block
			block.Transfers = slices.Clone(block.Transfers)
			for position := range block.Transfers {
				block.Transfers[position].Signature[0] ^= 1
			}
		}
		return &wire.Blocks{FirstNumber: original.FirstNumber, Blocks: blocks}
	}
	return message
}

func editCopy[T any](original *T, edit func(*T)) *T {
	edited := *original
	edit(&edited)
	return &edited
}
