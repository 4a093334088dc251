package model

import (
	"fmt"
	"math/bits"
	"testing"
)

const (
	unsignedVote   = "a vote counts that its leaf has not signed"
	repeatedVote   = "a vote counts twice"
	suppressedVote = "a leaf's own vote neither counts nor is covered"
	twoHeaders     = "two headers have a quorum"
)

func TestAggregationRules(t *testing.T) {
	checkCases(t, aggregationState{}, []testCase[aggregationModel]{
		{name: "no honest mesh host", model: aggregationModel{}},
		{"producer trusts an active host's verification", unsignedVote, false, aggregationModel{trustsAggregates: true}},
		{"the same, with two headers", twoHeaders, false, aggregationModel{trustsAggregates: true}},
		{"aggregates may cover unassigned leaves", repeatedVote, false, aggregationModel{ignoresAssignment: true}},
		{"a covered vote counts too", repeatedVote, false, aggregationModel{countsCoveredVotes: true}},
		{"a failed aggregate keeps its leaves", suppressedVote, false, aggregationModel{keepsFailedAggregates: true}},
		{"leaf follows its active host past its record", twoHeaders, false, aggregationModel{ignoresRecord: true}},
	})
}

// aggregationModel has one producer, two dishonest active hosts, and two sealed headers of one height.
// Of the four leaves, the last is dishonest. Each leaf signs whichever header a host shows it first. Every signature
// of the second header reaches a dishonest producer.
type aggregationModel struct{ trustsAggregates, ignoresAssignment, countsCoveredVotes, keepsFailedAggregates, ignoresRecord bool }

const (
	aggregationLeafCount, aggregationQuorum = 4, 3
	dishonestLeaf                           = uint8(1) << (aggregationLeafCount - 1)
)

// assignedLeaves is the producer's assignment.
var assignedLeaves = [2]uint8{0b0011, 0b1100}

// headerTally is the producer's state for one header. Its fields are bit masks of leaves.
type headerTally struct {
	signed, ownVotes uint8
	// claimed is each host's unverified aggregate, and verified the one that counts.
	claimed, verified [2]uint8
	isSuspect         [2]bool
}

type aggregationState [2]headerTally

func (m aggregationModel) expandState(state aggregationState, emit emitFunc[aggregationState]) {
	for header, tally := range state {
		step := func(edit func(*headerTally), format string, arguments ...any) {
			next := state
			edit(&next[header])
			emit(next, func() string { return fmt.Sprintf("header %d: ", header) + fmt.Sprintf(format, arguments...) })
		}
		for leaf := range aggregationLeafCount {
			bit := uint8(1) << leaf
			if state[1-header].signed&bit == 0 || bit == dishonestLeaf || m.ignoresRecord {
				step(func(next *headerTally) { next.signed |= bit }, "leaf %d signs", leaf)
			}
			if header == 0 && tally.signed&bit != 0 {
				step(func(next *headerTally) { next.ownVotes |= bit }, "leaf %d sends its own vote", leaf)
			}
		}
		for host, assigned := range assignedLeaves {
			if header > 0 || tally.isSuspect[host] {
				continue
			}
			for leaves := range uint8(1) << aggregationLeafCount {
				if (leaves&^assigned == 0 || m.ignoresAssignment) && tally.claimed[host]&^leaves == 0 {
					step(func(next *headerTally) { next.claimed[host] = leaves }, "host %d claims %04b", host, leaves)
				}
			}
			step(func(next *headerTally) {
				if next.claimed[host]&^next.signed == 0 || m.trustsAggregates {
					next.verified[host] = next.claimed[host]
				} else if next.verified[host], next.isSuspect[host] = 0, true; !m.keepsFailedAggregates {
					next.claimed[host] = 0
				}
			}, "the producer verifies the aggregate of host %d", host)
		}
	}
}

func (aggregationModel) canonicalizeState(state aggregationState) aggregationState { return state }

func (m aggregationModel) listViolations(state aggregationState) (violations []string) {
	state[1].ownVotes = state[1].signed
	quorumCount := 0
	for _, tally := range state {
		own, awaited := tally.ownVotes, uint8(0)
		if !m.countsCoveredVotes {
			own &^= tally.claimed[0] | tally.claimed[1]
		}
		for host, claimed := range tally.claimed {
			if !tally.isSuspect[host] {
				awaited |= claimed
			}
		}
		counted := own | tally.verified[0] | tally.verified[1]
		if counted&^tally.signed != 0 {
			violations = append(violations, unsignedVote)
		}
		if bits.OnesCount8(own)+bits.OnesCount8(tally.verified[0])+bits.OnesCount8(tally.verified[1]) != bits.OnesCount8(counted) {
			violations = append(violations, repeatedVote)
		}
		if tally.ownVotes&^(counted|awaited) != 0 {
			violations = append(violations, suppressedVote)
		}
		if bits.OnesCount8(counted) >= aggregationQuorum {
			quorumCount++
		}
	}
	if quorumCount == len(state) {
		violations = append(violations, twoHeaders)
	}
	return violations
}
