package admission

import (
	"errors"
	"strconv"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/query"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxGapRetryDelay applies because a nonce gap can close without a commit.
const maxGapRetryDelay = 200 * time.Millisecond

var errLookupLimit = api.NewError(api.CodeOverloaded, "too many resubmitted transfers need a lookup in stored blocks").WithCause(api.CauseQueue, time.Second)

// SubmitTransfers implements service.Producer.
func (c *Controller) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	if refusal := c.CheckReady(); refusal != nil {
		return c.refuseTransfers(transfers, refusal)
	}
	origin := mempool.Local
	if len(transfers) <= service.MaxPriorityBatchSize {
		origin = mempool.Priority
	}
	entries := mempool.NewEntries(c.Chain.ID, transfers)
	errs := c.admit(entries, origin)
	ids, admitted, refusedCount := make([]protocol.Hash, len(entries)), make([]*mempool.Entry, 0, len(entries)), 0
	refusals := overloadRefusals{retryDelay: time.Duration(c.retryDelay.Load())}
	for index, entry := range entries {
		if ids[index] = entry.ID; errs[index] == nil {
			admitted = append(admitted, entry)
		} else if refusal := refusals.convertError(errs[index]); refusal != nil {
			errs[index] = refusal
			refusedCount++
		} else if errs[index] = c.explainRefusal(entry, errs[index]); errs[index] != nil {
			refusedCount++
		}
	}
	c.queueForwarding(admitted)
	c.admittedTransfers.Add(float64(len(admitted)))
	c.refusedTransfers.Add(float64(refusedCount))
	return ids, errs
}

// refuseTransfers refuses all but the transfers that are pending or recently final, so that a retry stays idempotent.
func (c *Controller) refuseTransfers(transfers []protocol.Transfer, refusal error) ([]protocol.Hash, []error) {
	ids, errs := protocol.ComputeTransferIDs(c.Chain.ID, transfers), make([]error, len(transfers))
	for index, id := range ids {
		if c.Pool.Get(id) == nil && c.Ledger.Store.FindRecentTransaction(id) == nil {
			errs[index] = refusal
			c.refusedTransfers.Inc()
		}
	}
	return ids, errs
}

// overloadRefusals holds the refusals of one batch, whose transfers share them.
type overloadRefusals struct {
	retryDelay time.Duration
	byCause    map[error]*api.Error
}

// convertError returns the refusal for an error of admit, or nil unless the mempool lacks space.
func (r *overloadRefusals) convertError(err error) *api.Error {
	if !errors.Is(err, mempool.ErrFull) && !errors.Is(err, mempool.ErrSenderLimit) {
		return nil
	}
	if refusal := r.byCause[err]; refusal != nil {
		return refusal
	}
	refusal := (&api.Error{Code: api.CodeOverloaded, Message: err.Error()}).WithCause(api.CauseBacklog, r.retryDelay)
	switch gap, isGap := errors.AsType[mempool.NonceGapError](err); {
	case isGap:
		refusal = refusal.WithCause(api.CauseNonceGap, min(r.retryDelay, maxGapRetryDelay))
		refusal.ExpectedNonce = strconv.FormatUint(gap.ExpectedNonce, 10)
	case errors.Is(err, mempool.ErrUnfunded):
		refusal.Cause = api.CauseUnfunded
	case errors.Is(err, mempool.ErrSenderLimit):
		refusal.Code, refusal.Cause = api.CodeSenderLimit, api.CauseSenderShare
	}
	if r.byCause == nil {
		r.byCause = map[error]*api.Error{}
	}
	r.byCause[err] = refusal
	return refusal
}

// explainRefusal turns any other error of admit into an *api.Error, or into nil for a transfer that is pending or final.
func (c *Controller) explainRefusal(entry *mempool.Entry, cause error) error {
	code := api.CodeInvalidTransfer
	switch {
	case errors.Is(cause, mempool.ErrAlreadyPending):
		return nil
	case errors.Is(cause, mempool.ErrLowFee):
		return c.explainLowFee(entry)
	case errors.Is(cause, mempool.ErrUnknownSender):
		code = api.CodeUnknownSender
	case errors.Is(cause, mempool.ErrNonceConflict):
		code = api.CodeNonceConflict
	case errors.Is(cause, mempool.ErrNonceUsed):
		code = api.CodeNonceUsed
	case errors.Is(cause, mempool.ErrExpired):
		code = api.CodeExpired
	}
	if code == api.CodeNonceUsed || code == api.CodeExpired {
		return c.explainStaleTransfer(entry, code, cause)
	}
	return api.NewError(code, "%v", cause)
}

// explainLowFee reads the nonce again, because the refusal holds only for a head at which the nonce is unused.
func (c *Controller) explainLowFee(entry *mempool.Entry) error {
	headNumber := c.Ledger.Store.GetHead().Header.Number
	if nonce := c.Ledger.GetAccounts([]protocol.Address{entry.Sender})[0].Nonce; entry.Transfer.Nonce < nonce {
		return c.explainStaleTransfer(entry, api.CodeNonceUsed, mempool.ErrNonceUsed)
	}
	return query.ExplainLowFee(c.Chain, headNumber, entry.Transfer.Fee, c.Chain.GetSafeMinFee(headNumber+1))
}

// explainStaleTransfer is query.ExplainStaleTransfer within the budget for lookups.
func (c *Controller) explainStaleTransfer(entry *mempool.Entry, code api.ErrorCode, cause error) (refusal error) {
	if c.Ledger.Store.FindRecentTransaction(entry.ID) != nil {
		return nil
	}
	if !c.lookups.tryRun(c.Loop.Elapsed, func() { refusal = query.ExplainStaleTransfer(c.Ledger.Store, &entry.Transfer, entry.ID, code, cause) }) {
		return errLookupLimit
	}
	return refusal
}
