package inclusion

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// outboundLifetime is the time after which an author that has not proposed gets its forwards again.
const outboundLifetime = 2 * time.Second

// forwarder keeps each author of the open slots, and of as many later ones, supplied with one list's worth of unlisted
// transfers of each class. A few transfers thus reach each of them, and many are divided among them.
// The pending table's mutex guards it.
type forwarder struct {
	*shared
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
	targets := f.listTargets()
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
		if len(target.unsent) > 0 {
			f.SendOrDeliver(&wire.ListForward{Slot: target.slot, Author: target.author, Candidates: target.unsent}, f.getAuthorPeer(target.slot, target.author))
			target.unsent = nil
		}
	}
}

// listTargets returns the reachable authors without a known proposal. Those of later slots propose as soon as they
// learn their slot, however late this host does.
func (f *forwarder) listTargets() (targets []*outboundState) {
	now, firstSlot := f.Loop.Elapsed(), f.getFirstOpenSlot()
	maps.DeleteFunc(f.outbound, func(key proposalKey, state *outboundState) bool { return key.slot < firstSlot || now >= state.expiry })
	for slot := firstSlot; slot <= f.finalNumber+f.GetCurrentEpoch().GetOpenSlotCount(); slot++ {
		for _, author := range f.getAuthors(slot) {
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
