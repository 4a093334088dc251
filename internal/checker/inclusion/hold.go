package inclusion

import (
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// demandInterval is how often a host with unlisted transfers broadcasts a wire.ListDemand.
	demandInterval = 2 * time.Second
	// holdLifetime is how long the hold stays enabled after the last sign of demand.
	holdLifetime = 30 * time.Second
	// learnedCount is the count of final numbers whose time is kept. A vote on n needs that of n-2.
	learnedCount = protocol.ListCutoffOffset + 2
)

// hold delays the vote on a+2 until 1.5 block intervals after the host learned that a was final.
// It protects only the liveness of lists, so it applies while they are in demand (journal/inclusion-lists.md).
type hold struct {
	// learned is ascending.
	learned      []learnedNumber
	enabledUntil time.Time
}

type learnedNumber struct {
	number uint64
	time   time.Time
}

func (h *hold) recordFinal(number uint64, now time.Time) {
	h.learned = append(h.learned, learnedNumber{number, now})
	h.learned = h.learned[max(0, len(h.learned)-learnedCount):]
}

func (m *Manager) enableHold() {
	m.hold.enabledUntil = m.Loop.Now().Add(holdLifetime + protocol.ListDeadlineOffset*m.Chain.BlockInterval())
}

// isAnchorOld reports whether half of the current anchor's hold has passed. Its cutoff may then be only one rushed
// block away, which can be too short for two quorums.
func (m *Manager) isAnchorOld() bool {
	learned := m.hold.learned
	return len(learned) > 0 && m.Loop.Now().Sub(learned[len(learned)-1].time) > m.getHoldDuration()/2
}

func (m *Manager) getHoldDuration() time.Duration { return m.Chain.BlockInterval() * 3 / 2 }

// GetHoldDelay returns how much longer the host must wait before it votes on number, whose parent it knows to be final.
func (m *Manager) GetHoldDelay(number uint64) time.Duration {
	now := m.Loop.Now()
	if number <= protocol.ListCutoffOffset || !m.AlwaysHold && !now.Before(m.hold.enabledUntil) {
		return 0
	}
	duration := m.getHoldDuration()
	for _, learned := range m.hold.learned {
		if learned.number >= number-protocol.ListCutoffOffset {
			// A clock that stepped back must not lengthen the hold.
			if elapsed := now.Sub(learned.time); elapsed >= 0 {
				return max(duration-elapsed, 0)
			}
			break
		}
	}
	return 0
}
