package testapi

import (
	"slices"
	"strconv"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/service"
	"github.com/sitarapay/bucketchain/protocol"
)

type nodeService struct {
	*Network
	role api.Role
}

func (s nodeService) GetStatus() api.Status {
	header := &s.GetLatestBlock().Header
	return api.Status{ChainID: s.Chain.ID, Role: s.role, FinalNumber: header.Number, FinalHeight: header.Height, FinalHash: header.Hash(), Ready: true}
}

func (s nodeService) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result, isFinal := s.results[id]
	_, isPending := s.pending[id]
	switch {
	case s.role == api.RoleChecker && s.lists[id] == nil || !isFinal && !isPending && s.lists[id] == nil:
		return service.Transaction{}, api.NewError(api.CodeNotFound, "transaction %s is unknown", id)
	case isFinal:
		return result, nil
	}
	return service.Transaction{Status: api.StatusPending}, nil
}

// GetAccount answers on a host only for the sender of a listed transfer that has a result.
func (s nodeService) GetAccount(address protocol.Address) (service.Account, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isServed := s.role == api.RoleProducer
	for id, list := range s.lists {
		isServed = isServed || list.Proposal.Transfers[0].Sender.Address() == address && s.results[id].Proof != nil
	}
	if !isServed {
		return service.Account{}, api.NewError(api.CodeNotFound, "this host has listed no transfer of %s", address)
	}
	block := s.blocks[len(s.blocks)-1]
	return service.Account{Certificate: block.Certificate, Proof: *block.ProveAccount(address)}, nil
}

func (s nodeService) SubmitFraudProof(proof *protocol.FraudProof) (*protocol.FraudError, error) {
	fraud, err := s.Chain.VerifyFraudProof(proof)
	if err != nil {
		return nil, api.NewError(api.CodeInvalidFraudProof, "%v", err)
	}
	_, err = s.records.PutFraudProof(proof, fraud)
	return fraud, err
}

func (s nodeService) WatchChanges() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changed
}

type producerService struct{ nodeService }

func (s producerService) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	ids, errs := s.Chain.VerifyTransfers(transfers)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest := s.blocks[len(s.blocks)-1]
	for index, transfer := range transfers {
		switch result := s.results[ids[index]]; {
		case errs[index] != nil:
			errs[index] = api.NewError(api.CodeInvalidTransfer, "%v", errs[index])
		case result.Proof != nil && result.Proof.Result != protocol.ResultSkipped:
		case transfer.Nonce < latest.Accounts[transfer.Sender.Address().TrieKey()].Nonce:
			errs[index] = api.NewError(api.CodeNonceUsed, "nonce %d is used", transfer.Nonce)
		case transfer.Expiry <= latest.Header.Number:
			errs[index] = api.NewError(api.CodeExpired, "expiry %d has passed", transfer.Expiry)
		default:
			s.pending[ids[index]] = transfer
		}
	}
	return ids, errs
}

func (s producerService) GetBlock(number uint64) (*protocol.Block, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if number >= uint64(len(s.blocks)) {
		return nil, api.NewError(api.CodeNotFound, "number %d is not final", number)
	}
	return &s.blocks[number].Block, nil
}

// ListAccountTransactions uses the count of remaining transactions as its cursor.
func (s producerService) ListAccountTransactions(address protocol.Address, cursor string, limit int) (page []service.Transaction, nextCursor string, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, block := range s.blocks {
		for index, transfer := range block.Transfers {
			if transfer.Recipient == address || transfer.Sender.Address() == address {
				page = append(page, newTransaction(block, index))
			}
		}
	}
	if count, err := strconv.Atoi(cursor); err == nil {
		page = page[:count]
	}
	if len(page) > limit {
		page, nextCursor = page[len(page)-limit:], strconv.Itoa(len(page)-limit)
	}
	slices.Reverse(page)
	return page, nextCursor, nil
}

type checkerService struct{ nodeService }

// SubmitForInclusion lists the transfer at once. It appears in the block of its deadline, and not before.
func (s checkerService) SubmitForInclusion(transfer *protocol.Transfer, _ *service.Account, _ string) (protocol.Hash, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id, anchor := transfer.ComputeID(s.Chain.ID), uint64(len(s.blocks)-1)
	if list := s.lists[id]; list == nil || list.Proposal.Deadline() <= anchor && s.results[id].Status == api.StatusSkipped {
		s.lists[id] = s.ConfirmList(s.ProposeList(anchor, 0, *transfer))
	}
	return id, nil
}

func (s checkerService) GetInclusionList(id protocol.Hash) *protocol.InclusionList {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lists[id]
}
