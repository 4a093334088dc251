package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

// errNoHostBond reports a node directory whose key the bond table lacks.
var errNoHostBond = errors.New("a deposit becomes a bond in the next epoch, and a repaid bond is deleted")

func newStakeCommand() *cobra.Command {
	group := newGroupCommand("stake", "Join and leave the pool of checkers, inspect bonds, and change parameters",
		newStakeBondCommand(), newStakeStatusCommand(), newStakeExitCommand(), newStakeProposeCommand(), newStakeApproveCommand(), newStakeApplyCommand())
	group.PersistentPreRunE = rejectEmptyFlags
	return group
}

// loadNodeKeys reads the keys that the configuration file in directory names.
func loadNodeKeys(directory string) (*keys.Private, error) {
	configuration, err := config.Load(filepath.Join(directory, config.FileName), api.RoleChecker) // Both roles share the default paths.
	if err != nil {
		return nil, err
	}
	return keys.LoadPrivate(configuration.KeysFile)
}

// readBonds opens the client, and returns the bond table of the latest final block.
func (f *walletNetworkFlags) readBonds(ctx context.Context) (*client.Client, *client.Bonds, error) {
	lightClient, err := f.openClient(ctx, false)
	if err != nil {
		return nil, nil, err
	}
	latest, err := lightClient.RefreshLatestCertificate(ctx)
	if err != nil {
		return nil, nil, err
	}
	bonds, err := lightClient.GetBonds(ctx, latest)
	return lightClient, bonds, err
}

// bondFlags select one bond, or those of one host.
type bondFlags struct {
	id            decimalFlag
	nodeDirectory string
}

func addBondFlags(command *cobra.Command) *bondFlags {
	flags := &bondFlags{}
	command.Flags().Var(&flags.id, "bond", "select the bond with this `ID`")
	command.Flags().StringVar(&flags.nodeDirectory, "node-dir", "", "select the bonds of the host with this `directory`")
	command.MarkFlagsMutuallyExclusive("bond", "node-dir")
	return flags
}

func (f *bondFlags) isSet() bool { return f.id.isSet || f.nodeDirectory != "" }

// selectBonds returns at least one bond. host is nil without --node-dir.
func (f *bondFlags) selectBonds(bonds *client.Bonds) (selected []protocol.Bond, host *keys.Private, err error) {
	if f.id.isSet {
		if selected = slices.DeleteFunc(slices.Clone(bonds.Table.Bonds), func(bond protocol.Bond) bool { return bond.ID != f.id.value }); len(selected) == 0 {
			err = fmt.Errorf("epoch %d has no bond %d: it has been repaid, or no deposit has created it", bonds.Epoch.Index, f.id.value)
		}
		return selected, nil, err
	}
	if host, err = loadNodeKeys(f.nodeDirectory); err != nil {
		return nil, nil, err
	}
	nodeKey := host.NodeKey.PublicKey()
	if selected = slices.DeleteFunc(slices.Clone(bonds.Table.Bonds), func(bond protocol.Bond) bool { return bond.NodeKey != nodeKey }); len(selected) == 0 {
		err = fmt.Errorf("epoch %d has no bond of the host in %s: %w", bonds.Epoch.Index, f.nodeDirectory, errNoHostBond)
	}
	return selected, host, err
}

func newStakeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [ADDRESS]",
		Short: "Print an owner's verified bonds, and what they have earned",
		Long: "Print an owner's verified bonds, and what they have earned. --bond and --node-dir select the owner of those bonds. The owner\n" +
			"of a founding checker's bond is its host's node key, and its ID is its index in the genesis. The earnings need the owner's\n" +
			"whole history. Without it, or without a recent block, the bonds are printed and the exit status is not zero.",
		Example: "  bucketchain stake status --dir devnet --bond 0",
		Args:    cobra.MaximumNArgs(1),
	}
	output, network, key, selection := NewOutput(command), addWalletNetworkFlags(command), addAccountFlags(command), addBondFlags(command)
	command.MarkFlagsMutuallyExclusive("bond", "key", "test-account", "node-account")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var owner protocol.Address
		isOwnerNamed := !selection.isSet() || key.isSet()
		if selection.isSet() && len(arguments) > 0 {
			return errors.New("pass only one of ADDRESS, --bond and --node-dir")
		} else if isOwnerNamed {
			if owner, err = key.getAddress(command, arguments); err != nil {
				return err
			}
		}
		lightClient, bonds, err := network.readBonds(command.Context())
		if err != nil {
			return err
		}
		if !isOwnerNamed {
			selected, _, err := selection.selectBonds(bonds)
			if errors.Is(err, errNoHostBond) {
				return fmt.Errorf("%w; pass the owner's ADDRESS or --key to see its deposits and payouts", err)
			} else if err != nil {
				return err
			}
			owner = selected[0].OwnerKey.Address()
		}
		earnings, err := lightClient.GetEarnings(command.Context(), bonds, owner)
		if err != nil {
			err = addFlagHint(fmt.Errorf("the earnings are unknown: %w", err))
		}
		view := wallet.NewStakeView(owner, bonds, earnings)
		return errors.Join(output.PrintResult(view, view.WriteText), lightClient.CheckTimestamp(&bonds.Certificate.Header), err)
	}
	return command
}
