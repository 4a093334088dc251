package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

// minResendDelay bounds the rate at which a producer can ask for the refused part of a request.
const minResendDelay = 100 * time.Millisecond

// submissionRequest is one request to a producer, with the resends of what overload refuses of it.
type submissionRequest struct {
	client   *Client
	producer *Endpoint
	// pending holds the transfers that the next results cover.
	pending    []*outgoingTransfer
	hasRefusal bool

	// ended is closed when the response has ended. resendErr is valid after resends has finished.
	ended     chan struct{}
	resends   sync.WaitGroup
	resendErr error
}

// submitTransfers passes each transfer its receipt or error. It returns nil only if all have a receipt. The answer
// for several transfers is streamed, so that the refusal of some neither ends the wait for the others nor waits for them.
func (c *Client) submitTransfers(ctx context.Context, producer *Endpoint, transfers []*outgoingTransfer, waitsForStall bool) (err error) {
	if len(transfers) == 0 {
		return context.Canceled
	}
	encoded, size := make([][]byte, len(transfers)), 0
	for index, outgoing := range transfers {
		encoded[index] = protocol.Encode(&outgoing.transfer)
		size += base64.StdEncoding.EncodedLen(len(encoded[index]))
	}
	waitTimeout := c.clock.getWaitTimeout()
	query := fmt.Sprintf("%s&max_blocks=%d", formatWaitQuery(max(waitTimeout, stallWaitTimeout)), waitTimeout/c.getBlockInterval()+1)
	if waitsForStall {
		query += "&stall=wait"
	}
	parentCtx := ctx
	ctx, _, cancel := withDownloadTimeout(ctx, max(waitTimeout, stallWaitTimeout)+requestTimeout+api.ComputeUploadTimeout(size))
	defer cancel()
	r := &submissionRequest{client: c, producer: producer, pending: transfers, ended: make(chan struct{})}
	if len(transfers) > 1 {
		err = producer.streamTransactions(ctx, encoded, query, SubmissionHandler{
			OnAdmission: func(refusals []*api.Error) { r.applyRefusals(ctx, refusals) },
			OnResults:   func(list *api.TransactionList) error { return r.applyResults(ctx, list) },
		})
	} else if list, postErr := producer.postTransactions(ctx, encoded, query); postErr == nil {
		err = producer.wrapError(r.applyResults(ctx, list))
	} else {
		err = postErr
	}
	if close(r.ended); err != nil {
		// A resend that ends with its request has no failure of its own, so its transfers keep their refusal.
		if parentCtx.Err() == nil {
			reportFailure(r.pending, err)
		}
		cancel()
	}
	r.resends.Wait()
	if err = cmp.Or(err, r.resendErr); err == nil && (r.hasRefusal || len(r.pending) > 0) {
		return errNotFinal
	}
	return err
}

func (r *submissionRequest) reportRefusal(outgoing *outgoingTransfer, refusal *api.Error) {
	outgoing.onError(r.producer.wrapError(&ResponseError{StatusCode: refusal.Code.GetHTTPStatus(), Body: *refusal}), true)
}

// applyRefusals takes each transfer's refusal or nil.
func (r *submissionRequest) applyRefusals(ctx context.Context, refusals []*api.Error) {
	var admitted, postponed []*outgoingTransfer
	var delay time.Duration
	for index, refusal := range refusals {
		switch outgoing := r.pending[index]; {
		case refusal == nil:
			admitted = append(admitted, outgoing)
		case refusal.Cause != "":
			postponed, delay = append(postponed, outgoing), max(delay, refusal.GetRetryDelay())
			r.reportRefusal(outgoing, refusal)
		default:
			r.hasRefusal = true
			r.reportRefusal(outgoing, refusal)
		}
	}
	if r.pending = admitted; len(admitted) == 0 {
		r.hasRefusal = true
	} else if len(postponed) > 0 {
		r.resends.Go(func() { r.resendTransfers(ctx, postponed, delay) })
	}
}

// resendTransfers sends transfers after delay, and again after each refusal while the request is open, because its admitted
// transfers may wait for their nonces.
func (r *submissionRequest) resendTransfers(ctx context.Context, transfers []*outgoingTransfer, delay time.Duration) {
	for delay > 0 {
		timing.Sleep(ctx, min(max(delay, minResendDelay), maxRetryDelay))
		r.resendErr = r.client.submitTransfers(ctx, r.producer, filterOpenTransfers(transfers), false)
		select {
		case <-r.ended:
			return
		default:
			delay = getRetryAfter(r.resendErr)
		}
	}
}

// applyResults verifies the results of the pending transfers, and passes them on.
func (r *submissionRequest) applyResults(ctx context.Context, list *api.TransactionList) error {
	ids := make([]protocol.Hash, len(r.pending))
	for index, outgoing := range r.pending {
		ids[index] = outgoing.id
	}
	receipts, err := r.client.verifier.ForEndpoint(ctx, r.producer).VerifySubmission(ids, list)
	if err != nil {
		return err
	}
	var pending []*outgoingTransfer
	for index, outgoing := range r.pending {
		if refusal := list.Results[index].Error; receipts[index] != nil {
			outgoing.onReceipt(receipts[index])
		} else if refusal != nil {
			r.hasRefusal = true
			r.reportRefusal(outgoing, refusal)
		} else {
			pending = append(pending, outgoing)
		}
	}
	r.pending = pending
	return nil
}
