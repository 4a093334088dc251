package chaos

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/protocol"
)

// The constants of the clients of version 0.1.
const (
	releasedHedgeDelay    = 300 * time.Millisecond
	releasedMaxRetryDelay = 8 * time.Second
	releasedHostCount     = 3
)

// releasedPhone follows the policy of the clients of version 0.1: it asks hosts for a list one block interval plus 500 ms
// after sending, or after a refusal, whether or not the chain advances. It omits their status polls and their first,
// non-waiting submission, so that the generator's limited requests go to the list fallback.
type releasedPhone struct {
	*bench.Phone
	run         *Run
	id          protocol.Hash
	encoded     []byte
	waitTimeout time.Duration
	// finish takes the first executed or failed receipt, and ends the phone's context.
	finish func(*client.Receipt)
}

// deliverFromPhone is the load's bench.Options.DeliverTransfer.
func (l *backgroundLoad) deliverFromPhone(ctx context.Context, phone *bench.Phone) (final *client.Receipt, _ error) {
	r := l.run
	if !l.usesReleasedPhones.Load() {
		return bench.DeliverAsWallet(ctx, phone)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var once sync.Once
	p := &releasedPhone{
		Phone: phone, run: r, id: phone.Transfer.ComputeID(r.Chain.ID), encoded: protocol.Encode(&phone.Transfer),
		waitTimeout: r.Chain.GetGenesisEpoch().BlockInterval()*3/2 + releasedHedgeDelay,
		finish:      func(receipt *client.Receipt) { once.Do(func() { final = receipt; cancel() }) },
	}
	fallback, startFallback := context.WithTimeout(ctx, r.Chain.GetGenesisEpoch().BlockInterval()+500*time.Millisecond)
	defer startFallback()
	var workers sync.WaitGroup
	workers.Go(func() { p.submitToProducers(ctx, startFallback) })
	<-fallback.Done()
	if ctx.Err() == nil {
		hosts := p.shuffleEndpoints(r.ListHonestHosts())
		for worker := range min(releasedHostCount, len(hosts)) {
			workers.Go(func() { p.submitToHosts(ctx, hosts, worker) })
		}
	}
	workers.Wait()
	if final == nil {
		return nil, ctx.Err()
	}
	return final, nil
}

func (p *releasedPhone) shuffleEndpoints(peers []wire.Peer) (endpoints []*client.Endpoint) {
	for _, index := range rand.Perm(len(peers)) {
		endpoints = append(endpoints, client.NewEndpoint(p.run.GetEndpoint(peers[index]).URL, p.HTTPClient))
	}
	return endpoints
}

func (p *releasedPhone) applyReceipt(receipt *client.Receipt) {
	if receipt.Proof.Result == protocol.ResultSkipped {
		p.OnSkipped(receipt)
	} else {
		p.finish(receipt)
	}
}

// submitToProducers calls onRefused, and backs off, when every producer in a row has failed.
func (p *releasedPhone) submitToProducers(ctx context.Context, onRefused func()) {
	producers, failureCount := p.shuffleEndpoints(p.run.ListProducers()), 0
	for index, backoff := 0, releasedHedgeDelay; ctx.Err() == nil; index++ {
		startTime := time.Now()
		switch err := p.submitTransfer(ctx, producers[index%len(producers)]); {
		case err == nil:
			timing.Sleep(ctx, min(backoff, p.waitTimeout)-time.Since(startTime))
		case failureCount+1 < len(producers):
			p.OnError(err)
			failureCount++
			continue
		default:
			p.OnError(err)
			onRefused()
			timing.Sleep(ctx, max(backoff, time.Second)) // Retry-After is 1 s.
		}
		failureCount, backoff = 0, min(2*backoff, releasedMaxRetryDelay)
	}
}

func (p *releasedPhone) submitTransfer(ctx context.Context, producer *client.Endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, p.waitTimeout+releasedHedgeDelay)
	defer cancel()
	list, err := producer.SubmitTransactions(ctx, [][]byte{p.encoded}, p.waitTimeout)
	if err != nil {
		return err
	}
	receipts, err := p.Verifier.VerifySubmission([]protocol.Hash{p.id}, list)
	if err == nil && receipts[0] != nil {
		p.applyReceipt(receipts[0])
	}
	return err
}

// submitToHosts cycles through the hosts whose index is worker modulo releasedHostCount.
func (p *releasedPhone) submitToHosts(ctx context.Context, hosts []*client.Endpoint, worker int) {
	for index, backoff := worker, releasedHedgeDelay/4; ctx.Err() == nil; backoff = min(2*backoff, releasedMaxRetryDelay) {
		startTime := time.Now()
		if list, err := p.requestList(ctx, hosts[index]); err != nil {
			p.OnError(err)
		} else {
			p.pollReceipt(ctx, hosts[index], list.Deadline())
		}
		timing.Sleep(ctx, backoff-time.Since(startTime))
		if index += releasedHostCount; index >= len(hosts) {
			index = worker
		}
	}
}

func (p *releasedPhone) requestList(ctx context.Context, host *client.Endpoint) (*protocol.InclusionList, error) {
	waitTimeout := time.Second + p.run.Chain.GetGenesisEpoch().BlockInterval()
	ctx, cancel := context.WithTimeout(ctx, waitTimeout+2*releasedHedgeDelay)
	defer cancel()
	answer, err := host.SubmitForInclusion(ctx, &api.InclusionRequest{Transaction: p.encoded}, waitTimeout)
	if err != nil {
		return nil, err
	}
	var list protocol.InclusionList
	if err := protocol.Decode(answer.List, &list); err != nil {
		return nil, err
	}
	if err := p.run.Chain.VerifyInclusionList(&list); err != nil {
		return nil, err
	}
	p.OnList(&list)
	return &list, nil
}

// pollReceipt returns after one more request once a number above deadline is final.
func (p *releasedPhone) pollReceipt(ctx context.Context, host *client.Endpoint, deadline uint64) {
	for isLastTry := false; !isLastTry && ctx.Err() == nil; {
		isLastTry = p.Verifier.GetLatestCertificate().Header.Number > deadline
		startTime := time.Now()
		if answer, err := host.GetTransaction(ctx, p.id, p.waitTimeout); err == nil && answer.Receipt != nil {
			if receipt, err := p.Verifier.VerifyReceipt(answer.Receipt); err != nil {
				p.OnError(err)
			} else if receipt.ID == p.id {
				p.applyReceipt(receipt)
			}
		}
		timing.Sleep(ctx, releasedHedgeDelay-time.Since(startTime))
	}
}
