package homes

import (
	"slices"
	"time"
)

const (
	// A home is demoted after maxMissCount misses within missWindow heights.
	maxMissCount = 3
	missWindow   = 8
	// A demotion lasts twice as long as the previous one, unless that ended more than maxDemotion ago.
	minDemotion = 10 * time.Second
	maxDemotion = 10 * time.Minute
)

// estimate is what a host has measured of one producer. Its times are values of Loop.Elapsed.
type estimate struct {
	// nonce is that of the unanswered probe of probeTime, or 0.
	nonce     uint64
	probeTime time.Duration
	roundTrip RoundTrip

	missedHeights                 []uint64
	demotionEnd, demotionDuration time.Duration
}

// addMiss reports whether the miss starts a demotion.
func (e *estimate) addMiss(height uint64, now time.Duration) bool {
	e.missedHeights = append(slices.DeleteFunc(e.missedHeights, func(missed uint64) bool {
		return missed == height || missed+missWindow <= height
	}), height)
	if len(e.missedHeights) < maxMissCount {
		return false
	}
	if now > e.demotionEnd+maxDemotion {
		e.demotionDuration = 0
	}
	e.demotionDuration = min(max(2*e.demotionDuration, minDemotion), maxDemotion)
	e.missedHeights, e.demotionEnd = nil, now+e.demotionDuration
	return true
}
