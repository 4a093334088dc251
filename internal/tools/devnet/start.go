package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

// Options configure Start. Directory and Size are required.
type Options struct {
	Directory string
	// Size describes the network to create if Directory has none. Its Epochs also migrate an existing one of version 2.
	// One of version 1 always migrates.
	Size genesis.Size
	// GatewayCount is the least count of gateways. A resumed network also starts all those that it had.
	GatewayCount int
	// SizeFlags, if not nil, holds the flags of AddSizeFlags. Each that was given must match an existing network.
	SizeFlags *pflag.FlagSet
	// BuildCommand returns the argument vector of the node with the given index. node.Command holds the default:
	// this executable, the role, "--config" and the path of the node's configuration.
	BuildCommand func(index int, node Node) []string
	// SharesCores limits each node's GOMAXPROCS, unless the environment sets it.
	SharesCores bool
	// EditConfig changes a node's configuration before it starts. The change is saved.
	EditConfig func(index int, configuration *config.Config) error
	// ReportProgress receives progress lines and the exits of nodes. Calls may be concurrent.
	ReportProgress func(format string, arguments ...any)
}

// Start creates the network in options.Directory or resumes the one there, starts every node, waits for a new
// final block and writes devnet.json. ctx bounds only the start. The caller must call Stop.
func Start(ctx context.Context, options Options) (_ *Network, err error) {
	if options.ReportProgress == nil {
		options.ReportProgress = func(string, ...any) {}
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	network := &Network{options: options, lock: flock.New(filepath.Join(options.Directory, "devnet.lock")), ports: &PortReservation{}}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, err
	}
	if isLocked, err := network.lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("another devnet is running in %s", options.Directory)
	}
	if err := network.launch(ctx); err != nil {
		return nil, errors.Join(err, network.Stop())
	}
	return network, nil
}

func (n *Network) launch(ctx context.Context) error {
	if err := n.removeManifest(); err != nil {
		return err
	}
	isNew, err := n.openGenesis(ctx)
	if err != nil {
		return err
	}
	if err := n.checkOfflineMigration(); err != nil {
		return err
	}
	if err := n.configureNodes(); err != nil {
		return err
	}
	n.children = make([]*child, len(n.manifest.Nodes))
	if err := n.migrateIfDue(ctx, n.options.Size.Epochs); err != nil {
		return err
	}
	return n.startNodes(ctx, isNew)
}

// startNodes starts every node, waits for a new final block and writes devnet.json.
func (n *Network) startNodes(ctx context.Context, isNew bool) error {
	n.options.ReportProgress("starting %d producers, %d hosts and %d gateways", len(n.Chain.GetGenesisEpoch().Producers), len(n.Chain.GetGenesisEpoch().Hosts), len(n.manifest.Nodes)-len(n.Chain.GetGenesisEpoch().Producers)-len(n.Chain.GetGenesisEpoch().Hosts))
	for index := range n.children {
		if err := n.StartNode(index); err != nil {
			return err
		}
	}
	httpClient := &http.Client{Timeout: statusTimeout, Transport: &http.Transport{}}
	defer httpClient.CloseIdleConnections()
	if err := n.waitForFinality(ctx, httpClient, isNew); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isPublished = true
	return n.writeManifest()
}

// openGenesis sets Chain, after creating the network if the directory has none.
func (n *Network) openGenesis(ctx context.Context) (isNew bool, err error) {
	options := &n.options
	n.manifest.Genesis = filepath.Join(options.Directory, genesis.FileName)
	if _, n.Chain, err = genesis.Load(n.manifest.Genesis); !errors.Is(err, fs.ErrNotExist) {
		if err != nil {
			return false, err
		}
		if !n.Chain.IsTestNetwork {
			return false, fmt.Errorf("%s is not the genesis of a test network; use another --dir", n.manifest.Genesis)
		}
		options.ReportProgress("resuming the network in %s", options.Directory)
		if options.SizeFlags != nil {
			err = checkSizeFlags(options.SizeFlags, n.Chain)
		}
		return false, err
	}
	options.ReportProgress("generating %d checker keys and %d accounts in %s", options.Size.CheckerCount, options.Size.AccountCount, options.Directory)
	generated, err := genesis.GenerateTestNetwork(ctx, options.Size)
	if err != nil {
		return false, err
	}
	if err := WriteNetwork(options.Directory, generated, Layout{WriteAccounts: true, InitializeData: true}); err != nil {
		return false, err
	}
	n.Chain, err = generated.Genesis.Open()
	return true, err
}

