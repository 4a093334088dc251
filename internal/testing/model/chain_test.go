package model

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

const (
	hostCount = 3
	maxHeight = 4

	doubleSignature = "double signature"
	fork            = "fork"
	invalidParent   = "final block with an invalid parent"
	secondOutcome   = "two outcomes at one height"
)

func TestSigningVoidAndRestartRules(t *testing.T) {
	checkCases(t, chainState{}, []testCase[*chainModel]{
		{name: "3 heights", model: newChainModel(chainRules{heightCount: 3})},
		{name: "2 heights, 3 empty disks", model: newChainModel(chainRules{heightCount: 2, emptyRestartCount: 3})},
		{name: "4 heights", isDeep: true, model: newChainModel(chainRules{heightCount: 4})},
		{name: "3 heights, 3 empty disks", isDeep: true, model: newChainModel(chainRules{heightCount: 3, emptyRestartCount: 3})},
		// This is the limit that docs/guarantees.md states, not a mutation.
		{"old disk", doubleSignature, false, newChainModel(chainRules{heightCount: 3, oldRestartCount: 1})},

		{"no signing record", doubleSignature, false, newChainModel(chainRules{heightCount: 3, ignoresRecord: true})},
		{"no succession rule", fork, false, newChainModel(chainRules{heightCount: 3, ignoresSuccession: true})},
		{"half quorum", fork, false, newChainModel(chainRules{heightCount: 3, hasHalfQuorum: true})},
		{"void vote outside the record", fork, false, newChainModel(chainRules{heightCount: 3, isVoidUnrecorded: true})},
		{"void vote on any parent", fork, false, newChainModel(chainRules{heightCount: 3, voidsOnAnyParent: true})},
		{"vote before the parent's certificate", invalidParent, false, newChainModel(chainRules{heightCount: 3, acceptsUncertifiedParent: true})},
		{"floor without increment", doubleSignature, false, newChainModel(chainRules{heightCount: 3, emptyRestartCount: 1, hasLowFloor: true})},
		{"void votes unreported", doubleSignature, false, newChainModel(chainRules{heightCount: 3, emptyRestartCount: 1, isVoidUnreported: true})},
		{"recovering responder counts", doubleSignature, false, newChainModel(chainRules{heightCount: 3, emptyRestartCount: 2, countsRecoveringHosts: true})},
	})
}

// chainRules holds the bounds of the search, followed by the mutations.
type chainRules struct {
	heightCount                        int
	emptyRestartCount, oldRestartCount uint8

	ignoresRecord, ignoresSuccession, hasHalfQuorum      bool
	isVoidUnrecorded, voidsOnAnyParent                   bool
	acceptsUncertifiedParent                             bool
	hasLowFloor, isVoidUnreported, countsRecoveringHosts bool
}

// blockID is an index of chainModel.blocks. 0 is the genesis, and in a signature history it means no signature.
type blockID = uint16

type block struct {
	height, number int
	parent         blockID
	children       []blockID
	isValid        bool
	name           string
}

type chainHost struct {
	// votes and voids are the signature history by height, including forgotten signatures.
	votes, voids [maxHeight + 1]blockID
	// voteMask and voidMask are the heights whose signature is in the signing record.
	voteMask, voidMask uint8
	// floor is the highest height excluded after a restart with an empty disk.
	floor        uint8
	isRolledBack bool
}

type chainState struct {
	hosts                              [hostCount]chainHost
	emptyRestartCount, oldRestartCount uint8
	isDoubleSigned                     bool
}

type chainModel struct {
	chainRules
	blocks []block
}

// newChainModel gives each valid block, at each later height, the valid children A and B and the invalid child X.
func newChainModel(rules chainRules) *chainModel {
	blocks := []block{{isValid: true, name: "G"}}
	for height := 1; height <= rules.heightCount; height++ {
		for id, parent := range slices.Clone(blocks) {
			if !parent.isValid && !rules.acceptsUncertifiedParent {
				continue
			}
			for _, variant := range "ABX" {
				blocks[id].children = append(blocks[id].children, blockID(len(blocks)))
				blocks = append(blocks, block{
					height: height, number: parent.number + 1, parent: blockID(id), isValid: variant != 'X',
					name: fmt.Sprintf("%s.%c%d", parent.name, variant, height),
				})
			}
		}
	}
	return &chainModel{rules, blocks}
}

func getHighestHeight(mask uint8) int { return max(bits.Len8(mask)-1, 0) }

// listCertified returns the blocks that can have a certificate, and those that can have a void certificate.
func (m *chainModel) listCertified(state *chainState) (final, voided []blockID) {
	quorum := 2
	if m.hasHalfQuorum {
		quorum = 1
	}
	final = []blockID{0}
	for height := 1; height <= m.heightCount; height++ {
		for first := range state.hosts {
			voteID, voidID, voteCount, voidCount := state.hosts[first].votes[height], state.hosts[first].voids[height], 0, 0
			for _, host := range state.hosts[first:] {
				if host.votes[height] == voteID {
					voteCount++
				}
				if host.voids[height] == voidID {
					voidCount++
				}
			}
			if voteID != 0 && voteCount == quorum && m.blocks[voteID].isValid {
				final = append(final, voteID)
			}
			if voidID != 0 && voidCount == quorum {
				voided = append(voided, voidID)
			}
		}
	}
	return final, voided
}

