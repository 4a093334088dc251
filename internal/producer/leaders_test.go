package producer_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// useTermsOfFiveHeights gives each producer of 4 a turn every 20 heights.
func useTermsOfFiveHeights(options *testchain.Options) { options.BlockIntervalMS = 100 }

// recordProposals returns a map that holds the proposal of each height's latest round.
func (n *network) recordProposals() map[uint64]wire.OrderingMessage {
	proposals := map[uint64]wire.OrderingMessage{}
	dropMessages(n, func(_, _ wire.Peer, batch *wire.Ordering) bool {
		if last := batch.Messages[len(batch.Messages)-1]; ordering.Step(last.Step) == ordering.Propose && last.Round >= proposals[batch.Height].Round {
			proposals[batch.Height] = last
		}
		return false
	})
	return proposals
}

func countFailedRounds(proposals map[uint64]wire.OrderingMessage) (count int32) {
	for _, proposal := range proposals {
		count += proposal.Round
	}
	return count
}

func TestRemoteProducerLeadsOnlyItsTurn(t *testing.T) {
	n := newNetwork(t, 4, useTermsOfFiveHeights)
	n.links.ExtraDelay = func(sender, receiver wire.Peer, _ wire.Message) time.Duration {
		if sender == 3 || receiver == 3 {
			return 10 * time.Millisecond
		}
		return 0
	}
	proposals := n.recordProposals()
	n.startAll()
	n.waitForBlocks(30, 4*time.Second)
	for height := uint64(10); height <= 30; height++ {
		if proposal := proposals[height]; proposal.Round != 0 || (proposal.Signer == 3) != (height == 15) {
			t.Errorf("producer %d proposed height %d in round %d, expected round 0, and producer 3 at height 15 only", proposal.Signer, height, proposal.Round)
		}
	}
}

func TestPausedLeaderCostsOneRound(t *testing.T) {
	n := newNetwork(t, 4, useTermsOfFiveHeights)
	proposals := n.recordProposals()
	n.startAll()
	n.waitForBlocks(6, time.Second)
	n.nodes[n.getLeader()].loop.Pause()
	n.waitForBlocks(30, 4*time.Second)
	n.checkGaps(7, 0, 200*time.Millisecond)
	if failedRoundCount := countFailedRounds(proposals); failedRoundCount != 1 {
		t.Errorf("%d rounds failed, expected 1", failedRoundCount)
	}
}

// Slow jobs do not delay probes, and one leader has too few samples to move the median of the proposal delays.
func TestSuddenlySlowJobsCostOneRound(t *testing.T) {
	n := newNetwork(t, 8, func(options *testchain.Options) { options.BlockIntervalMS = 50 })
	proposals := n.recordProposals()
	n.startAll()
	n.waitForBlocks(32, 4*time.Second)
	for _, machine := range n.getProducers() {
		machine.loop.MinWorkDelay, machine.loop.MaxWorkDelay = 30*time.Millisecond, 40*time.Millisecond
	}
	n.waitForBlocks(10, 10*time.Second)
	if failedRoundCount := countFailedRounds(proposals); failedRoundCount > 1 {
		t.Errorf("%d rounds failed, expected at most 1", failedRoundCount)
	}
}

func TestLeaderThatNominatesItselfLosesTheNextTurn(t *testing.T) {
	n := newNetwork(t, 4, useTermsOfFiveHeights)
	proposals := n.recordProposals()
	dropMessages(n, func(sender, _ wire.Peer, batch *wire.Ordering) bool {
		if sender == 1 {
			batch.NextLeader = 1 + 1
		}
		return false
	})
	n.startAll()
	n.waitForBlocks(24, 4*time.Second)
	for height := uint64(5); height <= 25; height += 5 {
		if proposal := proposals[height]; proposal.Round != 0 || uint64(proposal.Signer) != height/5%4 {
			t.Errorf("producer %d proposed height %d in round %d, expected the term's owner in round 0", proposal.Signer, height, proposal.Round)
		}
	}
}

func TestProducerThatMissedTheNominationLearnsItFromVotes(t *testing.T) {
	n := newNetwork(t, 4, useTermsOfFiveHeights)
	// Producer 3 owns term 3, and nominates the faster producer 1. At height 16, producer 0 gets no ordering message of that leader.
	n.links.ExtraDelay = func(sender, _ wire.Peer, _ wire.Message) time.Duration {
		if sender == 3 {
			return 10 * time.Millisecond
		}
		return 0
	}
	prevotedHeights := map[uint64]bool{}
	dropMessages(n, func(sender, receiver wire.Peer, batch *wire.Ordering) bool {
		if last := batch.Messages[len(batch.Messages)-1]; sender == 0 && ordering.Step(last.Step) == ordering.Prevote && last.Round == 0 && last.HeaderHash != [32]byte{} {
			prevotedHeights[batch.Height] = true
		}
		return batch.Height == 16 && sender == 1 && receiver == 0
	})
	n.startAll()
	n.waitForBlocks(18, 3*time.Second)
	if !prevotedHeights[17] {
		t.Error("producer 0 did not prevote the proposal of height 17")
	}
}
