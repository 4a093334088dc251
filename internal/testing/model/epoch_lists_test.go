package model

import (
	"fmt"
	"math/bits"
	"testing"
)

// The inclusion model follows one list, with any slot and anchor, through one boundary. Pools and quorums are those
// of the boundary model, which shows that the final chain is unique. The second epoch raises min_fee above the fee of
// a transfer that the first epoch listed. A certified list becomes due at a host at any step, or never.
const (
	lastNumberOfFirstEpoch = 6 // of epoch 0
	listDeadlineOffset     = 4

	unresolvableList = "certificate names a list that makes the resolving block invalid"
	lastAnchorLands  = "list with the last anchor of an epoch lands"
	firstSlotLands   = "list with the first slot of an epoch lands"
)

type inclusionMutation int

const (
	noInclusionMutation  inclusionMutation = iota
	noEpochRule                            // lists ignore the boundary
	deadlineCrosses                        // hosts confirm an anchor whose deadline is in the next epoch
	listSetCrosses                         // a list set may hold a list that the next epoch resolves
	poolOfSlot                             // the list's pool is that of the slot, and its numbers those of the next block
	answersOfEarlierPool                   // answers of the first pool end a recovery in the second epoch
	answersOfLaterPool                     // answers of the second pool end a recovery in the first epoch
)

type inclusionHost struct {
	// firstAnchor is the list's first anchor plus 1, or 0 if it is not due.
	firstAnchor uint8
	// votedNumber is in the signing record, and floor is the highest number that a recovery excludes.
	votedNumber, floor uint8
	// emptyVotes and listVotes are the history of votes without and with the list. Bit i is the number final+1-i.
	emptyVotes, listVotes uint8
	hasConfirmed          bool
}

type inclusionState struct {
	hosts                             [epochHostCount]inclusionHost
	slot, anchor, final, restartCount uint8
	// resolvedNumber is the final block that resolves the list, or 0.
	resolvedNumber uint8
	isStarted      bool
}

type inclusionModel struct {
	pools                       [2]hostSet
	depth, window, restartCount uint8
	mutation                    inclusionMutation
	property                    string
	// slots holds the slots to explore.
	slots []uint8
}

func getNumberEpoch(number uint8) int {
	if number > lastNumberOfFirstEpoch {
		return 1
	}
	return 0
}

func (m *inclusionModel) getListPool(state *inclusionState) hostSet {
	if m.mutation == poolOfSlot {
		return m.pools[getNumberEpoch(state.slot)]
	}
	return m.pools[getNumberEpoch(state.slot+1)]
}

// isListAllowed reports whether the list set of a vote on number may hold the list.
func (m *inclusionModel) isListAllowed(state *inclusionState, number uint8) bool {
	resolving := number + m.depth
	isSameEpoch := getNumberEpoch(resolving) == getNumberEpoch(state.slot+1) || m.mutation == noEpochRule || m.mutation == listSetCrosses
	return isSameEpoch && resolving >= state.slot+listDeadlineOffset && resolving < state.slot+m.window+listDeadlineOffset
}

// hasCertificate reports whether the number final+1-age has a certificate with or without the list.
func (m *inclusionModel) hasCertificate(state *inclusionState, age uint8, hasList bool) bool {
	if state.final+1 <= age {
		return !hasList
	}
	count := 0
	for _, host := range state.hosts {
		votes := host.emptyVotes
		if hasList {
			votes = host.listVotes
		}
		count += int(votes >> age & 1)
	}
	return count >= honestQuorum
}

func (m *inclusionModel) expandState(state inclusionState, emit emitFunc[inclusionState]) {
	if !state.isStarted {
		for _, slot := range m.slots {
			for anchor := slot; anchor <= slot+m.window; anchor++ {
				emit(inclusionState{isStarted: true, slot: slot, anchor: anchor}, func() string { return fmt.Sprintf("slot %d, anchor %d", slot, anchor) })
			}
		}
		return
	}
	if state.resolvedNumber != 0 {
		return
	}
	m.emitDecisions(state, emit)
	for index := range state.hosts {
		m.emitConfirmations(state, index, emit)
		m.emitVotes(state, index, emit)
		if state.restartCount < m.restartCount && m.getListPool(&state)>>index&1 == 1 {
			m.emitRestarts(state, index, emit)
		}
	}
}

