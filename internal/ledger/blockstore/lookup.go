package blockstore

import (
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// End is a position after every transaction.
var End = Position{Number: math.MaxUint64}

// FindRecentTransaction returns the executed or failed transaction with id if a block in memory has it, without I/O.
func (s *Store) FindRecentTransaction(id protocol.Hash) *Transaction {
	_, recent := s.getView()
	return findExecuted(recent, id)
}

// FindHeadTransaction is FindRecentTransaction for the latest published block alone.
func (s *Store) FindHeadTransaction(id protocol.Hash) *Transaction {
	_, recent := s.getView()
	return findExecuted(recent[max(0, len(recent)-1):], id)
}

func findExecuted(recent []Final, id protocol.Hash) (transaction *Transaction) {
	visitRecent(recent, tableIDs, getIndexKey(id), End, func(final Final, index uint32) bool {
		if final.Block.GetIDs()[index] == id && final.Block.Results[index] != protocol.ResultSkipped {
			transaction = final.ProveTransaction(index)
		}
		return transaction == nil
	})
	return transaction
}

// HasEveryBlock reports whether no final block is pruned or was skipped by a snapshot, without I/O.
func (s *Store) HasEveryBlock() bool {
	current, _ := s.getView()
	return current.First <= 1 && len(current.Gaps) == 0
}

// HasOtherNonceUser reports whether another transfer of the same sender consumed the nonce of transfer, without I/O.
// It searches only the account's newest transactions in memory, because transfer may be unauthenticated.
func (s *Store) HasOtherNonceUser(transfer *protocol.Transfer) (isFound bool) {
	const maxVisitCount = 256
	_, recent := s.getView()
	visitCount := 0
	visitRecent(recent, tableAccounts, getIndexKey(transfer.Sender.Address()), End, func(final Final, index uint32) bool {
		other := &final.Block.Transfers[index]
		if other.Sender == transfer.Sender && other.Nonce == transfer.Nonce && final.Block.Results[index] != protocol.ResultSkipped {
			isFound = final.Block.GetIDs()[index] != transfer.ComputeID(s.Chain.ID)
			return false
		}
		visitCount++
		return visitCount < maxVisitCount
	})
	return isFound
}

// FindTransaction returns the executed or failed transaction with id, or else its newest skipped one, or nil.
func (s *Store) FindTransaction(id protocol.Hash) (found *Transaction, err error) {
	err = s.visitTransactions(tableIDs, getIndexKey(id), End, func(transaction *Transaction) bool {
		if transaction.Proof.Transfer.ComputeID(s.Chain.ID) != id {
			return true
		}
		isSkipped := transaction.Proof.Result == protocol.ResultSkipped
		if found == nil || !isSkipped {
			found = transaction
		}
		return isSkipped
	})
	return found, err
}

// ListAccountTransactions returns up to count executed or failed transactions from or to address that are before
// limit, newest first. count must be positive. The page never spans a missing block: it covers the blocks from firstNumber on.
func (s *Store) ListAccountTransactions(address protocol.Address, limit Position, count int) (page []*Transaction, firstNumber uint64, err error) {
	firstNumber = s.GetFirstNumber(limit.Number)
	err = s.visitTransactions(tableAccounts, getIndexKey(address), limit, func(transaction *Transaction) bool {
		if transfer := &transaction.Proof.Transfer; transfer.Recipient == address || transfer.Sender.Address() == address {
			page = append(page, transaction)
		}
		return len(page) < count && transaction.Position.Number >= firstNumber
	})
	firstNumber = max(firstNumber, s.GetFirstNumber(limit.Number)) // Pruning may have run during the lookup.
	return slices.DeleteFunc(page, func(transaction *Transaction) bool { return transaction.Position.Number < firstNumber }), firstNumber, err
}

// visitTransactions visits the stored transactions with an index key that are before limit, newest first,
// until visit returns false.
func (s *Store) visitTransactions(table table, key uint64, limit Position, visit func(*Transaction) bool) error {
	const batchSize = 128
	current, recent := s.getView()
	if !visitRecent(recent, table, key, limit, func(final Final, index uint32) bool { return visit(final.ProveTransaction(index)) }) {
		return nil
	}
	firstRecent := Position{Number: current.Head + 1}
	if len(recent) > 0 {
		firstRecent.Number = recent[0].Block.Header.Number
	}
	if firstRecent.isBefore(limit) {
		limit = firstRecent
	}
	for epochEnd := limit.Number/epochBlockCount + 1; epochEnd > current.First/epochBlockCount; {
		positions, err := s.scanEpoch(table, key, epochEnd-1, limit, batchSize)
		if err != nil {
			return err
		}
		for _, position := range positions {
			if position.Number < current.First {
				return nil
			}
			transaction, err := s.readTransaction(position)
			if err != nil || transaction != nil && !visit(transaction) {
				return err
			}
			limit = position
		}
		if len(positions) < batchSize {
			epochEnd--
		}
	}
	return nil
}
