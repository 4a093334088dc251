package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

// invoiceSearch finds a payment request's transfers in its recipient's statement.
type invoiceSearch struct {
	network  *walletNetworkFlags
	from     boundFlag
	invoice  *client.Invoice
	terms    *wallet.InvoiceView
	receipts []*client.Receipt
	end      client.Checkpoint
	// predecessorEndpoints serve the chains from that of the request up to the pinned one.
	predecessorEndpoints []string
	// isOwnURI is set if the terms are known to be the merchant's current ones.
	isOwnURI bool
	// issuedURIs are those that the state directory has issued with the reference.
	issuedURIs []string
}

func addInvoiceSearchFlags(command *cobra.Command, network *walletNetworkFlags) *invoiceSearch {
	search := &invoiceSearch{network: network}
	command.Flags().Var(&search.from, "from", "for a URI without start_ms, a block number, date or time before the request was made (default: the account's creation)")
	command.Flags().StringSliceVar(&search.predecessorEndpoints, "predecessor-endpoints", nil, "for a request of an earlier chain, API `URLs` of archives of that chain and of any between it and this one")
	command.Flags().BoolVar(&search.isOwnURI, "own-uri", false, "state that the URI is from your own records and not from a customer, if 'wallet request' did not make it with this --state-dir")
	return search
}

// parseInvoice refuses a URI that differs from those which the state directory has issued with its reference.
func (s *invoiceSearch) parseInvoice(text string) (err error) {
	if s.invoice, err = client.ParseInvoice(text); err != nil {
		return err
	}
	if from := s.from.startTime; from.After(s.invoice.Expiry) || from.After(time.Now()) {
		return fmt.Errorf("--from %s is after the request's expiry or in the future, expected a time before the request was made", s.from.text)
	}
	issued, err := s.network.loadIssuedInvoices(s.invoice)
	if err != nil {
		return err
	}
	if s.issuedURIs = issued.URIs; s.isOwnURI || len(issued.URIs) == 0 {
		return nil
	}
	uri, err := s.invoice.EncodeURI()
	latest := issued.URIs[len(issued.URIs)-1]
	if s.isOwnURI = uri == latest; !slices.Contains(issued.URIs, uri) {
		return fmt.Errorf("the URI has other terms than the request %s that this wallet made, which is %s", s.invoice.Reference, latest)
	}
	return err
}

// readStatement fails unless proofs show that no transfer from --from to a recent block is missing.
func (s *invoiceSearch) readStatement(ctx context.Context, lightClient *client.Client) (err error) {
	if s.terms, err = wallet.NewInvoiceView(s.invoice, lightClient.Chain().GetUnit()); err != nil {
		return err
	}
	if err := s.readPredecessors(ctx, lightClient.Chain()); err != nil {
		return err
	}
	start, err := readGenesisCheckpoint(lightClient.Chain(), s.network.locateGenesis(), s.invoice.Recipient)
	if err == nil {
		s.end, err = s.addReceipts(ctx, lightClient, client.StatementOptions{Start: start})
	}
	return addFlagHint(err)
}

// readPredecessors reads the statements of the chains before successor, back to that of the request. Each may hold a payment or its refund.
func (s *invoiceSearch) readPredecessors(ctx context.Context, successor *protocol.Chain) error {
	if successor.ID == s.invoice.ChainID {
		return nil
	}
	last := successor.Predecessor
	if last.ChainID == (protocol.Hash{}) {
		return fmt.Errorf("%w: it is for chain %s, which is neither this wallet's chain nor a predecessor of it", client.ErrInvalidInvoice, s.invoice.ChainID)
	} else if len(s.predecessorEndpoints) == 0 {
		return fmt.Errorf("the request is for chain %s, and this wallet is on %s; if that chain is a predecessor, pass its archive as --predecessor-endpoints", s.invoice.ChainID, successor.ID)
	}
	archive, err := client.Open(ctx, client.Config{GenesisHash: last.ChainID, Endpoints: s.predecessorEndpoints, Store: &client.MemoryStore{}})
	if err == nil && last.Number > 0 {
		err = s.addPredecessorReceipts(ctx, archive, last)
	}
	if err != nil {
		return fmt.Errorf("reading chain %s up to number %d from --predecessor-endpoints: %w", last.ChainID, last.Number, err)
	}
	return s.readPredecessors(ctx, archive.Chain())
}

