package checker_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func (n *network) requireNotReady(status api.Status, expectedDetail string) {
	n.t.Helper()
	if status.Ready || !strings.Contains(status.Detail, expectedDetail) {
		n.t.Fatalf("%s is ready: %t, with the detail %q, expected %q", status.Name, status.Ready, status.Detail, expectedDetail)
	}
}

func TestHostThatReachesNoProducerIsNotReady(t *testing.T) {
	n := newFullNetwork(t, nil, useSmallHosts)
	host := n.hosts[0]
	setBlocked := func(isBlocked bool) {
		for _, producer := range positions.ListProducers(n.Chain) {
			n.links.SetBlocked(producer, host.peer, isBlocked)
			n.links.SetBlocked(host.peer, producer, isBlocked)
		}
	}
	n.waitUntilReady(5*time.Second, host)
	setBlocked(true)
	n.waitForBlocks(8, 20*time.Second)
	n.requireNotReady(host.GetStatus(), "no vote since number")

	n.crashHosts(host)
	n.startHosts(host)
	n.waitUntilRecovered(10*time.Second, host)
	n.waitForBlocks(2, 5*time.Second)
	n.requireNotReady(host.GetStatus(), "no vote since the start, and no producer is reachable")
	setBlocked(false)
	n.waitUntilReady(5*time.Second, host)
}

func TestHostAtTheLastNumberOfItsStopStatementIsNotReady(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	host := n.hosts[0]
	n.signStopStatements(host)
	n.startHosts(host)
	n.advanceTo(testLastNumber)
	n.requireNotReady(host.GetStatus(), "stop statement")
}

// haltOnMissingLeaf stops a leaf that every pool quorum needs, and returns its name once finality is stalled.
func haltOnMissingLeaf(t *testing.T) (*fullNetwork, string) {
	hosts, _ := newLeafNetwork(t, 1)
	n := startNodes(hosts, nil)
	leaf := n.hosts[2]
	n.waitForBlocks(2, 5*time.Second)
	n.crashHosts(leaf)
	n.scheduler.RunFor(8 * time.Second)
	return n, leaf.GetStatus().Name
}

func TestProducerNamesTheLeafThatHaltsFinality(t *testing.T) {
	n, name := haltOnMissingLeaf(t)
	n.requireNotReady(n.producers[0].GetStatus(), "(missing: "+name+",")
}

func TestHostNamesTheLeafThatHaltsFinality(t *testing.T) {
	n, name := haltOnMissingLeaf(t)
	// A host asks each producer for its report once in 10 s.
	n.scheduler.RunFor(5 * time.Second)
	for _, host := range []*hostMachine{n.hosts[0], n.hosts[3]} {
		n.requireNotReady(host.GetStatus(), "checkers are reachable and 81 are needed (missing: "+name+",")
	}
}

func TestOutpacedHostNamesTheCauseAndVotesOnceFinalityNeedsIt(t *testing.T) {
	n := newFullNetwork(t, nil, func(options *testchain.Options) {
		useSmallHosts(options)
		options.PipelineDepth, options.BlockIntervalMS = 2, 100
	})
	distant, slow := n.hosts[0], n.hosts[1]
	slow.loop.MinWorkDelay, slow.loop.MaxWorkDelay = 150*time.Millisecond, 160*time.Millisecond
	n.links.ExtraDelay = func(sender, receiver wire.Peer, _ wire.Message) time.Duration {
		if sender == distant.peer || receiver == distant.peer {
			return 300 * time.Millisecond
		}
		return 0
	}
	n.scheduler.RunFor(4 * time.Second)
	n.waitUntilReady(0, distant)
	n.requireNotReady(slow.GetStatus(), "blocks become final before this host has received and verified its buckets")
	n.crashHosts(n.hosts[7:]...)
	n.waitForBlocks(3, 10*time.Second)
	n.waitUntilReady(5*time.Second, slow)
}
