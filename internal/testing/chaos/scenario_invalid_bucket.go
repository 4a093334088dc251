package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/protocol"
)

func init() {
	registerScenario(&Scenario{
		Name: "invalid-bucket", Summary: "all producers seal each kind of invalid bucket in turn, and its first finder is killed",
		SupportsRemote: true, Prepare: fundCensoredKeys(1),
		AssignBehaviors: func(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction {
			return assignCollusion(chain, peer, fromNumber,
				byzantine.Instruction{Name: byzantine.InvalidBucket, FromNumber: fromNumber}, byzantine.Instruction{Name: byzantine.Censor, FromNumber: fromNumber})
		},
		Execute: executeInvalidBucket,
		Evaluate: func(r *Run, result *Result) {
			r.ExpectAtLeast("voided_height_count", float64(len(result.Audit.VoidedHeights)), float64(len(byzantine.Forgeries)))
			r.expectAllReceipts(result)
		},
	})
}

func executeInvalidBucket(ctx context.Context, r *Run) error {
	if r.Network != nil {
		faults := byzantine.Faults{Behaviors: []byzantine.Instruction{{Name: byzantine.ExitAsFirstFinder}}}
		if err := r.SetFaults(ctx, faults, r.ListHonestHosts()...); err != nil {
			return err
		}
	}
	numbers, finders := make([]uint64, len(byzantine.Forgeries)), map[uint64]wire.Peer{}
	for index, forgery := range byzantine.Forgeries {
		numbers[index] = byzantine.GetForgeryNumber(r.Chain, r.FromNumber, index)
		if forgery.Kind == protocol.FraudListed {
			trace, err := sendOmittedTransfer(ctx, r, numbers[index])
			if err != nil {
				return err
			}
			numbers[index] = trace.Receipt.Certificate.Header.Number
		}
		block, err := r.Observer.WaitForNumber(ctx, numbers[index])
		if err != nil {
			return err
		}
		if err := restartFirstFinder(r, block.Header.Height-1, finders); err != nil {
			return err
		}
	}
	// A transfer can be on lists of two anchors, so later blocks may be forged too.
	if r.Network != nil {
		if err := r.SetFaults(ctx, byzantine.Faults{}, r.ListHonestHosts()...); err != nil {
			return err
		}
	}
	last, err := r.Observer.WaitForBlocks(ctx, 2)
	if err != nil {
		return err
	}
	for height := range last.Header.Height {
		if err := restartFirstFinder(r, height, finders); err != nil {
			return err
		}
	}
	return expectForgeriesVoided(ctx, r, numbers, finders)
}

// sendOmittedTransfer pays from a censored wallet so that its deadline is not before number.
func sendOmittedTransfer(ctx context.Context, r *Run, number uint64) (paymentTrace, error) {
	if _, err := r.Observer.WaitForNumber(ctx, number-protocol.ListDeadlineOffset+1); err != nil {
		return paymentTrace{}, err
	}
	wallets, err := r.openCensoredWallets(ctx, 1)
	if err != nil {
		return paymentTrace{}, err
	}
	trace, err := wallets[0].sendPayment(ctx, getMerchant(), 1)
	if err == nil && trace.Receipt == nil {
		err = fmt.Errorf("the censored payment is %s", trace.State)
	}
	r.expectListedPayments("omitted_transfer", trace)
	return trace, err
}

// restartFirstFinder adds the host that crashed on finding fraud at height, if any, to finders, and starts it again.
func restartFirstFinder(r *Run, height uint64, finders map[uint64]wire.Peer) error {
	name, err := os.Readlink(filepath.Join(r.Directory, byzantine.FormatFinderClaim(height)))
	if _, isKnown := finders[height]; err != nil || isKnown {
		return nil
	}
	index := slices.Index(config.ListNodeNames(r.Chain), name)
	finders[height] = wire.Peer(index)
	// The finder may not have exited yet.
	return errors.Join(r.Network.KillNode(index), r.Network.StartNode(index))
}

// expectForgeriesVoided takes the number that each of the first byzantine.Forgeries attacked. finders is nil if
// no finder is killed and no dishonest host votes.
func expectForgeriesVoided(ctx context.Context, r *Run, numbers []uint64, finders map[uint64]wire.Peer) error {
	sealTimes, err := collectSealTimes(ctx, r)
	if err != nil {
		return err
	}
	var firstDelay, medianDelay, resumeDelay time.Duration
	var provenCount, voidedCount, killedCount, blindVoteCount, honestVoteCount, offlineCount int
	proofs := r.Observer.ListFraudProofs()
	for index, forgery := range byzantine.Forgeries[:len(numbers)] {
		found := slices.IndexFunc(proofs, func(proof ServedFraudProof) bool {
			return proof.IsSealed && proof.Header.Number == numbers[index] && proof.Kind == forgery.Kind
		})
		if found < 0 {
			r.PrintProgress("no honest host served a %s proof against %s at number %d", forgery.Kind, forgery.Name, numbers[index])
			continue
		}
		proof, final := proofs[found], r.Observer.ListBlocks(numbers[index])[0]
		height := proof.Header.Height
		if finder, isKilled := finders[height]; isKilled {
			delete(proof.Times, finder)
			killedCount++
		}
		times := slices.SortedFunc(maps.Values(proof.Times), time.Time.Compare)
		if len(times) <= len(r.Observer.hosts)/2 {
			r.PrintProgress("only %d of %d observed hosts served the proof against %s", len(times), len(r.Observer.hosts), forgery.Name)
			continue
		}
		// The header's timestamp precedes the seal, so without the producers' reports the delays are overestimated.
		sealTime, isReported := sealTimes[height]
		if !isReported {
			sealTime = time.UnixMilli(int64(proof.Header.TimestampMS))
		}
		provenCount++
		r.Measure(forgery.Name+".seal_to_proof_ms", bench.ConvertToMS(times[0].Sub(sealTime)))
		firstDelay, medianDelay = max(firstDelay, times[0].Sub(sealTime)), max(medianDelay, times[len(r.Observer.hosts)/2].Sub(sealTime))
		if resumeDelay = max(resumeDelay, final.Time.Sub(sealTime)); final.Header.Number == numbers[index] && final.Header.Height > height {
			voidedCount++
		}
		signed, votesErr := r.fetchSignedBuckets(ctx, height)
		blindVoteCount += countMatches(signed, func(vote signedBucket) bool { return vote.bucket == proof.Data.Bucket && !vote.isHonest })
		honestVoteCount += countMatches(signed, func(vote signedBucket) bool { return vote.bucket == proof.Data.Bucket && vote.isHonest })
		verifyErr := r.commands.verifyProofOffline(ctx, proof.FraudProof)
		if err = errors.Join(err, votesErr, verifyErr); verifyErr == nil {
			offlineCount++
		}
	}
	r.ExpectCount("proven_forgery_count", provenCount, len(numbers))
	r.ExpectCount("voided_forgery_count", voidedCount, len(numbers))
	r.ExpectCount("offline_verified_proof_count", offlineCount, len(numbers))
	if r.Network != nil && finders != nil {
		r.ExpectCount("killed_first_finder_count", killedCount, len(numbers))
	}
	if finders != nil {
		r.ExpectAtLeast("dishonest_votes_for_invalid_buckets", float64(blindVoteCount), 1)
	}
	r.ExpectCount("honest_votes_for_invalid_buckets", honestVoteCount, 0)
	r.ExpectWithin("seal_to_proof_on_first_host", firstDelay, time.Second)
	r.ExpectWithin("seal_to_proof_on_half_of_hosts", medianDelay, time.Second)
	r.ExpectWithin("seal_to_next_final_block", resumeDelay, 3*time.Second)
	return err
}

// collectSealTimes returns when the first producer had each height's seal. It is empty for a remote network.
func collectSealTimes(ctx context.Context, r *Run) (map[uint64]time.Time, error) {
	times := map[uint64]time.Time{}
	if r.Network == nil {
		return times, nil
	}
	report, err := r.CollectReports(ctx, r.ListProducers()...)
	for _, event := range report.Events {
		if earlier, exists := times[event.Height]; event.Name == byzantine.EventSealed && (!exists || event.Time.Before(earlier)) {
			times[event.Height] = event.Time
		}
	}
	return times, err
}
