package records

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/protocol"
)

// Timings stay in memory for maxTimingAge. maxTimingCount bounds them to about 8 MB.
const (
	maxTimingAge   = 4096 * time.Second
	maxTimingCount = 1 << 14
)

// PutTimings keeps a copy of timings in memory, replacing earlier timings of the same number.
func (s *Store) PutTimings(timings api.BlockTimings) {
	timings.StagesMS = maps.Clone(timings.StagesMS)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, exists := s.findTimings(timings.Number)
	if exists {
		s.timings[index] = timings
		return
	}
	s.timings = slices.Insert(s.timings, index, timings)
	s.timings = s.timings[max(0, len(s.timings)-min(maxTimingCount, int(epochstore.CountBlocks(s.chain, timings.Number, maxTimingAge)))):]
}

// ListTimings returns the timings of every number from firstNumber on, in ascending order.
func (s *Store) ListTimings(firstNumber uint64) []api.BlockTimings {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	index, _ := s.findTimings(firstNumber)
	return append([]api.BlockTimings{}, s.timings[index:]...)
}

// GetTimings returns the timings of a final header, without stages if the store has none.
func (s *Store) GetTimings(header *protocol.Header) api.BlockTimings {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if index, exists := s.findTimings(header.Number); exists {
		return s.timings[index]
	}
	return api.BlockTimings{Number: header.Number, Height: header.Height, TimestampMS: header.TimestampMS, TransactionCount: header.TransactionCount, StagesMS: map[string]float64{}}
}

func (s *Store) findTimings(number uint64) (int, bool) {
	return slices.BinarySearchFunc(s.timings, number, func(timings api.BlockTimings, number uint64) int {
		return cmp.Compare(timings.Number, number)
	})
}
