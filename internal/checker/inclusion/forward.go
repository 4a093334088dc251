package inclusion

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// outboundLifetime is the time after which an author that has not proposed gets its forwards again.
	outboundLifetime = 2 * time.Second
	// congestedAuthorCount is the count of a slot's authors whose turns at repeatSpacing begin within a second.
	congestedAuthorCount = int(time.Second / repeatSpacing)
)

// forwarder keeps each author of the open slots, and of as many later ones, supplied with one list's worth of unlisted
// transfers of each class. A few transfers thus reach each of them, and many are divided among them.
// The pending table's mutex guards it.
type forwarder struct {
	*componentState
	hasProposal func(proposalKey) bool
	outbound    map[proposalKey]*outboundState
}

// outboundState holds the unlisted transfers that one author has from this host.
type outboundState struct {
	proposalKey
	expiry time.Duration
	isSent [classCount]map[*pendingTransfer]bool
	// unsent is empty between calls of forwardTransfers.
	unsent []wire.ListCandidate
}

func (f *forwarder) forwardTransfers(table *pendingTable) {
	var queues [classCount][]*pendingTransfer
	now := f.Loop.Elapsed()
	for _, transfer := range table.transfers {
		if class := getClass(&transfer.ListCandidate); transfer.list == nil && !table.isPostponed(transfer, now) {
			queues[class] = append(queues[class], transfer)
		}
	}
	if len(queues[classFunded])+len(queues[classUnfunded]) == 0 {
		clear(f.outbound)
		return
	}
	targets := f.listTargets(len(queues[classFunded]) + len(queues[classUnfunded]))
	for class, queue := range queues {
		limit := min(len(queue), f.GetCurrentEpoch().GetListLengthLimit())
		fillTargets(slices.DeleteFunc(slices.Clone(targets), func(target *outboundState) bool {
			maps.DeleteFunc(target.isSent[class], func(sent *pendingTransfer, _ bool) bool {
				return sent.list != nil || table.byID[sent.id] != sent || getClass(&sent.ListCandidate) != class
			})
			return len(target.isSent[class]) >= limit
		}), queue, class, limit)
	}
	for _, target := range targets {
		forward := &wire.ListForward{Slot: target.slot, Author: target.author, Candidates: f.selectListable(target.slot, target.unsent)}
		for _, part := range forward.SplitBySize() {
			f.SendOrDeliver(part, f.getAuthorPeer(target.slot, target.author))
		}
		target.unsent = nil
	}
}

// selectListable returns the candidates that pay the min_fee of slot. An honest host may hold others around a change of min_fee.
func (s *componentState) selectListable(slot uint64, candidates []wire.ListCandidate) []wire.ListCandidate {
	minFee := s.Chain.GetListEpoch(slot).MinFee
	return slices.DeleteFunc(slices.Clone(candidates), func(entry wire.ListCandidate) bool { return entry.Transfer.Fee < minFee })
}

// listTargets returns the reachable authors without a known proposal. Those of later slots propose as soon as they
// learn their slot, however late this host does. While the pool is congested, a few transfers go only to the authors
// whose turn can come: waiting wallets ask ever more hosts, whose forwards would keep the uplinks congested.
func (f *forwarder) listTargets(transferCount int) (targets []*outboundState) {
	epoch := f.GetCurrentEpoch()
	isLimited := 2*transferCount <= epoch.GetListLengthLimit() && f.isCongested(newSpacing)
	now, firstSlot := f.Loop.Elapsed(), f.getFirstOpenSlot()
	maps.DeleteFunc(f.outbound, func(key proposalKey, state *outboundState) bool { return key.slot < firstSlot || now >= state.expiry })
	for slot := firstSlot; slot <= f.finalNumber+epoch.GetOpenSlotCount(); slot++ {
		authors := f.getAuthors(slot)
		if isLimited {
			// During a halt, the later authors' turns come too.
			age := time.Duration(0)
			if slot <= f.finalNumber {
				age = now - f.hold.getLearnTime(slot)
			}
			authors = authors[:min(len(authors), max(congestedAuthorCount, int(age/repeatSpacing)+1))]
		}
		for _, author := range authors {
			key, peer := proposalKey{slot, author}, f.getAuthorPeer(slot, author)
			if f.hasProposal(key) || f.Verifications.IsBanned(peer) || peer != f.Self && !f.IsReachable(peer) {
				continue
			}
			if f.outbound[key] == nil {
				f.outbound[key] = &outboundState{proposalKey: key, expiry: now + outboundLifetime, isSent: [classCount]map[*pendingTransfer]bool{{}, {}}}
			}
			targets = append(targets, f.outbound[key])
		}
	}
	return targets
}

// fillTargets assigns the transfers of queue in turn, the least forwarded first, until each target has limit of them.
func fillTargets(targets []*outboundState, queue []*pendingTransfer, class, limit int) {
	if len(targets) == 0 {
		return
	}
	slices.SortStableFunc(queue, func(a, b *pendingTransfer) int { return cmp.Compare(a.forwardCount, b.forwardCount) })
	candidates := make([]*candidate, len(queue))
	for index, transfer := range queue {
		candidates[index] = &transfer.candidate
	}
	order, position := rankCandidates(candidates), 0
	for _, target := range targets {
		for isSent := target.isSent[class]; len(isSent) < limit; position++ {
			if transfer := queue[order[position%len(order)]]; !isSent[transfer] {
				isSent[transfer], target.unsent = true, append(target.unsent, transfer.ListCandidate)
				transfer.forwardCount++
			}
		}
	}
}
