package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// majorityMeshPercent is the dishonest share of the mesh hosts in the scenario pinned-host.
	majorityMeshPercent = 90
	// pinnedHostForgeryCount is the count of byzantine.Forgeries that its producers seal.
	pinnedHostForgeryCount = 3
)

func init() {
	registerScenario(&Scenario{
		Name: "faulty-mesh-hosts", Summary: "30% of the leaves and mesh hosts send bad votes on every link, and those mesh hosts mishandle every envelope",
		SupportsRemote: true, EditDefaults: useLeafNetwork(20), AssignBehaviors: assignMeshFaults,
		Execute: executeFaultyMeshHosts,
		Evaluate: func(r *Run, result *Result) {
			evaluateFaultyCheckers(r, result)
			r.Measure("worst_window_p99_ms", result.Bench.WorstWindowP99MS)
			r.expectAllReceipts(result)
		},
	})
	registerScenario(&Scenario{
		Name: "pinned-host", Summary: "90% of the mesh hosts forward nothing, while all producers censor and seal invalid buckets",
		SupportsRemote: true, EditDefaults: useLeafNetwork(10), Prepare: fundCensoredKeys(censoredWalletCount), AssignBehaviors: assignMeshCollusion,
		Execute: executePinnedHost, Evaluate: (*Run).expectAllReceipts,
	})
}

// useLeafNetwork selects 220 hosts with one checker each. Committees have 36 or 37 members.
func useLeafNetwork(meshHostCount int) func(*Settings) {
	const hostCount = 220
	return func(settings *Settings) {
		size := &settings.Size
		size.HostCount, size.LeafHostCount, size.CheckerCount, size.BucketCount = meshHostCount, hostCount-meshHostCount, hostCount, 6
	}
}

func assignMeshFaults(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction {
	if !isDishonestHost(chain, peer) {
		return nil
	}
	// The uplink fault has no effect on a leaf, which forwards nothing.
	fault := byzantine.UplinkFaults[int(peer)%len(byzantine.UplinkFaults)]
	return listInstructions(fromNumber, byzantine.BadSignatures, byzantine.FloodVotes, byzantine.DropShards, fault.Name)
}

func executeFaultyMeshHosts(ctx context.Context, r *Run) error {
	names := []string{byzantine.BadSignatures, byzantine.FloodVotes}
	for _, fault := range byzantine.UplinkFaults {
		names = append(names, fault.Name)
	}
	return errors.Join(expectBlocksWithoutDishonestVotes(ctx, r), r.ExpectBehaviorCounts(ctx, names...))
}

// assignMeshCollusion leaves only the honest mesh hosts as a path between leaves. Producers still forward votes and blocks.
func assignMeshCollusion(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction {
	switch {
	case positions.IsProducer(chain, peer):
		forge := byzantine.Instruction{
			Name: byzantine.InvalidBucket, FromNumber: fromNumber, UntilNumber: byzantine.GetForgeryNumber(chain, fromNumber, pinnedHostForgeryCount),
		}
		return append(listInstructions(fromNumber, byzantine.Censor, byzantine.RefuseReads, byzantine.DropHostEnvelopes, byzantine.HideFraud), forge)
	case byzantine.GetDishonestHosts(chain, majorityMeshPercent).Contains(peer):
		return listInstructions(fromNumber, byzantine.WithholdVotes, byzantine.DropShards, byzantine.DropEnvelopes, byzantine.HideFraud)
	}
	return nil
}

func executePinnedHost(ctx context.Context, r *Run) error {
	// The wallets know no mesh host, so each request starts at a leaf.
	leaves := slices.DeleteFunc(r.ListHonestHosts(), func(host wire.Peer) bool { return !r.isLeaf(host) })
	wallets, err := r.openCensoredWallets(ctx, censoredWalletCount, leaves...)
	if err != nil {
		return err
	}
	numbers := make([]uint64, pinnedHostForgeryCount)
	for index := range numbers {
		numbers[index] = byzantine.GetForgeryNumber(r.Chain, r.FromNumber, index)
	}
	if _, err := r.Observer.WaitForNumber(ctx, slices.Max(numbers)+r.Chain.GetGenesisEpoch().CountBlocks(time.Second)); err != nil {
		return err
	}
	traces, err := r.sendFromEach(ctx, wallets)
	r.ExpectWithin("censored.send_to_list", r.expectListedPayments("censored", traces...), maxListDelay)
	return errors.Join(err, expectForgeriesVoided(ctx, r, numbers, nil),
		r.ExpectBehaviorCounts(ctx, byzantine.Censor, byzantine.RefuseReads, byzantine.DropHostEnvelopes, byzantine.DropEnvelopes, byzantine.WithholdVotes, byzantine.HideFraud))
}
