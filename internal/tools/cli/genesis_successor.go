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
		Long: `Assemble a genesis with a new chain ID and registry from the output of 'producer export' or 'gateway export'.

Each parameter without a flag keeps the predecessor's value, whatever default is shown below.
Only a min_fee of 0 becomes the default.`,
		Args: cobra.NoArgs,
	}
	builder := newGenesisBuilder(command)
	flags := addSuccessionFlags(command, builder.output)
	builder.verify = func(file *protocol.Genesis) error {
		return errors.Join(genesis.Verify(file), flags.verifySuccession(file, builder.outputDirectory))
	}
	builder.saveEvidence = flags.saveInvalidBlock
	stateDirectory := command.Flags().String("state", "", "`directory` that 'producer export' or 'gateway export' wrote")
	requireFlags(command, "predecessor", "state")
	command.RunE = func(command *cobra.Command, _ []string) error {
		_, predecessor, err := genesis.Load(flags.predecessorPath)
		if err != nil {
			return err
		}
		if err := checkPredecessorVersion(predecessor); err != nil {
			return err
		}
		if builder.inputs.Parameters, err = overrideParameters(predecessor.GetLatestEpoch().Parameters, command.Flags()); err != nil {
			return err
		}
		return builder.writeGenesis(func() (*genesis.Accounts, error) {
			leaves, certificate, err := genesis.ReadFinalState(*stateDirectory, predecessor)
			if err != nil {
				return nil, err
			}
			builder.inputs.Predecessor = certificate
			return genesis.BuildAccounts(leaves)
		})
	}
	return command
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

// checkPredecessorVersion refuses a successor that would leave the stakes in the treasury without their bonds.
func checkPredecessorVersion(predecessor *protocol.Chain) error {
	if predecessor.GetFirstEpochState() != nil {
		return errors.New("the predecessor has protocol version 3, and this release cannot carry its stakes over to a successor")
	}
	return nil
}
