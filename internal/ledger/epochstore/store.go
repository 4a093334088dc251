// Package epochstore keeps the epochs of protocol version 3 on the disk of a node of any role, and adds each to the live
// chain that all of the node's components share. Callers pass verified values.
package epochstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// A database key is 'e', a table byte, and a big-endian index or an epoch hash. The table 'c' of earlier data is unused.
const (
	tableProof    = 'p' // index -> EpochProof, never pruned
	tableState    = 's' // index -> EpochState
	tableUpdate   = 'u' // epoch hash -> Update, until no header can announce it
	tableApproved = 'a' // epoch hash -> wire.ApprovedEpoch, likewise
)

const (
	// NeededStateCount is the count of latest epochs whose state a node needs: the current one and an announced one.
	NeededStateCount = 2
	// storedStateCount leaves a peer one more epoch to finish a download.
	storedStateCount = NeededStateCount + 1
	// MaxPageCount and maxPageSize each end a page of proofs.
	MaxPageCount = 64
	maxPageSize  = 1 << 20
)

// Store holds the epochs that final headers have announced. Its methods are safe for concurrent use, but only one
// Append may run at a time.
type Store struct {
	// Chain is live: it gains each epoch once that is durable.
	Chain *protocol.Chain

	database storage.Database
	advance  func(*protocol.Chain)
	latest   atomic.Pointer[Latest]
	// firstProof is served until it is stored.
	firstProof atomic.Pointer[protocol.EpochProof]
	lostIndex  atomic.Uint64
}

// Latest is an immutable chain with the state of its latest epoch.
type Latest struct {
	Chain *protocol.Chain
	// State is nil before version 3, and while the node catches up.
	State *protocol.EpochState
}

// Open adds the stored epochs to a copy of chain, which has the genesis and, in version 3, epoch 1. It stops before an
// epoch that has lost its proof, or a state that the node needs, so that the node obtains that epoch again.
func Open(database storage.Database, chain *protocol.Chain) (*Store, error) {
	return loadStore(database, chain, NeededStateCount)
}

// OpenForReading is Open for a command that needs no state.
func OpenForReading(database storage.Database, chain *protocol.Chain) (*Store, error) {
	return loadStore(database, chain, 0)
}

func loadStore(database storage.Database, chain *protocol.Chain, neededStateCount int) (*Store, error) {
	s, latest := &Store{database: database}, &Latest{Chain: verification.CacheSeals(chain), State: chain.GetFirstEpochState()}
	recent := []*Latest{latest}
	for latest.Chain.GetLatestEpoch().Record != nil {
		index := latest.Chain.GetLatestEpoch().Index + 1
		proof, proofErr := readValue[protocol.EpochProof](database, makeIndexKey(tableProof, index))
		state, stateErr := readValue[protocol.EpochState](database, makeIndexKey(tableState, index))
		err := errors.Join(proofErr, stateErr)
		if err == nil && proof == nil {
			break
		} else if err == nil {
			latest, err = latest.extend(proof, state)
		}
		if err != nil {
			return nil, fmt.Errorf("loading epoch %d: %w", index, err)
		}
		if recent = append(recent[max(0, len(recent)-neededStateCount):], latest); index == 2 {
			s.firstProof.Store(&protocol.EpochProof{Certificate: proof.Certificate, Record: chain.GetFirstEpochState().Record})
		}
	}
	if position := slices.IndexFunc(recent[1:], func(loaded *Latest) bool { return loaded.State == nil }); position >= 0 {
		latest = recent[position]
	}
	s.Chain, s.advance = protocol.NewLiveChain(latest.Chain)
	s.latest.Store(latest)
	return s, nil
}

