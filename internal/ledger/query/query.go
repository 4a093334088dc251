// Package query answers reads from a ledger, with proofs.
package query

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

const cursorFormat = "%d-%d"

var statusesByResult = map[protocol.Result]api.TransactionStatus{
	protocol.ResultExecuted: api.StatusExecuted, protocol.ResultFailed: api.StatusFailed, protocol.ResultSkipped: api.StatusSkipped,
}

// Service implements the reads of service.Producer. It is safe for concurrent use.
type Service struct {
	Chain  *protocol.Chain
	Ledger *ledger.Ledger
	// IsPending reports whether a transfer awaits a block.
	IsPending func(id protocol.Hash) bool
	// CheckCurrent fails if the node has stopped after an alarm, or knows that it is behind. Otherwise it is AgeGuard.CheckAge.
	CheckCurrent func() error

	service.Waiters
	service.Subscribers
}

// HandlePublished completes the watches of a block that has just become the head.
func (s *Service) HandlePublished(final blockstore.Final) {
	s.CompleteWatches(final.Block.GetIDs(), final.Block.Results, func(index int) service.Transaction {
		return newServiceTransaction(final.ProveTransaction(uint32(index)))
	})
	s.NotifySubscribers(final.Block.Transfers)
}

func newServiceTransaction(transaction *blockstore.Transaction) service.Transaction {
	return service.Transaction{Status: statusesByResult[transaction.Proof.Result], Certificate: transaction.Certificate, Proof: transaction.Proof}
}

// GetTransaction implements service.Node. A skipped transfer that can still execute is pending.
func (s *Service) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	// The head comes first, so that its receipts do not wait for the mempool's lock. A block's transfers leave the
	// mempool after it is published and before the next one is, so this order misses no transfer.
	if found := s.Ledger.Store.FindHeadTransaction(id); found != nil {
		return newServiceTransaction(found), nil
	}
	if s.IsPending(id) {
		return service.Transaction{Status: api.StatusPending}, nil
	}
	found, isComplete, err := findTransaction(s.Ledger.Store, id)
	if err != nil {
		return service.Transaction{}, err
	}
	if found != nil && found.Proof.Result == protocol.ResultSkipped && !isComplete && s.mayHaveExecuted(&found.Proof.Transfer) {
		return service.Transaction{}, api.NewError(api.CodePruned, "transaction %s is skipped in block %d, and may have executed in a block that this node does not store", id, found.Position.Number)
	}
	if found != nil {
		return newServiceTransaction(found), nil
	}
	if err := s.CheckCurrent(); err != nil {
		return service.Transaction{}, err
	}
	return service.Transaction{}, api.NewError(api.CodeNotFound, "transaction %s is neither pending nor in a stored block", id)
}

// mayHaveExecuted reports whether the nonce of transfer is used, and not by another transfer as far as the store shows.
func (s *Service) mayHaveExecuted(transfer *protocol.Transfer) bool {
	isUnused := false
	s.Ledger.ReadHead(func(_ *protocol.Certificate, accounts *state.State) {
		isUnused = accounts.NewView(nil).GetAccounts([]protocol.Address{transfer.Sender.Address()})[0].Nonce <= transfer.Nonce
	})
	return !isUnused && !s.Ledger.Store.HasOtherNonceUser(transfer)
}

// GetAccount implements service.Node.
func (s *Service) GetAccount(address protocol.Address) (service.Account, error) {
	ageErr := s.CheckCurrent()
	if ageErr != nil && !service.IsStale(ageErr) {
		return service.Account{}, ageErr
	}
	var account service.Account
	hasState := s.Ledger.ReadHead(func(head *protocol.Certificate, accounts *state.State) {
		proved := accounts.Prove(address.TrieKey())
		account = service.Account{Certificate: head, Proof: protocol.AccountProof{Address: address, Path: proved.Proof}, Slot: proved.Slot}
	})
	if !hasState {
		return account, api.NewError(api.CodeNotReady, "the node is loading a snapshot")
	}
	return account, ageErr
}

