package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// genesisBuilder holds the flags and steps that "genesis create" and "genesis successor" share.
type genesisBuilder struct {
	output                           *Output
	inputs                           genesis.Inputs
	publicDirectory, outputDirectory string
	pinnedHosts                      []string
	// verify checks the assembled genesis.
	verify func(*protocol.Genesis) error
	// saveEvidence, if not nil, writes further files to the output directory.
	saveEvidence func(file *protocol.Genesis, directory string) error
}

func newGenesisBuilder(command *cobra.Command) *genesisBuilder {
	builder := &genesisBuilder{output: NewOutput(command), verify: genesis.Verify, inputs: genesis.Inputs{Parameters: protocol.NewDefaultParameters()}}
	flags := command.Flags()
	flags.StringVar(&builder.inputs.Name, "name", "", "the network's name")
	flags.StringVar(&builder.publicDirectory, "public", "", "`directory` with every node's identity file and every producer's confirmation")
	flags.StringVar(&builder.outputDirectory, "dir", "", "output `directory` for genesis.json, accounts.bin and peers.toml")
	flags.BoolVar(&builder.inputs.IsTestNetwork, "test-network", false, "mark the network as a test network, which may have small committees")
	flags.StringSliceVar(&builder.pinnedHosts, "pinned", nil, "`names` of trusted hosts with an address, separated by commas; every leaf connects to one")
	genesis.AddParameterFlags(flags, &builder.inputs.Parameters)
	genesis.AddEpochFlags(flags, &builder.inputs.Epochs)
	genesis.AddRewardFlags(flags, &builder.inputs.Rewards)
	flags.Lookup("min-fee").Usage += fmt.Sprintf(" (default %d, or 0 with --test-network)", genesis.DefaultMinFee)
	requireFlags(command, "name", "public", "dir")
	return builder
}

// writeGenesis loads the members and the accounts, verifies the result, and only then writes its files.
func (b *genesisBuilder) writeGenesis(loadAccounts func() (*genesis.Accounts, error)) (err error) {
	if err := genesis.CheckAbsent(b.outputDirectory); err != nil {
		return err
	}
	if b.inputs.Members, err = genesis.LoadMembers(b.publicDirectory); err != nil {
		return err
	}
	book := config.AddressBook{Pinned: b.pinnedHosts, Peers: b.inputs.Members.MeshAddresses}
	if err := book.Validate(b.inputs.Members.ListNodes()); err != nil {
		return fmt.Errorf("the address book from the identity files and --pinned: %w", err)
	}
	b.output.PrintProgress("loading the accounts")
	if b.inputs.Accounts, err = loadAccounts(); err != nil {
		return err
	}
	if parameters := &b.inputs.Parameters; !b.inputs.IsTestNetwork && !b.output.command.Flags().Changed("min-fee") {
		parameters.MinFee = max(parameters.MinFee, genesis.DefaultMinFee)
	}
	b.inputs.Timestamp = time.Now()
	file, err := genesis.Assemble(b.inputs)
	if err != nil {
		return err
	}
	b.output.PrintProgress("verifying %d proofs of possession", file.Spec.CheckerCount)
	if err := b.verify(file); err != nil {
		return err
	}
	b.output.PrintProgress("writing %d accounts to %s", file.Spec.AccountCount, b.outputDirectory)
	if err := durablefile.CreateDirectory(b.outputDirectory, 0o755); err != nil {
		return err
	}
	if err := b.inputs.Accounts.Create(filepath.Join(b.outputDirectory, genesis.AccountsFileName)); err != nil {
		return err
	}
	if err := book.Save(filepath.Join(b.outputDirectory, config.PeersFileName)); err != nil {
		return err
	}
	if b.saveEvidence != nil {
		if err := b.saveEvidence(file, b.outputDirectory); err != nil {
			return err
		}
	}
	if err := genesis.Create(filepath.Join(b.outputDirectory, genesis.FileName), file); err != nil {
		return err
	}
	return printGenesisSummary(b.output, file)
}

func newGenesisCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create", Short: "Assemble a genesis from the operators' public files and a table of accounts", Args: cobra.NoArgs}
	builder := newGenesisBuilder(command)
	declareGenesisAmountFlags(command, &builder.inputs.Epochs.Unit, "min-fee", "bond-amount")
	accountsPath := command.Flags().String("accounts", "", "CSV `file` with the columns address and balance")
	derivedCount := command.Flags().Uint64("derived-accounts", 0, "fund this many accounts whose keys anyone can compute; needs --test-network")
	command.MarkFlagsOneRequired("accounts", "derived-accounts")
	command.MarkFlagsMutuallyExclusive("accounts", "derived-accounts")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return builder.writeGenesis(func() (*genesis.Accounts, error) {
			if command.Flags().Changed("accounts") {
				return readAccountsFile(*accountsPath, builder.inputs.Epochs.Unit)
			}
			return builder.deriveAccounts(command.Context(), *derivedCount)
		})
	}
	return command
}

func (b *genesisBuilder) deriveAccounts(ctx context.Context, count uint64) (*genesis.Accounts, error) {
	if !b.inputs.IsTestNetwork {
		return nil, errors.New("anyone can spend from --derived-accounts, so they need --test-network")
	}
	return genesis.DeriveAccounts(ctx, count)
}

func readAccountsFile(path string, unit protocol.Unit) (*genesis.Accounts, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	accounts, err := genesis.ReadAccountsCSV(file, unit)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return accounts, nil
}
