package state

import (
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// A Replay commits when this many transfers or blocks are pending, which bounds its memory.
const (
	maxReplayTransfers = 1 << 16
	maxReplayBlocks    = 1 << 10
)

// Replay advances a State through stored final blocks. It makes no proofs and hashes once per batch of blocks, and
// commits a batch only if the root equals that of its last block. It is not safe for concurrent use.
type Replay struct {
	state      *State
	baseNumber uint64 // of the state
	root       protocol.Hash
	blocks     []replayedBlock // pending, from number baseNumber+1
	count      int             // of pending transfers
	update     update
}

type replayedBlock struct {
	epoch     *protocol.Epoch
	transfers []protocol.Transfer
}

// NewReplay returns a replay that starts at the state's current number.
func (s *State) NewReplay() *Replay {
	number, _ := s.GetHead()
	return &Replay{state: s, baseNumber: number}
}

// AddBlock adds the next block, given its epoch and its header's number and state root. transfers must not change until Flush.
// Its errors wrap ErrStale or, like those of Flush, ErrInvalidBlock.
func (r *Replay) AddBlock(epoch *protocol.Epoch, number uint64, stateRoot protocol.Hash, transfers []protocol.Transfer) error {
	if expected := r.baseNumber + uint64(len(r.blocks)) + 1; number != expected {
		return fmt.Errorf("%w: block number is %d, expected %d", ErrStale, number, expected)
	}
	r.blocks, r.root = append(r.blocks, replayedBlock{epoch, transfers}), stateRoot
	if r.count += len(transfers); r.count >= maxReplayTransfers || len(r.blocks) == maxReplayBlocks {
		return r.Flush()
	}
	return nil
}

// Flush commits the pending blocks; call it after the last AddBlock. On an error it drops them, and the state stays at
// the end of the last valid batch.
func (r *Replay) Flush() error {
	blocks, u := r.blocks, &r.update
	if len(blocks) == 0 {
		return nil
	}
	count, number := r.count, r.baseNumber
	r.blocks, r.count = nil, 0
	newPlan := func(index int) *protocol.ExecutionPlan {
		return blocks[index].epoch.NewExecutionPlan(blocks[index].transfers)
	}
	if err := u.loadTransfers(r.state.NewView(nil), number, len(blocks), count, newPlan); err != nil {
		return err
	}
	var deposits depositChanges
	for index, block := range blocks {
		number++
		results, _ := u.buckets[index].applyTransfers(number)
		deposits.addBlock(block.epoch, block.transfers, results)
	}
	changes := u.hashFinalSlots(number)
	changes.deposits = deposits
	if root := changes.result.root; root != r.root {
		return fmt.Errorf("%w: blocks %d to %d give state root %x, expected %s", ErrInvalidBlock, r.baseNumber+1, number, root, r.root)
	}
	if err := r.state.Commit(changes); err != nil {
		return err
	}
	r.baseNumber = number
	return nil
}
