package producer_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func (n *network) setRoundTrip(roundTrip time.Duration) {
	n.links.MinDelay, n.links.MaxDelay = roundTrip/2, roundTrip/2+2*time.Millisecond
}

func (n *network) getLeader() int { return *n.nodes[0].producer.GetStatus().Leader }

func TestCadenceHasNoDriftOnSlowLinks(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.setRoundTrip(80 * time.Millisecond)
	n.startAll()
	n.waitForBlocks(9, 12*time.Second)
	for number := uint64(3); number <= 9; number++ {
		parent, _ := n.nodes[0].records.GetCertificate(number - 1)
		child, _ := n.nodes[0].records.GetCertificate(number)
		if interval := child.Header.TimestampMS - parent.Header.TimestampMS; interval != 1000 {
			t.Errorf("number %d starts %d ms after its parent, expected 1000", number, interval)
		}
	}
}

func TestShortBlockIntervalHolds(t *testing.T) {
	n := newNetwork(t, 4, func(options *testchain.Options) { options.BlockIntervalMS = 100 })
	n.startAll()
	n.waitForBlocks(12, 1500*time.Millisecond)
	n.checkGaps(3, 80*time.Millisecond, 120*time.Millisecond)
}

func TestShortIntervalHasNoDriftOnSlowLinks(t *testing.T) {
	n := newNetwork(t, 4, func(options *testchain.Options) { options.BlockIntervalMS = 100 })
	n.setRoundTrip(30 * time.Millisecond)
	n.startAll()
	n.waitForBlocks(12, 2*time.Second)
	lastNumber := n.getFinalNumber()
	n.waitUntilReady(0, time.Second)
	for number := uint64(4); number <= lastNumber; number++ {
		parent, err := n.nodes[0].records.GetCertificate(number - 1)
		n.check(err)
		child, err := n.nodes[0].records.GetCertificate(number)
		n.check(err)
		if intervalMS := child.Header.TimestampMS - parent.Header.TimestampMS; intervalMS != 100 {
			t.Errorf("number %d starts %d ms after its parent, expected 100", number, intervalMS)
		}
	}
}

// Link and job delays are constant, at the mean of their usual ranges. Random ones alone give the gap between
// final blocks a standard deviation of 2 ms.
func TestShortIntervalHasRegularFinalityOnSlowLinks(t *testing.T) {
	n := newNetwork(t, 4, func(options *testchain.Options) { options.BlockIntervalMS = 100 })
	n.links.MinDelay, n.links.MaxDelay = 16*time.Millisecond, 16*time.Millisecond
	n.startAll()
	for _, machine := range n.nodes {
		machine.loop.MinWorkDelay, machine.loop.MaxWorkDelay = time.Millisecond, time.Millisecond
	}
	n.waitForBlocks(12, 2*time.Second)
	n.checkGaps(3, 95*time.Millisecond, 105*time.Millisecond)
}

func TestClockSkewNeitherStallsNorRushes(t *testing.T) {
	n := newNetwork(t, 4, nil)
	for index, seconds := range []time.Duration{0, 14, -14, 5} {
		n.nodes[index].clockSkew = seconds * time.Second
	}
	n.startAll()
	n.waitForBlocks(10, 12*time.Second)
	n.checkGaps(2, 950*time.Millisecond, 1050*time.Millisecond)
}

func TestTimestampFarAheadGetsNoVote(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.nodes[2].clockSkew = 45 * time.Second
	n.startAll()
	n.waitForBlocks(5, 7*time.Second)
	n.checkGaps(1, 0, 1100*time.Millisecond)
	if timestamp := n.nodes[0].records.GetLatestCertificate().Header.TimestampMS; timestamp > uint64(n.scheduler.Now().UnixMilli()) {
		t.Errorf("final timestamp %d is in the future", timestamp)
	}
}

func TestDeadLeadersCostNothingAfterOneGap(t *testing.T) {
	n := newNetwork(t, 8, nil)
	n.setRoundTrip(80 * time.Millisecond)
	n.startAll()
	n.waitForBlocks(1, 2*time.Second)
	// The first leader loses power just before its block is due, and its connections stay open.
	n.runFor(600 * time.Millisecond)
	leader, number := n.getLeader(), n.getFinalNumber()
	n.nodes[leader].loop.Pause()
	n.crash(leader + 1)
	n.waitForBlocks(10, 12*time.Second)
	n.checkGaps(number, 0, 2*time.Second)
	n.checkGaps(number+1, 950*time.Millisecond, 1050*time.Millisecond)
}

func TestTwoStallingLeadersCauseNoGapOverThreeSeconds(t *testing.T) {
	n := newNetwork(t, 8, nil)
	n.setRoundTrip(80 * time.Millisecond)
	// The body of producer 3 reaches too few producers for a quorum, and producer 4 only sends heartbeats.
	dropMessages(n, func(sender, receiver wire.Peer, _ *wire.ProposalBody) bool { return sender == 3 && receiver > 1 })
	dropMessages(n, func(sender, _ wire.Peer, message *wire.Ordering) bool {
		return sender == 4 || sender == 3 && message.Messages[0].Step != 1
	})
	n.startAll()
	n.waitForBlocks(4, 8*time.Second)
	n.checkGaps(1, 0, 3*time.Second)
}

