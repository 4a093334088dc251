package gateway

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// An export takes its lists from the block store. If producers and hosts have lost their disks, the next blocks have no other source.
func TestKnownBugGatewayStoresNoListsForItsExport(t *testing.T) {
	f := newFixture(t)
	block, proposal := network.BuildBlock(f.head), network.ProposeList(0, 0, network.NewTransfer(0, 1, 5, 0))
	network.SetLists(block, proposal)
	f.deliver(f.first, newBody(block), newFinal(block), &wire.CertifiedList{List: *network.CertifyList(proposal)})
	f.requireHead(block)
	lists, err := f.Ledger.Store.GetLists()
	if f.check(err); len(lists) != 1 {
		err = fmt.Errorf("the gateway stores %d lists, and its head's certificate names 1", len(lists))
	}
	knownbug.ExpectFailure(t, err)
}
