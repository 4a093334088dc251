package simulation

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const shortEpochDuration = 4 * time.Second

func TestSeedsCrossBoundaries(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, 0, 24, func(seed uint64) Result {
		return Run(seed, Options{PipelineDepth: 1 + uint32(seed%2), EpochDuration: shortEpochDuration})
	})
	if t.Log(total); !t.Failed() {
		total.requireCoverage(t, epochCounters)
	}
}

// In this seed every honest approver of an update gets an old disk. A change of the schedule can move that to another seed.
func TestSeedInWhichApproversLoseTheirUpdate(t *testing.T) {
	result := Run(69, Options{PipelineDepth: 2, EpochDuration: shortEpochDuration})
	if t.Logf("%d parts came from the adversary", result.Coverage[counterStateFromAdversary]); result.Violation != nil {
		t.Error(result.Violation)
	}
}

func TestSeedsChangeThePool(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, 0, 16, func(seed uint64) Result {
		return Run(seed, Options{PipelineDepth: 1 + uint32(seed%2), EpochDuration: shortEpochDuration, HasChurn: true, HasLeaves: seed%8 == 7})
	})
	if t.Log(total); !t.Failed() {
		total.requireCoverage(t, churnCounters)
	}
}

func TestSeedsKeepStakeUnderAttack(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, 0, 12, func(seed uint64) Result {
		return Run(seed, Options{PipelineDepth: 1 + uint32(seed%2), EpochDuration: shortEpochDuration, BlockInterval: 250 * time.Millisecond, HasChurn: true, attacksStake: true})
	})
	if t.Log(total); !t.Failed() {
		total.requireCoverage(t, []Counter{counterLateExit, counterHeartbeat, counterLostKeyRefund})
	}
}

// Among other corruptions, an omitted deposit is too rarely the only reason to refuse an update.
func TestSeedsCollectEveryDeposit(t *testing.T) {
	t.Parallel()
	t.Log(runSeeds(t, 0, 12, func(seed uint64) Result {
		return Run(seed, Options{PipelineDepth: 1 + uint32(seed%2), EpochDuration: shortEpochDuration, BlockInterval: 250 * time.Millisecond, HasChurn: true, attacksStake: true, omitsDeposits: true})
	}))
}

func TestSeedsChangeTheProducers(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, 0, 8, func(seed uint64) Result {
		return Run(seed, Options{PipelineDepth: 1 + uint32(seed%2), EpochDuration: shortEpochDuration, ChangesProducers: true, HasChurn: seed%4 == 3})
	})
	if t.Log(total); !t.Failed() {
		total.requireCoverage(t, producerChangeCounters)
	}
}

// No update reaches a host until the chain has halted just below the closing limit for a while.
func TestChainHaltsAtTheClosingLimitUntilAnUpdateIsApproved(t *testing.T) {
	t.Parallel()
	haltCount := 0
	for seed := uint64(0); haltCount < 2 && seed < 20; seed++ {
		var haltTime time.Duration
		result := Run(seed, Options{PipelineDepth: 1 + uint32(haltCount), EpochDuration: shortEpochDuration, BlockInterval: 250 * time.Millisecond, setUp: func(s *simulation) {
			if s.hasAdversary() || !s.isProgressRequired() {
				s.hasTrueAlarm = true // This ends a seed that does not suit the test.
				return
			}
			s.network.Filter = func(sender, receiver wire.Peer, message wire.Message) bool {
				if haltTime == 0 && s.observer.getFinalNumber()+1 >= s.firstChain.GetLatestEpoch().GetClosingLimit() {
					haltTime = s.scheduler.Elapsed()
				}
				_, isUpdate := message.(*wire.UpdateProposal)
				return (!isUpdate || haltTime != 0 && s.scheduler.Elapsed() > haltTime+5*time.Second) && s.isDelivered(sender, receiver, message)
			}
		}})
		if result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		} else if haltTime != 0 {
			haltCount++
		}
	}
	if haltCount < 2 {
		t.Errorf("%d seeds reached the closing limit, expected 2", haltCount)
	}
}

func TestMutatedMessagesStopNoNodeAtBoundaries(t *testing.T) {
	t.Parallel()
	m := newMutator()
	for _, changesMembers := range []bool{false, true} {
		options := Options{PipelineDepth: 2, EpochDuration: shortEpochDuration, HasChurn: changesMembers, ChangesProducers: changesMembers, setUp: m.attach}
		if violation := Run(*firstSeedFlag, options).Violation; violation != nil && violation.Promise == PromiseNoProcessFault {
			t.Errorf("with changesMembers %t: %v", changesMembers, violation)
		}
	}
}

// In this seed two headers compete for the last position of a host's block table. A change of the schedule can move that to another seed.
func TestEquivocatedLaterHeadersCauseNoRequestStorm(t *testing.T) {
	t.Parallel()
	const maxMessageCount = 300_000
	messageCount := 0
	result := Run(2141, Options{PipelineDepth: 2, EpochDuration: shortEpochDuration, setUp: func(s *simulation) {
		s.network.Filter = func(sender, receiver wire.Peer, message wire.Message) bool {
			messageCount++
			return messageCount <= maxMessageCount && s.isDelivered(sender, receiver, message)
		}
	}})
	if t.Logf("%d messages", messageCount); messageCount > maxMessageCount || result.Violation != nil {
		t.Errorf("expected at most %d messages and no violation, got %v", maxMessageCount, result.Violation)
	}
}
