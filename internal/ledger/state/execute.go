package state

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// ErrInvalidBlock reports a block whose parts do not fit together, or whose replay gives another state root.
var ErrInvalidBlock = errors.New("invalid block")

// Block is the input of Execute.
type Block struct {
	// Number must be the view's number plus one.
	Number uint64
	// Transfers must have passed the stateless checks.
	Transfers []protocol.Transfer
	// IDs is parallel to Transfers.
	IDs []protocol.Hash
	// EndIndexes holds each bucket's Descriptor.EndIndex: they never decrease, and the last is len(Transfers).
	EndIndexes []uint32
}

// Execution is the output of Execute. It shares no memory with the input.
type Execution struct {
	// Results is parallel to Block.Transfers.
	Results []protocol.Result
	// Descriptors and Payloads, the encoded protocol.Payload values, have one entry per bucket.
	Descriptors []protocol.Descriptor
	Payloads    [][]byte
	StateRoot   protocol.Hash
	// Changes is the argument of Commit and NewView.
	Changes *ChangeSet
}

// CutBuckets returns the end indexes of bucketCount buckets whose transfer counts differ by at most one. A bucket's
// cost is nearly proportional to its transfer count (see journal/sequential-buckets.md), and no cut has a smaller
// largest bucket, so this one respects Parameters.BucketCapacity whenever any does.
func CutBuckets(transferCount, bucketCount int) []uint32 {
	endIndexes := make([]uint32, bucketCount)
	for index := range endIndexes {
		endIndexes[index] = uint32((index + 1) * transferCount / bucketCount)
	}
	return endIndexes
}

// Execute is View.Execute on the committed state.
func (s *State) Execute(block Block) (*Execution, error) { return s.NewView(nil).Execute(block) }

// Execute executes block without changing the state; several calls may run at once, and a result may be dropped.
// Its errors wrap ErrInvalidBlock or ErrStale. Before proposing or voting for the block, the caller must check that
// only listed transfers are skipped and that no Descriptor.PayloadSize exceeds max_payload_size.
func (v View) Execute(block Block) (*Execution, error) {
	if err := block.validate(); err != nil {
		return nil, err
	}
	u := v.state.spareUpdate.Swap(nil)
	if u == nil {
		u = new(update)
	}
	defer v.state.spareUpdate.Store(u)
	bucketCount := len(block.EndIndexes)
	err := u.loadTransfers(v, block.Number-1, bucketCount, len(block.Transfers), func(index int) []protocol.Transfer {
		start, end := block.getRange(index)
		return block.Transfers[start:end]
	})
	if err != nil {
		return nil, err
	}
	execution := &Execution{
		Results:     make([]protocol.Result, 0, len(block.Transfers)),
		Descriptors: make([]protocol.Descriptor, bucketCount),
		Payloads:    make([][]byte, bucketCount),
	}
	// This is the only sequential step.
	for index := range u.buckets {
		start, end := block.getRange(index)
		execution.Results = u.buckets[index].applyTransfers(execution.Results, block.Number, block.Transfers[start:end])
	}
	execution.Changes = u.hashPartitions(block.Number)
	parallel.RunWorkers(len(u.workers), bucketCount, func(worker, index int) {
		execution.encodeBucket(&block, u, &u.workers[worker], index)
	})
	execution.StateRoot = execution.Descriptors[bucketCount-1].StateRoot
	history := sha256.New()
	history.Write(u.base.history[:])
	for index := range execution.Descriptors {
		history.Write(execution.Descriptors[index].PayloadHash[:])
	}
	execution.Changes.parent, execution.Changes.result.history = v.changes, trie.Hash(history.Sum(nil))
	return execution, nil
}

// loadTransfers makes one bucket of u for each list of transfers, and loads their accounts from v.
func (u *update) loadTransfers(v View, baseNumber uint64, bucketCount, transferCount int, get func(index int) []protocol.Transfer) error {
	u.buckets = resize(u.buckets, bucketCount)
	parallel.Run(getWorkerCount(2*transferCount), bucketCount, func(index int) {
		b, touched := &u.buckets[index], protocol.GetTouchedKeys(get(index))
		b.keys, b.senders, b.recipients = touched.Keys, touched.SenderIndexes, touched.RecipientIndexes
	})
	return u.load(v, baseNumber)
}

// applyTransfers executes the bucket's transfers in the block with the given number, and appends their results.
func (b *bucket) applyTransfers(results []protocol.Result, number uint64, transfers []protocol.Transfer) []protocol.Result {
	b.readSlots()
	for i := range transfers {
		results = append(results, protocol.ApplyTransfer(&transfers[i], number, &b.slots[b.senders[i]], &b.slots[b.recipients[i]]))
	}
	b.writeSlots()
	return results
}

func (e *Execution) encodeBucket(block *Block, u *update, w *worker, index int) {
	start, end := block.getRange(index)
	proof, stateRoot := u.proveBucket(w, index)
	payload := protocol.Payload{Transfers: block.Transfers[start:end], Results: e.Results[start:end], Multiproof: proof}
	encoded := payload.Encode()
	e.Payloads[index] = encoded
	e.Descriptors[index] = protocol.Descriptor{
		StateRoot:        stateRoot,
		EndIndex:         uint32(end),
		TransactionCount: uint32(end - start),
		ResultRoot:       protocol.NewResultTree(block.IDs[start:end], payload.Results).Root(),
		PayloadSize:      uint32(len(encoded)),
		PayloadHash:      protocol.HashPayload(encoded),
	}
}

func (b *Block) getRange(bucketIndex int) (start, end int) {
	if bucketIndex > 0 {
		start = int(b.EndIndexes[bucketIndex-1])
	}
	return start, int(b.EndIndexes[bucketIndex])
}

func (b *Block) validate() error {
	if len(b.IDs) != len(b.Transfers) {
		return fmt.Errorf("%w: %d IDs for %d transfers", ErrInvalidBlock, len(b.IDs), len(b.Transfers))
	}
	if len(b.EndIndexes) == 0 {
		return fmt.Errorf("%w: no buckets", ErrInvalidBlock)
	}
	for index := range b.EndIndexes {
		if start, end := b.getRange(index); end < start {
			return fmt.Errorf("%w: bucket %d starts at index %d and ends at %d", ErrInvalidBlock, index, start, end)
		}
	}
	if end := b.EndIndexes[len(b.EndIndexes)-1]; int(end) != len(b.Transfers) {
		return fmt.Errorf("%w: the last bucket ends at index %d of %d", ErrInvalidBlock, end, len(b.Transfers))
	}
	return nil
}
