package gateway

import (
	"testing"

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
