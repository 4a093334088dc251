package model

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

// The model has no clock: a certified list becomes due at any step, or never. Producers collect several certificates
// of one header, withhold them and void any count of heights. A window of 1 at depth 1 is protocol version 1.
const (
	omission      = "listed transfer omitted"
	deadlock      = "deadlock"
	unconfirmable = "no list without producers"
)

type listMutation string

const (
	noFirstAnchor        listMutation = "no first anchor"
	earlyFirstAnchor     listMutation = "first anchor too low"
	neverRequired        listMutation = "list is never required"
	requiredOnce         listMutation = "list is required once"
	uncertifiedNamedSet  listMutation = "unverified named set"
	voidReleases         listMutation = "voided header releases"
	volatileConfirmation listMutation = "confirmation is not durable"
	certificateAsProof   listMutation = "block certificate as the proof"
	anchorNotFinal       listMutation = "anchor is not final"
	oldSlotAfterRestart  listMutation = "old slot after a restart"
	lowFloor             listMutation = "floor too low"
	noAcknowledgements   listMutation = "no acknowledgements"
	noExpiry             listMutation = "window never ends"
	smallListSet         listMutation = "list set below the window"
)

func TestInclusionListRules(t *testing.T) {
	var cases []testCase[listModel]
	add := func(isDeep bool, model listModel) {
		name := fmt.Sprintf("%s/depth=%d,window=%d,slots=%v,empty_disks=%d", cmp.Or(string(model.mutation), "never "+model.property), model.depth, model.window, model.slots, model.emptyRestartCount)
		cases = append(cases, testCase[listModel]{name: name, isDeep: isDeep, model: model})
		if model.mutation != "" {
			cases[len(cases)-1].expectedViolation = model.property
		}
	}
	add(false, listModel{omission, 1, 1, 1, []uint8{0, 0}, ""})
	add(true, listModel{omission, 1, 1, 3, []uint8{0, 1}, ""})
	add(false, listModel{omission, 1, 1, 1, []uint8{0}, lowFloor})
	add(false, listModel{omission, 2, 2, 0, []uint8{0}, earlyFirstAnchor})
	for depth := uint8(1); depth <= 2; depth++ {
		add(false, listModel{omission, depth, 2, 0, []uint8{0}, ""})
		add(true, listModel{omission, depth, 3, 3, []uint8{0}, ""})
		add(true, listModel{omission, depth, 6 - depth, 1, []uint8{0}, ""})
		add(true, listModel{omission, depth, 2, 1, []uint8{0, 0}, ""})
		add(true, listModel{omission, depth, 2, 2 - depth, []uint8{0, 1}, ""})
		add(true, listModel{omission, depth, 2, 2, []uint8{2}, ""})
		add(depth > 1, listModel{deadlock, depth, 2, 0, []uint8{0, 0}, ""})
		add(true, listModel{deadlock, depth, 2, 0, []uint8{0, 1, 1, 2}, ""})
		add(true, listModel{deadlock, depth, 2, 2, []uint8{1, 2, 2}, ""})
		add(depth > 1, listModel{unconfirmable, depth, 4, 0, []uint8{0}, ""})
		for _, mutation := range []listMutation{noFirstAnchor, neverRequired, requiredOnce, uncertifiedNamedSet, volatileConfirmation} {
			add(depth > 1, listModel{omission, depth, 2, 0, []uint8{0}, mutation})
		}
		add(depth > 1, listModel{omission, depth, 1 + depth, 0, []uint8{0}, voidReleases})
		add(true, listModel{omission, depth, 3, 0, []uint8{0}, certificateAsProof})
		add(true, listModel{omission, depth, 3, 1, []uint8{0}, anchorNotFinal})
		add(depth > 1, listModel{omission, depth, depth, 1, []uint8{0}, oldSlotAfterRestart})
		add(true, listModel{deadlock, depth, 2, 1, []uint8{0, 1, 1}, oldSlotAfterRestart})
		add(depth > 1, listModel{deadlock, depth, 2, 0, []uint8{0, 1, 1}, noAcknowledgements})
		add(true, listModel{deadlock, depth, 2, 0, []uint8{0, 1, 2}, noExpiry})
		add(depth > 1, listModel{deadlock, depth, 2, 0, []uint8{0, 1}, smallListSet})
	}
	checkCases(t, listState{}, cases)
}

