package blockstore

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// finalRecord turns a stored body into a final block.
type finalRecord struct {
	Certificate protocol.Certificate
	Results     []byte
	// Size is the block's part of metadata.StoredBytes.
	Size uint64
}

// Publish makes the block after the head readable, without I/O. WriteFinal must follow before the next Publish.
func (s *Store) Publish(final Final) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if number := final.Certificate.Header.Number; number != s.head.Header.Number+1 {
		panic(fmt.Sprintf("blockstore: number %d does not follow the head %d", number, s.head.Header.Number))
	}
	s.head, s.recent = final.Certificate, append(s.recent, final)
}

// WriteFinal writes the published block, unsynced. hasBody states that PutBody stored exactly its transfers.
func (s *Store) WriteFinal(final Final, hasBody bool) error {
	entries, size := encodeFinal(final, hasBody)
	header := &final.Certificate.Header
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.writeWithMetadata(append(entries, s.deleteAbandonedBodies(getBodyKey(header))...), func(next *metadata) {
		next.Head, next.HeadHeight = header.Number, header.Height
		next.StoredBytes += size
	})
}

func encodeFinal(final Final, hasBody bool) (entries []storage.Entry, size uint64) {
	// A descriptor, two certificates, and each transfer with its result and three index entries.
	const descriptorSize, certificateSize, transferOverhead = 110, 6 << 10, 1 + 3*storedEntrySize
	block := final.Block
	record := finalRecord{Certificate: *final.Certificate, Results: make([]byte, len(block.Results))}
	record.Size = uint64(len(block.Descriptors)*descriptorSize + certificateSize)
	for index, result := range block.Results {
		record.Results[index] = byte(result)
		record.Size += uint64(block.Transfers[index].Size() + transferOverhead)
	}
	if !hasBody {
		entries = (&Body{Header: block.Header, Descriptors: block.Descriptors, Transfers: block.Transfers}).encode()
	}
	return append(entries, newRecordEntry(makeKey(tableFinals, block.Header.Number), &record)), record.Size
}

// GetFinal returns a final block. The error wraps ErrNotFinal or ErrPruned if the store does not have it.
func (s *Store) GetFinal(number uint64) (Final, error) {
	current, recent := s.getView()
	if final, isRecent := findRecent(recent, number); isRecent {
		return final, nil
	}
	if number > current.Head {
		return Final{}, fmt.Errorf("%w: number %d, the head is %d", ErrNotFinal, number, current.Head)
	}
	var final Final
	var err error
	if current.isStored(number) {
		final, err = s.readFinal(number)
	}
	// Pruning may have deleted the block during the read.
	if current, _ = s.getView(); !current.isStored(number) || final.Block == nil && err == nil {
		return Final{}, fmt.Errorf("%w: number %d, the first stored number is %d", ErrPruned, number, current.First)
	}
	return final, err
}

// GetCertificate returns the certificate of a final block, with the errors of GetFinal.
func (s *Store) GetCertificate(number uint64) (*protocol.Certificate, error) {
	if number == 0 {
		return s.Chain.GenesisCertificate(), nil
	}
	if record, err := s.readFinalRecord(number); err == nil {
		return &record.Certificate, nil
	}
	final, err := s.GetFinal(number)
	return final.Certificate, err
}

func findRecent(recent []Final, number uint64) (Final, bool) {
	if len(recent) == 0 || number < recent[0].Block.Header.Number || number > recent[len(recent)-1].Block.Header.Number {
		return Final{}, false
	}
	return recent[number-recent[0].Block.Header.Number], true
}

func (s *Store) readFinalRecord(number uint64) (*finalRecord, error) {
	record := &finalRecord{}
	return record, s.requireRecord(makeKey(tableFinals, number), record)
}

func (r *finalRecord) getResults(start, end uint32) ([]protocol.Result, error) {
	if int(end) > len(r.Results) {
		return nil, fmt.Errorf("%w: number %d has %d results, expected at least %d", ErrCorrupt, r.Certificate.Header.Number, len(r.Results), end)
	}
	results := slices.Grow([]protocol.Result(nil), int(end-start))
	for _, result := range r.Results[start:end] {
		results = append(results, protocol.Result(result))
	}
	return results, nil
}

func (s *Store) readFinal(number uint64) (Final, error) {
	record, err := s.readFinalRecord(number)
	if err != nil {
		return Final{}, err
	}
	header := &record.Certificate.Header
	body, err := s.GetBody(header.Height, header.Hash())
	if err != nil {
		return Final{}, err
	}
	results, err := record.getResults(0, uint32(len(body.Transfers)))
	if err != nil {
		return Final{}, err
	}
	block := &protocol.Block{Header: *header, Descriptors: body.Descriptors, Transfers: body.Transfers, Results: results}
	return Final{Certificate: &record.Certificate, Block: NewBlock(s.Chain.ID, block, nil)}, nil
}

// readTransaction proves a stored transaction from its bucket alone. It returns nil if the block is pruned.
func (s *Store) readTransaction(position Position) (transaction *Transaction, err error) {
	defer func() {
		if current, _ := s.getView(); !current.isStored(position.Number) {
			transaction, err = nil, nil
		}
	}()
	bucket := s.bucketCache.find(position)
	if bucket == nil {
		if bucket, err = s.readProvableBucket(position); err != nil {
			return nil, err
		}
		s.bucketCache.add(bucket)
	}
	return bucket.proveTransaction(position), nil
}

// readProvableBucket reads and hashes the bucket that holds position.
func (s *Store) readProvableBucket(position Position) (*provableBucket, error) {
	record, err := s.readFinalRecord(position.Number)
	if err != nil {
		return nil, err
	}
	key, outline := getBodyKey(&record.Certificate.Header), &Body{}
	if err := s.requireRecord(key.encode(), outline); err != nil {
		return nil, err
	}
	bucket := FindBucket(outline.Descriptors, position.Index)
	if bucket == len(outline.Descriptors) {
		return nil, fmt.Errorf("%w: number %d has no transaction %d", ErrCorrupt, position.Number, position.Index)
	}
	transfers, err := s.readBucket(key, outline.Descriptors, bucket)
	if err != nil {
		return nil, err
	}
	start, end := getBucketRange(outline.Descriptors, bucket)
	results, err := record.getResults(start, end)
	if err != nil {
		return nil, err
	}
	return &provableBucket{
		certificate: &record.Certificate, index: uint32(bucket), start: start, transfers: transfers, results: results,
		descriptor: protocol.DescriptorProof{Descriptor: outline.Descriptors[bucket], Path: protocol.NewDescriptorTree(outline.Descriptors).Path(bucket)},
		tree:       protocol.NewResultTree(protocol.ComputeTransferIDs(s.Chain.ID, transfers), results),
	}, nil
}
