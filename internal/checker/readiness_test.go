package checker_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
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
		for _, producer := range wire.ListProducers(n.Chain) {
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
