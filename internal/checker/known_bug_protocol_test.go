package checker_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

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
	n.waitForBlocks(4+protocol.ListDeadlineOffset, 14*time.Second)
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
