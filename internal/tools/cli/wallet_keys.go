package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func newWalletNewCommand() *cobra.Command {
	command := &cobra.Command{Use: "new", Short: "Create a key, encrypted under a passphrase, and print its address", Args: cobra.NoArgs}
	output, key := NewOutput(command), &keyFlags{}
	key.addKeyFlag(command)
	key.addPassphraseFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		path, err := key.resolvePath()
		if err == nil {
			err = wallet.CheckKeyFileAbsent(path)
		}
		if err != nil {
			return err
		}
		passphrase, err := wallet.ReadPassphrase(command.Context(), key.passphrasePath, true, command.ErrOrStderr())
		if err != nil {
			return err
		}
		file, err := wallet.CreateKeyFile(path, passphrase, wallet.DefaultWorkFactor)
		if err != nil {
			return err
		}
		output.PrintProgress("Wrote %s. Back it up: without the file and its passphrase the funds are lost.", path)
		return printAddress(output, file.Address)
	}
	return command
}

func newWalletAddressCommand() *cobra.Command {
	command := &cobra.Command{Use: "address [HEX]", Short: "Print the address of a key or a test account, or convert one from hex", Args: cobra.MaximumNArgs(1)}
	output, key := NewOutput(command), addAccountFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		address, err := key.getAddress(arguments)
		if err != nil {
			return err
		}
		return printAddress(output, address)
	}
	return command
}

func printAddress(output *Output, address protocol.Address) error {
	return output.PrintResult(map[string]string{"address": address.String(), "hex": address.Hex()}, func(writer io.Writer) { fmt.Fprintln(writer, address) })
}
