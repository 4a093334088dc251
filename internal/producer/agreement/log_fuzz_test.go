package agreement

import (
	"bytes"
	"errors"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

func FuzzLogRecordIsRefusedOrSurvivesARewrite(f *testing.F) {
	record := &logRecord{InstanceID: protocol.InstanceID{Height: 7}, Messages: []wire.OrderingMessage{{Step: 1, Signer: 2}}, FirstHeight: 6, NonVotingHeight: 3}
	for _, seed := range [][]byte{record.encode(), append([]byte{1, 0}, record.encode()[1:]...), new(logRecord).encode(), {logVersion + 1, 0xa0}, nil} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		record, err := decodeLogRecord(encoded)
		if err != nil {
			if !errors.Is(err, storage.ErrFormat) {
				t.Fatalf("error is %v, expected %v", err, storage.ErrFormat)
			}
			return
		}
		rewritten, err := decodeLogRecord(record.encode())
		if requireSuccess(t, err); len(record.Messages) == 0 || !bytes.Equal(rewritten.encode(), record.encode()) {
			t.Fatalf("record %+v is %+v after a rewrite", record, rewritten)
		}
	})
}
