package chaos

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/protocol"
)

// equivocations holds the behavior of each attacked number, as an offset from the first. The last halts finality.
var equivocations = []struct {
	offset uint64
	name   string
}{{0, byzantine.EquivocateUnevenly}, {2, byzantine.EquivocateUnevenly}, {4, byzantine.EquivocateEvenly}}

const (
	// restartedHostCount honest hosts restart during the halt, and are then asked for both votes again.
	restartedHostCount = 4
	// crossoverWait covers several rounds of requests for both headers.
	crossoverWait = 3 * time.Second
)

func init() {
	registerScenario(&Scenario{
		Name: "equivocate", Summary: "all producers seal two blocks at one height and show them to different hosts", SupportsRemote: true,
		// The load that is sent during the final halt can only time out.
		EditDefaults: func(settings *Settings) { settings.Load.Timeout = 5 * time.Second },
		AssignBehaviors: func(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction {
			var instructions []byzantine.Instruction
			for _, attack := range equivocations {
				number := fromNumber + attack.offset
				instructions = append(instructions, byzantine.Instruction{Name: attack.name, FromNumber: number, UntilNumber: number + 1})
			}
			return assignCollusion(chain, peer, fromNumber, instructions...)
		},
		Execute: executeEquivocate,
		Evaluate: func(r *Run, result *Result) {
			r.ExpectCount("double_seal_height_count", len(result.Audit.DoubleSealHeights), len(equivocations))
			r.ExpectAtLeast("dishonest_double_vote_count", float64(result.Audit.DishonestDoubleVoteCount), 1)
		},
	})
}

func executeEquivocate(ctx context.Context, r *Run) error {
	var heights []uint64
	for _, attack := range equivocations {
		parent, err := r.Observer.WaitForNumber(ctx, r.FromNumber+attack.offset-1)
		if err != nil {
			return err
		}
		heights = append(heights, parent.Header.Height+1)
	}
	err := Sleep(ctx, r.Chain.GetGenesisEpoch().BlockInterval()+crossoverWait)
	if err == nil && r.Network != nil {
		err = runForEach(r.ListHonestHosts()[:min(restartedHostCount, len(r.ListHonestHosts()))], func(peer wire.Peer) error {
			return errors.Join(r.Network.KillNode(int(peer)), r.Network.StartNode(int(peer)))
		})
		err = errors.Join(err, Sleep(ctx, 2*crossoverWait))
	}
	if err != nil {
		return err
	}
	var splitCount, doubleSignerCount, sealEvidenceCount, voteEvidenceCount, framedCount int
	for _, height := range heights {
		signed, err := r.fetchSignedBuckets(ctx, height)
		if err != nil {
			return err
		}
		headersByChecker := map[uint32]protocol.Hash{}
		for _, vote := range signed {
			if other, exists := headersByChecker[vote.checker]; exists && other != vote.headerHash {
				doubleSignerCount++
			} else if vote.isHonest {
				headersByChecker[vote.checker] = vote.headerHash
			}
		}
		if len(protocol.NewListSet(slices.Collect(maps.Values(headersByChecker))...)) == 2 {
			splitCount++
		}
		isAtHeight := func(evidence *protocol.Evidence) bool { return evidence.Headers[0].Header.Height == height }
		sealEvidenceCount += min(1, countMatches(r.Observer.ListEvidence(protocol.EvidenceDoubleSeal), isAtHeight))
		voteEvidenceCount += min(1, countMatches(r.Observer.ListEvidence(protocol.EvidenceDoubleVote), isAtHeight))
	}
	for _, evidence := range r.Observer.ListEvidence(protocol.EvidenceDoubleVote) {
		framedCount += countMatches(evidence.GuiltyCheckers(), func(checker uint32) bool { return !r.isDishonestChecker(checker) })
	}
	r.ExpectCount("heights_with_honest_votes_for_both_headers", splitCount, len(heights))
	r.ExpectCount("honest_checkers_that_signed_both", doubleSignerCount, 0)
	r.ExpectCount("heights_with_served_double_seal", sealEvidenceCount, len(heights))
	r.ExpectCount("heights_with_served_double_vote", voteEvidenceCount, len(heights))
	r.ExpectCount("honest_checkers_in_evidence", framedCount, 0)
	r.ExpectCount("heights_with_two_final_blocks", r.Observer.CountConflicts(), 0)
	r.Measure("final_blocks_after_even_split", float64(len(r.Observer.ListBlocks(r.FromNumber+equivocations[len(equivocations)-1].offset))))
	return nil
}
