package inclusion

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// forwardFanout authors get each attempt. With 30% of them faulty, an attempt fails with probability 2.7%.
	forwardFanout = 3
	// The retry interval is 0.6 block intervals within these bounds.
	minRetryInterval = 150 * time.Millisecond
	maxRetryInterval = 600 * time.Millisecond
	// wakeDelay batches submissions, which bounds the passes over the table during a flood.
	wakeDelay = 5 * time.Millisecond
	// outboundLifetime is how long forwards count against an author's quota, in case they were lost.
	outboundLifetime = 5 * time.Second
	// unlistedLifetime is how long a transfer is retried after its last submission.
	unlistedLifetime = 2 * time.Minute
)

// outboundState records what this host forwarded to one slot.
type outboundState struct {
	firstTime time.Time
	counts    [classCount]int
}

func (m *Manager) getRetryInterval() time.Duration {
	return min(max(m.Chain.BlockInterval()*3/5, minRetryInterval), maxRetryInterval)
}

func (m *Manager) wakeForSubmissions() {
	m.Loop.After(wakeDelay, func() {
		m.pending.mutex.Lock()
		m.pending.isWakePosted = false
		m.pending.mutex.Unlock()
		m.retryPendingTransfers()
	})
}

// rescheduleTransfers adjusts the submitted transfers to a new final number.
func (m *Manager) rescheduleTransfers() {
	m.pending.mutex.Lock()
	defer m.pending.mutex.Unlock()
	for _, transfer := range m.pending.transfers {
		switch {
		case transfer.list != nil:
			if m.finalNumber <= transfer.list.Proposal.Deadline() {
				transfer.lookupCount = 0
			}
		case transfer.advanceAnchor == m.finalNumber:
			transfer.attemptAnchor, transfer.nextAttemptTime = m.finalNumber, m.Loop.Now().Add(m.getRetryInterval())
		case m.isClosed(transfer.attemptAnchor):
			transfer.nextAttemptTime = time.Time{}
		}
	}
}

// retryPendingTransfers takes the next step for every submitted transfer.
func (m *Manager) retryPendingTransfers() {
	table, now := m.pending, m.Loop.Now()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	maps.DeleteFunc(m.outbound, func(key slot, state *outboundState) bool {
		return key.anchor < m.finalNumber || now.Sub(state.firstTime).Abs() > outboundLifetime
	})
	table.remove(func(transfer *pendingTransfer) bool {
		return transfer.list == nil && now.Sub(transfer.submitTime) > unlistedLifetime
	})
	var due []*pendingTransfer
	hasNewList := false
	for _, transfer := range table.transfers {
		list := m.listed[transfer.id]
		if list != nil && list.Proposal.Anchor >= transfer.minAnchor && (transfer.list == nil || transfer.list.Proposal.Anchor < list.Proposal.Anchor) {
			transfer.list, transfer.lookupCount, hasNewList = list, 0, true
		}
		if transfer.list == nil && isDue(transfer.nextAttemptTime, now, maxRetryInterval) {
			due = append(due, transfer)
		}
	}
	if hasNewList {
		table.notifyWatchers()
	}
	if len(due) > 0 {
		if isDue(m.nextDemandTime, now, demandInterval) {
			m.nextDemandTime = now.Add(demandInterval)
			m.send(&wire.ListDemand{FinalNumber: m.finalNumber}, m.Hosts...)
		}
		m.forwardTransfers(due)
	}
	m.lookUpReceipts()
}

// isDue reports whether deadline has passed, or lies more than maxDelay ahead because the clock stepped back.
func isDue(deadline, now time.Time, maxDelay time.Duration) bool {
	return !now.Before(deadline) || deadline.Sub(now) > maxDelay
}

