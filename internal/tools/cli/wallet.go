package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func newWalletCommand() *cobra.Command {
	group := newGroupCommand("wallet", "Pay, and verify balances and receipts, with the light client",
		newWalletNewCommand(), newWalletAddressCommand(), newWalletBalanceCommand(), newWalletSendCommand(), newWalletVerifyCommand(), newWalletHistoryCommand())
	group.PersistentPreRunE = rejectEmptyFlags
	return group
}

// decimalFlag is an unsigned flag that reads 010 as ten, unlike pflag's, and knows whether it was given.
type decimalFlag struct {
	value uint64
	isSet bool
}

func (f *decimalFlag) String() string { return strconv.FormatUint(f.value, 10) }
func (f *decimalFlag) Type() string   { return "uint" }

func (f *decimalFlag) Set(text string) (err error) {
	if f.value, err = strconv.ParseUint(text, 10, 64); err != nil {
		return errors.New("expected a whole number below 2^64, in decimal digits")
	}
	f.isSet = true
	return nil
}

// resolveWalletPath returns path, or name in the user's configuration directory if path is empty.
func resolveWalletPath(path, name, flagName string) (string, error) {
	if path != "" {
		return path, nil
	}
	directory, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("%w; pass --%s", err, flagName)
	}
	return filepath.Join(directory, "bucketchain", name), nil
}

// walletNetworkFlags pin a chain and locate the wallet's state.
type walletNetworkFlags struct {
	*networkFlags
	genesisHash, stateDirectory string
}

func addWalletNetworkFlags(command *cobra.Command) *walletNetworkFlags {
	flags := &walletNetworkFlags{networkFlags: addNetworkFlags(command)}
	command.Flags().StringVar(&flags.genesisHash, "genesis-hash", "", "pinned genesis `hash`; without --dir or --genesis, the genesis is downloaded once")
	command.Flags().StringVar(&flags.stateDirectory, "state-dir", "", "`directory` of nonces, payments and the latest verified block (default: wallet-state in --dir, or in the user's configuration directory)")
	return flags
}

// openClient opens the pinned chain. An offline client has no endpoint, so its devnet need not be running.
func (f *walletNetworkFlags) openClient(ctx context.Context, isOffline bool) (_ *client.Client, err error) {
	var config client.Config
	genesisPath, stateDirectory := f.locateGenesis(), f.stateDirectory
	if genesisPath == "" && f.genesisHash == "" {
		return nil, errors.New("no chain is pinned: pass --dir, --genesis or --genesis-hash")
	}
	if !isOffline {
		if config.Endpoints, err = f.listEndpoints(); err != nil {
			return nil, err
		}
	}
	if genesisPath != "" {
		loaded, chain, err := genesis.Load(genesisPath)
		if err != nil {
			return nil, err
		}
		config.Genesis, config.GenesisHash = loaded.Light(), chain.ID
	}
	if f.genesisHash != "" {
		pinned, err := protocol.ParseHash(f.genesisHash)
		if err != nil {
			return nil, fmt.Errorf("--genesis-hash: %w", err)
		}
		if config.Genesis != nil && pinned != config.GenesisHash {
			return nil, fmt.Errorf("%s has the hash %s, expected --genesis-hash %s", genesisPath, config.GenesisHash, pinned)
		}
		config.GenesisHash = pinned
	}
	if stateDirectory == "" && f.directory != "" {
		stateDirectory = filepath.Join(f.directory, "wallet-state")
	}
	if stateDirectory, err = resolveWalletPath(stateDirectory, "wallet-state", "state-dir"); err != nil {
		return nil, err
	}
	return wallet.OpenClient(ctx, stateDirectory, config)
}

func parseAddress(name, text string) (protocol.Address, error) {
	address, err := protocol.ParseAddress(text)
	if err != nil {
		return address, fmt.Errorf("%s %q is not an address: %w", name, text, err)
	}
	return address, nil
}
