package blockstore

import (
	"fmt"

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
	record         *finalRecord
	key            bodyKey
	descriptors    []protocol.Descriptor
	descriptorTree *protocol.MerkleTree
}

// provableBucket is a stored bucket with its result tree. It is immutable.
type provableBucket struct {
	transfers []protocol.Transfer
	results   []protocol.Result
	tree      *protocol.MerkleTree
}

// readTransaction proves a final transaction, with the errors of GetFinal. It reads only the transaction's bucket.
func (s *Store) readTransaction(position Position) (transaction *Transaction, err error) {
	_, recent := s.getView()
	if final, isRecent := findRecent(recent, position.Number); isRecent {
		return final.ProveTransaction(position.Index), nil
	}
	err = s.readStored(position.Number, func() error {
		block, err := s.readOutline(position.Number)
		if err != nil {
			return err
		}
		bucketIndex := FindBucket(block.descriptors, position.Index)
		if bucketIndex == len(block.descriptors) {
			return fmt.Errorf("%w: number %d has no transaction %d", ErrCorrupt, position.Number, position.Index)
		}
		bucket, err := s.readProvableBucket(block, bucketIndex)
		if err != nil {
			return err
		}
		start, _ := getBucketRange(block.descriptors, bucketIndex)
		index, descriptor := int(position.Index-start), protocol.DescriptorProof{Descriptor: block.descriptors[bucketIndex], Path: block.descriptorTree.Path(bucketIndex)}
		proof := protocol.NewTransactionProof(uint32(bucketIndex), descriptor, bucket.tree, index, bucket.transfers[index], bucket.results[index])
		transaction = &Transaction{Certificate: &block.record.Certificate, Proof: &proof, Position: position}
		return nil
	})
	return transaction, err
}

func (s *Store) readOutline(number uint64) (*outline, error) {
	if block, isCached := s.outlines.Get(number); isCached {
		return block, nil
	}
	record, err := s.readFinalRecord(number)
	if err != nil {
		return nil, err
	}
	var body struct{ Descriptors []protocol.Descriptor }
	key := getBodyKey(&record.Certificate.Header)
	if err := s.requireRecord(key.encode(), &body); err != nil {
		return nil, err
	}
	block := &outline{record, key, body.Descriptors, protocol.NewDescriptorTree(body.Descriptors)}
	s.outlines.Add(number, block)
	return block, nil
}

func (s *Store) readProvableBucket(block *outline, index int) (*provableBucket, error) {
	start, end := getBucketRange(block.descriptors, index)
	key := Position{block.record.Certificate.Header.Number, start}
	if bucket, isCached := s.buckets.Get(key); isCached {
		return bucket, nil
	}
	transfers, err := s.readBucket(block.key, block.descriptors, index)
	if err != nil {
		return nil, err
	}
	results, err := block.record.getResults(start, end)
	if err != nil {
		return nil, err
	}
	bucket := &provableBucket{transfers, results, protocol.NewResultTree(protocol.ComputeTransferIDs(s.Chain.ID, transfers), results)}
	s.buckets.Add(key, bucket)
	return bucket, nil
}
