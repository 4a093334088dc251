package gateway

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// An alarm closes the loop, so the gateway executes no further block. A successor needs the state before the disputed number.
func TestKnownBugGatewayThatIsBehindAtAnAlarmNeverReachesTheLastValidBlock(t *testing.T) {
	f := newFixture(t)
	valid := network.BuildBlock(f.head)
	f.receiveAlarm(network.BuildBlock(valid).Certificate, network.BuildBlock(valid, network.NewTransfer(0, 1, 5, 0)).Certificate)
	if f.tracker.GetAlarm() == "" {
		t.Fatal("the gateway has no alarm")
	}
	f.deliver(f.first, newBody(valid), newFinal(valid))
	f.scheduler.RunFor(5 * time.Second)
	_, violation := f.Ledger.Store.GetFinal(valid.Header.Number)
	knownbug.ExpectFailure(t, violation)
}
