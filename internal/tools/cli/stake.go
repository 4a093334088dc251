package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func newStakeCommand() *cobra.Command {
	group := newGroupCommand("stake", "Inspect the bonds of checkers", newStakeStatusCommand())
	group.PersistentPreRunE = rejectEmptyFlags
	return group
}

func newStakeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [ADDRESS]",
		Short: "Print an owner's verified bonds, and what they have earned",
		Long: "Print an owner's verified bonds, and what they have earned. The owner of a founding checker's bond is its host's node key,\n" +
			"and its ID is its index in the genesis. The earnings need the owner's whole history. Without it, or without a recent\n" +
			"block, the bonds are printed and the exit status is not zero.",
		Example: "  bucketchain stake status --dir devnet --bond 0",
		Args:    cobra.MaximumNArgs(1),
	}
	output, network, key := NewOutput(command), addWalletNetworkFlags(command), addAccountFlags(command)
	var bondID decimalFlag
	command.Flags().Var(&bondID, "bond", "select the owner of the bond with this `ID`")
	command.MarkFlagsMutuallyExclusive("bond", "key", "test-account")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var owner protocol.Address
		if bondID.isSet && len(arguments) > 0 {
			return errors.New("pass only one of ADDRESS and --bond")
		} else if !bondID.isSet {
			if owner, err = key.getAddress(command, arguments); err != nil {
				return err
			}
		}
		ctx := command.Context()
		lightClient, err := network.openClient(ctx, false)
		if err != nil {
			return err
		}
		latest, err := lightClient.RefreshLatestCertificate(ctx)
		if err != nil {
			return err
		}
		bonds, err := lightClient.GetBonds(ctx, latest)
		if err != nil {
			return err
		}
		if bondID.isSet {
			index := slices.IndexFunc(bonds.Table.Bonds, func(bond protocol.Bond) bool { return bond.ID == bondID.value })
			if index < 0 {
				return fmt.Errorf("epoch %d has no bond %d: it has been repaid, or no deposit has created it", bonds.Epoch.Index, bondID.value)
			}
			owner = bonds.Table.Bonds[index].OwnerKey.Address()
		}
		earnings, err := lightClient.GetEarnings(ctx, bonds, owner)
		if err != nil {
			err = addFlagHint(fmt.Errorf("the earnings are unknown: %w", err))
		}
		view := wallet.NewStakeView(owner, bonds, earnings)
		return errors.Join(output.PrintResult(view, view.WriteText), lightClient.CheckTimestamp(&latest.Header), err)
	}
	return command
}
