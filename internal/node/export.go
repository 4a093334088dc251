package node

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// LoadFinalState returns the last final state of a stopped producer, with the certificate of its block.
// It needs no keys. It fails if the producer has seen a later certificate, because that state would revert a block.
func LoadFinalState(ctx context.Context, configuration *config.Config) (_ *state.State, _ *protocol.Certificate, err error) {
	_, chain, err := genesis.Load(configuration.GenesisFile)
	if err != nil {
		return nil, nil, err
	}
	if _, err := os.Stat(configuration.DataDirectory); err != nil {
		return nil, nil, fmt.Errorf("data_directory: %w", err)
	}
	p := &process{Member: &Member{Chain: chain}, config: configuration, logger: newLogger(configuration, os.Stderr)}
	defer func() { err = errors.Join(err, p.closeAll()) }()
	if err := p.openStorage(api.RoleProducer); err != nil {
		return nil, nil, err
	}
	final, err := producer.LoadFinalState(producer.Options{
		Chain: chain, FileSystem: p.directory, Database: p.database, Settings: configuration.Producer,
		LoadGenesisState: func() (*state.State, error) { return p.loadGenesisState(ctx) },
	})
	if err != nil {
		return nil, nil, err
	}
	certificate := p.records.GetLatestCertificate()
	if number, root := final.GetHead(); certificate.Header.Number < number || certificate.Header.StateRoot != root {
		return nil, nil, fmt.Errorf("the stored state has number %d, but the latest stored certificate has number %d; let this producer catch up, or export from another",
			number, certificate.Header.Number)
	}
	return final, certificate, nil
}
