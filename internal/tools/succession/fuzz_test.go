package succession

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func FuzzLoadStatementAcceptsOnlyTheSignedValues(f *testing.F) {
	network := testchain.New(testchain.NewOptions())
	chain, latest := network.Chain, network.BuildBlock(network.GenesisBlock).Certificate
	seed, _ := json.Marshal(SignStatement(chain, 0, network.PoolKeys, 2, latest))
	f.Add(seed)
	path := filepath.Join(f.TempDir(), "statement")
	f.Fuzz(func(t *testing.T, content []byte) {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if statement, err := loadStatement(path, chain); err == nil && (statement.Host != &chain.GetGenesisEpoch().Hosts[0] || statement.LastNumber != 2 || *statement.Final != latest.Header) {
			t.Errorf("accepted %+v", statement)
		}
	})
}
