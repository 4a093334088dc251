package model

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

// The boundary model covers votes, void votes and recovery across epoch boundaries.
//
// Each pool has 3 honest hosts and 1 dishonest host that signs everything, so a pool quorum is 2 honest signatures.
// No committee is captured: a header with an invalid bucket can collect a pool quorum, but never a certificate.
// One signature on an invalid header stands for both a vote and a void vote.
// Producers seal children of blocks that are not final, which covers every pipeline depth.
const (
	epochHostCount = 6
	honestQuorum   = 2

	finalAndVoid    = "height is both final and void"
	invalidAncestor = "final block whose parent is not final"
	voidAtBoundary  = "first height of an epoch is void and the next is final"
	recoveredVote   = "host without a record votes again in a later epoch"
)

// hostSet is a bit mask of honest hosts.
type hostSet = uint8

// poolSchedule holds the pool of each epoch for the two valid updates that the previous epoch can finalize.
type poolSchedule [][2]hostSet

var (
	// overlappingPools replaces one or two of three honest hosts at a boundary. Host 2 stays.
	overlappingPools = poolSchedule{{0b000111, 0b000111}, {0b001110, 0b011100}, {0b011100, 0b110100}, {0b110100, 0b100101}, {0b100101, 0b000111}}
	// disjointPools can replace the whole pool at a boundary.
	disjointPools = poolSchedule{{0b000111, 0b000111}, {0b111000, 0b000111}, {0b000111, 0b111000}, {0b111000, 0b000111}, {0b000111, 0b111000}}
)

type boundaryMutation int

const (
	noBoundaryMutation    boundaryMutation = iota
	previousPoolCounts                     // the previous pool may still certify the first block of an epoch
	voidPoolFromHeader                     // void votes use the epoch that the header names
	sealedParentSuffices                   // a new pool starts on a sealed parent, without its certificate
	recordResetAtBoundary                  // a host starts each epoch with an empty signing record
	earlierPoolAnswers                     // answers of an earlier pool end a recovery
	laterPoolAnswers                       // answers of the next pool end a recovery before its epoch
)

// Block variants. A and B are valid. In an announcing block they select different next pools.
const (
	variantInvalidBucket = 'X'
	variantFalseEpoch    = 'Y' // names the next epoch and its pool
)

type epochBlock struct {
	name               string
	height, number     int
	parent             uint16
	variant            rune
	epoch              int
	pool, previousPool hostSet
	nextPool           hostSet
	// update and nextUpdate are the blocks that fixed this epoch and the next. They stand for epoch_hash and next_epoch_hash.
	update, nextUpdate uint16
}

func (b *epochBlock) isValid() bool { return b.variant == 'A' || b.variant == 'B' }

type boundaryHost struct {
	// signed is the signature history by height, including forgotten signatures.
	signed [maxHeight + 1]uint16
	// recordedHeight is the highest height in the signing record, or the floor after a recovery.
	recordedHeight uint8
	// isRecovering disables signing until a block of answerEpoch above answerHeight is final.
	isRecovering              bool
	answerEpoch, answerHeight uint8
}

type boundaryState struct {
	hosts        [epochHostCount]boundaryHost
	restartCount uint8
	// recoveredEpoch is 1 plus the epoch of the last vote that restartedHost forgot, or 0.
	restartedHost, recoveredEpoch uint8
	isDoubleSigned                bool
}

type boundaryModel struct {
	pools                                  poolSchedule
	epochLength, heightCount, restartCount int
	variants                               string
	mutation                               boundaryMutation
	// property limits the search to one violation. It is empty to check all safety properties.
	property string

	blocks   []epochBlock
	children [][]uint16
}

// getEpoch returns the epoch of a number of at least 1.
func (m *boundaryModel) getEpoch(number int) int { return (number - 1) / m.epochLength }

