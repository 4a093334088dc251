package model

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

// The model has one anchor, number 0, whose author proposes two lists.
const (
	// cutoffNumber is the number whose vote ends a host's acknowledgements and confirmations.
	cutoffNumber   = 2
	deadlineNumber = 4

	omission = "listed transfer omitted"
	deadlock = "deadlock"
)

func TestInclusionListRules(t *testing.T) {
	checkCases(t, listState{}, []testCase[listModel]{
		{name: "1 empty disk", model: listModel{emptyRestartCount: 1}},
		{name: "3 empty disks", isDeep: true, model: listModel{emptyRestartCount: 3}},
		{name: "set of one list", model: listModel{hasUnitCapacity: true}},
		{name: "depth 2", model: listModel{isPipelined: true}},
		{name: "depth 2, 3 empty disks", isDeep: true, model: listModel{isPipelined: true, emptyRestartCount: 3}},
		{name: "depth 2, set of one list", model: listModel{isPipelined: true, hasUnitCapacity: true}},

		{"depth 2, late cutoff", omission, false, listModel{isPipelined: true, cutoffDelay: 1}},
		{"depth 2, unverified named set", omission, false, listModel{isPipelined: true, acceptsAnyParentSet: true}},
		{"no cutoff", omission, false, listModel{ignoresCutoff: true}},
		{"no deadline rule", omission, false, listModel{ignoresDeadline: true}},
		{"unverified parent set", omission, false, listModel{acceptsAnyParentSet: true}},
		{"floor too low", omission, false, listModel{emptyRestartCount: 1, hasLowFloor: true}},
		{"uncertified confirmation", deadlock, false, listModel{hasUnitCapacity: true, confirmsUncertified: true}},
	})
}

// listModel holds the bounds of the search, followed by the mutations.
type listModel struct {
	emptyRestartCount uint8
	isPipelined       bool
	// hasUnitCapacity limits a list set to one list, as a list_author_count of 1 does, and checks for deadlock.
	// Safety is checked without the limit, so it does not depend on it.
	hasUnitCapacity bool

	ignoresCutoff, ignoresDeadline, acceptsAnyParentSet, hasLowFloor, confirmsUncertified bool
	cutoffDelay                                                                           uint8
}

// getNamedNumber returns the number whose certificate carries the list set that number resolves.
func (m listModel) getNamedNumber(number uint8) uint8 {
	if m.isPipelined && number > 1 {
		return number - 2
	}
	return number - 1
}

// listSet is a bit mask of the author's two lists.
type listSet = uint8

const listSetCount listSet = 4

type listHost struct {
	// votes holds, for each number, a bitmap of the list sets signed.
	votes [deadlineNumber + 1]uint8
	// acknowledged and confirmed are the signature history, including forgotten signatures.
	acknowledged, confirmed listSet
	// recordedAcknowledged, required and highestNumber are the signing record.
	recordedAcknowledged, required listSet
	highestNumber                  uint8
	// floor is the highest number excluded after a restart with an empty disk.
	floor uint8
}

type listState struct {
	hosts [hostCount]listHost
	// resolved holds the list set that each sealed number executes.
	resolved                        [deadlineNumber + 1]listSet
	sealedNumber, emptyRestartCount uint8
}

// getQuorumMask returns the bits that are set in the masks of a quorum.
func (s *listState) getQuorumMask(getMask func(listHost) uint8) uint8 {
	first, second, third := getMask(s.hosts[0]), getMask(s.hosts[1]), getMask(s.hosts[2])
	return first&second | first&third | second&third
}

func (s *listState) getCertifiedLists() listSet {
	return s.getQuorumMask(func(host listHost) uint8 { return host.acknowledged })
}

// getCertifiedSets returns a bitmap of the list sets with which number can have a certificate.
func (s *listState) getCertifiedSets(number uint8) uint8 {
	if number == 0 {
		return 1
	}
	return s.getQuorumMask(func(host listHost) uint8 { return host.votes[number] })
}

func (s *listState) getResolvedLists(lastNumber uint8) (lists listSet) {
	for _, set := range s.resolved[:lastNumber+1] {
		lists |= set
	}
	return lists
}

func (m listModel) isSetAllowed(state *listState, host listHost, number uint8, set listSet) bool {
	setNumber := m.getNamedNumber(deadlineNumber)
	if number != setNumber {
		return set == 0
	}
	if set&^state.getCertifiedLists() != 0 || m.hasUnitCapacity && bits.OnesCount8(set) > 1 {
		return false
	}
	return m.ignoresDeadline || host.required&^(set|state.getResolvedLists(setNumber)) == 0
}

