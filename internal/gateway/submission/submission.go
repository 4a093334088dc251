// Package submission checks the transfers that clients submit to a gateway, and forwards them upstream in batches.
package submission

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/query"
	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/node/service"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// batchInterval is the longest wait for more transfers to forward in one request.
	batchInterval = 2 * time.Millisecond
	// maxBatchCount bounds the batches in flight, and maxQueuedTransfers the transfers that wait for one.
	maxBatchCount      = 256
	maxQueuedTransfers = 16_384
	// A forwarded transfer counts as pending for pendingDuration, if it is among the last maxPendingCount.
	maxPendingCount = 1 << 16
	pendingDuration = time.Minute
	// minForwardInterval is the least time between two forwards of one transfer. It ends a cycle of gateways.
	minForwardInterval = 200 * time.Millisecond
)

// Options holds a Forwarder's dependencies.
type Options struct {
	*environment.Environment
	Ledger    *ledger.Ledger
	Upstreams *upstream.Set
	// CheckReady returns the reason for which the gateway accepts no new transfer, or nil.
	CheckReady func() error
}

// Forwarder is safe for concurrent use.
type Forwarder struct {
	Options
	queue   service.SubmissionQueue
	pending *lru.Cache[protocol.Hash, *pendingTransfer]

	forwardedTransfers, forwardedBatches prometheus.Counter
}

type pendingTransfer struct {
	sender        protocol.Address
	nonce, expiry uint64
	// nextForward is the value of Loop.Elapsed from which it may be forwarded again, or isForwarding.
	nextForward atomic.Int64
}

const isForwarding = math.MaxInt64

// NewForwarder returns a forwarder without pending transfers.
func NewForwarder(options Options) *Forwarder {
	f := &Forwarder{
		Options: options, pending: verification.NewCache[protocol.Hash, *pendingTransfer](maxPendingCount),
		forwardedTransfers: options.NewCounter("forwarded_transfers", "Transfers that were sent upstream."),
		forwardedBatches:   options.NewCounter("forwarded_batches", "Batches in which transfers were sent upstream."),
	}
	f.queue = service.SubmissionQueue{SubmitBatch: f.forwardBatch, Interval: batchInterval, MaxWorkerCount: maxBatchCount, MaxTransferCount: maxQueuedTransfers}
	return f
}

// SubmitTransfers implements service.Producer. It only checks the transfers, so ForwardTransfers must follow.
func (f *Forwarder) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	ids, errs := f.Chain.VerifyTransfers(transfers)
	senders := make([]protocol.Address, len(transfers))
	for index := range transfers {
		senders[index] = transfers[index].Sender.Address()
	}
	store, refusal := f.Ledger.Store, f.CheckReady()
	for index, account := range f.Ledger.GetAccounts(senders) {
		switch transfer, head := &transfers[index], store.GetHead().Header.Number; {
		case errs[index] != nil:
			errs[index] = api.NewError(api.CodeInvalidTransfer, "%v", errs[index])
		case transfer.Nonce < account.Nonce:
			errs[index] = query.ExplainStaleTransfer(store, transfer, ids[index], api.CodeNonceUsed, fmt.Errorf("nonce %d is used, and the next is %d", transfer.Nonce, account.Nonce))
		case transfer.Expiry <= head:
			errs[index] = query.ExplainStaleTransfer(store, transfer, ids[index], api.CodeExpired, fmt.Errorf("expiry is %d, and number %d is final", transfer.Expiry, head))
		case refusal != nil:
			errs[index] = refusal
		default:
			f.pending.ContainsOrAdd(ids[index], &pendingTransfer{sender: senders[index], nonce: transfer.Nonce, expiry: transfer.Expiry})
		}
	}
	return ids, errs
}

// findPending returns a recently submitted transfer that the next block could still hold, or nil.
func (f *Forwarder) findPending(id protocol.Hash) *pendingTransfer {
	transfer, exists := f.pending.Peek(id)
	if !exists || transfer.expiry <= f.Ledger.Store.GetHead().Header.Number || transfer.nonce < f.Ledger.GetState().GetAccount(transfer.sender.TrieKey()).Nonce {
		return nil
	}
	return transfer
}

// IsPending reports whether a recently forwarded transfer awaits a block.
func (f *Forwarder) IsPending(id protocol.Hash) bool {
	transfer := f.findPending(id)
	return transfer != nil && int64(f.Loop.Elapsed()-pendingDuration) < transfer.nextForward.Load()
}

// ForwardTransfers sends the transfers that SubmitTransfers found pending upstream, and stores refusals in errs.
func (f *Forwarder) ForwardTransfers(transfers []protocol.Transfer, ids []protocol.Hash, errs []error) {
	var batch []protocol.Transfer
	var indexes []int
	var entries []*pendingTransfer
	for index, id := range ids {
		if entry := f.findPending(id); entry != nil && errs[index] == nil {
			if next := entry.nextForward.Load(); next <= int64(f.Loop.Elapsed()) && entry.nextForward.CompareAndSwap(next, isForwarding) {
				batch, indexes, entries = append(batch, transfers[index]), append(indexes, index), append(entries, entry)
			}
		}
	}
	_, refusals, err := f.queue.Submit(batch)
	for position, index := range indexes {
		if errs[index] = err; err == nil {
			errs[index] = refusals[position]
		}
		entries[position].nextForward.Store(int64(f.Loop.Elapsed() + minForwardInterval))
		if errs[index] != nil {
			f.pending.Remove(ids[index])
		}
	}
}
