package producer_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// loseOldBlocks restarts every producer without the blocks 1 to 5, and returns the IDs of the chain's transfers.
func loseOldBlocks(t *testing.T) (*network, []protocol.Hash) {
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
	return n, ids
}

func TestOldBlocksThatNoProducerStoresAreRebuiltFromHosts(t *testing.T) {
	n, ids := loseOldBlocks(t)
	store := n.nodes[0].producer.Ledger.Store
	if store.HasEveryBlock() {
		t.Fatal("the producer has lost no block")
	}
	n.waitUntil(5*time.Second, "the producer has every block", store.HasEveryBlock)
	n.waitForReceipts(0, ids, 0)
}

func TestBlockBetweenTwoThatHostsHaveLostIsRebuilt(t *testing.T) {
	n, _ := loseOldBlocks(t)
	dropMessages(n, func(_, _ wire.Peer, request *wire.FinalRequest) bool {
		return request.Number == 2 || request.Number == 4
	})
	n.runFor(15 * time.Second)
	store := n.nodes[0].producer.Ledger.Store
	for _, number := range []uint64{1, 3, 5} {
		_, err := store.GetFinal(number)
		n.check(err)
	}
}

func TestProducersWithEmptyDisksConfirmNoHead(t *testing.T) {
	requireNoOldBalance(t, func(n *network) { n.wipe(0, 1, 2, 3) })
}

func TestProducersBehindTheirLogsConfirmNoHead(t *testing.T) {
	requireNoOldBalance(t, func(n *network) {
		n.crash(0, 1, 2, 3)
		for _, node := range n.getProducers() {
			node.database = storage.NewMemoryDatabase()
		}
	})
}

// requireNoOldBalance stops the hosts, and restarts the producers after loseBlocks.
func requireNoOldBalance(t *testing.T, loseBlocks func(*network)) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.runWithLoad(0, 6)
	for index := len(n.getProducers()); index < len(n.nodes); index++ {
		n.crash(index)
	}
	loseBlocks(n)
	n.restart(0, 1, 2, 3)
	for range 50 {
		n.runFor(100 * time.Millisecond)
		if account, err := n.nodes[0].producer.GetAccount(protocol.Address{}); err == nil {
			t.Fatalf("the producer serves number %d, and number %d is final", account.Certificate.Header.Number, n.getFinalNumber())
		}
	}
}
