package model

import (
	"fmt"
	"testing"
)

// The migration model starts after number U of version 2, with one list whose deadline is U + 1. Version 2 may still
// certify or void U + 1 at the next height. Hosts stop and migrate in any order, and may start the old release again.
// Version 3 has a valid header at that height, and another at the height after it, which needs a void certificate.
const (
	stalledMigration  = "migrated hosts cannot certify the next number"
	redirectedPayouts = "final block under a configuration that no honest operator signed"
	honestConvicted   = "evidence convicts an honest checker"
	successorReverts  = "a successor genesis that reverts a final block verifies"
	migratedBlock     = "a block of version 3 is final although the old release voided its height"
)

func TestMigrationRules(t *testing.T) {
	checkCases(t, migrationState{}, []testCase[migrationModel]{
		{name: "rules", model: migrationModel{}},
		// This state must be reachable.
		{"old void certificate", migratedBlock, false, migrationModel{reportsMigratedBlock: true}},

		{"plan without stop statements", fork, false, migrationModel{needsNoStatements: true}},
		{"old last number deleted", fork, false, migrationModel{deletesLastNumber: true}},
		{"old void votes count", fork, false, migrationModel{countsOldVoids: true}},
		{"old votes are evidence", honestConvicted, false, migrationModel{convictsForOldVotes: true}},
		{"recorded height kept", stalledMigration, false, migrationModel{keepsRecordedHeight: true}},
		{"lists dropped", omission, false, migrationModel{dropsLists: true}},
		{"recovery floor dropped", omission, false, migrationModel{dropsFloor: true}},
		{"unsigned first configuration", redirectedPayouts, false, migrationModel{acceptsUnsignedConfiguration: true}},
		{"old stop statements count for a successor", successorReverts, false, migrationModel{countsOldStatements: true}},
	})
}

type migrationModel struct {
	reportsMigratedBlock bool

	needsNoStatements, deletesLastNumber, countsOldVoids, convictsForOldVotes, keepsRecordedHeight bool
	dropsLists, dropsFloor, acceptsUnsignedConfiguration, countsOldStatements                      bool
}

type migratingHost struct {
	// These fields are history, which no loss erases.
	hasConfirmed, hasStatement, hasOldVote, hasOldVoid, hasVoteWithoutList bool
	hasNewVote                                                             [2]bool

	// hasFloor excludes U + 1, after a recovery without a record.
	hasList, hasFloor, hasLastNumber, isMigrated, hasForgedPlan bool
	// recordedHeight is that of version 3's record. It counts from U's height.
	recordedHeight uint8
}

type migrationState [hostCount]migratingHost

func (s migrationState) hasQuorum(isCounted func(migratingHost) bool) bool {
	count := 0
	for _, host := range s {
		if isCounted(host) {
			count++
		}
	}
	return count >= honestQuorum
}

func (m migrationModel) expandState(state migrationState, emit emitFunc[migrationState]) {
	isStopped := state.hasQuorum(func(h migratingHost) bool { return h.hasStatement })
	isVoided := m.countsOldVoids && state.hasQuorum(func(h migratingHost) bool { return h.hasOldVoid })
	for index, host := range state {
		emitIf := func(isEnabled bool, description string, edit func(*migratingHost)) {
			if next := state; isEnabled {
				edit(&next[index])
				emit(next, func() string { return fmt.Sprintf("host %d %s", index, description) })
			}
		}
		// The old release refuses migrated data, but runs on a copy of the old data with the last number beside the keys.
		canSignOld := !host.hasLastNumber && !host.hasFloor && !host.hasOldVote && !host.hasOldVoid
		emitIf(canSignOld && !host.isMigrated, "confirms the list", func(h *migratingHost) { h.hasConfirmed, h.hasList = true, true })
		emitIf(canSignOld, "votes in version 2", func(h *migratingHost) { h.hasOldVote = true })
		emitIf(canSignOld, "voids in version 2", func(h *migratingHost) { h.hasOldVoid = true })
		emitIf(canSignOld && !host.isMigrated, "recovers without its record", func(h *migratingHost) { h.hasList, h.hasFloor = false, true })
		emitIf(!host.isMigrated && !host.hasOldVote && !host.hasFloor, "signs a stop statement", func(h *migratingHost) { h.hasStatement, h.hasLastNumber = true, true })
		canMigrate := !host.isMigrated && (isStopped || m.needsNoStatements)
		emitIf(canMigrate, "migrates", m.migrateHost)
		emitIf(canMigrate && m.acceptsUnsignedConfiguration, "migrates with a forged plan", func(h *migratingHost) { m.migrateHost(h); h.hasForgedPlan = true })
		for height := uint8(1); height <= 2; height++ {
			emitIf(host.isMigrated && !host.hasFloor && host.recordedHeight < height && (height == 1 || isVoided), fmt.Sprint("votes in version 3 at height ", height), func(h *migratingHost) {
				h.hasNewVote[height-1], h.hasVoteWithoutList, h.recordedHeight = true, !h.hasList, height
			})
		}
	}
}

func (m migrationModel) migrateHost(host *migratingHost) {
	host.isMigrated, host.hasList, host.hasFloor = true, host.hasList && !m.dropsLists, host.hasFloor && !m.dropsFloor
	if host.hasLastNumber = host.hasLastNumber && !m.deletesLastNumber; m.keepsRecordedHeight && (host.hasOldVote || host.hasOldVoid) {
		host.recordedHeight = 1
	}
}

func (migrationModel) canonicalizeState(state migrationState) migrationState { return state }

func (m migrationModel) listViolations(state migrationState) []string {
	isOldFinal := state.hasQuorum(func(h migratingHost) bool { return h.hasOldVote })
	isNewFinal := state.hasQuorum(func(h migratingHost) bool { return h.hasNewVote[0] })
	violations := map[string]bool{
		fork:              isNewFinal && (isOldFinal || state.hasQuorum(func(h migratingHost) bool { return h.hasNewVote[1] })),
		omission:          state.hasQuorum(func(h migratingHost) bool { return h.hasConfirmed }) && state.hasQuorum(func(h migratingHost) bool { return h.hasVoteWithoutList }),
		redirectedPayouts: state.hasQuorum(func(h migratingHost) bool { return h.hasForgedPlan && h.hasNewVote[0] }),
		successorReverts:  isNewFinal && m.countsOldStatements && state.hasQuorum(func(h migratingHost) bool { return h.hasStatement }),
		migratedBlock:     m.reportsMigratedBlock && isNewFinal && state.hasQuorum(func(h migratingHost) bool { return h.hasOldVoid }),
	}
	for _, host := range state {
		violations[honestConvicted] = violations[honestConvicted] || m.convictsForOldVotes && host.hasOldVote && host.hasNewVote[0]
		// With the dishonest host silent, every honest host must be able to vote. A floor blocks it in any version.
		violations[stalledMigration] = violations[stalledMigration] || host.recordedHeight > 0 && !host.hasNewVote[0]
	}
	return selectViolations(violations, "", fork, omission, redirectedPayouts, successorReverts, migratedBlock, honestConvicted, stalledMigration)
}
