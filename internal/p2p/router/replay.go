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
	// windows is keyed by origin.
	windows      map[wire.Peer]*replayWindow
	oldMessages  flowLimiters
	deliveredOld *lru.Cache[messageID, struct{}]
	// onRateLimited receives the origin of each message that exceeded oldMessageRate.
	onRateLimited func(origin wire.Peer)
}

type replayWindow struct {
	// sequences is in ascending order, and highest belongs to its last element.
	sequences      []uint64
	highest        *wire.SequenceNotice
	nextNoticeTime time.Duration
}

type messageID struct {
	origin   wire.Peer
	sequence uint64
}

func newReplayFilter(onRateLimited func(origin wire.Peer)) *replayFilter {
	return &replayFilter{
		windows: map[wire.Peer]*replayWindow{}, oldMessages: newFlowLimiters(), deliveredOld: verification.NewCache[messageID, struct{}](8 * windowSize),
		onRateLimited: onRateLimited,
	}
}

// acceptSequence reports whether a message should be delivered, and records it if so.
func (f *replayFilter) acceptSequence(source flow, signed *wire.SequenceNotice, now time.Time) bool {
	window, sequence := f.windows[source.origin], signed.Sequence
	if window == nil {
		window = &replayWindow{}
		f.windows[source.origin] = window
	}
	index, isKnown := slices.BinarySearch(window.sequences, sequence)
	if index == len(window.sequences) {
		window.highest = signed
	}
	switch {
	case isKnown:
		return false
	case len(window.sequences) < windowSize:
		window.sequences = slices.Insert(window.sequences, index, sequence)
	case index == 0:
		id := messageID{source.origin, sequence}
		if f.deliveredOld.Contains(id) {
			return false
		}
		if !f.oldMessages.getLimiter(source, oldMessageRate, oldMessageRate).AllowN(now, 1) {
			f.onRateLimited(source.origin)
			return false
		}
		f.deliveredOld.Add(id, struct{}{})
	default:
		copy(window.sequences, window.sequences[1:index])
		window.sequences[index-1] = sequence
	}
	return true
}
