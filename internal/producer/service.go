package producer

import (
	"errors"
	"fmt"
	"sync"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/node/service"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

var (
	_ service.Producer = (*Producer)(nil)
	_ wire.Handler     = (*Producer)(nil)
)

// The refusals of overload are shared, so that they cost no allocation.
var (
	errSaturated   = api.NewError(api.CodeOverloaded, "too many transfers are waiting for signature verification")
	errPoolFull    = api.NewError(api.CodeOverloaded, "%v", mempool.ErrFull)
	errSenderLimit = api.NewError(api.CodeSenderLimit, "%v", mempool.ErrSenderLimit)
	errStalled     = api.NewError(api.CodeNotReady, "finality is stalled")
)

var statusesByResult = map[protocol.Result]api.TransactionStatus{
	protocol.ResultExecuted: api.StatusExecuted, protocol.ResultFailed: api.StatusFailed, protocol.ResultSkipped: api.StatusSkipped,
}

// notifier closes a channel on each change.
type notifier struct {
	mutex   sync.Mutex
	channel chan struct{}
}

func (n *notifier) notify() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel != nil {
		close(n.channel)
		n.channel = nil
	}
}

// WatchChanges implements service.Node.
func (p *Producer) WatchChanges() <-chan struct{} {
	n := &p.changes
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel == nil {
		n.channel = make(chan struct{})
	}
	return n.channel
}

// nonceReader implements mempool.Accounts. It waits for a commit whose receipts are already served, so that the
// recipient of a final transfer is never an unknown sender.
type nonceReader struct{ producer *Producer }

// GetAccounts implements mempool.Accounts.
func (r nonceReader) GetAccounts(addresses []protocol.Address) []trie.Slot {
	accounts, slots := r.producer.getAccounts(), make([]trie.Slot, len(addresses))
	_ = forEachChunk(len(addresses), hashChunkSize, func(start, end int) error {
		keys := make([]trie.Key, end-start)
		for offset := range keys {
			keys[offset] = addresses[start+offset].TrieKey()
		}
		chunk, _ := accounts.GetAccounts(keys)
		copy(slots[start:], chunk)
		return nil
	})
	return slots
}

// checkCurrent fails if the head may not be the latest final block.
func (p *Producer) checkCurrent() error {
	if reason := p.getStaleReason(p.status.Load()); reason != "" {
		return api.NewError(api.CodeNotReady, "%s", reason)
	}
	return nil
}

// checkAdmission returns the reason to refuse every new transfer, or nil. verifyingCount submitted transfers are
// ahead. A producer that is briefly behind still admits: the mempool holds a transfer until its nonce is next.
func (p *Producer) checkAdmission(verifyingCount int64) error {
	snapshot, now := p.status.Load(), p.loop.Now()
	if reason := p.getStaleReason(snapshot); reason != "" && (snapshot.hasHalted || now.Sub(snapshot.lastCurrentTime) > maxAdmissionLag) {
		return api.NewError(api.CodeNotReady, "%s", reason)
	}
	if p.monitor.IsStalled() {
		return errStalled
	}
	if verifyingCount > maxVerifyingTransfers || p.admission.hasBacklog.Load() {
		return errSaturated
	}
	return nil
}

// SubmitTransfers implements service.Producer.
func (p *Producer) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	a, count := &p.admission, int64(len(transfers))
	a.submittedCount.Add(count)
	defer a.verifyingCount.Add(-count)
	if refusal := p.checkAdmission(a.verifyingCount.Add(count) - count); refusal != nil {
		return p.refuseTransfers(transfers, refusal)
	}
	origin := mempool.Local
	if len(transfers) <= service.MaxPriorityBatchSize {
		origin = mempool.Priority
	}
	entries, errs := p.admit(transfers, origin)
	ids, admitted, refusedCount := make([]protocol.Hash, len(entries)), make([]protocol.Transfer, 0, len(entries)), 0
	for index, entry := range entries {
		if ids[index] = entry.ID; errs[index] == nil {
			admitted = append(admitted, entry.Transfer)
		} else if errs[index] = p.explainRefusal(entry, errs[index]); errs[index] != nil {
			refusedCount++
		}
	}
	p.queueForwarding(admitted)
	p.metrics.admittedTransfers.Add(float64(len(admitted)))
	p.metrics.refusedTransfers.Add(float64(refusedCount))
	return ids, errs
}

// refuseTransfers refuses all but the transfers that are pending or recently final, so that a retry stays idempotent.
func (p *Producer) refuseTransfers(transfers []protocol.Transfer, refusal error) ([]protocol.Hash, []error) {
	ids, errs := protocol.ComputeTransferIDs(p.chain.ID, transfers), make([]error, len(transfers))
	for index, id := range ids {
		if p.pool.Get(id) == nil && p.store.FindRecentTransaction(id) == nil {
			errs[index] = refusal
			p.metrics.refusedTransfers.Inc()
		}
	}
	return ids, errs
}

