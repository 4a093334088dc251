package epochstore

import (
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// tableNotice maps the hash of a notice to its encoding, while an update could make its change.
const tableNotice = 'n'

// PutNotices syncs valid notices. hashes is parallel to notices.
func (s *Store) PutNotices(hashes []protocol.Hash, notices []*protocol.Notice) error {
	entries := make([]storage.Entry, len(notices))
	for index, notice := range notices {
		entries[index] = storage.Entry{Key: makeHashKey(tableNotice, hashes[index]), Value: protocol.Encode(notice)}
	}
	return s.writeDurably(entries...)
}

// ReadNotice returns a notice of PutNotices, or nil.
func (s *Store) ReadNotice(hash protocol.Hash) (*protocol.Notice, error) {
	return readValue[protocol.Notice](s.database, makeHashKey(tableNotice, hash))
}

// ListNotices returns the hashes of the stored notices.
func (s *Store) ListNotices() (hashes []protocol.Hash, err error) {
	start, end := getTableRange(tableNotice)
	err = s.database.Scan(start, end, func(key, _ []byte) bool {
		hashes = append(hashes, protocol.Hash(key[len(start):]))
		return true
	})
	return hashes, err
}

// DeleteNotices deletes notices that change nothing any more.
func (s *Store) DeleteNotices(hashes []protocol.Hash) error {
	deletions := make([]storage.Entry, len(hashes))
	for index, hash := range hashes {
		deletions[index].Key = makeHashKey(tableNotice, hash)
	}
	return s.database.Write(deletions...)
}
