package model

import (
	"fmt"
	"math/bits"
	"testing"
)

// The table model covers who can serve the bond table of an announced epoch. A dishonest proposer sends its update to any
// honest producers, dishonest nodes sign everything and serve nothing, and every approving host may lose its disk.
const (
	tableProducerCount, dishonestTableProducerCount = 8, 2
	tableQuorum                                     = 2*tableProducerCount/3 + 1

	tableLost      = "no honest node has the announced bond table"
	tableAnnounced = "an epoch is announced after its approvers lost their disks"
)

type tableState struct {
	// holders and prevoters have a bit for each honest producer.
	holders, prevoters                     uint8
	wipedProducerCount                     int8
	isApproved, isHeldByHosts, isAnnounced bool
}

type tableModel struct {
	// prevotesWithoutUpdate is the mutation: an approval suffices for a prevote.
	prevotesWithoutUpdate bool
	maxWipedProducerCount int8
	property              string
}

func (m *tableModel) expandState(state tableState, emit emitFunc[tableState]) {
	emitStep := func(description string, edit func(*tableState)) {
		next := state
		edit(&next)
		emit(next, func() string { return description })
	}
	if !state.isApproved {
		emitStep("a majority syncs and approves the update", func(s *tableState) { s.isApproved, s.isHeldByHosts = true, true })
	}
	emitStep("the honest approvers lose their disks", func(s *tableState) { s.isHeldByHosts = false })
	for producer := range tableProducerCount - dishonestTableProducerCount {
		bit := uint8(1) << producer
		emitStep(fmt.Sprintf("producer %d syncs the update", producer), func(s *tableState) { s.holders |= bit })
		if state.isApproved && (state.holders&bit != 0 || m.prevotesWithoutUpdate) {
			emitStep(fmt.Sprintf("producer %d prevotes", producer), func(s *tableState) { s.prevoters |= bit })
		}
		if state.wipedProducerCount < m.maxWipedProducerCount {
			emitStep(fmt.Sprintf("producer %d loses its disk", producer), func(s *tableState) { s.holders &^= bit; s.wipedProducerCount++ })
		}
	}
	if bits.OnesCount8(state.prevoters)+dishonestTableProducerCount >= tableQuorum {
		emitStep("the announcement becomes final", func(s *tableState) { s.isAnnounced = true })
	}
}

func (m *tableModel) listViolations(state tableState) []string {
	switch {
	case !state.isAnnounced || state.isHeldByHosts:
		return nil
	case m.property == tableAnnounced:
		return []string{tableAnnounced}
	case state.holders == 0:
		return []string{tableLost}
	}
	return nil
}

func (*tableModel) canonicalizeState(state tableState) tableState { return state }

func TestAnnouncedBondTableHasAnHonestHolder(t *testing.T) {
	checkCases(t, tableState{}, []testCase[*tableModel]{
		{"three wiped producers", "", false, &tableModel{maxWipedProducerCount: 3}},
		{"announcement is reachable", tableAnnounced, false, &tableModel{property: tableAnnounced}},
		// This is a limit, not a mutation.
		{"four wiped producers", tableLost, false, &tableModel{maxWipedProducerCount: 4}},
		{"prevote without the update", tableLost, false, &tableModel{prevotesWithoutUpdate: true}},
	})
}
