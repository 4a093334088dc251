package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxBlockGap bounds the time between final blocks while finality must continue.
const maxBlockGap = 3 * time.Second

// leaderFaults follow each other. Each lasts until every producer has led a height.
var leaderFaults = []string{byzantine.InvalidProposals, byzantine.ConflictingProposals, byzantine.Stall}

func init() {
	registerScenario(&Scenario{
		Name: "faulty-producers", Summary: "two consecutive leaders propose invalid blocks, equivocate, stall and spam vote requests", SupportsRemote: true,
		AssignBehaviors: func(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction {
			if int(peer) >= len(chain.GetGenesisEpoch().Producers)-chain.GetGenesisEpoch().ProducerQuorum() {
				return nil
			}
			// The spam comes first, so that it sees the sealed headers that Stall drops.
			instructions := []byzantine.Instruction{{Name: byzantine.SpamVoteRequests, FromNumber: fromNumber}}
			for _, name := range leaderFaults {
				untilNumber := fromNumber + uint64(len(chain.GetGenesisEpoch().Producers))
				instructions = append(instructions, byzantine.Instruction{Name: name, FromNumber: fromNumber, UntilNumber: untilNumber})
				fromNumber = untilNumber
			}
			return instructions
		},
		Execute: executeFaultyProducers,
		Evaluate: func(r *Run, result *Result) {
			r.ExpectCount("voided_height_count", len(result.Audit.VoidedHeights), 0)
			r.ExpectCount("double_seal_height_count", len(result.Audit.DoubleSealHeights), 0)
			r.expectAllReceipts(result)
		},
	})
}

func executeFaultyProducers(ctx context.Context, r *Run) error {
	if _, err := r.Observer.WaitForNumber(ctx, r.FromNumber+uint64(len(leaderFaults)*len(r.Chain.GetGenesisEpoch().Producers))); err != nil {
		return err
	}
	r.ExpectWithin("max_block_gap", r.Observer.ComputeMaxGap(r.FromNumber-1), maxBlockGap)
	var err error
	var framedCount int
	provenHeights, accused := map[uint64]bool{}, map[wire.Peer]bool{}
	for _, proof := range r.Observer.ListFraudProofs() {
		if proposer := wire.Peer(proof.Proposer.Producer); proof.IsSealed || r.IsHonest(proposer) {
			framedCount++
		} else {
			accused[proposer], provenHeights[proof.Header.Height] = true, true
			err = errors.Join(err, r.commands.verifyProofOffline(ctx, proof.FraudProof))
		}
	}
	r.ExpectCount("producers_with_served_fraud_proof", len(accused), len(r.Chain.GetGenesisEpoch().Producers)-r.Chain.GetGenesisEpoch().ProducerQuorum())
	r.ExpectCount("proofs_against_honest_producers", framedCount, 0)
	if r.Network != nil {
		report, reportErr := r.CollectReports(ctx, r.ListDishonestNodes()...)
		r.ExpectCount("invalid_proposals_without_proof", countMatches(report.Events, func(event byzantine.Event) bool {
			return event.Name == byzantine.InvalidProposals && !provenHeights[event.Height]
		}), 0)
		err = errors.Join(err, reportErr)
	}
	return errors.Join(err, r.ExpectBehaviorCounts(ctx, append([]string{byzantine.SpamVoteRequests}, leaderFaults...)...))
}
