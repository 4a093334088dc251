package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// newTestTable returns the table of producer 0 of 8. With 50 ms blocks, a term has 10 heights.
func newTestTable(blockIntervalMS uint32, maxTimeout time.Duration) (*Table, *looptest.Scheduler) {
	options, scheduler := testchain.NewOptions(), looptest.NewScheduler(1)
	options.ProducerCount, options.BlockIntervalMS = 8, blockIntervalMS
	node := environment.New(scheduler.NewLoop(), environment.Options{Chain: testchain.New(options).Chain, Random: rand.New(rand.NewPCG(1, 0))})
	return NewTable(node, maxTimeout), scheduler
}

// receiveReports passes the table a heartbeat of each other producer.
func receiveReports(table *Table, edit func(reporter int, heartbeat *wire.Heartbeat)) {
	for reporter := 1; reporter < 8; reporter++ {
		heartbeat := &wire.Heartbeat{IsVoting: true, DelaysMS: []uint16{30, 30, 30, 20, 10, 15, 25, 25}}
		edit(reporter, heartbeat)
		table.HandleHeartbeat(wire.Peer(reporter), heartbeat)
	}
}

func TestLateHeightIsDetectedAtEveryPhaseOfTheTimeout(t *testing.T) {
	const tick, timeout, delay = 10 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond
	for blockTime := time.Second; blockTime < time.Second+timeout; blockTime += tick {
		table, scheduler := newTestTable(1000, timeout)
		getHeight := func(uptime time.Duration) uint64 { return uint64(1 + max(uptime, 0)/blockTime) }
		var suspected []wire.Peer
		for ; table.Uptime < blockTime+2*delay; table.Uptime += tick {
			probe := &wire.Heartbeat{Height: getHeight(table.Uptime)}
			if table.Uptime%HeartbeatInterval == 0 || probe.Height != getHeight(table.Uptime-tick) {
				table.AddProbe(probe)
			}
			receiveReports(table, func(reporter int, heartbeat *wire.Heartbeat) {
				if heartbeat.Echo, heartbeat.Height = probe.Probe, probe.Height; reporter == 3 {
					heartbeat.Height = getHeight(table.Uptime - delay)
				}
			})
			table.Tick(0, true)
			suspected = append(suspected, table.ListSuspected()...)
			scheduler.RunFor(tick)
		}
		if len(suspected) == 0 || slices.Min(suspected) != 3 || slices.Max(suspected) != 3 {
			t.Errorf("after a block at %s the suspected producers were %v, expected only 3", blockTime, suspected)
		}
		if late := table.GetLateProducers(); late != 1<<3 {
			t.Errorf("after a block at %s the late producers are %08b, expected 00001000", blockTime, late)
		}
	}
}

func TestTwoReportersCannotSteerANomination(t *testing.T) {
	table, _ := newTestTable(50, time.Second)
	receiveReports(table, func(reporter int, heartbeat *wire.Heartbeat) {
		if reporter <= 2 {
			heartbeat.DelaysMS, heartbeat.LateProducers = []uint16{999, 0, 0, 999, 999, 999, 999, 999}, 0b11111001
		}
	})
	epoch := table.GetCurrentEpoch()
	for height := uint64(1); height < 240; height++ {
		expected := []int{3, 4, 5}[height/10%3]
		if height%10 == 0 {
			expected = int(height / 10 % 8)
		}
		if leader := table.Nominate(epoch, height, 0); leader != expected {
			t.Errorf("the nominee of height %d is %d, expected %d", height, leader, expected)
		}
	}
}

func TestTurnIsSkippedOnFiveReportsAndAcceptedOnThree(t *testing.T) {
	const height, owner = 70, 7
	for reportCount := range 7 {
		table, _ := newTestTable(50, time.Second)
		receiveReports(table, func(reporter int, heartbeat *wire.Heartbeat) {
			if reporter <= reportCount {
				heartbeat.LateProducers = 1 << owner
			}
		})
		epoch := table.GetCurrentEpoch()
		if leader := table.Nominate(epoch, height, 0); (leader != owner) != (reportCount >= 5) {
			t.Errorf("with %d reports the nominee is %d", reportCount, leader)
		}
		table.SetNomination(Nomination{Height: height, Leader: 0})
		if leader := table.GetSchedule(epoch, height).FirstLeader; (leader != owner) != (reportCount >= 3) {
			t.Errorf("with %d reports the nomination of the next producer gives the leader %d", reportCount, leader)
		}
		table.SetNomination(Nomination{Height: height, Leader: 1})
		if leader := table.GetSchedule(epoch, height).FirstLeader; leader != owner {
			t.Errorf("with %d reports a nomination that also skips producer 0 gives the leader %d, expected %d", reportCount, leader, owner)
		}
	}
}

func TestFailedLeaderAndItsNominatorAreNotNominatedUntilTheyPropose(t *testing.T) {
	table, _ := newTestTable(50, time.Second)
	receiveReports(table, func(int, *wire.Heartbeat) {})
	epoch := table.GetCurrentEpoch()
	table.SetNomination(Nomination{Height: 12, Leader: 4, Nominator: 7})
	table.ObserveFailedRound(epoch, 12, 0, 4)
	if leader := table.Nominate(epoch, 13, 0); leader != 1 {
		t.Errorf("after the failure the nominee is %d, expected the remaining member of the class, 1", leader)
	}
	table.ObserveProposal(4, time.Millisecond)
	if leader := table.Nominate(epoch, 13, 0); leader != 4 {
		t.Errorf("after its proposal the nominee is %d, expected 4", leader)
	}
}

func TestTwoLeadersCannotRaiseTheTimeout(t *testing.T) {
	table, _ := newTestTable(50, time.Second)
	for index := range sampleCount {
		table.ObserveProposal(wire.Peer(3+index%5), 20*time.Millisecond)
	}
	for index := range 100 {
		table.ObserveProposal(wire.Peer(1+index/50), table.GetTimeout())
	}
	if timeout := table.GetTimeout(); timeout != 80*time.Millisecond {
		t.Errorf("the timeout is %s, expected 80ms", timeout)
	}
}
