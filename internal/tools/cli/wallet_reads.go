package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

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
		address, err := key.getAddress(arguments)
		if err != nil {
			return err
		}
		lightClient, err := network.openClient(command.Context(), false)
		if err != nil {
			return err
		}
		account, err := lightClient.GetAccount(command.Context(), address)
		if account == nil {
			return err
		}
		view := wallet.NewBalanceView(account, err != nil)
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
		address, err := key.getAddress(arguments)
		if err != nil {
			return err
		}
		lightClient, err := network.openClient(command.Context(), false)
		if err != nil {
			return err
		}
		page, err := lightClient.ListPayments(command.Context(), address, *cursor, *limit)
		if err != nil {
			return err
		}
		view := wallet.NewHistoryView(address, page)
		return output.PrintResult(view, view.WriteText)
	}
	return command
}

func newWalletVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify a receipt offline",
		Long: "Verify a receipt offline. The exit status is zero only if the receipt is genuine, the transfer executed,\n" +
			"and it matches --to, --amount and --memo where they are given.",
		Example: "  bucketchain wallet verify receipt.bin --genesis devnet/genesis.json --to-test-account 1 --amount 250",
		Args:    cobra.ExactArgs(1),
	}
	output, network, expected := NewOutput(command), addWalletNetworkFlags(command), addTransferFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		content, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		encoded, err := wallet.ParseReceiptFile(content)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		// With a pinned hash alone, the endpoints may be needed once for the genesis.
		lightClient, err := network.openClient(command.Context(), len(network.endpoints) == 0 || network.locateGenesis() != "")
		if err != nil {
			return err
		}
		receipt, err := lightClient.VerifyReceipt(encoded)
		if err == nil {
			err = expected.checkReceipt(command, receipt)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		view, err := wallet.NewReceiptView(lightClient.Chain(), receipt)
		if err != nil {
			return err
		}
		return output.PrintResult(view, view.WriteText)
	}
	return command
}

// checkReceipt compares the result, and each field whose flag was given.
func (f *transferFlags) checkReceipt(command *cobra.Command, receipt *client.Receipt) (err error) {
	expected := client.Expectation{Recipient: receipt.Proof.Transfer.Recipient, Amount: receipt.Proof.Transfer.Amount}
	if command.Flags().Changed("to") || f.testRecipient.isSet {
		if expected.Recipient, err = f.getRecipient(); err != nil {
			return err
		}
	}
	if f.amount.isSet {
		expected.Amount = f.amount.value
	}
	if command.Flags().Changed("memo") {
		expected.Memo = &f.memo
	}
	return expected.Check(receipt)
}
