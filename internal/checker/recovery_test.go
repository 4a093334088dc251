package checker_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestEmptyDiskSignsOnlyNumbersAboveThoseItMayHaveForgotten(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	host := n.hosts[0]
	n.advance(1)
	// Only this host votes at height 3, so its peers report H = 2.
	forgotten, twin := n.buildValidBlock(), n.buildBlock(2, testchain.Edits{})
	n.announce(forgotten, host)
	n.checkVoteCount(forgotten, 1, host)
	n.wipeHosts(host)
	n.scheduler.RunFor(10 * time.Second)
	if status := host.GetStatus(); status.Ready || !strings.Contains(status.Detail, "without a signing record") || n.getMetric(host, "recovering") != 1 {
		t.Fatalf("status after a stall is %+v", status)
	}
	n.announce(twin)
	n.finalize(twin)
	n.checkVoteCount(twin, 0, host)
	n.checkVoteCount(n.advance(1), 0, host)
	n.checkVoteCount(n.advance(1), 0, host)
	if n.getMetric(host, "recovering") != 0 {
		t.Fatalf("status after number n+2 is %+v", host.GetStatus())
	}
	n.checkVoteCount(n.advance(1), 1, host)
	// Scripted timestamps omit the stall, so these blocks look like queued ones until they have continued for 3 s.
	for range 3 {
		n.scheduler.RunFor(time.Second)
		n.advance(1)
	}
	if !host.GetStatus().Ready {
		t.Fatalf("status after the first vote is %+v", host.GetStatus())
	}
}

func TestRecoveringHostsDoNotCountTowardTheQueryQuorum(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	n.wipeHosts(n.hosts[:4]...)
	n.checkVoteCount(n.advance(8), 0, n.hosts[:4]...)
}

func TestUnprovenOrReplayedAnswersDoNotCount(t *testing.T) {
	for name, forge := range map[string]func(*wire.RecoveryQuery) *wire.RecoveryAnswer{
		"inflated height": func(query *wire.RecoveryQuery) *wire.RecoveryAnswer {
			return &wire.RecoveryAnswer{Nonce: query.Nonce, SignedHeight: 1 << 40}
		},
		"old nonce": func(query *wire.RecoveryQuery) *wire.RecoveryAnswer {
			return &wire.RecoveryAnswer{Nonce: query.Nonce + 1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newScriptedNetwork(t, nil)
			host, isForging := n.hosts[0], true
			n.isDropped = func(entry envelope) bool {
				query, isQuery := entry.message.(*wire.RecoveryQuery)
				if isQuery && (isForging || entry.receiver >= n.hosts[8].peer) {
					n.hosts[positions.GetHostIndex(n.Chain, entry.receiver)].endpoint.Send(forge(query), entry.sender)
					return true
				}
				return false
			}
			n.wipeHosts(host)
			n.checkVoteCount(n.advance(6), 0, host)
			// Two hosts keep sending false answers, which neither blocks nor delays recovery.
			isForging = false
			n.checkVoteCount(n.advance(8), 1, host)
		})
	}
}

func TestOldDiskDoesNotSignAHeaderThatConflictsWithOneItsPeersKnow(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	host := n.hosts[0]
	oldDisk := host.fileSystem.Clone()
	forgotten, twin := n.buildValidBlock(), n.buildBlock(2, testchain.Edits{})
	n.announce(forgotten, host)
	n.crashHosts(host)
	host.fileSystem = oldDisk
	n.startHosts(host)
	for range 10 {
		n.announce(twin, host)
	}
	n.checkVoteCount(twin, 0, host)
	if status := host.GetStatus(); status.Ready || !strings.Contains(status.Detail, "two sealed headers") {
		t.Fatalf("status is %+v", status)
	}
}

func TestOldDiskEnforcesTheListsThatItsPeersConfirmed(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	host := n.hosts[0]
	oldDisk := host.fileSystem.Clone()
	proposal := n.confirmList(1)
	n.advanceAtHonestPace(2)
	n.crashHosts(host)
	host.fileSystem = oldDisk
	n.startHosts(host)
	n.scheduler.RunFor(3 * time.Second)
	block := n.buildValidBlock()
	n.announce(block)
	n.checkVoteCount(block, 0, host)
	n.SetLists(block, proposal)
	n.announce(block)
	n.checkVoteCount(block, 1, host)
}

