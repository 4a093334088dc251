package model

import (
	"fmt"
	"testing"
)

const revertedBlock = "certificate above a pool quorum of last numbers"

func TestStopStatementRules(t *testing.T) {
	checkCases(t, stopState{}, []testCase[stopModel]{
		{name: "copies on peers", model: stopModel{}},
		{name: "no copies, losses after a quorum of statements", model: stopModel{hasNoCopies: true, losesOnlyAfterQuorum: true}},
		// This is the limit that docs/model.md states, not a mutation.
		{"statement handed over before the next start", revertedBlock, false, stopModel{hasNoCopies: true}},

		{"own copy not restored", revertedBlock, false, stopModel{ignoresOwnCopy: true}},
		{"ready before a peer has a copy", revertedBlock, false, stopModel{skipsCopies: true}},
		{"stopped responder counts", revertedBlock, false, stopModel{hasNoCopies: true, losesOnlyAfterQuorum: true, countsStoppedHosts: true}},
		{"votes after the answers that allow lists", revertedBlock, false, stopModel{losesOnlyAfterQuorum: true, needsOneAnswer: true}},
	})
}

// stopModel has one last number. With the dishonest host, two honest hosts are a pool quorum.
type stopModel struct {
	hasNoCopies, losesOnlyAfterQuorum bool

	ignoresOwnCopy, countsStoppedHosts, needsOneAnswer, skipsCopies bool
}

type stopHost struct {
	// isHandedOver and hasVotedAbove are history, which no loss erases.
	isHandedOver, hasVotedAbove bool
	isRecordLost, hasLimit      bool
	// hasCopy is indexed by the host whose limit this one stores.
	hasCopy [hostCount]bool
}

type stopState [hostCount]stopHost

func (s stopState) countHosts() (statementCount, voteCount int) {
	for _, host := range s {
		if host.isHandedOver {
			statementCount++
		}
		if host.hasVotedAbove {
			voteCount++
		}
	}
	return statementCount, voteCount
}

func (m stopModel) expandState(state stopState, emit emitFunc[stopState]) {
	statementCount, _ := state.countHosts()
	for index, host := range state {
		emitEdit := func(description string, edit func(next *stopState)) {
			next := state
			edit(&next)
			emit(next, func() string { return fmt.Sprintf("host %d %s", index, description) })
		}
		if host.isRecordLost {
			emitEdit("queries its peers", func(next *stopState) { m.recoverHost(next, index) })
			for peer, answer := range state {
				if m.needsOneAnswer && !answer.isRecordLost && !answer.hasLimit && !answer.hasCopy[index] {
					emitEdit(fmt.Sprintf("recovers with the answer of host %d", peer), func(next *stopState) { next[index].isRecordLost = false })
				}
			}
			continue
		}
		if !m.losesOnlyAfterQuorum || statementCount >= 2 {
			emitEdit("loses its machine", func(next *stopState) {
				next[index] = stopHost{isHandedOver: host.isHandedOver, hasVotedAbove: host.hasVotedAbove, isRecordLost: true}
			})
		}
		if !host.hasLimit {
			emitEdit("votes above the last number", func(next *stopState) { next[index].hasVotedAbove = true })
		}
		for peer := range state {
			if peer != index && !host.hasVotedAbove && !state[peer].isRecordLost {
				emitEdit(fmt.Sprintf("stops, gets the answer of host %d and hands over its statement", peer), func(next *stopState) {
					next[index].hasLimit, next[index].isHandedOver, next[peer].hasCopy[index] = true, true, !m.hasNoCopies && !m.skipsCopies
				})
			}
		}
	}
}

// recoverHost needs answers from both other honest hosts, since the host does not count itself.
func (m stopModel) recoverHost(state *stopState, index int) {
	host, isAnyPeerLost, isAnyPeerStopped := &state[index], false, false
	for peerIndex, peer := range state {
		if peerIndex != index {
			host.hasLimit = host.hasLimit || peer.hasCopy[index] && !m.ignoresOwnCopy
			host.hasCopy[peerIndex] = peer.hasLimit && !m.hasNoCopies
			isAnyPeerLost, isAnyPeerStopped = isAnyPeerLost || peer.isRecordLost, isAnyPeerStopped || peer.hasLimit
		}
	}
	host.isRecordLost = isAnyPeerLost || isAnyPeerStopped && !host.hasLimit && !m.countsStoppedHosts
}

func (stopModel) canonicalizeState(state stopState) stopState { return state }

func (stopModel) listViolations(state stopState) []string {
	if statementCount, voteCount := state.countHosts(); statementCount >= 2 && voteCount >= 2 {
		return []string{revertedBlock}
	}
	return nil
}
