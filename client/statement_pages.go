package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	statementPageSize = 100
	// earlierBlocksTimeout bounds the wait for an endpoint with earlier blocks than those of a complete statement.
	earlierBlocksTimeout = 3 * time.Second
)

// statementReader holds the pages that one endpoint has served of the transfers after a checkpoint.
type statementReader struct {
	*PaymentPage
	client   *Client
	endpoint *Endpoint
	start    Checkpoint
	account  *Account
	// end is the state after Receipts, and cursor leads to their first page. parts follow them, newest first.
	end    Checkpoint
	cursor string
	parts  []backlogPart
	// partSize is the least count of receipts in a part, or 0 to hold all.
	partSize int
	// headTimestampMS is the timestamp of the account's block, plus the time for which the first page was arriving.
	headTimestampMS uint64
	// source served the latest page, if that is not the first. hasOtherSource is set once it was not endpoint.
	source         *Endpoint
	hasOtherSource bool
}

// openStatement reads the first page, which has the account.
func (c *Client) openStatement(ctx context.Context, endpoint *Endpoint, start Checkpoint, waitTimeout time.Duration) (*statementReader, error) {
	pageContext, getDownloadTime := withDownloadTimer(ctx)
	list, err := endpoint.ListAccountTransactionsAfter(pageContext, start.Address, start.Number, "", statementPageSize, waitTimeout)
	if err != nil {
		return nil, err
	}
	answer := api.Account{Proof: list.AccountProof}
	if index := slices.IndexFunc(list.Certificates, func(certificate api.Certificate) bool { return certificate.Number == list.LastNumber }); index >= 0 {
		answer.Certificate = list.Certificates[index].Certificate
	}
	account, err := c.verifier.ForEndpoint(ctx, endpoint).VerifyAccount(start.Address, &answer)
	if err == nil && (account.Proof.IsAfterBucket || account.GetCompleteNumber() < start.Number) {
		err = fmt.Errorf("%w: expected the state after a whole block from number %d on", protocol.ErrInvalid, start.Number)
	}
	if err != nil {
		return nil, endpoint.wrapError(fmt.Errorf("account_proof: %w", err))
	}
	page, err := verifyPaymentPage(c.verifier.ForEndpoint(ctx, endpoint), list, start.Address, statementPageSize)
	if err != nil {
		return nil, endpoint.wrapError(err)
	}
	headTimestampMS := account.Certificate.Header.TimestampMS + uint64(getDownloadTime().Milliseconds())
	return &statementReader{PaymentPage: page, client: c, endpoint: endpoint, start: start, account: account, end: account.GetCheckpoint(), headTimestampMS: headTimestampMS}, nil
}

// requestLaterPage returns the page after the reader's from endpoint. It repeats a request that fails for a passing reason,
// such as a rate limit, because a failure would discard the earlier pages.
func (r *statementReader) requestLaterPage(ctx context.Context, endpoint *Endpoint) (*PaymentPage, error) {
	for retries := (backoff{minRetryDelay / 4, maxRetryDelay}); ; {
		list, err := endpoint.ListAccountTransactionsAfter(ctx, r.start.Address, r.start.Number, r.NextCursor, statementPageSize, 0)
		if err == nil {
			next, err := verifyPaymentPage(r.client.verifier.ForEndpoint(ctx, endpoint), list, r.start.Address, statementPageSize)
			if err == nil {
				err = checkPaymentPage(r.start.Address, slices.Concat(r.Receipts[max(len(r.Receipts)-1, 0):], next.Receipts))
			}
			return next, endpoint.wrapError(err)
		}
		if _, isRefused := errors.AsType[*ResponseError](err); !isRefused || !isTransient(err) {
			return nil, err
		}
		if retries.sleep(ctx, err); ctx.Err() != nil {
			return nil, err
		}
	}
}

// readLaterPages appends the other pages, or all if the reader has no account. Each page but the last must be full, and positions must fall,
// so the account's true history bounds the requests and the memory. Any of alternatives may replace an endpoint that is slow.
func (r *statementReader) readLaterPages(ctx context.Context, alternatives []*Endpoint) error {
	type result struct {
		*PaymentPage
		source *Endpoint
	}
	for isFull := len(r.Receipts) == statementPageSize || r.account == nil; r.NextCursor != "" && isFull; {
		cursor, source := r.NextCursor, cmp.Or(r.source, r.endpoint)
		next, err := hedgeRequests(ctx, r.client, preferEndpoint(source, alternatives), r.client.pageTimer.GetDelay(), requestTimeout, func(ctx context.Context, endpoint *Endpoint) (result, error) {
			page, err := r.requestLaterPage(ctx, endpoint)
			return result{page, endpoint}, err
		})
		if err != nil {
			return err
		}
		r.source, r.hasOtherSource = next.source, r.hasOtherSource || next.source.base != r.endpoint.base
		r.Receipts, r.NextCursor, r.FirstNumber = append(r.Receipts, next.Receipts...), next.NextCursor, next.FirstNumber
		r.dropNewerBlocks(cursor, len(next.Receipts))
		isFull = len(next.Receipts) == statementPageSize
	}
	return nil
}

// getFirstServedNumber returns Statement.FirstServedNumber as the latest page states it.
func (r *statementReader) getFirstServedNumber() uint64 {
	if r.FirstNumber > r.start.Number+1 {
		return r.FirstNumber
	}
	return 0
}

