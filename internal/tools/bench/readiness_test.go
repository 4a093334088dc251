package bench

import (
	"math"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

type emptyAccounts struct{}

func (emptyAccounts) GetAccounts(addresses []protocol.Address) []trie.Slot {
	return make([]trie.Slot, len(addresses))
}

func TestDrainTimeoutOutlastsAWaitingTransfer(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, time.Second, 5 * time.Second} {
		pool, entry := mempool.New(mempool.NewConfig(100), emptyAccounts{}, mempool.Head{}), mempool.NewEntry(protocol.Hash{}, protocol.Transfer{Nonce: 1, Expiry: math.MaxUint64})
		if err := pool.Add([]*mempool.Entry{entry}, mempool.Local)[0]; err != nil {
			t.Fatal(err)
		}
		timeout := computeDrainTimeout(interval)
		for elapsed := interval; elapsed < timeout; elapsed += interval {
			pool.Finalize(mempool.Head{Number: uint64(elapsed / interval), TimestampMS: uint64(elapsed.Milliseconds())}, nil)
		}
		if pool.Get(entry.ID) != nil {
			t.Errorf("at a block interval of %s, the transfer is still pending after the timeout of %s", interval, timeout)
		}
	}
}
