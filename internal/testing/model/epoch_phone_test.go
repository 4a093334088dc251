package model

import (
	"math/bits"
	"slices"
	"testing"
)

// The phone model evaluates every state of the boundary model. The phone was offline since the genesis, and dishonest
// servers offer it every header that has a signature, and forged headers. A host signs anything for an epoch whose
// pool excludes it. Each verified epoch only adds to what the phone accepts, so this covers every earlier online period.
const (
	falseReceipt    = "phone accepts a block that is not final"
	rejectedReceipt = "phone rejects a final block"
	falseEpoch      = "phone adopts an epoch that no final block announces"
	skippedEpochs   = "phone verifies a block two epochs after its pin"
)

type phoneMutation int

const (
	noPhoneMutation    phoneMutation = iota
	uncheckedEpochHash               // the phone applies a downloaded epoch without comparing it with next_epoch_hash
	skipWithKnownPool                // the phone verifies a later epoch's certificate with the last pool that it knows
	poolQuorumSuffices               // the phone takes next_epoch_hash from a pool quorum, without the committees
	onlyLatestPool                   // the phone discards earlier epochs
	exitedKeysLeak                   // not a rule: the keys of hosts that have left sign for their own past epochs
)

type phoneModel struct {
	boundaryModel
	phoneMutation phoneMutation
	// hasCheckpoint pins the hash of the latest final block's epoch. It protects only receipts from that epoch on, so
	// earlier ones are not checked.
	hasCheckpoint bool
}

// trustedEpoch is an epoch that the phone has verified. update identifies it.
type trustedEpoch struct {
	index  int
	update uint16
	pool   hostSet
}

// listAcceptedBlocks returns the signed headers that the phone accepts, whether it accepts a forged header, and whether
// it adopts the epoch that an invalid header announces.
func (m *phoneModel) listAcceptedBlocks(state *boundaryState, final []uint16) (accepted []uint16, isForgeryAccepted, hasFalseEpoch bool) {
	head := &m.blocks[final[len(final)-1]]
	trusted := []trustedEpoch{{pool: m.pools[0][0]}}
	if m.hasCheckpoint && head.number > 0 {
		trusted[0] = trustedEpoch{head.epoch, head.update, head.pool}
	}
	for position := 0; position < len(trusted); position++ {
		epoch := trusted[position]
		if m.phoneMutation == exitedKeysLeak && epoch.index < head.epoch && bits.OnesCount8(epoch.pool&^head.pool) >= honestQuorum {
			isForgeryAccepted = true
		}
		for height := 1; height <= m.heightCount; height++ {
			for _, host := range state.hosts {
				id := host.signed[height]
				if id == 0 || slices.Contains(accepted, id) {
					continue
				}
				candidate, signers := &m.blocks[id], m.getSigners(state, id)|^m.blocks[id].pool
				isEpochAllowed := candidate.epoch == epoch.index && candidate.update == epoch.update ||
					candidate.epoch > epoch.index && m.phoneMutation == skipWithKnownPool
				if !isEpochAllowed || bits.OnesCount8(signers&epoch.pool) < honestQuorum {
					continue
				}
				if !candidate.isValid() {
					// The announced epoch has an approval, but the height is voided and the chain may adopt another.
					hasFalseEpoch = hasFalseEpoch || m.phoneMutation == poolQuorumSuffices && candidate.nextUpdate == id
					continue
				}
				accepted = append(accepted, id)
				isForgeryAccepted = isForgeryAccepted || m.phoneMutation == uncheckedEpochHash
				if next := (trustedEpoch{candidate.epoch + 1, candidate.nextUpdate, candidate.nextPool}); !slices.Contains(trusted, next) {
					trusted = append(trusted, next)
				}
			}
		}
	}
	if m.phoneMutation == onlyLatestPool {
		accepted = slices.DeleteFunc(accepted, func(id uint16) bool { return m.blocks[id].epoch < head.epoch })
	}
	return accepted, isForgeryAccepted, hasFalseEpoch
}

func (m *phoneModel) listViolations(state boundaryState) []string {
	final, _ := m.listDecisions(&state)
	accepted, isForgeryAccepted, hasFalseEpoch := m.listAcceptedBlocks(&state, final)
	violations := map[string]bool{falseReceipt: isForgeryAccepted, falseEpoch: hasFalseEpoch}
	for _, id := range accepted {
		violations[falseReceipt] = violations[falseReceipt] || !slices.Contains(final, id)
		violations[skippedEpochs] = violations[skippedEpochs] || m.blocks[id].epoch >= 2
	}
	for _, id := range final[1:] {
		violations[rejectedReceipt] = violations[rejectedReceipt] || !m.hasCheckpoint && !slices.Contains(accepted, id)
	}
	return selectViolations(violations, m.property, falseReceipt, falseEpoch, rejectedReceipt)
}

func TestPhoneEpochRules(t *testing.T) {
	newCase := func(name, property string, mutation phoneMutation, pools poolSchedule, heightCount int, hasCheckpoint bool) testCase[*phoneModel] {
		model := &phoneModel{boundaryModel{pools: pools, epochLength: 1, heightCount: heightCount, variants: "ABX", property: property}, mutation, hasCheckpoint}
		model.buildBlocks()
		return testCase[*phoneModel]{name, property, heightCount > 3, model}
	}
	checkCases(t, boundaryState{}, []testCase[*phoneModel]{
		newCase("overlapping pools", "", noPhoneMutation, overlappingPools, 3, false),
		newCase("disjoint pools", "", noPhoneMutation, disjointPools, 4, false),
		newCase("pinned epoch with leaked keys", "", exitedKeysLeak, overlappingPools, 3, true),
		// This state must be reachable.
		newCase("two missed epochs", skippedEpochs, noPhoneMutation, disjointPools, 3, false),
		// This is a limit, not a mutation.
		newCase("exited keys leak", falseReceipt, exitedKeysLeak, overlappingPools, 3, false),

		newCase("unchecked epoch hash", falseReceipt, uncheckedEpochHash, overlappingPools, 3, false),
		newCase("epoch skipped with a known pool", falseReceipt, skipWithKnownPool, overlappingPools, 3, false),
		newCase("pool quorum suffices", falseEpoch, poolQuorumSuffices, overlappingPools, 3, false),
		newCase("only the latest pool", rejectedReceipt, onlyLatestPool, overlappingPools, 3, false),
	})
}
