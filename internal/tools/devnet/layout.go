package devnet

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

// writerCount bounds the node directories that are written at once. Each write waits for several disk syncs.
const writerCount = 32

// Layout describes how WriteNetwork stores a test network.
type Layout struct {
	// MeshAddresses holds the address of each producer, then each mesh host. With nil, no address book is written.
	MeshAddresses []string
	// WriteAccounts writes the accounts file. Without it, each producer derives the accounts at its first start.
	WriteAccounts bool
	// InitializeData creates each node's data directory with its write-ahead log or signing record.
	InitializeData bool
	// EditConfig, if not nil, changes the configuration of the node with the given index. Calls are concurrent.
	EditConfig func(index int, configuration *config.Config) error
}

// WriteNetwork stores network in directory: the shared files at the top, and one subdirectory per node with its
// keys and a configuration whose paths are relative. The genesis is written last and marks a complete network.
func WriteNetwork(directory string, network *genesis.TestNetwork, layout Layout) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(writerCount)
	if layout.WriteAccounts {
		group.Go(func() error { return network.Accounts.Create(filepath.Join(directory, genesis.AccountsFileName)) })
	}
	var names []string
	for index, private := range network.Keys {
		names = append(names, private.Name)
		group.Go(func() error { return writeNode(filepath.Join(directory, private.Name), network, index, layout) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if layout.MeshAddresses != nil {
		if err := saveAddressBook(directory, names, layout.MeshAddresses); err != nil {
			return err
		}
	}
	return genesis.Create(filepath.Join(directory, genesis.FileName), network.Genesis)
}

// saveAddressBook assigns addresses, in order, to those of names that are not leaves.
func saveAddressBook(directory string, names, addresses []string) error {
	book := config.AddressBook{Peers: map[string]string{}}
	for _, name := range names {
		if genesis.IsLeafName(name) {
			book.Pinned = []string{genesis.PinnedHostName}
		} else {
			book.Peers[name], addresses = addresses[0], addresses[1:]
		}
	}
	return book.Save(filepath.Join(directory, config.PeersFileName))
}

func writeNode(directory string, network *genesis.TestNetwork, index int, layout Layout) error {
	private := network.Keys[index]
	configuration := newNodeConfig(private, layout.WriteAccounts)
	configuration.HTTP.ServePeers = !genesis.IsLeafName(private.Name) && (network.Genesis.Spec.Epochs != nil || // A newcomer is a leaf.
		slices.ContainsFunc(network.Genesis.Hosts, func(host protocol.Host) bool { return genesis.IsLeafName(host.Name) }))
	if layout.EditConfig != nil {
		if err := layout.EditConfig(index, configuration); err != nil {
			return err
		}
	}
	if err := configuration.Validate(); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	if err := private.Create(filepath.Join(directory, config.KeysFileName)); err != nil {
		return err
	}
	if err := configuration.Save(filepath.Join(directory, config.FileName), private.Role); err != nil || !layout.InitializeData {
		return err
	}
	return node.InitializeData(filepath.Join(directory, config.DataDirectoryName), private, network.Genesis.Spec.Hash())
}

func newNodeConfig(private *keys.Private, hasAccountsFile bool) *config.Config {
	configuration := config.NewDefault(private.Role)
	configuration.GenesisFile = filepath.Join("..", genesis.FileName)
	configuration.PeersFile = filepath.Join("..", config.PeersFileName)
	configuration.AccountsFile = ""
	if hasAccountsFile {
		configuration.AccountsFile = filepath.Join("..", genesis.AccountsFileName)
	}
	configuration.EnableArchive()
	return configuration
}

// NewGatewayConfig returns the configuration of a test network's gateway, without addresses.
func NewGatewayConfig(index int, chainID protocol.Hash) *config.Config {
	configuration := config.NewDefault(api.RoleGateway)
	configuration.Gateway.Name, configuration.Gateway.GenesisHash = fmt.Sprint("gateway-", index), chainID.String()
	return configuration
}

// WriteGateway stores a gateway's configuration in its subdirectory of directory, and returns the file's path.
func WriteGateway(directory string, configuration *config.Config) (string, error) {
	path := filepath.Join(directory, configuration.Gateway.Name, config.FileName)
	if err := cmp.Or(configuration.Validate(), os.MkdirAll(filepath.Dir(path), 0o755)); err != nil {
		return "", err
	}
	return path, configuration.Save(path, api.RoleGateway)
}
