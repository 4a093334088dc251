package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// DeliveryOptions hold the callbacks of Deliver, each of which may be nil. Their calls are serialized, and must not block.
type DeliveryOptions struct {
	// OnList receives each verified inclusion list that holds the transfer.
	OnList func(*protocol.InclusionList)
	// OnSkipped receives each verified skipped result, after which the transfer may still execute.
	OnSkipped func(*Receipt)
	// OnError receives the error of each submission to a producer or a host that fails.
	OnError func(error)
}

// outgoingTransfer is a signed transfer with the receivers of what its delivery learns. They are called concurrently.
type outgoingTransfer struct {
	id       protocol.Hash
	transfer protocol.Transfer
	// scope ends when the transfer needs no further delivery.
	scope     context.Context
	onReceipt func(*Receipt)
	onList    func(*protocol.InclusionList)
	onError   func(err error, isFromProducer bool)
	// uncheckedList is the first list whose deadline has not been checked, or nil.
	uncheckedList atomic.Pointer[protocol.InclusionList]
}

// delivery sends transfers to producers, in one request, and through checkers if blocks pass them by.
// docs/clients.md states the policy.
type delivery struct {
	client    *Client
	transfers []*outgoingTransfer
	// inclusionDelay is the least time before a list is requested.
	inclusionDelay time.Duration
	// denied is nil or that of an accountRead. Closing it waives inclusionDelay and the need for passing blocks.
	denied <-chan struct{}
	// getFunds returns the sender's newest verified state, or nil.
	getFunds func() *Account
	// onPoll is called after each request for the latest block. It returns the highest nonce that is worth listing.
	onPoll func() (maxNonce uint64)
	// onAlarm receives an error that wraps ErrDeadlineMissed, and must end every transfer's scope.
	onAlarm  func(error)
	requests openRequests
	tasks    sync.WaitGroup
}

// run returns when the scope of every transfer has ended. No request outlives it.
func (d *delivery) run() {
	ctx, cancel := context.WithCancel(context.Background())
	d.requests.changes, d.requests.watchTime = make(chan struct{}, 1), time.Now().Add(d.inclusionDelay)
	d.tasks.Go(func() { d.submitToProducers(ctx) })
	d.tasks.Go(func() { d.watchChain(ctx) })
	for _, outgoing := range d.transfers {
		<-outgoing.scope.Done()
	}
	cancel()
	d.tasks.Wait()
}

func (d *delivery) listOpenTransfers() []*outgoingTransfer { return filterOpenTransfers(d.transfers) }

func filterOpenTransfers(transfers []*outgoingTransfer) (open []*outgoingTransfer) {
	for _, outgoing := range transfers {
		if outgoing.scope.Err() == nil {
			open = append(open, outgoing)
		}
	}
	return open
}

// Deliver sends a signed transfer, with the retries, failover and inclusion lists of a Sender, until it has a verified
// executed or failed receipt, or ctx ends. It stores no payment: the caller owns the nonce, and after an error the
// transfer may still execute. That error includes the last failure at a producer.
func (c *Client) Deliver(ctx context.Context, transfer *protocol.Transfer, options DeliveryOptions) (*Receipt, error) {
	scope, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mutex sync.Mutex
	var final *Receipt
	var lastError error
	outgoing := &outgoingTransfer{id: transfer.ComputeID(c.chain.ID), transfer: *transfer, scope: scope}
	outgoing.onReceipt = func(receipt *Receipt) {
		if receipt.Proof.Result == protocol.ResultSkipped {
			callSerially(&mutex, options.OnSkipped, receipt)
			return
		}
		callSerially(&mutex, func(receipt *Receipt) { final = receipt }, receipt)
		cancel(nil)
	}
	outgoing.onList = func(list *protocol.InclusionList) { callSerially(&mutex, options.OnList, list) }
	outgoing.onError = func(err error, isFromProducer bool) {
		if callSerially(&mutex, options.OnError, err); isFromProducer {
			callSerially(&mutex, func(err error) { lastError = err }, err)
		}
		if c.verifier.CheckConflict() != nil {
			cancel(nil)
		}
	}
	(&delivery{
		client: c, transfers: []*outgoingTransfer{outgoing}, inclusionDelay: c.clock.getInclusionDelay(), onAlarm: cancel,
		getFunds: func() *Account { return nil }, onPoll: func() uint64 { return transfer.Nonce },
	}).run()
	if err := c.recorder.saveProgress(); err != nil {
		return nil, err
	}
	if final == nil {
		return nil, fmt.Errorf("transfer %s has no receipt and may still execute: %w", outgoing.id, errors.Join(cmp.Or(ctx.Err(), context.Cause(scope)), lastError))
	}
	return final, nil
}

func callSerially[T any](mutex *sync.Mutex, callback func(T), value T) {
	if callback != nil {
		mutex.Lock()
		defer mutex.Unlock()
		callback(value)
	}
}
