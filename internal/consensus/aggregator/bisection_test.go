package aggregator

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

func TestVerifyVotesFindsExactlyTheInvalidVotes(t *testing.T) {
	const batchCount = 20
	message, random := []byte("vote"), rand.New(rand.NewPCG(1, 2))
	for _, condition := range []struct {
		name      string
		isInvalid func(index int) bool
		// maxVerificationCount bounds the mean over the batches.
		maxVerificationCount uint64
	}{
		{"none", func(int) bool { return false }, 1},
		{"last", func(index int) bool { return index == maxBatchSize-1 }, 8},
		{"leading run", func(index int) bool { return index < 8 }, 12},
		{"5%", func(int) bool { return random.IntN(100) < 5 }, maxBatchSize / 4},
		{"30%", func(int) bool { return random.IntN(100) < 30 }, maxBatchSize * 72 / 100},
		{"all", func(int) bool { return true }, maxBatchSize},
	} {
		t.Run(condition.name, func(t *testing.T) {
			var verificationCount uint64
			for range batchCount {
				var votes, expectedValid, expectedInvalid, valid []*hostVote
				for index := range maxBatchSize {
					vote := &hostVote{checkers: []uint32{uint32(index)}}
					vote.signature = linearScheme{}.EncodeSignature(signLinear(message, vote.checkers))
					if votes = append(votes, vote); condition.isInvalid(index) {
						offsetSignature(&vote.signature, 1)
						expectedInvalid = append(expectedInvalid, vote)
					} else {
						expectedValid = append(expectedValid, vote)
					}
				}
				result := verifyVotes(linearScheme{}, message, votes)
				for _, batch := range result.batches {
					valid = append(valid, batch.votes...)
				}
				if !slices.Equal(valid, expectedValid) || !slices.Equal(result.invalid, expectedInvalid) {
					t.Fatalf("%d valid and %d invalid votes, expected %d and %d", len(valid), len(result.invalid), len(expectedValid), len(expectedInvalid))
				}
				verificationCount += result.verificationCount
			}
			if mean := verificationCount / batchCount; mean > condition.maxVerificationCount {
				t.Fatalf("%d verifications per batch, expected at most %d", mean, condition.maxVerificationCount)
			}
		})
	}
}

// findPointOutsideSubgroup returns a curve point with a small x coordinate.
func findPointOutsideSubgroup(scheme protocol.Scheme) protocol.Point {
	for signature := (protocol.Signature{0x80}); ; signature[bls.SignatureSize-1]++ {
		if point, err := scheme.DecodeSignature(signature); err == nil {
			return point
		}
	}
}

func TestRealBisectionYieldsOnlyValidBatchesAndRejectsOnlyInvalidVotes(t *testing.T) {
	block, random := makeBLSBlock(t, 9, 1, 1), rand.New(rand.NewPCG(1, 2))
	scheme := block.chain.GetGenesisEpoch().Scheme
	message := block.chain.BuildVoteMessage(block.sealed.Header.Hash(), block.sealed.Seed(), protocol.ListSet{}.Hash(), 0)
	// Each offset has its negation, so that errors also cancel out, within the subgroup and outside it.
	var offsets []protocol.Point
	for _, signature := range []protocol.Signature{block.sealed.Seal, scheme.EncodeSignature(findPointOutsideSubgroup(scheme))} {
		for _, signBit := range []byte{0, 0x20} {
			signature[0] ^= signBit
			offset, _ := scheme.DecodeSignature(signature)
			offsets = append(offsets, offset)
		}
	}
	for range 100 {
		votes := make([]*hostVote, 1+random.IntN(len(block.votes)))
		for index, signed := range block.votes[:len(votes)] {
			votes[index] = &hostVote{checkers: signed.Checkers, signature: signed.Signature}
			if kind := random.IntN(10); kind < len(offsets) {
				point, _ := scheme.DecodeSignature(signed.Signature)
				votes[index].signature = scheme.EncodeSignature(scheme.Aggregate([]protocol.Point{point, offsets[kind]}))
			} else if kind == len(offsets) {
				votes[index].signature = protocol.Signature{0xc0} // The point at infinity.
			}
		}
		result := verifyVotes(scheme, message, votes)
		resolvedCount := len(result.invalid)
		for _, batch := range result.batches {
			resolvedCount += len(batch.votes)
			if !scheme.VerifyCheckers(batch.sum, protocol.SignerGroup{Message: message, Checkers: concatCheckers(batch.votes)}) {
				t.Fatalf("the batch of checkers %v has an invalid sum", concatCheckers(batch.votes))
			}
		}
		for _, vote := range result.invalid {
			if vote.signature == block.votes[slices.Index(votes, vote)].Signature {
				t.Fatalf("the valid vote of checkers %v is rejected", vote.checkers)
			}
		}
		if resolvedCount != len(votes) {
			t.Fatalf("%d votes resolved, expected %d", resolvedCount, len(votes))
		}
	}
}
