package checker_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

// testLastNumber leaves time for several recoveries.
const testLastNumber = 24

// signStopStatements leaves hosts stopped, with testLastNumber in their records.
func (n *network) signStopStatements(hosts ...*hostMachine) {
	n.crashHosts(hosts...)
	for _, host := range hosts {
		_, err := signer.RecordLastNumber(host.fileSystem, n.Chain, n.Chain.GetGenesisEpoch().Hosts[positions.GetHostIndex(n.Chain, host.peer)].NodeKey, 0, new(uint64(testLastNumber)))
		n.check(err)
	}
}

func (n *network) replaceHostDisk(host *hostMachine) {
	host.replaceDisk()
	n.startHosts(host)
}

func (n *scriptedNetwork) advanceTo(number uint64) {
	for n.head.Header.Number < number {
		n.advance(1)
	}
}

func TestEmptyDiskRestoresTheLastNumberFromPeers(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		host, holder := n.hosts[0], n.hosts[1]
		n.signStopStatements(host)
		n.startHosts(host)
		n.advance(5)
		// The only peer that returns the number has lost its own disk, and then its power.
		n.wipeHosts(holder)
		n.advance(6)
		n.crashHosts(holder)
		n.startHosts(holder)
		n.advance(5)
		n.isDropped = func(entry envelope) bool {
			if answer, isAnswer := entry.message.(*wire.RecoveryAnswer); isAnswer && answer.ReceiverLimit != nil && entry.sender != holder.peer {
				stripped := *answer
				stripped.ReceiverLimit = nil
				n.hosts[positions.GetHostIndex(n.Chain, entry.sender)].endpoint.Send(&stripped, entry.receiver)
				return true
			}
			return false
		}
		n.wipeHosts(host)
		n.advanceTo(testLastNumber)
		n.checkVoteCount(n.head, 1, host)
		n.checkVoteCount(n.advance(1), 0, host)
	})
}

func TestEmptyDiskWithoutACopyOfItsLastNumberDoesNotRecoverFromStoppedHosts(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	host := n.hosts[0]
	n.signStopStatements(n.hosts[:7]...)
	n.startHosts(n.hosts[1:7]...)
	n.replaceHostDisk(host)
	n.advanceTo(testLastNumber)
	n.checkVoteCount(n.head, 1, n.hosts[1:]...)
	n.checkVoteCount(n.advance(1), 0, n.hosts[:7]...)
	if detail := host.GetStatus().Detail; !strings.Contains(detail, "stop statements") {
		t.Errorf("detail is %q, expected it to name the stop statements", detail)
	}
}

func TestForgedLastNumberDoesNotStopAHost(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	host, forger := n.hosts[0], n.hosts[1]
	n.signStopStatements(forger)
	n.startHosts(forger)
	n.scheduler.RunFor(time.Second)
	limit := listSent[wire.RecoveryQuery](n.network, forger, host.peer)
	n.wipeHosts(host)
	n.scheduler.RunFor(100 * time.Millisecond)
	forger.endpoint.Send(&wire.RecoveryAnswer{ReceiverLimit: limit[len(limit)-1].SenderLimit}, host.peer)
	n.advanceTo(testLastNumber)
	n.checkVoteCount(n.advance(1), 1, host)
}
