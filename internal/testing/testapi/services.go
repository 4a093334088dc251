package testapi

import (
	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/serving/service/servicetest"
	"github.com/sitarapay/bucketchain/protocol"
)

// producerService adds the network's mempool to the final blocks of servicetest.
type producerService struct {
	servicetest.Producer
	network *Network
}

func (s producerService) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	n := s.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	result, err := n.node.GetTransaction(id)
	if _, isPending := n.pending[id]; err != nil && (isPending || n.lists[id] != nil) {
		return service.Transaction{Status: api.StatusPending}, nil
	}
	return result, err
}

func (s producerService) GetSuggestedFee() uint64 { return s.network.SuggestedFee.Load() }

func (s producerService) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	n := s.network
	ids, errs := n.Chain.GetLatestEpoch().VerifyTransfers(transfers)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	latest := n.node.GetLatestBlock()
	for index, transfer := range transfers {
		switch result := n.findResult(ids[index]); {
		case errs[index] != nil:
			errs[index] = api.NewError(api.CodeInvalidTransfer, "%v", errs[index])
		case result.Proof != nil && result.Proof.Result != protocol.ResultSkipped:
		case transfer.Nonce < latest.Accounts[transfer.Sender.Address().TrieKey()].Nonce:
			errs[index] = api.NewError(api.CodeNonceUsed, "nonce %d is used", transfer.Nonce)
		case transfer.Expiry <= latest.Header.Number:
			errs[index] = api.NewError(api.CodeExpired, "expiry %d has passed", transfer.Expiry)
		default:
			n.pending[ids[index]] = transfer
		}
	}
	return ids, errs
}

// checkerService restricts the final blocks of servicetest to the transfers that were listed.
type checkerService struct {
	*servicetest.Node
	network *Network
}

func (s checkerService) GetStatus() api.Status {
	status := s.Node.GetStatus()
	status.Role = api.RoleChecker
	return status
}

func (s checkerService) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	if s.GetInclusionList(id) == nil {
		return service.Transaction{}, api.NewError(api.CodeNotFound, "this host has not listed transaction %s", id)
	}
	return producerService{network: s.network}.GetTransaction(id)
}

// GetAccount answers only for the sender of a listed transfer that has a result.
func (s checkerService) GetAccount(address protocol.Address) (service.Account, error) {
	n := s.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for id, list := range n.lists {
		if list.Proposal.Transfers[0].Sender.Address() == address && n.findResult(id).Proof != nil {
			return s.Node.GetAccount(address)
		}
	}
	return service.Account{}, api.NewError(api.CodeNotFound, "this host has listed no transfer of %s", address)
}

// SubmitForInclusion lists the transfer at once. It appears in the block of its deadline, and not before.
func (s checkerService) SubmitForInclusion(transfer *protocol.Transfer, _ *service.Account, _ string) (protocol.Hash, error) {
	n := s.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	id, anchor := transfer.ComputeID(n.Chain.ID), n.node.GetLatestBlock().Header.Number
	if list := n.lists[id]; list == nil || list.Deadline() <= anchor && n.findResult(id).Status == api.StatusSkipped {
		n.lists[id] = n.ConfirmList(n.ProposeList(anchor, 0, *transfer))
	}
	return id, nil
}

// WithdrawSubmission has no effect, because every submitted transfer is listed.
func (checkerService) WithdrawSubmission(protocol.Hash, string) {}

func (s checkerService) GetInclusionList(id protocol.Hash) *protocol.InclusionList {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	return s.network.lists[id]
}
