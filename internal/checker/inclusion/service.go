package inclusion

import (
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A pass over the table follows a submission after this delay, which bounds the passes' share of a core.
	minWakeDelay         = 5 * time.Millisecond
	wakeDelayPerTransfer = 20 * time.Microsecond
	// unlistedLifetime is how long a transfer is retried after a client last submitted or read it.
	unlistedLifetime = 2 * time.Minute
)

// Service takes wallets' transfers to their lists and receipts. Its exported methods are safe for concurrent use.
type Service struct {
	*componentState
	pending       *pendingTable
	forwarder     *forwarder
	receipts      *receiptFinder
	nextSweepTime time.Duration
	// withdrawals is guarded by the mutex of pending.
	withdrawals [classCount]withdrawalSeries
}

func newService(s *componentState, hasProposal func(proposalKey) bool) *Service {
	pending := newPendingTable(s.MaxPendingTransfers)
	return &Service{
		componentState: s, pending: pending, receipts: &receiptFinder{componentState: s, pending: pending},
		forwarder: &forwarder{componentState: s, hasProposal: hasProposal, outbound: map[proposalKey]*outboundState{}},
	}
}

func (s *Service) wakeForSubmissions(transferCount int) {
	s.Loop.After(minWakeDelay+time.Duration(transferCount)*wakeDelayPerTransfer, func() {
		s.pending.mutex.Lock()
		s.pending.isWakePosted = false
		s.pending.mutex.Unlock()
		s.advanceTransfers()
	})
}

// advanceTransfers takes the next step for every submitted transfer.
func (s *Service) advanceTransfers() {
	table := s.pending
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.finalNumber = s.finalNumber
	minFee := s.Chain.GetListEpoch(s.finalNumber).MinFee
	table.remove(func(transfer *pendingTransfer) bool {
		if transfer.list == nil {
			table.assignList(transfer, s.listed[transfer.id])
		}
		return transfer.isWithdrawn || transfer.list == nil && (transfer.Transfer.Fee < minFee || transfer.idleSweepCount > int(unlistedLifetime/sweepInterval))
	})
	s.forwarder.forwardTransfers(table)
	s.receipts.lookUpReceipts()
}

// SubmitForInclusion implements service.Checker. It verifies on the calling goroutine.
// Submitting a transfer again after it was skipped lists it again.
func (s *Service) SubmitForInclusion(transfer *protocol.Transfer, funds *service.Account, client string) (protocol.Hash, error) {
	epoch := s.GetCurrentEpoch()
	ids, errs := epoch.WithoutMinFee().VerifyTransfers([]protocol.Transfer{*transfer})
	if errs[0] != nil {
		return ids[0], api.NewError(api.CodeInvalidTransfer, "%v", errs[0])
	}
	if transfer.Fee < epoch.MinFee {
		return ids[0], s.explainLowFee(ids[0], transfer.Fee, epoch.MinFee)
	}
	entry := candidate{ListCandidate: wire.ListCandidate{Transfer: *transfer}, id: ids[0], source: client}
	if funds != nil {
		proof := funds.Proof
		entry.FundsCertificate, entry.FundsProof = funds.Certificate, &proof
	}
	if err := s.funds.verifyFunds(&entry.ListCandidate); err != nil {
		return entry.id, api.NewError(api.CodeBadRequest, "proof of funds: %v", err)
	}
	table := s.pending
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if err := table.admit(entry, s.Loop.Elapsed()); err != nil {
		return entry.id, err
	}
	s.postponeIfCrowded(entry.id)
	if !table.isWakePosted {
		table.isWakePosted = true
		transferCount := len(table.transfers)
		s.Loop.Post(func() { s.wakeForSubmissions(transferCount) })
	}
	return entry.id, nil
}

// explainLowFee returns nil if the transfer has a list from before a rise of min_fee. A host has no accounts, so its
// refusal states no outcome.
func (s *Service) explainLowFee(id protocol.Hash, fee, minFee uint64) error {
	if s.GetInclusionList(id) != nil {
		return nil
	}
	return api.NewError(api.CodeInvalidTransfer, "fee %d is below min_fee %d, so no list can hold the transfer; only a producer or gateway knows whether it executed earlier", fee, minFee)
}

// GetInclusionList implements service.Checker.
func (s *Service) GetInclusionList(id protocol.Hash) *protocol.InclusionList {
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	if transfer := s.pending.findForClient(id); transfer != nil {
		return transfer.list
	}
	return nil
}

// GetTransaction implements service.Node for the transfers that were submitted to this host.
func (s *Service) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	switch transfer := s.pending.findForClient(id); {
	case transfer == nil:
		return service.Transaction{}, api.NewError(api.CodeNotFound, "transaction %s was not recently submitted to this host for an inclusion list", id)
	case transfer.hasConclusiveReceipt() && transfer.mayHaveExecuted():
		return service.Transaction{}, api.NewError(api.CodePruned, "transaction %s is skipped in block %d, and may have executed in a block that no host has found",
			id, transfer.receipt.Certificate.Header.Number)
	case transfer.hasConclusiveReceipt():
		return transfer.receipt, nil
	case s.pending.byID[id] == nil && transfer.list.Deadline() <= s.pending.finalNumber:
		return service.Transaction{}, api.NewError(api.CodeNotFound,
			"transaction %s was listed with the deadline %d, and this host has stopped looking for its receipt; submit it again", id, transfer.list.Deadline())
	case transfer.list != nil:
		return service.Transaction{Status: api.StatusListed}, nil
	}
	return service.Transaction{Status: api.StatusPending}, nil
}

// GetAccount returns the newest known proof of a sender or recipient of a transfer that this host listed.
func (s *Service) GetAccount(address protocol.Address) (service.Account, error) {
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	account, exists := s.pending.accounts.get(address)
	if !exists {
		return account, api.NewError(api.CodeNotFound, "account %s is not party to a final transfer that this host recently listed", address)
	}
	return account, nil
}

// WatchChanges implements service.Checker.
func (s *Service) WatchChanges() <-chan struct{} {
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	return s.pending.changed
}

// CountUnlisted returns the count of submitted transfers that await an inclusion list.
func (s *Service) CountUnlisted() int {
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	count := 0
	for _, transfer := range s.pending.transfers {
		if transfer.list == nil {
			count++
		}
	}
	return count
}
