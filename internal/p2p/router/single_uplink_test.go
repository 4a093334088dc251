package router

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// Each uplink is on the paths of at least 2 in 5 messages, on average.
const repetitionCount, minDeliveredCount = 40, 8

// keepOneUplink closes every link of leaf except the one to its uplink at index.
func (c *cluster) keepOneUplink(leaf wire.Peer, index int) {
	uplinks := c.overlay.GetUplinks(leaf)
	c.Partition([]wire.Peer{leaf}, slices.Concat(uplinks[:index], uplinks[index+1:]))
	c.scheduler.RunFor(time.Second)
}

// findOtherProducer returns a producer that is not an uplink of leaf.
func (c *cluster) findOtherProducer(leaf wire.Peer) wire.Peer {
	return c.peers[slices.IndexFunc(c.peers, func(peer wire.Peer) bool { return !slices.Contains(c.overlay.GetUplinks(leaf)[:], peer) })]
}

func (c *cluster) countRepetitionsDelivered(message wire.Message, sender, recipient wire.Peer) int {
	for range repetitionCount {
		c.nodes[sender].Send(message, recipient)
		c.scheduler.RunFor(10 * time.Millisecond)
	}
	return c.countDelivered(recipient, sender)
}

func TestProducerReachesALeafThroughAnyOneUplink(t *testing.T) {
	c := newCluster()
	for index := range membership.UplinkCount {
		leaf := firstLeaf + wire.Peer(index)
		c.keepOneUplink(leaf, index)
		producer := c.findOtherProducer(leaf)
		if index < firstHostIndex { // A leaf pulls bucket data from its own producers first.
			producer = c.overlay.GetUplinks(leaf)[index]
		}
		for name, count := range map[string]int{
			"requests": c.countRepetitionsDelivered(&wire.FinalRequest{}, c.findOtherProducer(leaf), leaf),
			"shards":   c.countRepetitionsDelivered(&wire.Shards{}, producer, leaf),
			"votes":    c.countRepetitionsDelivered(&wire.VoidVote{}, leaf, producer),
		} {
			if count < minDeliveredCount {
				t.Errorf("uplink %d delivered %d of %d %s, expected at least %d", index, count, repetitionCount, name, minDeliveredCount)
			}
		}
	}
}

func TestLeavesWithDifferentSingleUplinksReachEachOther(t *testing.T) {
	c := newCluster()
	leaves := c.peers[firstLeaf:][:membership.UplinkCount]
	for index, leaf := range leaves {
		c.keepOneUplink(leaf, index)
	}
	for index, recipient := range leaves {
		sender := leaves[(index+3)%len(leaves)]
		if count := c.countRepetitionsDelivered(&wire.ListDemand{}, sender, recipient); count < minDeliveredCount {
			t.Errorf("uplink %d delivered %d of %d messages, expected at least %d", index, count, repetitionCount, minDeliveredCount)
		}
	}
}

func TestPinnedHostGetsNoProducerMessageForConnectedLeavesAndNoMulticastBuckets(t *testing.T) {
	c := newCluster()
	c.Filter = func(_, receiver wire.Peer, message wire.Message) bool {
		if receiver == pinnedHost {
			t.Errorf("the pinned host received %T", message)
		}
		return true
	}
	for range 10 {
		c.nodes[0].Send(&wire.FinalRequest{}, c.peers[firstLeaf:]...)
		c.nodes[0].Send(&wire.Shards{}, firstLeaf)
	}
	c.scheduler.RunFor(time.Second)
	c.Detach(firstLeaf)
	for range 10 {
		c.nodes[0].Send(&wire.Shards{}, c.peers[firstLeaf:]...)
	}
	c.scheduler.RunFor(time.Second)
}

func TestRepetitionsPassThroughThePinnedHostIfTheOtherUplinksDropEnvelopes(t *testing.T) {
	c := newCluster()
	producer := c.findOtherProducer(firstLeaf)
	c.Filter = func(from, to wire.Peer, _ wire.Message) bool {
		return from != firstLeaf && to != firstLeaf || from == pinnedHost || to == pinnedHost
	}
	for name, count := range map[string]int{
		"requests": c.countRepetitionsDelivered(&wire.FinalRequest{}, producer, firstLeaf),
		"shards":   c.countRepetitionsDelivered(&wire.Shards{}, producer, firstLeaf),
		"votes":    c.countRepetitionsDelivered(&wire.VoidVote{}, firstLeaf, producer),
	} {
		if count < minDeliveredCount {
			t.Errorf("the pinned host delivered %d of %d %s, expected at least %d", count, repetitionCount, name, minDeliveredCount)
		}
	}
}

func TestEqualMessagesForOtherLeavesOrAfterALongGapAvoidThePinnedHost(t *testing.T) {
	c := newCluster()
	c.Filter = func(_, receiver wire.Peer, message wire.Message) bool {
		if receiver == pinnedHost {
			t.Errorf("the pinned host received %T", message)
		}
		return true
	}
	for range 2 {
		for _, leaf := range c.peers[firstLeaf:] {
			c.nodes[0].Send(&wire.Shards{}, leaf)
			c.scheduler.RunFor(maxRepetitionGap / 10)
		}
	}
}
