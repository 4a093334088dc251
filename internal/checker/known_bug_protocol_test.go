package checker_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestKnownBugQuorumOfOldDisksVotesWithoutAConfirmedList(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	restored, intact := n.hosts[:7], n.hosts[7:]
	var oldDisks []*storage.MemoryFileSystem
	for _, host := range restored {
		oldDisks = append(oldDisks, host.fileSystem.Clone())
	}
	n.confirmList(1)
	n.advanceAtHonestPace(2)
	n.crashHosts(n.hosts...)
	for index, host := range restored {
		host.fileSystem = oldDisks[index]
	}
	n.startHosts(restored...)
	n.scheduler.RunFor(3 * time.Second)
	// The hosts that still know the list return before the vote.
	n.startHosts(intact...)
	n.scheduler.RunFor(3 * time.Second)
	block := n.buildValidBlock()
	n.announce(block)
	n.checkVoteCount(block, 0, intact...)
	var violation error
	if !slices.ContainsFunc(restored, func(host *hostMachine) bool { return len(n.listVotes(host, block)) == 0 }) {
		violation = errors.New("a pool quorum voted for a list set without the list that it had confirmed")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugWithheldRecoveryAnswersStopLists(t *testing.T) {
	n := newFullNetwork(t, &censorPolicy{}, func(options *testchain.Options) { options.CheckerCount, options.BucketCount = 30, 1 })
	// 30% of the stake sends only to producers.
	n.isDropped = func(entry envelope) bool {
		return entry.sender >= n.hosts[7].peer && !entry.receiver.IsProducer(n.Chain)
	}
	host := n.hosts[1]
	n.obtainList(host, n.NewTransfer(0, 1, 1, 0), nil)
	n.wipeHosts(n.hosts[0])
	n.waitForBlocks(6, 10*time.Second)
	id, err := host.SubmitForInclusion(new(n.NewTransfer(2, 3, 1, 0)), nil, "wallet")
	n.check(err)
	n.waitForBlocks(8, 12*time.Second)
	var violation error
	if host.GetInclusionList(id) == nil {
		violation = fmt.Errorf("no list formed during 8 final blocks; the wiped host is %s", n.hosts[0].GetStatus().Detail)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugColludingProducersHideADoubleVote(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	honest, dishonest := n.hosts[0], n.hosts[9]
	checker, _ := n.Chain.CheckerRange(9)
	for amount := range uint64(2) {
		block := n.buildBlock(amount+1, testchain.Edits{})
		n.announce(block)
		vote := n.Vote(block.Sealed, nil, 0, []uint32{checker})
		dishonest.network.Send(&wire.Vote{Height: block.Header.Height, Vote: vote}, wire.ListProducers(n.Chain)...)
	}
	n.scheduler.RunFor(5 * time.Second)
	if len(honest.records.ListRecords(0, 100, wire.KindDoubleSeal)) == 0 {
		t.Fatal("the honest host has no evidence of the double seal")
	}
	var violation error
	if len(honest.records.ListRecords(0, 100, wire.KindDoubleVote)) == 0 {
		violation = errors.New("the honest host has no evidence of the double vote")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugOneHostMakesEveryHostSignSurveyAnswers(t *testing.T) {
	hosts, _ := newLeafNetwork(t)
	n := startNodes(hosts, nil)
	honest, dishonest := n.hosts[1], n.hosts[13]
	countAnswers := func() int {
		n.sent = nil
		n.waitForBlocks(3, 5*time.Second)
		signatures := map[string]bool{}
		for _, entry := range n.sent {
			if answer := unwrapMessage[wire.SurveyAnswer](entry); answer != nil && entry.sender == honest.peer {
				signatures[string(wire.Encode(answer))] = true
			}
		}
		return len(signatures)
	}
	n.waitForBlocks(4, 10*time.Second)
	if count := countAnswers(); count > 0 {
		t.Fatalf("a host signed %d survey answers after every host had recovered", count)
	}
	n.repeatAction(func() {
		dishonest.network.Send(&wire.SurveyRequest{}, append(wire.ListProducers(n.Chain), n.hosts[0].peer)...)
	})
	countAnswers()
	var violation error
	if count := countAnswers(); count >= 3 {
		violation = fmt.Errorf("the requests of one voting host made another sign %d survey answers in 3 blocks", count)
	}
	knownbug.ExpectFailure(t, violation)
}
