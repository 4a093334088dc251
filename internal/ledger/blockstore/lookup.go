package blockstore

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore/runindex"
	"github.com/sitarapay/bucketchain/protocol"
)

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
	visitRecent(recent, getIndexKey(kindID, id), End, func(final Final, index uint32) bool {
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
	visitRecent(recent, getIndexKey(kindAccount, transfer.Sender.Address()), End, func(final Final, index uint32) bool {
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
// The error wraps ErrPruned or ErrCorrupt if the index names a block that is not readable.
func (s *Store) FindTransaction(id protocol.Hash) (found *Transaction, err error) {
	err = s.visitTransactions(kindID, id, 0, End, func(transaction *Transaction) bool {
		if transaction.Proof.Transfer.ComputeID(s.Chain.ID) != id {
			return true
		}
		isSkipped := transaction.Proof.Result == protocol.ResultSkipped
		if found == nil || !isSkipped {
			found = transaction
		}
		return isSkipped
	})
	if err != nil { // A block in memory needs no index.
		if recent := s.FindRecentTransaction(id); recent != nil {
			return recent, nil
		}
	}
	return found, err
}

// ListAccountTransactions returns up to count executed or failed transactions that involve address and are above the
// number after and before limit, newest first. count must be positive. The page never spans a missing block: every block
// from firstNumber on is stored.
func (s *Store) ListAccountTransactions(address protocol.Address, after uint64, limit Position, count int) (page []*Transaction, firstNumber uint64, err error) {
	firstNumber = s.GetFirstNumber(limit.Number)
	err = s.visitTransactions(kindAccount, address, max(firstNumber, min(after, End.Number)+1), limit, func(transaction *Transaction) bool {
		if transaction.Proof.Transfer.InvolvesAccount(address) {
			page = append(page, transaction)
		}
		return len(page) < count
	})
	if raised := s.GetFirstNumber(limit.Number); raised > firstNumber { // Pruning has run during the lookup.
		if firstNumber = raised; errors.Is(err, ErrPruned) {
			err = nil
		}
	}
	return slices.DeleteFunc(page, func(transaction *Transaction) bool { return transaction.Position.Number < firstNumber }), firstNumber, err
}

// visitRecent visits key's positions before limit, newest first. It returns false once visit has.
func visitRecent(recent []Final, key uint64, limit Position, visit func(Final, uint32) bool) bool {
	for _, final := range slices.Backward(recent) {
		entries := final.Block.getEntries[key&1]()
		entries = entries[sort.Search(len(entries), func(index int) bool { return entries[index].Key >= key }):]
		for ; len(entries) > 0 && entries[0].Key == key; entries = entries[1:] {
			if entries[0].Value > limit.encode() && !visit(final, decodePosition(entries[0].Value).Index) {
				return false
			}
		}
	}
	return true
}

// visitTransactions visits the stored transactions with the index key of value from firstNumber on and before limit, newest first,
// until visit returns false.
func (s *Store) visitTransactions(kind keyKind, value [32]byte, firstNumber uint64, limit Position, visit func(*Transaction) bool) error {
	repairedCount := s.indexer.repairedDamageCount.Load()
	current, recent := s.getView()
	recent = s.indexer.selectUnindexed(recent)
	start := sort.Search(len(recent), func(index int) bool { return recent[index].Block.Header.Number >= firstNumber })
	if !visitRecent(recent[start:], getIndexKey(kind, value), limit, func(final Final, index uint32) bool { return visit(final.ProveTransaction(index)) }) || start > 0 {
		return nil
	}
	numbers := Range{First: max(firstNumber, current.First), Last: min(limit.Number, current.Head)}
	if len(recent) > 0 {
		numbers.Last = min(numbers.Last, recent[0].Block.Header.Number-1)
	}
	const batchSize = 32
	key := s.indexer.secret.getRunKey(kind, value)
	for previous := max(limit.encode(), Position{Number: numbers.Last + 1}.encode()); ; {
		values, err := s.indexer.index.Find(numbers, runindex.Entry{Key: key, Value: previous + 1}, batchSize)
		if errors.Is(err, runindex.ErrDamaged) {
			s.Logger.Error("rebuilding a part of the index", "error", err)
		} else if err != nil {
			return err
		}
		if s.indexer.index.GetDamageCount() != repairedCount {
			return fmt.Errorf("%w: a part of the index is being rebuilt", ErrCorrupt)
		}
		for _, previous = range values {
			if decodePosition(previous).Number < numbers.First {
				return nil
			}
			if transaction, err := s.readTransaction(decodePosition(previous)); err != nil || !visit(transaction) {
				return err
			}
		}
		if len(values) < batchSize {
			return nil
		}
	}
}
