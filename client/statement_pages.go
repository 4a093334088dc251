package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const statementPageSize = 100

// gapPolicy selects the statements whose start may be derived from their entries.
type gapPolicy int

const (
	refuseGap gapPolicy = iota
	// allowGapBeforeRange needs an endpoint that covers every block after the start.
	allowGapBeforeRange
	allowAnyGap
)

// statementReader holds the pages that one endpoint has served of the transfers after a checkpoint.
type statementReader struct {
	*PaymentPage
	endpoint *Endpoint
	start    Checkpoint
	account  *Account
}

// openStatement reads the first page, which has the account.
func (c *Client) openStatement(ctx context.Context, endpoint *Endpoint, start Checkpoint, waitTimeout time.Duration) (*statementReader, error) {
	list, err := endpoint.ListAccountTransactionsAfter(ctx, start.Address, start.Number, "", statementPageSize, waitTimeout)
	if err != nil {
		return nil, err
	}
	answer := api.Account{Proof: list.AccountProof}
	if index := slices.IndexFunc(list.Certificates, func(certificate api.Certificate) bool { return certificate.Number == list.LastNumber }); index >= 0 {
		answer.Certificate = list.Certificates[index].Certificate
	}
	account, err := c.verifier.VerifyAccount(start.Address, &answer)
	if err == nil && (account.Proof.IsAfterBucket || account.GetCompleteNumber() < start.Number) {
		err = fmt.Errorf("%w: expected the state after a whole block from number %d on", protocol.ErrInvalid, start.Number)
	}
	if err != nil {
		return nil, endpoint.wrapError(fmt.Errorf("account_proof: %w", err))
	}
	page, err := c.verifyPaymentPage(list, start.Address, statementPageSize)
	if err != nil {
		return nil, endpoint.wrapError(err)
	}
	return &statementReader{page, endpoint, start, account}, nil
}

// requestLaterPage repeats a request that fails for a passing reason, such as a rate limit, for up to requestTimeout.
// A failure would discard the earlier pages, whose cursor only this endpoint can continue.
func requestLaterPage(ctx context.Context, reader *statementReader, cursor string) (*api.TransactionList, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for retries := (backoff{minRetryDelay / 4, maxRetryDelay}); ; {
		list, err := reader.endpoint.ListAccountTransactionsAfter(ctx, reader.start.Address, reader.start.Number, cursor, statementPageSize, 0)
		if _, isRefused := errors.AsType[*ResponseError](err); !isRefused || !isTransient(err) {
			return list, err
		}
		if retries.sleep(ctx, err); ctx.Err() != nil {
			return nil, err
		}
	}
}

// finishStatement reads the other pages and replays them. Each page but the last must be full, and positions must fall,
// so the account's true history bounds the requests and the memory.
func (c *Client) finishStatement(ctx context.Context, reader *statementReader, gaps gapPolicy) (*Statement, error) {
	endpoint, start, receipts := reader.endpoint, reader.start, reader.Receipts
	for page := reader.PaymentPage; page.NextCursor != "" && len(page.Receipts) == statementPageSize; receipts = append(receipts, page.Receipts...) {
		list, err := requestLaterPage(ctx, reader, page.NextCursor)
		if err != nil {
			return nil, err
		}
		if page, err = c.verifyPaymentPage(list, start.Address, statementPageSize); err == nil {
			err = checkPaymentPage(start.Address, slices.Concat(receipts[len(receipts)-1:], page.Receipts))
		}
		if err != nil {
			return nil, endpoint.wrapError(err)
		}
	}
	statement, err := replayReceipts(start, reader.account.GetCheckpoint(), receipts)
	if err != nil && gaps != allowAnyGap && reader.FirstNumber > start.Number+1 {
		err = fmt.Errorf("its history starts at number %d, and %w", reader.FirstNumber, err)
	} else if gaps != refuseGap && errors.Is(err, ErrUnexplainedBalance) {
		statement, err = replayAfterGap(start, reader.account.GetCheckpoint(), receipts)
	}
	return statement, cmp.Or(c.saveProgress(), endpoint.wrapError(err))
}

// requestStatement returns the transfers from start to at least minimumNumber, and the endpoint that served them.
// It prefers a recent end. If no endpoint's statement IsComplete, it returns the longest.
func (c *Client) requestStatement(ctx context.Context, start Checkpoint, minimumNumber uint64, gaps gapPolicy) (best *Statement, source *Endpoint, _ error) {
	var errs []error
	getNumber := func(reader *statementReader) uint64 { return reader.account.GetCompleteNumber() }
	for endpoints := c.endpoints.listEndpoints(api.RoleProducer); best == nil || !best.IsComplete; {
		reader, err := retryWhileBehind(ctx, func() (*statementReader, error) {
			return requestVerified(ctx, c, endpoints, c.pageTimer, getNumber, func(ctx context.Context, endpoint *Endpoint) (*statementReader, error) {
				reader, err := c.openStatement(ctx, endpoint, start, 0)
				if err == nil && getNumber(reader) < minimumNumber {
					return nil, endpoint.wrapError(ErrOlderBlock)
				} else if err == nil && !c.agreesWithClock(reader.account.Certificate.Header.TimestampMS) {
					err = ErrHalted
				}
				return reader, err
			})
		})
		if reader == nil {
			errs = append(errs, err)
			break
		}
		if statement, err := c.finishStatement(ctx, reader, gaps); err != nil {
			c.endpoints.recordFailure(reader.endpoint)
			errs = append(errs, err)
		} else if best == nil || statement.IsComplete || len(statement.Entries) > len(best.Entries) {
			best, source = statement, reader.endpoint
		}
		if endpoints = slices.DeleteFunc(endpoints, func(endpoint *Endpoint) bool { return endpoint == reader.endpoint }); len(endpoints) == 0 {
			break
		}
	}
	if err := cmp.Or(context.Cause(c.alarm), ctx.Err()); err != nil || best == nil {
		return nil, nil, cmp.Or(err, errors.Join(errs[:min(len(errs), maxReportedErrors)]...))
	}
	return best, source, nil
}
