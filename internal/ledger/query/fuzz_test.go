package query

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

func FuzzCursorIsRefusedOrNamesAReachedPosition(f *testing.F) {
	store := requireValue(blockstore.Open(blockstore.Config{
		Chain: network.Chain, Database: storage.NewMemoryDatabase(), FileSystem: storage.NewMemoryFileSystem(), Logger: slog.New(slog.DiscardHandler),
	}))
	const headNumber = 1
	block := network.BuildBlock(network.GenesisBlock)
	store.Publish(blockstore.Final{Certificate: &protocol.Certificate{Header: block.Header}, Block: blockstore.NewBlock(network.Chain.ID, &block.Block, nil)})
	service := &Service{Ledger: &ledger.Ledger{Store: store}, CheckCurrent: func() error { return nil }}
	for _, seed := range []string{"1-4294967295", "2-0", "1-4294967296", "01-1", "+1-1", "1-1 ", "1--1", "1", "18446744073709551616-0"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, cursor string) {
		end, err := service.parseCursor(cursor)
		if failure, isRefused := errors.AsType[*api.Error](err); isRefused && (failure.Code == api.CodeBadRequest || failure.Code == api.CodeNotReady) {
			return
		}
		if err != nil || cursor != "" && (end.Number > headNumber || fmt.Sprintf(cursorFormat, end.Number, end.Index) != cursor) {
			t.Fatalf("cursor %q gives %+v and error %v", cursor, end, err)
		}
	})
}
