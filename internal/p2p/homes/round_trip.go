package homes

import (
	"slices"
	"time"
)

const (
	// Round trips that differ by at most minTolerance plus 1/toleranceDivisor of the shorter one count as equal.
	minTolerance     = 3 * time.Millisecond
	toleranceDivisor = 4
	// sampleCount is the count of samples whose shortest is the measurement. Queues only add to a sample.
	sampleCount = 6
)

// GetTolerance returns how much longer than roundTrip another round trip may be and still count as equal.
func GetTolerance(roundTrip time.Duration) time.Duration {
	return minTolerance + roundTrip/toleranceDivisor
}

// RoundTrip filters the samples of one link. The zero value has none.
type RoundTrip struct {
	samples []time.Duration
	value   time.Duration
}

// AddSample records one measurement.
func (r *RoundTrip) AddSample(sample time.Duration) {
	r.samples = append(r.samples[max(0, len(r.samples)+1-sampleCount):], max(sample, time.Microsecond))
	if shortest := slices.Min(r.samples); r.value == 0 || (shortest-r.value).Abs() > GetTolerance(shortest)/2 {
		r.value = shortest
	}
}

// GetValue returns 0 without a sample. It changes only by more than half of the tolerance, so noise changes no choice.
func (r *RoundTrip) GetValue() time.Duration { return r.value }

// FindNearest returns the index of the first candidate whose round trip is within the tolerance of the shortest.
// candidates must not be empty.
func FindNearest[T any](candidates []T, getRoundTrip func(T) time.Duration) int {
	roundTrips := make([]time.Duration, len(candidates))
	for index, candidate := range candidates {
		roundTrips[index] = getRoundTrip(candidate)
	}
	shortest := slices.Min(roundTrips)
	return slices.IndexFunc(roundTrips, func(roundTrip time.Duration) bool { return roundTrip <= shortest+GetTolerance(shortest) })
}
