package cli

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
)

func newGenesisSuccessorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "successor",
		Short: "Assemble a genesis with new keys that starts from another chain's last final state",
		Long: `Assemble a genesis with a new chain ID and registry from the output of 'producer export' or 'gateway export'.

Each parameter without a flag keeps the predecessor's value, whatever default is shown below.
Only a min_fee of 0 becomes the default. The successor of a chain of version 3 repays every stake.`,
		Args: cobra.NoArgs,
	}
	builder := newGenesisBuilder(command)
	flags := addSuccessionFlags(command, builder.output)
	builder.verify = func(file *protocol.Genesis) error {
		return errors.Join(genesis.Verify(file), flags.verifySuccession(file, builder.outputDirectory))
	}
	builder.saveEvidence = flags.saveEvidence
	stateDirectory := command.Flags().String("state", "", "`directory` that 'producer export' or 'gateway export' wrote")
	requireFlags(command, "predecessor", "state")
	declareAmountFlags(command, func() (protocol.Unit, error) {
		_, chain, err := genesis.Load(flags.predecessorPath)
		if err == nil {
			chain, err = genesis.ExtendChain(*stateDirectory, chain)
		}
		if err != nil {
			return protocol.Unit{}, err
		}
		return overrideUnit(chain.GetUnit(), builder.inputs.Epochs.Unit, command.Flags()), nil
	}, "min-fee", "bond-amount")
	command.RunE = func(command *cobra.Command, _ []string) error {
		_, predecessor, err := genesis.Load(flags.predecessorPath)
		if err != nil {
			return err
		}
		extended, err := genesis.ExtendChain(*stateDirectory, predecessor)
		if err != nil {
			return err
		}
		last, _, err := genesis.OpenFinalState(*stateDirectory, extended)
		if err != nil {
			return err
		}
		builder.inputs.Predecessor = last
		if err := inheritSettings(&builder.inputs, extended.GetEpoch(last.Header.Number+1), command.Flags()); err != nil {
			return err
		}
		return builder.writeGenesis(func() (*genesis.Accounts, error) {
			if predecessor.GetFirstEpochState() != nil {
				if flags.handover, err = succession.ReadHandover(*stateDirectory, extended); err != nil {
					return nil, err
				}
				if _, builder.inputs.InheritedBonds, err = flags.handover.Verify(predecessor, last); err != nil {
					return nil, fmt.Errorf("the epochs in %s: %w", *stateDirectory, err)
				}
			}
			leaves, _, err := genesis.ReadFinalState(*stateDirectory, extended)
			if err != nil {
				return nil, err
			}
			return genesis.BuildAccounts(leaves)
		})
	}
	return command
}

// inheritSettings gives inputs the value of epoch wherever no flag was given. Payout addresses and min_committee_size
// depend on the members, and take their defaults.
func inheritSettings(inputs *genesis.Inputs, epoch *protocol.Epoch, given *pflag.FlagSet) (err error) {
	parameters := epoch.Parameters
	if configuration := epoch.Configuration; configuration != nil {
		parameters = configuration.Parameters
		options := &inputs.Epochs
		options.Duration = cmp.Or(options.Duration, time.Duration(configuration.EpochDurationMS)*time.Millisecond)
		options.UnbondingEpochs, options.BondAmount = cmp.Or(options.UnbondingEpochs, configuration.UnbondingEpochs), cmp.Or(options.BondAmount, configuration.BondAmount)
		if options.Unit.Name = cmp.Or(options.Unit.Name, configuration.Unit.Name); !given.Changed("unit-decimals") {
			options.Unit.Decimals = configuration.Unit.Decimals
		}
		if !given.Changed("producer-share") {
			inputs.Rewards.ProducerShare = &configuration.ProducerShare
		}
	}
	parameters.PipelineDepth = uint32(epoch.GetDepth())
	inputs.Parameters, err = overrideParameters(parameters, given)
	return err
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
