package node

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/export"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// A node deletes the lists of a certificate a few blocks later, which is less time than a large state takes.
func TestBackupRequestsItsInputsBeforeItReadsTheState(t *testing.T) {
	network, configuration, requested := testchain.New(testchain.NewOptions()), config.NewDefault(api.RoleProducer), make(chan struct{})
	block, content, routes := network.BuildBlock(network.GenesisBlock), &bytes.Buffer{}, http.NewServeMux()
	routes.HandleFunc("/secret", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(certificateHeader, base64.StdEncoding.EncodeToString(protocol.Encode(block.Certificate)))
		_ = http.NewResponseController(writer).Flush()
		select {
		case <-requested:
			_, _ = content.WriteTo(writer)
		case <-time.After(30 * time.Second):
		}
	})
	routes.HandleFunc("/secret/inputs/1", func(writer http.ResponseWriter, _ *http.Request) {
		close(requested)
		_, _ = writer.Write([]byte("{}"))
	})
	accounts, err := state.Build(1, block.Accounts.ListLeaves())
	if err == nil {
		_, err = accounts.OpenSnapshot().WriteTo(content)
	}
	server := httptest.NewServer(routes)
	defer server.Close()
	configuration.DataDirectory, configuration.GenesisFile = t.TempDir(), filepath.Join(t.TempDir(), genesis.FileName)
	urlErr := os.WriteFile(filepath.Join(configuration.DataDirectory, backupURLFileName), []byte(server.URL+"/secret"), 0o600)
	if err := errors.Join(err, urlErr, genesis.Create(configuration.GenesisFile, network.Genesis)); err != nil {
		t.Fatal(err)
	}
	if _, err := BackUpState(t.Context(), configuration, t.TempDir()); err != nil {
		t.Fatal(err)
	}
}

func TestExportReadsItsInputsBeforeTheState(t *testing.T) {
	var inputsNumber uint64
	_, err := runExport(t.Context(), export.Options{DataDirectory: fstest.MapFS{}, FirstNumber: 1, ReadBlock: func(uint64) (*wire.FinalBlock, error) {
		return &wire.FinalBlock{Certificate: protocol.Certificate{Header: protocol.Header{Number: 7}}}, nil
	}}, &genesis.EpochHistory{}, func(number uint64) (*nextInputs, error) {
		inputsNumber = number
		return &nextInputs{}, nil
	})
	if !errors.Is(err, fs.ErrNotExist) || inputsNumber != 7 {
		t.Errorf("the inputs have number %d and the error is %v, expected 7 and a missing snapshot", inputsNumber, err)
	}
}
