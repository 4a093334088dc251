package admission

import (
	"errors"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/query"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// The refusals of overload are shared, so that they cost no allocation.
var (
	errUnfunded    = api.NewError(api.CodeOverloaded, "%v", mempool.ErrUnfunded)
	errPoolFull    = api.NewError(api.CodeOverloaded, "%v", mempool.ErrFull)
	errSenderLimit = api.NewError(api.CodeSenderLimit, "%v", mempool.ErrSenderLimit)
	errLookupLimit = api.NewError(api.CodeOverloaded, "too many resubmitted transfers need a lookup in stored blocks")
)

// SubmitTransfers implements service.Producer.
func (c *Controller) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	if refusal := c.CheckReady(); refusal != nil {
		return c.refuseTransfers(transfers, refusal)
	}
	c.arrivalCount.Add(int64(len(transfers)))
	origin := mempool.Local
	if len(transfers) <= service.MaxPriorityBatchSize {
		origin = mempool.Priority
	}
	entries, errs := c.admit(transfers, origin)
	ids, admitted, refusedCount := make([]protocol.Hash, len(entries)), make([]protocol.Transfer, 0, len(entries)), 0
	for index, entry := range entries {
		if ids[index] = entry.ID; errs[index] == nil {
			admitted = append(admitted, entry.Transfer)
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

// explainRefusal turns an error of admit into an *api.Error, or into nil for a transfer that is pending or final.
func (c *Controller) explainRefusal(entry *mempool.Entry, cause error) error {
	code := api.CodeInvalidTransfer
	switch {
	case errors.Is(cause, mempool.ErrAlreadyPending):
		return nil
	case errors.Is(cause, mempool.ErrUnfunded):
		return errUnfunded
	case errors.Is(cause, mempool.ErrFull):
		return errPoolFull
	case errors.Is(cause, mempool.ErrSenderLimit):
		return errSenderLimit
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
