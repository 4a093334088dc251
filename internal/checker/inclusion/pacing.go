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
	// firstTurnDelay lets other hosts learn that the slot is final.
	firstTurnDelay = fullSpacing / 4
)

// pacer decides when an author proposes.
type pacer struct {
	*shared
	// proposedSlots maps a transaction ID to the highest slot of a proposal that holds it. Any other ID is new.
	proposedSlots map[protocol.Hash]uint64
}

func newPacer(s *shared) *pacer {
	return &pacer{shared: s, proposedSlots: map[protocol.Hash]uint64{}}
}

func (p *pacer) recordProposal(proposal *protocol.ListProposal, isCertified bool) {
	if key := (proposalKey{proposal.Slot, proposal.Author}); isCertified {
		delete(p.uncertified, key)
	} else {
		p.uncertified[key] = true
	}
	for _, id := range protocol.ComputeTransferIDs(p.Chain.ID, proposal.Transfers) {
		p.proposedSlots[id] = max(p.proposedSlots[id], proposal.Slot)
	}
}

func (p *pacer) forgetExpiredProposals() {
	maps.DeleteFunc(p.proposedSlots, func(_ protocol.Hash, slot uint64) bool { return p.isPastCutoff(slot) })
	maps.DeleteFunc(p.uncertified, func(key proposalKey, _ bool) bool { return p.isPastCutoff(key.slot) })
}

func (p *pacer) getSpacing(candidates []*candidate) time.Duration {
	spacing := p.getUsualSpacing(candidates)
	// Full lists keep their rate, because the lists of a flood would otherwise not keep up with it.
	if spacing > fullSpacing && p.isCongested(spacing) {
		return congestedSpacing
	}
	return spacing
}

// isCongested reports whether acknowledgements are late for proposals that are spacing apart.
func (s *shared) isCongested(spacing time.Duration) bool {
	return time.Duration(len(s.uncertified))*spacing >= maxAcknowledgementTime
}

func (p *pacer) getUsualSpacing(candidates []*candidate) time.Duration {
	newCount := 0
	for _, entry := range candidates {
		if _, isProposed := p.proposedSlots[entry.id]; !isProposed {
			newCount++
		}
	}
	switch {
	case 2*newCount > p.GetCurrentEpoch().GetListLengthLimit():
		return fullSpacing
	case newCount > 0:
		return newSpacing
	}
	return repeatSpacing
}

// getTurnDelay returns the time until the author's next turn at spacing.
func (p *pacer) getTurnDelay(key proposalKey, spacing time.Duration) time.Duration {
	authors, slotCount := p.getAuthors(key.slot), p.Chain.GetListEpoch(key.slot).GetOpenSlotCount()
	rank := uint64(slices.Index(authors, key.author))*slotCount + key.slot%slotCount
	period := time.Duration(int(slotCount)*len(authors)) * spacing
	phase := p.hold.getLearnTime(key.slot) + time.Duration(rank)*spacing + firstTurnDelay
	return ((phase-p.Loop.Elapsed())%period + period) % period
}
