package admission

import (
	"sync"
	"time"
)

const (
	// Lookups in stored blocks get 1/lookupCostFactor of a core, and lookupBurst / lookupCostFactor after a pause.
	lookupCostFactor = 4
	lookupBurst      = 8 * time.Second
)

// lookupBudget is a token bucket for the time that resubmitted transfers spend in stored blocks. One such lookup
// costs as much as dozens of admissions, and overload makes clients resubmit (journal/overload.md).
// It is safe for concurrent use.
type lookupBudget struct {
	mutex sync.Mutex
	// refillTime is the time at which the bucket is full again.
	refillTime time.Duration
}

// tryRun calls lookUp unless the budget is spent, and reports whether it did. getTime is a monotonic clock.
func (b *lookupBudget) tryRun(getTime func() time.Duration, lookUp func()) bool {
	startTime := getTime()
	if b.addCost(startTime, 0)-startTime >= lookupBurst {
		return false
	}
	lookUp()
	b.addCost(startTime, getTime()-startTime)
	return true
}

func (b *lookupBudget) addCost(startTime, duration time.Duration) (refillTime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillTime = max(b.refillTime, startTime) + lookupCostFactor*duration
	return b.refillTime
}
