package state

import (
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// ErrIncompleteSnapshot reports a call of Builder.Finish before every chunk was added.
var ErrIncompleteSnapshot = errors.New("incomplete snapshot")

// Builder loads a State from the chunks of a snapshot. Call AddChunk from several goroutines to use several cores.
type Builder struct {
	manifest  *Manifest
	assembler assembler
	state     *State // set by Finish, under assembler.mutex
	// deposits holds the added chunks of deposits by index, under assembler.mutex.
	deposits map[int][]protocol.Transfer
}

// NewBuilder returns a builder for manifest, whose Number and Root the caller must have authenticated.
func NewBuilder(manifest *Manifest) *Builder {
	return &Builder{manifest: manifest, deposits: map[int][]protocol.Transfer{}, assembler: assembler{tree: new(tree), roots: make([]nodeID, len(manifest.hashes))}}
}

// AddChunk verifies and adds an untrusted chunk, in any order, and does not retain its bytes.
// An invalid or repeated chunk changes nothing; only an invalid one is an error.
func (b *Builder) AddChunk(index int, chunk []byte) error {
	if index >= len(b.manifest.chunks) && index < b.manifest.GetChunkCount() {
		deposits, err := b.manifest.decodeDepositChunk(index, chunk)
		if err == nil {
			b.assembler.mutex.Lock()
			defer b.assembler.mutex.Unlock()
			b.deposits[index] = deposits
		}
		return err
	}
	s := subtreePool.Get().(*subtree)
	defer subtreePool.Put(s)
	if err := b.manifest.decodeChunk(index, chunk, s); err != nil {
		return err
	}
	if err := b.assembler.addSubtree(b.manifest.chunks[index], s); err != nil {
		return fmt.Errorf("%w: chunk %d: %w", ErrInvalidSnapshot, index, err)
	}
	return nil
}

// Finish returns the state, or an error that wraps ErrIncompleteSnapshot, after which more chunks may be added.
func (b *Builder) Finish() (*State, error) {
	b.assembler.mutex.Lock()
	defer b.assembler.mutex.Unlock()
	for index, subtreeIndex := range b.manifest.chunks {
		if b.assembler.roots[subtreeIndex] == emptyID {
			return nil, fmt.Errorf("%w: chunk %d of %d is missing", ErrIncompleteSnapshot, index, b.manifest.GetChunkCount())
		}
	}
	var deposits []protocol.Transfer
	for index := len(b.manifest.chunks); index < b.manifest.GetChunkCount(); index++ {
		if b.deposits[index] == nil {
			return nil, fmt.Errorf("%w: chunk %d of %d is missing", ErrIncompleteSnapshot, index, b.manifest.GetChunkCount())
		}
		deposits = append(deposits, b.deposits[index]...)
	}
	if b.state == nil {
		b.state = assembleState(&b.assembler, b.manifest.cut, b.manifest.Number)
		b.state.deposits = depositQueue{b.manifest.deposits.ChainID, b.state.deposits.droppedCount - uint64(len(deposits)), deposits}
	}
	return b.state, nil
}
