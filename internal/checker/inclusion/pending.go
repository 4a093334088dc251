package inclusion

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// senderShareDivisor limits one sender to this fraction of the table, or minSenderLimit transfers.
	senderShareDivisor = 8
	minSenderLimit     = 16
)

// pendingTransfer is a submitted transfer. The table's mutex guards it.
type pendingTransfer struct {
	candidate
	firstSubmitTime time.Duration
	// forwardTime is the earliest time at which the transfer goes to authors.
	forwardTime time.Duration
	list        *protocol.InclusionList
	// skippedNumber is that of an earlier submission's result. A list that could be resolved there does not count.
	skippedNumber uint64
	// idleSweepCount counts the sweeps since a client submitted or read the transfer.
	idleSweepCount int
	// isResubmitted reports a second submission, whose client may still wait after that of the first has disconnected.
	isResubmitted bool
	// isWithdrawn makes the next pass over the table drop the transfer.
	isWithdrawn bool
	// forwardCount counts the authors to which the transfer has gone.
	forwardCount int

	// receipt has a nil Proof until one is found.
	receipt service.Transaction
	// hasAccount reports a proof of the sender after a bucket that holds the transfer.
	hasAccount bool
	// isNonceUnused reports that such a proof showed the nonce unused, so the transfer had not executed before.
	isNonceUnused bool
	// hasOtherNonceUser reports a proof that another transfer has used the nonce, so this one never executes.
	hasOtherNonceUser bool
	// lookupCount counts the lookups since the last new final number or since the deadline.
	lookupCount int
	// skippedLookupCount counts the lookups since a skipped result was found.
	skippedLookupCount int
}

// getResultClass counts a transfer that paid its fee as funded, even if it was submitted without a proof of funds.
func (p *pendingTransfer) getResultClass() int {
	if p.receipt.Proof != nil && p.receipt.Status != api.StatusSkipped {
		return classFunded
	}
	return getClass(&p.ListCandidate)
}

// getEvictionClass counts a skipped transfer as unfunded, because it paid no fee and its proof of funds may be old.
func (p *pendingTransfer) getEvictionClass() int {
	if p.receipt.Status == api.StatusSkipped {
		return classUnfunded
	}
	return getClass(&p.ListCandidate)
}

// pendingTable is shared between the loop and the service's callers.
type pendingTable struct {
	mutex sync.Mutex
	limit int
	// transfers is in order of arrival.
	transfers    []*pendingTransfer
	byID         map[protocol.Hash]*pendingTransfer
	clientCounts map[string]int
	senderCounts map[protocol.PublicKey]int
	finished     resultCache[protocol.Hash, *pendingTransfer]
	accounts     resultCache[protocol.Address, service.Account]
	// sealedExpiries is keyed by the IDs in recently verified buckets.
	sealedExpiries map[protocol.Hash]time.Duration
	changed        chan struct{}
	isWakePosted   bool
	// finalNumber is that of the latest pass over the table.
	finalNumber uint64
}

func newPendingTable(limit int) *pendingTable {
	return &pendingTable{
		limit: limit, byID: map[protocol.Hash]*pendingTransfer{}, clientCounts: map[string]int{}, senderCounts: map[protocol.PublicKey]int{},
		finished: newResultCache[protocol.Hash, *pendingTransfer](limit),
		accounts: newResultCache[protocol.Address, service.Account](limit),
		changed:  make(chan struct{}), sealedExpiries: map[protocol.Hash]time.Duration{},
	}
}

func (t *pendingTable) notifyWatchers() {
	close(t.changed)
	t.changed = make(chan struct{})
}

// offerList passes a new inclusion list to its pending transfers. It takes the mutex.
func (t *pendingTable) offerList(list *protocol.InclusionList, ids []protocol.Hash) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		t.assignList(t.byID[id], list)
	}
}

// assignList keeps the list with the earliest deadline, so the receipt meets that of every list that any host has
// served for this submission. Either argument may be nil.
func (t *pendingTable) assignList(transfer *pendingTransfer, list *protocol.InclusionList) {
	if transfer != nil && list != nil && list.Proposal.GetFirstNumber() > transfer.skippedNumber && (transfer.list == nil || list.Anchor < transfer.list.Anchor) {
		transfer.list = list
		t.notifyWatchers()
	}
}

