package chaos

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/protocol"
)

// signedBucket tells that a checker voted for a bucket of a header.
type signedBucket struct {
	headerHash      protocol.Hash
	bucket, checker uint32
	key             protocol.BLSKey
	isHonest        bool
}

// fetchSignedBuckets returns the valid votes that the producers received for height, each checker once per draw.
func (r *Run) fetchSignedBuckets(ctx context.Context, height uint64) (signed []signedBucket, err error) {
	var mutex sync.Mutex
	isKnown := map[string]bool{}
	err = runForEach(r.ListProducers(), func(peer wire.Peer) error {
		served, err := r.GetEndpoint(peer).GetVotes(ctx, height)
		if err != nil {
			return fmt.Errorf("votes of height %d: %w", height, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, block := range served.Blocks {
			var sealed protocol.SealedHeader
			if err := protocol.Decode(block.SealedHeader, &sealed); err != nil {
				return err
			}
			epoch := r.Chain.GetEpoch(sealed.Header.Number)
			committees := epoch.NewCommittees(sealed.Seed())
			for _, encoded := range block.Votes {
				var vote protocol.Vote
				if isKnown[string(encoded.Vote)] || protocol.Decode(encoded.Vote, &vote) != nil || epoch.VerifyVote(&sealed, &vote) != nil {
					continue
				}
				isKnown[string(encoded.Vote)] = true
				for _, checker := range vote.Checkers {
					if key := fmt.Sprint(vote.HeaderHash, vote.Draw, checker); !isKnown[key] {
						isKnown[key] = true
						bucket, _ := committees.Draw(vote.Draw).Locate(checker)
						signed = append(signed, signedBucket{vote.HeaderHash, bucket, checker, epoch.GetCheckerKey(checker), !r.isDishonestKey(epoch.GetCheckerKey(checker))})
					}
				}
			}
		}
		return nil
	})
	return signed, err
}

func (r *Run) isDishonestChecker(checker uint32) bool {
	return !r.IsHonest(byzantine.GetCheckerPeer(r.Chain, checker))
}

// isDishonestKey is isDishonestChecker for a checker of any epoch. Only founders have behaviors.
func (r *Run) isDishonestKey(key protocol.BLSKey) bool {
	genesis := r.Chain.GetGenesisEpoch()
	for checker := range genesis.CheckerCount {
		if genesis.GetCheckerKey(checker) == key {
			return r.isDishonestChecker(checker)
		}
	}
	return false
}

func countMatches[T any](items []T, isMatch func(T) bool) int {
	return len(items) - len(slices.DeleteFunc(slices.Clone(items), isMatch))
}
