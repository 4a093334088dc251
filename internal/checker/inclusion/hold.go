package inclusion

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/protocol"
)

// holdLifetime is how long the hold stays enabled after the last sign of demand.
const holdLifetime = 30 * time.Second

// hold delays the vote that ends a slot's window, so that the slot's last proposal has time to become due.
// It protects only the liveness of lists, so it applies while they are in demand (journal/inclusion-lists.md).
// Its times are monotonic.
type hold struct {
	*environment.Environment
	isAlwaysEnabled bool
	// startNumber was final before the host started, so it holds no vote.
	startNumber uint64
	// learned is ascending.
	learned      []learnedNumber
	enabledUntil time.Duration
}

type learnedNumber struct {
	number uint64
	time   time.Duration
}

func (h *hold) recordFinal(number uint64) {
	h.learned = append(h.learned[max(0, len(h.learned)-int(h.getDistance())):], learnedNumber{number, h.Loop.Elapsed()})
}

func (h *hold) enable() {
	h.enabledUntil = h.Loop.Elapsed() + holdLifetime + protocol.ListDeadlineOffset*h.GetCurrentEpoch().BlockInterval()
}

// getDistance returns the distance from a held vote to the final number that starts its hold. That number
// closes the slot whose window the vote ends. A later one would keep honest blocks late for many seconds after a stall.
func (h *hold) getDistance() uint64 {
	epoch := h.GetCurrentEpoch()
	return max(epoch.GetListWindow()+1-epoch.GetOpenSlotCount(), epoch.GetHoldSpan())
}

func (h *hold) getDelay(number uint64) time.Duration {
	now, distance := h.Loop.Elapsed(), h.getDistance()
	if number <= h.startNumber+distance || !h.isAlwaysEnabled && now >= h.enabledUntil {
		return 0
	}
	epoch := h.Chain.GetEpoch(number)
	return max(h.getLearnTime(number-distance)+time.Duration(epoch.GetHoldSpan())*epoch.BlockInterval()*3/4-now, 0)
}

// getLearnTime returns when the host first knew a recent number to be final.
func (h *hold) getLearnTime(number uint64) time.Duration {
	for _, learned := range h.learned {
		if learned.number >= number {
			return learned.time
		}
	}
	return 0
}
