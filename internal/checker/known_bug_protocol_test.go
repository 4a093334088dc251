package checker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestKnownBugColludingProducersHideADoubleVote(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	honest, dishonest := n.hosts[0], n.hosts[9]
	checker, _ := n.Chain.GetGenesisEpoch().CheckerRange(9)
	for amount := range uint64(2) {
		block := n.buildBlock(amount+1, testchain.Edits{})
		n.announce(block)
		vote := n.Vote(block.Sealed, nil, 0, []uint32{checker})
		dishonest.network.Send(&wire.Vote{Height: block.Header.Height, Vote: vote}, positions.ListProducers(n.Chain)...)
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