// emitDecisions finalizes or voids the open height. A header resolves the list exactly if the certificate that it
// names holds it. Votes in the state are for the header that omits it, so a resolving header ends the path.
func (m *inclusionModel) emitDecisions(state inclusionState, emit emitFunc[inclusionState]) {
	number := state.final + 1
	if m.hasCertificate(&state, m.depth, true) {
		next := state
		next.resolvedNumber = number
		emit(next, func() string { return fmt.Sprintf("number %d resolves the list", number) })
	}
	if m.hasCertificate(&state, 0, false) || m.hasCertificate(&state, 0, true) {
		next, mask := state, uint8(2)<<m.depth-1
		next.final++
		for index, host := range state.hosts {
			next.hosts[index].emptyVotes, next.hosts[index].listVotes = host.emptyVotes<<1&mask, host.listVotes<<1&mask
		}
		emit(next, func() string { return fmt.Sprintf("number %d is final", number) })
	}
	for index := range state.hosts {
		state.hosts[index].emptyVotes &^= 1
		state.hosts[index].listVotes &^= 1
	}
	emit(state, func() string { return fmt.Sprintf("the height of number %d is void", number) })
}

func (m *inclusionModel) emitConfirmations(state inclusionState, index int, emit emitFunc[inclusionState]) {
	host, next := state.hosts[index], state
	if m.getListPool(&state)>>index&1 == 0 || state.slot > state.final || host.floor >= state.slot+2 {
		return
	}
	if host.firstAnchor == 0 {
		if first := max(state.slot+1, host.votedNumber) - 1; first < state.slot+m.window {
			next.hosts[index].firstAnchor = first + 1
			emit(next, func() string { return fmt.Sprintf("the list is due at h%d from anchor %d", index, first) })
		}
		return
	}
	isDeadlineInEpoch := getNumberEpoch(state.anchor+listDeadlineOffset) == getNumberEpoch(state.slot+1) || m.mutation == noEpochRule || m.mutation == deadlineCrosses
	if isDeadlineInEpoch && host.firstAnchor-1 <= state.anchor && state.anchor <= state.final {
		next.hosts[index].hasConfirmed = true
		emit(next, func() string { return fmt.Sprintf("h%d confirms", index) })
	}
}

// emitVotes includes late votes on final numbers, from which producers can build other certificates.
// A host signs the sets that it accepts at once, because an additional signature only helps the producers.
func (m *inclusionModel) emitVotes(state inclusionState, index int, emit emitFunc[inclusionState]) {
	host := state.hosts[index]
	for age := range min(m.depth, state.final) + 1 {
		number := state.final + 1 - age
		if m.pools[getNumberEpoch(number)]>>index&1 == 0 || number < host.votedNumber || number <= host.floor || number > state.anchor+listDeadlineOffset {
			continue
		}
		if age == 0 && !m.hasCertificate(&state, m.depth, false) {
			continue
		}
		next, isAllowed := state, m.isListAllowed(&state, number)
		isRequired := isAllowed && host.firstAnchor != 0 && host.firstAnchor-1+listDeadlineOffset <= number+m.depth
		next.hosts[index].votedNumber = number
		if isAllowed {
			next.hosts[index].listVotes |= 1 << age
		}
		if !isRequired {
			next.hosts[index].emptyVotes |= 1 << age
		}
		emit(next, func() string {
			return fmt.Sprintf("h%d votes on %d%s", index, number, map[bool]string{true: " with the list"}[isRequired])
		})
	}
}

// emitRestarts deletes the record of host index. Its recovery ends at the lowest possible number n, with the floor n + 2.
// A host of the answering pool may have voted on final+1 at a voided height, so only final numbers raise n.
func (m *inclusionModel) emitRestarts(state inclusionState, index int, emit emitFunc[inclusionState]) {
	for epoch, pool := range m.pools {
		for responders := range hostSet(1) << epochHostCount {
			if responders&^pool != 0 || responders>>index&1 == 1 || bits.OnesCount8(responders) != honestQuorum {
				continue
			}
			// Two responders of a pool include a signer of each of its final blocks.
			number := min(state.final, lastNumberOfFirstEpoch) + 1
			if epoch == 1 {
				number = max(state.final, lastNumberOfFirstEpoch) + 1
			}
			if epoch == 1 && state.final <= lastNumberOfFirstEpoch && m.mutation == answersOfLaterPool {
				number = 1
				for peer, responder := range state.hosts {
					if responders>>peer&1 == 1 {
						number = max(number, min(responder.votedNumber, state.final)+1)
					}
				}
			} else if getNumberEpoch(number) != epoch && m.mutation != answersOfEarlierPool {
				continue
			}
			next, host := state, state.hosts[index]
			next.restartCount++
			next.hosts[index] = inclusionHost{floor: number + 2, emptyVotes: host.emptyVotes, listVotes: host.listVotes, hasConfirmed: host.hasConfirmed}
			emit(next, func() string {
				return fmt.Sprintf("h%d loses its record and recovers at number %d through the pool of epoch %d", index, number, epoch)
			})
		}
	}
}

