package checker_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// wipeAndRecover replaces the disks of hosts at once.
func (n *scriptedNetwork) wipeAndRecover(hosts ...*hostMachine) {
	n.wipeHosts(hosts...)
	n.scheduler.RunFor(time.Second)
	n.advance(4)
	n.waitUntilRecovered(time.Second, hosts...)
}

// A leaf is as absent from the recovery of a mesh host as this stopped host is.
func TestLastNumberSurvivesTheReplacementOfEveryDiskInTurn(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	host := n.hosts[0]
	n.signStopStatements(host)
	n.startHosts(host)
	n.scheduler.RunFor(time.Second)
	n.crashHosts(host)
	for first := 1; first < len(n.hosts); first += 2 {
		n.wipeAndRecover(n.hosts[first:min(first+2, len(n.hosts))]...)
	}
	n.replaceHostDisk(host)
	n.advance(5)
	n.checkVoteCount(n.advance(1), 0, host)
	n.requireNotReady(host.GetStatus(), "stop statement ends the chain")
}

func TestForgedLimitIsNeitherStoredNorPassedOn(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	host, holder, forger := n.hosts[0], n.hosts[1], n.hosts[2]
	forger.endpoint.Send(&wire.RecoveryQuery{SenderLimit: &wire.SigningLimit{LastNumber: 1}}, holder.peer)
	n.scheduler.RunFor(time.Second)
	n.wipeHosts(host)
	n.scheduler.RunFor(100 * time.Millisecond)
	queries := listSent[wire.RecoveryQuery](n.network, host, forger.peer)
	for _, owner := range []uint32{uint32(len(n.hosts)), 0} {
		forger.endpoint.Send(&wire.RecoveryAnswer{Nonce: queries[len(queries)-1].Nonce, PeerLimits: []wire.HostLimit{{Host: owner}}}, host.peer)
	}
	n.advance(5)
	n.checkVoteCount(n.advance(1), 1, host)
	if count := n.getMetric(host, "invalid_messages_total"); count != 1 {
		t.Fatalf("the host got %v invalid messages, expected only the forger's", count)
	}
}