func (m *chainModel) expandState(state chainState, emit emitFunc[chainState]) {
	parents, voided := m.listCertified(&state)
	for index := 0; m.acceptsUncertifiedParent && index < hostCount; index++ {
		parents = append(parents, state.hosts[index].votes[getHighestHeight(state.hosts[index].voteMask)])
	}
	for _, parent := range parents {
		for _, id := range m.blocks[parent].children {
			height := m.blocks[id].height
			isSuccessor := m.ignoresSuccession || height == m.blocks[parent].height+1 || slices.ContainsFunc(voided, func(void blockID) bool {
				return m.blocks[void].height == height-1 && m.blocks[void].parent == parent
			})
			for index := range state.hosts {
				m.emitSignatures(&state, index, id, isSuccessor, emit)
			}
		}
	}
	for index := range state.hosts {
		if state.emptyRestartCount < m.emptyRestartCount {
			m.emitEmptyRestart(state, index, emit)
		}
		if state.oldRestartCount < m.oldRestartCount {
			m.emitOldRestarts(&state, index, emit)
		}
	}
}

// isAllowedByRecord implements the signing rule: a height above the record's, or its latest header again.
func (m *chainModel) isAllowedByRecord(host *chainHost, id blockID) bool {
	height, voidMask := m.blocks[id].height, host.voidMask
	if m.isVoidUnrecorded {
		voidMask = 0
	}
	recordedHeight := getHighestHeight(host.voteMask | voidMask)
	isRecorded := host.voteMask>>height&1 == 1 && host.votes[height] == id || voidMask>>height&1 == 1 && host.voids[height] == id
	return height > int(host.floor) && (m.ignoresRecord || height > recordedHeight || height == recordedHeight && isRecorded)
}

func (m *chainModel) emitSignatures(state *chainState, index int, id blockID, isSuccessor bool, emit emitFunc[chainState]) {
	host, height := &state.hosts[index], m.blocks[id].height
	isAllowed := m.isAllowedByRecord(host, id)
	isConflict := func(signed blockID) bool { return signed != 0 && signed != id }
	// After a rollback, one honest responder must report no conflicting block.
	isContradicted := host.isRolledBack && isConflict(state.hosts[(index+1)%hostCount].votes[height]) &&
		isConflict(state.hosts[(index+2)%hostCount].votes[height])
	if isSuccessor && isAllowed && !isContradicted {
		next := *state
		next.isDoubleSigned = next.isDoubleSigned || isConflict(host.votes[height])
		next.hosts[index].votes[height] = id
		next.hosts[index].voteMask |= 1 << height
		emit(next, func() string { return fmt.Sprintf("host %d votes for %s", index, m.blocks[id].name) })
	}
	if !m.blocks[id].isValid && (isSuccessor || m.voidsOnAnyParent) && (isAllowed || m.isVoidUnrecorded) && !isConflict(host.voids[height]) {
		next := *state
		next.hosts[index].voids[height] = id
		next.hosts[index].voidMask |= 1 << height
		emit(next, func() string { return fmt.Sprintf("host %d voids %s", index, m.blocks[id].name) })
	}
}

// emitEmptyRestart needs answers from both other honest hosts, since the restarted host does not count itself.
func (m *chainModel) emitEmptyRestart(state chainState, index int, emit emitFunc[chainState]) {
	floor := 0
	for peerIndex, peer := range state.hosts {
		if peerIndex == index {
			continue
		}
		mask := peer.voteMask
		if !m.isVoidUnreported {
			mask |= peer.voidMask
		}
		if isRecovering := peer.floor > 0 && mask == 0; isRecovering && !m.countsRecoveringHosts {
			return
		}
		floor = max(floor, getHighestHeight(mask)+1, int(peer.floor))
	}
	if m.hasLowFloor {
		floor--
	}
	state.emptyRestartCount++
	state.hosts[index] = chainHost{votes: state.hosts[index].votes, voids: state.hosts[index].voids, floor: uint8(floor)}
	emit(state, func() string { return fmt.Sprintf("host %d restarts with an empty disk and floor %d", index, floor) })
}

func (m *chainModel) emitOldRestarts(state *chainState, index int, emit emitFunc[chainState]) {
	for height := range getHighestHeight(state.hosts[index].voteMask | state.hosts[index].voidMask) {
		next := *state
		next.oldRestartCount++
		next.hosts[index].voteMask &= 2<<height - 1
		next.hosts[index].voidMask &= 2<<height - 1
		next.hosts[index].isRolledBack = true
		emit(next, func() string { return fmt.Sprintf("host %d restarts with its disk of height %d", index, height) })
	}
}

func (m *chainModel) canonicalizeState(state chainState) chainState {
	slices.SortFunc(state.hosts[:], func(a, b chainHost) int {
		return cmp.Or(slices.Compare(a.votes[:], b.votes[:]), slices.Compare(a.voids[:], b.voids[:]),
			cmp.Compare(a.floor, b.floor), cmp.Compare(a.voteMask, b.voteMask), cmp.Compare(a.voidMask, b.voidMask))
	})
	return state
}

func (m *chainModel) listViolations(state chainState) (violations []string) {
	if state.isDoubleSigned {
		violations = append(violations, doubleSignature)
	}
	var finalByNumber [maxHeight + 1]blockID
	var outcomeCounts [maxHeight + 1]int
	final, voided := m.listCertified(&state)
	for _, id := range append(voided, final...) {
		if outcomeCounts[m.blocks[id].height]++; outcomeCounts[m.blocks[id].height] == 2 {
			violations = append(violations, secondOutcome)
		}
	}
	for _, id := range final {
		if !m.blocks[m.blocks[id].parent].isValid {
			violations = append(violations, invalidParent)
		}
		number := m.blocks[id].number
		if other := finalByNumber[number]; other != 0 && other != id {
			return append(violations, fork)
		}
		finalByNumber[number] = id
	}
	return violations
}