// findForClient returns the pending or finished transfer with id, or nil, and notes that a client still needs it.
func (t *pendingTable) findForClient(id protocol.Hash) *pendingTransfer {
	if transfer := t.byID[id]; transfer != nil {
		transfer.idleSweepCount = 0
		return transfer
	}
	transfer, _ := t.finished.get(id)
	return transfer
}

// admit adds a verified candidate, or refreshes the transfer that has its ID. A skipped one starts again.
func (t *pendingTable) admit(entry candidate, now time.Duration) error {
	if existing := t.byID[entry.id]; existing != nil && existing.hasConclusiveReceipt() && existing.receipt.Status == api.StatusSkipped {
		t.remove(func(transfer *pendingTransfer) bool { return transfer == existing })
	} else if existing != nil {
		existing.idleSweepCount, existing.isResubmitted, existing.isWithdrawn = 0, true, false
		if getClass(&entry.ListCandidate) < getClass(&existing.ListCandidate) {
			existing.ListCandidate = entry.ListCandidate
		}
		return nil
	}
	added := &pendingTransfer{candidate: entry, firstSubmitTime: now}
	if earlier, exists := t.finished.get(entry.id); exists {
		if earlier.receipt.Proof != nil && earlier.receipt.Status != api.StatusSkipped {
			return nil
		}
		if earlier.receipt.Proof != nil {
			added.skippedNumber = earlier.receipt.Certificate.Header.Number
		}
	}
	// Anyone can submit a sender's old transfers, so its share is divided by the same priority as the table.
	if limit := max(t.limit/senderShareDivisor, minSenderLimit); t.senderCounts[entry.Transfer.Sender] >= limit &&
		!t.evictFor(added, func(transfer *pendingTransfer) bool { return transfer.Transfer.Sender == entry.Transfer.Sender }) {
		return api.NewError(api.CodeSenderLimit, "the sender has %d transfers pending at this host, which is the limit", limit)
	}
	if len(t.transfers) >= t.limit && !t.evictFor(added, func(*pendingTransfer) bool { return true }) {
		return api.NewError(api.CodeOverloaded, "%d transfers are pending at this host; a proof of funds gives priority", t.limit)
	}
	t.finished.remove(entry.id)
	t.transfers, t.byID[entry.id] = append(t.transfers, added), added
	t.clientCounts[entry.source]++
	t.senderCounts[entry.Transfer.Sender]++
	return nil
}

// evictFor reports whether it has removed an eligible transfer to make room for added: one of a lower class, or within
// a class one of a client that has more. It takes the client's newest unlisted transfer, or else its newest listed one.
// At least one transfer must be eligible.
func (t *pendingTable) evictFor(added *pendingTransfer, isEligible func(*pendingTransfer) bool) bool {
	var victim *pendingTransfer
	for _, transfer := range t.transfers {
		if isEligible(transfer) && (victim == nil || !t.hasPriority(transfer, victim)) {
			victim = transfer
		}
	}
	order := cmp.Compare(added.getEvictionClass(), victim.getEvictionClass())
	if order > 0 || order == 0 && t.clientCounts[victim.source] <= t.clientCounts[added.source]+1 {
		return false
	}
	t.remove(func(transfer *pendingTransfer) bool { return transfer == victim })
	return true
}

// hasPriority reports whether first stays in the table rather than second.
func (t *pendingTable) hasPriority(first, second *pendingTransfer) bool {
	order := cmp.Compare(first.getEvictionClass(), second.getEvictionClass())
	if order == 0 && first.source != second.source {
		order = cmp.Compare(t.clientCounts[first.source], t.clientCounts[second.source])
	}
	return order < 0 || order == 0 && first.list != nil && second.list == nil
}

// remove removes the transfers that match. The listed ones remain readable as finished.
func (t *pendingTable) remove(isMatch func(*pendingTransfer) bool) {
	t.transfers = slices.DeleteFunc(t.transfers, func(transfer *pendingTransfer) bool {
		if !isMatch(transfer) {
			return false
		}
		delete(t.byID, transfer.id)
		decrementCount(t.clientCounts, transfer.source)
		decrementCount(t.senderCounts, transfer.Transfer.Sender)
		if transfer.list != nil {
			t.finished.add(transfer.id, transfer, transfer.getResultClass())
			transfer.FundsCertificate, transfer.FundsProof = nil, nil
		}
		return true
	})
}

func decrementCount[K comparable](counts map[K]int, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}
