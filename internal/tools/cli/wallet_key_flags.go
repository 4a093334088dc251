package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

// keyFlags select the wallet's own account.
type keyFlags struct {
	path, passphrasePath string
	testAccount          decimalFlag
}

func (f *keyFlags) addKeyFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.path, "key", "", "key `file` (default: bucketchain/wallet-key.json in the user's configuration directory)")
}

func (f *keyFlags) addPassphraseFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.passphrasePath, "passphrase-file", "", "`file` whose first line is the passphrase (default: $"+wallet.PassphraseVariable+", or a prompt)")
}

func addAccountFlags(command *cobra.Command) *keyFlags {
	flags := &keyFlags{}
	flags.addKeyFlag(command)
	command.Flags().Var(&flags.testAccount, "test-account", "use the derived account with this `index`, whose key is public; test networks only")
	command.MarkFlagsMutuallyExclusive("key", "test-account")
	return flags
}

func (f *keyFlags) resolvePath() (string, error) {
	return resolveWalletPath(f.path, "wallet-key.json", "key")
}

func (f *keyFlags) loadKeyFile() (*wallet.KeyFile, error) {
	path, err := f.resolvePath()
	if err != nil {
		return nil, err
	}
	return wallet.LoadKeyFile(path)
}

// getAddress returns the address in arguments if there is one, and otherwise the account's. It needs no passphrase.
func (f *keyFlags) getAddress(arguments []string) (protocol.Address, error) {
	switch {
	case len(arguments) > 0 && (f.path != "" || f.testAccount.isSet):
		return protocol.Address{}, errors.New("pass only one of ADDRESS, --key and --test-account")
	case len(arguments) > 0:
		return parseAddress("ADDRESS", arguments[0], protocol.ParseAddress)
	case f.testAccount.isSet:
		return protocol.DeriveTestAccountKey(f.testAccount.value).PublicKey().Address(), nil
	}
	file, err := f.loadKeyFile()
	if err != nil {
		return protocol.Address{}, err
	}
	return file.Address, nil
}

func (f *keyFlags) unlockKey(command *cobra.Command) (protocol.PrivateKey, error) {
	if f.testAccount.isSet {
		return protocol.DeriveTestAccountKey(f.testAccount.value), nil
	}
	return decryptKeyFile(command, f, (*wallet.KeyFile).Decrypt)
}

func decryptKeyFile[T any](command *cobra.Command, flags *keyFlags, decrypt func(*wallet.KeyFile, string) (T, error)) (zero T, _ error) {
	file, err := flags.loadKeyFile()
	if err != nil {
		return zero, err
	}
	passphrase, err := wallet.ReadPassphrase(command.Context(), flags.passphrasePath, false, command.ErrOrStderr())
	if err != nil {
		return zero, err
	}
	return decrypt(file, passphrase)
}

// claimUnusedKey reports whether key has never signed. Anyone may have used a test account.
func (f *keyFlags) claimUnusedKey(key protocol.PrivateKey) bool {
	path, err := f.resolvePath()
	return err == nil && !f.testAccount.isSet && wallet.ClaimUnusedKey(path, key.PublicKey().Address())
}
