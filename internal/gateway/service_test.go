package gateway

import (
	"testing"

	"github.com/sitarapay/bucketchain/api"
)

func TestNewHeadIsOldWhileEveryUpstreamIsBehind(t *testing.T) {
	for _, isUpstreamReady := range []bool{true, false} {
		f := newFixture(t)
		block := network.BuildBlock(f.head)
		f.deliver(f.first, newBody(block), newFinal(block))
		if f.checkCurrent() == nil {
			t.Error("a new head counts as the latest, although no upstream answers")
		}
		f.receiveStatus(api.Status{ChainID: network.Chain.ID, Role: api.RoleGateway, FinalNumber: 1, Ready: isUpstreamReady})
		if err := f.checkCurrent(); (err == nil) != isUpstreamReady {
			t.Errorf("behind an upstream whose ready is %t, a read gives the error %v", isUpstreamReady, err)
		}
	}
}
