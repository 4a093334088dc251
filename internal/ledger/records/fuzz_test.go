package records

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

func FuzzDamagedValueIsAnErrorOrLeavesAWritableStore(f *testing.F) {
	original := storage.NewMemoryDatabase()
	store := requireValue(Open(original, network.Chain, NewDefaultRetention()))
	requireSuccess(store.PutCertificate(newCertificate(1)))
	requireSuccess(store.PutHighestCertificate(newCertificate(2)))
	requireSuccess(store.PutVotes(newCertificate(1).SealedHeader(), []protocol.Hash{{1}}, nil))
	requireValue(store.PutFraudProof(newProof(1, true, 0), fraud))
	var keys [][]byte
	requireSuccess(original.Scan([]byte{'r'}, []byte{'r' + 1}, func(key, value []byte) bool {
		f.Add(uint(len(keys)), slices.Clone(value))
		f.Add(uint(len(keys)), []byte{1})
		f.Add(uint(len(keys)), requireValue(cbor.Marshal(&voteBatch{Buckets: []int{-1}, Roots: make([]protocol.Hash, 1)})))
		keys = append(keys, slices.Clone(key))
		return true
	}))
	f.Fuzz(func(t *testing.T, keyIndex uint, value []byte) {
		database, key := original.Clone(), keys[keyIndex%uint(len(keys))]
		if key[1] == tableFormat && len(value) == 9 && binary.BigEndian.Uint64(value[1:]) > 1000 {
			t.Skip("the upgrade of version 1 takes time in proportion to its stored count of starts")
		}
		requireSuccess(database.Write(storage.Entry{Key: key, Value: value}))
		store, err := Open(database, network.Chain, NewDefaultRetention())
		if err != nil {
			return
		}
		_, eventsErr := store.ListEvents(0, 10)
		_, votesErr := store.GetVotes(1)
		_, highestErr := store.GetHighestCertificate()
		if err := store.PutCertificate(newCertificate(1 << 20)); err != nil && errors.Join(eventsErr, votesErr, highestErr) == nil {
			t.Fatalf("every read succeeded, but a write failed: %v", err)
		}
	})
}
