package recovery

import (
	"maps"

	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// maxEpochDistance covers the 5 s of a round and the default max_clock_drift_ms. It bounds the burst of signatures,
	// so it does not follow that parameter, which can be a day.
	maxEpochDistance = 65
	// unscheduledQueryRate, per second, equals the rate of all scheduled rounds. The burst is twice that.
	unscheduledQueryRate = survey.TierCount
	// anyCoordinator is the only key of queryLimiter.unscheduled.
	anyCoordinator wire.Peer = -1
)

type scheduledRound struct {
	epoch       uint64
	coordinator wire.Peer
}

// queryLimiter bounds the survey answers that a host signs, whatever the count of coordinators.
type queryLimiter struct {
	schedule *survey.Schedule
	// answered holds the rounds within maxEpochDistance that the host has answered.
	answered map[scheduledRound]bool
	// unscheduled admits the rounds of honest coordinators whose clock or address book differs from this host's.
	unscheduled *budget.Budget
}

func newQueryLimiter(schedule *survey.Schedule, newBudget budget.Factory) *queryLimiter {
	return &queryLimiter{schedule: schedule, answered: map[scheduledRound]bool{}, unscheduled: newBudget(unscheduledQueryRate, 2*unscheduledQueryRate)}
}

// allowQuery admits each scheduled round near currentEpoch once. All other queries share one budget.
func (l *queryLimiter) allowQuery(coordinator wire.Peer, queryEpoch, currentEpoch uint64) bool {
	isNear := func(epoch uint64) bool { return max(epoch, currentEpoch)-min(epoch, currentEpoch) <= maxEpochDistance }
	if !isNear(queryEpoch) || !l.schedule.IsCoordinator(coordinator, queryEpoch) {
		return l.unscheduled.Allow(anyCoordinator)
	}
	round := scheduledRound{queryEpoch, coordinator}
	if l.answered[round] {
		return false
	}
	maps.DeleteFunc(l.answered, func(earlier scheduledRound, _ bool) bool { return !isNear(earlier.epoch) })
	l.answered[round] = true
	return true
}
