package model

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
)

const (
	stopped     = 15             // the position of a producer that casts no further vote; allows 6 rounds and 1 after healing
	revokedSeal = "revoked seal" // a header's seal, and so its seed, is computable, and another header is decided
)

func TestOrderingAndSealShareRules(t *testing.T) {
	// The fields are producerCount, dishonestCount, lostLogCount, roundCount and variant.
	checkHealingCases(t, []testCase[instanceModel]{
		{"2 rounds", "", false, instanceModel{8, 2, 0, 2, roundZeroShare}},
		{"5 rounds", "", true, instanceModel{8, 2, 0, 5, roundZeroShare}},
		{"5 rounds, 3 dishonest", "", true, instanceModel{8, 3, 0, 5, roundZeroShare}},
		{"2 rounds, 1 lost log", "", false, instanceModel{8, 2, 1, 2, roundZeroShare}},
		{"restarts after a reservation", "", false, instanceModel{4, 1, 3, 2, prevoteReserved}},
		// These are limits, not mutations.
		{"2 lost logs", doubleSeal, false, instanceModel{8, 2, 2, 1, roundZeroShare}},
		{"4 producers, 1 lost log", doubleSeal, false, instanceModel{4, 1, 1, 1, roundZeroShare}},
		{"4 dishonest", doubleSeal, false, instanceModel{8, 4, 0, 1, roundZeroShare}},

		{"first share only", deadlock, false, instanceModel{8, 2, 0, 2, firstShareOnly}},
		{"abstains forever", deadlock, false, instanceModel{8, 2, 1, 2, abstainsForever}},
		{"parent hash unsigned", deadlock, false, instanceModel{8, 2, 0, 2, parentHashUnsigned}},
		{"share in every round", revokedSeal, true, instanceModel{8, 2, 0, 4, shareInEveryRound}},
		{"share with prevote", revokedSeal, false, instanceModel{8, 2, 0, 2, shareWithPrevote}},
		{"share before sync", doubleSeal, false, instanceModel{8, 2, 0, 2, shareBeforeSync}},
		{"prevote without a reservation", doubleSeal, false, instanceModel{4, 1, 3, 2, prevoteNotReserved}},
		{"lock not restored", doubleSeal, false, instanceModel{8, 2, 0, 2, lockNotRestored}},
		{"seal not forwarded", deadlock, false, instanceModel{8, 2, 0, 2, sealNotForwarded}},
	})
}

var headerNames = [2]string{"A", "B"}

type instanceVariant int

const (
	roundZeroShare instanceVariant = iota // a share leaves with a round 0 precommit, and after the decision
	shareInEveryRound
	shareWithPrevote
	shareBeforeSync    // the share leaves before its precommit is durable
	lockNotRestored    // a restart with the log restores the position only
	prevoteReserved    // the producers of lostLogCount keep their log, which has a nil precommit in place of their prevote of round 0
	prevoteNotReserved // it has neither
	firstShareOnly     // receivers keep one share per producer and instance
	sealNotForwarded   // a producer that holds the seal leaves the instance and does not send the seal
	abstainsForever    // a producer without its log never votes again in the instance
	parentHashUnsigned // the votes for B, a discarded child at the same height, verify in this instance
)

// instanceModel is one Tendermint instance. Every leader may equivocate and every timeout may expire at any time,
// which covers every leader schedule and makes nil votes redundant. B stands for all headers other than A.
// A step syncs and then sends, so a restart with the log changes no state, except in the variants that say so.
type instanceModel struct {
	producerCount, dishonestCount int
	// The first lostLogCount producers, which the initial state marks, may lose their log any number of times. They vote again at once, because
	// dishonest producers can withhold a seal from the hosts.
	lostLogCount, roundCount int
	variant                  instanceVariant
}

type instanceProducer struct {
	position   uint8  // lowest position of the next vote: 2*round for a prevote, 2*round+1 for a precommit
	lock       uint8  // position of the latest precommit, or 0
	header     uint8  // the decided header, or else the locked one
	shares     uint8  // bit set of headers, including forgotten shares
	votes      uint32 // bit 2*position+header, if mayLoseLog, so that a repeated vote counts once
	hasDecided bool
	mayLoseLog bool
}

