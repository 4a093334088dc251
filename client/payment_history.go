package client

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// defaultPageSize is the page size for a limit of 0. Each receipt may need its own certificate.
const defaultPageSize = 20

// PaymentPage is a page of an account's final transactions, sent and received, newest first.
type PaymentPage struct {
	// Receipts may hold failed and skipped results. Money moved only for an executed one.
	Receipts []*Receipt
	// NextCursor is empty after the last page.
	NextCursor string
	// FirstNumber is the oldest block that the endpoint claims to cover, or 0 if it states none.
	FirstNumber uint64
	// HasPredecessor reports that the chain is a successor, whose history lacks the transactions before its genesis.
	HasPredecessor bool
	// IsStale reports that the endpoint's latest block is old, as in a halt, so the first page may lack later transactions.
	IsStale bool
}

// IsTruncated reports whether this is the last page although older transactions may exist.
func (p *PaymentPage) IsTruncated() bool {
	return p.NextCursor == "" && (p.FirstNumber > 1 || p.HasPredecessor)
}

// ListPayments returns up to limit verified transactions from or to address. cursor is empty for the first page.
// Each element is proved, but no proof shows that an endpoint left none out: GetStatement has such a proof.
// The page IsTruncated only if no producer that answers has an older history, or on a successor chain.
func (c *Client) ListPayments(ctx context.Context, address protocol.Address, cursor string, limit int) (*PaymentPage, error) {
	limit = cmp.Or(limit, defaultPageSize)
	getCoverage := func(page *PaymentPage) uint64 {
		if page.IsStale {
			return math.MaxInt64 - min(page.FirstNumber, math.MaxInt64)
		}
		return math.MaxUint64 - page.FirstNumber
	}
	page, err := requestVerified(ctx, c, c.endpoints.listEndpoints(api.RoleProducer), c.pageTimer, getCoverage, func(ctx context.Context, endpoint *Endpoint) (*PaymentPage, error) {
		list, err := endpoint.ListAccountTransactionsAllowingStale(ctx, address, cursor, limit)
		if err != nil {
			return nil, err
		}
		page, err := verifyPaymentPage(c.verifier.ForEndpoint(ctx, endpoint), list, address, limit)
		switch {
		case err != nil:
		case page.IsStale:
			err = ErrHalted
		case page.IsTruncated():
			err = fmt.Errorf("its history starts at number %d", page.FirstNumber)
		}
		return page, endpoint.wrapError(err)
	})
	if page != nil && ctx.Err() == nil {
		page.HasPredecessor = c.hasPredecessor()
		return page, nil
	}
	return nil, cmp.Or(err, ctx.Err())
}

func (c *Client) readPaymentPage(ctx context.Context, endpoint *Endpoint, address protocol.Address, cursor string, limit int, allowsStale bool) (*PaymentPage, error) {
	listTransactions := endpoint.ListAccountTransactions
	if allowsStale {
		listTransactions = endpoint.ListAccountTransactionsAllowingStale
	}
	list, err := listTransactions(ctx, address, cursor, limit)
	if err != nil {
		return nil, err
	}
	page, err := verifyPaymentPage(c.verifier.ForEndpoint(ctx, endpoint), list, address, limit)
	return page, endpoint.wrapError(err)
}

func verifyPaymentPage(verifier *Verifier, list *api.TransactionList, address protocol.Address, limit int) (*PaymentPage, error) {
	if len(list.Results) > limit {
		return nil, fmt.Errorf("%w: %d transactions, limit is %d", ErrBadResponse, len(list.Results), limit)
	}
	receipts, err := verifier.VerifyResults(list)
	if err == nil {
		err = checkPaymentPage(address, receipts)
	}
	if err != nil {
		return nil, err
	}
	return &PaymentPage{Receipts: receipts, NextCursor: list.NextCursor, FirstNumber: list.FirstNumber, IsStale: list.IsStale}, nil
}

// checkPaymentPage checks that each receipt involves address, and that positions strictly fall, so that none repeats.
func checkPaymentPage(address protocol.Address, receipts []*Receipt) error {
	for index, receipt := range receipts {
		switch {
		case receipt == nil:
			return fmt.Errorf("%w: transaction %d of the page has no proof", ErrBadResponse, index)
		case !receipt.Proof.Transfer.InvolvesAccount(address):
			return fmt.Errorf("%w: transaction %s does not involve account %s", protocol.ErrInvalid, receipt.ID, address)
		case index > 0 && !receipt.IsBefore(receipts[index-1]):
			return fmt.Errorf("%w: transaction %s is repeated or out of order", protocol.ErrInvalid, receipt.ID)
		}
	}
	return nil
}

// IsBefore reports whether the receipt's transaction precedes other's in the chain.
// A reader of several pages uses it to reject a transaction that an endpoint repeats on a later page.
func (r *Receipt) IsBefore(other *Receipt) bool {
	return cmp.Or(
		cmp.Compare(r.Certificate.Header.Number, other.Certificate.Header.Number),
		cmp.Compare(r.Proof.Bucket, other.Proof.Bucket),
		cmp.Compare(r.Proof.Index, other.Proof.Index)) < 0
}
