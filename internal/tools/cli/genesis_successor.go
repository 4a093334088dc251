package cli

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

func newGenesisSuccessorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "successor",
		Short: "Assemble a genesis with new keys that starts from another chain's last final state",
		Long: `Assemble a genesis with a new chain ID and registry from the output of 'producer export'.

Each parameter without a flag keeps the predecessor's value, whatever default is shown below.`,
		Args: cobra.NoArgs,
	}
	builder := newGenesisBuilder(command)
	predecessorPath := command.Flags().String("predecessor", "", "the earlier chain's genesis `file`")
	stateDirectory := command.Flags().String("state", "", "`directory` that 'producer export' wrote")
	requireFlags(command, "predecessor", "state")
	command.RunE = func(command *cobra.Command, _ []string) error {
		_, predecessor, err := genesis.Load(*predecessorPath)
		if err != nil {
			return err
		}
		if err := checkTestNetworkSuccession(predecessor, builder.inputs.IsTestNetwork); err != nil {
			return err
		}
		if builder.inputs.Parameters, err = overrideParameters(predecessor.Parameters, command.Flags()); err != nil {
			return err
		}
		return builder.writeGenesis(func() (accounts *genesis.Accounts, err error) {
			accounts, builder.inputs.Predecessor, err = genesis.ReadFinalState(*stateDirectory, predecessor)
			return accounts, err
		})
	}
	return command
}

func checkTestNetworkSuccession(predecessor *protocol.Chain, isTestNetwork bool) error {
	if predecessor.IsTestNetwork && !isTestNetwork {
		return errors.New("the predecessor is a test network, whose account keys may be public, so its successor needs --test-network")
	}
	return nil
}

// overrideParameters returns parameters with the value of each parameter flag that was given.
func overrideParameters(parameters protocol.Parameters, given *pflag.FlagSet) (_ protocol.Parameters, err error) {
	flags := pflag.NewFlagSet("parameters", pflag.ContinueOnError)
	genesis.AddParameterFlags(flags, &parameters)
	given.Visit(func(flag *pflag.Flag) {
		if flags.Lookup(flag.Name) != nil {
			err = errors.Join(err, flags.Set(flag.Name, flag.Value.String()))
		}
	})
	return parameters, err
}
