package audit

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/platform/storage/segmentdb"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// The keys of the database. The directory's format file has the version.
const (
	recordPrefix = "z/"
	chainKey     = "chain"
	positionKey  = "position"
	findingsKey  = "findings"
	seenPrefix   = "seen/"
)

// A record is a sequence of keys, each with a balance and a nonce. Later ones replace earlier ones. With one database key for
// each account, compactions would use a whole core.
const (
	leafSize       = 48
	fullRecordSize = 256 << 10
)

// sponsoredCountKey holds the SponsoredCount of the preceding key as its balance. No address is known to hash to it.
var sponsoredCountKey = trie.Key([]byte("the preceding sponsored count..."))

// position describes the stored accounts.
type position struct {
	Header protocol.Header `json:"header"`
	// Root differs from the header's after an invalid block.
	Root         protocol.Hash `json:"root"`
	AccountCount int           `json:"account_count"`
	// The records from FirstSequence up to EndSequence hold the accounts. LeafCount counts their leaves, and 1 for each record.
	FirstSequence uint64 `json:"first_sequence"`
	EndSequence   uint64 `json:"end_sequence"`
	LeafCount     int    `json:"leaf_count"`
}

// followStore is the state directory of Follow.
type followStore struct {
	*segmentdb.Database
	directory *storage.Directory
	// position is zero in a new store.
	position position
}

func openFollowStore(path string, chainID protocol.Hash, logger *slog.Logger) (*followStore, error) {
	directory, err := storage.OpenDirectory(path, "audit")
	if err != nil {
		return nil, err
	}
	database, err := segmentdb.Open(directory.GetPath(""), segmentdb.HostProfile, logger)
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	s, storedID := &followStore{Database: database, directory: directory}, chainID
	if err = cmp.Or(s.readJSON(chainKey, &storedID), s.readJSON(positionKey, &s.position)); err == nil && storedID != chainID {
		err = fmt.Errorf("%s holds chain %s, expected %s; use another directory", path, storedID, chainID)
	} else if err == nil {
		err = s.Write(newJSONEntry(chainKey, chainID))
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *followStore) Close() error {
	return errors.Join(s.Database.Close(), s.directory.Close())
}

// readJSON leaves value unchanged if key does not exist.
func (s *followStore) readJSON(key string, value any) error {
	encoded, err := s.Get([]byte(key))
	if encoded == nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

func newJSONEntry(key string, value any) storage.Entry {
	encoded, _ := json.Marshal(value) // No stored type can fail.
	return storage.Entry{Key: []byte(key), Value: encoded}
}

func makeRecordKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(recordPrefix), sequence)
}

func appendLeaf(record []byte, key trie.Key, account trie.Account) []byte {
	record = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(record, key[:]...), account.Balance), account.Nonce)
	if account.SponsoredCount != 0 {
		record = appendLeaf(record, sponsoredCountKey, trie.Account{Balance: account.SponsoredCount})
	}
	return record
}

// addRecord returns the entry of the next record.
func (p *position) addRecord(record []byte) storage.Entry {
	p.EndSequence, p.LeafCount = p.EndSequence+1, p.LeafCount+len(record)/leafSize+1
	return storage.Entry{Key: makeRecordKey(p.EndSequence - 1), Value: record}
}

// saveBlock atomically advances the stored accounts by a block that l has executed. A crash only repeats the latest blocks.
func (s *followStore) saveBlock(ctx context.Context, l *ledger, header *protocol.Header, touched []accountKeys) error {
	if s.position.LeafCount > 2*l.accountCount {
		return s.replaceLedger(ctx, l, header)
	}
	var record []byte
	if treasury, exists := l.getAccount(treasuryKey); exists && len(touched) > 0 {
		record = appendLeaf(record, treasuryKey, treasury)
	}
	for _, keys := range touched {
		for _, key := range []trie.Key{keys.sender, keys.recipient, keys.additional} {
			if account, exists := l.getAccount(key); exists {
				record = appendLeaf(record, key, account)
			}
		}
	}
	return s.savePosition(l, header, s.position.addRecord(record))
}

func (s *followStore) savePosition(l *ledger, header *protocol.Header, entries ...storage.Entry) error {
	s.position.Header, s.position.Root, s.position.AccountCount = *header, l.computeRoot(), l.accountCount
	return s.Write(append(entries, newJSONEntry(positionKey, s.position))...)
}

// replaceLedger appends all accounts, and then deletes the earlier records.
func (s *followStore) replaceLedger(ctx context.Context, l *ledger, header *protocol.Header) error {
	next := position{FirstSequence: s.position.EndSequence + 1, EndSequence: s.position.EndSequence + 1}
	var record []byte
	for _, partition := range l.partitions {
		for _, leaf := range partition {
			record = appendLeaf(record, leaf.Key, leaf.Account)
		}
		if len(record) >= fullRecordSize {
			if err := cmp.Or(s.Write(next.addRecord(record)), ctx.Err()); err != nil {
				return err
			}
			record = record[:0]
		}
	}
	s.position = next
	return s.savePosition(l, header, s.position.addRecord(record), storage.Entry{Key: makeRecordKey(0), End: makeRecordKey(s.position.FirstSequence)})
}

func (s *followStore) loadLedger(ctx context.Context) (*ledger, error) {
	l, stored := newLedger(), &s.position
	l.reserveAccounts(stored.AccountCount)
	err := s.Scan(makeRecordKey(stored.FirstSequence), makeRecordKey(stored.EndSequence), func(_, record []byte) bool {
		var last trie.Leaf
		for leaf := range slices.Chunk(record[:len(record)-len(record)%leafSize], leafSize) { // The root check detects a truncated record.
			if key, balance := trie.Key(leaf), binary.BigEndian.Uint64(leaf[leafSize-16:]); key == sponsoredCountKey {
				last.SponsoredCount = balance
			} else {
				last = trie.Leaf{Key: key, Account: trie.Account{Balance: balance, Nonce: binary.BigEndian.Uint64(leaf[leafSize-8:])}}
			}
			l.setAccount(last.Key, last.Account)
		}
		return ctx.Err() == nil
	})
	if err = cmp.Or(err, ctx.Err()); err == nil && l.computeRoot() != stored.Root {
		err = fmt.Errorf("the accounts of number %d in %s are damaged; delete that directory", stored.Header.Number, s.directory.GetPath(""))
	}
	return l, err
}
