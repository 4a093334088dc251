package checker_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

// getRoutedEnvelope returns the envelope of either priority that entry holds, or nil.
func getRoutedEnvelope(entry envelope) *wire.Envelope {
	if bulk, isBulk := entry.message.(*wire.BulkEnvelope); isBulk {
		return (*wire.Envelope)(bulk)
	}
	urgent, _ := entry.message.(*wire.Envelope)
	return urgent
}

func startLeafWithOnlyItsPinnedUplink(t *testing.T) *fullNetwork {
	hosts, _ := newLeafNetwork(t, 1, 2, 3, 4, 5)
	n := startNodes(hosts, nil)
	n.waitForBlocks(4, 10*time.Second)
	// Every pool quorum needs this leaf.
	leaf, pinned := n.hosts[13].peer, n.hosts[5].peer
	n.isDropped = func(entry envelope) bool {
		return entry.sender == leaf && entry.receiver != pinned || entry.receiver == leaf && entry.sender != pinned
	}
	return n
}

func TestLeafVotesWhileItsUnpinnedUplinksDropEveryMessage(t *testing.T) {
	n := startLeafWithOnlyItsPinnedUplink(t)
	start := n.scheduler.Elapsed()
	n.waitForBlocks(5, 60*time.Second)
	t.Log(n.scheduler.Elapsed() - start)
}

func TestNoProducerMessageTakesThePinnedPathWithoutFaults(t *testing.T) {
	hosts, stoppedHosts := newLeafNetwork(t, 1, 2, 3, 4, 5)
	hosts.hosts = append(hosts.hosts, stoppedHosts...)
	n := startNodes(hosts, nil)
	n.waitForBlocks(6, 10*time.Second)
	n.sent = nil
	n.waitForBlocks(12, 15*time.Second)
	for _, entry := range n.sent {
		routed := getRoutedEnvelope(entry)
		if routed != nil && routed.UplinkIndex == membership.UplinkCount-1 && (positions.IsProducer(n.Chain, wire.Peer(routed.Origin)) || positions.IsProducer(n.Chain, entry.receiver)) {
			message, _ := wire.Decode(routed.Payload)
			t.Fatalf("a %T of node %d took the pinned host's path", message, routed.Origin)
		}
	}
}