// addPredecessorReceipts adds the statement up to last. The successor has reverted any later or conflicting block.
func (s *invoiceSearch) addPredecessorReceipts(ctx context.Context, archive *client.Client, last protocol.Predecessor) error {
	if _, err := s.addReceipts(ctx, archive, client.StatementOptions{ToNumber: last.Number}); err != nil {
		return err
	}
	certificate, err := archive.GetCertificate(ctx, last.Number)
	if err == nil && certificate.Header.Hash() != last.HeaderHash {
		return fmt.Errorf("that block has hash %s, expected %s, so the archive holds a branch that the successor has reverted", certificate.Header.Hash(), last.HeaderHash)
	}
	return err
}

// addReceipts adds the statement of one chain from the request's start, or else from --from, and returns its end.
// A block number in that flag is of the request's chain.
func (s *invoiceSearch) addReceipts(ctx context.Context, lightClient *client.Client, options client.StatementOptions) (end client.Checkpoint, _ error) {
	isRequestChain := lightClient.Chain().ID == s.invoice.ChainID
	if options.FromTime, options.FromNumber = s.from.startTime, 1; !s.invoice.Start.IsZero() {
		options.FromTime = s.invoice.Start
	} else if isRequestChain {
		options.FromNumber = max(s.from.number, 1)
	}
	statement, err := lightClient.GetStatement(ctx, s.invoice.Recipient, options)
	if err != nil {
		return end, err
	} else if isRequestChain && s.from.number > statement.End.Number {
		return end, fmt.Errorf("--from names block %d, but the latest final one is %d; write a date as 2030-01-31", s.from.number, statement.End.Number)
	} else if statement.IsRangeOpen {
		return end, fmt.Errorf("the latest final block is %d", statement.End.Number)
	} else if !statement.IsComplete {
		return end, errUnprovedStatement
	}
	for _, entry := range statement.Entries {
		s.receipts = append(s.receipts, entry.Receipt)
	}
	return statement.End, nil
}

func (s *invoiceSearch) buildView() *wallet.InvoiceStatusView {
	return wallet.NewInvoiceStatusView(s.terms, client.NewInvoiceLedger(s.receipts).MatchPayments(s.invoice), s.end)
}

func newWalletRequestStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "request-status URI",
		Short: "Show a payment request and every transfer that names it",
		Long: "Show a payment request and every transfer that names it, also a second, late or short one. The exit status is zero\n" +
			"only if a transfer has paid it and is not refunded. A merchant passes its own copy of the URI, never a customer's.",
		Example: "  bucketchain wallet request-status \"$uri\" --dir devnet",
		Args:    cobra.ExactArgs(1),
	}
	output, search := NewOutput(command), addInvoiceSearchFlags(command, addWalletNetworkFlags(command))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := search.parseInvoice(arguments[0]); err != nil {
			return err
		}
		lightClient, err := search.network.openClient(command.Context(), false)
		if err != nil {
			return err
		}
		if err := search.readStatement(command.Context(), lightClient); err != nil {
			return err
		}
		view := search.buildView()
		if view.State != "paid" {
			err = fmt.Errorf("request %s is %s", view.Reference, view.State)
		}
		return errors.Join(output.PrintResult(view, view.WriteText), err)
	}
	return command
}

func newWalletRefundCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "refund URI",
		Short: "Pay back the second, late and short payments of a request",
		Long: "Pay back each transfer that names a payment request and did not pay it. A transfer is refunded once, however often\n" +
			"the command runs. Under a customer's altered URI the true payment would look wrong, so a URI that 'wallet request'\n" +
			"did not make with this --state-dir needs --own-uri for anything but the repeats of a payment.",
		Example: "  bucketchain wallet refund \"$uri\" --dir devnet --test-account 1",
		Args:    cobra.ExactArgs(1),
	}
	output, flags := NewOutput(command), addPayerFlags(command)
	flags.sponsor.addFlags(command)
	command.Flags().Lookup("new-id").Usage = "state that no other wallet with this key is refunding the request, so that only the statement is searched for earlier refunds"
	search := addInvoiceSearchFlags(command, flags.network)
	includesPaid := command.Flags().Bool("all", false, "also refund the transfer that paid the request")
	timeout := command.Flags().Duration("timeout", defaultSendTimeout, "longest wait for the receipts")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := search.parseInvoice(arguments[0]); err != nil {
			return err
		}
		merchant, err := flags.openPayer(command, *timeout, false)
		if err != nil {
			return err
		}
		if address := merchant.key.PublicKey().Address(); address != search.invoice.Recipient {
			return fmt.Errorf("the key is that of %s, expected the request's recipient %s", address, search.invoice.Recipient)
		}
		if err := search.readStatement(command.Context(), merchant.client); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		err = search.refundPayments(ctx, merchant, flags.buildRequest(), *includesPaid)
		view := search.buildView()
		return errors.Join(output.PrintResult(view, view.WriteText), err)
	}
	return command
}

// paysIssuedURI reports whether receipt is the payment of any request that the state directory has issued with the reference.
func (s *invoiceSearch) paysIssuedURI(ledger *client.InvoiceLedger, receipt *client.Receipt) bool {
	return slices.ContainsFunc(s.issuedURIs, func(uri string) bool {
		invoice, err := client.ParseInvoice(uri)
		return err == nil && slices.ContainsFunc(ledger.MatchPayments(invoice), func(payment client.InvoicePayment) bool {
			return payment.Receipt == receipt && payment.Outcome == client.OutcomePaid
		})
	})
}

// refundPayments adds the receipts of its refunds to the search. options has the fields that the flags set.
func (s *invoiceSearch) refundPayments(ctx context.Context, merchant payer, options client.PaymentRequest, includesPaid bool) error {
	var requests []client.PaymentRequest
	ledger := client.NewInvoiceLedger(s.receipts)
	payments := ledger.MatchPayments(s.invoice)
	keepsPayment := slices.ContainsFunc(payments, func(payment client.InvoicePayment) bool {
		return payment.Outcome == client.OutcomePaid && payment.Refund == nil
	})
	for _, payment := range payments {
		if payment.Refund != nil || payment.Outcome == client.OutcomePaid && !includesPaid {
			continue
		}
		if !includesPaid && !keepsPayment && s.paysIssuedURI(ledger, payment.Receipt) {
			continue
		}
		// Under any terms, a transfer is not the true payment if the merchant keeps an earlier one of the same amount.
		if !s.isOwnURI && !includesPaid && (!keepsPayment || payment.Outcome == client.OutcomeWrongAmount) {
			return fmt.Errorf("nothing was refunded: transfer %s is %s only if this URI has the request's true terms, and it is not the latest that --state-dir has issued; pass --own-uri if it is from your own records", payment.Receipt.ID, payment.Outcome)
		}
		refund, err := client.BuildRefundRequest(payment.Receipt)
		if err != nil {
			return err
		}
		requests = append(requests, replaceTerms(options, refund))
	}
	if len(requests) == 0 {
		return nil
	}
	sender, err := merchant.client.OpenSender(ctx, merchant.key, client.SenderOptions{IsKeyUnused: merchant.isKeyUnused, Sponsor: merchant.sponsor})
	if err != nil {
		return err
	}
	defer sender.Close()
	refunds, err := sender.SendBatch(ctx, requests, nil)
	for _, refund := range refunds {
		if refund.State == client.StateFinal {
			s.receipts, s.end.Number = append(s.receipts, refund.Receipt), max(s.end.Number, refund.Receipt.Certificate.Header.Number)
		}
	}
	if errors.Is(err, client.ErrNotExecuted) {
		return fmt.Errorf("%w; repeat the command with --allow-retry", err)
	}
	return addFlagHint(err)
}
