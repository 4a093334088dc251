package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// inclusionHostCount is the count of hosts that list one transfer at a time. Any of them may be faulty,
	// and under censorship only a host that was asked serves the receipt.
	inclusionHostCount = 3
	// The blocks in flight at a submission may lack the transfer. One whose timestamp is submissionAllowance later may not.
	submissionAllowance = 150 * time.Millisecond
	// finalityAllowance is the time that a healthy chain may need beyond its block intervals.
	finalityAllowance = 500 * time.Millisecond
	// maxRecoveryDelay bounds how long producers can postpone a list by delaying blocks.
	maxRecoveryDelay = 20 * time.Second
)

// watchChain polls the latest block once the inclusion delay has passed, and lists the transfers when verified blocks
// have passed them by. If the chain has fallen behind its interval, it first waits as long again, because the chain then has a backlog
// and lists would prolong the stall.
func (d *delivery) watchChain(ctx context.Context) {
	c, startTime, unlisted := d.client, time.Now(), slices.Clone(d.transfers)
	// The chain may have advanced since the client last saw it, by up to one block per interval.
	knownNumber := c.getLatestNumber()
	startNumber := knownNumber + c.countBlocks(knownNumber, c.verifier.getTimeSinceAdvance())
	var listTime time.Time
	// waitContext ends the first wait or poll that overlaps the denial.
	waitContext, endWait := context.WithCancel(ctx)
	defer endWait()
	d.tasks.Go(func() {
		select {
		case <-d.denied:
			endWait()
		case <-ctx.Done():
		}
	})
	timing.Sleep(waitContext, d.inclusionDelay)
	polls := backoff{minRetryDelay, min(maxRetryDelay, c.clock.getHaltTimeout()/2)}
	waitForPoll := func() {
		if remaining := time.Until(listTime); remaining > 0 && remaining < polls.step {
			timing.Sleep(waitContext, remaining)
		} else {
			polls.sleep(waitContext, nil)
		}
	}
	for pollIndex, polledNumber, isHostTurn := 0, uint64(0), false; ctx.Err() == nil; pollIndex++ {
		isNewlyDenied := waitContext != ctx && isClosed(d.denied)
		if isNewlyDenied {
			waitContext, listTime = ctx, time.Now()
		}
		// Polls alternate between producers and hosts. A producer that holds the request answers it when it has news,
		// so it is not polled during a stall or the wait after one. An overloaded one is polled only if a host was not enough.
		isHolding, isOverloaded := d.requests.getProducerState()
		isHostTurn = pollIndex == 0 && isOverloaded || pollIndex > 0 && !isHostTurn
		isStalled := polledNumber <= startNumber && listTime.IsZero() || time.Until(listTime) > 0
		if pollIndex > 0 && !isNewlyDenied && !isHostTurn && (isHolding && isStalled || isOverloaded && !listTime.IsZero() && len(unlisted) == 0) {
			waitForPoll()
			continue
		}
		d.checkDeadline(ctx, polledNumber) // A timely receipt has had one backoff step to arrive.
		if !isNewlyDenied && c.certificates.pollLatestCertificate(waitContext, isHostTurn) == nil {
			startNumber = min(startNumber, c.getLatestNumber())
		}
		latest, maxNonce := c.getLatestNumber(), d.onPoll()
		polledNumber = c.getLatestNumber()
		isBuiltLater := int64(c.GetLatestCertificate().Header.TimestampMS) > startTime.Add(submissionAllowance).UnixMilli()
		if listTime.IsZero() && (latest > startNumber+c.chain.GetDepth() || latest > knownNumber && isBuiltLater) {
			lateness := time.Since(startTime) - time.Duration(latest-startNumber+1)*c.getBlockInterval() - finalityAllowance
			listTime = time.Now().Add(min(lateness, maxRecoveryDelay))
			timing.Sleep(ctx, min(lateness, minRetryDelay))
		}
		if !listTime.IsZero() && time.Since(listTime) >= 0 {
			d.requests.update(func() { d.requests.isPassedBy = true })
			unlisted = slices.DeleteFunc(unlisted, func(outgoing *outgoingTransfer) bool {
				isDue := outgoing.transfer.Nonce <= maxNonce
				if isDue {
					d.submitToCheckers(outgoing)
				}
				return isDue
			})
		}
		waitForPoll()
	}
}

