package model

import (
	"fmt"
	"slices"
	"testing"
)

// The update model covers the bond table and the treasury over any count of epochs. Producers choose every update that
// a majority would approve, and dishonest stake approves anything. Updates are one epoch_duration apart, so a notice
// is recent at the first update after it was sent, and overdue at every honest host at the next.
// An update lists at most one payout and collects at most one deposit, and at most one bond enters and one leaves the pool.
const (
	bondCount       = 3
	bondAmount      = 2
	unbondingEpochs = 2
	suspicionEpochs = 3
	maxFeeTotal     = 4
	// The approving pool is constant, and separate from the modelled bonds.
	approverCount, dishonestApproverCount = 10, 3

	liveBondEjected  = "live bond is removed"
	honestForfeits   = "honest bond forfeits its stake"
	offenderRepaid   = "offender gets its stake back"
	treasuryDeficit  = "treasury holds less than it owes"
	stakeFrozen      = "owner cannot get its money back"
	partialRefund    = "depositor gets less than its deposit back"
	fullLifecycle    = "depositor joins, leaves and is repaid"
	automaticRefund  = "deposit that is never admitted is repaid without an exit"
	offenderForfeits = "offender forfeits its stake while unbonding"
)

type updateMutation int

const (
	noUpdateMutation      updateMutation = iota
	quarterApproves                      // an update needs the approval of over a quarter of the pool
	noOverdueRule                        // hosts approve an update that omits an overdue notice
	noMinimumDuration                    // producers close epochs before notices become overdue
	silenceFromBitmaps                   // a suspect is removed by the next update
	heartbeatNeedsVote                   // a host sends a heartbeat only while it is ready, which needs a recent vote
	oneEpochUnbonding                    // stake is repaid by the first update after the bond left
	onlyActiveForfeit                    // guilt is ignored once a bond is unbonding
	producersSkipDeposits                // an update may omit the oldest queued deposit
	anyAmountExecutes                    // a deposit of another amount than bond_amount executes
	laterTreasuryProof                   // the treasury's balance is read after the deposits' snapshot
	unpaidRewardsShared                  // rewards subtract only the stakes from the treasury's balance
	queueNotReserved                     // rewards include the deposits that are still queued
	majorityEclipsed                     // not a rule: 30% of the pool is honest and receives no notice
)

type bondStatus uint8

const (
	statusNone bondStatus = iota
	statusDeposited
	statusWaiting
	statusActive
	statusUnbonding
	statusClosed
	statusDeleted
)

// noticeAge is how long honest hosts have held a notice.
type noticeAge uint8

const (
	noNotice noticeAge = iota
	recentNotice
	overdueNotice
)

type bond struct {
	status bondStatus
	// paidAmount is what the deposit moved to the treasury, until an update collects it.
	paidAmount, balance int8
	// suspicionAge and unbondingAge are 1 plus the updates since the suspicion or the unbonding began, or 0.
	suspicionAge, unbondingAge      uint8
	exit, heartbeat, evidence       noticeAge
	isLeaving, isForfeited          bool
	isOffline, wasActive, hasExited bool
}

type updateState struct {
	bonds                                     [bondCount]bond
	treasuryBalance, forfeitedTotal, feeTotal int8
	// isAnnounced is true from an update's snapshot to the boundary. payout is listed by the next epoch's first block.
	isAnnounced bool
	payout      int8
	// event is a violation or a coverage goal that the last step produced.
	event string
}

type bondSpec struct{ isFounder, isDishonest, hasInvalidKeys, isAbsent bool }

// bondUpdate holds the bits of one bond in an update.
type bondUpdate struct{ isExiting, isAlive, isGuilty, isSuspected, isSkipped bool }

type updateModel struct {
	specs    [bondCount]bondSpec
	mutation updateMutation
	property string
}

func getMajority(poolSize int) int { return poolSize/2 + 1 }

func (b *bond) isInTable() bool { return b.status >= statusWaiting && b.status <= statusClosed }

// listBitValues returns the values that an approved update can have for the bit of a notice.
func (m *updateModel) listBitValues(age noticeAge) []bool {
	threshold, uninformedCount := getMajority(approverCount), dishonestApproverCount
	switch m.mutation {
	case quarterApproves:
		threshold = approverCount/4 + 1
	case majorityEclipsed:
		uninformedCount += 3
	}
	switch {
	case age == noNotice && dishonestApproverCount < threshold:
		return []bool{false}
	case age == overdueNotice && uninformedCount < threshold && m.mutation != noOverdueRule:
		return []bool{true}
	}
	return []bool{false, true}
}

