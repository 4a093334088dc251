package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/tools/export"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

// readExportedBlock implements export.Options.ReadBlock.
func readExportedBlock(store *blockstore.Store, certificates *records.Store, number uint64) (*wire.FinalBlock, error) {
	if number == 0 {
		if hasAlarm, err := finality.HasStoredAlarm(store.Database); hasAlarm || err != nil {
			return nil, cmp.Or(err, errors.New("the gateway has an alarm, so its last block may be invalid; pass --number"))
		}
		highest, err := certificates.GetHighestCertificate()
		return &wire.FinalBlock{Certificate: *highest}, err
	}
	final, err := store.GetFinal(number)
	if err != nil {
		return nil, err
	}
	return &wire.FinalBlock{Certificate: *final.Certificate, Block: final.Block.Block}, nil
}

// requestExportedBlock is readExportedBlock on a running gateway.
func requestExportedBlock(ctx context.Context, dataDirectory string, number uint64) (*wire.FinalBlock, error) {
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	response, err := requestBackup(ctx, dataDirectory, fmt.Sprint("/", number))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	message, _ := wire.Decode(data)
	if answer, isBlocks := message.(*wire.Blocks); isBlocks && len(answer.Blocks) == 1 {
		return &answer.Blocks[0], nil
	}
	return nil, cmp.Or(err, fmt.Errorf("%.300s", bytes.TrimSpace(data)))
}

// ExportGatewayState runs an export from the data directory of a running or stopped gateway.
func ExportGatewayState(ctx context.Context, configuration *config.Config, options export.Options) (_ *export.Result, err error) {
	path := configuration.DataDirectory
	if _, options.Chain, err = genesis.Load(filepath.Join(path, genesis.FileName)); err != nil {
		return nil, fmt.Errorf("no gateway has run in the data directory %s (%w)", path, err)
	}
	if err := CheckChainVersion(options.Chain); err != nil {
		return nil, err
	}
	options.DataDirectory = os.DirFS(path)
	p := &process{Member: &Member{Chain: options.Chain}, config: configuration, logger: newLogger(configuration, os.Stderr)}
	defer func() { err = errors.Join(err, p.closeAll()) }()
	if err := p.openStorage(api.RoleGateway); errors.Is(err, storage.ErrLocked) {
		options.ReadBlock = func(number uint64) (*wire.FinalBlock, error) { return requestExportedBlock(ctx, path, number) }
		var history *genesis.EpochHistory
		if history, options.Chain, err = requestEpochHistory(ctx, path, options.Chain); err != nil {
			return nil, err
		}
		return runExport(ctx, options, history, func(number uint64) (*nextInputs, error) { return requestNextInputs(ctx, path, number) })
	} else if err != nil {
		return nil, err
	}
	options.Chain = p.records.Epochs.Chain
	history, err := readEpochHistory(p.records.Epochs)
	if err != nil {
		return nil, err
	}
	store, err := blockstore.OpenForReading(blockstore.Config{Chain: options.Chain, Database: p.database, Logger: p.logger})
	if err != nil {
		return nil, err
	}
	options.ReadBlock = func(number uint64) (*wire.FinalBlock, error) { return readExportedBlock(store, p.records, number) }
	return runExport(ctx, options, history, func(number uint64) (*nextInputs, error) { return readNextInputs(store, p.records, number) })
}

// runExport is export.Run with the epochs and the inputs of the next blocks. It reads those first, because a running gateway soon deletes them.
func runExport(ctx context.Context, options export.Options, history *genesis.EpochHistory, readInputs func(number uint64) (*nextInputs, error)) (*export.Result, error) {
	var inputs *nextInputs
	var inputsErr error
	options.OnNumber = func(number uint64) { inputs, inputsErr = readInputs(number) }
	result, err := export.Run(ctx, options)
	if err != nil {
		return result, err
	}
	return result, cmp.Or(history.Save(options.OutputDirectory), writeNextInputs(options.OutputDirectory, func() (*nextInputs, error) { return inputs, inputsErr }))
}
