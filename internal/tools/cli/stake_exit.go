package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/protocol"
)

func newStakeExitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "exit (--node-dir DIRECTORY | --bond ID)",
		Short: "Take bonds out of the pool for good, and have their stake repaid",
		Long: "Sign the exit of a host's bonds, or of one bond, with the owner's key, and send it to several nodes. It costs no fee, and\n" +
			"cannot be withdrawn. A founder's bonds belong to its node key, which --node-dir supplies.\n\n" +
			"Keep the host running until 'stake status' shows its bonds as unbonding. If they are still active two epochs later, repeat\n" +
			"the command with other endpoints. The stake returns to the owner's account after unbonding_epochs.",
		Example: "  bucketchain stake exit --dir devnet --test-account 0 --node-dir home",
		Args:    cobra.NoArgs,
	}
	output, network, key, selection := NewOutput(command), addWalletNetworkFlags(command), addAccountFlags(command), addBondFlags(command)
	key.addPassphraseFlag(command)
	command.MarkFlagsOneRequired("node-dir", "bond")
	command.RunE = func(command *cobra.Command, _ []string) error {
		lightClient, bonds, err := network.readBonds(command.Context())
		if err != nil {
			return err
		}
		selected, host, err := selection.selectBonds(bonds)
		if err != nil {
			return err
		}
		result := struct {
			BondIDs       []string `json:"bond_ids"`
			AcceptedCount int      `json:"accepted_count"`
		}{BondIDs: []string{}}
		if selected = slices.DeleteFunc(selected, func(bond protocol.Bond) bool { return !bond.CanExit() }); len(selected) == 0 {
			return output.PrintResult(result, func(writer io.Writer) {
				fmt.Fprintln(writer, "Every selected bond is already leaving, unbonding or closed.")
			})
		}
		var ownerKey protocol.PrivateKey
		if host != nil && !key.isSet() && selected[0].OwnerKey == host.NodeKey.PublicKey() {
			ownerKey = host.NodeKey
		} else if ownerKey, err = key.unlockKey(command); err != nil {
			return err
		}
		// Several accounts can each own some bonds of one host.
		if owned := slices.DeleteFunc(slices.Clone(selected), func(bond protocol.Bond) bool { return bond.OwnerKey != ownerKey.PublicKey() }); len(owned) > 0 {
			if len(owned) < len(selected) {
				output.PrintProgress("%d bonds of this host belong to other accounts, and stay.", len(selected)-len(owned))
			}
			selected = owned
		}
		if result.AcceptedCount, err = lightClient.ExitBonds(command.Context(), ownerKey, selected); err != nil {
			return err
		}
		for _, bond := range selected {
			result.BondIDs = append(result.BondIDs, fmt.Sprint(bond.ID))
		}
		return output.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "%d nodes have accepted the exit of the bonds %v. Keep the host running until 'stake status' shows them as unbonding.\n", result.AcceptedCount, result.BondIDs)
		})
	}
	return command
}
