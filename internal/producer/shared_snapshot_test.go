package producer_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestSnapshotOfNumberZeroIsNotOfferedAfterTheFirstBlock(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	getOfferedNumber := func() uint64 {
		answer, err := n.nodes[0].producer.AnswerGateway(&wire.SnapshotRequest{})
		if err != nil {
			t.Fatal(err)
		}
		return answer.(*wire.SnapshotManifest).Certificate.Header.Number
	}
	if number := getOfferedNumber(); number != 0 {
		t.Fatalf("the first offer has number %d, expected 0", number)
	}
	if n.waitForBlocks(3, 10*time.Second); getOfferedNumber() == 0 {
		t.Error("the offer still has number 0 after 3 blocks")
	}
}
