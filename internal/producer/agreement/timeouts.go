package agreement

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// shortTimeoutDivisor relates the other timeouts, which wait only for votes, to the propose timeout.
	shortTimeoutDivisor = 3
	maxTimeout          = 30 * time.Second
	// A timeout waits for this producer's own execution of a block in steps, up to maxTimeoutExtension.
	timeoutExtensionStep = 10 * time.Millisecond
	maxTimeoutExtension  = 2 * time.Second
)

// SuspectLeader skips the round of a suspected leader, usually long before the block is due. After one turn of
// every producer only timeouts end a round, so that inconsistent suspicions cannot prevent a decision.
func (s *Session) SuspectLeader() {
	if int(s.GetRound()) < len(s.Epoch.Producers) && s.isLeaderSuspected() {
		s.executeActions(s.machine.SuspectLeader(s.GetRound()))
	}
}

// isLeaderSuspected leaves a slow leader of round 0 to the nomination, which has weighed every producer's report. Voters that
// each acted on their own measurement would split, and a split round takes two more timeouts than a round without a proposal.
func (s *Session) isLeaderSuspected() bool {
	if s.GetRound() == 0 {
		return s.options.Liveness.IsAbsent(s.GetLeader())
	}
	return s.options.Liveness.IsSuspected(s.GetLeader()) || s.timedOutLeaders>>s.machine.Leader()&1 == 1
}

// startTimeout waits for the due time, the base duration, and an allowance for the block's size. The base duration
// starts at the measured one and doubles with each late proposal, up to Options.ProposeTimeout. It grows beyond that
// once more rounds have failed than faulty leaders explain.
func (s *Session) startTimeout(timeout ordering.StartTimeout) {
	measured, divisor, dueDelay := s.options.Liveness.GetTimeout(), time.Duration(shortTimeoutDivisor), time.Duration(0)
	if timeout.Kind == ordering.ProposeTimeout {
		measured, divisor, dueDelay = s.options.Liveness.GetProposalTimeout(), 1, max(s.dueTime-s.Loop.Elapsed(), 0)
		s.waitStartTime = s.Loop.Elapsed() + dueDelay
		s.Loop.Post(s.SuspectLeader)
		if failed := timeout.Round - 1; failed >= 0 {
			s.options.Liveness.ObserveFailedRound(s.Epoch, s.Height, failed, s.GetLeaderIndex(failed))
		}
	}
	base := min(measured<<min(s.lateProposalCount, 8), s.options.ProposeTimeout)
	if growth := min(int(timeout.Round)-s.Epoch.GetFaultLimit(), 1000); growth > 0 {
		base = max(min(s.options.ProposeTimeout*time.Duration(2+growth)/2, maxTimeout), s.options.ProposeTimeout)
	}
	s.Loop.After(dueDelay+base/divisor, func() {
		// The block's size is known only now that it is due.
		s.Loop.After(s.GetSizeAllowance()/divisor, func() { s.expireTimeout(timeout, 0) })
	})
}

// GetSizeAllowance returns the time by which the expected size of the block extends a timeout.
func (s *Session) GetSizeAllowance() time.Duration {
	return time.Duration(s.options.Admission.EstimateBlockSize()) * proposal.TimePerTransfer
}

func (s *Session) handleValidity(hash protocol.Hash, isValid bool) {
	if isValid && s.waitStartTime > 0 && s.GetLeader() != s.Self {
		delay := s.Loop.Elapsed() - s.waitStartTime
		s.options.Recorder.RecordProposal(s.GetLeader(), delay, s.options.Liveness.ObserveProposal(s.GetLeader(), delay))
		s.waitStartTime = 0
	}
	s.executeActions(s.machine.SetValidity(hash, isValid))
}

// expireTimeout defers a nil vote while this producer is itself the cause of the delay.
func (s *Session) expireTimeout(timeout ordering.StartTimeout, extension time.Duration) {
	if timeout.Round != s.GetRound() || s.decision != nil {
		return
	}
	if s.Blocks.IsExecuting() && extension < maxTimeoutExtension && (timeout.Kind == ordering.ProposeTimeout || timeout.Kind == ordering.PrevoteTimeout) {
		s.Loop.After(timeoutExtensionStep, func() { s.expireTimeout(timeout, extension+timeoutExtensionStep) })
		return
	}
	leader, actions := s.GetLeader(), s.machine.ExpireTimeout(timeout)
	if timeout.Kind == ordering.ProposeTimeout && len(actions) > 0 && !s.options.Liveness.IsSuspected(leader) {
		s.lateProposalCount++
		s.timedOutLeaders |= 1 << s.Epoch.GetProducerIndex(leader)
		s.options.Admission.HandleProposalTimeout()
		s.Logger.Info("no valid proposal in time", "height", s.Height, "round", timeout.Round, "leader", leader)
	}
	s.executeActions(actions)
}
