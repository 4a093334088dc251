package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	invoiceScheme     = "bucketchain:"
	maxInvoiceURISize = 1024
	// maxInvoiceExpiry is the end of the year 9999, in Unix seconds.
	maxInvoiceExpiry    = 253_402_300_799
	invoiceStartTimeout = 2 * time.Second
	// maxInvoiceClockError is how far the clock of a merchant without an endpoint may be ahead.
	maxInvoiceClockError = time.Minute
)

// invoiceReferencePattern has no space, so the memo of a refund never names an invoice.
var invoiceReferencePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:/#-]{0,63}$`)

// lineBreakPattern matches what a mail program or a document inserts into a long URI.
var lineBreakPattern = regexp.MustCompile(`[ \t]*[\r\n][ \t]*`)

// wrappingClass matches the white space, invisible marks, quotes and brackets that surround a pasted URI.
const wrappingClass = `[\t-\r \x{85}\x{a0}\x{61c}\x{1680}\x{2000}-\x{200f}\x{2018}-\x{201f}\x{2028}-\x{202f}\x{205f}-\x{2069}\x{3000}\x{feff}«»<>()\[\]"'\x60]`

var (
	wrappingPattern = regexp.MustCompile(`^` + wrappingClass + `+|` + wrappingClass + `+$`)
	// fragmentPattern matches a fragment. It leaves one after the reference, which may be part of that.
	fragmentPattern = regexp.MustCompile(`([?&](?:amount|expires|start_ms|chain)=[0-9A-Za-z]+)#.*$`)
)

// ErrInvalidInvoice is wrapped by the error for a malformed invoice, or one of another chain.
var ErrInvalidInvoice = errors.New("the payment request is not valid")

// Invoice is a merchant's request for one payment. Its URI is public and unsigned.
type Invoice struct {
	ChainID   protocol.Hash
	Recipient protocol.Address
	Amount    uint64
	// Reference becomes the payment's memo. A recipient uses it for one invoice only, even after that has expired.
	// It has 1 to 64 ASCII letters and digits, and after the first also any of "._:/#-".
	Reference string
	// Expiry is the first whole second in which a payment is late.
	Expiry time.Time
	// Start is the first millisecond in which a transfer can be a payment of the invoice. Set it to Client.ReadInvoiceStart.
	// If it is zero, any earlier transfer with the reference as its memo counts too.
	Start time.Time
}

func (i *Invoice) validate() error {
	switch {
	case i.ChainID == protocol.Hash{}:
		return fmt.Errorf("%w: the chain is zero", ErrInvalidInvoice)
	case i.Amount == 0:
		return fmt.Errorf("%w: the amount is 0, expected at least 1", ErrInvalidInvoice)
	case !invoiceReferencePattern.MatchString(i.Reference):
		return fmt.Errorf("%w: the reference is %.80q, expected 1 to 64 ASCII letters and digits, and after the first also any of ._:/#-", ErrInvalidInvoice, i.Reference)
	case i.Expiry.Unix() < 1 || i.Expiry.Unix() > maxInvoiceExpiry:
		return fmt.Errorf("%w: the expiry is %d, expected Unix seconds from 1 to %d", ErrInvalidInvoice, i.Expiry.Unix(), int64(maxInvoiceExpiry))
	case !i.Start.IsZero() && (i.Start.UnixMilli() < 1 || i.Start.Unix() > maxInvoiceExpiry):
		return fmt.Errorf("%w: the start is %d, expected Unix milliseconds from 1 to the year 9999", ErrInvalidInvoice, i.Start.UnixMilli())
	}
	return nil
}

// EncodeURI returns the text for a link or a QR code. The chain is last and has a fixed length, so no truncated URI parses.
func (i *Invoice) EncodeURI() (string, error) {
	if err := i.validate(); err != nil {
		return "", err
	}
	var start string
	if !i.Start.IsZero() {
		start = fmt.Sprint("&start_ms=", i.Start.UnixMilli())
	}
	return fmt.Sprintf("%s%s?amount=%d&reference=%s&expires=%d%s&chain=%s", invoiceScheme, i.Recipient, i.Amount, url.QueryEscape(i.Reference), i.Expiry.Unix(), start, i.ChainID), nil
}

// ReadInvoiceStart returns the Start of a new invoice: the millisecond after the latest final block, which no payment of that
// invoice precedes, whatever the local clock says. If no endpoint answers in time, it is at most a minute before the local time.
func (c *Client) ReadInvoiceStart(ctx context.Context) time.Time {
	ctx, cancel := context.WithTimeout(ctx, invoiceStartTimeout)
	defer cancel()
	_, err := c.RefreshLatestCertificate(ctx)
	startMS := int64(c.GetLatestCertificate().Header.TimestampMS) + 1
	if err != nil {
		startMS = max(startMS, time.Now().Add(-maxInvoiceClockError).UnixMilli())
	}
	return time.UnixMilli(startMS).UTC()
}