func (m listModel) expandState(state listState, emit emitFunc[listState]) {
	if parentSets := state.getCertifiedSets(m.getNamedNumber(state.sealedNumber + 1)); state.sealedNumber < deadlineNumber && parentSets != 0 {
		for set := range listSetCount {
			if parentSets>>set&1 == 1 || m.acceptsAnyParentSet && set == 0 {
				next, number := state, state.sealedNumber+1
				next.sealedNumber, next.resolved[number] = number, set
				emit(next, func() string { return fmt.Sprintf("producers seal number %d, which resolves %02b", number, set) })
			}
		}
	}
	for index := range state.hosts {
		m.emitListSignatures(&state, index, emit)
		m.emitVotes(&state, index, emit)
		if state.emptyRestartCount < m.emptyRestartCount {
			m.emitEmptyRestart(state, index, emit)
		}
	}
}

func (m listModel) emitListSignatures(state *listState, index int, emit emitFunc[listState]) {
	host := state.hosts[index]
	if max(host.highestNumber, host.floor) >= cutoffNumber+m.cutoffDelay && !m.ignoresCutoff {
		return
	}
	for _, list := range [...]listSet{0b01, 0b10} {
		if host.recordedAcknowledged == 0 {
			next := *state
			next.hosts[index].acknowledged |= list
			next.hosts[index].recordedAcknowledged = list
			emit(next, func() string { return fmt.Sprintf("host %d acknowledges %02b", index, list) })
		}
		if state.getCertifiedLists()&list != 0 || m.confirmsUncertified {
			next := *state
			next.hosts[index].confirmed |= list
			next.hosts[index].required |= list
			emit(next, func() string { return fmt.Sprintf("host %d confirms %02b", index, list) })
		}
	}
}

func (m listModel) emitVotes(state *listState, index int, emit emitFunc[listState]) {
	host := state.hosts[index]
	for number := max(host.highestNumber, host.floor+1); number <= state.sealedNumber && state.getCertifiedSets(number-1) != 0; number++ {
		for set := range listSetCount {
			if m.isSetAllowed(state, host, number, set) {
				next, votedNumber := *state, number
				next.hosts[index].votes[number] |= 1 << set
				next.hosts[index].highestNumber = number
				emit(next, func() string { return fmt.Sprintf("host %d votes for number %d with %02b", index, votedNumber, set) })
			}
		}
	}
}

func (m listModel) emitEmptyRestart(state listState, index int, emit emitFunc[listState]) {
	var floor uint8
	for peerIndex, peer := range state.hosts {
		if peerIndex == index {
			continue
		}
		if isRecovering := peer.floor > 0 && peer.highestNumber == 0; isRecovering {
			return
		}
		// The peer's number may be final, and a forgotten list of that anchor binds a vote up to 3 numbers later.
		floor = max(floor, peer.highestNumber+deadlineNumber-1)
	}
	if m.hasLowFloor {
		floor--
	}
	host := state.hosts[index]
	state.emptyRestartCount++
	state.hosts[index] = listHost{votes: host.votes, acknowledged: host.acknowledged, confirmed: host.confirmed, floor: floor}
	emit(state, func() string { return fmt.Sprintf("host %d restarts with an empty disk and floor %d", index, floor) })
}

func (listModel) canonicalizeState(state listState) listState {
	computeKey := func(h listHost) (key uint64) {
		for _, field := range [...]uint8{h.votes[1], h.votes[2], h.votes[3], h.votes[4], h.acknowledged, h.confirmed, h.recordedAcknowledged, h.required, h.highestNumber, h.floor} {
			key = key<<4 | uint64(field)
		}
		return key
	}
	slices.SortFunc(state.hosts[:], func(a, b listHost) int { return cmp.Compare(computeKey(a), computeKey(b)) })
	return state
}

func (m listModel) listViolations(state listState) (violations []string) {
	if setNumber := m.getNamedNumber(deadlineNumber); m.hasUnitCapacity && state.sealedNumber >= setNumber && state.getCertifiedSets(setNumber) == 0 && !m.hasCommonSet(&state) {
		violations = append(violations, deadlock)
	}
	listed := state.getQuorumMask(func(host listHost) uint8 { return host.confirmed })
	if listed&^state.getResolvedLists(deadlineNumber) != 0 && state.getCertifiedSets(deadlineNumber) != 0 {
		violations = append(violations, omission)
	}
	return violations
}

// hasCommonSet reports whether all honest hosts accept one set, which finality needs if the dishonest host is silent.
func (m listModel) hasCommonSet(state *listState) bool {
	for set := range listSetCount {
		if !slices.ContainsFunc(state.hosts[:], func(host listHost) bool { return !m.isSetAllowed(state, host, m.getNamedNumber(deadlineNumber), set) }) {
			return true
		}
	}
	return false
}
