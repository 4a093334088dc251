package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

const defaultSendTimeout = time.Minute

// transferFlags describe a transfer to send, or one to expect.
type transferFlags struct {
	recipient, memo       string
	testRecipient, amount decimalFlag
}

func addTransferFlags(command *cobra.Command, network *walletNetworkFlags) *transferFlags {
	flags := &transferFlags{}
	command.Flags().StringVar(&flags.recipient, "to", "", "the recipient's `address`")
	command.Flags().Var(&flags.testRecipient, "to-test-account", "the `index` of a derived account, in place of --to; test networks only")
	command.Flags().Var(&flags.amount, "amount", "the amount")
	declareAmountFlags(command, network.readUnit, "amount")
	command.Flags().StringVar(&flags.memo, "memo", "", "public `text` of up to 238 bytes")
	command.MarkFlagsMutuallyExclusive("to", "to-test-account")
	return flags
}

func (f *transferFlags) getRecipient(parse func(string) (protocol.Address, error)) (protocol.Address, error) {
	if f.testRecipient.isSet {
		return protocol.DeriveTestAccountKey(f.testRecipient.value).PublicKey().Address(), nil
	}
	return parseAddress("--to", f.recipient, parse)
}

// payerFlags are those of the commands that pay.
type payerFlags struct {
	network *walletNetworkFlags
	key     *keyFlags
	sponsor sponsorFlags
	fee     decimalFlag
	// request holds the options that apply to each payment.
	request client.PaymentRequest
}

func addPayerFlags(command *cobra.Command) *payerFlags {
	f := &payerFlags{network: addWalletNetworkFlags(command), key: addAccountFlags(command)}
	f.key.addPassphraseFlag(command)
	command.Flags().Var(&f.fee, "fee", "the fee (default: the going fee, which is min_fee, or under congestion up to 10 times that, or 10 if that is 0)")
	declareAmountFlags(command, f.network.readUnit, "fee")
	command.Flags().BoolVar(&f.request.AllowHighFee, "allow-high-fee", false, "pay a fee above 10 times min_fee, and above 10, even if it reaches the amount or overdraws the account")
	f.addHistoryFlags(command)
	command.Flags().BoolVar(&f.request.AllowRetry, "allow-retry", false, "sign a new transfer for an ID whose transfer is failed, expired or replaced, unless another wallet has paid the ID; overrides --new-id")
	command.Flags().Uint64Var(&f.request.ExpiryBlocks, "expiry-blocks", 0, "blocks after the latest that may execute the transfer (default: those of 2 minutes)")
	return f
}

func (f *payerFlags) addHistoryFlags(command *cobra.Command) {
	command.Flags().BoolVar(&f.request.IsNewKey, "new-id", false, "state that no other wallet with this key has been given the ID, so that the history is not searched for it")
	command.Flags().BoolVar(&f.request.AllowSameTerms, "allow-same-terms", false, "pay although a transfer without a reference, as from version 0.1, has the same recipient, amount and memo")
}

func (f *payerFlags) buildRequest() client.PaymentRequest {
	request := f.request
	request.Fee, request.IsFeeExact = f.fee.value, f.fee.isSet
	return request
}

// payer is an unlocked key with its client.
type payer struct {
	client      *client.Client
	key         protocol.PrivateKey
	isKeyUnused bool
	// sponsor is nil if the key's account pays the fees.
	sponsor client.Sponsor
}

func (f *payerFlags) openPayer(command *cobra.Command, timeout time.Duration, hasTestRecipient bool, requests ...client.PaymentRequest) (p payer, err error) {
	if p.key, err = f.key.unlockKey(command); err != nil {
		return p, err
	}
	if err := f.connectPayer(command, &p, timeout, hasTestRecipient, requests...); err != nil {
		return p, err
	}
	p.isKeyUnused = f.key.claimUnusedKey(p.key)
	return p, nil
}

// connectPayer sets the client and the sponsor of p. It repeats a download of the genesis that a busy endpoint refuses, for up to timeout.
func (f *payerFlags) connectPayer(command *cobra.Command, p *payer, timeout time.Duration, hasTestRecipient bool, requests ...client.PaymentRequest) (err error) {
	retryContext, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	if err := client.RetryWhileBusy(retryContext, func() (err error) {
		p.client, err = f.network.openClient(command.Context(), false)
		return err
	}); err != nil {
		return err
	}
	if err := checkTestAccountUse(p.client.Chain(), f.key.testAccount.isSet || hasTestRecipient); err != nil {
		return err
	}
	if err := wallet.CheckNoTestRecipient(p.client.Chain(), requests...); err != nil {
		return err
	}
	p.sponsor, err = f.sponsor.openSponsor(command, p.client, f.key.passphrasePath)
	return err
}

