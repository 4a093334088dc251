package producer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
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

func TestKnownBugForwardClockStepOnProducersHaltsFinality(t *testing.T) {
	n := startIdleNetwork(t)
	setOffset := func(offset time.Duration) {
		for _, machine := range n.getProducers()[:3] {
			machine.loop.ClockOffset = offset
		}
	}
	setOffset(time.Hour)
	n.runFor(2500 * time.Millisecond)
	setOffset(0)
	knownbug.ExpectFailure(t, n.checkFinalityResumes())
}

func TestKnownBugKeptOrderingLogsLockProducersOnALostBody(t *testing.T) {
	n := startIdleNetwork(t)
	n.crash(3, 4, 5, 6, 7)
	n.runFor(4 * time.Second)
	n.crash(0, 1, 2)
	for _, machine := range n.getProducers()[:3] {
		machine.database = storage.NewMemoryDatabase()
		names, err := machine.fileSystem.ListFiles()
		n.check(err)
		for _, name := range names {
			if name != agreement.LogFileName {
				n.check(machine.fileSystem.Remove(name))
			}
		}
	}
	for index := range n.nodes {
		n.start(index)
	}
	knownbug.ExpectFailure(t, n.checkFinalityResumes())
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
	violation := n.checkFinalityResumes()
	if violation != nil && len(n.nodes[0].records.ListRecords(0, 100, wire.KindDoubleSeal)) == 0 {
		t.Fatalf("there is no double seal, but %v", violation)
	}
	knownbug.ExpectFailure(t, violation)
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
	knownbug.ExpectFailure(t, n.checkFinalityResumes())
}
