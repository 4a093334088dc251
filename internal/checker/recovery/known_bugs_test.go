package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/recovery"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// RecoveryQuery.KnownLimits names hosts, and not their numbers (journal/bugs/lost-copies-of-a-last-number.md).
func TestKnownBugWipedHostKeepsTheHigherCopyOfALoweredLastNumber(t *testing.T) {
	const firstOwner, higherNumber, lowerNumber = 3, 9, 8
	options := testchain.NewOptions()
	options.HostCount = firstOwner + wire.MaxAnswerLimitCount + 1
	f := &limitFixture{fixture: fixture{testChain: testchain.New(options), scheduler: looptest.NewScheduler(1)}}
	wiped, holders := f.newGuard(t, 0), []*recovery.Guard{f.newGuard(t, 1), f.newGuard(t, 2)}
	for host := firstOwner; host < options.HostCount; host++ {
		owner := f.newGuard(t, host)
		for index, lastNumber := range []uint64{higherNumber, lowerNumber} {
			owner.Signer.RestoreLastNumber(lastNumber)
			holders[index].HandleQuery(owner.Self, &wire.RecoveryQuery{SenderLimit: owner.Signer.GetLimit()})
			f.scheduler.RunFor(time.Second)
		}
	}
	for _, holder := range holders {
		for range 5 { // The host stops its queries once it counts the answer.
			f.sent = nil
			if wiped.HandleConnect(holder.Self); f.sent == nil {
				break
			}
			holder.HandleQuery(wiped.Self, f.sent.(*wire.RecoveryQuery))
			answer := f.sent.(*wire.RecoveryAnswer)
			answer.IsRecovering = false
			wiped.HandleAnswer(holder.Self, answer)
			f.scheduler.RunFor(time.Second)
		}
	}
	var violation error
	for host := firstOwner; host < options.HostCount; host++ {
		if lastNumber := wiped.Signer.GetPeerLimit(host).LastNumber; lastNumber != lowerNumber {
			violation = fmt.Errorf("the copy of host %d has the last number %d, expected %d", host, lastNumber, lowerNumber)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
