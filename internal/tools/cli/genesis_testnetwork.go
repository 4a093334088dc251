package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

type genesisTestOptions struct {
	directory, apiHost                              string
	size                                            genesis.Size
	producerPatterns, hostPatterns, gatewayPatterns []string
	meshPort, apiPort                               int
	writeAccounts                                   bool
	assignments                                     []string
}

// testNetworkNode describes one node that "genesis test" wrote.
type testNetworkNode struct {
	Name        string   `json:"name"`
	Role        api.Role `json:"role"`
	ConfigFile  string   `json:"config_file"`
	MeshAddress string   `json:"mesh_address"`
	APIURL      string   `json:"api_url"`
	IsLeaf      bool     `json:"leaf,omitempty"`
}

func newGenesisTestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "test",
		Short: "Write a test network for separate machines, without starting it",
		Long: `Write genesis.json, peers.toml and one directory per node with its keys and configuration.

Copy the two files and a node's directory to its machine, run 'bucketchain init' there once, and start the node.
A gateway needs only its directory, and no init.
The APIs of --leaf-hosts take consecutive ports above every other port, so any machine can run any of them.
One process makes every key, and anyone can compute the keys of the accounts.`,
		Example: "  bucketchain genesis test --dir network --producer-addresses 'producer{0..7}' --host-addresses 'host{0..989}' \\\n" +
			"    --checkers 20000 --buckets 100 --accounts 3000000 --api-host 0.0.0.0",
		Args: cobra.NoArgs,
	}
	output, flags := NewOutput(command), command.Flags()
	options := genesisTestOptions{size: devnet.NewDefaultSize()}
	flags.StringVar(&options.directory, "dir", "", "output `directory`")
	flags.StringSliceVar(&options.producerPatterns, "producer-addresses", nil, "one HOST[:PORT] per producer; {FIRST..LAST} expands to a range")
	flags.StringSliceVar(&options.hostPatterns, "host-addresses", nil, "one HOST[:PORT] per host; {FIRST..LAST} expands to a range")
	flags.StringSliceVar(&options.gatewayPatterns, "gateway-addresses", nil, "one HOST[:PORT] of an API per gateway; {FIRST..LAST} expands to a range")
	flags.IntVar(&options.meshPort, "mesh-port", config.DefaultMeshPort, "mesh port of an address that has none")
	flags.IntVar(&options.apiPort, "api-port", config.DefaultAPIPort, "API port of a node on --mesh-port; other nodes keep the same distance between their two ports")
	flags.StringVar(&options.apiHost, "api-host", "127.0.0.1", "interface of the APIs; 0.0.0.0 serves other machines")
	flags.BoolVar(&options.writeAccounts, "write-accounts", false, "write accounts.bin; without it, each producer derives the accounts")
	devnet.AddSizeFlags(flags, &options.size)
	declareGenesisAmountFlags(command, &options.size.Epochs.Unit, "min-fee", "bond-amount")
	flags.Lookup("producers").Hidden, flags.Lookup("hosts").Hidden = true, true // the address lists set them
	addSetFlag(command, &options.assignments)
	requireFlags(command, "dir", "producer-addresses", "host-addresses")
	command.RunE = func(command *cobra.Command, _ []string) error {
		addresses, err := options.expandAddresses(flags)
		if err != nil {
			return err
		}
		return options.writeNetwork(command.Context(), output, addresses)
	}
	return command
}

// expandAddresses returns the mesh address of each producer, then each mesh host, and sets the node counts.
func (o *genesisTestOptions) expandAddresses(flags *pflag.FlagSet) ([]string, error) {
	producers, err := devnet.ExpandAddresses(o.producerPatterns, o.meshPort)
	if err != nil {
		return nil, err
	}
	addresses, err := devnet.ExpandAddresses(slices.Concat(o.producerPatterns, o.hostPatterns), o.meshPort)
	if err != nil {
		return nil, err
	}
	producerCount, hostCount := len(producers), len(addresses)-len(producers)
	if flags.Changed("producers") && o.size.ProducerCount != producerCount || flags.Changed("hosts") && o.size.HostCount != hostCount {
		return nil, fmt.Errorf("--producers or --hosts differs from the %d producer addresses and %d host addresses; omit both flags", producerCount, hostCount)
	}
	o.size.ProducerCount, o.size.HostCount = producerCount, hostCount
	return addresses, nil
}

// configureAPI sets the API's port, applies --set, and returns the API's URL on host.
func (o *genesisTestOptions) configureAPI(configuration *config.Config, host, port string) (string, error) {
	configuration.HTTP.Address = net.JoinHostPort(o.apiHost, port)
	err := configuration.Set(o.assignments...)
	return configuration.HTTP.FormatURL(net.JoinHostPort(host, port)), err
}

