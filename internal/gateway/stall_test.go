package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

func TestStalledGatewayRefusesTransfersItself(t *testing.T) {
	f := newFixture(t)
	for _, expected := range []error{nil, errStalled} {
		f.scheduler.RunFor(time.Second)
		if _, errs := f.SubmitTransfers([]protocol.Transfer{network.NewTransfer(0, 1, 1, 0)}); !errors.Is(errs[0], expected) {
			t.Errorf("error is %v, expected %v", errs[0], expected)
		}
		f.scheduler.RunFor(time.Minute)
	}
}
