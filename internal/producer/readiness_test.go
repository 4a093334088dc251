package producer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

// setIsolated blocks or restores the links between producer 0 and the other producers.
func (n *network) setIsolated(isIsolated bool) {
	for _, other := range positions.ListProducers(n.Chain)[1:] {
		n.links.SetBlocked(0, other, isIsolated)
		n.links.SetBlocked(other, 0, isIsolated)
	}
}

// requireRefusals expects that producer 0 admits no transfer and is not ready, at any time within duration.
func (n *network) requireRefusals(duration time.Duration) {
	n.t.Helper()
	transfer := n.newTransfer(0, 1, 1)
	for range duration / (50 * time.Millisecond) {
		n.runFor(50 * time.Millisecond)
		_, err := n.submitOne(0, transfer)
		if n.checkErrorCode(err, api.CodeNotReady); n.t.Failed() || n.nodes[0].producer.GetStatus().Ready {
			n.t.Fatalf("the status is %+v", n.nodes[0].producer.GetStatus())
		}
	}
}

func TestProducerThatFollowsOnlyThroughHostsIsNotReady(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.waitUntilReady(0, 5*time.Second)
	n.setIsolated(true)
	n.runFor(3 * time.Second)
	n.requireRefusals(5 * time.Second)
	n.setIsolated(false)
	n.waitUntilReady(0, 10*time.Second)
}

func TestProducerThatRestartsDuringAHaltAdmitsNoTransfer(t *testing.T) {
	for name, missedBlockCount := range map[string]uint64{"with the last block": 0, "without it": 2} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, nil)
			n.startAll()
			n.runFor(200 * time.Millisecond)
			n.crash(0)
			n.waitForBlocks(missedBlockCount, 10*time.Second)
			for index := len(n.Chain.GetGenesisEpoch().Producers); index < len(n.nodes); index++ {
				n.crash(index)
			}
			n.runFor(10 * time.Second)
			n.start(0)
			n.requireRefusals(8 * time.Second)
		})
	}
}

func TestHaltNamesTheCertificateThatTheNextBlockNeeds(t *testing.T) {
	n := newNetwork(t, 4, useDepth2)
	n.startAll()
	n.waitForBlocks(3, 5*time.Second)
	fileSystem, database := n.createRestoredDisk(0)
	for index := range n.nodes {
		n.wipe(index)
	}
	n.nodes[0].fileSystem, n.nodes[0].database = fileSystem, database
	for index := range n.getProducers() {
		n.start(index)
	}
	n.runFor(10 * time.Second)
	if detail := n.nodes[0].producer.GetStatus().Detail; !strings.Contains(detail, "the next block needs a certificate of number") {
		t.Errorf("the detail %q does not name the missing certificate", detail)
	}
}

func TestOutdatedHeartbeatsAtTheEndOfAPartitionDoNotMakeAProducerReady(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.waitUntilReady(0, 5*time.Second)
	n.waitForBlocks(1, 5*time.Second)
	n.runFor(200 * time.Millisecond)
	for other := 1; other < len(n.nodes); other++ {
		n.links.SetBlocked(wire.Peer(other), 0, true)
	}
	isolated := n.nodes[0].producer
	number := isolated.GetStatus().FinalNumber
	n.waitForBlocks(2, 4*time.Second)
	for _, other := range positions.ListProducers(n.Chain)[1:] {
		isolated.HandleMessage(other, &wire.Heartbeat{FinalNumber: number + 1, Height: number + 2, IsVoting: true})
	}
	for range 5 {
		if n.runFor(50 * time.Millisecond); isolated.GetStatus().Ready {
			t.Fatalf("the producer is ready at number %d, while %d is final", number, n.getFinalNumber())
		}
	}
}
