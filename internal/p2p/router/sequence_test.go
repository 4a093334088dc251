package router

import (
	"math"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestRestartWithAnEarlierClockKeepsTheMessageRate(t *testing.T) {
	const messageCount = 200
	c := newCluster()
	sendMessages := func(count int) int {
		for range count {
			c.nodes[firstLeaf].Send(&wire.ListDemand{}, firstLeaf+1)
			c.scheduler.RunFor(10 * time.Millisecond)
		}
		return c.countDelivered(firstLeaf+1, firstLeaf)
	}
	if count := sendMessages(windowSize); count != windowSize {
		t.Fatalf("%d of %d messages were delivered before the restart", count, windowSize)
	}
	c.startNode(firstLeaf, -time.Hour)
	if count := sendMessages(messageCount); count < messageCount {
		t.Fatalf("%d of %d messages were delivered", count, messageCount)
	}
}

func TestSequenceNoticeNeedsTheOriginsSignatureAndCountsOnce(t *testing.T) {
	c := newCluster()
	genuine := extractSignedFields(c.nodes[firstLeaf].signEnvelope(&wire.ListDemand{}, []wire.Peer{pinnedHost}))
	c.startNode(firstLeaf, -time.Hour)
	sequence := &c.nodes[firstLeaf].sequence
	initial, forged := sequence.Load(), *genuine
	forged.Sequence = math.MaxUint64 - 1
	c.nodes[firstLeaf+1].Send(&forged, firstLeaf)
	if c.requireDelivered(t, firstLeaf); sequence.Load() != initial {
		t.Fatalf("a forged notice changed the sequence number from %d to %d", initial, sequence.Load())
	}
	for range 2 {
		c.nodes[pinnedHost].Send(genuine, firstLeaf)
		if c.requireDelivered(t, firstLeaf); sequence.Load() != genuine.Sequence+sequenceMargin {
			t.Fatalf("the sequence number is %d after a notice of %d", sequence.Load(), genuine.Sequence)
		}
	}
}
