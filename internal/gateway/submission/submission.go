// Package submission checks the transfers that clients submit to a gateway, and forwards them upstream in batches.
package submission

import (
	"fmt"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/query"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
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

var errNoState = api.NewError(api.CodeNotReady, "the gateway is loading a snapshot")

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

	verifiedTransfers, forwardedTransfers, forwardedBatches prometheus.Counter
}

type pendingTransfer struct {
	sender        protocol.Address
	nonce, expiry uint64
	signatures    [2]protocol.Ed25519Signature
	// attempt is the latest one, or nil.
	attempt atomic.Pointer[forwardAttempt]
}

// forwardAttempt is one forward of a transfer. Every submission during it gets its result.
type forwardAttempt struct {
	// done is closed once err and endTime, a value of Loop.Elapsed, are set.
	done    <-chan struct{}
	err     error
	endTime time.Duration
}

// isOlderThan reports whether the attempt ended at least age before now.
func (a *forwardAttempt) isOlderThan(now, age time.Duration) bool {
	select {
	case <-a.done:
		return now >= a.endTime+age
	default:
		return false
	}
}

// NewForwarder returns a forwarder without pending transfers.
func NewForwarder(options Options) *Forwarder {
	f := &Forwarder{
		Options: options, pending: verification.NewCache[protocol.Hash, *pendingTransfer](maxPendingCount),
		verifiedTransfers:  options.NewCounter("verified_transfers", "Submitted transfers whose signature was checked before forwarding."),
		forwardedTransfers: options.NewCounter("forwarded_transfers", "Transfers that were sent upstream."),
		forwardedBatches:   options.NewCounter("forwarded_batches", "Batches in which transfers were sent upstream."),
	}
	f.queue = service.SubmissionQueue{SubmitBatch: f.forwardBatch, Interval: batchInterval, MaxWorkerCount: maxBatchCount, MaxTransferCount: maxQueuedTransfers}
	return f
}

// SubmitTransfers implements service.Producer. It only checks the transfers, so ForwardTransfers must follow.
// It verifies the signature only of a transfer that it would forward for the first time.
func (f *Forwarder) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	ids, errs := protocol.ComputeTransferIDs(f.Chain.ID, transfers), make([]error, len(transfers))
	store, refusal := f.Ledger.Store, f.CheckReady()
	head, accounts := f.readAccounts(listSenders(transfers)...)
	epoch := f.Chain.GetEpoch(head + 1)
	var unverified []protocol.Transfer
	var indexes []int
	for index := range transfers {
		switch transfer := &transfers[index]; {
		case accounts == nil:
			errs[index] = errNoState
		case transfer.Nonce < accounts[index].Nonce:
			errs[index] = query.ExplainStaleTransfer(store, transfer, ids[index], api.CodeNonceUsed, fmt.Errorf("nonce %d is used, and the next is %d", transfer.Nonce, accounts[index].Nonce))
		case transfer.Expiry <= head:
			errs[index] = query.ExplainStaleTransfer(store, transfer, ids[index], api.CodeExpired, fmt.Errorf("expiry is %d, and number %d is final", transfer.Expiry, head))
		case refusal != nil:
			errs[index] = refusal
		case transfer.Fee < epoch.MinFee:
			errs[index] = query.ExplainLowFee(f.Chain, head, transfer.Fee, epoch.MinFee)
		default:
			// The ID does not cover the signatures.
			if entry, exists := f.pending.Peek(ids[index]); !exists || entry.signatures != getSignatures(transfer) {
				unverified, indexes = append(unverified, *transfer), append(indexes, index)
			}
		}
	}
	f.verifiedTransfers.Add(float64(len(unverified)))
	_, failures := epoch.VerifyTransfers(unverified)
	for position, err := range failures {
		if err != nil {
			errs[indexes[position]] = api.NewError(api.CodeInvalidTransfer, "%v", err)
		}
	}
	return ids, errs
}

func getSignatures(transfer *protocol.Transfer) [2]protocol.Ed25519Signature {
	return [2]protocol.Ed25519Signature{transfer.Signature, transfer.GetSponsorSignature()}
}

func listSenders(transfers []protocol.Transfer) []protocol.Address {
	senders := make([]protocol.Address, len(transfers))
	for index := range transfers {
		senders[index] = transfers[index].Sender.Address()
	}
	return senders
}

// readAccounts returns the head's number with the accounts after it. accounts is nil while the ledger has no state.
func (f *Forwarder) readAccounts(addresses ...protocol.Address) (headNumber uint64, accounts []trie.Slot) {
	f.Ledger.ReadHead(func(head *protocol.Certificate, current *state.State) {
		headNumber, accounts = head.Header.Number, current.NewView(nil).GetAccounts(addresses)
	})
	return headNumber, accounts
}

// isIncludable reports whether the block after headNumber could hold the transfer.
func (t *pendingTransfer) isIncludable(headNumber uint64, sender trie.Slot) bool {
	return t.expiry > headNumber && t.nonce >= sender.Nonce
}

// IsPending reports whether a recently forwarded transfer awaits a block.
func (f *Forwarder) IsPending(id protocol.Hash) bool {
	transfer, exists := f.pending.Peek(id)
	if !exists {
		return false
	}
	if head, accounts := f.readAccounts(transfer.sender); accounts == nil || !transfer.isIncludable(head, accounts[0]) {
		return false
	}
	attempt := transfer.attempt.Load()
	return attempt != nil && !attempt.isOlderThan(f.Loop.Elapsed(), pendingDuration)
}

// ForwardTransfers sends the transfers that SubmitTransfers found pending upstream, and stores refusals in errs.
// A transfer that is being forwarded already waits for that result. In a cycle of gateways, a source outside the cycle
// or forwardTimeout ends that wait.
func (f *Forwarder) ForwardTransfers(transfers []protocol.Transfer, ids []protocol.Hash, errs []error) {
	var batch []protocol.Transfer
	var indexes []int
	attempts, done := make([]*forwardAttempt, len(ids)), make(chan struct{})
	senders := listSenders(transfers)
	head, accounts := f.readAccounts(senders...)
	for index, id := range ids {
		if errs[index] == nil && accounts == nil {
			errs[index] = errNoState
		}
		entry := &pendingTransfer{sender: senders[index], nonce: transfers[index].Nonce, expiry: transfers[index].Expiry, signatures: getSignatures(&transfers[index])}
		if errs[index] != nil || !entry.isIncludable(head, accounts[index]) {
			continue
		}
		if stored, exists, _ := f.pending.PeekOrAdd(id, entry); exists {
			entry = stored
		}
		if last := entry.attempt.Load(); (last == nil || last.isOlderThan(f.Loop.Elapsed(), minForwardInterval)) && entry.attempt.CompareAndSwap(last, &forwardAttempt{done: done}) {
			batch, indexes = append(batch, transfers[index]), append(indexes, index)
		}
		attempts[index] = entry.attempt.Load()
	}
	_, refusals, err := f.queue.Submit(batch)
	for position, index := range indexes {
		attempt := attempts[index]
		if attempt.err, attempt.endTime = err, f.Loop.Elapsed(); err == nil {
			attempt.err = refusals[position]
		}
		if attempt.err != nil {
			f.pending.Remove(ids[index])
		}
	}
	close(done)
	for index, attempt := range attempts {
		if attempt != nil {
			<-attempt.done
			if errs[index] = attempt.err; client.GetErrorCode(attempt.err) == api.CodeUnknownSender && accounts[index].Exists {
				errs[index] = errUnconfirmed
			}
		}
	}
}
