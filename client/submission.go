package client

import (
	"context"
	"errors"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

const (
	// maxServerWait is the longest wait that a server accepts.
	maxServerWait = 30 * time.Second
	// stallWaitTimeout is how long a node holds a submission while no block becomes final. It is below common proxy timeouts.
	stallWaitTimeout = 14 * time.Second
)

var errUnacknowledged = errors.New("the producer has not acknowledged the request")

// submitToProducers resends the same signed bytes to one producer after another. A producer that does not work is
// replaced at once. Two that work and give no receipt indicate a slow chain, so each further request waits for a backoff step.
// After two refusals with not_ready, a request waits at its producer for the end of the stall.
func (d *delivery) submitToProducers(ctx context.Context) {
	retries, answerCount, notReadyCount := backoff{minRetryDelay, maxRetryDelay}, 0, 0
	for attemptCount, openCount := 0, len(d.transfers); ctx.Err() == nil; {
		producers := d.client.endpoints.listEndpoints(api.RoleProducer)
		if len(producers) == 0 {
			reportFailure(d.transfers, ErrNoEndpoint)
			return
		}
		firstAttemptCount, needsBackoff := attemptCount, false
		var err error
		for _, producer := range producers {
			if !d.requests.isAllowed(producer) {
				continue
			}
			attemptCount++
			err = d.attemptSubmission(ctx, producer, attemptCount, answerCount, notReadyCount >= min(maxHeldCount, len(producers)))
			if GetErrorCode(err) == api.CodeNotReady {
				notReadyCount++
			}
			if count := len(d.listOpenTransfers()); count == 0 {
				return
			} else if count < openCount { // Receipts show that the retries work.
				openCount, retries.step = count, minRetryDelay
			}
			d.client.endpoints.recordFailure(producer)
			hasAnswered := errors.Is(err, errNotFinal) || !slices.Contains([]api.ErrorCode{"", api.CodeWrongRole, api.CodeInternal}, GetErrorCode(err))
			if hasAnswered {
				answerCount++
			}
			if needsBackoff = !hasAnswered || answerCount == 1; !needsBackoff {
				retries.sleep(ctx, err)
			}
		}
		if attemptCount == firstAttemptCount {
			d.requests.waitForChange(ctx)
		} else if needsBackoff {
			retries.sleep(ctx, err)
		}
	}
}

// attemptSubmission returns when the request ends or is overdue. An overdue request continues. The server's
// "100 Continue" reveals a paused producer after one round trip, long before a receipt is due.
func (d *delivery) attemptSubmission(ctx context.Context, producer *Endpoint, attemptCount, answerCount int, waitsForStall bool) error {
	c, startTime, open := d.client, time.Now(), &d.requests
	request := open.addRequest(producer, startTime.Add(c.clock.getWaitTimeout()))
	connected, acknowledged, result := make(chan struct{}, 1), make(chan struct{}, 1), make(chan error, 1)
	trace := &httptrace.ClientTrace{
		ConnectDone: func(_, _ string, _ error) { sendSignal(connected) },
		GotConn:     func(httptrace.GotConnInfo) { sendSignal(connected) },
		GotFirstResponseByte: func() {
			open.update(func() { request.isHeld = !request.hasEnded })
			sendSignal(acknowledged)
		},
		Got100Continue: sync.OnceFunc(func() { c.answerTimer.Observe(time.Since(startTime)) }), // Resends share the trace.
	}
	d.tasks.Go(func() {
		err := c.submitTransfers(httptrace.WithClientTrace(ctx, trace), producer, d.listOpenTransfers(), waitsForStall)
		// A transfer that another producer has accepted is final sooner than a new one.
		if err == nil && answerCount == 0 && time.Now().Before(request.dueTime) {
			c.receiptTimer.Observe(time.Since(startTime))
		}
		open.endRequest(request, err)
		result <- err
	})
	answerDelay, overdueError := c.answerTimer.GetDelay()*time.Duration(min(attemptCount, 8)), errUnacknowledged
	for overdue, progress := time.NewTimer(answerDelay), connected; ; {
		select {
		case <-progress:
			overdue.Reset(answerDelay)
		case <-acknowledged:
			progress, overdueError = nil, errNotFinal
			overdue.Reset(min(c.receiptTimer.GetDelay()*time.Duration(answerCount+1), c.clock.getWaitTimeout()) - time.Since(startTime))
		case <-overdue.C:
			return overdueError
		case err := <-result:
			return err
		}
	}
}

// sendSignal fills a channel of capacity 1 without blocking.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func reportFailure(transfers []*outgoingTransfer, err error) {
	for _, outgoing := range transfers {
		if outgoing.scope.Err() == nil {
			outgoing.onError(err, true)
		}
	}
}
