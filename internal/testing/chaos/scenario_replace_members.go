package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "replace-producer", Summary: "a configuration replaces a producer and the seal key, and the newcomer completes each quorum",
		EditDefaults: func(settings *Settings) {
			useShortEpochs(settings)
			size := &settings.Size
			size.HostCount, size.LeafHostCount, size.CheckerCount, size.BucketCount, settings.GatewayCount = 6, 6, 12, 2, 1
		},
		EditConfig: func(_ wire.Peer, configuration *config.Config) {
			configuration.Producer.SnapshotSyncDistance = shortSyncDistance
		},
		Execute: executeReplaceProducer,
	})
	registerEpisodeScenario(&Scenario{
		Name: "replace-pool", Summary: "a new mesh host and new leaves replace every founder, and then recover from empty disks",
		EditDefaults: func(settings *Settings) {
			useShortEpochs(settings)
			size := &settings.Size
			size.HostCount, size.CheckerCount, size.BucketCount, settings.GatewayCount = replacedHostCount, replacedHostCount, 1, 1
		},
		Execute: executeReplacePool,
	})
}

// replacedHostCount is the smallest pool that tolerates a stopped host.
const replacedHostCount = 4

func executeReplaceProducer(ctx context.Context, r *Run) error {
	joiner, err := r.startNewNode(ctx, "producer-new", api.RoleProducer, true,
		"--set", config.FormatAssignment("genesis_file", r.GenesisPath),
		"--set", config.FormatAssignment("accounts_file", filepath.Join(r.Directory, genesis.AccountsFileName)),
		"--set", config.FormatAssignment("peers_file", filepath.Join(r.Directory, config.PeersFileName)), "--set", "http.serve_peers=true")
	if err != nil {
		return err
	}
	// The first producer is replaced, so every other one changes its index.
	firstNumber, founders := r.Observer.GetLatestNumber(), r.ListProducers()
	keysPaths := []string{filepath.Join(joiner.directory, config.KeysFileName)}
	for _, peer := range founders[1:] {
		keysPaths = append(keysPaths, r.getKeysPath(peer))
	}
	ceremony := filepath.Join(r.Directory, "ceremony")
	if err := runCeremony(ctx, ceremony, keysPaths); err != nil {
		return err
	}
	signers := append(r.listNodeDirectories(slices.Concat(founders[1:], r.ListHonestHosts())), joiner.directory)
	if err := r.commands.changeConfiguration(ctx, "producers", signers, "--producers", ceremony); err != nil {
		return err
	}
	if err := r.waitForNewNode(ctx, joiner); err != nil {
		return err
	}
	r.ExpectWithin("max_gap", r.Observer.ComputeMaxGap(firstNumber), maxResumeDelay)
	if err := r.checkReplacedProducer(ctx, founders[0]); err != nil {
		return err
	}
	// Each seal now needs the newcomer's share.
	r.AllowExit(founders[0])
	if err := errors.Join(r.Network.KillNode(int(founders[0])), r.Network.KillNode(int(founders[1])), r.Observer.waitForBoundaries(ctx, 1)); err != nil {
		return err
	}
	if err := errors.Join(r.Network.KillNode(joiner.index), r.Network.StartNode(joiner.index), r.waitForNewNode(ctx, joiner)); err != nil {
		return fmt.Errorf("after the newcomer's restart: %w", err)
	}
	if _, err := r.Observer.waitForBlockBuiltAfter(ctx, r.Observer.takeCheckpoint(), "a block after the newcomer's restart", nil); err != nil {
		return err
	}
	// These nodes start again from the genesis, with its seal key and producers. The leaf has the address of no founder.
	if err := errors.Join(r.restartWithEmptyDisk(int(founders[1])), r.waitForReadiness(ctx, r.GetName(founders[1]), r.GetEndpoint(founders[1]))); err != nil {
		return err
	}
	if err := r.saveBookWithoutFounders(ctx, joiner); err != nil {
		return err
	}
	leaf := slices.Max(r.ListHonestHosts())
	if err := errors.Join(r.restartWithEmptyDisk(int(leaf)), r.restartWithEmptyDisk(int(r.getGateway(0)))); err != nil {
		return err
	}
	return errors.Join(r.waitForReadiness(ctx, r.GetName(leaf), r.GetEndpoint(leaf)), r.waitForGateway(ctx, 0))
}

// checkReplacedProducer reads the status of peer once the other nodes have disconnected it.
func (r *Run) checkReplacedProducer(ctx context.Context, peer wire.Peer) error {
	if err := r.Observer.waitForBoundaries(ctx, 2); err != nil {
		return err
	}
	var detail string
	var isStalled bool
	err := WaitUntil(ctx, "the replaced producer to miss final blocks", func() bool {
		if status, err := r.GetEndpoint(peer).GetStatus(ctx); err == nil {
			detail, isStalled = status.Detail, status.Stalled
		}
		return strings.Contains(detail, "no new final block")
	})
	if err == nil && (isStalled || !strings.Contains(detail, "was replaced in epoch")) {
		err = fmt.Errorf("the replaced producer has stalled %t and the detail %q, expected false and the replacement", isStalled, detail)
	}
	return err
}

