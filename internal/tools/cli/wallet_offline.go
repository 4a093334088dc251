package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func newWalletPublicKeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "public-key", Short: "Print a key's public key, which 'wallet build --from' needs", Args: cobra.NoArgs}
	output, flags := NewOutput(command), addAccountFlags(command)
	flags.addPassphraseFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		key, err := flags.unlockKey(command)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("%x", key.PublicKey())
		return output.PrintResult(map[string]string{"public_key": text, "address": key.PublicKey().Address().String()}, func(writer io.Writer) { fmt.Fprintln(writer, text) })
	}
	return command
}

// preparedOutput writes a prepared payment to --out, or else to standard output.
type preparedOutput struct {
	*Output
	path string
}

func addPreparedOutput(command *cobra.Command) *preparedOutput {
	output := &preparedOutput{Output: NewOutput(command)}
	command.Flags().StringVar(&output.path, "out", "", "write the payment to `file` (default: standard output)")
	return output
}

func (o *preparedOutput) writePayment(prepared *client.PreparedPayment, view *wallet.PreparedView) error {
	if o.path == "" {
		_, err := durablefile.JSON{Value: prepared}.WriteTo(o.command.OutOrStdout())
		return err
	}
	if err := durablefile.Replace(o.path, durablefile.Private, durablefile.JSON{Value: prepared}); err != nil {
		return err
	}
	return o.PrintResult(view, func(writer io.Writer) { fmt.Fprintf(writer, "Wrote %s\n", o.path) })
}

// getPublicKey parses text, the value of --from, or unlocks the account's key if text is empty.
func (f *keyFlags) getPublicKey(command *cobra.Command, text string) (publicKey protocol.PublicKey, _ error) {
	if text == "" {
		key, err := f.unlockKey(command)
		if err != nil {
			return publicKey, fmt.Errorf("%w; for a key on another machine, pass --from", err)
		}
		return key.PublicKey(), nil
	}
	if publicKey.UnmarshalText([]byte(strings.TrimSpace(text))) != nil {
		return publicKey, fmt.Errorf("--from %.80q is not a public key of 64 hex digits; an address does not reveal it, so run 'wallet public-key' where the key is", text)
	}
	return publicKey, nil
}

func newWalletBuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "build --from PUBLIC_KEY {--to ADDRESS --amount N | --request URI}",
		Short: "Prepare a payment for a key on another machine",
		Long: "Make every check of 'wallet send', and write the unsigned transfer for 'wallet sign'. It takes the account's next nonce,\n" +
			"so pass --after to prepare another payment before this one is submitted. An --id that is paid is refused.",
		Example: "  bucketchain wallet build --dir devnet --test-account 0 --to-test-account 1 --amount 250 --id order-1 --out unsigned.json",
		Args:    cobra.NoArgs,
	}
	output, flags := addPreparedOutput(command), addPayerFlags(command)
	terms := addTermsFlags(command, flags)
	flags.sponsor.addFlags(command)
	from := command.Flags().String("from", "", "the sender's public `key`, from 'wallet public-key', in place of --key")
	afterPath := command.Flags().String("after", "", "`file` of another prepared payment, which will be submitted first")
	timeout := command.Flags().Duration("timeout", defaultSendTimeout, "longest wait for the account's state and its open payments")
	command.Flags().Lookup("expiry-blocks").Usage = "blocks after the latest that may execute the transfer (default: those of 12 hours)"
	command.MarkFlagsMutuallyExclusive("from", "key", "test-account")
	command.RunE = func(command *cobra.Command, _ []string) error {
		request, err := terms.buildRequest()
		if err != nil {
			return err
		}
		var options client.BuildOptions
		if *afterPath != "" {
			options.After, err = wallet.ReadPreparedFile(*afterPath, command.InOrStdin())
		}
		if err = errors.Join(err, wallet.CheckPreparedPath(output.path)); err != nil {
			return err
		}
		publicKey, err := flags.key.getPublicKey(command, *from)
		if err != nil {
			return err
		}
		var builder payer
		if err := flags.connectPayer(command, &builder, *timeout, terms.transfer.testRecipient.isSet, request); err != nil {
			return err
		}
		if request, err = terms.applyInvoice(builder.client, request); err != nil {
			return err
		}
		if options.Sponsor = builder.sponsor; request.IdempotencyKey == "" {
			request.IdempotencyKey, request.IsNewKey = rand.Text(), true
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		var prepared *client.PreparedPayment
		var existing *client.Payment
		if err := client.RetryWhileBusy(ctx, func() (err error) {
			prepared, existing, err = builder.client.BuildPayment(ctx, publicKey, request, options)
			return err
		}); err != nil {
			return addFlagHint(err)
		}
		if existing != nil {
			return describeExistingPayment(existing)
		}
		view := wallet.NewPreparedView(prepared, builder.client.Chain())
		view.WriteText(command.ErrOrStderr())
		return output.writePayment(prepared, view)
	}
	return command
}

