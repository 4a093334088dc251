package gateway

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

// A gateway of release 0.2.0 states no confirmation age, and is ready while any of its upstream gateways is.
func TestUpstreamWithoutAConfirmationAgeConfirmsOnlyANewHead(t *testing.T) {
	f := newFixture(t)
	block := network.BuildBlock(f.head)
	upstream := api.Status{ChainID: network.Chain.ID, Role: api.RoleGateway, FinalNumber: block.Header.Number, Ready: true}
	f.deliver(f.first, newBody(block), newFinal(block))
	f.receiveStatus(upstream)
	f.check(f.checkCurrent())
	f.scheduler.RunFor(time.Second)
	f.receiveStatus(upstream)
	if status, err := f.GetStatus(), f.checkCurrent(); err == nil || status.Ready {
		t.Errorf("once the next block is overdue, a read gives the error %v and the status is %+v, expected a refusal and no readiness", err, status)
	}
}
