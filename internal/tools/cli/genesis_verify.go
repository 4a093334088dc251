package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

// genesisVerification holds the flags of "genesis verify". Each path but the first is optional and adds a check.
type genesisVerification struct {
	genesisPath, accountsPath, csvPath, publicDirectory, keysPath, peersPath string
	pinnedHosts                                                              []string
	succession                                                               *successionFlags
	acceptsTestNetwork                                                       bool
}

func newGenesisVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check a genesis before pinning its hash",
		Long: `Check every proof of possession, that names and keys are distinct, that the seal shares belong to the seal key,
the timestamp and the capture time. Each further flag adds a check.`,
		Args:    cobra.NoArgs,
		PreRunE: rejectEmptyFlags,
	}
	output, flags := NewOutput(command), command.Flags()
	var verification genesisVerification
	flags.StringVar(&verification.genesisPath, "genesis", genesis.FileName, "the genesis `file`")
	flags.StringVar(&verification.accountsPath, "accounts-file", "", "check this accounts.bin `file` against the state root, account count and supply")
	flags.StringVar(&verification.csvPath, "accounts", "", "check that the genesis funds exactly the accounts of this CSV `file`")
	flags.StringVar(&verification.publicDirectory, "public", "", "check that the nodes and the seal key are those of the public files in this `directory`")
	flags.StringVar(&verification.keysPath, "keys", "", "check that the genesis lists the keys of this private key `file`")
	flags.StringVar(&verification.peersPath, "peers", "", "check that this peers.toml `file` has the addresses of --public, and pins exactly --pinned")
	flags.StringSliceVar(&verification.pinnedHosts, "pinned", nil, "`names` of the hosts that --peers must pin, separated by commas")
	flags.BoolVar(&verification.acceptsTestNetwork, "test-network", false, "with --public or --keys, accept a test network")
	verification.succession = addSuccessionFlags(command, output)
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := verification.verifyGenesis(command.Context(), output)
		if err != nil {
			return err
		}
		return printGenesisSummary(output, file)
	}
	return command
}

func (v *genesisVerification) verifyGenesis(ctx context.Context, output *Output) (*protocol.Genesis, error) {
	if v.peersPath != "" && v.publicDirectory == "" || v.peersPath == "" && len(v.pinnedHosts) > 0 {
		return nil, errors.New("--peers needs --public, and --pinned needs --peers")
	}
	file, chain, err := genesis.Load(v.genesisPath)
	if err != nil {
		return nil, err
	}
	if len(file.PossessionProofs) == 0 {
		return nil, fmt.Errorf("%s has no proofs of possession, like any copy that release 0.2.0 fetched; verify the assembler's file, or delete a fetched copy and restart its node", v.genesisPath)
	}
	if chain.IsTestNetwork && !v.acceptsTestNetwork && v.publicDirectory+v.keysPath != "" {
		return nil, fmt.Errorf("%s is a test network, which may have tiny committees and public account keys; pass --test-network if you expect one", v.genesisPath)
	}
	if err := v.succession.verifySuccession(file, filepath.Dir(v.genesisPath)); err != nil {
		return nil, err
	}
	if v.accountsPath+v.csvPath == "" {
		output.PrintProgress("warning: the accounts are not checked without --accounts-file or --accounts")
	}
	if v.peersPath == "" && v.publicDirectory != "" {
		output.PrintProgress("warning: the addresses and the pinned hosts are not checked without --peers")
	}
	var members *genesis.Members
	for _, check := range []struct {
		subject, path string
		verify        func(path string) error
	}{
		{"keys, proofs of possession and capture time", v.genesisPath, func(string) error { return genesis.Verify(file) }},
		{"accounts file", v.accountsPath, func(path string) error { return verifyAccountsFile(ctx, chain, path) }},
		{"account table", v.csvPath, func(path string) error { return verifyAccountsCSV(chain, path) }},
		{"members", v.publicDirectory, func(path string) (err error) {
			if members, err = genesis.LoadMembers(path); err != nil {
				return err
			}
			return genesis.VerifyMembers(&file.Spec, members)
		}},
		{"address book", v.peersPath, func(path string) error { return verifyAddressBook(chain, path, members.MeshAddresses, v.pinnedHosts) }},
		{"private keys", v.keysPath, func(path string) error {
			private, err := keys.LoadPrivate(path)
			if err == nil {
				_, err = private.FindIndex(file, chain)
			}
			return err
		}},
	} {
		if check.path != "" {
			output.PrintProgress("verifying the %s (%s)", check.subject, check.path)
			if err := check.verify(check.path); err != nil {
				return nil, err
			}
		}
	}
	return file, nil
}

func verifyAddressBook(chain *protocol.Chain, path string, addresses map[string]string, pinnedHosts []string) error {
	book, err := config.LoadAddressBook(path, chain)
	if err != nil {
		return err
	}
	for _, name := range config.ListNodeNames(chain) {
		if book.Peers[name] != addresses[name] {
			return fmt.Errorf("%s has the address %q for %q, but its identity file has %q", path, book.Peers[name], name, addresses[name])
		}
	}
	sortNames := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	if !slices.Equal(sortNames(book.Pinned), sortNames(pinnedHosts)) {
		return fmt.Errorf("%s pins the hosts %q, but --pinned has %q", path, book.Pinned, pinnedHosts)
	}
	return nil
}

func verifyAccountsFile(ctx context.Context, chain *protocol.Chain, path string) error {
	if err := genesis.VerifyAccounts(&chain.Spec, path); err != nil {
		return err
	}
	accounts, err := genesis.LoadState(ctx, chain, path)
	if err != nil {
		return err
	}
	return genesis.CheckNoTestAccounts(&chain.Spec, accounts)
}

func verifyAccountsCSV(chain *protocol.Chain, path string) error {
	accounts, err := readAccountsFile(path, chain.GetUnit())
	if err != nil {
		return err
	}
	if _, root := accounts.State.GetHead(); root != chain.StateRoot ||
		uint64(accounts.State.GetAccountCount()) != chain.AccountCount || accounts.TotalSupply != chain.TotalSupply {
		return fmt.Errorf("%s has state root %x, %d accounts and supply %d, but the genesis has %s, %d and %d",
			path, root, accounts.State.GetAccountCount(), accounts.TotalSupply, chain.StateRoot, chain.AccountCount, chain.TotalSupply)
	}
	return genesis.CheckNoTestAccounts(&chain.Spec, accounts.State)
}
