package proposal

import (
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestBodyFileHoldsTheLastRecordOfAnySize(t *testing.T) {
	log, fileSize := &BodyLog{fileSystem: storage.NewMemoryFileSystem()}, 0
	for _, count := range []int{0, 1, bodyChunkSize, 2*bodyChunkSize + 1, bodyChunkSize - 1, 0} {
		record := &bodyRecord{Sequence: uint64(count), Body: &blockstore.Body{Header: protocol.Header{Height: 7}}, Transfers: make(protocol.TransferList, count)}
		for index := range record.Transfers {
			record.Transfers[index] = protocol.Transfer{Nonce: uint64(count + index), Memo: strings.Repeat("m", index%(protocol.MaxMemoSize+1))}
		}
		var err error
		if fileSize, err = log.writeRecord("body", fileSize, record); err != nil {
			t.Fatal(err)
		}
		content, _ := log.fileSystem.ReadFile("body")
		decoded, err := decodeBodyFile(content)
		if decoded == nil || decoded.Sequence != record.Sequence || decoded.Body.Header != record.Body.Header || !slices.Equal(decoded.Transfers, record.Transfers) {
			t.Fatalf("the record of %d transfers differs after decoding, with the error %v", count, err)
		}
		if len(content) != fileSize {
			t.Fatalf("the file has %d bytes, expected %d", len(content), fileSize)
		}
	}
}
