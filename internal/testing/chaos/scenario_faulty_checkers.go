package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/protocol"
)

// faultyCheckerBlockCount is the length of the scenario, for each block of one second.
const faultyCheckerBlockCount = 20

// hostFaults holds groups of behaviors. A faulty host has one of each group.
var hostFaults = [][]string{
	{byzantine.WithholdVotes, byzantine.BadSignatures},
	{byzantine.DropShards, byzantine.DropShards, byzantine.CorruptShards, byzantine.CorruptShards},
	{byzantine.SplitLists, byzantine.LateLists, byzantine.ConflictingLists},
	{byzantine.FalseAccusations},
}

func init() {
	registerScenario(&Scenario{
		Name: "faulty-checkers", Summary: "30% of the stake sends no valid vote or shard, accuses falsely, and authors split, late and conflicting lists",
		SupportsRemote: true,
		AssignBehaviors: func(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) (instructions []byzantine.Instruction) {
			if !isDishonestHost(chain, peer) {
				return nil
			}
			for _, group := range hostFaults {
				instructions = append(instructions, byzantine.Instruction{Name: group[positions.GetHostIndex(chain, peer)%len(group)], FromNumber: fromNumber})
			}
			return instructions
		},
		// With the default, producers send such small blocks directly, and no host could drop or corrupt a shard.
		EditConfig: func(_ wire.Peer, configuration *config.Config) { configuration.Producer.Relay.UploadMbit = 1 },
		Execute:    executeFaultyCheckers,
		Evaluate:   evaluateFaultyCheckers,
	})
}

func evaluateFaultyCheckers(r *Run, result *Result) {
	r.ExpectAtMost("receipt_ms.p99", result.Bench.ReceiptMS.P99, bench.ConvertToMS(3*time.Second))
	r.ExpectCount("fraud_proof_count", result.Audit.FraudProofCount, 0)
	r.ExpectCount("voided_height_count", len(result.Audit.VoidedHeights), 0)
}

func expectBlocksWithoutDishonestVotes(ctx context.Context, r *Run) error {
	if _, err := r.Observer.WaitForNumber(ctx, r.FromNumber+faultyCheckerBlockCount*r.Chain.GetGenesisEpoch().CountBlocks(time.Second)); err != nil {
		return err
	}
	r.ExpectWithin("max_block_gap", r.Observer.ComputeMaxGap(r.FromNumber-1), maxBlockGap)
	var dishonestSignerCount, backupCount int
	for _, block := range r.Observer.ListBlocks(r.FromNumber) {
		dishonestSignerCount += countMatches(block.Signers.Indexes(), r.isDishonestChecker)
		backupCount += len(block.Backups)
	}
	r.ExpectCount("dishonest_signers_in_certificates", dishonestSignerCount, 0)
	r.ExpectAtLeast("backup_committees_in_certificates", float64(backupCount), 1)
	return nil
}

func executeFaultyCheckers(ctx context.Context, r *Run) error {
	if err := expectBlocksWithoutDishonestVotes(ctx, r); err != nil {
		return err
	}
	var listCount int
	for _, block := range r.Observer.ListBlocks(r.FromNumber) {
		listCount += len(block.ListSet)
	}
	r.ExpectAtLeast("dishonest_lists_in_certificates", float64(listCount), 1)
	r.ExpectAtLeast("served_double_list_count", float64(len(r.Observer.ListEvidence(protocol.EvidenceDoubleList))), 1)
	return r.ExpectBehaviorCounts(ctx, slices.Compact(slices.Concat(hostFaults...))...)
}
