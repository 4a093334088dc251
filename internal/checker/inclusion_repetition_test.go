package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// listProposalTimes submits one transfer, and returns the times from its first proposal to each of those within duration.
func (n *fullNetwork) listProposalTimes(duration time.Duration) (times []time.Duration) {
	transfer := n.NewTransfer(3, 4, 7, 0)
	_, err := n.hosts[0].SubmitForInclusion(&transfer, nil, "wallet")
	n.check(err)
	n.waitUntil(time.Second, "a proposal", func() bool { return countSent[wire.ListProposal](n.network) > 0 })
	isSeen := map[protocol.Hash]bool{}
	for start := n.scheduler.Elapsed(); n.scheduler.Elapsed()-start < duration; n.scheduler.RunFor(10 * time.Millisecond) {
		for _, entry := range n.sent {
			if message, isProposal := entry.message.(*wire.ListProposal); isProposal && !isSeen[message.Proposal.Hash()] {
				isSeen[message.Proposal.Hash()], times = true, append(times, n.scheduler.Elapsed()-start)
			}
		}
		n.sent = nil
	}
	return times
}

func TestSingleTransferCostsOneProposal(t *testing.T) {
	n := newFullNetwork(t, &censorPolicy{}, func(options *testchain.Options) { options.PipelineDepth, options.ListAuthorCount = 2, 16 })
	if times := n.listProposalTimes(2 * time.Second); len(times) != 1 {
		t.Fatalf("proposals at %v, expected one", times)
	}
}

func TestStalledProposalsGetOneGracePeriodAndThenEverRarerRepetitions(t *testing.T) {
	const overdueAge, duration = 4200 * time.Millisecond, 10 * time.Second
	n := newFullNetwork(t, &censorPolicy{}, func(options *testchain.Options) { options.PipelineDepth, options.ListAuthorCount = 2, 16 })
	n.isDropped = func(entry envelope) bool {
		signature, isSignature := entry.message.(*wire.ListSignature)
		return isSignature && signature.IsConfirmation
	}
	times := n.listProposalTimes(duration)
	earlyCount, _ := slices.BinarySearch(times, overdueAge)
	if earlyCount < 13 || times[1] < 600*time.Millisecond || times[1] > 900*time.Millisecond || len(times)-earlyCount < 5 || len(times)-earlyCount > 7 {
		t.Fatalf("proposals at %v, expected 4 a second from 625 ms on, and 1 from %s on", times, overdueAge)
	}
}
