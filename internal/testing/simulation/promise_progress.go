package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// progressTimeout bounds each stage of checkProgress. It detects deadlocks; Result.ResumeDelay measures speed.
	progressTimeout = 60 * time.Second
	// safetyOnlyDuration is the time for which a run that may have halted continues on the healed network.
	safetyOnlyDuration = 3 * time.Second
)

// checkProgress: after healing, and without an operator, finality resumes, a transfer through a producer and one
// through a host get receipts, earlier lists reach their deadlines, a short epoch ends, and every honest node catches up and is ready.
func (s *simulation) checkProgress() {
	o, healingTime := s.observer, s.scheduler.Elapsed()
	healedNumber := o.getFinalNumber()
	if !s.isProgressRequired() {
		if s.drawChance(0.5) {
			s.faults.injectTotalDiskLoss()
		}
		s.runUntil(safetyOnlyDuration, func() bool { return o.getFinalNumber() > healedNumber+1 })
		return
	}
	s.requireProgress("finality does not resume", func() bool {
		return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.process != nil && o.receipts.checkStatus(n).FinalNumber > healedNumber })
	})
	s.result.ResumeDelay = s.scheduler.Elapsed() - healingTime
	isDirectProbeFinal := s.hasAdversary()
	if !isDirectProbeFinal {
		s.workload.startProbe(directProbeAccount, true, &isDirectProbeFinal)
	}
	var isListProbeFinal bool
	s.workload.startProbe(listProbeAccount, false, &isListProbeFinal)
	s.requireProgress("a transfer through a producer gets no receipt", func() bool { return isDirectProbeFinal })
	s.requireProgress("a transfer through a host gets no receipt", func() bool { return isListProbeFinal })
	if s.hasShortEpochs() {
		announcedIndex := s.chain.GetLatestEpoch().Index
		s.requireProgress("no further epoch begins", func() bool { return s.chain.GetEpoch(o.getFinalNumber()).Index > announcedIndex })
	}
	if s.JoinerCount > 0 {
		s.checkJoinersAdmitted()
	}
	targetNumber := max(o.getFinalNumber(), healedNumber+protocol.ListDeadlineOffset)
	s.requireProgress("a node does not catch up", func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool {
			status := o.receipts.checkStatus(n)
			return (n.isProducer() || s.staysInPool(n.peer)) && (status.FinalNumber < targetNumber || !status.Ready)
		})
	})
	s.count(counterProgress)
}

func (s *simulation) requireProgress(failure string, condition func() bool) {
	if s.hasEnded() || s.runUntil(progressTimeout, condition) || s.hasEnded() {
		return
	}
	for _, n := range s.nodes {
		status := n.process.GetStatus()
		failure += fmt.Sprintf("\n  %s: number %d, height %d, starts %d, %s", n.name, status.FinalNumber, status.Height, n.startCount, status.Detail)
	}
	s.reportViolation(PromiseProgress, "mode %s, final number %d: %s", s.Mode, s.observer.getFinalNumber(), failure)
}
