package recovery

import (
	"github.com/sitarapay/bucketchain/internal/checker/blocks"
	"github.com/sitarapay/bucketchain/internal/consensus/liststore"
	"github.com/sitarapay/bucketchain/protocol"
)

// Lists is the part of liststore.Store that recovery uses.
type Lists interface {
	blocks.Lists
	GetLists() []*liststore.List
	GetResolvedNumber(hash protocol.Hash) uint64
}

// isListOpen reports whether a list of slot may be in the list set of a number that is not final yet.
func (g *Guard) isListOpen(slot uint64) bool {
	return g.Chain.GetListEpoch(slot).GetLastListVoteNumber(slot) > g.Finality.GetHead().Header.Number
}

// enforceForgottenLists makes votes enforce each known list that the trusted record may lack: one that any answer names,
// and one whose slot was final when the trust began, since that never becomes due (journal/bugs/old-disks-lose-a-list.md).
func (g *Guard) enforceForgottenLists() {
	var isNamed map[protocol.Hash]bool
	for _, list := range g.Lists.GetLists() {
		if !g.isListOpen(list.Proposal.Slot) || g.Lists.GetResolvedNumber(list.Hash) != 0 || g.enforcedLists[list.Hash] {
			continue
		}
		if isNamed == nil {
			isNamed = g.collectNamedLists()
		}
		if list.Proposal.Slot <= g.number || isNamed[list.Hash] {
			g.enforcedLists[list.Hash] = true
			g.Signer.EnforceList(list.CertifiedList)
		}
	}
}

func (g *Guard) collectNamedLists() map[protocol.Hash]bool {
	isNamed := map[protocol.Hash]bool{}
	for answer := range g.answers.ListAnswers {
		for _, reference := range answer.Confirmed {
			isNamed[reference.Hash] = true
		}
	}
	return isNamed
}

// hasPassedForgottenDeadlines counts the heads from the one that decides uncertainHeight, and reports whether every list
// that the host may have forgotten is past its deadline. An old disk can lag by any count of numbers, so a jump counts once.
func (g *Guard) hasPassedForgottenDeadlines() bool {
	if number := g.Finality.GetHead().Header.Number; g.Finality.IsDecided(g.uncertainHeight) && (g.headCount == 0 || number > g.countedNumber) {
		g.headCount, g.countedNumber = g.headCount+1, number
	}
	return g.headCount > protocol.ListDeadlineOffset
}