func TestHostWithoutAQuorumOfPeersNeverTrustsItsRecord(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	n.crashHosts(n.hosts...)
	n.startHosts(n.hosts[:6]...)
	block := n.buildValidBlock()
	for range 10 {
		n.announce(block)
	}
	n.checkVoteCount(block, 0, n.hosts[:6]...)
	n.startHosts(n.hosts[6])
	n.announce(block)
	n.announce(block)
	n.checkVoteCount(block, 1, n.hosts[:7]...)
}

func TestSingleHostStartsAndRestarts(t *testing.T) {
	n := newFullNetwork(t, nil, func(options *testchain.Options) { options.HostCount = 1 })
	n.crashHosts(n.hosts...)
	n.startHosts(n.hosts...)
	n.waitForBlocks(2, 3*time.Second)
}

func TestWholeNetworkResumesWithinFiveSecondsOfAPowerLoss(t *testing.T) {
	n := newFullNetwork(t, nil, nil)
	for _, offset := range []time.Duration{0, 990, 1000, 1005, 1010} {
		n.scheduler.RunFor(offset * time.Millisecond)
		number := n.getFinalNumber()
		n.crashHosts(n.hosts...)
		for peer, producer := range n.producers {
			n.cutPower(&producer.machine, wire.Peer(peer))
		}
		n.startHosts(n.hosts...)
		n.startProducers()
		n.waitUntil(5*time.Second, "two new blocks", func() bool { return n.getFinalNumber() >= number+2 })
	}
}

func TestRollingRestartKeepsFinalityWithoutWaitingForReadiness(t *testing.T) {
	n := newFullNetwork(t, nil, nil)
	for _, host := range n.hosts {
		n.crashHosts(host)
		n.startHosts(host)
		n.waitForBlocks(1, 4*time.Second)
	}
	n.waitUntilReady(10*time.Second, n.hosts...)
}

func TestThirtyPercentOfStakeRecoversFromEmptyDisks(t *testing.T) {
	n := newFullNetwork(t, nil, nil)
	n.wipeHosts(n.hosts[:3]...)
	n.waitUntilReady(7*time.Second, n.hosts...)
	// The recovered hosts now carry the quorum.
	n.crashHosts(n.hosts[3:6]...)
	n.waitForBlocks(3, 4*time.Second)
}

func TestOperatorRecordEndsTheHaltAfterAThirdOfStakeIsWiped(t *testing.T) {
	n := newFullNetwork(t, nil, nil)
	n.wipeHosts(n.hosts[:4]...)
	number := n.getFinalNumber()
	n.scheduler.RunFor(10 * time.Second)
	if n.getFinalNumber() != number {
		t.Fatalf("number %d became final with 60%% of stake", n.getFinalNumber())
	}
	n.crashHosts(n.hosts[0])
	n.check(signer.ForceCreateRecord(n.hosts[0].fileSystem, n.Chain, n.Chain.GetGenesisEpoch().Hosts[0].NodeKey))
	n.startHosts(n.hosts[0])
	n.waitForBlocks(1, 5*time.Second)
	n.waitUntilReady(8*time.Second, n.hosts...)
}

func TestHostLearnsFinalityFromHostsWhenProducersIgnoreIt(t *testing.T) {
	n := newFullNetwork(t, nil, nil)
	host := n.hosts[0]
	n.links.Partition(positions.ListProducers(n.Chain), []wire.Peer{host.peer})
	n.waitForBlocks(protocol.ListDeadlineOffset, 6*time.Second)
	number := n.getFinalNumber()
	n.waitUntil(2*time.Second, "the certificate", func() bool { return host.GetStatus().FinalNumber >= number })
}

func TestPowerLossNeverLowersTheReportedNumber(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	host := n.hosts[0]
	n.advance(3)
	reported := host.GetStatus().FinalNumber
	n.crashHosts(host)
	n.startHosts(host)
	if restored := host.GetStatus().FinalNumber; reported < 3 || restored < reported {
		t.Fatalf("final_number is %d after a power loss, and was %d before", restored, reported)
	}
}

func TestOneChangedBitInEverySigningRecordDoesNotHaltFinality(t *testing.T) {
	const offset = 100 // within the first entry
	n := newFullNetwork(t, nil, nil)
	n.crashHosts(n.hosts...)
	for _, host := range n.hosts {
		content, err := host.fileSystem.ReadFile(signer.FileName)
		n.check(err)
		content[offset] ^= 1
		file, err := host.fileSystem.OpenFile(signer.FileName, 0)
		n.check(err)
		_, err = file.Write(content)
		n.check(errors.Join(err, file.Sync(), file.Close()))
	}
	n.startHosts(n.hosts...)
	n.waitForBlocks(2, 5*time.Second)
}
