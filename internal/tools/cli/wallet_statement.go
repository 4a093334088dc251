package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

var errUnprovedStatement = errors.New("the transfers are not proved complete: a failed one burned a balance below its fee, which can hide a smaller credit")

// boundFlag is an inclusive end of a range: a block number, or the period from startTime until endTime.
type boundFlag struct {
	text               string
	number             uint64
	startTime, endTime time.Time
}

func (f *boundFlag) String() string { return f.text }
func (f *boundFlag) Type() string   { return "bound" }

func (f *boundFlag) Set(text string) (err error) {
	*f = boundFlag{text: strings.TrimSpace(text)}
	for layout, period := range map[string]time.Duration{time.DateOnly: 24 * time.Hour, "2006-01-02T15:04": time.Minute, "2006-01-02T15:04:05": time.Second} {
		if strings.ContainsAny(text, ".,") {
			period = time.Millisecond
		}
		for _, zone := range []string{"", "Z07:00", "Z0700"} {
			if parsed, err := time.Parse(layout+zone, strings.Replace(strings.ToUpper(f.text), " ", "T", 1)); err == nil {
				f.startTime, f.endTime = parsed, parsed.Truncate(time.Millisecond).Add(period)
				return nil
			}
		}
	}
	if f.number, err = csvtable.ParseUint("the value", f.text); err != nil {
		return errors.New("expected a block number, a date such as 2030-01-31, or a time such as 2030-01-31T18:00:00+05:00")
	}
	return nil
}

func newWalletStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "statement [ADDRESS]",
		Short: "List an account's transfers in a range, proved complete",
		Long: "List an account's transfers in a range, oldest first, with the balance after each. The exit status is zero only if\n" +
			"proofs show that none is missing. A bound is inclusive, and is a block number, a date or a time, in UTC unless it has an offset.",
		Example: "  bucketchain wallet statement --dir devnet --test-account 1 --from 2030-01-01 --to 2030-01-31 --csv",
		Args:    cobra.MaximumNArgs(1),
	}
	output, network, key := NewOutput(command), addWalletNetworkFlags(command), addAccountFlags(command)
	var from, to boundFlag
	command.Flags().Var(&from, "from", "first block number, date or time (default: the account's creation)")
	command.Flags().Var(&to, "to", "last block number, date or time (default: the latest block)")
	isCSV := command.Flags().Bool("csv", false, "print the transfers as CSV")
	command.MarkFlagsMutuallyExclusive("csv", "json")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if isNumber := to.endTime.IsZero(); to.text != "" && isNumber && to.number < max(from.number, 1) || !isNumber && !from.startTime.Before(to.endTime) {
			return fmt.Errorf("--to %s precedes the start of the range", to.text)
		}
		address, lightClient, err := openAccountClient(command, network, key, arguments)
		if err != nil {
			return err
		}
		options := client.StatementOptions{FromTime: from.startTime, ToTime: to.endTime, FromNumber: from.number, ToNumber: to.number}
		if options.Start, err = readGenesisCheckpoint(lightClient.Chain(), network.locateGenesis(), address); err != nil {
			return err
		}
		statement, err := lightClient.GetStatement(command.Context(), address, options)
		if errors.Is(err, client.ErrRangeOnPredecessor) {
			return fmt.Errorf("%w; pass --from 1 or a later --from, and read the earlier transfers from an archive of the predecessor", err)
		} else if statement == nil {
			return addFlagHint(err)
		}
		if number := max(from.number, to.number); number > statement.End.Number {
			return errors.Join(fmt.Errorf("the range names block %d, but the latest final one is %d", number, statement.End.Number), err)
		}
		if statement.IsRangeOpen {
			err = errors.Join(err, fmt.Errorf("the range has not ended: the latest final block is not after --to %s; omit --to for the transfers so far", to.text))
		} else if !statement.IsComplete {
			err = errors.Join(err, errUnprovedStatement)
		}
		view := wallet.NewStatementView(statement, lightClient.Chain().GetUnit(), from.text, to.text)
		if *isCSV {
			view.WriteSummary(command.ErrOrStderr())
			return errors.Join(view.WriteCSV(command.OutOrStdout()), err)
		}
		return errors.Join(output.PrintResult(view, view.WriteText), err)
	}
	return command
}

// readGenesisCheckpoint returns nil unless an accounts file is beside the genesis file.
func readGenesisCheckpoint(chain *protocol.Chain, genesisPath string, address protocol.Address) (*client.Checkpoint, error) {
	if genesisPath == "" {
		return nil, nil
	}
	account, err := genesis.FindAccount(chain, filepath.Join(filepath.Dir(genesisPath), genesis.AccountsFileName), address)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return &client.Checkpoint{ChainID: chain.ID, Address: address, TimestampMS: chain.TimestampMS, Balance: account.Balance, Nonce: account.Nonce, SponsoredCount: account.SponsoredCount}, err
}
