package model

import (
	"fmt"
	"math/bits"
	"testing"
)

const staleHead = "head from before the start passes as fresh"

func TestFreshHeadRule(t *testing.T) {
	var cases []testCase[freshnessModel]
	for depth := uint8(1); depth <= 2; depth++ {
		prefix := fmt.Sprintf("depth=%d/", depth)
		cases = append(cases, []testCase[freshnessModel]{
			{name: prefix + "never " + staleHead, model: freshnessModel{depth: depth}},
			{prefix + "dishonest stake suffices", staleHead, false, freshnessModel{depth: depth, hasLowThreshold: true}},
			{prefix + "answer at the certificate's height counts", staleHead, false, freshnessModel{depth: depth, countsEqualHeight: true}},
			{prefix + "recovering responder counts", staleHead, false, freshnessModel{depth: depth, countsRecoveringHosts: true}},
			{prefix + "any certificate counts", staleHead, false, freshnessModel{depth: depth, acceptsAnyCertificate: true}},
		}...)
	}
	checkCases(t, freshnessState{}, cases)
}

// freshnessModel has one header at each height, and host 0 restarts without its record. The dishonest host signs
// everything and answers that it has signed nothing, so one honest signer with a lower answer completes the proof.
type freshnessModel struct {
	depth uint8

	hasLowThreshold, countsEqualHeight, countsRecoveringHosts, acceptsAnyCertificate bool
}

const freshnessHeightCount = 5

type freshnessState struct {
	// voters is a bit mask of hosts for each height, and namedSigners that of the certificate that its header names.
	voters, namedSigners [freshnessHeightCount + 1]uint8
	signedHeights        [hostCount]uint8
	isRecordLost         [hostCount]bool
	// answers holds the answered height plus 1, or 0.
	answers      [hostCount]uint8
	sealedHeight uint8
	// sealedHeightAtStart is sealedHeight when host 0 restarted.
	sealedHeightAtStart uint8
}

func (s *freshnessState) isFinal(height uint8) bool {
	return height == 0 || bits.OnesCount8(s.voters[height]) >= 2
}

func (m freshnessModel) expandState(state freshnessState, emit emitFunc[freshnessState]) {
	if height := state.sealedHeight + 1; height <= freshnessHeightCount {
		namedHeight := max(height, m.depth) - m.depth
		for signers := range uint8(1 << hostCount) {
			if signers&^state.voters[namedHeight] == 0 && (namedHeight == 0 || bits.OnesCount8(signers) >= 2) {
				next := state
				next.sealedHeight, next.namedSigners[height] = height, signers
				emit(next, func() string {
					return fmt.Sprintf("height %d is sealed, and names a certificate by hosts %03b", height, signers)
				})
			}
		}
	}
	for host := range hostCount {
		for height := state.signedHeights[host] + 1; height <= state.sealedHeight && !state.isRecordLost[host]; height++ {
			if state.isFinal(height - 1) {
				next := state
				next.voters[height], next.signedHeights[host] = state.voters[height]|1<<host, height
				emit(next, func() string { return fmt.Sprintf("host %d votes at height %d", host, height) })
			}
		}
		if !state.isRecordLost[host] {
			next := state
			if next.isRecordLost[host], next.signedHeights[host] = true, 0; host == 0 {
				next.sealedHeightAtStart = state.sealedHeight
			}
			emit(next, func() string { return fmt.Sprintf("host %d restarts without its record", host) })
		}
		if host > 0 && state.isRecordLost[0] && (!state.isRecordLost[host] || m.countsRecoveringHosts) {
			next := state
			next.answers[host] = state.signedHeights[host] + 1
			emit(next, func() string { return fmt.Sprintf("host %d answers with height %d", host, state.signedHeights[host]) })
		}
	}
}

func (freshnessModel) canonicalizeState(state freshnessState) freshnessState { return state }

// listViolations lets producers show host 0 any final block as the head.
func (m freshnessModel) listViolations(state freshnessState) []string {
	for head := m.depth + 1; head <= state.sealedHeightAtStart && state.isFinal(head); head++ {
		namedHeight, signers := head-m.depth, state.namedSigners[head]
		if m.acceptsAnyCertificate {
			signers = state.voters[namedHeight]
		}
		for host, answer := range state.answers {
			isLower := answer != 0 && (answer-1 < namedHeight || m.countsEqualHeight && answer-1 == namedHeight)
			if isLower && signers>>host&1 == 1 || m.hasLowThreshold {
				return []string{staleHead}
			}
		}
	}
	return nil
}
