package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func newWalletRequestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "request [ADDRESS] --amount N --reference TEXT",
		Short: "Print a payment request as a URI and a QR code",
		Long: "Print a payment request, which 'wallet send --request' pays. Standard output gets only the URI, and a terminal also\n" +
			"the QR code. Keep the URI for 'wallet request-status' and 'wallet refund', and never use a reference twice.",
		Example: "  bucketchain wallet request --dir devnet --test-account 1 --amount 1250 --reference order-7 --qr order-7.png",
		Args:    cobra.MaximumNArgs(1),
	}
	output, network, key := NewOutput(command), addWalletNetworkFlags(command), addAccountFlags(command)
	var amount decimalFlag
	command.Flags().Var(&amount, "amount", "the amount")
	declareAmountFlags(command, network.readUnit, "amount")
	reference := command.Flags().String("reference", "", "the order's `number`, which becomes the payment's memo: up to 64 ASCII letters, digits and ._:/#-")
	lifetime := command.Flags().Duration("expires-in", 15*time.Minute, "time until a payment is late")
	imagePath := command.Flags().String("qr", "", "save the QR code to this PNG `file`")
	requireFlags(command, "amount", "reference")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *lifetime < time.Second {
			return fmt.Errorf("--expires-in is %s, expected at least 1s", *lifetime)
		}
		for _, text := range arguments {
			if _, err := parseAddress("ADDRESS", text, protocol.ParseChecksummedAddress); err != nil {
				return err
			}
		}
		address, err := key.getAddress(command, arguments)
		if err != nil {
			return err
		}
		lightClient, err := network.openClient(command.Context(), network.isOffline())
		if err != nil {
			return err
		}
		chain := lightClient.Chain()
		if err := wallet.CheckNoTestRecipient(chain, client.PaymentRequest{Recipient: address}); err != nil {
			return err
		}
		invoice := &client.Invoice{ChainID: chain.ID, Recipient: address, Amount: amount.value, Reference: strings.TrimSpace(*reference), Start: lightClient.ReadInvoiceStart(command.Context())}
		invoice.Expiry = time.Now().Add(*lifetime)
		view, err := wallet.NewInvoiceView(invoice, chain.GetUnit())
		if err != nil {
			return err
		}
		code, err := wallet.NewQRCode(view.URI)
		if err == nil && *imagePath != "" {
			err = code.SavePNG(*imagePath)
		}
		if err != nil {
			return err
		}
		issued, err := network.loadIssuedInvoices(invoice)
		if err == nil {
			err = issued.SaveURI(view.URI)
		}
		if err != nil {
			return err
		}
		if view.WriteText(command.ErrOrStderr()); !output.IsJSON && term.IsTerminal(int(os.Stdout.Fd())) {
			code.WriteText(command.ErrOrStderr())
		}
		return output.PrintResult(view, func(writer io.Writer) { fmt.Fprintln(writer, view.URI) })
	}
	return command
}

func (f *walletNetworkFlags) loadIssuedInvoices(invoice *client.Invoice) (*wallet.IssuedInvoices, error) {
	stateDirectory, err := f.locateStateDirectory()
	if err != nil {
		return nil, err
	}
	return wallet.LoadIssuedInvoices(stateDirectory, invoice)
}

// invoiceFlag is a payment request's URI. Its invoice is nil unless the flag was given.
type invoiceFlag struct {
	text    string
	invoice *client.Invoice
}

func (f *invoiceFlag) String() string { return f.text }
func (f *invoiceFlag) Type() string   { return "URI" }

func (f *invoiceFlag) Set(text string) (err error) {
	f.text = text
	f.invoice, err = client.ParseInvoice(text)
	return err
}

// addInvoiceFlag adds --request, which takes the place of the other flags that describe a transfer.
func addInvoiceFlag(command *cobra.Command, usage string) *invoiceFlag {
	flag := &invoiceFlag{}
	command.Flags().Var(flag, "request", usage+"; put it in quotes")
	for _, name := range []string{"to", "to-test-account", "memo", "id"} {
		command.MarkFlagsMutuallyExclusive("request", name)
	}
	return flag
}

// checkAmount fails if --amount was given too, and is not the request's.
func (f *invoiceFlag) checkAmount(amount decimalFlag) error {
	if amount.isSet && amount.value != f.invoice.Amount {
		return fmt.Errorf("the request is for %d, expected --amount %d, both in the smallest unit", f.invoice.Amount, amount.value)
	}
	return nil
}

// replaceTerms returns the request with the options that the flags have set, and the terms of an invoice or a refund.
func replaceTerms(options, terms client.PaymentRequest) client.PaymentRequest {
	options.IdempotencyKey, options.Recipient, options.Amount, options.Memo, options.Deadline = terms.IdempotencyKey, terms.Recipient, terms.Amount, terms.Memo, terms.Deadline
	options.Start = terms.Start
	return options
}

// checkReceipt fails unless the receipt's transfer has the request's terms and was in time.
func (f *invoiceFlag) checkReceipt(chain *protocol.Chain, receipt *client.Receipt) error {
	if chain.ID != f.invoice.ChainID {
		return fmt.Errorf("%w: it is of chain %s, and the request of %s", client.ErrUnexpectedPayment, chain.ID, f.invoice.ChainID)
	}
	return f.invoice.CheckReceipt(receipt)
}
