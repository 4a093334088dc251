package producer_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// setClockOffset steps the clocks of running nodes. The offset also applies after a restart.
func setClockOffset(machines []*node, offset time.Duration) {
	for _, machine := range machines {
		machine.loop.ClockOffset, machine.clockSkew = offset, offset
	}
}

func (n *network) restartProducers() {
	for index := range n.getProducers() {
		n.crash(index)
		n.start(index)
	}
}

// checkTimestamps waits for a turn of each producer, and requires timestamps within 2 s of the true time plus offset.
func (n *network) checkTimestamps(offset time.Duration) {
	n.t.Helper()
	n.waitForBlocks(2, 5*time.Second)
	for range n.getProducers() {
		n.waitForBlocks(1, 2*time.Second)
		n.runFor(100 * time.Millisecond)
		timestamp := time.UnixMilli(int64(n.nodes[0].records.GetLatestCertificate().Header.TimestampMS))
		if lead := timestamp.Sub(n.scheduler.Now()); (lead - offset).Abs() > 2*time.Second {
			n.t.Fatalf("number %d has a timestamp lead of %s, expected %s", n.getFinalNumber(), lead, offset)
		}
	}
}

func TestFinalityContinuesThroughAForwardClockStep(t *testing.T) {
	for name, c := range map[string]struct {
		nodeCount int
		duration  time.Duration
	}{
		"short step of a quorum of producers": {3, 2500 * time.Millisecond},
		"long step of all producers":          {4, 35 * time.Second},
		"short step of all nodes":             {8, 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			n := startIdleNetwork(t)
			setClockOffset(n.nodes[:c.nodeCount], time.Hour)
			n.runFor(c.duration)
			n.checkTimestamps(0)
			setClockOffset(n.nodes, 0)
			n.checkTimestamps(0)
		})
	}
}

func TestOneFalseClockAnswerDoesNotMoveTimestamps(t *testing.T) {
	for name, c := range map[string]struct {
		offset   time.Duration
		answerMS int64
	}{
		"producers ahead, answer ahead":  {time.Hour, math.MaxInt64},
		"producers ahead, answer behind": {time.Hour, math.MinInt64},
		"producers right, answer behind": {0, math.MinInt64},
	} {
		t.Run(name, func(t *testing.T) {
			n := startIdleNetwork(t)
			n.crash(0, 1, 2, 3)
			n.runFor(2 * n.Chain.GetGenesisEpoch().MaxClockDrift())
			setClockOffset(n.getProducers(), c.offset)
			dropMessages(n, func(sender, receiver wire.Peer, answer *wire.ClockAnswer) bool {
				isReplaced := sender == 4 && answer.UnixMS != c.answerMS
				if isReplaced {
					n.nodes[4].endpoint.Send(&wire.ClockAnswer{UnixMS: c.answerMS}, receiver)
				}
				return isReplaced
			})
			n.restartProducers()
			n.checkTimestamps(0)
		})
	}
}

func TestProducersThatAreAheadRefuseALeadersUnconfirmedTimestamp(t *testing.T) {
	n := startIdleNetwork(t)
	setClockOffset(n.getProducers(), time.Hour)
	// False answers make producer 3 propose its own time, as a dishonest leader could.
	dropMessages(n, func(sender, receiver wire.Peer, answer *wire.ClockAnswer) bool {
		isReplaced := receiver == 3 && answer.UnixMS != math.MaxInt64
		if isReplaced {
			n.nodes[sender].endpoint.Send(&wire.ClockAnswer{UnixMS: math.MaxInt64}, receiver)
		}
		return isReplaced
	})
	n.restartProducers()
	n.waitForBlocks(8, 20*time.Second)
}

// A suspended machine and a corrected clock both move the clock, but not the monotonic time.
func TestTimestampsFollowALastingStepOfAllClocks(t *testing.T) {
	n := startIdleNetwork(t)
	setClockOffset(n.nodes, 24*time.Hour)
	n.waitForBlocks(30, 31*time.Second)
	n.checkTimestamps(24 * time.Hour)
}

func TestOrdinaryBlocksNeedNoClockAnswer(t *testing.T) {
	n := startIdleNetwork(t)
	dropMessages(n, func(sender, _ wire.Peer, _ *wire.ClockQuery) bool {
		t.Errorf("producer %d queries a clock", sender)
		return true
	})
	n.runFor(n.Chain.GetGenesisEpoch().MaxClockDrift() * 2 / 3)
	n.restartProducers()
	n.checkTimestamps(0)
}

func TestFinalityResumesWhenHostsReturnAfterTheProducers(t *testing.T) {
	n := startIdleNetwork(t)
	n.crash(0, 1, 2, 3, 6, 7)
	n.runFor(2 * n.Chain.GetGenesisEpoch().MaxClockDrift())
	n.restartProducers()
	n.runFor(10 * time.Second)
	n.start(6)
	n.waitForBlocks(2, 10*time.Second)
	n.checkTimestamps(0)
}

