package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

// keyFlags select the wallet's own account.
type keyFlags struct {
	path, passphrasePath, nodeDirectory string
	testAccount                         decimalFlag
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
	command.Flags().StringVar(&flags.nodeDirectory, "node-account", "", "use the account of the node key in this `directory`, which receives a founder's rewards")
	command.MarkFlagsMutuallyExclusive("key", "test-account", "node-account")
	return flags
}

func (f *keyFlags) isSet() bool { return f.path != "" || f.testAccount.isSet || f.nodeDirectory != "" }

func (f *keyFlags) resolvePath() (string, error) {
	return resolveWalletPath(f.path, "wallet-key.json", "key")
}

func (f *keyFlags) loadKeyFile() (path string, _ *wallet.KeyFile, err error) {
	if path, err = f.resolvePath(); err != nil {
		return "", nil, err
	}
	file, err := wallet.LoadKeyFile(path)
	return path, file, err
}

func (f *keyFlags) readPassphrase(command *cobra.Command) (string, error) {
	return wallet.ReadPassphrase(command.Context(), f.passphrasePath, false, command.ErrOrStderr())
}

// getAddress returns the address in arguments if there is one, and otherwise the account's.
// Only a key file of an earlier format needs the passphrase, once.
func (f *keyFlags) getAddress(command *cobra.Command, arguments []string) (protocol.Address, error) {
	switch {
	case len(arguments) > 0 && f.isSet():
		return protocol.Address{}, errors.New("pass only one of ADDRESS, --key, --node-account and --test-account")
	case len(arguments) > 0:
		return parseAddress("ADDRESS", arguments[0], protocol.ParseAddress)
	case f.testAccount.isSet:
		return protocol.DeriveTestAccountKey(f.testAccount.value).PublicKey().Address(), nil
	case f.nodeDirectory != "":
		private, err := loadNodeKeys(f.nodeDirectory)
		if err != nil {
			return protocol.Address{}, err
		}
		return private.NodeKey.PublicKey().Address(), nil
	}
	path, file, err := f.loadKeyFile()
	if err != nil {
		return protocol.Address{}, err
	}
	address, err := file.GetAddress()
	if !errors.Is(err, wallet.ErrUncheckedAddress) {
		return address, err
	}
	passphrase, err := f.readPassphrase(command)
	if err != nil {
		return address, fmt.Errorf("%w; run 'wallet address --key %s' once with the passphrase, or pass ADDRESS: %w", wallet.ErrUncheckedAddress, path, err)
	}
	return wallet.UpgradeKeyFile(path, file, passphrase)
}

func (f *keyFlags) unlockKey(command *cobra.Command) (protocol.PrivateKey, error) {
	if f.testAccount.isSet {
		return protocol.DeriveTestAccountKey(f.testAccount.value), nil
	}
	if f.nodeDirectory != "" {
		private, err := loadNodeKeys(f.nodeDirectory)
		if err != nil {
			return protocol.PrivateKey{}, err
		}
		return private.NodeKey, nil
	}
	return decryptKeyFile(command, f, (*wallet.KeyFile).Decrypt)
}

func decryptKeyFile[T any](command *cobra.Command, flags *keyFlags, decrypt func(*wallet.KeyFile, string) (T, error)) (zero T, _ error) {
	_, file, err := flags.loadKeyFile()
	if err != nil {
		return zero, err
	}
	passphrase, err := flags.readPassphrase(command)
	if err != nil {
		return zero, err
	}
	return decrypt(file, passphrase)
}

// claimUnusedKey reports whether key has never signed. Anyone may have used a test account.
func (f *keyFlags) claimUnusedKey(key protocol.PrivateKey) bool {
	path, err := f.resolvePath()
	return err == nil && !f.testAccount.isSet && f.nodeDirectory == "" && wallet.ClaimUnusedKey(path, key.PublicKey().Address())
}