// canonicalizeState erases values that no rule can read again, and sorts the hosts that are in the same pools.
func (m *inclusionModel) canonicalizeState(state inclusionState) inclusionState {
	for index := range state.hosts {
		host := &state.hosts[index]
		// A number of at most final+1-depth prevents no further vote. It still determines the first anchor.
		if host.votedNumber+m.depth <= state.final+1 {
			if host.votedNumber <= state.slot+1 || host.firstAnchor != 0 || m.getListPool(&state)>>index&1 == 0 {
				host.votedNumber = 0
			}
			host.votedNumber = min(host.votedNumber, state.slot+m.window+1)
		}
		if host.floor+m.depth <= state.final && host.floor < state.slot+2 {
			host.floor = 0
		}
	}
	getMembership := func(index int) hostSet { return m.pools[0]>>index&1 | m.pools[1]>>index&1<<1 }
	for first := range state.hosts {
		for second := first + 1; second < epochHostCount; second++ {
			if getMembership(first) == getMembership(second) && state.hosts[second].computeSortKey() < state.hosts[first].computeSortKey() {
				state.hosts[first], state.hosts[second] = state.hosts[second], state.hosts[first]
			}
		}
	}
	return state
}

func (h *inclusionHost) computeSortKey() (key uint64) {
	for _, field := range [...]uint8{h.firstAnchor, h.votedNumber, h.floor, h.emptyVotes, h.listVotes} {
		key = key<<8 | uint64(field)
	}
	if h.hasConfirmed {
		key |= 1 << 63
	}
	return key
}

func (m *inclusionModel) listViolations(state inclusionState) []string {
	confirmationCount := 0
	for _, host := range state.hosts {
		if host.hasConfirmed {
			confirmationCount++
		}
	}
	isPromised := confirmationCount >= honestQuorum
	hasLanded := isPromised && state.resolvedNumber != 0
	return selectViolations(map[string]bool{
		omission:         isPromised && state.final >= state.anchor+listDeadlineOffset,
		unresolvableList: state.resolvedNumber != 0 && getNumberEpoch(state.resolvedNumber) != getNumberEpoch(state.slot+1),
		lastAnchorLands:  hasLanded && state.anchor+listDeadlineOffset == lastNumberOfFirstEpoch,
		firstSlotLands:   hasLanded && state.slot == lastNumberOfFirstEpoch,
	}, m.property, omission, unresolvableList)
}

func TestEpochListRules(t *testing.T) {
	overlapping, disjoint, allSlots := [2]hostSet{0b000111, 0b011100}, [2]hostSet{0b000111, 0b111000}, []uint8{0, 1, 2, 3, 4, 5, 6, 7, 8}
	var cases []testCase[*inclusionModel]
	addCase := func(name string, isDeep bool, model inclusionModel) {
		name = fmt.Sprintf("%s, depth %d, window %d, %d lost records", name, model.depth, model.window, model.restartCount)
		cases = append(cases, testCase[*inclusionModel]{name, model.property, isDeep, &model})
	}
	addCase("slots at the boundary", false, inclusionModel{overlapping, 2, 1, 0, noInclusionMutation, "", []uint8{2, 3, 6}})
	for depth := uint8(1); depth <= 2; depth++ {
		addCase("overlapping pools", true, inclusionModel{overlapping, depth, 3, 0, noInclusionMutation, "", allSlots})
		addCase("overlapping pools", true, inclusionModel{overlapping, depth, 2, 1, noInclusionMutation, "", allSlots})
		addCase("disjoint pools", true, inclusionModel{disjoint, depth, 2, 1, noInclusionMutation, "", allSlots})
	}
	// These two states must be reachable.
	addCase("last anchor", false, inclusionModel{disjoint, 2, 1, 0, noInclusionMutation, lastAnchorLands, []uint8{2}})
	addCase("first slot", false, inclusionModel{disjoint, 2, 1, 0, noInclusionMutation, firstSlotLands, []uint8{6}})

	addCase("lists cross boundaries", false, inclusionModel{overlapping, 2, 1, 0, noEpochRule, omission, []uint8{5}})
	addCase("deadline crosses", false, inclusionModel{overlapping, 2, 1, 0, deadlineCrosses, omission, []uint8{3}})
	addCase("list set crosses", false, inclusionModel{overlapping, 2, 2, 0, listSetCrosses, unresolvableList, []uint8{2}})
	addCase("pool of the slot", false, inclusionModel{overlapping, 2, 1, 0, poolOfSlot, omission, []uint8{6}})
	addCase("earlier pool answers", true, inclusionModel{overlapping, 2, 1, 1, answersOfEarlierPool, omission, allSlots})
	addCase("later pool answers", true, inclusionModel{disjoint, 2, 1, 1, answersOfLaterPool, omission, allSlots})
	checkCases(t, inclusionState{}, cases)
}
