package producer_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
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
			n.runFor(2 * n.Chain.MaxClockDrift())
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
	n.runFor(n.Chain.MaxClockDrift() * 2 / 3)
	n.restartProducers()
	n.checkTimestamps(0)
}

func TestProducersWaitForClockAnswersAfterALongHalt(t *testing.T) {
	n := startIdleNetwork(t)
	n.crash(0, 1, 2, 3, 6, 7)
	n.runFor(2 * n.Chain.MaxClockDrift())
	n.restartProducers()
	n.runFor(10 * time.Second)
	if detail := n.nodes[0].producer.GetStatus().Detail; !strings.Contains(detail, "the next timestamp needs the clocks of") {
		t.Errorf("detail is %q, expected the missing clocks", detail)
	}
	n.start(6)
	n.checkTimestamps(0)
}
