package finality_test

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

func FuzzStoredAlarmIsRestoredOrRefused(f *testing.F) {
	for _, alarm := range []map[string]any{
		{"Version": 1, "Reason": "conflict", "Evidence": map[string]any{"Certificates": []*protocol.Certificate{blocks[1].Certificate}}},
		{"Version": 1, "Reason": "conflict", "Evidence": map[string]any{"Voids": []any{nil}}},
		{"Version": 1},
	} {
		value, err := cbor.Marshal(alarm)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		node := &fixture{t: t, MemoryDatabase: storage.NewMemoryDatabase()}
		store, err := records.Open(node, network.Chain, records.NewArchiveRetention())
		if err := errors.Join(err, node.Write(storage.Entry{Key: []byte("alarm"), Value: value})); err != nil {
			t.Fatal(err)
		}
		tracker, err := finality.Open(finality.Options{Chain: network.Chain, Network: node, Database: node, Records: store, Logger: slog.New(slog.DiscardHandler)})
		if errors.Is(err, storage.ErrFormat) || len(value) == 0 {
			return
		}
		if err != nil || tracker.GetAlarm() == "" {
			t.Fatalf("the tracker has no alarm, error %v", err)
		}
		tracker.SendEvidence(0)
	})
}
