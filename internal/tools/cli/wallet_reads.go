package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

// openAccountClient returns the address that a read command names, and an online client.
func openAccountClient(command *cobra.Command, network *walletNetworkFlags, key *keyFlags, arguments []string) (protocol.Address, *client.Client, error) {
	address, err := key.getAddress(command, arguments)
	if err != nil {
		return address, nil, err
	}
	lightClient, err := network.openClient(command.Context(), false)
	return address, lightClient, err
}

func newWalletBalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "balance [ADDRESS]",
		Short:   "Print an account's verified balance",
		Long:    "Print an account's verified balance. If no recent block can be proved, the last balance is printed and the exit status is not zero.",
		Example: "  bucketchain wallet balance --dir devnet --test-account 1",
		Args:    cobra.MaximumNArgs(1),
	}
	output, network, key := NewOutput(command), addWalletNetworkFlags(command), addAccountFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		address, lightClient, err := openAccountClient(command, network, key, arguments)
		if err != nil {
			return err
		}
		account, err := lightClient.GetAccount(command.Context(), address)
		if account == nil {
			return err
		}
		view := wallet.NewBalanceView(account, lightClient.Chain().GetUnit(), err != nil)
		return errors.Join(output.PrintResult(view, view.WriteText), err)
	}
	return command
}

func newWalletHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "history [ADDRESS]",
		Short:   "List an account's verified transactions, sent and received, newest first",
		Example: "  bucketchain wallet history --dir devnet --test-account 1",
		Args:    cobra.MaximumNArgs(1),
	}
	output, network, key := NewOutput(command), addWalletNetworkFlags(command), addAccountFlags(command)
	limit := command.Flags().Int("limit", 20, "most transactions to list")
	cursor := command.Flags().String("cursor", "", "continue after the page that printed this `cursor`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *limit < 1 || *limit > api.MaxBatchSize {
			return fmt.Errorf("--limit is %d, expected 1 to %d", *limit, api.MaxBatchSize)
		}
		address, lightClient, err := openAccountClient(command, network, key, arguments)
		if err != nil {
			return err
		}
		page, err := lightClient.ListPayments(command.Context(), address, *cursor, *limit)
		if err != nil {
			return err
		}
		view := wallet.NewHistoryView(address, lightClient.Chain().GetUnit(), page)
		return output.PrintResult(view, view.WriteText)
	}
	return command
}
