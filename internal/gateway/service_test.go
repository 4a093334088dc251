package gateway

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

func TestNewHeadNeedsACurrentUpstreamNearIt(t *testing.T) {
	for _, test := range []struct {
		number            uint64
		isReady, expected bool
	}{{1, true, true}, {3, true, true}, {4, true, false}, {1, false, false}} {
		f := newFixture(t)
		block := network.BuildBlock(f.head)
		f.deliver(f.first, newBody(block), newFinal(block))
		if f.checkCurrent() == nil {
			t.Error("a new head counts as the latest, although no upstream answers")
		}
		f.receiveStatus(api.Status{ChainID: network.Chain.ID, Role: api.RoleGateway, FinalNumber: test.number, Ready: test.isReady})
		if err := f.checkCurrent(); (err == nil) != test.expected {
			t.Errorf("behind the upstream %+v, a read at number 2 gives the error %v", test, err)
		}
	}
}

// Without the age in the status, gateways that list each other would renew one confirmation without end.
func TestStatusPassesOnTheAgeOfTheConfirmation(t *testing.T) {
	const upstreamAgeMS = 3000
	f := newFixture(t)
	block := network.BuildBlock(f.head)
	f.deliver(f.first, newBody(block), newFinal(block))
	f.receiveStatus(api.Status{ChainID: network.Chain.ID, Role: api.RoleGateway, FinalNumber: block.Header.Number, Ready: true, ConfirmationAgeMS: new(uint32(upstreamAgeMS))})
	f.check(f.checkCurrent())
	if ageMS := f.GetStatus().ConfirmationAgeMS; ageMS == nil {
		t.Error("the status has no confirmation age")
	} else if *ageMS < upstreamAgeMS {
		t.Errorf("the confirmation age is %d ms, expected at least the upstream's %d", *ageMS, upstreamAgeMS)
	}
	f.scheduler.RunFor(time.Second)
	if status, err := f.GetStatus(), f.checkCurrent(); err == nil || status.Ready || status.ConfirmationAgeMS != nil {
		t.Errorf("once the next block is overdue, a read gives the error %v and the status is %+v, expected a refusal and no confirmation age", err, status)
	}
}
