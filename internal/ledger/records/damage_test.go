package records

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

func TestRecordWithoutDataIsRemovedAndStorableAgain(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		database := storage.NewMemoryDatabase()
		store := requireValue(Open(database, network.Chain, NewDefaultRetention()))
		for height := range uint64(3) {
			requireValue(store.PutFraudProof(newProof(height, true, 0), fraud))
		}
		proof := newProof(1, true, 0)
		requireSuccess(database.Write(storage.Entry{Key: makeKey(tableData, store.FindRecord(GetFraudProofKey(proof)).Sequence)}))
		if isRestarted {
			store = requireValue(Open(database, network.Chain, NewDefaultRetention()))
		} else {
			requireValue(store.GetSealedFraudProof(proof.Header.Hash()))
		}
		if count := len(store.ListRecords(0, 9, wire.KindSealedFraud)); count != 2 || !requireValue(store.PutFraudProof(proof, fraud)) {
			t.Errorf("isRestarted %t: %d records are listed, expected 2 and that the lost one is new", isRestarted, count)
		}
	}
}

func TestLostKeyHidesNoEarlierCertificate(t *testing.T) {
	for expected, key := range map[uint64][]byte{3: makeKey(tableLatest), 2: makeKey(tableCertificate, 3)} {
		database := storage.NewMemoryDatabase()
		store := requireValue(Open(database, network.Chain, NewDefaultRetention()))
		for number := range uint64(3) {
			requireSuccess(store.PutCertificate(newCertificate(number + 1)))
		}
		requireSuccess(database.Write(storage.Entry{Key: key}))
		if number := requireValue(Open(database, network.Chain, NewDefaultRetention())).GetLatestCertificate().Header.Number; number != expected {
			t.Errorf("without the key %q the latest number is %d, expected %d", key, number, expected)
		}
	}
}
