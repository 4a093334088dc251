package producer_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestHostNamesALateHostAndAStoppedProducerDespiteAFalseReport(t *testing.T) {
	n := newNetwork(t, 7, nil)
	const lateHost, stoppedProducer, lyingProducer = 1, 2, 3
	n.links.ExtraDelay = func(sender, _ wire.Peer, message wire.Message) time.Duration {
		if _, isVote := message.(*wire.Vote); isVote && sender == positions.GetHostPeer(n.Chain, lateHost) {
			return 500 * time.Millisecond
		}
		return 0
	}
	n.links.Filter = func(sender, receiver wire.Peer, message wire.Message) bool {
		report, isReport := message.(*wire.ParticipationReport)
		if !isReport || sender != lyingProducer || report.SealCount == 1<<40 {
			return true
		}
		forged := *report
		forged.SealCount, forged.MissedTurnCounts = 1<<40, report.TurnCounts
		n.nodes[sender].endpoint.Send(&forged, receiver)
		return false
	}
	n.startAll()
	n.crash(stoppedProducer)
	n.runFor(20 * time.Second)
	view := n.nodes[positions.GetHostPeer(n.Chain, 0)].host.GetParticipation()
	for index, host := range view.Hosts {
		if claim := host.Claim; *claim.VoteDelayMS > 400 != (index == lateHost) || *claim.VotedRatio < 0.8 || index == 0 && *host.SignedRatio <= *view.Hosts[lateHost].SignedRatio {
			t.Errorf("host %d signed %v, voted on %v and took %v ms", index, *host.SignedRatio, *claim.VotedRatio, *claim.VoteDelayMS)
		}
	}
	for index, producer := range view.Producers {
		if claim, isStopped := producer.Claim, index == stoppedProducer; claim.TurnCount == 0 || claim.MissedTurnCount > 0 != isStopped || claim.IsSuspected != isStopped {
			t.Errorf("producer %d has the claim %+v", index, claim)
		}
	}
}

func TestVotesThatArriveManyShortBlocksLateAreCounted(t *testing.T) {
	n := newNetwork(t, 4, func(options *testchain.Options) { options.BlockIntervalMS = 100 })
	const distantHost, delayMS = 1, 700
	n.links.ExtraDelay = func(sender, _ wire.Peer, message wire.Message) time.Duration {
		if _, isVote := message.(*wire.Vote); isVote && sender == positions.GetHostPeer(n.Chain, distantHost) {
			return delayMS * time.Millisecond
		}
		return 0
	}
	n.startAll()
	n.runFor(15 * time.Second)
	claim := n.nodes[0].producer.GetParticipation().Hosts[distantHost].Claim
	if claim.IsUnresponsive || *claim.VotedRatio < 0.8 || claim.VoteDelayMS == nil || *claim.VoteDelayMS < delayMS-100 {
		t.Errorf("the host with a delay of %d ms has the claim %+v and voted on %v", delayMS, claim, *claim.VotedRatio)
	}
}

func TestHostsThatWaitForTheParentAreNotLate(t *testing.T) {
	n := newNetwork(t, 4, nil)
	lateCount := len(n.Chain.GetGenesisEpoch().Hosts) / 2
	n.links.ExtraDelay = func(sender, _ wire.Peer, message wire.Message) time.Duration {
		if _, isVote := message.(*wire.Vote); isVote && positions.GetHostIndex(n.Chain, sender) < lateCount {
			return 3 * time.Second
		}
		return 0
	}
	n.startAll()
	n.runFor(25 * time.Second)
	for index, host := range n.nodes[0].producer.GetParticipation().Hosts {
		claim, isLate := host.Claim, index < lateCount
		if isLate && *claim.VoteDelayMS < 2500 || !isLate && (*claim.VoteDelayMS > 300 || *claim.VotedRatio < 0.8 || claim.IsUnresponsive) {
			t.Errorf("host %d voted on %v, took %v ms and has the claim %+v", index, *claim.VotedRatio, *claim.VoteDelayMS, claim)
		}
	}
}

func TestConnectedHostsThatHaltTheChainAreUnresponsive(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.waitForBlocks(2, 5*time.Second)
	silentCount := len(n.Chain.GetGenesisEpoch().Hosts) / 2
	n.links.Filter = func(sender, _ wire.Peer, message wire.Message) bool {
		_, isVote := message.(*wire.Vote)
		return !isVote || positions.GetHostIndex(n.Chain, sender) >= silentCount
	}
	n.runFor(15 * time.Second)
	for index, host := range n.nodes[0].producer.GetParticipation().Hosts {
		if host.Claim.IsUnresponsive != (index < silentCount) {
			t.Errorf("host %d has the claim %+v", index, host.Claim)
		}
	}
}
