package model

import (
	"fmt"
	"testing"
)

// The custody model is symbolic: the attacker signs with its own keys and with keys of small order, and copies every
// signature that has been published. It records the arguments, and the tests of package protocol check the real encodings.
const (
	ownerBlocked  = "the deposit of a key's owner is refused"
	treasuryTheft = "the treasury pays more than its payouts"
)

func TestStakeCustodyRules(t *testing.T) {
	checkCases(t, custodyState{}, []testCase[custodyModel]{
		{name: "rules", model: custodyModel{}},

		{"proof of possession without the owner", ownerBlocked, false, custodyModel{omitsOwner: true}},
		{"zero as the treasury key", treasuryTheft, false, custodyModel{treasuryKey: smallOrderKey}},
		{"payouts are valid anywhere", treasuryTheft, false, custodyModel{allowsPayoutsAnywhere: true}},
	})
}

type symbolicKey uint8

const (
	hashedKey symbolicKey = iota
	smallOrderKey
	ownerKey
	attackerKey
)

type custodyModel struct {
	treasuryKey                       symbolicKey
	omitsOwner, allowsPayoutsAnywhere bool
}

type custodyState struct {
	// hasProof is indexed by the owner that a published signature of the honest checker key names, or 0 for none.
	hasProof [attackerKey + 1]bool
	// bondOwner has bonded the checker key, or is 0.
	bondOwner      symbolicKey
	isOwnerRefused bool
	blockIndex     uint8
	paidCount      uint8
	isBlockFull    bool
}

func (m custodyModel) getProofIndex(owner symbolicKey) symbolicKey {
	if m.omitsOwner {
		return 0
	}
	return owner
}

func (m custodyModel) expandState(state custodyState, emit emitFunc[custodyState]) {
	emitIf := func(isEnabled bool, description string, edit func(*custodyState)) {
		if next := state; isEnabled {
			edit(&next)
			emit(next, func() string { return description })
		}
	}
	emitIf(true, "the owner publishes its deposit", func(s *custodyState) { s.hasProof[m.getProofIndex(ownerKey)] = true })
	for _, owner := range []symbolicKey{ownerKey, attackerKey} {
		emitIf(state.hasProof[m.getProofIndex(owner)] && state.bondOwner != owner, fmt.Sprintf("a valid deposit of key %d is collected", owner), func(s *custodyState) {
			if s.bondOwner == 0 {
				s.bondOwner = owner
			}
			s.isOwnerRefused = owner == ownerKey && s.bondOwner != owner
		})
	}
	// The epoch has one payout, and two blocks with room for one transaction each.
	pay := func(s *custodyState) { s.paidCount, s.isBlockFull = s.paidCount+1, true }
	emitIf(!state.isBlockFull && (state.blockIndex == 0 || m.allowsPayoutsAnywhere), "a block holds a payout", pay)
	emitIf(!state.isBlockFull && state.blockIndex > 0 && m.treasuryKey == smallOrderKey, "the attacker signs a transfer from the treasury", pay)
	emitIf(state.isBlockFull && state.blockIndex == 0, "the second block starts", func(s *custodyState) { s.blockIndex, s.isBlockFull = 1, false })
}

func (custodyModel) canonicalizeState(state custodyState) custodyState { return state }

func (custodyModel) listViolations(state custodyState) []string {
	return selectViolations(map[string]bool{ownerBlocked: state.isOwnerRefused, treasuryTheft: state.paidCount > 1}, "", ownerBlocked, treasuryTheft)
}
