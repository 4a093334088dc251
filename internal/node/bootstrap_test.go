package node

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

func TestStoredGenesisWithoutItsPredecessorCertificateIsReplaced(t *testing.T) {
	predecessor := testchain.New(testchain.NewOptions())
	successor := testchain.NewSuccessor(testchain.NewOptions(), predecessor.BuildBlock(predecessor.GenesisBlock))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(successor.Genesis)
	}))
	defer server.Close()
	source := genesisSource{role: api.RoleGateway, dataDirectory: t.TempDir(), hash: successor.Chain.ID.String(), urls: []string{server.URL}}
	stored := *successor.Genesis
	stored.PredecessorCertificate = nil
	if err := genesis.Create(filepath.Join(source.dataDirectory, genesis.FileName), &stored); err != nil {
		t.Fatal(err)
	}
	file, _, err := source.loadGenesis(t.Context(), slog.New(slog.DiscardHandler))
	if err == nil {
		err = file.Light().VerifySuccession(predecessor.Chain, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}
