package client_test

import (
	"errors"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// The last block has the local time, as on a clock that is behind by the halt's length. A live chain gives the same answer.
func TestKnownBugClockThatIsBehindHidesAHaltFromANewClient(t *testing.T) {
	f := newFixture(t)
	f.SetHalted(true)
	f.AddBlock()
	var violation error
	if _, err := f.openClient().GetAccount(f.ctx, testchain.GetAddress(0)); !errors.Is(err, client.ErrHalted) {
		f.requireSuccess(err)
		violation = errors.New("the read during the halt gave no error, expected ErrHalted")
	}
	knownbug.ExpectFailure(t, violation)
}