type listModel struct {
	property                         string
	depth, window, emptyRestartCount uint8
	// slots holds each list's slot. A slot has one author, so equal values are conflicting proposals.
	slots    []uint8
	mutation listMutation
}

// listSet is a bit mask of lists. presentBit distinguishes an empty set from no value.
type listSet = uint8

const presentBit listSet = 0x10

var hostQuorums = [][2]int{{0, 1}, {0, 2}, {1, 2}}

type listHost struct {
	// firstAnchors holds each list's first anchor plus 1, or 0 if it is not due.
	firstAnchors [4]uint8
	// votes[age] is the smallest set signed on the number final+1-age. Producers may also collect any valid superset.
	votes [3]listSet
	// header is what the header signed at the open height resolves.
	header, acknowledged listSet
	// floor is the highest number excluded after a restart with an empty disk.
	votedNumber, floor uint8
	// confirmed is the signature history, and recorded its part in the signing record.
	confirmed, recorded listSet
}

type listState struct {
	hosts                    [hostCount]listHost
	final, emptyRestartCount uint8
	certified, resolved      listSet
	// Each path checks the promise of one list and anchor, which its first step selects. Votes end at that deadline.
	checkedList   listSet
	checkedAnchor uint8
}

// getAllowedLists returns the lists that a set in the votes on number may hold.
func (m listModel) getAllowedLists(state *listState, number uint8) (lists listSet) {
	for list, slot := range m.slots {
		if number+m.depth >= slot+4 && (number+m.depth < slot+m.window+4 || m.mutation == noExpiry) {
			lists |= 1 << list
		}
	}
	return lists & state.certified
}

// getRequiredLists returns the lists that host requires in its votes on number, unless it knows them to be resolved.
func (m listModel) getRequiredLists(state *listState, host listHost, number uint8) (lists listSet) {
	for list, first := range host.firstAnchors {
		if first != 0 && m.mutation != neverRequired && (number+m.depth == first+3 || number+m.depth > first+3 && m.mutation != requiredOnce) {
			lists |= 1 << list
		}
	}
	return lists & m.getAllowedLists(state, number)
}

func (m listModel) getFirstAnchor(host listHost, list int) uint8 {
	switch {
	case m.mutation == noFirstAnchor:
		return m.slots[list]
	case host.firstAnchors[list] != 0:
		return host.firstAnchors[list] - 1
	case m.mutation == earlyFirstAnchor:
		return max(m.slots[list]+2, host.votedNumber) - 2
	}
	return max(m.slots[list]+1, host.votedNumber) - 1
}

func (m listModel) isSlotAboveFloor(host listHost, slot uint8) bool {
	return slot+2 > host.floor || m.mutation == oldSlotAfterRestart
}

func (m listModel) canConfirm(state *listState, host listHost, list int, anchor uint8) bool {
	first := m.getFirstAnchor(host, list)
	return first < m.slots[list]+m.window && first <= anchor && (anchor <= state.final || m.mutation == anchorNotFinal)
}

// canNameSet reports whether the certificate that the header of final+1 names can hold set.
func (m listModel) canNameSet(state *listState, set listSet) bool {
	if state.final < m.depth || m.property == deadlock || m.mutation == uncertifiedNamedSet {
		return set == 0
	}
	return set&^m.getAllowedLists(state, state.final+1-m.depth) == 0 && slices.ContainsFunc(hostQuorums, func(quorum [2]int) bool {
		first, second := state.hosts[quorum[0]].votes[m.depth], state.hosts[quorum[1]].votes[m.depth]
		return first != 0 && second != 0 && (first|second)&^set == presentBit
	})
}

// listEmitter takes a successor state with a format and its small arguments.
type listEmitter func(next listState, format string, arguments ...uint8)