// configureNodes assigns ports, keeping the previous ones if they are free, and saves each node's configuration
// and the address book. It changes nothing while a node of an earlier run still has its data directory.
func (n *Network) configureNodes() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	var configurations []*config.Config
	var previousPorts []int
	memberNames := config.ListNodeNames(n.Chain)
	gatewayNames, err := n.listGateways()
	if err != nil {
		return err
	}
	for index, name := range slices.Concat(memberNames, gatewayNames) {
		node := Node{Name: name, Role: api.RoleChecker, IsLeaf: genesis.IsLeafName(name), LogFile: filepath.Join(n.options.Directory, name, "node.log")}
		if index < len(n.Chain.GetGenesisEpoch().Producers) {
			node.Role = api.RoleProducer
		} else if index >= len(memberNames) {
			node.Role = api.RoleGateway
		}
		node.Command = []string{executable, string(node.Role), "--config", n.getConfigPath(name)}
		configuration, err := config.Read(n.getConfigPath(name), node.Role)
		if err != nil {
			return err
		}
		resolved := *configuration
		resolved.ResolvePaths(filepath.Join(n.options.Directory, name))
		node.DataDirectory = resolved.DataDirectory
		directory, err := storage.OpenDirectory(node.DataDirectory, string(node.Role))
		if err != nil {
			return fmt.Errorf("node %s: %w", name, err)
		}
		directory.Close()
		n.manifest.Nodes, configurations = append(n.manifest.Nodes, node), append(configurations, configuration)
		previousPorts = append(previousPorts, ParsePort(configuration.MeshAddress), ParsePort(configuration.HTTP.Address))
	}
	ports, err := ReservePorts(len(previousPorts), previousPorts)
	if err != nil {
		return err
	}
	n.ports = ports
	var meshAddresses, memberURLs []string
	for index, configuration := range configurations {
		node := &n.manifest.Nodes[index]
		configuration.MeshAddress, configuration.HTTP.Address = FormatLoopbackAddress(ports.Ports[2*index]), FormatLoopbackAddress(ports.Ports[2*index+1])
		if node.Role == api.RoleGateway {
			configuration.Gateway.Upstreams = memberURLs
		}
		if err := n.saveConfig(index, configuration); err != nil {
			return fmt.Errorf("node %s: %w", node.Name, err)
		}
		if node.APIURL = configuration.HTTP.FormatURL(FormatLoopbackAddress(ports.Ports[2*index+1])); node.Role != api.RoleGateway && !node.IsLeaf {
			meshAddresses, memberURLs = append(meshAddresses, FormatLoopbackAddress(ports.Ports[2*index])), append(memberURLs, node.APIURL)
		}
		if n.options.BuildCommand != nil {
			node.Command = n.options.BuildCommand(index, *node)
		}
	}
	return saveAddressBook(n.options.Directory, memberNames, meshAddresses)
}

// listGateways returns the names of the gateways, and creates the missing ones.
func (n *Network) listGateways() (names []string, _ error) {
	for index := 0; ; index++ {
		configuration := NewGatewayConfig(index, n.Chain.ID)
		_, err := os.Stat(n.getConfigPath(configuration.Gateway.Name))
		if errors.Is(err, fs.ErrNotExist) {
			if index >= n.options.GatewayCount {
				return names, nil
			}
			_, err = WriteGateway(n.options.Directory, configuration)
		}
		if names = append(names, configuration.Gateway.Name); err != nil {
			return nil, err
		}
	}
}

func (n *Network) saveConfig(index int, configuration *config.Config) error {
	if n.options.EditConfig != nil {
		if err := n.options.EditConfig(index, configuration); err != nil {
			return err
		}
	}
	if err := configuration.Validate(); err != nil {
		return err
	}
	node := n.manifest.Nodes[index]
	return configuration.Save(n.getConfigPath(node.Name), node.Role)
}

func (n *Network) getConfigPath(name string) string {
	return filepath.Join(n.options.Directory, name, config.FileName)
}
