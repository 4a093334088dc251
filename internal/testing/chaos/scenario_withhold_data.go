package chaos

import (
	"context"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// haltDuration is how long colluding producers keep finality halted.
	haltDuration = 6 * time.Second
	// maxResumeDelay bounds the time from the end of a fault to the next final block.
	maxResumeDelay = 5 * time.Second
)

func init() {
	registerScenario(&Scenario{
		Name: "withhold-data", Summary: "all producers keep one bucket's payload from every host for 6 s", SupportsRemote: true,
		AssignBehaviors: func(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction {
			return assignCollusion(chain, peer, fromNumber,
				byzantine.Instruction{Name: byzantine.WithholdData, FromNumber: fromNumber, UntilNumber: fromNumber + 1, Duration: haltDuration})
		},
		Execute: executeWithholdData,
		Evaluate: func(r *Run, result *Result) {
			// Missing data is not fraud.
			r.ExpectCount("fraud_proof_count", result.Audit.FraudProofCount, 0)
			r.ExpectCount("voided_height_count", len(result.Audit.VoidedHeights), 0)
			r.expectAllReceipts(result)
		},
	})
}

func executeWithholdData(ctx context.Context, r *Run) error {
	parent, err := r.Observer.WaitForNumber(ctx, r.FromNumber-1)
	if err != nil {
		return err
	}
	// The block is sealed after its parent is final, so the payload is still withheld after this wait.
	if err := Sleep(ctx, time.Until(parent.Time.Add(haltDuration-time.Second))); err != nil {
		return err
	}
	signed, err := r.fetchSignedBuckets(ctx, parent.Header.Height+1)
	if err != nil {
		return err
	}
	countVotes := func(isWithheld, isHonest bool) int {
		return countMatches(signed, func(vote signedBucket) bool {
			return (vote.bucket == byzantine.GetTargetBucket(r.Chain.GetGenesisEpoch())) == isWithheld && vote.isHonest == isHonest
		})
	}
	r.ExpectCount("honest_votes_for_withheld_bucket", countVotes(true, true), 0)
	r.ExpectAtLeast("dishonest_votes_for_withheld_bucket", float64(countVotes(true, false)), 1)
	r.ExpectAtLeast("honest_votes_for_other_buckets", float64(countVotes(false, true)), 1)
	block, err := r.Observer.WaitForNumber(ctx, r.FromNumber)
	if err != nil {
		return err
	}
	finalityDelay := block.Time.Sub(time.UnixMilli(int64(block.Header.TimestampMS)))
	r.ExpectAtLeast("withheld_block_finality_ms", bench.ConvertToMS(finalityDelay), bench.ConvertToMS(haltDuration))
	r.ExpectWithin("release_to_final_block", finalityDelay-haltDuration, maxResumeDelay)
	if _, err := r.Observer.WaitForBlocks(ctx, 2); err != nil {
		return err
	}
	return r.ExpectBehaviorCounts(ctx, byzantine.WithholdData, byzantine.SignAnything)
}
