package epochstore

import (
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file stores what a node has of the epochs that may follow the latest one. Append deletes all of it.

// PutUpdate syncs a valid update under the hash of the epoch that results from it.
func (s *Store) PutUpdate(epochHash protocol.Hash, update *protocol.Update) error {
	return s.writeDurably(storage.Entry{Key: makeHashKey(tableUpdate, epochHash), Value: protocol.Encode(update)})
}

// ReadUpdate returns the update of PutUpdate, or nil.
func (s *Store) ReadUpdate(epochHash protocol.Hash) (*protocol.Update, error) {
	return readValue[protocol.Update](s.database, makeHashKey(tableUpdate, epochHash))
}

// PutApprovedEpoch syncs a record with its verified approval.
func (s *Store) PutApprovedEpoch(approved *wire.ApprovedEpoch) error {
	return s.writeDurably(storage.Entry{Key: makeHashKey(tableApproved, approved.Record.Hash()), Value: wire.Encode(approved)})
}

// readApprovedEpoch returns the proof of the latest epoch in place of its approval, which Append has deleted.
func (s *Store) readApprovedEpoch(hash protocol.Hash) (wire.Message, error) {
	if latest := s.Chain.GetLatestEpoch(); latest.RegistryHash == hash {
		return s.AnswerRequest(&wire.EpochProofsRequest{FirstIndex: latest.Index})
	}
	value, err := s.database.Get(makeHashKey(tableApproved, hash))
	if value == nil || err != nil {
		return nil, err
	}
	return wire.Decode(value)
}

// DeleteCandidates deletes the updates and approvals of epochs that no header can announce any more.
func (s *Store) DeleteCandidates(epochHashes []protocol.Hash) error {
	var deletions []storage.Entry
	for _, hash := range epochHashes {
		deletions = append(deletions, storage.Entry{Key: makeHashKey(tableUpdate, hash)}, storage.Entry{Key: makeHashKey(tableApproved, hash)})
	}
	return s.database.Write(deletions...)
}

// ScanCandidates visits each stored update and approval. It skips those of an earlier epoch, whose write has raced with Append.
func (s *Store) ScanCandidates(visitUpdate func(epochHash protocol.Hash, update *protocol.Update), visitApproved func(*wire.ApprovedEpoch)) error {
	latestHash := s.Chain.GetLatestEpoch().RegistryHash
	var updateErr, approvedErr error
	start, end := getTableRange(tableUpdate)
	scanErr := s.database.Scan(start, end, func(key, value []byte) bool {
		var update protocol.Update
		if updateErr = protocol.Decode(value, &update); updateErr == nil && update.Snapshot.Header.RegistryHash == latestHash {
			visitUpdate(protocol.Hash(key[len(start):]), &update)
		}
		return updateErr == nil
	})
	start, end = getTableRange(tableApproved)
	scanErr = errors.Join(scanErr, s.database.Scan(start, end, func(_, value []byte) bool {
		var message wire.Message
		message, approvedErr = wire.Decode(value)
		if approved, isApproved := message.(*wire.ApprovedEpoch); isApproved && approved.Record.PreviousHash == latestHash {
			visitApproved(approved)
		}
		return approvedErr == nil
	}))
	if err := errors.Join(scanErr, updateErr, approvedErr); err != nil {
		return fmt.Errorf("loading the stored updates and approvals: %w", err)
	}
	return nil
}
