package export

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestExportSkipsADamagedSnapshot(t *testing.T) {
	network, random := testchain.New(testchain.NewOptions()), rand.New(rand.NewPCG(1, 2))
	blocks, files := []*testchain.Block{network.GenesisBlock}, fstest.MapFS{}
	for nonce := range uint64(3) {
		blocks = append(blocks, network.BuildBlock(blocks[nonce], network.NewTransfer(0, 1, 5, nonce)))
	}
	for number, name := range []string{"state-0.snapshot", "state-1.snapshot", "state-2.snapshot", "state.snapshot"} {
		content := bytes.NewBuffer(blockstore.EncodeSnapshotPrefix(blocks[number].Certificate))
		accounts, err := state.Build(uint64(number), blocks[number].Accounts.ListLeaves())
		if err == nil {
			_, err = accounts.OpenSnapshot().WriteTo(content)
		}
		if files[name] = (&fstest.MapFile{Data: content.Bytes()}); err != nil {
			t.Fatal(err)
		}
	}
	exportNumber2 := func() error {
		result, err := Run(t.Context(), Options{
			Chain: network.Chain, DataDirectory: files, Number: 2, FirstNumber: 1, OutputDirectory: t.TempDir(),
			ReadBlock: func(number uint64) (*wire.FinalBlock, error) {
				return &wire.FinalBlock{Certificate: *blocks[number].Certificate, Block: protocol.Block{Transfers: blocks[number].Transfers}}, nil
			},
		})
		if err == nil && *result.Header != blocks[2].Header {
			err = fmt.Errorf("the export has number %d, expected 2", result.Number)
		}
		return err
	}
	for _, name := range []string{"state.snapshot", "state-2.snapshot"} {
		intact := files[name].Data
		for offset := 0; offset < len(intact); offset += 1 + random.IntN(len(intact)/8) {
			files[name].Data = slices.Clone(intact)
			files[name].Data[offset] ^= 1 << random.IntN(8)
			if err := exportNumber2(); err != nil {
				t.Errorf("with a changed bit at offset %d of %s: %v", offset, name, err)
			}
		}
		files[name].Data = intact
	}
	for _, file := range files {
		file.Data = file.Data[:len(file.Data)-1]
	}
	if err := exportNumber2(); err == nil || !strings.Contains(err.Error(), "state-2.snapshot") {
		t.Errorf("without an intact snapshot the error is %v, expected one that names the files", err)
	}
}
