package agreement

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
)

const (
	// shortTimeoutDivisor relates the other timeouts, which wait only for votes, to the propose timeout.
	shortTimeoutDivisor = 3
	maxTimeout          = 30 * time.Second
	// A timeout waits for this producer's own execution of a block in steps, up to maxTimeoutExtension.
	timeoutExtensionStep = 50 * time.Millisecond
	maxTimeoutExtension  = 2 * time.Second
)

// SuspectLeader skips the round of a suspected leader, usually long before the block is due. After one turn of
// every producer only timeouts end a round, so that inconsistent suspicions cannot prevent a decision.
func (s *Session) SuspectLeader() {
	if int(s.GetRound()) < len(s.Chain.Producers) && s.options.Liveness.IsSuspected(s.GetLeader()) {
		s.executeActions(s.machine.SuspectLeader(s.GetRound()))
	}
}

// startTimeout waits for the due time, the base duration, and an allowance for the block's size. The base duration
// grows only once more rounds have failed than faulty leaders explain.
func (s *Session) startTimeout(timeout ordering.StartTimeout) {
	divisor, dueDelay := time.Duration(shortTimeoutDivisor), time.Duration(0)
	if timeout.Kind == ordering.ProposeTimeout {
		divisor, dueDelay = 1, max(s.dueTime-s.Loop.Elapsed(), 0)
		s.Loop.Post(s.SuspectLeader)
	}
	base := s.options.ProposeTimeout / divisor
	growth := min(max(0, int(timeout.Round)+1-max(1, s.GetFaultLimit())), 1000)
	s.Loop.After(dueDelay+min(base+base*time.Duration(growth)/2, max(base, maxTimeout)), func() {
		// The block's size is known only now that it is due.
		allowance := time.Duration(s.options.Admission.EstimateBlockSize()) * proposal.TimePerTransfer / divisor
		s.Loop.After(allowance, func() { s.expireTimeout(timeout, 0) })
	})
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
		s.options.Admission.HandleProposalTimeout()
		s.Logger.Info("no valid proposal in time", "height", s.Height, "round", timeout.Round, "leader", leader)
	}
	s.executeActions(actions)
}