// cutLinks blocks both directions between each of producers and each of hosts.
func (n *network) cutLinks(producers, hosts []wire.Peer) {
	for _, producer := range producers {
		for _, host := range hosts {
			n.links.SetBlocked(producer, host, true)
			n.links.SetBlocked(host, producer, true)
		}
	}
}

func TestRestartedProducerWithoutAPoolQuorumTakesTheOthersTime(t *testing.T) {
	n := startIdleNetwork(t)
	n.cutLinks([]wire.Peer{0}, []wire.Peer{4})
	n.crash(0, 3, 7)
	n.runFor(2 * n.Chain.GetGenesisEpoch().MaxClockDrift())
	n.start(0)
	n.waitForBlocks(6, 40*time.Second)
	if age := n.scheduler.Now().Sub(time.UnixMilli(int64(n.nodes[1].records.GetLatestCertificate().Header.TimestampMS))); age > 5*time.Second {
		t.Errorf("the latest timestamp is %s old, expected at most 5s", age)
	}
}

func TestFinalityResumesWhileOneProducerReachesAPoolQuorum(t *testing.T) {
	n := startIdleNetwork(t)
	n.crash(0, 1, 2, 3)
	n.cutLinks([]wire.Peer{0, 1, 2}, []wire.Peer{4, 5})
	n.runFor(2 * n.Chain.GetGenesisEpoch().MaxClockDrift())
	n.restartProducers()
	n.waitForBlocks(3, 40*time.Second)
}

func TestSlowHostClocksWithinTheDriftLeaveTimestampsRight(t *testing.T) {
	n := startIdleNetwork(t)
	setClockOffset(n.nodes[6:], -50*time.Second)
	n.crash(0, 1, 2, 3)
	n.runFor(55 * time.Second)
	n.restartProducers()
	n.checkTimestamps(0)
}

func TestShortStepConfirmsNoTimestampOfAFastLeader(t *testing.T) {
	n := startIdleNetwork(t)
	setClockOffset(n.nodes[3:4], time.Hour)
	n.runFor(35 * time.Second)
	others := slices.Concat(n.nodes[:3], n.nodes[4:])
	setClockOffset(others, 24*time.Hour)
	n.runFor(8 * time.Second)
	setClockOffset(n.nodes, 0)
	n.waitForBlocks(4, 10*time.Second)
}

func TestShortStepIsNotAdoptedFromProducersThatRestartDuringIt(t *testing.T) {
	n := startIdleNetwork(t)
	setClockOffset(n.nodes, time.Hour)
	n.runFor(time.Second)
	n.crash(0, 1)
	n.start(0)
	n.start(1)
	n.runFor(15 * time.Second)
	setClockOffset(n.nodes, 0)
	n.waitForBlocks(4, 10*time.Second)
	n.checkTimestamps(0)
}

func TestEpochsEndOnTimeAfterAShortStepOfAllClocks(t *testing.T) {
	const epochDuration = 16 * time.Second
	for name, restartsProducer := range map[string]bool{"running": false, "restart": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, func(options *testchain.Options) { options.EpochDuration = epochDuration })
			for index := range n.nodes {
				n.start(index)
			}
			n.waitForBlocks(5, 20*time.Second)
			setClockOffset(n.nodes, 30*24*time.Hour)
			if restartsProducer {
				n.crash(0)
				n.start(0)
			}
			n.runFor(8 * time.Second)
			setClockOffset(n.nodes, 0)
			n.runFor(5 * epochDuration)
			if index := n.nodes[1].records.Epochs.Chain.GetLatestEpoch().Index; index < 4 {
				t.Errorf("the latest epoch is %d after 5 epoch durations, expected at least 4", index)
			}
		})
	}
}

func TestLongHaltAtTheClosingLimitEndsWithAnUpdate(t *testing.T) {
	const epochDuration = 16 * time.Second
	n := newNetwork(t, 4, func(options *testchain.Options) { options.EpochDuration = epochDuration })
	for index := range n.nodes {
		n.start(index)
	}
	n.waitForBlocks(1, 10*time.Second)
	// Hosts whose clocks are 10 s ahead vote, and approve no update.
	hosts := n.nodes[len(n.getProducers()):]
	setClockOffset(hosts, 10*time.Second)
	n.runFor(7*epochDuration + 2*time.Minute)
	if number, limit := n.getFinalNumber(), n.Chain.GetLatestEpoch().GetClosingLimit(); number+1 != limit {
		t.Fatalf("the final number is %d, expected a halt below the closing limit %d", number, limit)
	}
	setClockOffset(hosts, 0)
	n.waitForBlocks(3, 30*time.Second)
}