type instanceState struct {
	producers  [8]instanceProducer
	voteCounts [stopped][2]uint8 // honest signers by position and header, up to the count that completes a quorum
	isHealed   bool
}

func (m instanceModel) getHonestCount() int { return m.producerCount - m.dishonestCount }

// getHonestQuorum returns the count of honest signatures that complete a quorum or a seal.
func (m instanceModel) getHonestQuorum(isHealed bool) uint8 {
	if isHealed { // If too few producers are honest, dishonest ones supply the difference.
		return uint8(min(getQuorum(m.producerCount), m.getHonestCount()))
	}
	return uint8(getQuorum(m.producerCount) - m.dishonestCount)
}

// hasQuorum reports whether header has a quorum at one of the positions first, first+2, and so on, below end.
func (m instanceModel) hasQuorum(state *instanceState, header, first, end uint8) bool {
	for ; first < end; first += 2 {
		if state.voteCounts[first][header] >= m.getHonestQuorum(state.isHealed) {
			return true
		}
	}
	return false
}

func (m instanceModel) isSealed(state *instanceState, header uint8) bool {
	shareCount := countMatches(state.producers[:], func(p instanceProducer) bool { return p.shares>>header&1 == 1 })
	return shareCount >= int(m.getHonestQuorum(state.isHealed))
}

func (m instanceModel) getInitialState() (state instanceState) {
	for index := range m.lostLogCount {
		state.producers[index].mayLoseLog = true
	}
	if m.variant == parentHashUnsigned {
		state.voteCounts[1][1] = m.getHonestQuorum(false)
	}
	return state
}

func (m instanceModel) emitSteps(state instanceState, emit stepFunc[instanceState]) {
	for index, producer := range state.producers[:m.getHonestCount()] {
		if slices.Contains(state.producers[:index], producer) {
			continue
		}
		// resetProducer keeps only the history of the producer's signatures, and the fields of replacement.
		resetProducer := func(replacement instanceProducer, action, subject string) {
			next := state
			replacement.shares |= producer.shares
			replacement.votes, replacement.mayLoseLog = producer.votes, producer.mayLoseLog
			next.producers[index] = replacement
			emit(next, action, index, subject)
		}
		for header := range uint8(2) {
			m.emitVotes(state, index, header, emit)
			if producer.position < stopped && m.hasQuorum(&state, header, 1, stopped) {
				decided := instanceProducer{position: stopped, header: header, hasDecided: true}
				if m.variant != firstShareOnly || producer.shares == 0 {
					decided.shares = 1 << header
				}
				resetProducer(decided, "p# decides $ and sends its share", headerNames[header])
			}
			if m.variant == sealNotForwarded && producer.position < stopped && m.isSealed(&state, header) {
				resetProducer(instanceProducer{position: stopped}, "p# combines the seal of $ and leaves the instance", headerNames[header])
			}
		}
		switch {
		case state.isHealed:
		case m.variant == prevoteReserved || m.variant == prevoteNotReserved:
			if restarted := producer; producer.position <= 1 {
				if restarted.position = 0; m.variant == prevoteReserved {
					restarted.position = 2
				}
				resetProducer(restarted, "p# restarts before its precommit of round 0", "")
			}
		case m.variant == lockNotRestored:
			resetProducer(instanceProducer{position: producer.position}, "p# restarts without its lock", "")
		case producer.mayLoseLog && m.variant == abstainsForever:
			resetProducer(instanceProducer{position: stopped}, "p# loses its log and abstains", "")
		case producer.mayLoseLog:
			resetProducer(instanceProducer{}, "p# loses its log, and the hosts know no seal", "")
		}
	}
}

var voteActions = func() (actions [stopped]string) {
	for position := range actions {
		actions[position] = fmt.Sprintf("p# %s $ in round %d", [2]string{"prevotes", "precommits"}[position%2], position/2)
	}
	return actions
}()

// isQuorumPending reports whether header has no quorum at position, and can still get one.
func (m instanceModel) isQuorumPending(state *instanceState, position, header uint8) bool {
	missingCount := int(m.getHonestQuorum(state.isHealed) - state.voteCounts[position][header])
	canVote := func(p instanceProducer) bool { return p.position <= position || p.mayLoseLog }
	return missingCount > 0 && countMatches(state.producers[:m.getHonestCount()], canVote) >= missingCount
}

