package producer_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

func TestOldBlocksThatNoProducerStoresAreRebuiltFromHosts(t *testing.T) {
	const lastLostNumber = 5
	n := newNetwork(t, 4, nil)
	n.startAll()
	ids := n.runWithLoad(0, lastLostNumber+2)
	n.runFor(50 * time.Millisecond)
	for _, node := range n.getProducers() {
		stored := node.producer.Ledger
		n.check(stored.Store.WriteSnapshot(stored.Store.GetHead(), stored.GetState().OpenSnapshot()))
		n.check(node.database.Write(storage.Entry{Key: []byte("pf"), End: binary.BigEndian.AppendUint64([]byte("pf"), lastLostNumber+1)}))
		n.check(node.database.Sync())
	}
	n.restart(0, 1, 2, 3)
	store := n.nodes[0].producer.Ledger.Store
	if store.HasEveryBlock() {
		t.Fatal("the producer has lost no block")
	}
	n.waitUntil(5*time.Second, "the producer has every block", store.HasEveryBlock)
	n.waitForReceipts(0, ids, 0)
}