// buildBlocks enumerates every header that producers can seal. The first block of an epoch stands for the
// block that announces the next one, and every epoch has epochLength numbers.
func (m *boundaryModel) buildBlocks() {
	m.blocks, m.children = []epochBlock{{name: "G", variant: 'A', epoch: -1, nextPool: m.pools[0][0]}}, [][]uint16{nil}
	for height := 1; height <= m.heightCount; height++ {
		for parentID, parent := range m.blocks {
			if !parent.isValid() && (m.mutation != sealedParentSuffices || parent.variant != variantInvalidBucket) {
				continue
			}
			for _, variant := range m.variants {
				child, id := parent, uint16(len(m.blocks))
				child.name, child.variant = fmt.Sprintf("%s.%c%d", parent.name, variant, height), variant
				child.height, child.number, child.parent = height, parent.number+1, uint16(parentID)
				if child.epoch = m.getEpoch(child.number); child.epoch != parent.epoch {
					child.previousPool, child.pool, child.nextPool = parent.pool, parent.nextPool, m.pools[child.epoch+1][0]
					child.update, child.nextUpdate = parent.nextUpdate, id
					if variant == 'B' {
						child.nextPool = m.pools[child.epoch+1][1]
					}
				} else {
					child.previousPool = 0
				}
				if variant == variantFalseEpoch && child.epoch == parent.epoch && m.mutation == voidPoolFromHeader {
					child.pool = parent.nextPool
				}
				m.blocks, m.children = append(m.blocks, child), append(m.children, nil)
				m.children[parentID] = append(m.children[parentID], id)
			}
		}
	}
}

func (m *boundaryModel) getSigners(state *boundaryState, id uint16) (signers hostSet) {
	for index := range state.hosts {
		if state.hosts[index].signed[m.blocks[id].height] == id {
			signers |= 1 << index
		}
	}
	return signers
}

func (m *boundaryModel) hasQuorum(candidate *epochBlock, signers hostSet) bool {
	if m.mutation == previousPoolCounts && bits.OnesCount8(signers&candidate.previousPool) >= honestQuorum {
		return true
	}
	return bits.OnesCount8(signers&candidate.pool) >= honestQuorum
}

// listDecisions returns the final blocks, starting with the genesis, and the voided headers.
func (m *boundaryModel) listDecisions(state *boundaryState) (final, voided []uint16) {
	final = []uint16{0}
	for height := 1; height <= m.heightCount; height++ {
		for index := range state.hosts {
			id := state.hosts[index].signed[height]
			if id == 0 {
				continue
			}
			signers := m.getSigners(state, id)
			switch {
			case bits.TrailingZeros8(signers) != index || !m.hasQuorum(&m.blocks[id], signers):
			case m.blocks[id].isValid():
				final = append(final, id)
			default:
				voided = append(voided, id)
			}
		}
	}
	return final, voided
}

// listOpenHeaders returns the headers whose parent is final and whose previous height is decided.
func (m *boundaryModel) listOpenHeaders(final, voided []uint16) (open []uint16) {
	for _, parent := range final {
		for _, id := range m.children[parent] {
			isSuccessor := m.blocks[id].height == m.blocks[parent].height+1
			for _, voidedID := range voided {
				isSuccessor = isSuccessor || m.blocks[voidedID].parent == parent && m.blocks[voidedID].height == m.blocks[id].height-1
			}
			if isSuccessor {
				open = append(open, id)
			}
		}
	}
	if m.mutation == sealedParentSuffices {
		for _, parent := range open {
			for _, id := range m.children[parent] {
				if m.blocks[id].epoch != m.blocks[parent].epoch && m.blocks[id].height == m.blocks[parent].height+1 {
					open = append(open, id)
				}
			}
		}
	}
	return open
}

