package blockstore

import (
	"errors"
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file stores what the next blocks depend on, besides the head.

// PutVoid durably stores the latest void certificate.
func (t tables) PutVoid(void *protocol.VoidCertificate) error {
	if err := t.database.Write(newRecordEntry(makeKey(tableVoid), void)); err != nil {
		return err
	}
	return t.database.Sync()
}

// GetVoid returns the latest void certificate if it voids a child of the head, and otherwise nil.
func (s *Store) GetVoid() (*protocol.VoidCertificate, error) {
	void := &protocol.VoidCertificate{}
	if _, err := s.getRecord(makeKey(tableVoid), void); err != nil || void.ParentHash != s.GetHead().Header.Hash() {
		return nil, err
	}
	// A void certificate from before a migration does not count after it.
	if migration := s.Chain.GetMigration(); migration != nil && void.ParentHash == migration.Last.Header.Hash() && s.Chain.GetChildEpoch(&migration.Last.Header).VerifyVoidCertificate(void) != nil {
		return nil, nil
	}
	return void, nil
}

func makeListKey(list *protocol.CertifiedList) []byte {
	return makeKey(tableLists, list.Proposal.Slot, uint64(list.Proposal.Author))
}

// PutList stores a certified list, unsynced. The next final block's sync covers it.
func (t tables) PutList(list *protocol.CertifiedList) error {
	return t.database.Write(newRecordEntry(makeListKey(list), list))
}

// DeleteLists deletes lists, unsynced.
func (t tables) DeleteLists(lists []*protocol.CertifiedList) error {
	if len(lists) == 0 {
		return nil
	}
	entries := make([]storage.Entry, len(lists))
	for index, list := range lists {
		entries[index].Key = makeListKey(list)
	}
	return t.database.Write(entries...)
}

// GetLists returns the stored lists, by slot and author.
func (t tables) GetLists() (lists []*protocol.CertifiedList, err error) {
	scanErr := t.database.Scan(makeKey(tableLists), makeKey(tableLists, math.MaxUint64), func(_, value []byte) bool {
		list := &protocol.CertifiedList{}
		lists, err = append(lists, list), decodeRecord(value, list)
		return err == nil
	})
	return lists, errors.Join(err, scanErr)
}

// FindLists returns the stored lists whose proposals have one of hashes.
func (t tables) FindLists(hashes protocol.ListSet) (found []protocol.CertifiedList, _ error) {
	lists, err := t.GetLists()
	if err != nil {
		return nil, err
	}
	for _, list := range lists {
		if slices.Contains(hashes, list.Proposal.Hash()) {
			found = append(found, *list)
		}
	}
	return found, nil
}
