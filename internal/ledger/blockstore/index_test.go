package blockstore

import (
	"testing"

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
	if other := newFixture(t, 1, nil); other.store.indexSecret.getRunKey(kindAccount, similar) == f.store.indexSecret.getRunKey(kindAccount, similar) {
		t.Error("two stores have the same key for an address")
	}
}