func (m listModel) expandState(state listState, emitState emitFunc[listState]) {
	var format string
	var arguments []uint8
	describeStep := func() string {
		values := make([]any, len(arguments))
		for index, argument := range arguments {
			values[index] = argument
		}
		return fmt.Sprintf(format, values...)
	}
	emit := func(next listState, stepFormat string, stepArguments ...uint8) {
		format, arguments = stepFormat, stepArguments
		emitState(next, describeStep)
	}
	if m.property == omission && state.checkedList == 0 {
		for list, slot := range m.slots {
			for anchor := slot; anchor <= slot+m.window; anchor++ {
				emit(listState{checkedList: 1 << list, checkedAnchor: anchor}, "check list %d with deadline %d", uint8(list), anchor+4)
			}
		}
	} else if state.resolved&state.checkedList == 0 {
		m.emitDecisions(state, emit)
		m.emitCertifications(state, emit)
		for index := range uint8(hostCount) {
			m.emitConfirmations(state, index, emit)
			m.emitVotes(state, index, emit)
			m.emitRestarts(state, index, emit)
		}
	}
}

func (m listModel) emitDecisions(state listState, emit listEmitter) {
	for _, quorum := range hostQuorums {
		header := state.hosts[quorum[0]].header
		if header == 0 || header != state.hosts[quorum[1]].header {
			continue
		}
		next := state
		next.final, next.resolved = state.final+1, state.resolved|header&^presentBit
		for index, host := range state.hosts {
			if host.header != header {
				host.votes[0] = 0
			}
			next.hosts[index].header, next.hosts[index].votes = 0, [3]listSet{}
			copy(next.hosts[index].votes[1:], host.votes[:m.depth])
		}
		emit(next, "number %d is final", next.final)
		if m.mutation == certificateAsProof && state.checkedAnchor == next.final && m.getAllowedLists(&state, next.final) != 0 {
			next.hosts[0].confirmed, next.hosts[1].confirmed = 1, 1
			emit(next, "number %d is final, and the wallet gets a second certificate that holds list 0", next.final)
		}
	}
	for index, host := range state.hosts {
		state.hosts[index].header, state.hosts[index].votes[0] = 0, 0
		if m.mutation == voidReleases && host.header&1 != 0 {
			state.hosts[index].firstAnchors[0] = 0
		}
	}
	emit(state, "the height of number %d is voided", state.final+1)
}

func (m listModel) emitCertifications(state listState, emit listEmitter) {
	for list, slot := range m.slots {
		for _, quorum := range hostQuorums {
			next, isAllowed := state, slot <= state.final && state.certified>>list&1 == 0
			next.certified |= 1 << list
			for _, index := range quorum {
				host := &next.hosts[index]
				isAllowed = isAllowed && m.isSlotAboveFloor(*host, slot)
				for other, otherSlot := range m.slots {
					if other != list && otherSlot == slot && m.mutation != noAcknowledgements {
						isAllowed = isAllowed && host.acknowledged>>other&1 == 0
						host.acknowledged |= 1 << list
					}
				}
			}
			if isAllowed {
				emit(next, "hosts %d and %d acknowledge list %d of slot %d", uint8(quorum[0]), uint8(quorum[1]), uint8(list), slot)
			}
		}
	}
}

func (m listModel) emitConfirmations(state listState, index uint8, emit listEmitter) {
	host := state.hosts[index]
	for list, slot := range m.slots {
		next, bit, first := state, listSet(1)<<list, m.getFirstAnchor(host, list)
		switch {
		case state.certified&bit == 0 || !m.isSlotAboveFloor(host, slot):
		case host.firstAnchors[list] == 0:
			// Unchecked lists only restrict votes. At depth 2 they never become due, which keeps the search within maxStateCount.
			if first < slot+m.window && (m.depth == 1 || state.checkedList&^bit == 0) {
				next.hosts[index].firstAnchors[list] = first + 1
				emit(next, "list %d is due at host %d from anchor %d", uint8(list), index, first)
			}
		case state.checkedList == bit && m.canConfirm(&state, host, list, state.checkedAnchor):
			next.hosts[index].confirmed, next.hosts[index].recorded = bit, bit
			emit(next, "host %d confirms list %d for anchor %d", index, uint8(list), state.checkedAnchor)
		}
	}
}

