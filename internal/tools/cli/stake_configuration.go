package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/reconfiguration"
	"github.com/sitarapay/bucketchain/protocol"
)

// proposalFlags name a proposal and the network that it changes.
type proposalFlags struct {
	network *walletNetworkFlags
	path    string
}

func addProposalFlags(command *cobra.Command) *proposalFlags {
	flags := &proposalFlags{network: addWalletNetworkFlags(command)}
	command.Flags().StringVar(&flags.path, "proposal", "", "the proposal's `file`")
	requireFlags(command, "proposal")
	return flags
}

// readLatestEpoch returns the latest announced epoch, which is the one that a new configuration follows.
func (f *proposalFlags) readLatestEpoch(ctx context.Context) (*client.Client, *protocol.Epoch, error) {
	lightClient, err := f.network.openClient(ctx, false)
	if err != nil {
		return nil, nil, err
	}
	epoch, err := lightClient.GetAnnouncedEpoch(ctx)
	return lightClient, epoch, err
}

// errProposalApplied is a success for 'stake apply', which operators repeat until it occurs.
var errProposalApplied = errors.New("already has the configuration")

// loadProposal returns a proposal that may follow the latest announced epoch.
func (f *proposalFlags) loadProposal(ctx context.Context) (*reconfiguration.Proposal, *client.Client, *protocol.Epoch, error) {
	proposal, err := reconfiguration.LoadProposal(f.path)
	if err != nil {
		return nil, nil, nil, err
	}
	lightClient, epoch, err := f.readLatestEpoch(ctx)
	if err != nil {
		return nil, nil, nil, err
	} else if proposal.GetConfiguration().Hash() == epoch.Configuration.Hash() {
		return nil, nil, nil, fmt.Errorf("epoch %d %w of %s", epoch.Index, errProposalApplied, f.path)
	} else if err := proposal.Check(epoch); err != nil {
		return nil, nil, nil, fmt.Errorf("%s: %w", f.path, err)
	}
	return proposal, lightClient, epoch, nil
}

// printProposal prints the changes, and then conclusion. result gains them too.
func printProposal(output *Output, proposal *reconfiguration.Proposal, epoch *protocol.Epoch, result map[string]any, conclusion string) error {
	hash, changes := proposal.GetConfiguration().Hash(), proposal.ListChanges(epoch)
	result["configuration_hash"], result["changes"] = hash, changes
	return output.PrintResult(result, func(writer io.Writer) {
		fmt.Fprintf(writer, "Configuration %d has the hash %s, and changes:\n", proposal.Sequence, hash)
		for _, change := range changes {
			fmt.Fprintf(writer, "  %s from %s to %s\n", change.Name, cmp.Or(change.Current, "none"), cmp.Or(change.Proposed, "none"))
		}
		fmt.Fprintln(writer, conclusion)
	})
}

// changeFlags holds the values that 'stake propose' replaces.
type changeFlags struct {
	flags   *pflag.FlagSet
	epochs  genesis.EpochOptions
	rewards genesis.RewardOptions
	// ceremonyDirectory is empty if the producers stay.
	ceremonyDirectory string
}

// addChangeFlags defines the flags of a new network, except those of fixed values.
func addChangeFlags(flags *pflag.FlagSet) *changeFlags {
	changes, all := &changeFlags{flags: flags}, pflag.NewFlagSet("changes", pflag.ContinueOnError)
	genesis.AddParameterFlags(all, &protocol.Parameters{})
	genesis.AddEpochFlags(all, &changes.epochs)
	genesis.AddRewardFlags(all, &changes.rewards)
	all.VisitAll(func(flag *pflag.Flag) {
		// A new network's defaults do not apply.
		flag.Usage, _, _ = strings.Cut(strings.TrimPrefix(flag.Usage, "protocol version 3: "), " (")
		if flag.Name != "pipeline-depth" {
			flags.AddFlag(flag)
		}
	})
	flags.Lookup("epoch-duration").Usage, flags.Lookup("producer-share").DefValue = "the least length of an epoch", "0"
	flags.StringVar(&changes.ceremonyDirectory, "producers", "", "replace the producers by those of the finished 'dkg' ceremony in this `directory`")
	return changes
}

// applyTo replaces each value of proposal whose flag is given.
func (c *changeFlags) applyTo(proposal *reconfiguration.Proposal) (err error) {
	if c.ceremonyDirectory != "" {
		members, err := genesis.LoadProducers(c.ceremonyDirectory)
		if err != nil {
			return err
		}
		proposal.ReplaceProducers(members.SealKey, members.Producers)
	}
	parameters, settings := pflag.NewFlagSet("parameters", pflag.ContinueOnError), &proposal.Epochs
	genesis.AddParameterFlags(parameters, &proposal.Parameters)
	c.flags.Visit(func(flag *pflag.Flag) {
		switch {
		case parameters.Lookup(flag.Name) != nil:
			err = errors.Join(err, parameters.Set(flag.Name, flag.Value.String()))
		case flag.Name == "producer-share":
			settings.ProducerShare = *c.rewards.ProducerShare
		}
	})
	settings.Unit = overrideUnit(settings.Unit, c.epochs.Unit, c.flags)
	settings.EpochDurationMS = cmp.Or(uint64(c.epochs.Duration.Milliseconds()), settings.EpochDurationMS)
	settings.UnbondingEpochs = cmp.Or(c.epochs.UnbondingEpochs, settings.UnbondingEpochs)
	settings.BondAmount = cmp.Or(c.epochs.BondAmount, settings.BondAmount)
	settings.MinCommitteeSize = cmp.Or(c.rewards.MinCommitteeSize, settings.MinCommitteeSize)
	return errors.Join(err, genesis.SetPayoutAddresses(settings, proposal.Producers, c.rewards.PayoutAddresses))
}

func newStakeProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose --proposal FILE",
		Short: "Write a proposal that changes the parameters or producers of the running chain",
		Long: "Write the chain's next configuration, in which every value without a flag stays. Hand the file to the operators, who run\n" +
			"'stake approve'. It needs no key, and changes nothing yet.",
		Example: "  bucketchain stake propose --dir devnet --proposal faster.json --block-interval 500ms --min-fee 2",
		Args:    cobra.NoArgs,
	}
	output, flags := NewOutput(command), addProposalFlags(command)
	changes := addChangeFlags(command.Flags())
	declareAmountFlags(command, func() (protocol.Unit, error) {
		_, epoch, err := flags.readLatestEpoch(command.Context())
		if err != nil {
			return protocol.Unit{}, err
		}
		return overrideUnit(epoch.Configuration.Unit, changes.epochs.Unit, command.Flags()), nil
	}, "min-fee", "bond-amount")
	command.RunE = func(command *cobra.Command, _ []string) error {
		_, epoch, err := flags.readLatestEpoch(command.Context())
		if err != nil {
			return err
		}
		proposal := reconfiguration.NewProposal(epoch)
		if err := cmp.Or(changes.applyTo(proposal), proposal.Check(epoch)); err != nil {
			return err
		}
		if err := proposal.Save(flags.path); err != nil {
			return err
		}
		return printProposal(output, proposal, epoch, map[string]any{"proposal_file": flags.path}, "Hand over "+flags.path)
	}
	return command
}

func newStakeApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve --proposal FILE [--node-dir DIRECTORY --approvals DIRECTORY]",
		Short: "Print what a proposal changes, and sign it with a producer's or host's keys",
		Long: "Print what a proposal changes. With --node-dir, also sign it. The node may be running. An approval cannot be withdrawn,\n" +
			"and stays usable until another configuration is applied.",
		Args: cobra.NoArgs,
	}
	output, flags := NewOutput(command), addProposalFlags(command)
	nodeDirectory := command.Flags().String("node-dir", "", "the `directory` of the producer or host that signs")
	approvalDirectory := command.Flags().String("approvals", "", "output `directory`")
	command.MarkFlagsRequiredTogether("node-dir", "approvals")
	command.RunE = func(command *cobra.Command, _ []string) error {
		proposal, _, epoch, err := flags.loadProposal(command.Context())
		if err != nil {
			return err
		} else if *nodeDirectory == "" {
			return printProposal(output, proposal, epoch, map[string]any{}, "Nothing was signed. To approve, pass --node-dir and --approvals")
		}
		private, err := loadNodeKeys(*nodeDirectory)
		if err != nil {
			return err
		}
		approval, err := reconfiguration.SignApproval(proposal, private)
		if err != nil {
			return err
		}
		path, err := approval.Save(*approvalDirectory)
		if err != nil {
			return err
		}
		return printProposal(output, proposal, epoch, map[string]any{"approval_file": path}, "Hand over "+path)
	}
	return command
}

func newStakeApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply --proposal FILE --approvals DIRECTORY",
		Short: "Send a proposal with enough approvals to the network",
		Long: "Combine the approvals of over two thirds of the pool and of the producers, and send the result to several nodes. The next\n" +
			"update applies it. One that is already under way does not, and if it changes the pool, the command must be repeated.",
		Args: cobra.NoArgs,
	}
	output, flags := NewOutput(command), addProposalFlags(command)
	approvalDirectory := command.Flags().String("approvals", "", "`directory` with the files that 'stake approve' wrote")
	requireFlags(command, "approvals")
	command.RunE = func(command *cobra.Command, _ []string) error {
		proposal, lightClient, epoch, err := flags.loadProposal(command.Context())
		if errors.Is(err, errProposalApplied) {
			return output.PrintResult(map[string]any{"is_applied": true}, func(writer io.Writer) { fmt.Fprintln(writer, "Nothing was sent:", err) })
		} else if err != nil {
			return err
		}
		signed, err := reconfiguration.CombineApprovals(*approvalDirectory, proposal, epoch)
		if err != nil {
			return err
		}
		count, err := lightClient.SubmitNotices(command.Context(), []protocol.Notice{{Kind: protocol.NoticeConfiguration, Configuration: *signed}})
		if err != nil {
			return err
		}
		return printProposal(output, proposal, epoch, map[string]any{"is_applied": false, "accepted_count": count},
			fmt.Sprintf("%d nodes have accepted it. Repeat the command in epoch %d, unless that has the configuration", count, epoch.Index+1))
	}
	return command
}
