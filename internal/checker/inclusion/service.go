package inclusion

import (
	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/service"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Every method in this file is safe for concurrent use.

// SubmitForInclusion implements service.Checker. It verifies on the calling goroutine.
// Submitting a transfer again after it was skipped lists it again.
func (m *Manager) SubmitForInclusion(transfer *protocol.Transfer, funds *service.Account, client string) (protocol.Hash, error) {
	ids, errs := m.Chain.VerifyTransfers([]protocol.Transfer{*transfer})
	if errs[0] != nil {
		return ids[0], api.NewError(api.CodeInvalidTransfer, "%v", errs[0])
	}
	entry := candidate{ListCandidate: wire.ListCandidate{Transfer: *transfer}, id: ids[0], source: client}
	if funds != nil {
		proof := funds.Proof
		entry.FundsCertificate, entry.FundsProof = funds.Certificate, &proof
	}
	if err := m.verifyFunds(&entry.ListCandidate); err != nil {
		return entry.id, api.NewError(api.CodeBadRequest, "proof of funds: %v", err)
	}
	table := m.pending
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if err := table.admit(entry, m.Loop.Now()); err != nil {
		return entry.id, err
	}
	if !table.isWakePosted {
		table.isWakePosted = true
		m.Loop.Post(m.wakeForSubmissions)
	}
	return entry.id, nil
}

// GetInclusionList implements service.Checker.
func (m *Manager) GetInclusionList(id protocol.Hash) *protocol.InclusionList {
	m.pending.mutex.Lock()
	defer m.pending.mutex.Unlock()
	if transfer := m.pending.findForClient(id); transfer != nil {
		return transfer.list
	}
	return nil
}

// GetTransaction implements service.Node for the transfers that were submitted to this host.
func (m *Manager) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	m.pending.mutex.Lock()
	defer m.pending.mutex.Unlock()
	switch transfer := m.pending.findForClient(id); {
	case transfer == nil:
		return service.Transaction{}, api.NewError(api.CodeNotFound, "transaction %s was not recently submitted to this host for an inclusion list", id)
	case transfer.hasConclusiveReceipt():
		return transfer.receipt, nil
	case transfer.list != nil:
		return service.Transaction{Status: api.StatusListed}, nil
	}
	return service.Transaction{Status: api.StatusPending}, nil
}

// GetAccount returns the newest known proof of a sender or recipient of a transfer that this host listed.
func (m *Manager) GetAccount(address protocol.Address) (service.Account, error) {
	m.pending.mutex.Lock()
	defer m.pending.mutex.Unlock()
	account, exists := m.pending.accounts.get(address)
	if !exists {
		return account, api.NewError(api.CodeNotFound, "account %s is not party to a final transfer that this host recently listed", address)
	}
	return account, nil
}

// WatchChanges implements service.Checker.
func (m *Manager) WatchChanges() <-chan struct{} {
	m.pending.mutex.Lock()
	defer m.pending.mutex.Unlock()
	return m.pending.changed
}

// CountUnlisted returns the count of submitted transfers that await an inclusion list.
func (m *Manager) CountUnlisted() int {
	m.pending.mutex.Lock()
	defer m.pending.mutex.Unlock()
	count := 0
	for _, transfer := range m.pending.transfers {
		if transfer.list == nil {
			count++
		}
	}
	return count
}