func (m *boundaryModel) expandState(state boundaryState, emit emitFunc[boundaryState]) {
	final, voided := m.listDecisions(&state)
	open := m.listOpenHeaders(final, voided)
	for index, host := range state.hosts {
		if host.isRecovering {
			m.emitRecoveries(state, index, final, emit)
			continue
		}
		for _, id := range open {
			candidate, eligible := &m.blocks[id], m.blocks[id].pool
			if m.mutation == previousPoolCounts {
				eligible |= candidate.previousPool
			}
			if eligible>>index&1 == 0 || candidate.height <= int(host.recordedHeight) {
				continue
			}
			next := state
			next.isDoubleSigned = host.signed[candidate.height] != 0 && host.signed[candidate.height] != id
			next.hosts[index].signed[candidate.height], next.hosts[index].recordedHeight = id, uint8(candidate.height)
			emit(next, func() string { return fmt.Sprintf("h%d signs %s", index, candidate.name) })
		}
		if head := &m.blocks[final[len(final)-1]]; m.mutation == recordResetAtBoundary && head.number > 0 && head.number%m.epochLength == 0 {
			next := state
			next.hosts[index].recordedHeight = 0
			emit(next, func() string { return fmt.Sprintf("h%d starts epoch %d with an empty record", index, head.epoch+1) })
		}
		if int(state.restartCount) < m.restartCount && host.recordedHeight > 0 {
			m.emitRestarts(state, index, final, emit)
		}
	}
}

// emitRestarts deletes the record of host index, which then queries the pool of any epoch that the final blocks fix.
// Answers arrive at once, because later ones only report higher heights. The dishonest host answers 0.
func (m *boundaryModel) emitRestarts(state boundaryState, index int, final []uint16, emit emitFunc[boundaryState]) {
	for _, id := range final {
		epoch, pool := m.blocks[id].epoch+1, m.blocks[id].nextPool
		for responders := range hostSet(1) << epochHostCount {
			if responders&^pool != 0 || responders>>index&1 == 1 || bits.OnesCount8(responders) != honestQuorum {
				continue
			}
			answerHeight, isEligible := uint8(0), true
			for peer, responder := range state.hosts {
				if responders>>peer&1 == 1 {
					answerHeight, isEligible = max(answerHeight, responder.recordedHeight), isEligible && !responder.isRecovering
				}
			}
			if !isEligible {
				continue
			}
			next, host := state, &state.hosts[index]
			next.restartCount++
			next.hosts[index] = boundaryHost{signed: host.signed, isRecovering: true, answerEpoch: uint8(epoch), answerHeight: answerHeight}
			if forgotten := host.signed[host.recordedHeight]; m.property == recoveredVote && forgotten != 0 {
				next.restartedHost, next.recoveredEpoch = uint8(index), uint8(m.blocks[forgotten].epoch+1)
			}
			emit(next, func() string {
				return fmt.Sprintf("h%d loses its record, and the pool of epoch %d answers H=%d", index, epoch, answerHeight)
			})
		}
	}
}

// emitRecoveries ends a recovery at a final block above the answered height. The host then signs any higher height,
// which is weaker than the floor of n + 2 that the inclusion model checks.
func (m *boundaryModel) emitRecoveries(state boundaryState, index int, final []uint16, emit emitFunc[boundaryState]) {
	host := state.hosts[index]
	for _, id := range final {
		candidate, epoch := &m.blocks[id], int(host.answerEpoch)
		isEpochAllowed := candidate.epoch == epoch ||
			candidate.epoch > epoch && m.mutation == earlierPoolAnswers || candidate.epoch < epoch && m.mutation == laterPoolAnswers
		if isEpochAllowed && candidate.height > int(host.answerHeight) {
			next := state
			next.hosts[index] = boundaryHost{signed: host.signed, recordedHeight: uint8(candidate.height)}
			emit(next, func() string { return fmt.Sprintf("h%d recovers at %s", index, candidate.name) })
		}
	}
}

func (*boundaryModel) canonicalizeState(state boundaryState) boundaryState { return state }

