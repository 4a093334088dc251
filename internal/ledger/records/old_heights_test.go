package records

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// Replaced producers can sign any number of headers for the heights below 2,000.
func TestRecordsOfOldHeightsDisplaceNoLaterOnes(t *testing.T) {
	const finalHeight = 5000
	retention := NewDefaultRetention()
	retention.SealedFraudSize = 3 * minCharge
	store := requireValue(Open(storage.NewMemoryDatabase(), network.Chain, retention))
	requireSuccess(store.PutCertificate(newCertificate(finalHeight)))
	later := newProof(finalHeight-1, true, 0)
	requireValue(store.PutFraudProof(later, fraud))
	for index, height := range []uint64{10, 11, 12, 13, 14, 14, 14, 14, 1, 2, 3} {
		old := newProof(height, true, 0)
		old.Header.TimestampMS = uint64(index)
		requireValue(store.PutFraudProof(old, fraud))
	}
	if store.FindRecord(GetFraudProofKey(later)) == nil {
		t.Error("proofs of old heights have evicted a later one")
	}
	putDoubleSeal := func(height uint64) bool {
		return requireValue(store.PutEvidence(&protocol.Evidence{Kind: protocol.EvidenceDoubleSeal, Headers: [2]protocol.SealedHeader{{Header: protocol.Header{Height: height}}}}))
	}
	for height := range uint64(MaxDoubleSealCount) {
		putDoubleSeal(height)
	}
	if isOldStored, isOpenStored := putDoubleSeal(MaxDoubleSealCount), putDoubleSeal(finalHeight+1); isOldStored || !isOpenStored {
		t.Errorf("beyond the limit, storing an old double seal returns %t and one of the open height %t, expected false and true", isOldStored, isOpenStored)
	}
}
