package admission

import (
	"slices"
	"time"
)

// drainWindow is the count of blocks over which the final rate is measured. Commits arrive in pairs when a pipeline is
// full, so it holds two pairs.
const drainWindow = 4

// drainMeter bounds the backlog by Little's law: a transfer waits for the backlog divided by the rate at which
// transfers become final. Unlike a stage's time, that rate includes every loss, such as failed rounds, shared cores and
// slow leaders. It shows the chain's limit only while a backlog stands (journal/backlog-by-final-rate.md).
type drainMeter struct {
	targetDelay     time.Duration
	minLimit, depth int
	// commits holds up to drainWindow + 1 consecutive ones.
	commits []commitSample
	// limit is 0 unless a backlog has reached targetDelay within boundLifetime. excessTime is when the last one did.
	limit      int
	excessTime time.Time
}

type commitSample struct {
	time time.Time
	// backlogCount includes the transferCount transfers of the block.
	transferCount, backlogCount int
}

// observeCommit records a block of transferCount transfers, after which pendingCount are left.
func (m *drainMeter) observeCommit(transferCount, pendingCount int, now time.Time) {
	if now.Sub(m.excessTime) >= boundLifetime {
		m.limit = 0
	}
	m.commits = append(m.commits[max(0, len(m.commits)-drainWindow):], commitSample{now, transferCount, transferCount + pendingCount})
	if len(m.commits) <= drainWindow {
		return
	}
	timelyCount := max(m.countTimelyTransfers(), m.minLimit)
	// A backlog that the limit holds back stays slightly below it.
	if m.findStandingBacklog() > timelyCount*7/8 {
		m.limit, m.excessTime = timelyCount, now
	} else if m.limit > 0 {
		m.limit = max(m.limit, timelyCount)
	}
}

// findStandingBacklog returns the backlog that lasted through the window. Between two bursts the chain is idle, so
// its rate is no limit. Up to depth commits arrive together, before the backlog can refill, so the largest of them counts.
func (m *drainMeter) findStandingBacklog() int {
	count := min(m.commits[0].backlogCount, m.commits[drainWindow].backlogCount)
	for end := m.depth; end <= len(m.commits); end++ {
		largestCount := 0
		for _, commit := range m.commits[end-m.depth : end] {
			largestCount = max(largestCount, commit.backlogCount)
		}
		count = min(count, largestCount)
	}
	return count
}

// countTimelyTransfers returns the count that becomes final within targetDelay at the window's rate. The longest gap
// between commits counts as the second longest, so that one stall lowers no limit.
func (m *drainMeter) countTimelyTransfers() int {
	var gaps [drainWindow]time.Duration
	finalCount := 0
	for index, commit := range m.commits[1:] {
		gaps[index], finalCount = commit.time.Sub(m.commits[index].time), finalCount+commit.transferCount
	}
	slices.Sort(gaps[:])
	duration := gaps[drainWindow-2]
	for _, gap := range gaps[:drainWindow-1] {
		duration += gap
	}
	return int(float64(finalCount) * m.targetDelay.Seconds() / max(duration, time.Millisecond).Seconds())
}

// skipCommits restarts the window after blocks that this producer did not follow.
func (m *drainMeter) skipCommits() { m.commits = nil }

// applyLimit returns count, or the share 1/divisor of the limit if that is lower.
func (m *drainMeter) applyLimit(count, divisor int) int {
	if m.limit == 0 {
		return count
	}
	return min(count, m.limit/divisor)
}