// extend adds the epoch of a verified proof. state may be nil.
func (l *Latest) extend(proof *protocol.EpochProof, state *protocol.EpochState) (_ *Latest, err error) {
	extended := &Latest{State: state}
	if state == nil {
		if extended.Chain, err = protocol.ApplyEpochRecord(l.Chain, &proof.Record); err == nil {
			// A lower bound only makes the ledger keep deposits for longer.
			extended.Chain.GetLatestEpoch().CollectedDepositCount = l.Chain.GetLatestEpoch().CollectedDepositCount
		}
	} else if state.Record.Hash() != proof.Record.Hash() {
		err = fmt.Errorf("%w: the state is not that of epoch %d", protocol.ErrUncommitted, proof.Record.Index)
	} else {
		extended.Chain, err = protocol.ApplyEpochState(l.Chain, state)
	}
	return extended, err
}

func makeIndexKey(table byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{'e', table}, index)
}

func makeHashKey(table byte, hash protocol.Hash) []byte {
	return append([]byte{'e', table}, hash[:]...)
}

// getTableRange returns the keys of table as a half-open range.
func getTableRange(table byte) (start, end []byte) { return []byte{'e', table}, []byte{'e', table + 1} }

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
	return value, protocol.Decode(data, value)
}

// SelectChain returns the chain for a role's components: Chain in version 3, and otherwise genesis, which never gains an epoch.
// Either verifies each recent seal once.
func (s *Store) SelectChain(genesis *protocol.Chain) *protocol.Chain {
	if s.Chain.GetLatestEpoch().Record != nil {
		return s.Chain
	}
	return verification.CacheSeals(genesis)
}

// GetLatest returns the last announced epoch, which may not have begun.
func (s *Store) GetLatest() *Latest { return s.latest.Load() }

// Append syncs the epoch of a verified proof, and then adds it to Chain. state may be nil if the node knows of
// NeededStateCount later epochs. An error that wraps protocol.ErrUncommitted means that state is not the epoch's.
func (s *Store) Append(proof *protocol.EpochProof, state *protocol.EpochState) error {
	extended, err := s.GetLatest().extend(proof, state)
	if err != nil {
		return err
	}
	// The certificate that announces epoch 2 also proves epoch 1.
	s.NoteFirstProof(&proof.Certificate)
	if err := s.SaveFirstProof(); err != nil {
		return err
	}
	index := proof.Record.Index
	entries := []storage.Entry{
		{Key: makeIndexKey(tableProof, index), Value: protocol.Encode(proof)},
		{Key: makeIndexKey(tableState, 0), End: makeIndexKey(tableState, index+1-min(index, storedStateCount))},
	}
	if state != nil {
		entries = append(entries, storage.Entry{Key: makeIndexKey(tableState, index), Value: protocol.Encode(state)})
	}
	for _, table := range []byte{tableUpdate, tableApproved} {
		start, end := getTableRange(table)
		entries = append(entries, storage.Entry{Key: start, End: end})
	}
	if err := s.writeDurably(entries...); err != nil {
		return err
	}
	s.advance(extended.Chain)
	s.latest.Store(extended)
	if index > storedStateCount {
		extended.Chain.ListEpochs()[index-storedStateCount].ReleasePayouts()
	}
	return nil
}

func (s *Store) writeDurably(entries ...storage.Entry) error {
	if err := s.database.Write(entries...); err != nil {
		return err
	}
	return s.database.Sync()
}

// NoteFirstProof takes a verified certificate as the proof of epoch 1, if it is of that epoch and the first since Open.
// It does not block. The caller must then call SaveFirstProof.
func (s *Store) NoteFirstProof(certificate *protocol.Certificate) (isNoted bool) {
	epoch := s.Chain.GetEpoch(certificate.Header.Number)
	return epoch.Index == 1 && HasEpoch(s.Chain, &certificate.Header) && s.firstProof.Load() == nil && s.firstProof.CompareAndSwap(nil, &protocol.EpochProof{Certificate: *certificate, Record: *epoch.Record})
}

