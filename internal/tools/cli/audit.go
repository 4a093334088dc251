package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/tools/audit"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit (--dir D | --genesis FILE --endpoints URL,...) [--history FILE | --follow --state-dir D]",
		Short: "Check each promise of a network from outside, trusting only its genesis",
		Long: "Verifies the certificates, votes, inclusion lists and fraud proofs of every reachable node, replays the final chain\n" +
			"on a separate ledger, and compares it with what clients recorded. Fails on a violation, or if it cannot obtain the data.",
		Args: cobra.NoArgs,
	}
	network, output := addNetworkFlags(command), NewOutput(command)
	options := audit.Options{PrintProgress: output.PrintProgress}
	succession := addSuccessionFlags(command, output)
	var dishonestNames []string
	command.Flags().StringArrayVar(&options.HistoryPaths, "history", nil, "client history `file` from bench; may be repeated")
	command.Flags().StringVar(&options.AccountsPath, "accounts", "", "the accounts.bin `file` (default: the one beside the genesis file, or derived test accounts)")
	command.Flags().StringSliceVar(&dishonestNames, "dishonest-hosts", nil, "`names` of hosts whose double votes are counted separately, not as violations")
	follow := addFollowFlags(command)
	network.includesLeaves = true
	command.RunE = func(command *cobra.Command, _ []string) error {
		genesisPath, endpoints, err := network.locateNetwork()
		if err != nil {
			return err
		}
		file, chain, err := genesis.Load(genesisPath)
		if err != nil {
			return err
		}
		options.Chain, options.SuccessionError = chain, succession.verifySuccession(file, filepath.Dir(genesisPath))
		if options.DishonestHosts, err = findHostIndexes(options.Chain, dishonestNames); err != nil {
			return err
		}
		if options.Endpoints = endpoints; options.AccountsPath == "" {
			options.AccountsPath = locateAccountsFile(options.Chain, genesisPath)
		}
		if follow.isFollowing {
			return follow.runService(command, options, output.IsJSON)
		}
		report, err := audit.Run(command.Context(), options)
		if count := report.CountViolations(); count > 0 {
			err = errors.Join(fmt.Errorf("the audit found %d violations", count), err)
		}
		return errors.Join(output.PrintResult(report, report.WriteText), err)
	}
	return command
}

// locateAccountsFile returns "" for a test network that has no accounts file.
func locateAccountsFile(chain *protocol.Chain, genesisPath string) string {
	path := filepath.Join(filepath.Dir(genesisPath), genesis.AccountsFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && chain.IsTestNetwork {
		return ""
	}
	return path
}

func findHostIndexes(chain *protocol.Chain, names []string) (indexes []int, err error) {
	for _, name := range names {
		index := slices.IndexFunc(chain.GetGenesisEpoch().Hosts, func(host protocol.Host) bool { return host.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("--dishonest-hosts: the genesis has no host named %q", name)
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}