func checkTestAccountUse(chain *protocol.Chain, isUsed bool) error {
	if isUsed && !chain.IsTestNetwork {
		return fmt.Errorf("chain %q is not a test network, and anyone can spend from a test account", chain.Name)
	}
	return nil
}

// sendJob is one payment from the command line.
type sendJob struct {
	payer
	// request gets a fresh idempotency key if it has none.
	request     client.PaymentRequest
	timeout     time.Duration
	receiptPath string
	// invoice is nil unless the payment is of a payment request.
	invoice *client.Invoice
}

func newWalletSendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "send {--to ADDRESS --amount N | --request URI}",
		Short: "Send a transfer and print its verified receipt",
		Long: "Send a transfer and print its verified receipt. If blocks pass the transfer by,\n" +
			"it goes through checkers. The exit status is zero only if the money moved, and for --request, in time.",
		Example: "  bucketchain wallet send --dir devnet --test-account 0 --to-test-account 1 --amount 250 --receipt receipt.bin",
		Args:    cobra.NoArgs,
	}
	output, flags := NewOutput(command), addPayerFlags(command)
	terms := addTermsFlags(command, flags)
	flags.sponsor.addFlags(command)
	var job sendJob
	job.addFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if job.request, err = terms.buildRequest(); err != nil {
			return err
		}
		if err := wallet.CheckReceiptPath(job.receiptPath); err != nil {
			return err
		}
		if job.payer, err = flags.openPayer(command, job.timeout, terms.transfer.testRecipient.isSet, job.request); err != nil {
			return err
		}
		if job.request, err = terms.applyInvoice(job.client, job.request); err != nil {
			return err
		}
		job.invoice = terms.uri.invoice
		return job.sendPayment(command.Context(), output)
	}
	return command
}

func (j *sendJob) addFlags(command *cobra.Command) {
	command.Flags().DurationVar(&j.timeout, "timeout", defaultSendTimeout, "longest wait for the receipt")
	command.Flags().StringVar(&j.receiptPath, "receipt", "", "save the receipt, for 'wallet verify', to `file`")
}

// termsFlags describe one payment, by its fields or by a payment request.
type termsFlags struct {
	payer    *payerFlags
	transfer *transferFlags
	uri      *invoiceFlag
}

func addTermsFlags(command *cobra.Command, flags *payerFlags) *termsFlags {
	f := &termsFlags{payer: flags, transfer: addTransferFlags(command, flags.network)}
	command.Flags().StringVar(&flags.request.IdempotencyKey, "id", "", "idempotency `key`, such as an order number: the same key never pays twice, unless --new-id is passed for one that another wallet has used (default: a fresh one)")
	f.uri = addInvoiceFlag(command, "pay this payment request, once; with --amount, only if that is its amount")
	command.MarkFlagsOneRequired("to", "to-test-account", "request")
	command.MarkFlagsOneRequired("amount", "request")
	return f
}

// buildRequest takes only the recipient from a payment request, since applyInvoice needs the chain.
func (f *termsFlags) buildRequest() (request client.PaymentRequest, err error) {
	request = f.payer.buildRequest()
	request.Amount, request.Memo = f.transfer.amount.value, f.transfer.memo
	if wallet.HasControlCharacter(request.IdempotencyKey) {
		return request, fmt.Errorf("--id %q has a control character; remove it", request.IdempotencyKey)
	}
	if f.uri.invoice != nil {
		request.Recipient, err = f.uri.invoice.Recipient, f.uri.checkAmount(f.transfer.amount)
	} else {
		request.Recipient, err = f.transfer.getRecipient(protocol.ParseChecksummedAddress)
	}
	return request, err
}

func (f *termsFlags) applyInvoice(lightClient *client.Client, request client.PaymentRequest) (client.PaymentRequest, error) {
	if f.uri.invoice == nil {
		return request, nil
	}
	terms, err := lightClient.BuildInvoiceRequest(f.uri.invoice)
	return replaceTerms(request, terms), err
}

