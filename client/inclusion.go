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
	// inclusionHostCount is the count of hosts that pursue one transfer at a time. Any of them may be faulty,
	// and under censorship only a host that was asked serves the receipt.
	inclusionHostCount = 3
	// listWaitTimeout is how long one host may take for a list before the next is asked. The first keeps trying.
	listWaitTimeout = time.Second
)

// submitToCheckers starts once producers have refused the transfer or its account read, or left it pending for the inclusion delay.
func (t *tracker) submitToCheckers() {
	select {
	case <-t.refused:
	case <-time.After(time.Until(t.startTime.Add(t.options.InclusionDelay))):
	case <-t.scope.Done():
		return
	}
	// Each worker has its own share of the hosts.
	hosts := t.client.endpoints.listEndpoints(api.RoleChecker)
	workerCount := min(inclusionHostCount, len(hosts))
	for worker := range workerCount {
		t.tasks.Go(func() {
			backoff := t.client.config.HedgeDelay / 4
			for index := worker; t.scope.Err() == nil; backoff = min(2*backoff, maxRetryDelay) {
				roundTime := time.Now()
				if err := t.pursueInclusion(hosts[index].Endpoint); err != nil && t.scope.Err() == nil {
					hosts[index].recordFailure()
				}
				timing.Sleep(t.scope, backoff-time.Since(roundTime))
				if index += workerCount; index >= len(hosts) {
					index = worker
				}
			}
		})
	}
}

// pursueInclusion gets a list from host, and then waits for its receipt. It returns without an error after a
// skipped result, so that the transfer is listed again.
func (t *tracker) pursueInclusion(host *Endpoint) error {
	c := t.client
	list, err := t.requestList(t.scope, host, t.id, &t.transfer, listWaitTimeout+c.chain.BlockInterval())
	if err != nil {
		return err
	}
	deadline := list.Proposal.Deadline()
	t.updatePayment(func(payment *Payment) {
		if payment.List == nil || deadline > payment.List.Proposal.Deadline() {
			payment.List = list
			payment.State = t.selectOpenState(payment, payment.State == StateHalted)
		}
	})
	// The host needs time to fetch the bucket after the deadline's block is final.
	for isLastTry := false; !isLastTry && t.scope.Err() == nil; {
		isLastTry = c.getLatestNumber() > deadline
		pollTime := time.Now()
		ctx, cancel := context.WithTimeout(t.scope, t.getWaitTimeout()+requestTimeout/4)
		receipt, err := c.readReceipt(ctx, host, t.id, t.getWaitTimeout())
		cancel()
		if err == nil {
			t.applyReceipt(receipt)
			if receipt.Certificate.Header.Number >= deadline {
				return nil
			}
		}
		timing.Sleep(t.scope, c.config.HedgeDelay-time.Since(pollTime))
	}
	return fmt.Errorf("%s: %w by number %d", host.URL, errNotFinal, deadline)
}

// requestList returns a verified inclusion list that holds the transfer with the given ID.
func (s *Sender) requestList(ctx context.Context, host *Endpoint, id protocol.Hash, transfer *protocol.Transfer, waitTimeout time.Duration) (*protocol.InclusionList, error) {
	chain, request := s.client.chain, &api.InclusionRequest{Transaction: protocol.Encode(transfer)}
	s.mutex.Lock()
	if funds := encodeAccount(s.account); funds != nil {
		request.FundsCertificate, request.FundsProof = funds.Certificate, funds.Proof
	}
	s.mutex.Unlock()
	waitTimeout = min(waitTimeout, maxServerWait)
	ctx, cancel := context.WithTimeout(ctx, waitTimeout+2*s.client.config.HedgeDelay)
	defer cancel()
	answer, err := host.SubmitForInclusion(ctx, request, waitTimeout)
	if err != nil {
		return nil, err
	}
	var list protocol.InclusionList
	if err := protocol.Decode(answer.List, &list); err != nil {
		return nil, err
	}
	if !slices.Contains(protocol.ComputeTransferIDs(chain.ID, list.Proposal.Transfers), id) {
		return nil, fmt.Errorf("%s: %w: the list does not hold transfer %s", host.URL, protocol.ErrInvalid, id)
	}
	return &list, chain.VerifyInclusionList(&list)
}
