package aggregator

import (
	"math/rand/v2"
	"slices"
	"testing"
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
		{"last", func(index int) bool { return index == maxBatchSize-1 }, 9},
		{"leading run", func(index int) bool { return index < 2*minDenseCount }, 60},
		{"5%", func(int) bool { return random.IntN(100) < 5 }, maxBatchSize / 2},
		{"30%", func(int) bool { return random.IntN(100) < 30 }, maxBatchSize * 11 / 10},
		{"all", func(int) bool { return true }, maxBatchSize * 11 / 10},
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