func (m *boundaryModel) listViolations(state boundaryState) []string {
	violations := map[string]bool{doubleSignature: state.isDoubleSigned}
	final, voided := m.listDecisions(&state)
	for _, id := range final[1:] {
		current, hasFinalParent := &m.blocks[id], false
		for _, otherID := range final {
			hasFinalParent = hasFinalParent || otherID == current.parent
			if otherID != id && m.blocks[otherID].number == current.number {
				violations[fork] = true
			}
		}
		if !hasFinalParent {
			violations[invalidAncestor] = true
		}
		for _, voidedID := range voided {
			if m.blocks[voidedID].height == current.height {
				violations[finalAndVoid] = true
			} else if m.blocks[voidedID].parent == current.parent && current.previousPool != 0 {
				violations[voidAtBoundary] = true
			}
		}
		if state.recoveredEpoch > 0 && current.epoch >= int(state.recoveredEpoch) && m.getSigners(&state, id)>>state.restartedHost&1 == 1 {
			violations[recoveredVote] = true
		}
	}
	return selectViolations(violations, m.property, doubleSignature, fork, finalAndVoid, invalidAncestor)
}

// selectViolations returns the violated ones of properties, or of only property if that is not empty.
func selectViolations(violations map[string]bool, property string, properties ...string) []string {
	if property != "" {
		properties = []string{property}
	}
	return slices.DeleteFunc(properties, func(name string) bool { return !violations[name] })
}

func TestEpochBoundaryRules(t *testing.T) {
	var cases []testCase[*boundaryModel]
	addCase := func(name string, isDeep bool, model boundaryModel) {
		model.buildBlocks()
		name = fmt.Sprintf("%s, epochs of %d, %d heights of %s, %d lost records", name, model.epochLength, model.heightCount, model.variants, model.restartCount)
		cases = append(cases, testCase[*boundaryModel]{name, model.property, isDeep, &model})
	}
	for index, pools := range []poolSchedule{overlappingPools, disjointPools} {
		name := [...]string{"overlapping pools", "disjoint pools"}[index]
		addCase(name, false, boundaryModel{pools: pools, epochLength: 1, heightCount: 3, variants: "ABX"})
		addCase(name, false, boundaryModel{pools: pools, epochLength: 1, heightCount: 3, variants: "A", restartCount: 1})
		for epochLength := 1; epochLength <= 2; epochLength++ {
			addCase(name, true, boundaryModel{pools: pools, epochLength: epochLength, heightCount: 3, variants: "ABXY"})
			addCase(name, true, boundaryModel{pools: pools, epochLength: epochLength, heightCount: 3, variants: "ABX", restartCount: 1})
			addCase(name, true, boundaryModel{pools: pools, epochLength: epochLength, heightCount: 3, variants: "AX", restartCount: 2})
		}
		addCase(name, true, boundaryModel{pools: pools, epochLength: 2, heightCount: 4, variants: "ABX"})
		addCase(name, true, boundaryModel{pools: pools, epochLength: 1, heightCount: 4, variants: "AX", restartCount: 1})
	}
	addVariant := func(name, property string, mutation boundaryMutation, pools poolSchedule, epochLength, restartCount int, variants string) {
		addCase(name, false, boundaryModel{pools: pools, epochLength: epochLength, heightCount: 3, restartCount: restartCount, variants: variants, mutation: mutation, property: property})
	}
	// These two states must be reachable, which shows that the rules are not vacuous.
	addVariant("void at a boundary", voidAtBoundary, noBoundaryMutation, disjointPools, 1, 0, "AX")
	addVariant("recovery across a boundary", recoveredVote, noBoundaryMutation, overlappingPools, 1, 1, "A")

	addVariant("either pool signs at a boundary", fork, previousPoolCounts, overlappingPools, 1, 0, "AB")
	addVariant("void pool from the header", fork, voidPoolFromHeader, overlappingPools, 3, 0, "ABY")
	addVariant("sealed parent suffices", invalidAncestor, sealedParentSuffices, overlappingPools, 1, 0, "AX")
	addVariant("record reset at a boundary", doubleSignature, recordResetAtBoundary, overlappingPools, 1, 0, "AB")
	addVariant("earlier pool answers", doubleSignature, earlierPoolAnswers, overlappingPools, 1, 1, "AB")
	addVariant("later pool answers", doubleSignature, laterPoolAnswers, disjointPools, 2, 1, "AB")
	checkCases(t, boundaryState{}, cases)
}
