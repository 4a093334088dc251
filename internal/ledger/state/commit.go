package state

import (
	"fmt"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
)

// Commit atomically advances the state to the block that produced changes. It returns an error that wraps ErrStale,
// and changes nothing, if changes came from another State or the last committed block is not its parent.
func (s *State) Commit(changes *ChangeSet) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if changes.base != s.version {
		return fmt.Errorf("%w: change set is for another state or another block of number %d, and the state is at number %d",
			ErrStale, changes.base.number, s.number)
	}
	leafCount := 0
	for index := range changes.patches {
		leaves := changes.patches[index].leaves
		for _, snapshot := range s.snapshots {
			for i := range leaves {
				snapshot.preserveLeaf(leaves[i].id)
			}
		}
		leafCount += len(leaves)
	}
	s.tree.branches.grow(int(changes.result.branchCount - s.branchCount))
	s.tree.leaves.grow(int(changes.result.leafCount - s.leafCount))
	parallel.Run(getWorkerCount(leafCount), len(changes.patches), func(index int) { changes.patches[index].apply(s.tree) })
	s.deposits.applyChanges(&changes.deposits)
	s.tree.root, s.version, changes.parent = changes.root.id, changes.result, nil
	changes.releaseWrites()
	return nil
}

func (p *patch) apply(t *tree) {
	for i := range p.leaves {
		t.leaves.setLeaf(p.relocate(p.leaves[i].id).getLeafIndex(), &p.leaves[i].value)
	}
	for i := range p.branches {
		write := &p.branches[i]
		node := t.getBranch(p.relocate(write.id))
		node.hash, node.accountCount = write.value.hash, write.value.accountCount
		node.children = [2]nodeID{p.relocate(write.value.children[0]), p.relocate(write.value.children[1])}
	}
}
