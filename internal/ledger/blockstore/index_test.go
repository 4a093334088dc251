package blockstore

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestAddressWithTheSamePrefixSharesNoIndexEntry(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.commitBlocks(5)
	similar := f.keys[0].Address()
	similar[len(similar)-1] ^= 1
	for _, location := range []string{"memory", "a run"} {
		for address, expectedAny := range map[protocol.Address]bool{f.keys[0].Address(): true, similar: false} {
			readCount := 0
			f.check(f.store.visitTransactions(kindAccount, address, 0, End, func(*Transaction) bool { readCount++; return true }))
			if readCount > 0 != expectedAny {
				t.Errorf("a lookup of %s in %s read %d transactions", address, location, readCount)
			}
		}
		f.open()
	}
	if other := newFixture(t, 1, nil); other.store.indexer.secret.getRunKey(kindAccount, similar) == f.store.indexer.secret.getRunKey(kindAccount, similar) {
		t.Error("two stores have the same key for an address")
	}
}

// hookedDatabase calls onView before each View.
type hookedDatabase struct {
	storage.Database
	onView func()
}

func (d *hookedDatabase) View(key []byte, visit func([]byte)) error {
	d.onView()
	return d.Database.View(key, visit)
}

func TestPruningDuringALookupShortensThePage(t *testing.T) {
	database := &hookedDatabase{onView: func() {}}
	f := newFixture(t, 1, func(config *Config) { database.Database, config.Database = config.Database, database })
	f.commitBlocks(10)
	f.writeSnapshot(f.store)
	f.open()
	database.onView = func() {
		database.onView, f.store.RetentionBlocks = func() {}, 5
		f.maintain()
	}
	page, firstNumber, err := f.store.ListAccountTransactions(f.keys[0].Address(), 0, End, 100)
	if err != nil || firstNumber != 6 || len(page) == 0 || page[len(page)-1].Position.Number < firstNumber {
		t.Errorf("the page has %d transactions from number %d on and the error %v, expected those from number 6 on", len(page), firstNumber, err)
	}
}