// listBondUpdates returns the approved choices for one bond. The first one sets the fewest bits.
func (m *updateModel) listBondUpdates(current bond) (choices []bondUpdate) {
	if !current.isInTable() {
		if current.status == statusDeposited && m.mutation == producersSkipDeposits {
			return []bondUpdate{{isSkipped: true}, {}}
		}
		return []bondUpdate{{}}
	}
	for _, isExiting := range m.listBitValues(current.exit) {
		for _, isAlive := range m.listBitValues(current.heartbeat) {
			for _, isGuilty := range m.listBitValues(current.evidence) {
				choices = append(choices, bondUpdate{isExiting: isExiting, isAlive: isAlive, isGuilty: isGuilty})
				if current.status == statusActive && !current.isLeaving && current.suspicionAge == 0 {
					choices = append(choices, bondUpdate{isExiting: isExiting, isAlive: isAlive, isGuilty: isGuilty, isSuspected: true})
				}
			}
		}
	}
	return choices
}

func (m *updateModel) expandState(state updateState, emit emitFunc[updateState]) {
	state.event = ""
	m.emitUserActions(state, emit)
	if state.isAnnounced {
		emit(m.startEpoch(state), func() string { return "the next epoch starts" })
		return
	}
	for _, first := range m.listBondUpdates(state.bonds[0]) {
		for _, second := range m.listBondUpdates(state.bonds[1]) {
			for _, third := range m.listBondUpdates(state.bonds[2]) {
				update := [bondCount]bondUpdate{first, second, third}
				emit(m.computeNextEpoch(state, update), func() string { return describeUpdate(update) })
			}
		}
	}
}

func describeUpdate(update [bondCount]bondUpdate) string {
	description := "update"
	for index, bits := range update {
		for position, isSet := range [...]bool{bits.isExiting, bits.isAlive, bits.isGuilty, bits.isSuspected, bits.isSkipped} {
			if isSet {
				description += fmt.Sprintf(" %s=%d", [...]string{"exiting", "alive", "guilty", "suspected", "skipped"}[position], index)
			}
		}
	}
	return description
}

func (m *updateModel) emitUserActions(state updateState, emit emitFunc[updateState]) {
	if state.feeTotal < maxFeeTotal {
		next := state
		next.feeTotal, next.treasuryBalance = state.feeTotal+maxFeeTotal, state.treasuryBalance+maxFeeTotal
		emit(next, func() string { return "users pay fees" })
	}
	for index, current := range state.bonds {
		emitBond := func(description string, edit func(*bond)) {
			next := state
			edit(&next.bonds[index])
			next.treasuryBalance += next.bonds[index].paidAmount - current.paidAmount
			emit(next, func() string { return fmt.Sprintf("bond %d %s", index, description) })
		}
		if current.status == statusNone {
			emitBond("deposits", func(b *bond) { b.status, b.paidAmount = statusDeposited, bondAmount })
			if m.mutation == anyAmountExecutes {
				emitBond("deposits too little", func(b *bond) { b.status, b.paidAmount = statusDeposited, bondAmount-1 })
			}
		}
		if (current.status == statusWaiting || current.status == statusActive) && !current.isLeaving {
			if current.exit == noNotice {
				emitBond("sends an exit", func(b *bond) { b.exit, b.hasExited = recentNotice, true })
			}
			if !current.isOffline {
				emitBond("goes offline", func(b *bond) { b.isOffline = true })
			}
		}
		// A bond that an update removes votes until the boundary.
		isVoting := current.status == statusActive || current.wasActive && current.unbondingAge == 1 && state.isAnnounced
		if isVoting && m.specs[index].isDishonest && current.evidence == noNotice && !current.isForfeited {
			emitBond("signs two headers", func(b *bond) { b.evidence = recentNotice })
		}
	}
}

// startEpoch executes the payout. A suspect that is online learns of the suspicion now, at the latest.
func (m *updateModel) startEpoch(state updateState) updateState {
	state.treasuryBalance, state.payout, state.isAnnounced = state.treasuryBalance-state.payout, 0, false
	for index := range state.bonds {
		// Producers ask the suspect for no vote.
		if current := &state.bonds[index]; current.suspicionAge > 0 && !current.isOffline && current.heartbeat == noNotice && m.mutation != heartbeatNeedsVote {
			current.heartbeat = recentNotice
		}
	}
	return state
}

