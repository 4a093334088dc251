package inclusion

import (
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// Every list costs every host three verifications and two signatures. So the authors of the open slots take turns, which
// are the further apart the less a proposal adds. A dishonest author can only impose the longest spacing
// (journal/inclusion-lists.md).
const (
	// fullSpacing applies if over half of a list would be new, newSpacing if any of it, and repeatSpacing otherwise.
	fullSpacing   = time.Second / protocol.MaxListAuthorCount
	newSpacing    = 2 * fullSpacing
	repeatSpacing = 4 * fullSpacing
	// congestedSpacing applies while the uncertified proposals, at the usual spacing, amount to maxAcknowledgementTime.
	// At a fixed rate, lists that the pool cannot process in time would slow each other until all miss their window
	// (journal/list-congestion.md).
	congestedSpacing       = 8 * fullSpacing
	maxAcknowledgementTime = repeatSpacing
	// A transfer's first proposal has graceStepCount step times for its quorums, in which no author repeats it.
	// Only the first has, so dishonest authors can add that time only once in proposedLifetime (journal/list-cost.md).
	graceStepCount   = 5
	proposedLifetime = 16 * time.Second
	// From overdueAge after the first proposal on, repetitions are overdueStepCount step times apart. Each slot's first
	// author still has its turn, so their rate follows that of the blocks down.
	overdueStepCount = 8
	overdueAge       = 4 * time.Second
	// firstTurnDelay lets other hosts learn that the slot is final.
	firstTurnDelay = fullSpacing / 4
)

// pacer decides when an author proposes.
type pacer struct {
	*componentState
	// proposed is keyed by transaction ID.
	proposed map[protocol.Hash]proposedTransfer
}

// proposedTransfer holds the highest slot of the proposals with one transfer, and the monotonic time of the first.
type proposedTransfer struct {
	slot      uint64
	firstTime time.Duration
}

func newPacer(s *componentState) *pacer {
	return &pacer{componentState: s, proposed: map[protocol.Hash]proposedTransfer{}}
}

func (p *pacer) recordProposal(proposal *protocol.ListProposal, isCertified bool) {
	if key := (proposalKey{proposal.Slot, proposal.Author}); isCertified {
		delete(p.uncertified, key)
	} else {
		p.uncertified[key] = true
	}
	for _, id := range protocol.ComputeTransferIDs(p.Chain.ID, proposal.Transfers) {
		entry, exists := p.proposed[id]
		if !exists {
			entry.firstTime = p.Loop.Elapsed()
		}
		p.proposed[id] = proposedTransfer{max(entry.slot, proposal.Slot), entry.firstTime}
	}
}

func (p *pacer) forgetExpiredProposals() {
	now := p.Loop.Elapsed()
	maps.DeleteFunc(p.proposed, func(_ protocol.Hash, entry proposedTransfer) bool {
		return now-entry.firstTime >= proposedLifetime && p.isPastCutoff(entry.slot)
	})
	maps.DeleteFunc(p.uncertified, func(key proposalKey, _ bool) bool { return p.isPastCutoff(key.slot) })
}

// candidateCounts divides candidates by the state of their proposals. It omits those in their grace period.
type candidateCounts struct{ newCount, repeatedCount, overdueCount int }

func (p *pacer) countCandidates(candidates []*candidate) (counts candidateCounts) {
	now, gracePeriod := p.Loop.Elapsed(), graceStepCount*p.getStepTime()
	for _, entry := range candidates {
		switch proposed, exists := p.proposed[entry.id]; {
		case !exists || p.isPastCutoff(proposed.slot):
			counts.newCount++
		case now-proposed.firstTime >= overdueAge:
			counts.overdueCount++
		case now-proposed.firstTime >= gracePeriod:
			counts.repeatedCount++
		}
	}
	return counts
}

// isTurnNeeded reports whether any of candidates is outside its grace period.
func (p *pacer) isTurnNeeded(candidates []*candidate) bool {
	return p.countCandidates(candidates) != candidateCounts{}
}

func (p *pacer) getSpacing(candidates []*candidate) time.Duration {
	epoch, counts, spacing := p.GetCurrentEpoch(), p.countCandidates(candidates), repeatSpacing
	stepTime := p.getStepTime().Truncate(newSpacing) // Rounding keeps the authors in phase.
	switch {
	// The lists of a flood keep up with it only at the full rate.
	case 2*counts.newCount > epoch.GetListLengthLimit():
		return fullSpacing
	case counts.newCount > 0:
		spacing = newSpacing
	case counts.repeatedCount == 0 && counts.overdueCount > 0:
		return overdueStepCount * stepTime
	}
	// An author that has not yet verified the previous one's proposal would duplicate it.
	if spacing = max(spacing, stepTime); p.isCongested(spacing) {
		return max(spacing, congestedSpacing)
	}
	return spacing
}

// isCongested reports whether acknowledgements are late for proposals that are spacing apart.
func (s *componentState) isCongested(spacing time.Duration) bool {
	return time.Duration(len(s.uncertified))*spacing >= maxAcknowledgementTime
}

// getTurnDelay returns the time until the author's next turn at spacing.
func (p *pacer) getTurnDelay(key proposalKey, spacing time.Duration) time.Duration {
	authors, slotCount := p.getAuthors(key.slot), p.Chain.GetListEpoch(key.slot).GetOpenSlotCount()
	rank := uint64(slices.Index(authors, key.author))*slotCount + key.slot%slotCount
	period := time.Duration(int(slotCount)*len(authors)) * spacing
	phase := p.hold.getLearnTime(key.slot) + time.Duration(rank)*spacing + firstTurnDelay
	return ((phase-p.Loop.Elapsed())%period + period) % period
}
