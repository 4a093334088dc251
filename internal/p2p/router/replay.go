package router

import (
	"slices"
	"time"
)

const (
	// windowSize is the count of an origin's later messages that may overtake one of its messages.
	windowSize = 128
	// windowLifetime is the time without a new message after which a window restarts. It bounds the time for which
	// an origin is ignored after a restart with an earlier clock.
	windowLifetime = 5 * time.Second
)

// replayWindow holds the highest sequence numbers that one origin's delivered messages had. A repeated message is
// harmless to the protocol, but it uses the origin's request budgets.
type replayWindow struct {
	// sequences is ascending.
	sequences []uint64
	expiry    time.Duration
}

// acceptSequence reports whether sequence is new, and records it if so. now is monotonic.
func (w *replayWindow) acceptSequence(sequence uint64, now time.Duration) bool {
	if now >= w.expiry {
		w.sequences = nil
	}
	index, isKnown := slices.BinarySearch(w.sequences, sequence)
	switch {
	case isKnown || index == 0 && len(w.sequences) == windowSize:
		return false
	case len(w.sequences) == windowSize:
		copy(w.sequences, w.sequences[1:index])
		w.sequences[index-1] = sequence
	default:
		w.sequences = slices.Insert(w.sequences, index, sequence)
	}
	w.expiry = now + windowLifetime
	return true
}