func TestBlocksShrinkWhenLargeOnesTimeOut(t *testing.T) {
	const transferCount = 11_000
	n := newNetwork(t, 4, func(options *testchain.Options) { options.MaxBlockTransactions, options.BucketCount = 100_000, 12 })
	n.startAll()
	dropMessages(n, func(_, _ wire.Peer, body *wire.ProposalBody) bool {
		return body.Header.TransactionCount == transferCount
	})
	var ids []protocol.Hash
	for range transferCount / 20 {
		ids = n.submit(0, 20)
	}
	n.waitForReceipts(0, ids, 4*time.Second)
}

func TestFinalityStopsWithoutQuorumAndResumes(t *testing.T) {
	n := newNetwork(t, 8, nil)
	n.startAll()
	n.runFor(100 * time.Millisecond)
	n.crash(5, 6, 7)
	ids, number := n.submit(0, 3), n.getFinalNumber()
	n.runFor(6 * time.Second)
	if status := n.nodes[0].producer.GetStatus(); n.getFinalNumber() != number || !status.Stalled {
		t.Fatalf("status is %+v, expected a stall at number %d", status, number)
	}
	_, err := n.submitOne(0, n.NewTransfer(9, 1, 1, 0))
	n.checkErrorCode(err, api.CodeNotReady)
	n.start(6)
	n.waitForReceipts(6, ids, 3*time.Second)
}

func TestLostMessagesAreRepaired(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.links.LossRate = 0.2
	for range 4 {
		n.submit(1, 2)
		n.waitForBlocks(1, 10*time.Second)
	}
	n.links.LossRate = 0
	n.runFor(time.Second)
	n.waitForReceipts(0, n.submit(1, 2), 6*time.Second)
}

func TestAnyProducerFinishesSealedBlock(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.runFor(100 * time.Millisecond)
	leader, ids := n.getLeader(), n.submit(0, 5)
	var sealed *wire.SealedBlock
	dropMessages(n, func(sender, _ wire.Peer, message *wire.SealedBlock) bool {
		if sealed == nil && int(sender) == leader {
			sealed = message
		}
		return sealed == nil || int(sender) == leader
	})
	n.waitUntil(2*time.Second, "the seal", func() bool { return sealed != nil })
	n.crash(leader)
	n.waitForReceipts(0, ids, time.Second)
	if transaction, _ := n.nodes[0].producer.GetTransaction(ids[0]); transaction.Certificate.Header != sealed.Sealed.Header {
		t.Errorf("final header is %+v, expected the sealed one", transaction.Certificate.Header)
	}
}

func TestBadSealShareIsExcluded(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.SealKeys[0] = n.SealKeys[1]
	n.startAll()
	n.waitForBlocks(3, 4*time.Second)
	n.checkGaps(2, 0, 1050*time.Millisecond)
}

func TestBackupCommitteesCoverSilentStake(t *testing.T) {
	n := newNetwork(t, 4, func(options *testchain.Options) { options.HostCount = 10 })
	n.startAll()
	n.crash(4, 5, 6)
	n.waitForBlocks(4, 6*time.Second)
	n.checkGaps(1, 0, 1300*time.Millisecond)
	backupCount := 0
	for number := range n.getFinalNumber() {
		certificate, err := n.nodes[0].records.GetCertificate(number)
		n.check(err)
		backupCount += len(certificate.Backups)
	}
	if backupCount == 0 {
		t.Error("no certificate has a backup committee")
	}
}

func TestTwoProducersThatRequestNoVotesDelayNoBlock(t *testing.T) {
	n := newNetwork(t, 8, func(options *testchain.Options) { options.HostCount = 8 })
	n.startAll()
	n.waitForBlocks(2, 3*time.Second)
	requestCount := 0
	dropMessages(n, func(sender, receiver wire.Peer, _ *wire.SealedBlock) bool {
		if positions.IsProducer(n.Chain, sender) && !positions.IsProducer(n.Chain, receiver) {
			requestCount++
		}
		return sender == 3 || sender == 4
	})
	first := n.getFinalNumber() + 1
	n.waitForBlocks(4, 5*time.Second)
	n.checkGaps(first, 950*time.Millisecond, 1050*time.Millisecond)
	n.runFor(500 * time.Millisecond)
	if expected := 4 * 3 * len(n.Chain.GetGenesisEpoch().Hosts); requestCount != expected {
		t.Errorf("producers sent %d vote requests, expected %d, three per host and block", requestCount, expected)
	}
	for host, machine := range n.nodes[len(n.Chain.GetGenesisEpoch().Producers):] {
		votes, err := machine.records.GetVotes(first)
		if n.check(err); len(votes) != 1 {
			t.Errorf("host %d has the votes %+v at height %d, expected its own", host, votes, first)
		}
	}
}
