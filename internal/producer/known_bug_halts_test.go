package producer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/protocol"
)

// checkFinalityResumes returns an error unless two more blocks become final within 20 s.
func (n *network) checkFinalityResumes() error {
	number := n.getFinalNumber() + 2
	if n.scheduler.RunUntil(20*time.Second, func() bool { n.observeFinality(); return n.getFinalNumber() >= number }) {
		return nil
	}
	return fmt.Errorf("finality is halted at number %d: %s", n.getFinalNumber(), n.nodes[0].producer.GetStatus().Detail)
}

// waitForMatchingSeal waits until a producer sends a sealed header that is not final and matches.
func (n *network) waitForMatchingSeal(isMatch func(*protocol.Header) bool) {
	n.t.Helper()
	isSealed := false
	dropMessages(n, func(_, _ wire.Peer, block *wire.SealedBlock) bool {
		isSealed = isSealed || block.Sealed.Header.Number > n.getFinalNumber() && isMatch(&block.Sealed.Header)
		return false
	})
	n.waitUntil(5*time.Second, "a seal", func() bool { return isSealed })
}

// setPartition connects only the nodes that share a group. groups is indexed by peer.
func (n *network) setPartition(groups ...int) {
	for sender := range groups {
		for receiver := range groups {
			if sender != receiver {
				n.links.SetBlocked(wire.Peer(sender), wire.Peer(receiver), groups[sender] != groups[receiver])
			}
		}
	}
}

// startIdleNetwork returns 4 producers and 4 hosts between two blocks.
func startIdleNetwork(t *testing.T) *network {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.waitForBlocks(3, 5*time.Second)
	n.runFor(200 * time.Millisecond)
	return n
}

// expectHalt requires that producer 0 names cause, and records the halt as the expected failure.
func (n *network) expectHalt(cause string) {
	n.t.Helper()
	violation := n.checkFinalityResumes()
	if violation != nil && !strings.Contains(violation.Error(), cause) {
		n.t.Fatalf("%v; expected the cause %q", violation, cause)
	}
	knownbug.ExpectFailure(n.t, violation)
}

func TestKnownBugLongForwardStepOfAllClocksHaltsFinality(t *testing.T) {
	n := startIdleNetwork(t)
	setClockOffset(n.nodes, time.Hour)
	n.runFor(35 * time.Second)
	setClockOffset(n.nodes, 0)
	n.expectHalt("the sealed header has the timestamp")
}

func TestKnownBugShortStepOfHostsConfirmsProducersThatAreAhead(t *testing.T) {
	n := startIdleNetwork(t)
	setClockOffset(n.getProducers(), time.Hour)
	n.runFor(35 * time.Second)
	setClockOffset(n.nodes, time.Hour)
	n.runFor(2 * time.Second)
	setClockOffset(n.nodes, 0)
	n.expectHalt("the sealed header has the timestamp")
}

func TestKnownBugLostOrderingLogsGiveADoubleSeal(t *testing.T) {
	n := startIdleNetwork(t)
	n.setPartition(0, 0, 0, 1, 1, 1, 1, 1)
	n.runFor(4 * time.Second)
	// Producers 1 and 2 forget that seal, and hosts 0 and 1 tell them that there is none.
	n.wipe(1, 2)
	n.setPartition(0, 1, 1, 1, 1, 1, 2, 2)
	n.start(1)
	n.start(2)
	n.runFor(4 * time.Second)
	// Hosts 0 and 1 sign the first header, while hosts 2 and 3 complete the quorum of answers.
	n.setPartition(0, 1, 1, 1, 0, 0, 1, 1)
	n.runFor(6 * time.Second)
	n.links.Heal()
	n.expectHalt("has two sealed headers")
}

func TestKnownBugSealedBlockThatNobodyHasHaltsFinality(t *testing.T) {
	n := startIdleNetwork(t)
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Shards) bool { return true })
	n.submit(0, 3)
	n.waitForMatchingSeal(func(header *protocol.Header) bool { return header.TransactionCount > 0 })
	n.runFor(100 * time.Millisecond)
	n.wipe(0, 1, 2, 3)
	n.links.Filter = nil
	for index := range n.getProducers() {
		n.start(index)
	}
	n.expectHalt("no reachable producer or host supplies its body")
}