// SaveFirstProof writes the proof of NoteFirstProof, unless one is stored.
func (s *Store) SaveFirstProof() error {
	key := makeIndexKey(tableProof, 1)
	if stored, err := s.database.Get(key); stored != nil || err != nil || s.firstProof.Load() == nil {
		return err
	}
	return s.database.Write(storage.Entry{Key: key, Value: protocol.Encode(s.firstProof.Load())})
}

// ReadProofs returns a page of at most maxCount consecutive proofs from firstIndex on. It may fail with ErrLostProof.
func (s *Store) ReadProofs(firstIndex uint64, maxCount int) (*wire.EpochProofs, error) {
	page, err := s.readPage(firstIndex, maxCount)
	if err == nil && page.HasMore && len(page.Proofs) == 0 {
		err = ErrLostProof
	}
	return page, err
}

// readPage is ReadProofs with an empty page that has more in place of ErrLostProof.
func (s *Store) readPage(firstIndex uint64, maxCount int) (*wire.EpochProofs, error) {
	page, size, latestIndex := &wire.EpochProofs{}, 0, s.Chain.GetLatestEpoch().Index
	var decodeErr error
	err := s.database.Scan(makeIndexKey(tableProof, firstIndex), makeIndexKey(tableProof, math.MaxUint64), func(_, value []byte) bool {
		var proof protocol.EpochProof
		if decodeErr = protocol.Decode(value, &proof); decodeErr != nil || proof.Record.Index != firstIndex+uint64(len(page.Proofs)) {
			return false
		}
		if page.HasMore = len(page.Proofs) == maxCount || size >= maxPageSize; !page.HasMore {
			page.Proofs, size = append(page.Proofs, proof), size+len(value)
		}
		return !page.HasMore
	})
	if first := s.firstProof.Load(); firstIndex == 1 && len(page.Proofs) == 0 && first != nil {
		page.Proofs, page.HasMore = append(page.Proofs, *first), s.Chain.GetLatestEpoch().Index > 1
	}
	if nextIndex := firstIndex + uint64(len(page.Proofs)); !page.HasMore && nextIndex > 1 && nextIndex <= latestIndex && err == nil {
		page.HasMore = true
		s.lostIndex.Store(nextIndex)
	}
	return page, errors.Join(err, decodeErr)
}

// ReadState returns the state of epoch 1 or of one of the latest epochs, or nil.
func (s *Store) ReadState(index uint64) (*protocol.EpochState, error) {
	if state := s.GetLatest().State; state != nil && state.Record.Index == index {
		return state, nil
	} else if index == 1 {
		return s.Chain.GetFirstEpochState(), nil
	}
	return readValue[protocol.EpochState](s.database, makeIndexKey(tableState, index))
}

// AnswerRequest returns the answer to a request of a peer or a gateway, or nil.
func (s *Store) AnswerRequest(message wire.Message) (wire.Message, error) {
	switch request := message.(type) {
	case *wire.EpochProofsRequest:
		if page, err := s.readPage(request.FirstIndex, MaxPageCount); len(page.Proofs) > 0 || err != nil {
			return page, err
		}
	case *wire.ApprovedEpochRequest:
		return s.readApprovedEpoch(request.EpochHash)
	case *wire.UpdateRequest:
		update, err := s.ReadUpdate(request.EpochHash)
		if update == nil || err != nil {
			return nil, err
		}
		return &wire.StoredUpdate{EpochHash: request.EpochHash, Update: *update}, nil
	case *wire.EpochStateRequest:
		part := &wire.EpochStatePart{Index: request.Index, Offset: request.Offset}
		return part, s.database.View(makeIndexKey(tableState, request.Index), func(value []byte) {
			rest := value[min(int(request.Offset), len(value)):]
			part.Size, part.Data = uint32(len(value)), append(part.Data, rest[:min(len(rest), wire.EpochStatePartSize)]...)
		})
	}
	return nil, nil
}
