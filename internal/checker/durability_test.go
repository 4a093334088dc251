package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// cutPowerAtVote makes each host lose power as its first vote on block leaves.
func (n *scriptedNetwork) cutPowerAtVote(block *testchain.Block) {
	n.isDropped = func(sent envelope) bool {
		if vote, isVote := sent.message.(*wire.Vote); isVote && vote.Vote.HeaderHash == block.Header.Hash() && sent.receiver == 0 {
			host := n.hosts[positions.GetHostIndex(n.Chain, sent.sender)]
			host.loop.Post(func() { n.crashHosts(host) })
		}
		return false
	}
}

// restartHosts starts the stopped hosts, and forgets the sent messages.
func (n *scriptedNetwork) restartHosts() {
	n.isDropped = nil
	n.startHosts(n.hosts...)
	n.scheduler.RunFor(time.Second)
	n.sent = nil
}

func TestVotedBucketsSurviveAPowerLoss(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		block := n.buildValidBlock()
		n.cutPowerAtVote(block)
		n.announce(block)
		n.checkVoteCount(block, 1, n.hosts...)
		requests := map[*hostMachine]*wire.StoredBucketsRequest{}
		for _, host := range n.hosts {
			requests[host] = &wire.StoredBucketsRequest{Height: block.Header.Height, HeaderHash: block.Header.Hash(), Buckets: protocol.NewBitmap(int(n.Chain.GetGenesisEpoch().BucketCount))}
			for _, checker := range n.listVotes(host, block)[0].Checkers {
				bucket, _ := n.Chain.GetGenesisEpoch().NewCommittees(block.Sealed.Seed()).Draw(0).Locate(checker)
				requests[host].Buckets.Set(bucket)
			}
		}
		n.restartHosts()
		for host, request := range requests {
			message, err := host.AnswerGateway(request)
			n.check(err)
			if answer, _ := message.(*wire.StoredBuckets); answer == nil || len(answer.Buckets) != len(request.Buckets.Indexes()) {
				t.Errorf("peer %d does not serve all of the buckets %v for which it voted", host.peer, request.Buckets.Indexes())
			}
		}
	})
}

func TestNoVoteLeavesAfterAFailedSyncOfItsBuckets(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	n.scheduler.RunFor(time.Second)
	block, host := n.buildValidBlock(), n.hosts[0]
	host.database.FailAfter(1)
	n.announce(block)
	n.checkVoteCount(block, 0, host)
	n.checkVoteCount(block, 1, n.hosts[1:]...)
	if host.fatalErr == nil {
		t.Error("the host has not stopped")
	}
}

// No host confirms the list, so no signing record has it.
func TestListsOfASignedSetSurviveAPowerLoss(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		proposal := n.ProposeList(1, 0, n.NewTransfer(10, 11, 5, 0))
		for !n.Chain.GetGenesisEpoch().IsListAllowed(proposal.Slot, n.head.Header.Number+1) {
			n.advanceAtHonestPace(1)
		}
		n.send(0, &wire.CertifiedList{List: *n.CertifyList(proposal)})
		n.scheduler.RunFor(n.Chain.GetGenesisEpoch().BlockInterval())
		block := n.buildValidBlock()
		n.SetLists(block, proposal)
		n.cutPowerAtVote(block)
		n.announce(block)
		n.checkVoteCount(block, 1, n.hosts...)
		n.restartHosts()
		n.send(0, &wire.ListRequest{Hashes: block.Certificate.ListSet})
		n.scheduler.RunFor(settleTime)
		for _, host := range n.hosts {
			if !slices.ContainsFunc(listSent[wire.CertifiedList](n.network, host, 0), func(served *wire.CertifiedList) bool { return served.List.Proposal.Hash() == proposal.Hash() }) {
				t.Errorf("peer %d does not serve the list", host.peer)
			}
			answer, err := host.AnswerGateway(&wire.ListRequest{Hashes: block.Certificate.ListSet})
			if stored, _ := answer.(*wire.StoredLists); err != nil || stored == nil || len(stored.Lists) != 1 {
				t.Errorf("peer %d answers a gateway with %v and the error %v, expected the list", host.peer, answer, err)
			}
		}
	})
}

// The hosts store one certificate of a number, and the header names another, which the restored producers lack.
func TestHostsVoteAgainOnAHeaderWhoseNamedCertificateOnlyTheyHad(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		named := n.buildValidBlock()
		n.announce(named)
		n.send(0, &wire.Final{Certificate: *n.Certify(named.Sealed, nil, n.ListCheckers()[1:])})
		n.scheduler.RunFor(settleTime)
		n.head = named
		n.advance(int(n.Chain.GetDepth()) - 1)
		block := n.buildValidBlock()
		n.cutPowerAtVote(block)
		n.announce(block)
		n.checkVoteCount(block, 1, n.hosts...)
		n.restartHosts()
		n.request(block, &wire.SealedBlock{Sealed: *block.Sealed})
		n.checkVoteCount(block, 1, n.hosts...)
	})
}

// A host that restarts with a void certificate refuses that height from then on.
func TestVoidCertificateBehindASigningFloorSurvivesAPowerLoss(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		invalid, host := n.buildInvalidBlock(), n.hosts[0]
		n.send(0, &wire.Void{Certificate: *n.Void(&invalid.Header)})
		n.scheduler.RunFor(settleTime)
		n.crashHosts(host)
		n.startHosts(host)
		n.waitUntilRecovered(5*time.Second, host)
		n.scheduler.RunFor(settleTime)
		n.crashHosts(n.hosts...)
		n.startHosts(host)
		if n.scheduler.RunFor(settleTime); host.GetStatus().Height != invalid.Header.Height+1 {
			t.Errorf("the host is at height %d, which its signing record refuses", host.GetStatus().Height)
		}
	})
}

// The host refuses the parent's height once it has recorded the child, which precedes any vote.
func TestParentCertificateOfARecordedHeaderSurvivesTheDatabase(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		block, host := n.buildValidBlock(), n.hosts[0]
		n.announce(block)
		n.crashHosts(n.hosts...)
		host.database = storage.NewMemoryDatabase()
		n.startHosts(host)
		if n.scheduler.RunFor(settleTime); host.GetStatus().FinalNumber != n.head.Header.Number {
			t.Errorf("the host has number %d, expected %d", host.GetStatus().FinalNumber, n.head.Header.Number)
		}
	})
}

func TestSizesThatOverflowAreRefused(t *testing.T) {
	store, cache := checker.NewDefaultSettings(), checker.NewDefaultSettings()
	store.BucketStoreMiB, cache.BucketCacheMiB = 1<<43, 1<<43
	if store.Validate() == nil || cache.Validate() == nil {
		t.Error("a size of 2^63 bytes is accepted")
	}
}
