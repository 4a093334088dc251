package router

import (
	"hash/maphash"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// A message is a repetition if it was first sent at least minRepetitionDelay ago, and at most maxRepetitionGap
	// has passed between any two of its transmissions.
	minRepetitionDelay = 250 * time.Millisecond
	maxRepetitionGap   = 5 * time.Second
	recentMessageCount = 4096
)

// repetitionDetector recognizes a message that its sender repeats for lack of an answer. That is the only sign of an
// uplink that stays connected and drops envelopes. It is safe for concurrent use.
type repetitionDetector struct {
	seed   maphash.Seed
	recent *lru.Cache[messageKey, transmissionTimes]
}

type messageKey struct {
	payloadHash uint64
	// recipient is a position, or -1 for a multicast, whose repetitions go to fewer nodes.
	recipient int
}

type transmissionTimes struct{ first, last time.Duration }

func newRepetitionDetector() *repetitionDetector {
	return &repetitionDetector{seed: maphash.MakeSeed(), recent: verification.NewCache[messageKey, transmissionTimes](recentMessageCount)}
}

// recordTransmission reports whether envelope holds a repetition.
func (d *repetitionDetector) recordTransmission(envelope *wire.Envelope, now time.Duration) bool {
	key := messageKey{maphash.Bytes(d.seed, envelope.Payload), -1}
	if !envelope.IsMulticast {
		key.recipient = int(envelope.Recipients[0])
	}
	times, exists := d.recent.Get(key)
	if !exists || now-times.last > maxRepetitionGap {
		times.first = now
	}
	d.recent.Add(key, transmissionTimes{times.first, now})
	return now-times.first >= minRepetitionDelay
}