// ParseInvoice is the inverse of EncodeURI. It ignores unknown parameters, line breaks, a fragment, and white space, invisible marks, quotes and brackets around the URI.
func ParseInvoice(text string) (*Invoice, error) {
	if len(text) > maxInvoiceURISize {
		return nil, fmt.Errorf("%w: it has %d bytes, the maximum is %d", ErrInvalidInvoice, len(text), maxInvoiceURISize)
	}
	uri := lineBreakPattern.ReplaceAllString(wrappingPattern.ReplaceAllString(text, ""), "")
	invoice, err := parseInvoiceFields(fragmentPattern.ReplaceAllString(strings.ReplaceAll(uri, "&amp;", "&"), "$1"))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidInvoice, err)
	}
	if err := invoice.validate(); err != nil {
		return nil, err
	}
	return invoice, nil
}

func parseInvoiceFields(uri string) (_ *Invoice, err error) {
	if !strings.EqualFold(uri[:min(len(uri), len(invoiceScheme))], invoiceScheme) {
		return nil, fmt.Errorf("it does not start with %q", invoiceScheme)
	}
	address, query, _ := strings.Cut(strings.TrimPrefix(uri[len(invoiceScheme):], "//"), "?")
	var invoice Invoice
	if invoice.Recipient, err = protocol.ParseChecksummedAddress(strings.TrimSuffix(address, "/")); err != nil {
		return nil, fmt.Errorf("the recipient: %w", err)
	}
	values := url.Values{}
	for pair := range strings.SplitSeq(query, "&") { // url.ParseQuery fails for a malformed parameter, even an unknown one
		name, value, _ := strings.Cut(pair, "=")
		values.Add(unescapeParameter(name), unescapeParameter(value))
	}
	for _, name := range []string{"amount", "reference", "expires", "chain"} {
		if len(values[name]) != 1 {
			return nil, fmt.Errorf("it has the parameter %s %d times, expected once", name, len(values[name]))
		}
	}
	if invoice.Amount, err = strconv.ParseUint(values.Get("amount"), 10, 64); err != nil {
		return nil, fmt.Errorf("the amount is %q, expected a count of the smallest unit in decimal digits", values.Get("amount"))
	}
	seconds, err := strconv.ParseUint(values.Get("expires"), 10, 63)
	if err != nil {
		return nil, fmt.Errorf("the expiry is %q, expected Unix seconds", values.Get("expires"))
	}
	if starts := values["start_ms"]; len(starts) > 0 {
		startMS, err := strconv.ParseUint(starts[0], 10, 63)
		if err != nil || len(starts) > 1 {
			return nil, fmt.Errorf("the start is %q, expected Unix milliseconds once", strings.Join(starts, ","))
		}
		invoice.Start = time.UnixMilli(int64(startMS)).UTC()
	}
	if invoice.ChainID, err = protocol.ParseHash(values.Get("chain")); err != nil {
		return nil, fmt.Errorf("the chain: %w", err)
	}
	invoice.Reference, invoice.Expiry = values.Get("reference"), time.Unix(int64(seconds), 0).UTC()
	return &invoice, nil
}

// unescapeParameter returns text with a malformed escape unchanged. No known parameter accepts its percent sign.
func unescapeParameter(text string) string {
	if unescaped, err := url.PathUnescape(text); err == nil {
		return unescaped
	}
	return text
}

// BuildInvoiceRequest returns the request that pays invoice. Its idempotency key derives from the recipient and the
// reference, so an account pays an invoice once, on any device.
func (c *Client) BuildInvoiceRequest(invoice *Invoice) (PaymentRequest, error) {
	if err := invoice.validate(); err != nil {
		return PaymentRequest{}, err
	}
	if invoice.ChainID != c.chain.ID {
		return PaymentRequest{}, fmt.Errorf("%w: it is for chain %s, and this wallet is on %s", ErrInvalidInvoice, invoice.ChainID, c.chain.ID)
	}
	return PaymentRequest{
		IdempotencyKey: fmt.Sprintf("bucketchain-request/%s/%s", invoice.Recipient, invoice.Reference),
		Recipient:      invoice.Recipient, Amount: invoice.Amount, Memo: invoice.Reference, Deadline: invoice.Expiry.Truncate(time.Second), Start: invoice.Start,
	}, nil
}
