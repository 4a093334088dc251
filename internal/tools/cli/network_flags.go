package cli

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// networkFlags name a running network: a devnet's directory, or a genesis file with endpoints.
type networkFlags struct {
	directory, genesisPath string
	endpoints              []string
	// includesLeaves adds the APIs of a devnet's leaves, which the clients of a real network cannot reach.
	includesLeaves bool
}

func addNetworkFlags(command *cobra.Command) *networkFlags {
	flags := &networkFlags{}
	command.Flags().StringVar(&flags.directory, "dir", "", "`directory` of a running devnet")
	command.Flags().StringVar(&flags.genesisPath, "genesis", "", "genesis `file` of a remote network, in place of --dir")
	command.Flags().StringSliceVar(&flags.endpoints, "endpoints", nil, "API `URLs` of producers and checker hosts, separated by commas")
	command.MarkFlagsMutuallyExclusive("dir", "genesis")
	return flags
}

// locateGenesis returns the path of the genesis file, or "" if no flag gives one. A devnet need not be running.
func (f *networkFlags) locateGenesis() string {
	if f.directory != "" {
		return filepath.Join(f.directory, genesis.FileName)
	}
	return f.genesisPath
}

// listEndpoints returns --endpoints, or else the API URLs of the running devnet.
func (f *networkFlags) listEndpoints() (endpoints []string, err error) {
	for index, url := range f.endpoints {
		if err := client.CheckEndpointURL(url); err != nil {
			return nil, fmt.Errorf("--endpoints, element %d of %d: %w", index+1, len(f.endpoints), err)
		}
	}
	if len(f.endpoints) > 0 {
		return f.endpoints, nil
	}
	if f.directory == "" {
		return nil, errors.New("no endpoint is given: pass --dir or --endpoints")
	}
	manifest, err := devnet.LoadManifest(f.directory)
	if err != nil {
		return nil, err
	}
	for _, node := range manifest.Nodes {
		if f.includesLeaves || !node.IsLeaf {
			endpoints = append(endpoints, node.APIURL)
		}
	}
	return endpoints, nil
}

// isOffline reports whether neither --endpoints nor a running devnet gives an endpoint.
func (f *networkFlags) isOffline() bool {
	_, err := f.listEndpoints()
	return err != nil && len(f.endpoints) == 0
}

// locateNetwork returns the genesis path and the endpoints.
func (f *networkFlags) locateNetwork() (genesisPath string, endpoints []string, err error) {
	if f.locateGenesis() == "" {
		return "", nil, errors.New("no network is given: pass --dir, or --genesis and --endpoints")
	}
	endpoints, err = f.listEndpoints()
	return f.locateGenesis(), endpoints, err
}

// loadNetwork returns the chain and the endpoints.
func (f *networkFlags) loadNetwork() (*protocol.Chain, []string, error) {
	genesisPath, endpoints, err := f.locateNetwork()
	if err != nil {
		return nil, nil, err
	}
	_, chain, err := genesis.Load(genesisPath)
	return chain, endpoints, err
}
