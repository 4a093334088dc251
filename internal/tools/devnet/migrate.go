package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/migration"
	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
)

// The files of a migration, in the network's directory.
const (
	// migrationDirectoryName holds the consents and the stop statements. While it exists, every start resumes the migration.
	migrationDirectoryName = "migration"
	planFileName           = "plan.json"
)

func (n *Network) getMigrationPath(elements ...string) string {
	return filepath.Join(append([]string{n.options.Directory, migrationDirectoryName}, elements...)...)
}

// Migrate stops every node, and moves the network to protocol version 3. It replaces Chain. StartNodes must follow.
func (n *Network) Migrate(ctx context.Context, epochs genesis.EpochOptions) error {
	if err := migration.CheckChain(n.Chain); err != nil {
		return err
	}
	if err := n.stopNodes(); err != nil {
		return err
	}
	return n.migrateIfDue(ctx, epochs)
}

// StartNodes starts every node after Migrate, and waits for a new final block.
func (n *Network) StartNodes(ctx context.Context) error { return n.startNodes(ctx, false) }

// migrateIfDue does every operator's part of a migration that epochs asks for, that version 1 needs, or that was interrupted.
// No node is running.
func (n *Network) migrateIfDue(ctx context.Context, epochs genesis.EpochOptions) error {
	if _, err := os.Stat(n.getMigrationPath()); errors.Is(err, fs.ErrNotExist) {
		if !epochs.IsSet() && node.CheckChainVersion(n.Chain) == nil || n.Chain.GetFirstEpochState() != nil {
			return nil
		}
		if err := n.signConsents(epochs); err != nil {
			return err
		}
	}
	n.options.ReportProgress("migrating to protocol version 3")
	plan, err := migration.LoadPlan(n.getMigrationPath(planFileName))
	if errors.Is(err, fs.ErrNotExist) && n.Chain.GetMigration() != nil { // Only the removal below was interrupted.
		plan, err = n.Chain, nil
	} else if errors.Is(err, fs.ErrNotExist) {
		plan, err = n.writePlan(ctx)
	}
	if err != nil {
		return err
	}
	if err := n.runOnNodes(func(role api.Role, configuration *config.Config) error {
		if node.CheckDataDirectory(configuration.DataDirectory) != nil && role == api.RoleGateway {
			return nil
		}
		_, err := node.Migrate(configuration, role, plan)
		return err
	}); err != nil {
		return err
	}
	n.Chain = plan
	return os.RemoveAll(n.getMigrationPath())
}

// runOnNodes calls action concurrently with each node's configuration.
func (n *Network) runOnNodes(action func(role api.Role, configuration *config.Config) error) error {
	nodes := n.GetManifest().Nodes
	return parallel.RunChunks(len(nodes), 1, func(index, _ int) error {
		configuration, err := config.Load(n.getConfigPath(nodes[index].Name), nodes[index].Role, "log_level=\"error\"")
		if err == nil {
			err = action(nodes[index].Role, configuration)
		}
		if err != nil {
			return fmt.Errorf("migrating %s: %w", nodes[index].Name, err)
		}
		return nil
	})
}

// runOnHosts is runOnNodes with the keys and the locked data directory of each host.
func (n *Network) runOnHosts(action func(member *node.Member, directory *storage.Directory) error) error {
	return n.runOnNodes(func(role api.Role, configuration *config.Config) error {
		if role != api.RoleChecker {
			return nil
		}
		member, err := node.LoadMember(configuration, role)
		if err != nil {
			return err
		}
		directory, err := storage.OpenDirectory(configuration.DataDirectory, string(role))
		if err != nil {
			return err
		}
		defer directory.Close()
		return action(member, directory)
	})
}

// signConsents creates the migration's directory atomically.
func (n *Network) signConsents(epochs genesis.EpochOptions) error {
	settings, err := genesis.NewEpochSettings(&n.Chain.Spec, epochs, genesis.RewardOptions{})
	if err != nil {
		return err
	}
	temporaryPath := n.getMigrationPath() + ".tmp"
	if err := n.runOnNodes(func(role api.Role, configuration *config.Config) error {
		if role == api.RoleGateway {
			return nil
		}
		member, err := node.LoadMember(configuration, role)
		if err != nil {
			return err
		}
		consent, err := migration.SignConsent(member, settings)
		if err != nil {
			return err
		}
		if _, err = consent.Save(temporaryPath); err != nil {
			return err
		}
		return node.CheckDataDirectory(configuration.DataDirectory)
	}); err != nil {
		return errors.Join(err, os.RemoveAll(temporaryPath))
	}
	return cmp.Or(os.Rename(temporaryPath, n.getMigrationPath()), durablefile.SyncDirectory(n.options.Directory))
}

