package blockstore

import (
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/protocol"
)

// A resubmitted batch has its transfers in few buckets, and would hash a whole bucket for each transfer without a
// cache (journal/crash-scenarios.md). The buckets take at most a few times max_payload_size.
const (
	cachedOutlineCount = 64
	cachedBucketCount  = 8
)

// outline is a stored final block without its transfers. It is immutable.
type outline struct {
	record     *finalRecord
	key        bodyKey
	endIndexes []uint32
	// descriptors and descriptorTree are loaded only if the record has no EndIndexes or a bucket has no descriptor proof.
	descriptors    []protocol.Descriptor
	descriptorTree *protocol.MerkleTree
}

// provableBucket is a stored bucket with its descriptor proof and result tree. It is immutable.
type provableBucket struct {
	storedBucket
	results  []protocol.Result
	paidFees []uint64
	tree     *protocol.MerkleTree
}

// readTransaction proves a final transaction, with the errors of GetFinal. It reads only the transaction's bucket.
func (s *Store) readTransaction(position Position) (transaction *Transaction, err error) {
	_, recent := s.getView()
	if final, isRecent := findRecent(recent, position.Number); isRecent {
		return final.ProveTransaction(position.Index), nil
	}
	err = s.readStored(position.Number, func() error {
		block, err := s.proofs.readOutline(position.Number)
		if err != nil {
			return err
		}
		bucketIndex, start, end := block.findBucket(position.Index)
		if start == end {
			return fmt.Errorf("%w: number %d has no transaction %d", ErrCorrupt, position.Number, position.Index)
		}
		bucket, err := s.proofs.readProvableBucket(block, bucketIndex, start, end)
		if err != nil {
			return err
		}
		index := int(position.Index - start)
		proof := protocol.NewTransactionProof(uint32(bucketIndex), *bucket.descriptor, bucket.tree, index, bucket.transfers[index], bucket.results[index]).
			WithPaidFee(bucket.paidFees, index)
		transaction = &Transaction{Certificate: &block.record.Certificate, Proof: &proof, Position: position}
		return nil
	})
	return transaction, err
}

// proofCache reads the parts of stored blocks that a transaction proof needs, and keeps the latest ones.
type proofCache struct {
	tables   *tables
	chainID  protocol.Hash
	outlines *lru.Cache[uint64, *outline]
	buckets  *lru.Cache[Position, *provableBucket]
}

func (p *proofCache) readOutline(number uint64) (*outline, error) {
	if block, isCached := p.outlines.Get(number); isCached {
		return block, nil
	}
	record, err := p.tables.readFinalRecord(number)
	if err != nil {
		return nil, err
	}
	block := &outline{record: record, key: getBodyKey(&record.Certificate.Header), endIndexes: record.EndIndexes}
	if len(block.endIndexes) == 0 {
		return p.loadDescriptors(block)
	}
	p.outlines.Add(number, block)
	return block, nil
}

// loadDescriptors returns block if it has its descriptors, and otherwise a copy with them, which it caches.
func (p *proofCache) loadDescriptors(block *outline) (*outline, error) {
	if block.descriptorTree != nil {
		return block, nil
	}
	var body struct{ Descriptors []protocol.Descriptor }
	if err := p.tables.requireRecord(block.key.encode(), &body); err != nil {
		return nil, err
	}
	endIndexes := make([]uint32, len(body.Descriptors))
	for index := range endIndexes {
		endIndexes[index] = body.Descriptors[index].EndIndex
	}
	block = &outline{block.record, block.key, endIndexes, body.Descriptors, protocol.NewDescriptorTree(body.Descriptors)}
	p.outlines.Add(block.record.Certificate.Header.Number, block)
	return block, nil
}

// findBucket returns the bucket of the transaction at index, with its range [start, end). The range is empty if there is none.
func (o *outline) findBucket(index uint32) (bucket int, start, end uint32) {
	for bucket, end = range o.endIndexes {
		if index < end {
			break
		}
		start = end
	}
	return bucket, start, end
}

func (p *proofCache) readProvableBucket(block *outline, index int, start, end uint32) (*provableBucket, error) {
	key := Position{block.record.Certificate.Header.Number, start}
	if bucket, isCached := p.buckets.Get(key); isCached {
		return bucket, nil
	}
	stored, err := p.tables.readBucket(block.key, index, start, end)
	if err != nil {
		return nil, err
	}
	if stored.descriptor == nil {
		if block, err = p.loadDescriptors(block); err != nil {
			return nil, err
		}
		stored.descriptor = &protocol.DescriptorProof{Descriptor: block.descriptors[index], Path: block.descriptorTree.Path(index)}
	}
	results, err := block.record.getResults(start, end)
	if err != nil {
		return nil, err
	}
	paidFees := block.record.getPaidFees(start, end)
	bucket := &provableBucket{stored, results, paidFees, protocol.NewResultTreeWithFees(protocol.ComputeTransferIDs(p.chainID, stored.transfers), results, paidFees)}
	p.buckets.Add(key, bucket)
	return bucket, nil
}