// forwardTransfers sends the transfers to authors of the current anchor that have not proposed yet. Authors are
// known in advance, so after a failed attempt, if too few are left, or if the anchor is old, it also sends them to the
// next anchor's. Those then propose as soon as they learn that anchor, however late this host does.
func (m *Manager) forwardTransfers(transfers []*pendingTransfer) {
	// Hosts that received the same transfer choose the same authors, so it takes no more list space.
	rotation := int(transfers[0].id[0]) + forwardFanout*transfers[0].attemptCount
	current, next := m.newForwardPlan(m.finalNumber, rotation), m.newForwardPlan(m.finalNumber+1, rotation)
	candidates := make([]*candidate, 0, len(transfers))
	transfers = slices.DeleteFunc(transfers, func(transfer *pendingTransfer) bool {
		class := getClass(&transfer.ListCandidate)
		if !current.hasRoom(class) && !next.hasRoom(class) {
			return true
		}
		candidates = append(candidates, &transfer.candidate)
		return false
	})
	for _, index := range rankCandidates(candidates) {
		transfer := transfers[index]
		sentCount := current.assign(&transfer.ListCandidate)
		if (sentCount < forwardFanout || transfer.attemptCount > 0 || m.isAnchorOld()) && transfer.advanceAnchor != next.anchor && next.assign(&transfer.ListCandidate) > 0 {
			transfer.advanceAnchor = next.anchor
			sentCount++
		}
		if sentCount > 0 {
			transfer.attemptCount++
			transfer.attemptAnchor, transfer.nextAttemptTime = current.anchor, m.Loop.Now().Add(m.getRetryInterval())
		}
	}
	for _, target := range slices.Concat(current.targets, next.targets) {
		if len(target.forward.Candidates) > 0 {
			m.outbound[slot{target.forward.Anchor, target.forward.Author}] = target.state
			m.send(target.forward, m.getAuthorPeer(target.forward.Author))
		}
	}
}

// forwardPlan holds the authors of one anchor that can take transfers, in order of preference.
type forwardPlan struct {
	anchor  uint64
	quota   int
	targets []forwardTarget
}

type forwardTarget struct {
	forward *wire.ListForward
	state   *outboundState
	// penalty orders the targets.
	penalty int
}

// newForwardPlan lists the reachable authors without a known proposal from index rotation on, except that those on
// distinct hosts come first, and those that ignored an earlier forward come last.
func (m *Manager) newForwardPlan(anchor uint64, rotation int) *forwardPlan {
	plan, now := &forwardPlan{anchor: anchor, quota: m.getForwardQuota()}, m.Loop.Now()
	authors, authorCounts := m.getAuthors(anchor), map[wire.Peer]int{}
	for offset := range authors {
		author := authors[(rotation+offset)%len(authors)]
		key, peer := slot{anchor, author}, m.getAuthorPeer(author)
		if m.proposals[key] != nil || m.Verifications.IsBanned(peer) || peer != m.Self && !m.Network.IsConnected(peer) {
			continue
		}
		target := forwardTarget{forward: &wire.ListForward{Anchor: anchor, Author: key.author}, state: m.outbound[key], penalty: authorCounts[peer]}
		authorCounts[peer]++
		if target.state == nil {
			target.state = &outboundState{firstTime: now}
		} else if anchor == m.finalNumber && now.Sub(target.state.firstTime) >= m.getRetryInterval() {
			target.penalty += len(authors)
		}
		plan.targets = append(plan.targets, target)
	}
	slices.SortStableFunc(plan.targets, func(a, b forwardTarget) int { return cmp.Compare(a.penalty, b.penalty) })
	return plan
}

func (p *forwardPlan) hasRoom(class int) bool {
	return slices.ContainsFunc(p.targets, func(target forwardTarget) bool { return target.state.counts[class] < p.quota })
}

// assign adds candidate to the first forwardFanout targets with room, and returns their count.
func (p *forwardPlan) assign(candidate *wire.ListCandidate) int {
	count, class := 0, getClass(candidate)
	for _, target := range p.targets {
		if count < forwardFanout && target.state.counts[class] < p.quota {
			target.state.counts[class]++
			target.forward.Candidates = append(target.forward.Candidates, *candidate)
			count++
		}
	}
	return count
}
