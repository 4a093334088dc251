package blockstore

import (
	"sort"
	"sync"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore/runindex"
	"github.com/sitarapay/bucketchain/protocol"
)

// Block is an executed block with its lookup structures, each of which is computed on first use.
// It is immutable and safe for concurrent use.
type Block struct {
	protocol.Block

	// GetIDs returns the ID of each transfer.
	GetIDs func() []protocol.Hash
	// getEntries is indexed by keyKind.
	getEntries        [2]func() []runindex.Entry
	getDescriptorTree func() *protocol.MerkleTree
	getResultTrees    []func() *protocol.MerkleTree
}

// Final is a block with one of its certificates.
type Final struct {
	Certificate *protocol.Certificate
	Block       *Block
}

// Transaction is a final transaction with its proof.
type Transaction struct {
	Certificate *protocol.Certificate
	Proof       *protocol.TransactionProof
	Position    Position
}

// NewBlock retains block and ids, which is parallel to the transfers or nil. It does no work that depends on their count.
func NewBlock(chainID protocol.Hash, block *protocol.Block, ids []protocol.Hash) *Block {
	b := &Block{Block: *block, getResultTrees: make([]func() *protocol.MerkleTree, len(block.Descriptors))}
	b.GetIDs = sync.OnceValue(func() []protocol.Hash {
		if ids == nil {
			return protocol.ComputeTransferIDs(chainID, b.Transfers)
		}
		return ids
	})
	for kind := range b.getEntries {
		b.getEntries[kind] = sync.OnceValue(func() []runindex.Entry { return b.newEntries(keyKind(kind), getIndexKey) })
	}
	b.getDescriptorTree = sync.OnceValue(func() *protocol.MerkleTree { return protocol.NewDescriptorTree(b.Descriptors) })
	for bucket := range b.getResultTrees {
		b.getResultTrees[bucket] = sync.OnceValue(func() *protocol.MerkleTree {
			start, end := getBucketRange(b.Descriptors, bucket)
			return protocol.NewResultTreeWithFees(b.GetIDs()[start:end], b.Results[start:end], protocol.SlicePaidFees(b.PaidFees, int(start), int(end)))
		})
	}
	return b
}

// getWeight returns the block's memory use in transfers. A descriptor takes about as much as one.
func (b *Block) getWeight() int { return len(b.Transfers) + len(b.Descriptors) }

// PrepareLookups computes what the first receipt would wait for. Call it while the votes are collected.
func (b *Block) PrepareLookups() {
	b.getEntries[kindID]()
	b.getDescriptorTree()
	for _, getResultTree := range b.getResultTrees {
		getResultTree()
	}
}

// PrepareAccountLookups computes what the first subscriber would wait for.
func (b *Block) PrepareAccountLookups() { b.getEntries[kindAccount]() }

// FindBucket returns the bucket that holds the transaction at index, or len(descriptors) if there is none.
func FindBucket(descriptors []protocol.Descriptor, index uint32) int {
	return sort.Search(len(descriptors), func(bucket int) bool { return index < descriptors[bucket].EndIndex })
}

// ProveTransaction returns the transaction at index with its proof.
func (f Final) ProveTransaction(index uint32) *Transaction {
	b := f.Block
	bucket := FindBucket(b.Descriptors, index)
	start, _ := getBucketRange(b.Descriptors, bucket)
	descriptor := protocol.DescriptorProof{Descriptor: b.Descriptors[bucket], Path: b.getDescriptorTree().Path(bucket)}
	proof := protocol.NewTransactionProof(uint32(bucket), descriptor, b.getResultTrees[bucket](), int(index-start), b.Transfers[index], b.Results[index]).
		WithPaidFee(b.PaidFees, int(index))
	return &Transaction{Certificate: f.Certificate, Proof: &proof, Position: Position{b.Header.Number, index}}
}
