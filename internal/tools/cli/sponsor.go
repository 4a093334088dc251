package cli

import (
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/tools/sponsor"
)

func newSponsorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sponsor",
		Short: "Pay the fees of listed accounts, within limits",
		Long: "Serve the sponsor's signature to the wallets of the listed accounts. A fee counts against both limits when it is signed,\n" +
			"whatever becomes of the transfer, and the counts in --state-dir survive a crash. Wallets pass the printed URL as --sponsor-url.",
		Example: "  bucketchain sponsor --dir devnet --test-account 9 --accounts users.txt --account-limit 100 --total-limit 100000",
		Args:    cobra.NoArgs,
		PreRunE: rejectEmptyFlags,
	}
	output, network, key := NewOutput(command), addWalletNetworkFlags(command), addAccountFlags(command)
	key.addPassphraseFlag(command)
	var options sponsor.Options
	var accountLimit, totalLimit, maxFee decimalFlag
	command.Flags().BoolVar(&options.IgnoresLostState, "ignore-lost-state", false, "sign at once although the key has sponsored transfers and --state-dir lacks their counts")
	listenAddress := command.Flags().String("listen", "127.0.0.1:7600", "`host:port` of the service")
	command.Flags().StringVar(&options.AccountsPath, "accounts", "", "`file` of the accounts that qualify: one address a line, or a table with the column address; changes apply at once")
	command.Flags().Var(&accountLimit, "account-limit", "the most fees for one account in a period")
	command.Flags().Var(&totalLimit, "total-limit", "the most fees for all accounts in a period")
	command.Flags().Var(&maxFee, "max-fee", "the highest fee of one transfer (default: 10 times min_fee, or 10 if that is 0)")
	command.Flags().DurationVar(&options.Period, "period", 24*time.Hour, "the time after which both limits start again")
	declareAmountFlags(command, network.readUnit, "account-limit", "total-limit", "max-fee")
	requireFlags(command, "accounts", "account-limit", "total-limit")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Period < time.Second {
			return fmt.Errorf("--period is %s, expected at least 1s", options.Period)
		}
		if maxFee.isSet && maxFee.value == 0 {
			return errors.New("--max-fee is 0, expected at least 1")
		}
		options.AccountLimit, options.TotalLimit, options.MaxFee = accountLimit.value, totalLimit.value, maxFee.value
		warnings := rate.Sometimes{Interval: 30 * time.Second}
		options.OnError = func(err error) { warnings.Do(func() { output.PrintProgress("Warning: %v", err) }) }
		if options.Key, err = key.unlockKey(command); err != nil {
			return err
		}
		if options.StateDirectory, err = network.locateStateDirectory(); err != nil {
			return err
		}
		if options.Client, err = network.openClient(command.Context(), false); err != nil {
			return err
		}
		if err := checkTestAccountUse(options.Client.Chain(), key.testAccount.isSet); err != nil {
			return err
		}
		service, err := sponsor.Open(command.Context(), options)
		if err != nil {
			return err
		}
		defer service.Close()
		listener, err := net.Listen("tcp", *listenAddress)
		if err != nil {
			return err
		}
		defer listener.Close()
		url, address := "http://"+listener.Addr().String(), options.Key.PublicKey().Address()
		if err := output.PrintResult(map[string]string{"url": url, "address": address.String()}, func(writer io.Writer) {
			unit := options.Client.Chain().GetUnit()
			fmt.Fprintf(writer, "Sponsor %s listens on %s, and has signed %s of %s in this period.\n", address, url, unit.FormatAmount(service.GetUsedTotal()), unit.FormatAmount(options.TotalLimit))
		}); err != nil {
			return err
		}
		return ignoreCancellation(service.Serve(command.Context(), listener))
	}
	return command
}
