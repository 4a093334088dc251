package survey_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// countRounds has requesters send a new nonce every second for duration, and every host send answer to each query.
func (f *fixture) countRounds(duration time.Duration, answer wire.RecoveryAnswer, requesters ...int) (count int) {
	for step := range uint64(duration / (100 * time.Millisecond)) {
		queryCount := len(f.queries)
		for _, host := range requesters {
			f.deliverMessage(host, &wire.SurveyRequest{Nonce: step / 10})
		}
		if f.scheduler.RunFor(100 * time.Millisecond); len(f.queries) > queryCount {
			count++
			for host := range hostCount {
				f.deliverMessage(host, f.signAnswer(host, answer))
			}
		}
	}
	return count
}

func TestServedRequesterIsDelayedUnlessItIsNeeded(t *testing.T) {
	f := newFixture(t)
	f.isFinalityLive = true
	rotation := time.Duration(len(f.Chain.GetGenesisEpoch().Producers)) * time.Second
	requireRounds := func(name string, count, minCount, maxCount int) {
		t.Helper()
		if count < minCount || count > maxCount {
			t.Errorf("%s: %d rounds started, expected %d to %d", name, count, minCount, maxCount)
		}
	}
	requireRounds("answers of recovering hosts", f.countRounds(4*rotation, wire.RecoveryAnswer{IsRecovering: true}, requester), 4, 5)
	// The delays are 8, 16, 32, 64 and 64 s.
	requireRounds("pool quorums", f.countRounds(3*time.Minute, wire.RecoveryAnswer{}, requester), 5, 5)
	requireRounds("during the delay", f.countRounds(rotation, wire.RecoveryAnswer{}, requester), 0, 0)
	requireRounds("another requester", f.countRounds(rotation, wire.RecoveryAnswer{}, requester, 0), 1, 1)
	f.isFinalityLive = false
	requireRounds("overdue block", f.countRounds(3*rotation, wire.RecoveryAnswer{}, requester), 3, 4)
	f.isFinalityLive, f.finalNumber = true, 5
	requireRounds("blocks after the stall", f.countRounds(3*rotation, wire.RecoveryAnswer{}, requester), 3, 4)
	f.finalNumber = 100
	f.scheduler.RunFor(3 * time.Minute)
	requireRounds("after a pause", f.countRounds(20*time.Second, wire.RecoveryAnswer{}, requester), 2, 2)
}