// computeNextEpoch is ComputeNextEpoch without the producers' share and the configuration.
func (m *updateModel) computeNextEpoch(state updateState, update [bondCount]bondUpdate) updateState {
	events := map[string]bool{}
	hasRemoved, hasAdmitted, hasCollected := false, false, false
	for index := range state.bonds {
		current := &state.bonds[index]
		if current.isInTable() {
			m.applyNotices(&state, index, update[index], events)
		}
		switch {
		case current.status == statusDeposited && (update[index].isSkipped || hasCollected):
		case current.status == statusDeposited:
			hasCollected = true
			current.status, current.balance, current.paidAmount, current.suspicionAge = statusWaiting, bondAmount, 0, 1
			if m.specs[index].hasInvalidKeys {
				current.status, current.suspicionAge, current.unbondingAge = statusUnbonding, 0, 1
			}
		case current.status == statusUnbonding:
			if current.unbondingAge++; current.unbondingAge > unbondingEpochs || m.mutation == oneEpochUnbonding {
				events[offenderRepaid] = events[offenderRepaid] || current.evidence != noNotice && current.balance > 0
				current.status, current.unbondingAge, current.evidence = statusClosed, 0, noNotice
			}
		case current.isLeaving && (current.status == statusWaiting || current.status == statusActive && !hasRemoved):
			hasRemoved = hasRemoved || current.status == statusActive
			current.status, current.unbondingAge = statusUnbonding, 1
		case current.status == statusWaiting && current.suspicionAge == 0 && !hasAdmitted:
			current.status, current.wasActive, hasAdmitted = statusActive, true, true
		}
	}
	m.distributeRewards(&state)
	m.selectPayout(&state, events)
	state.isAnnounced = true
	if violations := selectViolations(events, m.property, honestForfeits, liveBondEjected, offenderRepaid, partialRefund); len(violations) > 0 {
		state.event = violations[0]
	}
	return state
}

func (m *updateModel) applyNotices(state *updateState, index int, bits bondUpdate, events map[string]bool) {
	current, isHonest := &state.bonds[index], !m.specs[index].isDishonest
	if bits.isGuilty && (current.status == statusActive || m.mutation != onlyActiveForfeit) {
		events[honestForfeits] = events[honestForfeits] || isHonest && current.balance > 0
		events[offenderForfeits] = events[offenderForfeits] || current.status == statusUnbonding && current.balance > 0
		state.forfeitedTotal += current.balance
		current.balance, current.isForfeited, current.isLeaving, current.evidence = 0, true, true, noNotice
	}
	if bits.isAlive {
		current.suspicionAge, current.heartbeat = 0, noNotice
	}
	if current.suspicionAge >= suspicionEpochs || current.suspicionAge > 0 && current.status == statusActive && m.mutation == silenceFromBitmaps {
		events[liveBondEjected] = events[liveBondEjected] || isHonest && !current.isOffline && !current.hasExited
		current.isLeaving = true
	} else if current.suspicionAge > 0 || bits.isSuspected {
		current.suspicionAge++
	}
	if current.isLeaving = current.isLeaving || bits.isExiting; current.isLeaving {
		current.suspicionAge, current.exit, current.heartbeat, current.isOffline = 0, noNotice, noNotice, false
	}
	for _, age := range []*noticeAge{&current.exit, &current.heartbeat, &current.evidence} {
		if *age == recentNotice && m.mutation != noMinimumDuration {
			*age = overdueNotice
		}
	}
}

func (m *updateModel) distributeRewards(state *updateState) {
	surplus, earnerCount := state.treasuryBalance-state.forfeitedTotal, int8(0)
	for _, current := range state.bonds {
		if surplus -= current.balance; m.mutation == unpaidRewardsShared {
			surplus += max(0, current.balance-bondAmount)
		}
		if m.mutation != queueNotReserved {
			surplus -= current.paidAmount
		}
		if current.status == statusNone && m.mutation == laterTreasuryProof {
			// This bond deposits between the two snapshots.
			surplus += bondAmount
		}
		if current.status == statusActive && !current.isForfeited {
			earnerCount++
		}
	}
	for index := range state.bonds {
		current := &state.bonds[index]
		if current.status == statusNone && m.mutation == laterTreasuryProof {
			current.status, current.paidAmount = statusDeposited, bondAmount
			state.treasuryBalance += bondAmount
		}
		if current.status == statusActive && !current.isForfeited {
			current.balance += max(0, surplus) / earnerCount
		}
	}
}

// selectPayout pays the first closed bond, or else the largest balance above bondAmount.
func (m *updateModel) selectPayout(state *updateState, events map[string]bool) {
	if index := slices.IndexFunc(state.bonds[:], func(b bond) bool { return b.status == statusClosed }); index >= 0 {
		closed := state.bonds[index]
		events[fullLifecycle] = closed.wasActive && !m.specs[index].isFounder && closed.balance >= bondAmount
		events[automaticRefund] = !closed.wasActive && !closed.hasExited && !m.specs[index].hasInvalidKeys && closed.balance == bondAmount
		events[partialRefund] = !m.specs[index].isFounder && !closed.isForfeited && closed.balance < bondAmount
		state.payout, state.bonds[index] = closed.balance, bond{status: statusDeleted}
		return
	}
	largest := &state.bonds[0]
	for index := range state.bonds {
		if state.bonds[index].balance > largest.balance {
			largest = &state.bonds[index]
		}
	}
	state.payout = max(0, largest.balance-bondAmount)
	largest.balance -= state.payout
}

