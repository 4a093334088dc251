package survey_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// checkRoundsOfServedRequesters returns a violation if requesters start a round in each of the coordinator's epochs.
func (f *fixture) checkRoundsOfServedRequesters(selectRequester func(rotation int) int) error {
	const rotationCount = 4
	count := 0
	for rotation := range rotationCount {
		count += f.countRounds(time.Duration(len(f.Chain.GetGenesisEpoch().Producers))*time.Second, wire.RecoveryAnswer{}, selectRequester(rotation))
	}
	if count < rotationCount {
		return nil
	}
	return fmt.Errorf("%d rounds started in %d of the coordinator's epochs, although every host has recovered", count, rotationCount)
}

// Each request is what a restart sends (journal/imposed-work.md).
func TestKnownBugRequestersThatTakeTurnsKeepSurveysRunning(t *testing.T) {
	f := newFixture(t)
	f.isFinalityLive = true
	knownbug.ExpectFailure(t, f.checkRoundsOfServedRequesters(func(rotation int) int { return rotation }))
}

// A host that trusts its record needs these rounds for late answers (journal/imposed-work.md).
func TestKnownBugOneRequesterKeepsSurveysRunningJustAfterAStall(t *testing.T) {
	f := newFixture(t)
	f.countRounds(5*time.Second, wire.RecoveryAnswer{}, requester)
	f.isFinalityLive, f.finalNumber = true, 5
	knownbug.ExpectFailure(t, f.checkRoundsOfServedRequesters(func(int) int { return requester }))
}
