// Package state holds a producer's copy of every account. It executes blocks into bucket payloads, commits final
// blocks, proves accounts, and writes and loads snapshots. docs/state-trie.md describes the formats.
//
// Every method is safe for concurrent use and deterministic. Large inputs are processed on all cores; small inputs
// start no goroutine.
package state

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// ErrStale reports a block or change set that does not follow the state's current number.
var ErrStale = errors.New("input does not follow the current state")

// State is the set of all accounts after a final block. Create one with Build, a Builder or ReadSnapshot.
type State struct {
	mutex sync.RWMutex // guards the next three fields, and the open snapshots' overwritten maps
	version
	deposits  depositQueue
	snapshots []*Snapshot

	// spareUpdate keeps the scratch memory of the last Execute, which a sync.Pool would often drop.
	spareUpdate atomic.Pointer[update]
}

// AccountProof is the state of one key with its proof, valid for the final block Number.
type AccountProof struct {
	Number uint64
	Root   trie.Hash
	Slot   trie.Slot
	Proof  []byte
}

// GetHead returns the number of the last committed block and the state root after it.
func (s *State) GetHead() (number uint64, root trie.Hash) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.number, s.root
}

// IsAfter reports whether the last committed block has the number and state root of header.
func (s *State) IsAfter(header *protocol.Header) bool {
	number, root := s.GetHead()
	return number == header.Number && root == header.StateRoot
}

// GetAccountCount returns the number of existing accounts.
func (s *State) GetAccountCount() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tree.leaves.length
}

// GetAccount returns the state of key. On a large state, View.GetAccounts is several times faster per key.
func (s *State) GetAccount(key trie.Key) trie.Slot {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.findSlot(key)
}

func (s *State) findSlot(key trie.Key) trie.Slot {
	var slots [1]trie.Slot
	r, _ := s.NewView(nil).newReader()
	r.findSlots([]trie.Key{key}, slots[:])
	return slots[0]
}

var proofWriters = sync.Pool{New: func() any { return new(trie.ProofWriter) }}

// Prove returns the state of key with a proof of presence or absence that trie.VerifyProof accepts.
func (s *State) Prove(key trie.Key) AccountProof {
	writer := proofWriters.Get().(*trie.ProofWriter)
	defer proofWriters.Put(writer)
	writer.Reset()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	s.tree.writeProof(writer, s.tree.root, []trie.Key{key}, 0)
	return AccountProof{Number: s.number, Root: s.root, Slot: s.findSlot(key), Proof: writer.AppendProof(nil)}
}

// Release returns the state's memory at once. The state then has no account, and its open snapshots are closed.
func (s *State) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, snapshot := range s.snapshots {
		snapshot.overwritten = nil
	}
	s.tree.branches.release()
	s.tree.leaves.release()
	s.version, s.deposits, s.snapshots = version{tree: new(tree)}, depositQueue{}, nil
}
