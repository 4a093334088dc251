package bench

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// significantBits gives a histogram a relative error of at most 0.2%.
const significantBits = 10

// Summary holds percentiles in milliseconds, by the nearest-rank method. All are 0 without samples.
type Summary struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Histogram is a mergeable distribution of durations, whose size depends only on their range.
// The zero value is empty. Percentiles are rounded up, never down.
type Histogram struct {
	// Counts is keyed by each bin's largest value in microseconds.
	Counts map[int64]uint64 `json:"counts,omitempty"`
	MaxUS  int64            `json:"max_us"`
}

// Add records one duration. A negative one counts as 0.
func (h *Histogram) Add(duration time.Duration) {
	value := max(duration.Microseconds(), 0)
	if h.Counts == nil {
		h.Counts = map[int64]uint64{}
	}
	h.Counts[value|(1<<max(bits.Len64(uint64(value))-significantBits, 0)-1)]++
	h.MaxUS = max(h.MaxUS, value)
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) {
	if h.Counts == nil {
		h.Counts = map[int64]uint64{}
	}
	for value, count := range other.Counts {
		h.Counts[value] += count
	}
	h.MaxUS = max(h.MaxUS, other.MaxUS)
}

// Summarize returns the percentiles.
func (h *Histogram) Summarize() Summary {
	var totalCount uint64
	for _, count := range h.Counts {
		totalCount += count
	}
	values := slices.Sorted(maps.Keys(h.Counts))
	findPercentile := func(percent uint64) float64 {
		var rank uint64
		for _, value := range values {
			if rank += h.Counts[value]; rank*100 >= totalCount*percent {
				return float64(min(value, h.MaxUS)) / 1000
			}
		}
		return 0
	}
	return Summary{P50: findPercentile(50), P99: findPercentile(99), Max: float64(h.MaxUS) / 1000}
}

func convertFromMS(milliseconds float64) time.Duration {
	return time.Duration(math.Round(milliseconds * float64(time.Millisecond)))
}

// ConvertToMS returns duration in milliseconds, to the microsecond.
func ConvertToMS(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
