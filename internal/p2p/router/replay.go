package router

import (
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// windowSize is the count of an origin's highest sequence numbers that a recipient remembers.
	windowSize = 128
	// A message below those is a replay, or late, or from an origin that restarted with an earlier clock. Each flow may
	// deliver oldMessageRate of them a second. A replay is harmless to the protocol, but uses the origin's request budgets.
	oldMessageRate = 5
)

// replayFilter drops the copies of delivered messages.
type replayFilter struct {
	// windows holds each origin's sequence numbers in ascending order.
	windows      map[wire.Peer][]uint64
	oldMessages  flowLimiters
	deliveredOld *lru.Cache[messageID, struct{}]
}

type messageID struct {
	origin   wire.Peer
	sequence uint64
}

func newReplayFilter() *replayFilter {
	return &replayFilter{windows: map[wire.Peer][]uint64{}, oldMessages: newFlowLimiters(), deliveredOld: verification.NewCache[messageID, struct{}](8 * windowSize)}
}

// acceptSequence reports whether a message should be delivered, and records it if so.
func (f *replayFilter) acceptSequence(source flow, sequence uint64, now time.Time) bool {
	window := f.windows[source.origin]
	switch index, isKnown := slices.BinarySearch(window, sequence); {
	case isKnown:
		return false
	case len(window) < windowSize:
		f.windows[source.origin] = slices.Insert(window, index, sequence)
	case index == 0:
		id := messageID{source.origin, sequence}
		if f.deliveredOld.Contains(id) || !f.oldMessages.getLimiter(source, oldMessageRate, oldMessageRate).AllowN(now, 1) {
			return false
		}
		f.deliveredOld.Add(id, struct{}{})
	default:
		copy(window, window[1:index])
		window[index-1] = sequence
	}
	return true
}