// saveBookWithoutFounders replaces the shared address book with that of seed, less the addresses of the founders.
func (r *Run) saveBookWithoutFounders(ctx context.Context, seed *newcomer) error {
	body, err := client.NewEndpoint(r.getNode(seed.index).APIURL, nil).OpenRoute(ctx, http.MethodGet, "/v1/peers", nil)
	if err != nil {
		return err
	}
	defer body.Close()
	var book config.AddressBook
	if err := json.NewDecoder(body).Decode((*api.AddressBook)(&book)); err != nil {
		return err
	}
	r.ExpectCount("later_producer_count", len(book.LaterProducers), 1)
	book.Pinned = nil
	for name := range book.Peers {
		book.Peers[name] = ""
	}
	return book.Save(filepath.Join(r.Directory, config.PeersFileName))
}

// runCeremony generates a new seal key in directory among the producers with keysPaths, which keep their old shares.
func runCeremony(ctx context.Context, directory string, keysPaths []string) error {
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	for _, path := range keysPaths {
		private, err := keys.LoadPrivate(path)
		if err == nil {
			_, err = private.DeriveIdentity("localhost:1").Create(directory)
		}
		if err != nil {
			return err
		}
	}
	for _, arguments := range [][]string{{"dkg", "deal"}, {"dkg", "finish", "--keep-shares"}} {
		for _, path := range keysPaths {
			if _, err := RunCommand(ctx, append(arguments, "--keys", path, "--public", directory)...); err != nil {
				return err
			}
		}
	}
	return nil
}

func executeReplacePool(ctx context.Context, r *Run) error {
	reader, err := r.openClient(ctx, r.Endpoints...)
	if err != nil {
		return err
	}
	firstNumber, founders := r.Observer.GetLatestNumber(), r.ListHonestHosts()
	var joiners []*newcomer
	for index := range replacedHostCount {
		joiner, err := r.startNewHost(ctx, fmt.Sprint("newcomer-", index), index == 0)
		if err == nil {
			err = r.commands.runStakeCommand(ctx, nil, "operator", "bond", "--node-dir", joiner.directory, "--test-account", fmt.Sprint(operatorAccount))
		}
		if err != nil {
			return err
		}
		joiners = append(joiners, joiner)
	}
	// A founder leaves in each epoch that a newcomer joins, or later.
	if _, err := r.Observer.waitForBonds(ctx, reader, "a waiting bond", func(bonds *client.Bonds) bool { return len(bonds.Table.Bonds) > replacedHostCount }); err != nil {
		return err
	}
	for _, peer := range founders {
		if err := r.commands.runStakeCommand(ctx, nil, "founder", "exit", "--node-dir", filepath.Dir(r.getConfigPath(peer))); err != nil {
			return err
		}
	}
	bonds, err := r.Observer.waitForBonds(ctx, reader, "a pool of the newcomers alone", func(bonds *client.Bonds) bool {
		return bonds.Epoch.CheckerCount == replacedHostCount && !slices.ContainsFunc(joiners, func(joiner *newcomer) bool {
			return countBonds(bonds, joiner.NodeKey.PublicKey(), (*protocol.Bond).IsInPool) == 0
		})
	})
	if err != nil {
		return err
	}
	r.Measure("epoch_count", float64(bonds.Epoch.Index))
	r.AllowExit(founders...)
	for _, peer := range founders {
		if err := r.Network.KillNode(int(peer)); err != nil {
			return err
		}
	}
	// These nodes start again from the genesis, of whose hosts none runs.
	if err := r.restartWithEmptyDisk(int(r.getGateway(0))); err != nil {
		return err
	}
	for _, joiner := range []*newcomer{joiners[1], joiners[0]} {
		if err := errors.Join(r.restartWithEmptyDisk(joiner.index), r.waitForNewNode(ctx, joiner), r.Observer.waitForVote(ctx, joiner.CheckerKeys[0].PublicKey().Bytes())); err != nil {
			return err
		}
	}
	r.ExpectWithin("max_gap", r.Observer.ComputeMaxGap(firstNumber), maxResumeDelay)
	return r.waitForGateway(ctx, 0)
}

func (n *nodeSet) getKeysPath(peer wire.Peer) string {
	return filepath.Join(filepath.Dir(n.getConfigPath(peer)), config.KeysFileName)
}

func (n *nodeSet) restartWithEmptyDisk(index int) error {
	return errors.Join(n.Network.KillNode(index), n.removeData(index), n.Network.StartNode(index))
}

func (r *Run) waitForNewNode(ctx context.Context, joiner *newcomer) error {
	return r.waitForReadiness(ctx, joiner.Name, client.NewEndpoint(r.getNode(joiner.index).APIURL, nil))
}

// waitForReadiness returns once the node is ready, and has every block that was final at the call.
func (r *Run) waitForReadiness(ctx context.Context, name string, endpoint *client.Endpoint) error {
	number, detail := r.Observer.GetLatestNumber(), ""
	err := WaitUntil(ctx, name+" to be ready", func() bool {
		status, err := endpoint.GetStatus(ctx)
		if err == nil {
			detail = status.Detail
		}
		return err == nil && status.Ready && status.FinalNumber >= number
	})
	if err != nil {
		return fmt.Errorf("%w; its last status was %q", err, detail)
	}
	r.PrintProgress("%s is ready", name)
	return nil
}
