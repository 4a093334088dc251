package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/notify"
)

const maxWebhookConcurrency = 1024

func newNotifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "notify",
		Short: "Post a signed webhook for each verified payment to many addresses",
		Long: "Verify every final block, and post each payment to one of the addresses until the receiver answers with a 2xx status.\n" +
			"The first run starts at the time of its call, and each later run with the same --state-dir continues where the last one ended.\n" +
			"A crash can repeat payments, with the same webhook-id.",
		Example: "  bucketchain notify --dir devnet --addresses addresses.txt --webhook http://127.0.0.1:8080/payments",
		Args:    cobra.NoArgs,
		PreRunE: rejectEmptyFlags,
	}
	output, network := NewOutput(command), addWalletNetworkFlags(command)
	var options notify.Options
	var after decimalFlag
	command.Flags().StringVar(&options.AddressPath, "addresses", "", "`file` with one address a line, or a table with the column address; added ones apply at once")
	command.Flags().StringVar(&options.WebhookURL, "webhook", "", "`URL` that receives the payments")
	command.Flags().StringVar(&options.SecretPath, "secret-file", "", "`file` with the signing secret (default: a new "+notify.SecretFileName+" in --state-dir)")
	command.Flags().IntVar(&options.Concurrency, "concurrency", 32, "the most requests to --webhook at once; 1 keeps the order within a block")
	command.Flags().Var(&after, "after", "continue after this block, in place of the stored position")
	requireFlags(command, "addresses", "webhook")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Concurrency < 1 || options.Concurrency > maxWebhookConcurrency {
			return fmt.Errorf("--concurrency is %d, expected 1 to %d", options.Concurrency, maxWebhookConcurrency)
		}
		config, err := network.buildConfig(false)
		if err != nil {
			return err
		}
		if options.StateDirectory, err = network.locateStateDirectory(); err != nil {
			return err
		}
		if after.isSet {
			options.After = &after.value
		}
		options.OpenClient = func(ctx context.Context) (*client.Client, error) { return network.openStore(ctx, config) }
		options.OnStart = func(number uint64, addressCount int) {
			secretPath := cmp.Or(options.SecretPath, filepath.Join(options.StateDirectory, notify.SecretFileName))
			output.PrintProgress("Following %d addresses after block %d. The signing secret is in %s.", addressCount, number, secretPath)
		}
		warnings := rate.Sometimes{Interval: 30 * time.Second}
		options.OnDelay = func(err error) { warnings.Do(func() { output.PrintProgress("Notifications are delayed: %v", err) }) }
		return ignoreCancellation(notify.Run(command.Context(), options))
	}
	return command
}