// readChainEnd returns the latest certificate of any producer or host, and the highest number that is final or may have a vote.
// It converts no data.
func (n *Network) readChainEnd() (last *protocol.Certificate, lastNumber uint64, _ error) {
	names := config.ListNodeNames(n.Chain)
	stored := make([]node.StoredFinality, len(names))
	if err := parallel.RunChunks(len(names), 1, func(index, _ int) error {
		role := api.RoleChecker
		if index < len(n.Chain.GetGenesisEpoch().Producers) {
			role = api.RoleProducer
		}
		configuration, err := config.Load(n.getConfigPath(names[index]), role)
		if err == nil {
			stored[index], err = node.ReadStoredFinality(configuration.DataDirectory, n.Chain)
		}
		return err
	}); err != nil {
		return nil, 0, err
	}
	last = n.Chain.GenesisCertificate()
	for _, finality := range stored {
		if finality.Latest.Header.Number > last.Header.Number {
			last = finality.Latest
		}
		lastNumber = max(lastNumber, last.Header.Number, finality.VotedNumber)
	}
	return last, lastNumber, nil
}

// checkOfflineMigration returns an error if no node can run the chain, and it cannot migrate without running them.
// It converts no data, so an earlier release can still resume the network.
func (n *Network) checkOfflineMigration() error {
	if node.CheckChainVersion(n.Chain) == nil {
		return nil
	}
	last, lastNumber, err := n.readChainEnd()
	if err == nil && last.Header.Number < lastNumber {
		err = fmt.Errorf("hosts have voted on number %d, which is not final; run the devnet with its earlier release, and stop it without load", lastNumber)
	}
	if err == nil {
		_, err = genesis.NewEpochSettings(&n.Chain.Spec, n.options.Size.Epochs, genesis.RewardOptions{})
	}
	if err != nil {
		return fmt.Errorf("the network has protocol version 1, which this release does not run, and cannot migrate: %w", err)
	}
	return nil
}

// writePlan stops the chain at the highest number with a vote. It runs the nodes once more if that number is not final.
func (n *Network) writePlan(ctx context.Context) (*protocol.Chain, error) {
	last, lastNumber, err := n.readChainEnd()
	if err != nil {
		return nil, err
	}
	if err := n.runOnHosts(func(member *node.Member, directory *storage.Directory) error {
		statement, _, err := member.SignStopStatement(directory, &lastNumber)
		if errors.Is(err, signer.ErrRefused) { // The others may be a quorum.
			n.options.ReportProgress("%s gives no stop statement: %v", member.Keys.Name, err)
			return nil
		} else if err == nil {
			_, err = statement.Save(n.getMigrationPath())
		}
		return err
	}); err != nil {
		return nil, err
	}
	if last.Header.Number < lastNumber {
		if last, err = n.finishChain(ctx, lastNumber); err != nil {
			return nil, err
		}
	}
	file, _, fileErr := genesis.Load(n.manifest.Genesis)
	configuration, configurationErr := migration.LoadConfiguration(n.getMigrationPath(), n.Chain)
	statements, err := succession.LoadStatements(n.getMigrationPath(), n.Chain)
	if err := cmp.Or(fileErr, configurationErr, err); err != nil {
		return nil, err
	}
	plan, chain, err := migration.BuildPlan(file, n.Chain, configuration, statements, last)
	if err != nil {
		return nil, err
	}
	return chain, genesis.Create(n.getMigrationPath(planFileName), plan)
}

// finishChain runs the nodes until one has the final number lastNumber, and returns its certificate.
func (n *Network) finishChain(ctx context.Context, lastNumber uint64) (*protocol.Certificate, error) {
	n.options.ReportProgress("finishing number %d, the last one before version 3", lastNumber)
	for index := range n.children {
		if err := n.StartNode(index); err != nil {
			return nil, err
		}
	}
	httpClient := &http.Client{Timeout: statusTimeout, Transport: &http.Transport{}}
	defer httpClient.CloseIdleConnections()
	for nodes := n.GetManifest().Nodes; ; timing.Sleep(ctx, minPollInterval) {
		for index, status := range fetchStatuses(ctx, httpClient, nodes) {
			if err := cmp.Or(context.Cause(ctx), n.checkRunning(index)); err != nil {
				return nil, fmt.Errorf("waiting for number %d: %w", lastNumber, err)
			}
			if status.FinalNumber >= lastNumber && nodes[index].Role != api.RoleGateway {
				if err := n.stopNodes(); err != nil {
					return nil, err
				}
				last, _, err := n.readChainEnd()
				return last, err
			}
		}
	}
}
