package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// CheckDataDirectory returns an error unless a node has run in the data directory at path.
func CheckDataDirectory(path string) error {
	if _, err := os.Stat(filepath.Join(path, databaseDirectoryName)); err != nil {
		return fmt.Errorf("no node has run in the data directory %s (%w)", path, err)
	}
	return nil
}

// ReadLatestCertificate returns the verified latest certificate in the data directory of a stopped node of either role.
func ReadLatestCertificate(path string, chain *protocol.Chain) (_ *protocol.Certificate, err error) {
	if err := CheckDataDirectory(path); err != nil {
		return nil, err
	}
	database, err := storage.OpenDatabase(filepath.Join(path, databaseDirectoryName), storage.HostProfile, slog.Default())
	if err != nil {
		return nil, fmt.Errorf("%w; the node must be stopped", err)
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	store, err := records.Open(database, chain, records.NewArchiveRetention())
	if err == nil {
		err = chain.VerifyCertificate(store.GetLatestCertificate())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return store.GetLatestCertificate(), nil
}

// LoadFinalState returns the last final state of a stopped producer, with the certificate of its block.
// It needs no keys. It fails if the producer has seen a later certificate, because that state would revert a block.
func LoadFinalState(ctx context.Context, configuration *config.Config) (_ *state.State, _ *protocol.Certificate, err error) {
	_, chain, err := genesis.Load(configuration.GenesisFile)
	if err != nil {
		return nil, nil, err
	}
	if err := CheckDataDirectory(configuration.DataDirectory); err != nil {
		return nil, nil, err
	}
	p := &process{Member: &Member{Chain: chain}, config: configuration, logger: newLogger(configuration, os.Stderr)}
	defer func() { err = errors.Join(err, p.closeAll()) }()
	if err := p.openStorage(api.RoleProducer); err != nil {
		return nil, nil, err
	}
	stored, err := producer.OpenLedger(producer.Options{
		Chain: chain, FileSystem: p.directory, Database: p.database, Settings: configuration.Producer,
		LoadGenesisState: func() (*state.State, error) { return p.loadGenesisState(ctx) },
	})
	if err != nil {
		return nil, nil, err
	}
	final, certificate := stored.GetState(), p.records.GetLatestCertificate()
	if number, root := final.GetHead(); certificate.Header.Number < number || certificate.Header.StateRoot != root {
		return nil, nil, fmt.Errorf("the stored state has number %d, but the latest stored certificate has number %d; let this producer catch up, or export from another",
			number, certificate.Header.Number)
	}
	if certificate.Header.Number == 0 {
		return nil, nil, fmt.Errorf("%s holds no final block; export from another producer, or restore a backup", configuration.DataDirectory)
	}
	return final, certificate, nil
}
