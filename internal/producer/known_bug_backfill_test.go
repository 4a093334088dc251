package producer_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

func TestKnownBugBlockBetweenTwoThatHostsHaveLostIsNotRebuilt(t *testing.T) {
	n, _ := loseOldBlocks(t)
	dropMessages(n, func(_, _ wire.Peer, request *wire.FinalRequest) bool {
		return request.Number == 2 || request.Number == 4
	})
	n.runFor(15 * time.Second)
	store := n.nodes[0].producer.Ledger.Store
	for _, number := range []uint64{1, 5} {
		_, err := store.GetFinal(number)
		n.check(err)
	}
	_, err := store.GetFinal(3)
	knownbug.ExpectFailure(t, err)
}