// getAPIAddress returns the host and API port of the node with meshAddress.
func (o *genesisTestOptions) getAPIAddress(meshAddress string) (host string, port int) {
	host, _, _ = net.SplitHostPort(meshAddress)
	return host, devnet.ParsePort(meshAddress) - o.meshPort + o.apiPort
}

// checkPortConflicts returns an error if two listeners would have the same host and port.
func (o *genesisTestOptions) checkPortConflicts(meshAddresses, gatewayAddresses []string) error {
	addresses := slices.Concat(meshAddresses, gatewayAddresses)
	for _, meshAddress := range meshAddresses {
		host, port := o.getAPIAddress(meshAddress)
		addresses = append(addresses, net.JoinHostPort(host, strconv.Itoa(port)))
	}
	isUsed := map[string]bool{}
	for _, address := range addresses {
		if isUsed[address] {
			return fmt.Errorf("two listeners would use %s, as each API port is its mesh port %+d; change the addresses or --api-port", address, o.apiPort-o.meshPort)
		}
		isUsed[address] = true
	}
	return nil
}

// findHighestPort returns the highest mesh or API port of the mesh nodes and gateways.
func (o *genesisTestOptions) findHighestPort(meshAddresses, gatewayAddresses []string) (highest int) {
	for _, address := range meshAddresses {
		highest = max(highest, devnet.ParsePort(address)+max(0, o.apiPort-o.meshPort))
	}
	for _, address := range gatewayAddresses {
		highest = max(highest, devnet.ParsePort(address))
	}
	return highest
}

// writeGateways writes a gateway for each API address, with each of members as an upstream.
func (o *genesisTestOptions) writeGateways(chainID protocol.Hash, addresses []string, members []testNetworkNode) (gateways []testNetworkNode, _ error) {
	for index, address := range addresses {
		configuration := devnet.NewGatewayConfig(index, chainID)
		for _, member := range members {
			configuration.Gateway.Upstreams = append(configuration.Gateway.Upstreams, member.APIURL)
		}
		host, port, _ := net.SplitHostPort(address)
		apiURL, err := o.configureAPI(configuration, host, port)
		if err != nil {
			return nil, err
		}
		path, err := devnet.WriteGateway(o.directory, configuration)
		if err != nil {
			return nil, err
		}
		gateways = append(gateways, testNetworkNode{configuration.Gateway.Name, api.RoleGateway, path, "", apiURL, false})
	}
	return gateways, nil
}

func (o *genesisTestOptions) writeNetwork(ctx context.Context, output *Output, addresses []string) error {
	if err := genesis.CheckAbsent(o.directory); err != nil {
		return err
	}
	gatewayAddresses, err := devnet.ExpandAddresses(o.gatewayPatterns, o.apiPort)
	if err != nil {
		return err
	}
	if err := o.checkPortConflicts(addresses, gatewayAddresses); err != nil {
		return err
	}
	output.PrintProgress("generating %d checker keys and %d accounts", o.size.CheckerCount, o.size.AccountCount)
	network, err := genesis.GenerateTestNetwork(ctx, o.size)
	if err != nil {
		return err
	}
	output.PrintProgress("writing %d nodes to %s", len(network.Keys), o.directory)
	nodes, firstLeafPort := make([]testNetworkNode, len(network.Keys)), o.findHighestPort(addresses, gatewayAddresses)+1
	layout := devnet.Layout{MeshAddresses: addresses, WriteAccounts: o.writeAccounts}
	layout.EditConfig = func(index int, configuration *config.Config) error {
		private := network.Keys[index]
		meshAddress, host, apiPort := "", "127.0.0.1", firstLeafPort+index-len(addresses)
		if index < len(addresses) {
			meshAddress = addresses[index]
			host, apiPort = o.getAPIAddress(meshAddress)
			configuration.ListenForPeersAt(meshAddress)
		}
		apiURL, err := o.configureAPI(configuration, host, strconv.Itoa(apiPort))
		nodes[index] = testNetworkNode{private.Name, private.Role, filepath.Join(o.directory, private.Name, config.FileName), meshAddress, apiURL, meshAddress == ""}
		return err
	}
	if err := devnet.WriteNetwork(o.directory, network, layout); err != nil {
		return err
	}
	gateways, err := o.writeGateways(network.Genesis.Spec.Hash(), gatewayAddresses, nodes[:len(addresses)])
	if nodes = append(nodes, gateways...); err != nil {
		return err
	}
	summary, err := summarizeGenesis(output, network.Genesis)
	if err != nil {
		return err
	}
	result := struct {
		*genesisSummary
		Nodes []testNetworkNode `json:"nodes"`
	}{summary, nodes}
	return output.PrintResult(result, func(writer io.Writer) {
		summary.writeText(writer)
		fmt.Fprintf(writer, "On each machine: bucketchain init --config NODE/%s, then bucketchain producer|checker --config NODE/%[1]s\n", config.FileName)
	})
}
