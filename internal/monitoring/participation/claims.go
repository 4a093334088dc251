package participation

import (
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

type report = wire.ParticipationReport

// reportSet holds reports of distinct producers, and may hold nil.
type reportSet []*report

// divideCounts returns nil for a divisor of 0.
func divideCounts(dividend, divisor uint64) *float64 {
	if divisor == 0 {
		return nil
	}
	return new(float64(dividend) / float64(divisor))
}

// findMedian returns the median of the quotients whose divisor is not 0, or nil. A minority of the reports cannot
// move it beyond the others' values.
func (s reportSet) findMedian(getQuotient func(*report) (dividend, divisor uint64)) *float64 {
	var values []float64
	for _, report := range s {
		if report != nil {
			if value := divideCounts(getQuotient(report)); value != nil {
				values = append(values, *value)
			}
		}
	}
	slices.Sort(values)
	if len(values) == 0 {
		return nil
	}
	return &values[len(values)/2]
}

// isMajority also reports whether the set has a report.
func (s reportSet) isMajority(isMatch func(*report) bool) (isMajority, hasReport bool) {
	reports := slices.DeleteFunc(slices.Clone(s), func(report *report) bool { return report == nil })
	return 2*len(slices.DeleteFunc(slices.Clone(reports), isMatch)) < len(reports), len(reports) > 0
}

func (s reportSet) isUnresponsive(host int) (isUnresponsive, hasReport bool) {
	return s.isMajority(func(r *report) bool { return r.IsUnresponsive.Has(uint32(host)) })
}

func (s reportSet) getHostClaim(host int) *api.HostClaim {
	isUnresponsive, hasReport := s.isUnresponsive(host)
	if !hasReport {
		return nil
	}
	return &api.HostClaim{
		VotedRatio:     s.findMedian(func(r *report) (uint64, uint64) { return min(r.VoteCounts.Get(host), r.SealCount), r.SealCount }),
		VoteDelayMS:    s.findMedian(func(r *report) (uint64, uint64) { return r.VoteDelaysMS.Get(host), r.VoteCounts.Get(host) }),
		IsUnresponsive: isUnresponsive,
	}
}

func (s reportSet) getProducerClaim(producer int) *api.ProducerClaim {
	isSuspected, hasReport := s.isMajority(func(r *report) bool { return r.IsSuspected.Has(uint32(producer)) })
	if !hasReport {
		return nil
	}
	return &api.ProducerClaim{
		TurnCount:       uint64(*s.findMedian(func(r *report) (uint64, uint64) { return r.TurnCounts.Get(producer), 1 })),
		MissedTurnCount: uint64(*s.findMedian(func(r *report) (uint64, uint64) { return r.MissedTurnCounts.Get(producer), 1 })),
		LateTurnCount:   uint64(*s.findMedian(func(r *report) (uint64, uint64) { return r.LateTurnCounts.Get(producer), 1 })),
		ProposalDelayMS: s.findMedian(func(r *report) (uint64, uint64) {
			return r.ProposalDelaysMS.Get(producer), r.ProposalCounts.Get(producer)
		}),
		IsSuspected: isSuspected,
	}
}
