package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

// The delay between downloads of the genesis doubles, because with a wrong hash each attempt reads 2 MB from every endpoint.
const (
	minGenesisRetryDelay = 250 * time.Millisecond
	maxGenesisRetryDelay = 30 * time.Second
)

func newWalletWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [ADDRESS]",
		Short: "Print each verified incoming payment, without a gap or a duplicate",
		Long: "Print one line for each verified incoming payment, until interrupted. The first run starts at the latest block, and a\n" +
			"later run with the same --state-dir continues where the last one ended, on any endpoints. With --json each line is one object.",
		Example: "  bucketchain wallet watch --dir devnet --test-account 1",
		Args:    cobra.MaximumNArgs(1),
	}
	output, network, key := NewOutput(command), addWalletNetworkFlags(command), addAccountFlags(command)
	var count decimalFlag
	command.Flags().Var(&count, "count", "exit once it has caught up and printed at least this many payments")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		writer, warnings := bufio.NewWriter(command.OutOrStdout()), rate.Sometimes{Interval: 30 * time.Second}
		reportDelay := func(err error) {
			warnings.Do(func() { output.PrintProgress("Payments may be delayed: %v", addFlagHint(err)) })
		}
		address, lightClient, err := openAccountClient(command, network, key, arguments)
		for delay := minGenesisRetryDelay; errors.Is(err, client.ErrGenesisUnavailable); delay = min(2*delay, maxGenesisRetryDelay) {
			if ctx.Err() != nil {
				return nil
			}
			reportDelay(err)
			timing.Sleep(ctx, delay)
			address, lightClient, err = openAccountClient(command, network, key, arguments)
		}
		if err != nil {
			return ignoreCancellation(err)
		}
		printedCount, isWatching := uint64(0), false
		err = lightClient.WatchPayments(ctx, address, client.WatchOptions{
			OnUpdate: func(statement *client.Statement) error {
				if !isWatching {
					output.PrintProgress("Watching %s after block %d.", address, statement.Start.Number)
				}
				if isWatching = true; !statement.IsComplete {
					output.PrintProgress("Warning: up to block %d, %v.", statement.End.Number, errUnprovedStatement)
				}
				for _, entry := range statement.ListIncoming() {
					if view := wallet.NewEntryView(address, entry); !output.IsJSON {
						view.WriteText(writer)
					} else if err := json.NewEncoder(writer).Encode(view); err != nil {
						return err
					}
					printedCount++
				}
				if count.isSet && printedCount >= count.value {
					cancel()
				}
				return writer.Flush()
			},
			OnError: reportDelay,
		})
		return ignoreCancellation(err)
	}
	return command
}

func ignoreCancellation(err error) error {
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
