package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

func newWalletSendBatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "send-batch FILE",
		Short: "Pay each row of a CSV file exactly once",
		Long: "Pay each row of a CSV file with the columns id, recipient, amount and, optionally, memo. The same id never pays\n" +
			"twice, unless --new-id is passed for one that another wallet has used. So repeat the command after any interruption.\n" +
			"The exit status is zero only if every payment executed.",
		Example: "  bucketchain wallet send-batch payroll.csv --dir devnet --test-account 0",
		Args:    cobra.ExactArgs(1),
	}
	output, flags := NewOutput(command), addPayerFlags(command)
	flags.sponsor.addFlags(command)
	timeout := command.Flags().Duration("timeout", defaultSendTimeout, "longest wait for the next receipt")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		requests, err := wallet.ReadBatchFile(arguments[0], flags.buildRequest(), flags.network.readUnit)
		if err != nil {
			return addFlagHint(err)
		}
		payer, err := flags.openPayer(command, *timeout, false, requests...)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		timer, progress := time.AfterFunc(*timeout, cancel), rate.Sometimes{Interval: time.Second}
		defer timer.Stop()
		sender, err := payer.client.OpenSender(ctx, payer.key, client.SenderOptions{IsKeyUnused: payer.isKeyUnused, Sponsor: payer.sponsor})
		if err != nil {
			return err
		}
		defer sender.Close()
		var payments []client.Payment
		reportedCount := 0
		reportProgress := func(closedCount int) {
			if closedCount > reportedCount { // A repeated call counts the earlier results again.
				reportedCount = closedCount
				timer.Reset(*timeout)
				progress.Do(func() { output.PrintProgress("%d of %d payments have a result.", closedCount, len(requests)) })
			}
		}
		err = client.RetryWhileBusy(ctx, func() error {
			started, err := sender.SendBatch(ctx, requests, reportProgress)
			if len(started) >= len(payments) {
				payments = started
			}
			return err
		})
		if err != nil && ctx.Err() != nil && command.Context().Err() == nil {
			err = errors.Join(fmt.Errorf("no payment got a result within the --timeout of %s", *timeout), err)
		}
		if err = addFlagHint(err); len(payments) == 0 {
			return err
		}
		if index := slices.IndexFunc(payments, func(payment client.Payment) bool {
			return payment.State != client.StateFinal && payment.LastError != nil
		}); index >= 0 {
			err = errors.Join(err, payments[index].LastError)
		}
		if err != nil {
			err = errors.Join(err, errors.New("repeat the command to continue without paying twice; add --allow-retry to sign the failed, expired and replaced payments again"))
		}
		view := wallet.NewBatchView(len(requests), payments)
		return errors.Join(err, output.PrintResult(view, view.WriteText))
	}
	return command
}
