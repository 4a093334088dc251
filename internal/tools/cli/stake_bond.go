package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

func newStakeBondCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bond --node-dir DIRECTORY",
		Short: "Deposit the stake for each checker key of a host",
		Long: "Deposit bond_amount from the wallet's account for each checker key of a directory from 'keys new'. That account owns\n" +
			"the bonds, receives their rewards and signs their exit. Repeating the command never pays twice.\n\n" +
			"Start the host at once. A bond whose host sends no heartbeat for three epochs is refunded only after unbonding_epochs.",
		Example: "  bucketchain stake bond --dir devnet --test-account 0 --node-dir home",
		Args:    cobra.NoArgs,
	}
	output, flags := NewOutput(command), &payerFlags{network: addWalletNetworkFlags(command), key: addAccountFlags(command)}
	flags.key.addPassphraseFlag(command)
	var request client.BondRequest
	var nodeDirectory string
	var timeout time.Duration
	command.Flags().StringVar(&nodeDirectory, "node-dir", "", "the host's `directory`")
	command.Flags().Uint64Var(&request.Round, "round", 0, "the `count` of these keys' earlier bonds, to bond them again after a repayment")
	command.Flags().Var(&flags.fee, "fee", "the fee of each deposit (default: the going fee)")
	declareAmountFlags(command, flags.network.readUnit, "fee")
	command.Flags().BoolVar(&request.AllowHighFee, "allow-high-fee", false, "pay a fee above 10 times min_fee even if it reaches the amount")
	command.Flags().BoolVar(&request.AllowUnchecked, "allow-unchecked", false, "do not search for a queued deposit or a double vote of the keys, as when only hosts answer")
	command.Flags().DurationVar(&timeout, "timeout", defaultSendTimeout, "longest wait for the receipts")
	requireFlags(command, "node-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		host, err := loadNodeKeys(nodeDirectory)
		if err != nil {
			return err
		} else if host.Role != api.RoleChecker {
			return fmt.Errorf("%s holds the keys of a %s, expected those of a checker", nodeDirectory, host.Role)
		}
		request.NodeKey, request.CheckerKeys, request.Fee, request.IsFeeExact = host.NodeKey, host.CheckerKeys, flags.fee.value, flags.fee.isSet
		owner, err := flags.openPayer(command, timeout, false)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		sender, err := owner.client.OpenSender(ctx, owner.key, client.SenderOptions{IsKeyUnused: owner.isKeyUnused})
		if err != nil {
			return err
		}
		defer sender.Close()
		var bondings []client.Bonding
		err = client.RetryWhileBusy(ctx, func() (err error) {
			bondings, err = owner.client.BondCheckers(ctx, sender, request)
			return err
		})
		switch {
		case errors.Is(err, client.ErrKeysUnchecked):
			return fmt.Errorf("%w; add a producer or gateway to --endpoints, or pass --allow-unchecked if these keys are new", err)
		case bondings == nil:
			return err
		case errors.Is(err, client.ErrDepositSpent):
			err = fmt.Errorf("%w; to bond the keys again, pass --round %d", err, request.Round+1)
		case err != nil:
			err = fmt.Errorf("%w; repeating the command never pays twice", err)
		default:
			output.PrintProgress("A final deposit becomes a waiting bond in the next epoch, and joins the pool after its host's heartbeat. Keep the host running.")
		}
		view := wallet.NewBondingView(sender.Address(), host.NodeKey.PublicKey(), bondings, owner.client.Chain().GetUnit())
		return errors.Join(output.PrintResult(view, view.WriteText), err)
	}
	return command
}
