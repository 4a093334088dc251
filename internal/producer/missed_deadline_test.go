package producer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

func TestEvidenceOfAMissedDeadlineHaltsProducer(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.start(0)
	list, last := n.ConfirmList(n.ProposeList(0, 0, n.NewTransfer(0, 1, 5, 0))), n.GenesisBlock
	for last.Header.Number < list.Deadline() {
		last = n.BuildBlock(last)
	}
	producer := n.nodes[0].producer
	producer.HandleMessage(positions.GetHostPeer(n.Chain, 0), &wire.MissedDeadline{List: *list, Certificate: *last.Certificate, ListSets: []wire.ResolvedSet{{}}})
	n.runFor(time.Second)
	if status := producer.GetStatus(); status.Ready || !strings.Contains(status.Detail, list.Proposal.Hash().String()) {
		t.Errorf("status is %+v, expected an alarm", status)
	}
}

func TestProducerWithAStoredAlarmKeepsRunningWhileHostsSendMessages(t *testing.T) {
	n := startIdleNetwork(t)
	n.nodes[4].endpoint.Send(&wire.Final{Certificate: *n.BuildBlock(n.GenesisBlock, n.NewTransfer(7, 8, 9, 0)).Certificate}, 0)
	n.runFor(time.Second)
	n.crash(0, 1, 2, 3, 4, 5, 6, 7)
	n.start(0)
	n.start(4)
	for range 20 {
		n.nodes[0].producer.HandleMessage(positions.GetHostPeer(n.Chain, 0), &wire.FinalRequest{})
		n.runFor(500 * time.Millisecond)
	}
	if status := n.nodes[0].producer.GetStatus(); !strings.HasPrefix(status.Detail, "alarm") {
		t.Errorf("status is %+v, expected an alarm", status)
	}
}
