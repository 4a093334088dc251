// Package records stores what every role serves to clients and auditors: certificates, votes, fraud proofs,
// evidence, inclusion lists and timings, with a resumable sequence of events.
//
// A Store verifies nothing: callers pass verified values, except to PutVotes. Writes are unsynced unless stated.
// Values that are passed in or returned are shared and immutable.
package records

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// formatVersion 1 had no sessions.
const formatVersion = 2

// A database key is 'r', a table byte, then big-endian integers.
const (
	tableFormat      = 'f' // -> version
	tableCertificate = 'c' // number -> certificate
	tableVoid        = 'x' // height -> void certificate
	tableVotes       = 'v' // height, header hash, content hash -> voteBatch
	tableEvent       = 'e' // sequence -> certificate number
	tableMetadata    = 'm' // sequence -> Metadata
	tableData        = 'd' // sequence -> encoded record
	tableSession     = 's' // session.start -> session.last
	tableLink        = 'k' // session.start -> last of the previous session, or 0 if damage may have lost its end
	tableRepair      = 'r' // -> storage.RepairKey at the start of the current session
	tableHighest     = 'h' // -> certificate of a block that the node may lack
	tableLatest      = 'l' // -> latest number
)

// eventKeyEnd ends the scans of tableEvent, because storage.RepairKey has the same prefix.
var eventKeyEnd = []byte(storage.RepairKey)

// ErrConflict reports two final headers with one number, which means that the stake assumption has failed.
var ErrConflict = errors.New("conflicting certificates")

// Store is safe for concurrent use.
type Store struct {
	// Epochs shares the database. Its Chain is the one that Open received, with every later epoch.
	Epochs *epochstore.Store

	database  storage.Database
	chain     *protocol.Chain
	retention Retention
	latest    atomic.Pointer[protocol.Certificate]

	// writeMutex serializes the writes that assign sequences, so that they become visible in sequence order.
	// It guards prunedNumber, and is acquired before mutex.
	writeMutex   sync.Mutex
	prunedNumber uint64

	// mutex guards the fields below, and is never held during I/O. Writers of index and sessions hold both mutexes.
	mutex sync.RWMutex
	// sessions is in sequence order, and ends with the current one.
	sessions []session
	// links holds tableLink.
	links   map[uint64]uint64
	changed chan struct{}
	index   index
	timings []api.BlockTimings
}

// Open loads the store, and syncs once.
func Open(database storage.Database, chain *protocol.Chain, retention Retention) (*Store, error) {
	return OpenWithRandom(database, chain, retention, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
}

// OpenWithRandom is Open with the source of the session's first sequence, which a simulation must seed.
func OpenWithRandom(database storage.Database, chain *protocol.Chain, retention Retention, random *rand.Rand) (*Store, error) {
	if err := retention.Validate(); err != nil {
		return nil, err
	}
	startSession := func(store *Store) error { return store.startSession(random) }
	return loadStore(epochstore.Open, database, chain, retention, (*Store).upgradeFormat, (*Store).loadLatestCertificate, (*Store).loadIndex, startSession, (*Store).migrate, (*Store).deleteSupersededRecords)
}

// OpenForReading returns a store that supports only lookups of certificates and records. It converts nothing.
func OpenForReading(database storage.Database, chain *protocol.Chain) (*Store, error) {
	checkFormat := func(store *Store) error {
		_, err := store.readFormat()
		return err
	}
	return loadStore(epochstore.OpenForReading, database, chain, NewArchiveRetention(), checkFormat, (*Store).loadLatestCertificate, (*Store).loadIndex)
}

func loadStore(openEpochs func(storage.Database, *protocol.Chain) (*epochstore.Store, error), database storage.Database, chain *protocol.Chain, retention Retention, steps ...func(*Store) error) (*Store, error) {
	epochs, err := openEpochs(database, chain)
	if err != nil {
		return nil, err
	}
	store := &Store{Epochs: epochs, database: database, chain: epochs.Chain, retention: retention, changed: make(chan struct{}), index: newIndex()}
	store.latest.Store(chain.GenesisCertificate())
	for _, load := range steps {
		if err := load(store); err != nil {
			return nil, fmt.Errorf("opening records: %w", err)
		}
	}
	return store, nil
}

func makeKey(table byte, integers ...uint64) []byte {
	key := append(make([]byte, 0, 64), 'r', table)
	for _, integer := range integers {
		key = binary.BigEndian.AppendUint64(key, integer)
	}
	return key
}

// parseKey returns the first integer of a database key.
func parseKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[2:]) }

// scanIntegers is Database.Scan for a table whose keys and values are each one integer.
func (s *Store) scanIntegers(start, end []byte, visit func(key, value uint64) bool) error {
	var formatErr error
	err := s.database.Scan(start, end, func(key, value []byte) bool {
		if len(value) != 8 {
			formatErr = fmt.Errorf("%w: record %x has %d bytes, expected 8", storage.ErrFormat, key, len(value))
			return false
		}
		return visit(parseKey(key), binary.BigEndian.Uint64(value))
	})
	return errors.Join(err, formatErr)
}

// readValue returns the decoded value of key, or nil if the key does not exist.
func readValue[T any, P interface {
	*T
	protocol.Encodable
}](database storage.Database, key []byte) (P, error) {
	data, err := database.Get(key)
	if data == nil || err != nil {
		return nil, err
	}
	value := P(new(T))
	if err := protocol.Decode(data, value); err != nil {
		return nil, fmt.Errorf("record %x: %w", key, err)
	}
	return value, nil
}
