package state

import (
	"slices"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Snapshot is a view of a State at one block number that later commits do not change. While it is open, every commit
// saves the old value of each account that it changes for the first time, so close it promptly.
type Snapshot struct {
	Number uint64
	Root   trie.Hash

	state         *State
	manifest      []byte
	chunks        []snapshotChunk
	depositChunks [][]byte
	leafCount     uint32                  // leaves with this index or a higher one were created later
	overwritten   map[nodeID]trie.Account // guarded by state.mutex; nil once closed
}

type snapshotChunk struct {
	root         nodeID
	accountCount uint32
}

// OpenSnapshot returns a view of the current state. It takes time proportional to the number of chunks and queued deposits.
func (s *State) OpenSnapshot() *Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := newCut(s.tree.root, func(id nodeID, _ int) ([2]nodeID, bool) {
		if s.tree.getAccountCount(id) <= maxChunkAccounts {
			return [2]nodeID{}, false
		}
		return s.tree.getBranch(id).children, true
	})
	snapshot := &Snapshot{
		Number: s.number, Root: s.root, state: s, manifest: encodeManifest(s.number, s.root, s.deposits.getRange(), s.tree, c), depositChunks: s.encodeDepositChunks(),
		leafCount: uint32(s.tree.leaves.length), overwritten: map[nodeID]trie.Account{},
	}
	for index := range c.subtrees {
		if id := c.getSubtree(index).value; id != emptyID {
			snapshot.chunks = append(snapshot.chunks, snapshotChunk{id, s.tree.getAccountCount(id)})
		}
	}
	s.snapshots = append(s.snapshots, snapshot)
	return snapshot
}

// GetManifest returns the encoded manifest, for DecodeManifest. The caller must not modify it.
func (s *Snapshot) GetManifest() []byte { return s.manifest }

// GetChunkCount returns the number of chunks.
func (s *Snapshot) GetChunkCount() int { return len(s.chunks) + len(s.depositChunks) }

// EncodeChunk returns a chunk, for Builder.AddChunk. index must be below GetChunkCount. A closed snapshot returns nil.
func (s *Snapshot) EncodeChunk(index int) []byte {
	s.state.mutex.RLock()
	defer s.state.mutex.RUnlock()
	if s.overwritten == nil {
		return nil
	}
	if index >= len(s.chunks) {
		return s.depositChunks[index-len(s.chunks)]
	}
	chunk := make([]byte, 0, s.chunks[index].accountCount*recordSize)
	s.state.tree.visitLeaves(s.chunks[index].root, func(id nodeID) {
		if id.getLeafIndex() >= s.leafCount {
			return
		}
		leaf := s.state.tree.getLeaf(id)
		if account, ok := s.overwritten[id]; ok {
			leaf.Account = account
		}
		chunk = appendAccount(chunk, &leaf)
	})
	return chunk
}

// Close releases the snapshot. It may be called more than once.
func (s *Snapshot) Close() {
	s.state.mutex.Lock()
	defer s.state.mutex.Unlock()
	s.overwritten = nil
	s.state.snapshots = slices.DeleteFunc(s.state.snapshots, func(other *Snapshot) bool { return other == s })
}

// preserveLeaf must be called under the state's write lock, before the leaf id changes.
func (s *Snapshot) preserveLeaf(id nodeID) {
	if _, ok := s.overwritten[id]; !ok && id.getLeafIndex() < s.leafCount {
		s.overwritten[id] = s.state.tree.getLeaf(id).Account
	}
}