// submitToCheckers starts workers that each have their own share of the hosts.
func (d *delivery) submitToCheckers(outgoing *outgoingTransfer) {
	hosts := d.client.endpoints.sampleEndpoints(api.RoleChecker)
	workerCount := min(inclusionHostCount, len(hosts))
	for worker := range workerCount {
		d.tasks.Go(func() {
			retries := backoff{minRetryDelay / 4, maxRetryDelay}
			for index := worker; outgoing.scope.Err() == nil; {
				err := d.listTransfer(outgoing, hosts[index])
				if err != nil && outgoing.scope.Err() == nil {
					d.client.endpoints.recordFailure(hosts[index])
					outgoing.onError(err, false)
				}
				// not_ready only means that the host is still working on the list.
				if GetErrorCode(err) != api.CodeOverloaded {
					err = nil
				}
				retries.sleep(outgoing.scope, err)
				if index += workerCount; index >= len(hosts) {
					index = worker
				}
			}
		})
	}
}

// listTransfer gets a list from host, and then waits for its receipt. It returns without an error after a
// skipped result, so that the transfer is listed again.
func (d *delivery) listTransfer(outgoing *outgoingTransfer, host *Endpoint) error {
	c := d.client
	list, err := c.requestList(outgoing.scope, host, &outgoing.transfer, d.getFunds(), c.clock.getListTimeout())
	if err != nil {
		return err
	}
	outgoing.onList(list)
	outgoing.uncheckedList.CompareAndSwap(nil, list)
	deadline := list.Deadline()
	// The host needs time to fetch the bucket after the deadline's block is final.
	for isLastTry := false; !isLastTry && outgoing.scope.Err() == nil; {
		isLastTry = c.getLatestNumber() > deadline
		pollTime, waitTimeout := time.Now(), c.clock.getWaitTimeout()
		ctx, cancel := context.WithTimeout(outgoing.scope, waitTimeout+requestTimeout/4)
		receipt, err := c.readReceipt(ctx, host, outgoing.id, waitTimeout)
		cancel()
		if err == nil {
			if outgoing.onReceipt(receipt); receipt.Certificate.Header.Number >= list.Proposal.GetFirstNumber() {
				return nil
			}
		}
		timing.Sleep(outgoing.scope, minRetryDelay-time.Since(pollTime))
	}
	return host.wrapError(fmt.Errorf("%w by number %d", errNotFinal, deadline))
}

// requestList returns a verified inclusion list that holds transfer. funds may be nil.
func (c *Client) requestList(ctx context.Context, host *Endpoint, transfer *protocol.Transfer, funds *Account, waitTimeout time.Duration) (*protocol.InclusionList, error) {
	request := &api.InclusionRequest{Transaction: protocol.Encode(transfer)}
	if funds != nil {
		request.FundsCertificate, request.FundsProof = protocol.Encode(funds.Certificate), protocol.Encode(&funds.Proof)
	}
	waitTimeout = min(waitTimeout, maxServerWait)
	ctx, cancel := context.WithTimeout(ctx, waitTimeout+2*max(c.answerTimer.GetDelay(), initialHedgeDelay))
	defer cancel()
	answer, err := host.SubmitForInclusion(ctx, request, waitTimeout)
	if err != nil {
		return nil, err
	}
	var list protocol.InclusionList
	if err := protocol.Decode(answer.List, &list); err != nil {
		return nil, host.wrapError(err)
	}
	if id := transfer.ComputeID(c.chain.ID); !slices.Contains(protocol.ComputeTransferIDs(c.chain.ID, list.Proposal.Transfers), id) {
		return nil, host.wrapError(fmt.Errorf("%w: the list does not hold transfer %s", protocol.ErrInvalid, id))
	}
	return &list, host.wrapError(c.verifier.epochs.verifyWithEpochs(ctx, host, func() error { return c.chain.VerifyInclusionList(&list) }))
}
