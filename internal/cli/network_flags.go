package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/devnet"
	"github.com/sitarapay/bucketchain/internal/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// networkFlags name a running network: a devnet's directory, or a genesis file with endpoints.
type networkFlags struct {
	directory, genesisPath string
	endpoints              []string
}

func addNetworkFlags(command *cobra.Command) *networkFlags {
	flags := &networkFlags{}
	command.Flags().StringVar(&flags.directory, "dir", "", "`directory` of a running devnet")
	command.Flags().StringVar(&flags.genesisPath, "genesis", "", "genesis `file` of a remote network, in place of --dir")
	command.Flags().StringSliceVar(&flags.endpoints, "endpoints", nil, "API `URLs` of producers and checker hosts, separated by commas")
	command.MarkFlagsMutuallyExclusive("dir", "genesis")
	return flags
}

// locateNetwork returns the genesis path and the endpoints. --endpoints replaces a devnet's own.
func (f *networkFlags) locateNetwork() (genesisPath string, endpoints []string, err error) {
	if f.directory == "" {
		if f.genesisPath == "" || len(f.endpoints) == 0 {
			return "", nil, errors.New("no network is given: pass --dir, or --genesis and --endpoints")
		}
		return f.genesisPath, f.endpoints, nil
	}
	manifest, err := devnet.LoadManifest(f.directory)
	if err != nil {
		return "", nil, err
	}
	if len(f.endpoints) > 0 {
		return manifest.Genesis, f.endpoints, nil
	}
	for _, node := range manifest.Nodes {
		endpoints = append(endpoints, node.APIURL)
	}
	return manifest.Genesis, endpoints, nil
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
