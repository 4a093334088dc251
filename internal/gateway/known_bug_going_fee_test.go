package gateway

import (
	"fmt"
	"maps"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// Nothing proves an upstream's role or distance, and a median of all upstreams never changes in a cycle of gateways.
func TestKnownBugFalseHopCountDecidesTheGoingFee(t *testing.T) {
	newStatus := func(fee uint64, hopCount int) *api.Status {
		return &api.Status{Role: api.RoleGateway, Ready: true, GoingFee: &fee, GoingFeeHops: hopCount}
	}
	var violation error
	if fee, _ := selectSuggestedFee(maps.All(map[wire.Peer]*api.Status{0: newStatus(5, 2), 1: newStatus(5, 2), 2: newStatus(1000, 1)})); fee != 5 {
		violation = fmt.Errorf("the going fee is %d, expected the 5 of the honest majority", fee)
	}
	knownbug.ExpectFailure(t, violation)
}