// servesEarlierBlocks reports whether the reader has blocks that statement lacks. An endpoint that lags within those blocks
// does not count, since it could stall a watch.
func (r *statementReader) servesEarlierBlocks(statement *Statement) bool {
	end := r.account.GetCheckpoint()
	return r.getFirstServedNumber() < statement.FirstServedNumber && (end.Number+1 >= statement.FirstServedNumber || r.client.clock.agreesWithClock(end.TimestampMS))
}

// replayHistory returns the statement of a reader with all pages.
func (r *statementReader) replayHistory() (*Statement, error) {
	statement, err := replayReceipts(r.start, r.end, r.Receipts)
	if err == nil {
		statement.backlog, statement.HasMore, statement.FirstServedNumber = r.parts, len(r.parts) > 0, r.getFirstServedNumber()
	} else if r.getFirstServedNumber() > 0 {
		err = fmt.Errorf("its history starts at number %d, and %w", r.FirstNumber, err)
	}
	return statement, cmp.Or(r.client.recorder.saveProgress(), r.endpoint.wrapError(err))
}

// readStatement reads the later pages, and returns the oldest part of a history with more than partSize transfers.
func (r *statementReader) readStatement(ctx context.Context, partSize int) (*Statement, error) {
	r.partSize = partSize
	mixed, page := *r, *r.PaymentPage
	mixed.PaymentPage, page.Receipts = &page, slices.Clone(r.Receipts)
	statement, err := mixed.readRemainder(ctx, r.client.endpoints.listEndpoints(api.RoleProducer))
	// Another endpoint may lag, lack old blocks or lie, which must not count against this one.
	if mixed.hasOtherSource && (err != nil || !statement.IsComplete || statement.FirstServedNumber > 0) {
		return r.readRemainder(ctx, nil)
	}
	return statement, err
}

func (r *statementReader) readRemainder(ctx context.Context, alternatives []*Endpoint) (*Statement, error) {
	if err := r.readLaterPages(ctx, alternatives); err != nil {
		return nil, err
	}
	if r.account == nil { // the first page of a backlogPart may begin after its end
		r.Receipts = slices.DeleteFunc(r.Receipts, func(receipt *Receipt) bool { return receipt.Certificate.Header.Number > r.end.Number })
	}
	return r.replayHistory()
}

// readHistories yields the first page of each of endpoints from start to at least minimumNumber, those with a recent end first.
// The endpoints that serve no first page share the last error.
func (c *Client) readHistories(ctx context.Context, endpoints []*Endpoint, start Checkpoint, minimumNumber uint64) iter.Seq2[*statementReader, error] {
	getNumber := func(reader *statementReader) uint64 { return reader.account.GetCompleteNumber() }
	openRecent := func(ctx context.Context, endpoint *Endpoint) (*statementReader, error) {
		reader, err := c.openStatement(ctx, endpoint, start, 0)
		if err == nil && getNumber(reader) < minimumNumber {
			return nil, endpoint.wrapError(ErrOlderBlock)
		} else if err == nil && !c.clock.agreesWithClock(reader.headTimestampMS) {
			err = ErrHalted
		}
		return reader, err
	}
	return func(yield func(*statementReader, error) bool) {
		for endpoints := slices.Clone(endpoints); ; {
			reader, err := retryWhileBehind(ctx, func() (*statementReader, error) {
				return requestVerified(ctx, c, endpoints, c.pageTimer, getNumber, openRecent)
			})
			if reader == nil {
				yield(nil, err)
				return
			}
			if endpoints = slices.DeleteFunc(endpoints, func(endpoint *Endpoint) bool { return endpoint == reader.endpoint }); !yield(reader, nil) || len(endpoints) == 0 {
				return
			}
		}
	}
}

// requestStatement returns the transfers from start to at least minimumNumber, and the endpoint that served them.
// It prefers a recent end, and then the endpoint with the earliest blocks. If no endpoint's statement IsComplete, it returns the longest.
// With a partSize, it returns only the oldest part of a longer history.
func (c *Client) requestStatement(ctx context.Context, start Checkpoint, minimumNumber uint64, partSize int) (best *Statement, source *Endpoint, _ error) {
	var errs []error
	firstPageContext, cancel := context.WithCancel(ctx)
	defer cancel()
	for reader, err := range c.readHistories(firstPageContext, c.endpoints.listEndpoints(api.RoleProducer), start, minimumNumber) {
		if err != nil {
			errs = append(errs, err)
		} else if best != nil && best.IsComplete && !reader.servesEarlierBlocks(best) {
			continue
		} else if statement, err := reader.readStatement(ctx, partSize); err != nil {
			c.endpoints.recordFailure(reader.endpoint)
			errs = append(errs, err)
		} else if best == nil || statement.IsComplete || !best.IsComplete && len(statement.Entries) > len(best.Entries) {
			if best, source = statement, reader.endpoint; best.IsComplete && best.FirstServedNumber == 0 {
				break
			} else if best.IsComplete {
				defer time.AfterFunc(earlierBlocksTimeout, cancel).Stop()
			}
		}
	}
	if err := cmp.Or(context.Cause(c.alarm), ctx.Err()); err != nil || best == nil {
		return nil, nil, cmp.Or(err, errors.Join(errs[:min(len(errs), maxReportedErrors)]...))
	}
	return best, source, nil
}