// emitVotes omits a prevote that no quorum can use, because it only restricts its signer. A vote depends only on
// lower positions, so every execution can be sorted by position: each vote advances the other producers to its own.
func (m instanceModel) emitVotes(state instanceState, index int, header uint8, emit stepFunc[instanceState]) {
	producer, end := state.producers[index], uint8(2*m.roundCount)
	if state.isHealed {
		end += 2
	}
	for position := producer.position; position < end && (m.variant != parentHashUnsigned || header == 0); position++ {
		isPrecommit := position%2 == 1
		isAllowedByLock := producer.lock == 0 || producer.header == header || m.hasQuorum(&state, header, producer.lock-1, position)
		if isPrecommit && !m.hasQuorum(&state, header, position-1, position) {
			continue
		}
		if !isPrecommit && (!isAllowedByLock || !m.isQuorumPending(&state, position, header)) {
			continue
		}
		next := state
		voter := &next.producers[index]
		for other := range m.getHonestCount() {
			next.producers[other].position = max(state.producers[other].position, position)
		}
		if position == 1 || isPrecommit && m.variant == shareInEveryRound || position == 0 && m.variant == shareWithPrevote {
			voter.shares |= 1 << header
			if m.variant == shareBeforeSync {
				emit(next, "p# sends its share of $ and restarts before the sync", index, headerNames[header])
			}
		}
		if voter.position = position + 1; isPrecommit {
			voter.lock, voter.header = position, header
		}
		voteBit := uint32(1) << (2*position + header)
		if voter.votes&voteBit == 0 {
			next.voteCounts[position][header] = min(state.voteCounts[position][header]+1, m.getHonestQuorum(state.isHealed))
		}
		if voter.mayLoseLog {
			voter.votes |= voteBit
		}
		emit(next, voteActions[position], index, headerNames[header])
	}
}

func (m instanceModel) canonicalizeState(state instanceState) instanceState {
	for position := range uint8(2 * m.roundCount) {
		for header := range uint8(2) {
			if m.isQuorumPending(&state, position, header) {
				continue
			}
			// The signers of a complete or an impossible quorum are irrelevant.
			state.voteCounts[position][header] -= state.voteCounts[position][header] % m.getHonestQuorum(state.isHealed)
			for index := range m.lostLogCount {
				state.producers[index].votes &^= 1 << (2*position + header)
			}
		}
	}
	// Producers that may lose their log keep the lowest indexes.
	for _, group := range [][]instanceProducer{state.producers[:m.lostLogCount], state.producers[m.lostLogCount:m.getHonestCount()]} {
		slices.SortFunc(group, func(a, b instanceProducer) int {
			return cmp.Or(int(a.position)-int(b.position), int(a.lock)-int(b.lock), int(a.header)-int(b.header), int(a.shares)-int(b.shares), int(a.votes)-int(b.votes))
		})
	}
	return state
}

func (m instanceModel) listViolations(state instanceState) (violations []string) {
	for header := range uint8(2) {
		if !m.isSealed(&state, header) {
			continue
		}
		if m.isSealed(&state, 1-header) {
			violations = append(violations, doubleSeal)
		}
		if m.hasQuorum(&state, 1-header, 1, stopped) {
			violations = append(violations, revokedSeal)
		}
	}
	return violations
}

// healState starts a new round. Of the earlier votes, it keeps the quorums that are logged with a lock or a decision.
func (m instanceModel) healState(state instanceState) instanceState {
	healed := instanceState{isHealed: true}
	for index, producer := range state.producers[:m.getHonestCount()] {
		if producer.hasDecided {
			healed.voteCounts[1][producer.header] = m.getHonestQuorum(true)
		} else if producer.lock != 0 {
			healed.voteCounts[producer.lock-1][producer.header] = m.getHonestQuorum(true)
		}
		if m.variant != firstShareOnly { // Only the share of the decided header is resent.
			if producer.shares = 0; producer.hasDecided {
				producer.shares = 1 << producer.header
			}
		}
		producer.position, producer.votes, producer.mayLoseLog = max(producer.position, uint8(2*m.roundCount)), 0, false
		healed.producers[index] = producer
	}
	return healed
}

func (m instanceModel) isComplete(healed instanceState) bool {
	return m.isSealed(&healed, 0) || m.isSealed(&healed, 1) && m.variant != parentHashUnsigned
}