// GetBlock implements service.Producer.
func (s *Service) GetBlock(number uint64) (*protocol.Block, error) {
	if number == 0 {
		return &protocol.Block{Header: s.Chain.GenesisCertificate().Header}, nil
	}
	final, err := s.Ledger.Store.GetFinal(number)
	if err != nil {
		return nil, s.convertBlockError(err)
	}
	return &final.Block.Block, nil
}

// GetBlockCertificate implements service.Producer.
func (s *Service) GetBlockCertificate(number uint64) (*protocol.Certificate, error) {
	certificate, err := s.Ledger.Store.GetCertificate(number)
	return certificate, s.convertBlockError(err)
}

func (s *Service) convertBlockError(err error) error {
	if errors.Is(err, blockstore.ErrNotFinal) {
		return cmp.Or(s.CheckCurrent(), error(api.NewError(api.CodeNotFound, "%v", err)))
	}
	return ConvertStoreError(err)
}

// ConvertStoreError returns the *api.Error for data that the block store lacks, and any other error unchanged.
func ConvertStoreError(err error) error {
	switch {
	case errors.Is(err, blockstore.ErrPruned):
		return api.NewError(api.CodePruned, "%v", err)
	case errors.Is(err, blockstore.ErrCorrupt):
		return api.NewError(api.CodeNotReady, "the node is restoring damaged data")
	}
	return err
}

// ListAccountTransactions implements service.Producer. A cursor is the position of the previous page's last transaction.
func (s *Service) ListAccountTransactions(query service.HistoryQuery) (page service.History, _ error) {
	limit, after := query.Limit, *cmp.Or(query.After, new(uint64))
	end, err := s.parseCursor(query.Cursor)
	if err == nil && limit < 1 {
		err = api.NewError(api.CodeBadRequest, "limit is %d, minimum is 1", limit)
	}
	if err != nil {
		return service.History{}, err
	}
	// The later pages are of blocks that the first one has fixed, so their age is irrelevant.
	var ageErr error
	if query.Cursor == "" {
		var account service.Account
		if query.After == nil {
			ageErr = s.CheckCurrent()
		} else if account, ageErr = s.GetAccount(query.Address); account.Certificate != nil {
			page.Account, end = &account, blockstore.Position{Number: account.Certificate.Header.Number + 1}
		}
		if ageErr != nil && !service.IsStale(ageErr) {
			return service.History{}, ageErr
		}
	}
	found, firstNumber, err := s.Ledger.Store.ListAccountTransactions(query.Address, after, end, limit+1)
	if err != nil {
		return service.History{}, ConvertStoreError(err)
	}
	page.FirstNumber = firstNumber
	if len(found) > limit {
		found, page.NextCursor = found[:limit], fmt.Sprintf(cursorFormat, found[limit-1].Position.Number, found[limit-1].Position.Index)
	}
	for _, transaction := range found {
		page.Transactions = append(page.Transactions, newServiceTransaction(transaction))
	}
	return page, ageErr
}

// parseCursor returns the position before which a page starts. It fails if the head has not reached that position.
func (s *Service) parseCursor(cursor string) (end blockstore.Position, err error) {
	if cursor == "" {
		return blockstore.End, nil
	}
	if _, err := fmt.Sscanf(cursor, cursorFormat, &end.Number, &end.Index); err != nil || cursor != fmt.Sprintf(cursorFormat, end.Number, end.Index) {
		return end, api.NewError(api.CodeBadRequest, "cursor %q is not the next_cursor of a page", cursor)
	}
	if head := s.Ledger.Store.GetHead().Header.Number; end.Number > head {
		return end, api.NewError(api.CodeNotReady, "cursor %q is above this node's latest number %d", cursor, head)
	}
	return end, nil
}
