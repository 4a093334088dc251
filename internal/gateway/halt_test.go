package gateway

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

// A gateway is not ready in a halt, so those behind it serve reads only if its status has the age.
func TestStatusHasAConfirmationAgeInAHalt(t *testing.T) {
	f := newFixture(t)
	block := network.BuildBlock(f.head)
	f.deliver(f.first, newBody(block), newFinal(block))
	f.scheduler.RunFor(10 * time.Second)
	f.receiveStatus(api.Status{ChainID: network.Chain.ID, Role: api.RoleGateway, FinalNumber: block.Header.Number, ConfirmationAgeMS: new(uint32(0))})
	if status, err := f.GetStatus(), f.checkCurrent(); err != nil || status.Ready || status.ConfirmationAgeMS == nil {
		t.Errorf("a read gives the error %v and the status is %+v, expected success and a confirmation age without readiness", err, status)
	}
}
