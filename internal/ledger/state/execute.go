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
	// Epoch is that of Number.
	Epoch *protocol.Epoch
}

// Execution is the output of Execute. It shares no memory with the input.
type Execution struct {
	// Results is parallel to Block.Transfers.
	Results []protocol.Result
	// PaidFees is as in protocol.Block.
	PaidFees []uint64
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
	err := u.loadTransfers(v, block.Number-1, bucketCount, len(block.Transfers), func(index int) *protocol.ExecutionPlan {
		start, end := block.getRange(index)
		return block.Epoch.NewExecutionPlan(block.Transfers[start:end])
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
		results, paidFees := u.buckets[index].applyTransfers(block.Number)
		execution.PaidFees = protocol.AppendPaidFees(execution.PaidFees, len(execution.Results), paidFees, len(results))
		execution.Results = append(execution.Results, results...)
	}
	execution.Changes = u.hashPartitions(block.Number)
	execution.Changes.deposits.addBlock(block.Epoch, block.Transfers, execution.Results)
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

// loadTransfers makes one bucket of u for each plan, and loads their accounts from v.
func (u *update) loadTransfers(v View, baseNumber uint64, bucketCount, transferCount int, newPlan func(index int) *protocol.ExecutionPlan) error {
	u.buckets = resize(u.buckets, bucketCount)
	parallel.Run(getWorkerCount(2*transferCount), bucketCount, func(index int) {
		plan := newPlan(index)
		u.buckets[index].keys, u.buckets[index].plan = plan.Keys, plan
	})
	return u.load(v, baseNumber)
}

// applyTransfers executes the bucket's transfers in the block with the given number. It releases the plan, which refers to them.
func (b *bucket) applyTransfers(number uint64) (results []protocol.Result, paidFees []uint64) {
	b.readSlots()
	results, paidFees = b.plan.Execute(b.slots, number)
	b.writeSlots()
	b.plan = nil
	return results, paidFees
}

func (e *Execution) encodeBucket(block *Block, u *update, w *worker, index int) {
	start, end := block.getRange(index)
	proof, stateRoot := u.proveBucket(w, index)
	payload := protocol.Payload{Transfers: block.Transfers[start:end], Results: e.Results[start:end], PaidFees: protocol.SlicePaidFees(e.PaidFees, start, end), Multiproof: proof}
	encoded := payload.Encode()
	e.Payloads[index] = encoded
	e.Descriptors[index] = protocol.Descriptor{
		StateRoot:        stateRoot,
		EndIndex:         uint32(end),
		TransactionCount: uint32(end - start),
		ResultRoot:       protocol.NewResultTreeWithFees(block.IDs[start:end], payload.Results, payload.PaidFees).Root(),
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
