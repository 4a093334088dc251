package audit

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// The keys of the database. The directory's format file has the version.
const (
	accountPrefix = 'a'
	chainKey      = "chain"
	positionKey   = "position"
	findingsKey   = "findings"
	seenPrefix    = "seen/"
	// importBatchSize accounts are written at a time.
	importBatchSize = 4096
)

// position describes the stored accounts.
type position struct {
	Header protocol.Header `json:"header"`
	// Root differs from the header's after an invalid block.
	Root         protocol.Hash `json:"root"`
	AccountCount int           `json:"account_count"`
}

// followStore is the state directory of Follow.
type followStore struct {
	*storage.PebbleDatabase
	directory *storage.Directory
}

func openFollowStore(path string, chainID protocol.Hash, logger *slog.Logger) (*followStore, error) {
	directory, err := storage.OpenDirectory(path, "audit")
	if err != nil {
		return nil, err
	}
	database, err := storage.OpenDatabase(directory.GetPath("database"), storage.Profile{CacheSize: 4 << 20, MemTableSize: 64 << 20, MaxCompactions: 1}, logger)
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	s, storedID := &followStore{database, directory}, chainID
	if err = s.readJSON(chainKey, &storedID); err == nil && storedID != chainID {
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
	return errors.Join(s.PebbleDatabase.Close(), s.directory.Close())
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

func newAccountEntry(key trie.Key, account trie.Account) storage.Entry {
	return storage.Entry{Key: append([]byte{accountPrefix}, key[:]...), Value: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), account.Balance), account.Nonce)}
}

// saveBlock atomically advances the stored accounts by a block that l has executed. A crash only repeats the latest blocks.
func (s *followStore) saveBlock(l *ledger, header *protocol.Header, touched []accountKeys) error {
	entries := []storage.Entry{newJSONEntry(positionKey, position{*header, l.computeRoot(), l.accountCount})}
	for _, keys := range touched {
		for _, key := range []trie.Key{keys.sender, keys.recipient} {
			if account, exists := l.getAccount(key); exists {
				entries = append(entries, newAccountEntry(key, account))
			}
		}
	}
	return s.Write(entries...)
}

// replaceLedger stores all accounts. The store has no position until that is complete.
func (s *followStore) replaceLedger(ctx context.Context, l *ledger, header *protocol.Header) error {
	entries := []storage.Entry{{Key: []byte(positionKey)}, {Key: []byte{accountPrefix}, End: []byte{accountPrefix + 1}}}
	for index, partition := range l.partitions {
		for _, leaf := range partition {
			entries = append(entries, newAccountEntry(leaf.Key, leaf.Account))
		}
		if len(entries) >= importBatchSize || index == len(l.partitions)-1 {
			if err := cmp.Or(s.Write(entries...), ctx.Err()); err != nil {
				return err
			}
			entries = entries[:0]
		}
	}
	return cmp.Or(s.saveBlock(l, header, nil), s.Sync())
}

func (s *followStore) loadLedger(ctx context.Context, stored *position) (*ledger, error) {
	l := newLedger()
	l.reserveAccounts(stored.AccountCount)
	err := s.Scan([]byte{accountPrefix}, []byte{accountPrefix + 1}, func(key, value []byte) bool {
		l.setAccount(trie.Key(key[1:]), trie.Account{Balance: binary.BigEndian.Uint64(value), Nonce: binary.BigEndian.Uint64(value[8:])})
		return ctx.Err() == nil
	})
	if err = cmp.Or(err, ctx.Err()); err == nil && l.computeRoot() != stored.Root {
		err = fmt.Errorf("the accounts of number %d in %s are damaged; delete that directory", stored.Header.Number, s.directory.GetPath(""))
	}
	return l, err
}
