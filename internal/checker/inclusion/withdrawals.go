package inclusion

import (
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// withdrawalSeriesGap is the time without a withdrawal after which a class is no longer crowded.
	withdrawalSeriesGap = abandonedSweepCount * sweepInterval
	// crowdedForwardDelay lets a client of a crowded class get a producer's receipt and disconnect before its transfer is listed.
	crowdedForwardDelay = time.Second
)

// withdrawalSeries counts the withdrawals of one class that are less than withdrawalSeriesGap apart.
type withdrawalSeries struct {
	count   int
	endTime time.Duration
}

// exceedsWithdrawalLimit reports whether more clients of the candidate's class have disconnected than the host keeps abandoned transfers.
func (s *Service) exceedsWithdrawalLimit(entry *candidate) bool {
	series := s.withdrawals[getClass(&entry.ListCandidate)]
	return s.Loop.Elapsed() < series.endTime && series.count > s.getAbandonedLimit()
}

// postponeIfCrowded follows each accepted submission. Only the first one delays a transfer.
func (s *Service) postponeIfCrowded(id protocol.Hash) {
	if transfer := s.pending.byID[id]; transfer != nil && !transfer.isResubmitted && s.exceedsWithdrawalLimit(&transfer.candidate) {
		transfer.forwardTime = transfer.firstSubmitTime + crowdedForwardDelay
	}
}

// WithdrawSubmission implements service.Checker. It drops the transfer if its class is crowded. Anyone who has seen a
// transfer can submit it, so a client can withdraw only one that nobody else has submitted.
func (s *Service) WithdrawSubmission(id protocol.Hash, client string) {
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	transfer, now := s.pending.byID[id], s.Loop.Elapsed()
	if transfer == nil || transfer.isResubmitted || transfer.source != client {
		return
	}
	series := &s.withdrawals[getClass(&transfer.ListCandidate)]
	if now >= series.endTime {
		series.count = 0
	}
	series.count, series.endTime = series.count+1, now+withdrawalSeriesGap
	transfer.isWithdrawn = s.exceedsWithdrawalLimit(&transfer.candidate)
}
