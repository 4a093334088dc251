package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// startLeafWithStopStatement restarts a leaf that finality does not need, with a stop statement. isDropped applies from that start on.
func startLeafWithStopStatement(t *testing.T, isDropped func(n *fullNetwork, leaf *hostMachine, entry envelope) bool) (*fullNetwork, *hostMachine) {
	hosts, stoppedHosts := newLeafNetwork(t)
	hosts.hosts = append(hosts.hosts, stoppedHosts[:2]...)
	n, leaf := startNodes(hosts, nil), stoppedHosts[0]
	n.signStopStatements(leaf)
	n.isDropped = func(entry envelope) bool { return isDropped(n, leaf, entry) }
	n.startHosts(leaf)
	return n, leaf
}

func TestLeafRestoresItsLastNumberFromHostsWithoutALinkToIt(t *testing.T) {
	// The only mesh host never gets the number.
	n, leaf := startLeafWithStopStatement(t, func(n *fullNetwork, _ *hostMachine, entry envelope) bool {
		_, isQuery := entry.message.(*wire.RecoveryQuery)
		return isQuery && entry.receiver == n.hosts[0].peer
	})
	n.waitUntilReady(10*time.Second, leaf)
	n.wipeHosts(leaf)
	n.waitUntilReady(10*time.Second, leaf)

	n.crashHosts(leaf)
	n.sent = nil
	n.startHosts(leaf)
	n.waitForBlocks(testLastNumber+2-n.getFinalNumber(), 30*time.Second)
	n.requireNotReady(leaf.GetStatus(), "stop statement ends the chain")
	if slices.ContainsFunc(n.sent, func(entry envelope) bool {
		query := unwrapMessage[wire.RecoveryQuery](entry)
		return query != nil && entry.message != query
	}) {
		t.Fatal("a query was routed after a pool quorum had stored the number")
	}
}

func TestLeafIsNotReadyUntilAPoolQuorumStoresItsLastNumber(t *testing.T) {
	n, leaf := startLeafWithStopStatement(t, func(_ *fullNetwork, leaf *hostMachine, entry envelope) bool {
		return entry.sender == leaf.peer && unwrapMessage[wire.RecoveryQuery](entry) != nil
	})
	n.waitUntilRecovered(10*time.Second, leaf)
	n.waitForBlocks(2, 5*time.Second)
	n.requireNotReady(leaf.GetStatus(), "to store the last number")
	n.isDropped = nil
	n.waitUntilReady(3*time.Second, leaf)
}
