package node

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// CheckChainVersion returns an error if no node can run chain. Call it before locking a data directory:
// that converts the directory, and the chain needs release 0.3.0 to reach its last number.
func CheckChainVersion(chain *protocol.Chain) error {
	if chain.GetLatestEpoch().GetVersion() > 1 {
		return nil
	}
	return fmt.Errorf("chain %s has protocol version 1, which this release does not run; the data is unchanged. "+
		"Use release 0.3.0 until the chain has migrated (docs/migration.md): run this release's 'migrate sign' and 'migrate plan', "+
		"then 'checker record stop' of 0.3.0, and once the last number is final this release's 'migrate plan' and 'migrate'. "+
		"If the other nodes have migrated, this one needs only 'migrate'", chain.ID)
}

// Migrate moves a stopped node to protocol version 3. plan is an opened genesis with a migration.
//
// The replacement of the node's genesis file is the atomic step. Each store converts itself once when it is opened with
// that file, so a start completes an interrupted call, as does another call.
func Migrate(configuration *config.Config, role api.Role, plan *protocol.Chain) (genesisPath string, err error) {
	if err := CheckDataDirectory(configuration.DataDirectory); err != nil {
		return "", fmt.Errorf("%w; a new node needs only the plan as its genesis file", err)
	}
	genesisPath = filepath.Join(configuration.DataDirectory, genesis.FileName)
	if role != api.RoleGateway {
		genesisPath = selectFile(cmp.Or(configuration.GenesisFile, genesisPath), genesisPath)
	}
	file, installed, err := genesis.Load(genesisPath)
	if err != nil {
		return "", err
	}
	if state := installed.GetFirstEpochState(); installed.ID != plan.ID {
		return "", fmt.Errorf("the plan is for chain %s, but %s has chain %s", plan.ID, genesisPath, installed.ID)
	} else if state != nil && state.Record.Hash() != plan.GetFirstEpochState().Record.Hash() {
		return "", fmt.Errorf("%s has another migration, whose epoch 1 is %s", genesisPath, state.Record.Hash())
	}
	member := &Member{}
	if role != api.RoleGateway {
		if member, err = LoadMember(configuration, role); err == nil && file.Migration == nil {
			err = member.checkSignedSettings(plan)
		}
		if err != nil {
			return "", err
		}
	}
	member.Chain = plan
	if err := installMigration(configuration.DataDirectory, role, genesisPath, file, plan); err != nil {
		return "", err
	}
	p := &process{Member: member, config: configuration, logger: newLogger(configuration, os.Stderr)}
	defer func() { err = errors.Join(err, p.closeAll()) }()
	if err := p.openStorage(role); err != nil || role != api.RoleChecker {
		return genesisPath, err
	}
	return genesisPath, signer.MigrateRecord(p.directory, plan, member.Keys.NodeKey.PublicKey())
}

// installMigration adds the plan's migration to file at genesisPath, unless the node's data contradicts it.
func installMigration(dataDirectory string, role api.Role, genesisPath string, file *protocol.Genesis, plan *protocol.Chain) error {
	directory, err := storage.OpenDirectoryWithoutUpgrade(dataDirectory, string(role))
	if errors.Is(err, storage.ErrLocked) {
		return fmt.Errorf("%w; the node must be stopped", err)
	} else if err != nil {
		return err
	}
	defer directory.Close()
	stored, err := ReadStoredFinality(dataDirectory, plan)
	if stored.Latest != nil {
		if err := records.CheckMigration(plan.GetMigration(), &stored.Latest.Header); err != nil {
			return err
		}
	}
	switch {
	case err != nil:
		return err
	case stored.HasAlarm:
		return errors.New("the node has an alarm, so too much stake is dishonest for stop statements to exclude a later block; the chain needs a successor genesis")
	case file.Migration != nil:
		return nil
	}
	file.Migration = plan.GetMigration()
	if err := durablefile.Replace(genesisPath, durablefile.Public, durablefile.JSON{Value: file}); err != nil {
		return fmt.Errorf("%w; if the genesis file is read-only here, replace it with the plan and repeat the command", err)
	}
	return nil
}
