package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

// The delay between attempts to start doubles, because with a wrong genesis hash each attempt reads 2 MB from every endpoint.
const (
	minStartRetryDelay = 250 * time.Millisecond
	maxStartRetryDelay = 30 * time.Second
)

const latestPosition = "latest"

func newWalletWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [ADDRESS]",
		Short: "Print each verified incoming payment, in order and without a gap",
		Long: "Print one line for each verified incoming payment, until interrupted. Run it with --count 0 before you hand out the address:\n" +
			"that stores the first position. Each later run with the same --state-dir continues where the last one ended, on any endpoints.\n" +
			"A crash can repeat lines.\n" +
			"With --json each line is one object, whose position lets its reader continue exactly after it.",
		Example: "  bucketchain wallet watch --dir devnet --test-account 1",
		Args:    cobra.MaximumNArgs(1),
	}
	output, network, key := NewOutput(command), addWalletNetworkFlags(command), addAccountFlags(command)
	var count decimalFlag
	command.Flags().Var(&count, "count", "exit once it has caught up and printed at least this many payments")
	after := command.Flags().String("after", "", "continue after the line with this `position`, or after the '"+latestPosition+"' block, in place of the position in --state-dir")
	allowGap := command.Flags().Bool("allow-gap", false, "continue on a successor chain although payments on its predecessor were not printed")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		writer, warnings := &bytes.Buffer{}, rate.Sometimes{Interval: 30 * time.Second}
		options, printedCount, skipCount, isWatching := client.WatchOptions{AllowGap: *allowGap, StartTime: time.Now(), IgnoreStoredPosition: *after == latestPosition}, uint64(0), uint64(0), false
		if *after == "" && wallet.IsNetworkSocket(command.OutOrStdout()) {
			return errors.New("the output is a network socket, which does not show what its reader has read; pass --json and --after, and let the reader store the position")
		}
		if err := wallet.EndPartialLine(command.OutOrStdout()); err != nil {
			return err
		}
		if *after != "" && *after != latestPosition {
			position, err := wallet.ParseWatchPosition(*after)
			if err != nil {
				return fmt.Errorf("--after: %w", err)
			}
			options.Start, skipCount = &position.Start, position.SkipCount
		}
		options.OnError = func(err error) {
			warnings.Do(func() { output.PrintProgress("%s", describeWatchError(err, options.Start != nil)) })
		}
		address, err := key.getAddress(command, arguments)
		if err != nil {
			return err
		}
		config, err := network.buildConfig(false)
		if err != nil {
			return err
		}
		// With --count 0, the caller learns of the start from the exit, so the first position may take any time.
		isExplicitStart := count.isSet && count.value == 0
		if *after == "" && !isExplicitStart {
			stateDirectory, err := network.locateStateDirectory()
			if err != nil {
				return err
			}
			if options.StartTime, err = wallet.RecordFirstWatchCall(stateDirectory, config.GenesisHash, address, options.StartTime); err != nil {
				return err
			}
		}
		openWatch := func() (*client.Client, error) {
			lightClient, err := network.openStore(ctx, config)
			switch {
			case err != nil || !isExplicitStart:
			case *after == "":
				_, err = lightClient.StartWatch(ctx, address)
			case *after == latestPosition:
				var checkpoint client.Checkpoint
				if checkpoint, err = lightClient.GetCheckpoint(ctx, address); err == nil {
					options.Start = &checkpoint
				}
			}
			return lightClient, err
		}
		lightClient, err := openWatch()
		for delay := minStartRetryDelay; isRetryableStartError(err); delay = min(2*delay, maxStartRetryDelay) {
			if ctx.Err() != nil {
				return nil
			}
			options.IsRetry = true
			options.OnError(err)
			timing.Sleep(ctx, delay)
			lightClient, err = openWatch()
		}
		if err != nil {
			return ignoreCancellation(err)
		}
		// A reader that owns the position also needs its first one, and the one after each transfer that is not printed.
		printPosition := func(checkpoint client.Checkpoint) error {
			if *after == "" || !output.IsJSON {
				return nil
			}
			return json.NewEncoder(writer).Encode(map[string]string{"position": wallet.WatchPosition{Start: checkpoint}.String()})
		}
		if options.Start != nil && options.Start.ChainID != lightClient.Chain().ID {
			skipCount = 0 // those lines were on a predecessor
		}
		options.OnUpdate = func(statement *client.Statement) error {
			if !isWatching {
				output.PrintProgress("Watching %s after block %d.", address, statement.Start.Number)
			}
			if !isWatching && *after == latestPosition {
				if err := printPosition(statement.Start); err != nil {
					return err
				}
			}
			if isWatching = true; statement.HasGap {
				output.PrintProgress("Warning: %v. This chain's first balance is %s.", client.ErrSuccessorGap, lightClient.Chain().GetUnit().FormatAmount(statement.Start.Balance))
			}
			incoming := statement.ListIncoming()
			skippedCount := min(skipCount, uint64(len(incoming)))
			for index := skippedCount; index < uint64(len(incoming)); index++ {
				position := wallet.WatchPosition{Start: statement.Start, SkipCount: index + 1}
				if position.SkipCount == uint64(len(incoming)) {
					position = wallet.WatchPosition{Start: statement.End} // a restart then needs none of these payments again
				}
				if view := (wallet.WatchView{EntryView: wallet.NewEntryView(address, incoming[index]), Position: position.String(), Unit: lightClient.Chain().GetUnit()}); !output.IsJSON {
					view.WriteText(writer, view.Unit)
				} else if err := json.NewEncoder(writer).Encode(view); err != nil {
					return err
				}
				printedCount++
			}
			if len(incoming) == 0 && skipCount == 0 && (len(statement.Entries) > 0 || statement.HasGap) {
				if err := printPosition(statement.End); err != nil {
					return err
				}
			}
			if skipCount -= skippedCount; count.isSet && printedCount >= count.value && !statement.HasMore {
				cancel()
			}
			if err := wallet.WriteLines(ctx, command.OutOrStdout(), writer.Next(writer.Len())); err != nil || len(incoming) == 0 {
				return err
			}
			return wallet.WaitUntilDelivered(ctx, command.OutOrStdout())
		}
		if err = lightClient.WatchPayments(ctx, address, options); errors.Is(err, client.ErrLateStart) {
			return fmt.Errorf("%w\nrepeat the command with --count 0 to start at the latest block, and read the payments up to that block with 'wallet statement'", err)
		}
		return ignoreCancellation(err)
	}
	return command
}

func isRetryableStartError(err error) bool {
	return errors.Is(err, client.ErrGenesisUnavailable) || errors.Is(err, client.ErrWatchNotStarted)
}

func describeWatchError(err error, hasStart bool) string {
	switch {
	case errors.Is(err, client.ErrSuccessorGap):
		return fmt.Sprintf("The watch is blocked; read those transfers from an archive of the predecessor, and then pass --allow-gap: %v", err)
	case hasStart || !isRetryableStartError(err):
		return fmt.Sprintf("Payments may be delayed: %v", addFlagHint(err))
	}
	return fmt.Sprintf("The watch has not started. If this is its first run, do not hand out the address yet: %v", addFlagHint(err))
}

func ignoreCancellation(err error) error {
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