func (m listModel) emitVotes(state listState, index uint8, emit listEmitter) {
	host, lastNumber := state.hosts[index], slices.Max(m.slots)+m.window+4
	for age := uint8(0); age <= min(m.depth, state.final); age++ {
		number := state.final + 1 - age
		if number < host.votedNumber || number <= host.floor || number > lastNumber || state.checkedList != 0 && number > state.checkedAnchor+4 {
			continue
		}
		for named := range listSet(1) << len(m.slots) {
			if age > 0 && named != 0 || age == 0 && (host.header != 0 && host.header != named|presentBit || !m.canNameSet(&state, named)) {
				continue
			}
			next, set := state, m.getRequiredLists(&state, host, number)&^(state.resolved|named)
			voter := &next.hosts[index]
			voter.votedNumber = number
			if m.property != deadlock { // That property does not depend on earlier sets.
				voter.votes[age] = (set | presentBit) & cmp.Or(host.votes[age], 0xff)
			}
			if age == 0 {
				voter.header = named | presentBit
			}
			emit(next, "host %d votes for number %d, which resolves %b, with %b", index, number, named, set)
		}
	}
}

func (m listModel) emitRestarts(state listState, index uint8, emit listEmitter) {
	next, host := state, state.hosts[index]
	for list := range m.slots {
		if host.recorded>>list&1 == 0 || m.mutation == volatileConfirmation {
			next.hosts[index].firstAnchors[list] = 0
		}
	}
	emit(next, "host %d restarts with its record", index)
	if state.emptyRestartCount < m.emptyRestartCount {
		floor := state.final + 3 // n + 2, for the lowest n at which recovery can end
		if m.mutation == lowFloor {
			floor--
		}
		state.emptyRestartCount++
		state.hosts[index] = listHost{votes: host.votes, header: host.header, confirmed: host.confirmed, floor: floor}
		emit(state, "host %d restarts with an empty disk and floor %d", index, floor)
	}
}

func (listModel) canonicalizeState(state listState) listState {
	computeKey := func(h listHost) (key uint64) {
		for _, field := range [...]uint8{h.confirmed, h.recorded, h.header, h.acknowledged, h.votedNumber, h.floor,
			h.votes[0], h.votes[1], h.votes[2], h.firstAnchors[0], h.firstAnchors[1], h.firstAnchors[2], h.firstAnchors[3]} {
			key = key<<5 | uint64(field)
		}
		return key
	}
	slices.SortFunc(state.hosts[:], func(a, b listHost) int { return cmp.Compare(computeKey(a), computeKey(b)) })
	return state
}

func (m listModel) listViolations(state listState) []string {
	if m.isViolated(&state) {
		return []string{m.property}
	}
	return nil
}

func (m listModel) isViolated(state *listState) bool {
	switch m.property {
	case omission:
		first, second, third := state.hosts[0].confirmed, state.hosts[1].confirmed, state.hosts[2].confirmed
		return (first&second|first&third|second&third)&^state.resolved != 0 && state.final >= state.checkedAnchor+4
	case deadlock:
		// The dishonest host is silent, so one set must satisfy all honest hosts, even if they missed every resolution.
		required, capacity := listSet(0), int(m.window)
		for _, host := range state.hosts {
			required |= m.getRequiredLists(state, host, state.final+1)
		}
		if m.mutation == smallListSet {
			capacity--
		}
		return bits.OnesCount8(required) > capacity
	}
	// Until some host passes the last cutoff, the honest hosts alone must be able to confirm one of the lists.
	for list := range m.slots {
		for anchor := range state.final + 1 {
			if !slices.ContainsFunc(state.hosts[:], func(host listHost) bool { return !m.canConfirm(state, host, list, anchor) }) {
				return false
			}
		}
	}
	isClosed := slices.ContainsFunc(state.hosts[:], func(host listHost) bool { return host.votedNumber > slices.Max(m.slots)+m.window })
	return !isClosed && bits.OnesCount8(state.certified) == len(m.slots)
}
