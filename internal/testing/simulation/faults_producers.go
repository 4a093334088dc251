package simulation

import (
	"errors"
	"math"
	"reflect"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
)

// injectProducerClockStep moves the clocks of many producers an hour ahead. A seal of that time would break progress.
// Restarts make them depend on the hosts' answers, because a new process cannot see the step.
func (f *faultInjector) injectProducerClockStep() {
	s := f.simulation
	share, isRestarted := choose(s.random, 0.7, 1), s.drawChance(0.5)
	for _, n := range s.nodes {
		if !n.isProducer() || !s.drawChance(share) {
			continue
		}
		s.writeTrace("%s has a clock step of 1h", n.name)
		s.count(counterClockStep)
		if n.setClockOffset(time.Hour); isRestarted {
			f.crashAndRestart(n)
		}
		if s.drawChance(0.5) {
			f.scheduleUndo(func() { n.setClockOffset(0) })
		}
	}
}

// forgeClockAnswer confirms every time or none.
func (d *dishonestHosts) forgeClockAnswer() *wire.ClockAnswer {
	if d.isCooperating() {
		return &wire.ClockAnswer{UnixMS: d.scheduler.Now().UnixMilli()}
	}
	return &wire.ClockAnswer{UnixMS: choose[int64](d.random, math.MinInt64, math.MaxInt64, math.MaxInt64)}
}

// injectDatabaseLoss leaves every producer only its write-ahead log and body files, soon after a seeded precommit.
// From that precommit on, hosts receive no seal or no bucket.
func (s *simulation) injectDatabaseLoss() {
	isInjected := false
	s.faults.crashTrigger = func(_ *node, message any) {
		if _, isShare := message.(*wire.SealShare); !isShare || s.observer.getFinalNumber() < firstAttackedNumber || !s.drawChance(0.1) {
			return
		}
		allPeers, lostType := s.drawPeerSet(1), reflect.TypeOf(choose[wire.Message](s.random, &wire.SealedBlock{}, &wire.Shards{}))
		s.faults.crashTrigger, s.faults.linkRules = nil, []*linkRule{{senders: allPeers, receivers: allPeers, lossRate: 1, messageType: lostType}}
		s.scheduler.After(s.scheduler.DrawDuration(0, choose(s.random, 2*s.MaxNetworkDelay, 2*scriptBlockInterval)), func() {
			for _, n := range s.nodes {
				if n.isProducer() {
					n.crash(true)
					n.removeDatabase()
					s.faults.scheduleRestart(n)
				}
			}
			s.count(counterLostDatabases)
			isInjected, s.faults.linkRules = true, nil
		})
	}
	s.runUntil(2*s.FaultDuration, func() bool { return isInjected })
}

// removeDatabase repairs a stopped producer as docs/operations.md says.
func (n *node) removeDatabase() {
	names, err := n.disk.files.ListFiles()
	for _, name := range names {
		if !strings.HasPrefix(name, agreement.LogFileName) {
			err = errors.Join(err, n.disk.files.Remove(name))
		}
	}
	assertSuccess(errors.Join(err, n.disk.files.SyncDirectory()))
	n.disk.database = storage.NewMemoryDatabase()
}