// isStakeFrozen reports whether money stays in the table for 16 epochs although every owner sends an exit.
// Producers choose the update with the fewest bits.
func (m *updateModel) isStakeFrozen(state updateState) bool {
	for range 16 {
		if state.isAnnounced {
			state = m.startEpoch(state)
		}
		if !slices.ContainsFunc(state.bonds[:], func(b bond) bool { return b.status != statusNone && b.status != statusDeleted }) {
			return false
		}
		var update [bondCount]bondUpdate
		for index := range state.bonds {
			if current := &state.bonds[index]; current.isInTable() && !current.isLeaving {
				current.exit = max(current.exit, recentNotice)
			}
			update[index] = m.listBondUpdates(state.bonds[index])[0]
		}
		state = m.computeNextEpoch(state, update)
	}
	return true
}

func (m *updateModel) listViolations(state updateState) []string {
	if state.event != "" {
		return []string{state.event}
	}
	debt := state.forfeitedTotal + state.payout
	for _, current := range state.bonds {
		debt += current.balance + current.paidAmount
	}
	return selectViolations(map[string]bool{
		treasuryDeficit: state.treasuryBalance < debt,
		stakeFrozen:     (m.property == "" || m.property == stakeFrozen) && m.isStakeFrozen(state),
	}, m.property, treasuryDeficit, stakeFrozen)
}

func (*updateModel) canonicalizeState(state updateState) updateState { return state }

func TestMajorityNeedsHonestStakeAndNoDishonestStake(t *testing.T) {
	for poolSize := 1; poolSize <= 1<<15; poolSize++ {
		if dishonestCount := poolSize * 3 / 10; dishonestCount >= getMajority(poolSize) || poolSize-dishonestCount < getMajority(poolSize) {
			t.Fatalf("%d dishonest checkers of %d decide or block an approval", dishonestCount, poolSize)
		}
	}
}

func TestUpdateRules(t *testing.T) {
	t.Parallel()
	check := func(name, property string, isDeep bool, mutation updateMutation, specs [bondCount]bondSpec) {
		var initial updateState
		for index, spec := range specs {
			if spec.isFounder {
				initial.bonds[index] = bond{status: statusActive, wasActive: true}
			} else if spec.isAbsent {
				initial.bonds[index].status = statusDeleted
			}
		}
		checkCase(t, initial, testCase[*updateModel]{name, property, isDeep, &updateModel{specs, mutation, property}})
	}
	founder, absent := bondSpec{isFounder: true}, bondSpec{isAbsent: true}
	honest, dishonest, both := [bondCount]bondSpec{founder, {}, absent}, [bondCount]bondSpec{founder, {isDishonest: true}, absent}, [bondCount]bondSpec{founder, {}, {isDishonest: true}}
	check("honest depositor", "", false, noUpdateMutation, honest)
	check("dishonest depositor", "", false, noUpdateMutation, dishonest)
	check("two depositors", "", true, noUpdateMutation, both)
	check("invalid keys", "", true, noUpdateMutation, [bondCount]bondSpec{{isFounder: true, isDishonest: true}, {}, {hasInvalidKeys: true}})
	// These three states must be reachable.
	check("full lifecycle", fullLifecycle, false, noUpdateMutation, honest)
	check("automatic refund", automaticRefund, false, noUpdateMutation, honest)
	check("forfeit while unbonding", offenderForfeits, false, noUpdateMutation, dishonest)
	// This is a limit, not a mutation.
	check("majority eclipsed", liveBondEjected, false, majorityEclipsed, honest)

	check("a quarter approves", honestForfeits, false, quarterApproves, honest)
	check("producers choose notices", stakeFrozen, false, noOverdueRule, honest)
	check("epochs can be rushed", liveBondEjected, false, noMinimumDuration, honest)
	check("certificates prove silence", liveBondEjected, false, silenceFromBitmaps, honest)
	check("a heartbeat needs readiness", liveBondEjected, false, heartbeatNeedsVote, honest)
	check("one unbonding epoch", offenderRepaid, false, oneEpochUnbonding, dishonest)
	check("only active bonds forfeit", offenderRepaid, false, onlyActiveForfeit, dishonest)
	check("producers choose deposits", stakeFrozen, false, producersSkipDeposits, honest)
	check("any amount executes", treasuryDeficit, false, anyAmountExecutes, honest)
	check("later treasury proof", treasuryDeficit, false, laterTreasuryProof, honest)
	check("unpaid rewards shared", treasuryDeficit, false, unpaidRewardsShared, honest)
	check("queued deposits shared", treasuryDeficit, false, queueNotReserved, both)
}