func describeExistingPayment(payment *client.Payment) error {
	hint := "'wallet submit' of its signed file prints the result"
	if payment.State.IsDead() {
		hint = "pass --allow-retry to build a new one"
	}
	return fmt.Errorf("nothing was built: order %q already has transfer %s, which is %s; %s", payment.IdempotencyKey, payment.ID, payment.State, hint)
}

func newWalletSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign FILE",
		Short: "Show a prepared payment and sign it, without a network",
		Long: "Show every field of the transfer in a file of 'wallet build', or in standard input for -, and sign it for 'wallet submit'.\n" +
			"At a terminal it asks first. It opens no connection and keeps no state.",
		Example: "  bucketchain wallet sign unsigned.json --test-account 0 --out signed.json",
		Args:    cobra.ExactArgs(1),
	}
	output, flags := addPreparedOutput(command), addAccountFlags(command)
	flags.addPassphraseFlag(command)
	genesisPath := command.Flags().String("genesis", "", "genesis `file`: refuse any other chain, and also show the amounts in its unit")
	isConfirmed := command.Flags().Bool("yes", false, "do not ask")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		prepared, err := wallet.ReadPreparedFile(arguments[0], command.InOrStdin())
		if err = errors.Join(err, wallet.CheckPreparedPath(output.path)); err != nil {
			return err
		}
		var chain *protocol.Chain
		if *genesisPath != "" {
			if _, chain, err = genesis.Load(*genesisPath); err != nil {
				return err
			} else if chain.ID != prepared.ChainID {
				return fmt.Errorf("the payment is for chain %s, and %s has the hash %s", prepared.ChainID, *genesisPath, chain.ID)
			}
		}
		view := wallet.NewPreparedView(prepared, chain)
		view.IsOffline = true
		view.WriteText(command.ErrOrStderr())
		if !*isConfirmed {
			if err := wallet.ConfirmSignature(command.Context(), arguments[0], command.InOrStdin(), command.ErrOrStderr()); err != nil {
				return err
			}
		}
		key, err := flags.unlockKey(command)
		if err != nil {
			return err
		}
		if err := prepared.Sign(command.Context(), client.NewKeySigner(key)); err != nil {
			return err
		}
		flags.claimUnusedKey(key)
		return output.writePayment(prepared, wallet.NewPreparedView(prepared, chain))
	}
	return command
}

func newWalletSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Send a signed payment and print its verified receipt",
		Long: "Send the transfer in a file of 'wallet sign', or in standard input for -, as 'wallet send' would. If its order is already paid,\n" +
			"also by another transfer, it prints that receipt and sends nothing. The exit status is zero only if the money moved.",
		Example: "  bucketchain wallet submit signed.json --dir devnet",
		Args:    cobra.ExactArgs(1),
	}
	output, flags := NewOutput(command), &payerFlags{network: addWalletNetworkFlags(command), key: &keyFlags{}}
	flags.addHistoryFlags(command)
	flags.sponsor.addFlags(command)
	var job sendJob
	job.addFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		prepared, err := wallet.ReadPreparedFile(arguments[0], command.InOrStdin())
		if err = errors.Join(err, wallet.CheckReceiptPath(job.receiptPath)); err != nil {
			return err
		}
		if !prepared.IsSigned() {
			return fmt.Errorf("%s is not signed; pass the output of 'wallet sign'", arguments[0])
		}
		if err := flags.connectPayer(command, &job.payer, job.timeout, false); err != nil {
			return err
		}
		options := client.SubmitOptions{
			IsNewKey: flags.request.IsNewKey, AllowSameTerms: flags.request.AllowSameTerms, Sponsor: job.sponsor,
			OnUpdate: func(payment client.Payment) { reportUpdate(output, &payment) },
		}
		ctx, cancel := context.WithTimeout(command.Context(), job.timeout)
		defer cancel()
		var payment client.Payment
		err = client.RetryWhileBusy(ctx, func() (err error) {
			payment, err = job.client.SubmitPayment(ctx, prepared, options)
			return err
		})
		return job.reportPayment(output, &payment, err, "repeat the command", "build the order again with --allow-retry")
	}
	return command
}
