package records

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestFinalHeaderIsFoundAmongVoidHeightsAndMissingCertificates(t *testing.T) {
	chain := testchain.New(testchain.NewOptions()).Chain
	rapid.Check(t, func(t *rapid.T) {
		store, err := Open(storage.NewMemoryDatabase(), chain, NewArchiveRetention())
		if err != nil {
			t.Fatal(err)
		}
		isStored, header := map[protocol.Header]bool{}, protocol.Header{ChainID: chain.ID}
		for range 20 {
			header.Number, header.Height = header.Number+1, header.Height+rapid.Uint64Range(1, 4).Draw(t, "heightStep")
			if isStored[header] = rapid.Bool().Draw(t, "isStored"); isStored[header] {
				if err := store.PutCertificate(&protocol.Certificate{Header: header}); err != nil {
					t.Fatal(err)
				}
			}
		}
		for header, expected := range isStored {
			isFound, err := store.HasFinalHeader(header.Height, header.Hash())
			isOtherFound, _ := store.HasFinalHeader(header.Height, protocol.Hash{1})
			if err != nil || isFound != expected || isOtherFound {
				t.Fatalf("at height %d the results are %t and %t with the error %v, expected %t and false", header.Height, isFound, isOtherFound, err, expected)
			}
		}
	})
}
