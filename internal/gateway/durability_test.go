package gateway

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

func TestServedBlockSurvivesACrash(t *testing.T) {
	f := newFixture(t)
	block := f.head
	for nonce := range uint64(3) { // The maintenance after the first commit syncs too.
		block = network.BuildBlock(block, network.NewTransfer(0, 1, 5, nonce))
		f.deliver(f.first, newBody(block), newFinal(block))
	}
	f.requireHead(block)
	f.options.Database.(*storage.MemoryDatabase).Crash(0)
	store, err := ledger.OpenStore(network.Chain, f.options.Database, f.options.FileSystem, f.options.Settings.Settings, f.options.Logger)
	if f.check(err); store.GetHead().Header != block.Header {
		t.Errorf("the stored head has number %d, expected %d", store.GetHead().Header.Number, block.Header.Number)
	}
}
