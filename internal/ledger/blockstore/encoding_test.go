package blockstore

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestLayoutOfALaterReleaseIsRefused(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.commitBlocks(1)
	f.check(f.store.updateMetadata(nil, func(next *metadata) { next.Layout = layoutVersion + 1 }))
	if _, err := Open(f.config); !errors.Is(err, storage.ErrFormat) {
		t.Errorf("error is %v, expected %v", err, storage.ErrFormat)
	}
}

func FuzzRecordIsRefusedOrSurvivesARewrite(fuzzer *testing.F) {
	f := newFixture(fuzzer, 1, nil)
	f.commitBlocks(2)
	f.check(f.database.Scan([]byte{'p'}, []byte{'p' + 1}, func(_, value []byte) bool {
		fuzzer.Add(slices.Clone(value))
		return true
	}))
	fuzzer.Add(newRecordEntry(nil, &protocol.CertifiedList{}).Value)
	fuzzer.Add(newRecordEntry(nil, &protocol.VoidCertificate{Height: 3}).Value)
	fuzzer.Fuzz(func(t *testing.T, value []byte) {
		checkRewrite[metadata](t, value)
		checkRewrite[finalRecord](t, value)
		checkRewrite[Body](t, value)
		checkRewrite[protocol.CertifiedList](t, value)
		checkRewrite[protocol.VoidCertificate](t, value)
	})
}

// checkRewrite requires that value is refused with a known error, or gives a record whose encoding is stable.
func checkRewrite[T any](t *testing.T, value []byte) {
	record, rewritten := new(T), new(T)
	if err := decodeRecord(value, record); errors.Is(err, ErrCorrupt) || errors.Is(err, storage.ErrFormat) {
		return
	} else if err != nil {
		t.Fatalf("%T: error is %v, expected %v or %v", record, err, ErrCorrupt, storage.ErrFormat)
	}
	encoded := newRecordEntry(nil, record).Value
	if err := decodeRecord(encoded, rewritten); err != nil || !bytes.Equal(newRecordEntry(nil, rewritten).Value, encoded) {
		t.Fatalf("record %+v is %+v after a rewrite, with error %v", record, rewritten, err)
	}
}
