package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

const defaultSendTimeout = time.Minute

// transferFlags describe a transfer to send, or one to expect.
type transferFlags struct {
	recipient, memo       string
	testRecipient, amount decimalFlag
}

func addTransferFlags(command *cobra.Command) *transferFlags {
	flags := &transferFlags{}
	command.Flags().StringVar(&flags.recipient, "to", "", "the recipient's `address`")
	command.Flags().Var(&flags.testRecipient, "to-test-account", "the `index` of a derived account, in place of --to; test networks only")
	command.Flags().Var(&flags.amount, "amount", "the amount, in the chain's smallest unit")
	command.Flags().StringVar(&flags.memo, "memo", "", "public `text` of up to 256 bytes")
	command.MarkFlagsMutuallyExclusive("to", "to-test-account")
	return flags
}

func (f *transferFlags) getRecipient() (protocol.Address, error) {
	if f.testRecipient.isSet {
		return protocol.DeriveTestAccountKey(f.testRecipient.value).PublicKey().Address(), nil
	}
	return parseAddress("--to", f.recipient)
}

// sendJob is one payment from the command line.
type sendJob struct {
	key         protocol.PrivateKey
	isKeyUnused bool
	// request gets a fresh idempotency key if it has none.
	request     client.PaymentRequest
	timeout     time.Duration
	receiptPath string
}

func newWalletSendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "send --to ADDRESS --amount N",
		Short: "Send a transfer and print its verified receipt",
		Long: "Send a transfer and print its verified receipt. If producers refuse the transfer or leave it pending,\n" +
			"it goes through checkers. The exit status is zero only if the money moved.",
		Example: "  bucketchain wallet send --dir devnet --test-account 0 --to-test-account 1 --amount 250 --receipt receipt.bin",
		Args:    cobra.NoArgs,
	}
	output, network, key, transfer := NewOutput(command), addWalletNetworkFlags(command), addAccountFlags(command), addTransferFlags(command)
	key.addPassphraseFlag(command)
	var job sendJob
	var fee decimalFlag
	command.Flags().Var(&fee, "fee", "the fee to burn, if more than the chain's min_fee")
	command.Flags().StringVar(&job.request.IdempotencyKey, "id", "", "idempotency `key`, such as an order number: the same key never pays twice (default: a fresh one)")
	command.Flags().Uint64Var(&job.request.ExpiryBlocks, "expiry-blocks", 0, "blocks after the latest that may execute the transfer (default: those of 2 minutes)")
	command.Flags().DurationVar(&job.timeout, "timeout", defaultSendTimeout, "longest wait for the receipt")
	command.Flags().StringVar(&job.receiptPath, "receipt", "", "save the receipt, for 'wallet verify', to `file`")
	command.MarkFlagsOneRequired("to", "to-test-account")
	requireFlags(command, "amount")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		job.request.Amount, job.request.Fee, job.request.Memo = transfer.amount.value, fee.value, transfer.memo
		if job.request.Recipient, err = transfer.getRecipient(); err != nil {
			return err
		}
		if err := wallet.CheckReceiptPath(job.receiptPath); err != nil {
			return err
		}
		if job.key, err = key.unlockKey(command.Context(), command.ErrOrStderr()); err != nil {
			return err
		}
		lightClient, err := network.openClient(command.Context(), false)
		if err != nil {
			return err
		}
		if chain := lightClient.Chain(); (key.testAccount.isSet || transfer.testRecipient.isSet) && !chain.IsTestNetwork {
			return fmt.Errorf("chain %q is not a test network, and anyone can spend from a test account", chain.Name)
		}
		job.isKeyUnused = key.claimUnusedKey(job.key)
		return job.sendPayment(command.Context(), output, lightClient)
	}
	return command
}

// sendDemoTransfer pays from test account 0 to test account 1 on the devnet in directory, and prints the receipt.
func sendDemoTransfer(ctx context.Context, output *Output, directory string) error {
	network := &walletNetworkFlags{networkFlags: &networkFlags{directory: directory}}
	lightClient, err := network.openClient(ctx, false)
	if err != nil {
		return err
	}
	request := client.PaymentRequest{Recipient: protocol.DeriveTestAccountKey(1).PublicKey().Address(), Amount: 250, Memo: "demo"}
	job := sendJob{key: protocol.DeriveTestAccountKey(0), request: request, timeout: defaultSendTimeout}
	return job.sendPayment(ctx, output, lightClient)
}

// sendPayment prints the payment in whatever state it reaches, and fails unless that is final.
func (j *sendJob) sendPayment(ctx context.Context, output *Output, lightClient *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, j.timeout)
	defer cancel()
	progress := &sendProgress{output: output, request: j.request}
	sender, err := lightClient.OpenSender(ctx, j.key, client.SenderOptions{IsKeyUnused: j.isKeyUnused, OnUpdate: progress.reportUpdate})
	if err != nil {
		return err
	}
	payment, sendError := sender.Send(ctx, progress.completeRequest())
	sender.Close()
	if payment.State == "" {
		return sendError
	}
	if sendError != nil && !errors.Is(sendError, client.ErrNotExecuted) {
		sendError = errors.Join(sendError, payment.LastError, fmt.Errorf("to continue without paying twice, repeat the command with --id %q", payment.IdempotencyKey))
	}
	view, err := wallet.NewPaymentView(lightClient.Chain(), &payment)
	err = errors.Join(sendError, err, output.PrintResult(view, view.WriteText))
	if payment.Receipt != nil && j.receiptPath != "" {
		if saveError := wallet.SaveReceipt(j.receiptPath, payment.Receipt.Encode()); saveError != nil {
			return errors.Join(err, fmt.Errorf("the payment is %s but its receipt is not saved; repeat the command with --id %q: %w", payment.State, payment.IdempotencyKey, saveError))
		}
	}
	return err
}

// sendProgress prints the updates of open payments, and chooses the idempotency key of a request without one.
type sendProgress struct {
	output  *Output
	mutex   sync.Mutex
	request client.PaymentRequest
}

func (p *sendProgress) reportUpdate(payment client.Payment) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// OpenSender reports each resumed payment. An identical one means that the user repeats an interrupted command.
	if transfer, request := &payment.Transfer, &p.request; request.IdempotencyKey == "" &&
		transfer.Recipient == request.Recipient && transfer.Amount == request.Amount && transfer.Memo == request.Memo {
		request.IdempotencyKey = payment.IdempotencyKey
		p.output.PrintProgress("Continuing the identical open payment; pass a new --id to pay again.")
	}
	switch {
	case payment.State == client.StateListed:
		p.output.PrintProgress("Payment %q is on a verified inclusion list: it lands by block %d, or finality halts.", payment.IdempotencyKey, payment.List.Proposal.Deadline())
	case payment.State == client.StateHalted:
		p.output.PrintProgress("Payment %q waits: no new block is final.", payment.IdempotencyKey)
	case payment.State == client.StatePending && payment.SkippedReceipt != nil:
		p.output.PrintProgress("Payment %q was skipped in block %d and may still execute.", payment.IdempotencyKey, payment.SkippedReceipt.Certificate.Header.Number)
	case payment.State == client.StatePending || payment.IdempotencyKey != p.request.IdempotencyKey:
		p.output.PrintProgress("Payment %q is %s.", payment.IdempotencyKey, payment.State)
	}
}

func (p *sendProgress) completeRequest() client.PaymentRequest {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.request.IdempotencyKey == "" {
		p.request.IdempotencyKey = rand.Text()
	}
	return p.request
}
