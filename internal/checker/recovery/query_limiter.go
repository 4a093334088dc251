package recovery

import (
	"maps"

	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// maxSecondDistance covers the 5 s of a round and the default max_clock_drift_ms. It bounds the burst of signatures,
	// so it does not follow that parameter, which can be a day.
	maxSecondDistance = 65
	// unscheduledQueryRate, per second, equals the rate of all scheduled rounds. The burst is twice that.
	unscheduledQueryRate = survey.TierCount
	// anyCoordinator is the only key of queryLimiter.unscheduled.
	anyCoordinator wire.Peer = -1
)

type scheduledRound struct {
	unixSecond  uint64
	coordinator wire.Peer
}

// queryLimiter bounds the survey answers that a host signs, whatever the count of coordinators.
type queryLimiter struct {
	schedule *survey.Schedule
	// answered holds the rounds within maxSecondDistance that the host has answered.
	answered map[scheduledRound]bool
	// unscheduled admits the rounds of honest coordinators whose clock or address book differs from this host's.
	unscheduled *budget.Budget
}

func newQueryLimiter(schedule *survey.Schedule, newBudget budget.Factory) *queryLimiter {
	return &queryLimiter{schedule: schedule, answered: map[scheduledRound]bool{}, unscheduled: newBudget(unscheduledQueryRate, 2*unscheduledQueryRate)}
}

// allowQuery admits each scheduled round near currentUnixSecond once. All other queries share one budget.
func (l *queryLimiter) allowQuery(coordinator wire.Peer, queryUnixSecond, currentUnixSecond uint64) bool {
	isNear := func(unixSecond uint64) bool {
		return max(unixSecond, currentUnixSecond)-min(unixSecond, currentUnixSecond) <= maxSecondDistance
	}
	if !isNear(queryUnixSecond) || !l.schedule.IsCoordinator(coordinator, queryUnixSecond) {
		return l.unscheduled.Allow(anyCoordinator)
	}
	round := scheduledRound{queryUnixSecond, coordinator}
	if l.answered[round] {
		return false
	}
	maps.DeleteFunc(l.answered, func(earlier scheduledRound, _ bool) bool { return !isNear(earlier.unixSecond) })
	l.answered[round] = true
	return true
}