// sendDemoTransfer pays from test account 0 to test account 1 on the devnet in directory, and prints the receipt.
func sendDemoTransfer(ctx context.Context, output *Output, manifest *devnet.Manifest) error {
	network := &walletNetworkFlags{networkFlags: &networkFlags{genesisPath: manifest.Genesis, endpoints: manifest.ListPublicURLs()}}
	if last := manifest.Nodes[len(manifest.Nodes)-1]; last.Role == api.RoleGateway {
		output.PrintProgress("paying through a gateway")
	}
	lightClient, err := network.openClient(ctx, false)
	if err != nil {
		return err
	}
	request := client.PaymentRequest{Recipient: protocol.DeriveTestAccountKey(1).PublicKey().Address(), Amount: 250, Memo: "demo"}
	job := sendJob{payer: payer{client: lightClient, key: protocol.DeriveTestAccountKey(0)}, request: request, timeout: defaultSendTimeout}
	return job.sendPayment(ctx, output)
}

// sendPayment prints the payment in whatever state it reaches, and fails unless that is final.
func (j *sendJob) sendPayment(ctx context.Context, output *Output) error {
	ctx, cancel := context.WithTimeout(ctx, j.timeout)
	defer cancel()
	sender, err := j.client.OpenSender(ctx, j.key, client.SenderOptions{IsKeyUnused: j.isKeyUnused, Sponsor: j.sponsor, OnUpdate: func(payment client.Payment) { reportUpdate(output, &payment) }})
	if err != nil {
		return err
	}
	request := j.completeRequest(output, sender)
	var payment client.Payment
	sendError := client.RetryWhileBusy(ctx, func() (err error) {
		payment, err = sender.Send(ctx, request)
		return err
	})
	sender.Close()
	repetition := fmt.Sprintf("repeat the command with --id %q", payment.IdempotencyKey)
	if j.invoice != nil {
		repetition = "repeat the command with the same --request"
		if sendError == nil {
			sendError = j.invoice.CheckReceipt(payment.Receipt)
		}
	}
	return j.reportPayment(output, &payment, sendError, repetition, repetition+" --allow-retry")
}

// reportPayment prints payment and saves its receipt. repetition and retry tell the user how to continue an open and a dead payment.
func (j *sendJob) reportPayment(output *Output, payment *client.Payment, sendError error, repetition, retry string) error {
	if payment.State == "" {
		return addFlagHint(sendError)
	}
	if errors.Is(sendError, client.ErrNotExecuted) {
		sendError = errors.Join(sendError, fmt.Errorf("to retry without paying twice, %s", retry))
	} else if sendError != nil && payment.State != client.StateFinal {
		sendError = errors.Join(sendError, payment.LastError, fmt.Errorf("to continue without paying twice, %s", repetition))
	}
	view, err := wallet.NewPaymentView(j.client, payment)
	err = errors.Join(sendError, err, output.PrintResult(view, view.WriteText))
	if payment.Receipt != nil && j.receiptPath != "" {
		if saveError := wallet.SaveReceipt(j.receiptPath, payment.Receipt.Encode()); saveError != nil {
			return errors.Join(err, fmt.Errorf("the payment is %s but its receipt is not saved; %s: %w", payment.State, repetition, saveError))
		}
	}
	return err
}

// completeRequest chooses the idempotency key of a request without one.
func (j *sendJob) completeRequest(output *Output, sender *client.Sender) client.PaymentRequest {
	request := j.request
	if request.IdempotencyKey != "" {
		return request
	}
	// An identical payment that an earlier process left open means that the user repeats an interrupted command.
	for _, payment := range sender.ListResumedPayments() {
		if memo, _ := protocol.SplitMemo(payment.Transfer.Memo); payment.Transfer.Recipient == request.Recipient && payment.Transfer.Amount == request.Amount && memo == request.Memo {
			output.PrintProgress("Continuing the identical open payment; pass a new --id to pay again.")
			request.IdempotencyKey = payment.IdempotencyKey
			return request
		}
	}
	request.IdempotencyKey, request.IsNewKey = rand.Text(), true
	return request
}

func reportUpdate(output *Output, payment *client.Payment) {
	switch {
	case payment.State == client.StateListed:
		output.PrintProgress("Payment %q is on a verified inclusion list: it lands by block %d, or finality halts.", payment.IdempotencyKey, payment.List.Deadline())
	case payment.State == client.StateHalted:
		output.PrintProgress("Payment %q waits: no new block is final.", payment.IdempotencyKey)
	case payment.State == client.StatePending && payment.SkippedReceipt != nil:
		output.PrintProgress("Payment %q was skipped in block %d and may still execute.", payment.IdempotencyKey, payment.SkippedReceipt.Certificate.Header.Number)
	default:
		output.PrintProgress("Payment %q is %s.", payment.IdempotencyKey, payment.State)
	}
}
