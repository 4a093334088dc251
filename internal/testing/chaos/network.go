package chaos

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// countCores gives a process the cores of a machine of its role. Without a limit, the idle threads of
// many processes spin (journal/byzantine-scenarios.md).
func (r *Run) countCores(role api.Role) int {
	const producerCoreCount, checkersPerCore = 8, 250
	count := producerCoreCount
	if role == api.RoleChecker {
		count = min(count, max(1, int(r.Size.CheckerCount)/r.Size.CountHosts()/checkersPerCore))
	}
	return min(count, runtime.GOMAXPROCS(0))
}

// buildHonestCommand is the devnet.Options.BuildCommand of a network without faults or control interfaces.
func buildHonestCommand(_ int, node devnet.Node) []string {
	return slices.Replace(node.Command, 1, 2, "node")
}

// startNetwork starts a new devnet whose nodes are this executable's node command.
func (r *Run) startNetwork(ctx context.Context) error {
	if r.scenario.EditSize != nil {
		r.scenario.EditSize(&r.Size)
	}
	if err := r.Size.Validate(); err != nil {
		return err
	}
	ports, err := devnet.ReservePorts(r.Size.ProducerCount+r.Size.CountHosts()+r.GatewayCount, nil)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, ports.Release)
	startContext, cancel := context.WithTimeout(ctx, r.Load.ReadyTimeout)
	defer cancel()
	r.Network, err = devnet.Start(startContext, devnet.Options{
		Directory: r.Directory, Size: r.Size, GatewayCount: r.GatewayCount, ReportProgress: r.PrintProgress,
		BuildCommand: func(index int, node devnet.Node) []string {
			address := devnet.FormatLoopbackAddress(ports.Ports[index])
			r.controlURLs = append(r.controlURLs, "http://"+address)
			return []string{
				node.Command[0], "node", "--config", filepath.Join(r.Directory, node.Name, config.FileName),
				"--control-address", address, "--faults", r.getFaultsPath(node.Name), "--claim-dir", r.Directory,
				"--cores", fmt.Sprint(r.countCores(node.Role)),
			}
		},
		EditConfig: func(index int, configuration *config.Config) error {
			if r.scenario.EditConfig != nil {
				r.scenario.EditConfig(wire.Peer(index), configuration)
			}
			return configuration.Set(r.ConfigAssignments...)
		},
	})
	if err != nil {
		return err
	}
	manifest := r.Network.GetManifest()
	r.Chain, r.extendChain = protocol.NewLiveChain(r.Network.Chain)
	r.GenesisPath = manifest.Genesis
	for _, node := range manifest.Nodes {
		if r.Endpoints = append(r.Endpoints, node.APIURL); node.Role == api.RoleGateway {
			r.gatewayURLs = append(r.gatewayURLs, node.APIURL)
		} else {
			r.endpoints = append(r.endpoints, client.NewEndpoint(node.APIURL, nil))
		}
	}
	return nil
}

// connectToRemoteNetwork learns which node each endpoint is. Every endpoint must answer.
func (r *Run) connectToRemoteNetwork(ctx context.Context) (err error) {
	if _, r.Chain, err = genesis.Load(r.GenesisPath); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Load.ReadyTimeout)
	defer cancel()
	names := config.ListNodeNames(r.Chain)
	r.endpoints = make([]*client.Endpoint, len(names))
	var mutex sync.Mutex
	err = runForEach(r.Endpoints, func(url string) error {
		if err := client.CheckEndpointURL(url); err != nil {
			return err
		}
		endpoint := client.NewEndpoint(url, nil)
		status, err := endpoint.GetStatus(ctx)
		if err != nil {
			return err
		}
		index := slices.Index(names, status.Name)
		if index < 0 || status.ChainID != r.Chain.ID {
			return fmt.Errorf("%s is node %q of chain %s, expected a node of chain %s", url, status.Name, status.ChainID, r.Chain.ID)
		}
		mutex.Lock()
		defer mutex.Unlock()
		r.endpoints[index] = endpoint
		return nil
	})
	if err == nil && (len(r.ListHonestHosts()) == 0 || len(r.ListProducers()) == 0) {
		return fmt.Errorf("--endpoints has %d producers and %d honest hosts, expected at least one of each", len(r.ListProducers()), len(r.ListHonestHosts()))
	}
	return err
}

func (r *Run) expectNoExits() {
	if r.Network != nil {
		exited := r.ListNodes(func(peer wire.Peer) bool {
			_, mayExit := r.mayExit.Load(peer)
			return !r.Network.IsRunning(int(peer)) && !mayExit
		})
		for index := range r.gatewayURLs {
			if peer := r.getGateway(index); !r.Network.IsRunning(int(peer)) {
				exited = append(exited, peer)
			}
		}
		r.ExpectCount("unexpected_exit_count", len(exited), 0)
	}
}