// explainRefusal turns an error of admit into an *api.Error, or into nil for a transfer that is pending or final.
func (p *Producer) explainRefusal(entry *mempool.Entry, cause error) error {
	code := api.CodeInvalidTransfer
	switch {
	case errors.Is(cause, mempool.ErrAlreadyPending):
		return nil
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
		// Backfilling and pruning may run during the lookup, so absence counts only if no block is missing on either side of it.
		hadEveryBlock := p.store.HasEveryBlock()
		found, err := p.store.FindTransaction(entry.ID)
		if err != nil || found != nil && found.Proof.Result != protocol.ResultSkipped {
			return err
		}
		isAbsent := hadEveryBlock && p.store.HasEveryBlock()
		if code == api.CodeNonceUsed && !isAbsent && !p.store.HasOtherNonceUser(&entry.Transfer) {
			return api.NewError(api.CodePruned, "%v, possibly by this transfer, in a block that this producer does not store", cause)
		}
	}
	return api.NewError(code, "%v", cause)
}

func newServiceTransaction(transaction *blockstore.Transaction) service.Transaction {
	return service.Transaction{Status: statusesByResult[transaction.Proof.Result], Certificate: transaction.Certificate, Proof: transaction.Proof}
}

// GetTransaction implements service.Node. A skipped transfer that can still execute is pending.
func (p *Producer) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	// The head comes first, so that its receipts do not wait for the mempool's lock. A block's transfers leave the
	// mempool after it is published and before the next one is, so this order misses no transfer.
	if found := p.store.FindHeadTransaction(id); found != nil {
		return newServiceTransaction(found), nil
	}
	if p.pool.Get(id) != nil {
		return service.Transaction{Status: api.StatusPending}, nil
	}
	found, err := p.store.FindTransaction(id)
	if err != nil {
		return service.Transaction{}, err
	}
	if found != nil {
		return newServiceTransaction(found), nil
	}
	if err := p.checkCurrent(); err != nil {
		return service.Transaction{}, err
	}
	return service.Transaction{}, api.NewError(api.CodeNotFound, "transaction %s is neither pending nor in a stored block", id)
}

// GetAccount implements service.Node.
func (p *Producer) GetAccount(address protocol.Address) (service.Account, error) {
	if err := p.checkCurrent(); err != nil {
		return service.Account{}, err
	}
	p.headMutex.RLock()
	defer p.headMutex.RUnlock()
	proof := protocol.AccountProof{Address: address, Path: p.accounts.Prove(address.TrieKey()).Proof}
	return service.Account{Certificate: p.store.GetHead(), Proof: proof}, nil
}

// GetBlock implements service.Producer.
func (p *Producer) GetBlock(number uint64) (*protocol.Block, error) {
	if number == 0 {
		return &protocol.Block{Header: p.chain.GenesisCertificate().Header}, nil
	}
	final, err := p.store.GetFinal(number)
	switch {
	case errors.Is(err, blockstore.ErrPruned):
		return nil, api.NewError(api.CodePruned, "%v", err)
	case errors.Is(err, blockstore.ErrNotFinal):
		if staleErr := p.checkCurrent(); staleErr != nil {
			return nil, staleErr
		}
		return nil, api.NewError(api.CodeNotFound, "%v", err)
	case err != nil:
		return nil, err
	}
	return &final.Block.Block, nil
}

// ListAccountTransactions implements service.Producer. A cursor is the position of the previous page's last transaction.
func (p *Producer) ListAccountTransactions(address protocol.Address, cursor string, limit int) (page []service.Transaction, nextCursor string, err error) {
	const cursorFormat = "%d-%d"
	end := blockstore.End
	if cursor == "" {
		err = p.checkCurrent()
	} else if _, scanErr := fmt.Sscanf(cursor, cursorFormat, &end.Number, &end.Index); scanErr != nil || cursor != fmt.Sprintf(cursorFormat, end.Number, end.Index) {
		err = api.NewError(api.CodeBadRequest, "cursor %q is not the next_cursor of a page", cursor)
	}
	if err == nil && limit < 1 {
		err = api.NewError(api.CodeBadRequest, "limit is %d, minimum is 1", limit)
	}
	if err != nil {
		return nil, "", err
	}
	found, err := p.store.ListAccountTransactions(address, end, limit+1)
	if err != nil {
		return nil, "", err
	}
	if len(found) > limit {
		found, nextCursor = found[:limit], fmt.Sprintf(cursorFormat, found[limit-1].Position.Number, found[limit-1].Position.Index)
	}
	for _, transaction := range found {
		page = append(page, newServiceTransaction(transaction))
	}
	return page, nextCursor, nil
}

// SubmitFraudProof implements service.Node.
func (p *Producer) SubmitFraudProof(proof *protocol.FraudProof) (*protocol.FraudError, error) {
	return p.gossip.SubmitFraudProof(proof)
}
