package records

import (
	"math/rand/v2"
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

func TestNoEventIsSkippedAfterTheLossOfASession(t *testing.T) {
	for name, getLostKeys := range map[string]func(lost session) []storage.Entry{
		"nothing":    func(session) []storage.Entry { return nil },
		"its record": func(lost session) []storage.Entry { return []storage.Entry{{Key: makeKey(tableSession, lost.start)}} },
		"its record and events": func(lost session) []storage.Entry {
			return []storage.Entry{{Key: makeKey(tableSession, lost.start)}, {Key: makeKey(tableEvent, lost.start), End: makeKey(tableEvent, lost.last+1)}}
		},
	} {
		for seed := range uint64(16) {
			database, random, lostIndex := storage.NewMemoryDatabase(), rand.New(rand.NewPCG(seed, 0)), 1+int(seed%2)
			var store *Store
			for number := range uint64(3) {
				store = requireValue(OpenWithRandom(database, network.Chain, NewDefaultRetention(), random))
				requireSuccess(store.PutCertificate(newCertificate(number + 1)))
			}
			previous, lost := store.sessions[lostIndex-1], store.sessions[lostIndex]
			if entries := getLostKeys(lost); entries != nil {
				requireSuccess(database.Write(append(entries, storage.Entry{Key: []byte(storage.RepairKey), Value: []byte{1}})...))
			}
			store = requireValue(OpenWithRandom(database, network.Chain, NewDefaultRetention(), random))
			requireSuccess(store.PutCertificate(newCertificate(4)))
			next, _ := store.GetNextSequence(previous.last)
			if event := requireValue(store.ListEvents(previous.last, 1))[0]; (event.Sequence == next) != (name == "nothing") || next == event.Sequence && next != lost.last {
				t.Fatalf("with the loss of %s and seed %d, the next sequence is %d and the next event %+v", name, seed, next, event)
			}
		}
	}
}
