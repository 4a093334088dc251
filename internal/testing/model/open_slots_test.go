package model

import (
	"fmt"
	"testing"
)

const (
	doubleList   = "two certified lists of one author and slot"
	noListInHalt = "no list after restarts with current records"
)

// slotRule decides whether a host that trusts its record acknowledges a proposal of a slot that was open at its start.
type slotRule int

const (
	closesOpenSlots slotRule = iota
	keepsOpenSlots
	// asksEveryHost keeps the slots, and refuses a proposal if any honest host has seen another. That is all that answers can show.
	asksEveryHost
	// needsCleanStop keeps the slots only if the disk records an orderly stop.
	needsCleanStop
)

// The nodes implement closesOpenSlots (journal/bugs/restarts-close-open-slots.md).
func TestCandidateRulesForOpenSlots(t *testing.T) {
	checkCases(t, slotState{}, []testCase[slotModel]{
		{name: "closed slots are safe", model: slotModel{closesOpenSlots, true}},
		{"closed slots stop lists", noListInHalt, false, slotModel{closesOpenSlots, false}},
		{name: "open slots without old disks", model: slotModel{keepsOpenSlots, false}},
		{"open slots", doubleList, false, slotModel{keepsOpenSlots, true}},
		{"answers of every honest host", doubleList, false, slotModel{asksEveryHost, true}},
		{"only after an orderly stop", doubleList, false, slotModel{needsCleanStop, true}},
	})
}

// slotModel has one open slot, whose dishonest author has two proposals. With the dishonest host, two honest hosts are a pool quorum.
type slotModel struct {
	rule        slotRule
	hasOldDisks bool
}

type slotHost struct {
	// recorded and signed are bit masks of proposals. signed is history, which no restart erases.
	recorded, signed uint8
	isClosed         bool
}

type slotState [hostCount]slotHost

func (m slotModel) expandState(state slotState, emit emitFunc[slotState]) {
	for index, host := range state {
		emitHost := func(description string, edited slotHost) {
			next := state
			next[index] = edited
			emit(next, func() string { return fmt.Sprintf("host %d %s", index, description) })
		}
		for _, proposal := range []uint8{1, 2} {
			known := host.recorded
			if m.rule == asksEveryHost {
				known = state[0].recorded | state[1].recorded | state[2].recorded
			}
			if !host.isClosed && known&^proposal == 0 {
				emitHost(fmt.Sprint("acknowledges proposal ", proposal), slotHost{recorded: proposal, signed: host.signed | proposal})
			}
		}
		// Any restart may follow an orderly stop, and the copy of a stopped host's disk records one.
		for _, isOrderly := range []bool{false, true} {
			isClosed := m.rule == closesOpenSlots || m.rule == needsCleanStop && !isOrderly
			emitHost("restarts", slotHost{host.recorded, host.signed, isClosed})
			if m.hasOldDisks {
				emitHost("restarts from an old disk", slotHost{0, host.signed, isClosed})
			}
		}
	}
}

func (slotModel) canonicalizeState(state slotState) slotState { return state }

func (m slotModel) listViolations(state slotState) (violations []string) {
	var certified uint8
	isQuorumOpen := false
	for _, quorum := range hostQuorums {
		first, second := state[quorum[0]], state[quorum[1]]
		certified |= first.signed & second.signed
		isQuorumOpen = isQuorumOpen || !first.isClosed && !second.isClosed
	}
	if certified == 3 {
		violations = append(violations, doubleList)
	}
	if !m.hasOldDisks && !isQuorumOpen && certified == 0 {
		violations = append(violations, noListInHalt)
	}
	return violations
}
