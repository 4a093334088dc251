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
	return addKeyCreation(command, nil)
}

func newWalletRestoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "restore", Short: "Create a key file from a recovery phrase, and print its address", Args: cobra.NoArgs}
	return addKeyCreation(command, command.Flags().String("phrase-file", "", "`file` that holds the recovery phrase (default: a prompt)"))
}

// addKeyCreation makes command write a key file. The key is new if phrasePath is nil.
func addKeyCreation(command *cobra.Command, phrasePath *string) *cobra.Command {
	output, key := NewOutput(command), &keyFlags{}
	key.addKeyFlag(command)
	key.addPassphraseFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		path, err := key.resolvePath()
		if err == nil {
			err = wallet.CheckKeyFileAbsent(path)
		}
		var phrase string
		if err == nil && phrasePath != nil {
			phrase, err = wallet.ReadRecoveryPhrase(command.Context(), *phrasePath, command.ErrOrStderr())
		}
		if err != nil {
			return err
		}
		passphrase, err := wallet.ReadPassphrase(command.Context(), key.passphrasePath, true, command.ErrOrStderr())
		var file *wallet.KeyFile
		if err == nil && phrasePath == nil {
			file, err = wallet.CreateKeyFile(path, passphrase, wallet.DefaultWorkFactor)
		} else if err == nil {
			file, err = wallet.RestoreKeyFile(path, phrase, passphrase, wallet.DefaultWorkFactor)
		}
		if err != nil {
			return err
		}
		output.PrintProgress("Wrote %s. Keep it with its passphrase, or the words of 'wallet phrase': without either the funds are lost.", path)
		address, err := file.GetAddress()
		if err != nil {
			return err
		}
		return printAddress(output, address)
	}
	return command
}

func newWalletPhraseCommand() *cobra.Command {
	command := &cobra.Command{Use: "phrase", Short: "Print the key's recovery phrase, with which anyone can spend its funds", Args: cobra.NoArgs}
	output, key := NewOutput(command), &keyFlags{}
	key.addKeyFlag(command)
	key.addPassphraseFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		phrase, err := decryptKeyFile(command, key, (*wallet.KeyFile).DecryptPhrase)
		if err != nil {
			return err
		}
		return output.PrintResult(map[string]string{"phrase": phrase}, func(writer io.Writer) { fmt.Fprintln(writer, phrase) })
	}
	return command
}

func newWalletAddressCommand() *cobra.Command {
	command := &cobra.Command{Use: "address [HEX]", Short: "Print the address of a key or a test account, or convert one from hex", Args: cobra.MaximumNArgs(1)}
	output, key := NewOutput(command), addAccountFlags(command)
	key.addPassphraseFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		address, err := key.getAddress(command, arguments)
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
