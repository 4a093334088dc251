package state

import (
	"fmt"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/platform/prefetch"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// View is the state after an executed block, which need not be committed. It stays valid while that block and its
// ancestors are committed, and is stale once any other block is. It holds no resources.
type View struct {
	state   *State
	changes *ChangeSet
}

// NewView returns the state after the block that produced changes. With nil, the view follows the committed state.
func (s *State) NewView(changes *ChangeSet) View { return View{s, changes} }

// GetAccounts returns the account at each address. A stale view has no accounts.
func (v View) GetAccounts(addresses []protocol.Address) []trie.Slot {
	keys, slots := computeTrieKeys(addresses), make([]trie.Slot, len(addresses))
	v.state.mutex.RLock()
	defer v.state.mutex.RUnlock()
	if r, err := v.newReader(); err == nil {
		r.findSlots(keys, slots)
	}
	return slots
}

// computeTrieKeys is protocol.ComputeTrieKeys, on all cores if there are many addresses.
func computeTrieKeys(addresses []protocol.Address) []trie.Key {
	const chunkSize = 4096
	if len(addresses) <= chunkSize {
		return protocol.ComputeTrieKeys(addresses)
	}
	keys := make([]trie.Key, len(addresses))
	_ = parallel.RunChunks(len(keys), chunkSize, func(start, end int) error {
		copy(keys[start:], protocol.ComputeTrieKeys(addresses[start:end]))
		return nil
	})
	return keys
}

// reader reads a tree through uncommitted change sets. It is valid while the state stays locked.
type reader struct {
	version
	root   nodeRef
	layers []*ChangeSet // newest first
}

// nodeRef is a node with the location of its current value.
type nodeRef struct {
	id nodeID
	location
}

// location names a write of reader.layers[layer-1]. Layer 0 is the tree.
// In a change set's own writes, layer 1 is that change set, layer 2 its parent, and so on.
type location struct {
	layer, patch uint16
	index        uint32
}

// newReader needs the state's lock. It cannot fail for a view of the committed state.
func (v View) newReader() (*reader, error) {
	r := &reader{version: v.state.version, root: nodeRef{id: v.state.tree.root}}
	if v.changes == nil || v.changes.result == r.version {
		return r, nil
	}
	for changes := v.changes; changes != nil && changes.base.tree == r.tree; changes = changes.parent {
		if r.layers = append(r.layers, changes); changes.base == r.version {
			r.version, r.root = v.changes.result, nodeRef{v.changes.root.id, r.resolveLocation(1, v.changes.root.location)}
			return r, nil
		}
	}
	return nil, fmt.Errorf("%w: block %d does not descend from the committed block %d", ErrStale, v.changes.result.number, r.number)
}

// getBranch returns a branch, whose children only getChild may read.
func (r *reader) getBranch(ref nodeRef) *branch {
	if ref.layer == 0 {
		return r.tree.getBranch(ref.id)
	}
	return &r.layers[ref.layer-1].patches[ref.patch].branches[ref.index].value
}

func (r *reader) getLeaf(ref nodeRef) trie.Leaf {
	if ref.layer == 0 {
		return r.tree.getLeaf(ref.id)
	}
	return *r.getUncommittedLeaf(ref)
}

func (r *reader) getUncommittedLeaf(ref nodeRef) *trie.Leaf {
	return &r.layers[ref.layer-1].patches[ref.patch].leaves[ref.index].value
}

func (r *reader) getChild(ref nodeRef, bit int) nodeRef {
	if ref.layer == 0 {
		return nodeRef{id: r.tree.getBranch(ref.id).children[bit]}
	}
	p := &r.layers[ref.layer-1].patches[ref.patch]
	write := &p.branches[ref.index]
	return nodeRef{p.relocate(write.value.children[bit]), r.resolveLocation(ref.layer, write.sources[bit])}
}

// resolveLocation converts a location that the given layer stores. An ancestor beyond r.layers has been committed.
func (r *reader) resolveLocation(layer uint16, stored location) location {
	if stored.layer == 0 || int(stored.layer+layer-1) > len(r.layers) {
		return location{}
	}
	return location{stored.layer + layer - 1, stored.patch, stored.index}
}

// prefetchNode starts to load a node. A dependent cache miss costs 20 times as much (see journal/state-trie.md).
func (r *reader) prefetchNode(ref nodeRef) {
	if ref.id.isBranch() {
		prefetch.Load(r.getBranch(ref))
	} else if ref.id.isLeaf() && ref.layer == 0 {
		prefetch.Load(r.tree.leaves.get(ref.id.getLeafIndex()))
	} else if ref.id.isLeaf() {
		prefetch.Load(r.getUncommittedLeaf(ref))
	}
}

// lookupWidth is the number of keys that findSlots advances together, so that their cache misses overlap.
const lookupWidth = 128

// findStarts sets refs[i] to a node on the path of keys[i], and depths[i], which must be zero, to its depth.
func (r *reader) findStarts(keys []trie.Key, refs []nodeRef, depths []int) {
	for i := range refs {
		refs[i] = r.root
	}
	// A shortcut would bypass the writes of uncommitted blocks.
	if len(r.layers) > 0 || r.tree.shortcuts == nil {
		return
	}
	for i := range keys {
		prefetch.Load(r.tree.getShortcut(&keys[i]))
	}
	for i := range keys {
		if id := *r.tree.getShortcut(&keys[i]); id != emptyID {
			refs[i], depths[i] = nodeRef{id: id}, r.tree.shortcutDepth
			r.prefetchNode(refs[i])
		}
	}
}

// findSlots sets slots[i], which must be zero, to the state of keys[i].
func (r *reader) findSlots(keys []trie.Key, slots []trie.Slot) {
	// A look-up costs a sixteenth of a key's execution.
	parallel.Run(getWorkerCount(len(keys)/16), (len(keys)+lookupWidth-1)/lookupWidth, func(group int) {
		keys, slots := keys[group*lookupWidth:], slots[group*lookupWidth:]
		var buffer [lookupWidth]nodeRef
		refs := buffer[:min(len(keys), lookupWidth)]
		var startDepths [lookupWidth]int
		r.findStarts(keys[:len(refs)], refs, startDepths[:])
		for step, active := 0, true; active; step++ {
			active = false
			for i, ref := range refs {
				if ref.id.isBranch() {
					refs[i], active = r.getChild(ref, keys[i].GetBit(startDepths[i]+step)), true
					r.prefetchNode(refs[i])
				}
			}
		}
		for i, ref := range refs {
			if !ref.id.isLeaf() {
				continue
			}
			if leaf := r.getLeaf(ref); leaf.Key == keys[i] {
				slots[i] = trie.Slot{Account: leaf.Account, Exists: true}
			}
		}
	})
}
