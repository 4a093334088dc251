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
	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func newWalletCommand() *cobra.Command {
	group := newGroupCommand("wallet", "Pay, and verify balances and receipts, with the light client",
		newWalletNewCommand(), newWalletRestoreCommand(), newWalletPhraseCommand(), newWalletAddressCommand(), newWalletBalanceCommand(),
		newWalletSendCommand(), newWalletSendBatchCommand(), newWalletVerifyCommand(), newWalletHistoryCommand(),
		newWalletPublicKeyCommand(), newWalletBuildCommand(), newWalletSignCommand(), newWalletSubmitCommand(),
		newWalletRequestCommand(), newWalletRequestStatusCommand(), newWalletRefundCommand(), newWalletStatementCommand(), newWalletWatchCommand())
	group.PersistentPreRunE = rejectEmptyFlags
	return group
}

// decimalFlag is an unsigned flag that accepts digit grouping, and knows whether it was given.
type decimalFlag struct {
	value uint64
	isSet bool
}

func (f *decimalFlag) String() string { return strconv.FormatUint(f.value, 10) }
func (f *decimalFlag) Type() string   { return "number" }

func (f *decimalFlag) Set(text string) (err error) {
	f.value, err = csvtable.ParseUint("the value", text)
	f.isSet = true
	return err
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
	genesisHash, stateDirectory     string
	predecessorPaths, handoverPaths []string
	// readUnit is the result of newUnitReader.
	readUnit func() (protocol.Unit, error)
}

func addWalletNetworkFlags(command *cobra.Command) *walletNetworkFlags {
	flags := &walletNetworkFlags{networkFlags: addNetworkFlags(command)}
	flags.readUnit = flags.newUnitReader(command)
	command.Flags().StringVar(&flags.genesisHash, "genesis-hash", "", "pinned genesis `hash`; without --dir or --genesis, the genesis is downloaded once")
	command.Flags().StringVar(&flags.stateDirectory, "state-dir", "", "`directory` of nonces, payments and the latest verified block (default: wallet-state in --dir, or in the user's configuration directory)")
	command.Flags().StringArrayVar(&flags.predecessorPaths, "predecessor-genesis", nil, "genesis `file` of an earlier chain that this wallet has never used; repeat it for several")
	command.Flags().StringArrayVar(&flags.handoverPaths, "handover", nil, "`file` with an earlier chain's last epochs; repeat it for several (default: handover.json beside the genesis file)")
	return flags
}

// openClient opens the pinned chain. An offline client has no endpoint, so its devnet need not be running.
func (f *walletNetworkFlags) openClient(ctx context.Context, isOffline bool) (*client.Client, error) {
	config, err := f.buildConfig(isOffline)
	if err != nil {
		return nil, err
	}
	return f.openStore(ctx, config)
}

func (f *walletNetworkFlags) buildConfig(isOffline bool) (config client.Config, err error) {
	genesisPath := f.locateGenesis()
	if genesisPath == "" && f.genesisHash == "" {
		return config, errors.New("no chain is pinned: pass --dir, --genesis or --genesis-hash")
	}
	if !isOffline {
		if config.Endpoints, err = f.listEndpoints(); err != nil {
			return config, err
		}
	}
	if genesisPath != "" {
		loaded, chain, err := genesis.Load(genesisPath)
		if err != nil {
			return config, err
		}
		config.Genesis, config.GenesisHash = loaded.Light(), chain.ID
	}
	if f.genesisHash != "" {
		pinned, err := protocol.ParseHash(f.genesisHash)
		if err != nil {
			return config, fmt.Errorf("--genesis-hash: %w", err)
		}
		if config.Genesis != nil && pinned != config.GenesisHash {
			return config, fmt.Errorf("%s has the hash %s, expected --genesis-hash %s", genesisPath, config.GenesisHash, pinned)
		}
		config.GenesisHash = pinned
	}
	for _, path := range f.predecessorPaths {
		loaded, _, err := genesis.Load(path)
		if err != nil {
			return config, err
		}
		config.Predecessors = append(config.Predecessors, loaded.Light())
	}
	config.EpochProofs, err = loadPredecessorEpochs(genesisPath, f.handoverPaths)
	return config, err
}

func (f *walletNetworkFlags) locateStateDirectory() (string, error) {
	stateDirectory := f.stateDirectory
	if stateDirectory == "" && f.directory != "" {
		stateDirectory = filepath.Join(f.directory, "wallet-state")
	}
	return resolveWalletPath(stateDirectory, "wallet-state", "state-dir")
}

func (f *walletNetworkFlags) openStore(ctx context.Context, config client.Config) (*client.Client, error) {
	stateDirectory, err := f.locateStateDirectory()
	if err != nil {
		return nil, err
	}
	opened, err := wallet.OpenClient(ctx, stateDirectory, config)
	if errors.Is(err, protocol.ErrUnknownEpoch) {
		return nil, fmt.Errorf("%w; if the state directory has missed epochs of a predecessor chain, pass the handover.json of each successor as --handover", err)
	}
	return opened, addFlagHint(err)
}

// addFlagHint names the way out of a refusal by the client, and returns any other error, or nil, unchanged.
func addFlagHint(err error) error {
	for refusal, hint := range map[error]string{
		protocol.ErrNoChecksum:          "ask the recipient for its bkt1 address, or convert a verified one with 'bucketchain wallet address HEX'",
		client.ErrSponsorRefused:        "without the --sponsor flag, the account pays its own fee",
		client.ErrMissingSponsor:        "pass the --sponsor flag that 'wallet build' had",
		client.ErrOutdatedPayment:       "build and sign the order again; to prepare several payments together, pass --after to 'wallet build'",
		client.ErrAlreadyPrepared:       "submit that file in its turn, or repeat the command once other payments have used the nonces before it, or after that block",
		client.ErrEarlierPaymentMissing: "submit that one first; if it is abandoned, any other payment can use its nonce",
		client.ErrHighFee:               "pass --allow-high-fee to pay it",
		client.ErrIncompleteHistory:     "add an archive to --endpoints, or pass --new-id, without --allow-retry, if no other wallet has been given the ID",
		client.ErrSameTerms:             "if that transfer paid another order, pass --allow-same-terms",
		client.ErrNoncesReserved:        "repeat the command when that batch has finished, or after that block",
		client.ErrUnexplainedBalance:    "add an archive to --endpoints; if no producer has its accounts_file, a statement of an account that the genesis funded needs accounts.bin beside --genesis",
		client.ErrMissingPredecessor:    "pass its genesis file as --predecessor-genesis, or another --state-dir for an unrelated network",
	} {
		if errors.Is(err, refusal) {
			return fmt.Errorf("%w; %s", err, hint)
		}
	}
	return err
}

func parseAddress(name, text string, parse func(string) (protocol.Address, error)) (protocol.Address, error) {
	address, err := parse(text)
	if err != nil {
		return address, addFlagHint(fmt.Errorf("%s %q is not accepted as an address: %w", name, text, err))
	}
	return address, nil
}
