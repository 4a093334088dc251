package blockstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// finalRecord turns a stored body into a final block.
type finalRecord struct {
	Certificate protocol.Certificate
	Results     []byte
	// PaidFees has the fee of each failed transaction of version 3, as 8 bytes in the order of Results.
	PaidFees []byte `cbor:",omitempty"`
	// EndIndexes has that field of each descriptor, so that a receipt does not read them. It is absent in layout 1.
	EndIndexes []uint32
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
	// A descriptor, its proof, two certificates, and each transfer with its result and three index entries.
	const descriptorSize, descriptorProofSize, certificateSize, transferOverhead = 110, 340, 6 << 10, 1 + 3*16
	block := final.Block
	record := finalRecord{Certificate: *final.Certificate, Results: make([]byte, len(block.Results))}
	record.Size = uint64(len(block.Descriptors)*descriptorSize + certificateSize)
	for bucket := range block.Descriptors {
		start, end := getBucketRange(block.Descriptors, bucket)
		if record.EndIndexes = append(record.EndIndexes, end); end-start >= minProofTransferCount {
			record.Size += descriptorProofSize
		}
	}
	for index, result := range block.Results {
		if record.Results[index] = byte(result); result == protocol.ResultFailed && block.PaidFees != nil {
			record.PaidFees = binary.BigEndian.AppendUint64(record.PaidFees, block.PaidFees[index])
		}
		record.Size += uint64(block.Transfers[index].Size() + transferOverhead)
	}
	if !hasBody {
		entries = (&Body{Header: block.Header, Descriptors: block.Descriptors, Transfers: block.Transfers}).encode()
	}
	return append(entries, newRecordEntry(makeKey(tableFinals, block.Header.Number), &record)), record.Size
}

// GetFinal returns a final block. The error wraps ErrNotFinal, ErrPruned or ErrCorrupt if the store does not have it.
func (s *Store) GetFinal(number uint64) (Final, error) {
	_, recent := s.getView()
	if final, isRecent := findRecent(recent, number); isRecent {
		return final, nil
	}
	return s.readFinal(number)
}

// GetCertificate returns the certificate of a final block, with the errors of GetFinal.
func (s *Store) GetCertificate(number uint64) (certificate *protocol.Certificate, err error) {
	if number == 0 {
		return s.Chain.GenesisCertificate(), nil
	}
	_, recent := s.getView()
	if final, isRecent := findRecent(recent, number); isRecent {
		return final.Certificate, nil
	}
	err = s.readStored(number, func() error {
		record, err := s.readFinalRecord(number)
		certificate = &record.Certificate
		return err
	})
	return certificate, err
}

func findRecent(recent []Final, number uint64) (Final, bool) {
	if len(recent) == 0 || number < recent[0].Block.Header.Number || number > recent[len(recent)-1].Block.Header.Number {
		return Final{}, false
	}
	return recent[number-recent[0].Block.Header.Number], true
}

func (t tables) readFinalRecord(number uint64) (*finalRecord, error) {
	record := &finalRecord{}
	return record, t.requireRecord(makeKey(tableFinals, number), record)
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

// getPaidFees returns protocol.Block.PaidFees for the transactions [start, end), for which getResults has succeeded.
func (r *finalRecord) getPaidFees(start, end uint32) []uint64 {
	if len(r.PaidFees) == 0 {
		return nil
	}
	paidFees, offset := make([]uint64, end-start), 8*bytes.Count(r.Results[:start], []byte{byte(protocol.ResultFailed)})
	for index, result := range r.Results[start:end] {
		if protocol.Result(result) == protocol.ResultFailed && offset+8 <= len(r.PaidFees) {
			paidFees[index], offset = binary.BigEndian.Uint64(r.PaidFees[offset:]), offset+8
		}
	}
	return paidFees
}

func (s *Store) readFinal(number uint64) (final Final, err error) {
	err = s.readStored(number, func() error {
		final, err = s.decodeFinal(number)
		return err
	})
	return final, err
}

// decodeFinal reads a block from the database, whatever the metadata says about it.
func (s *Store) decodeFinal(number uint64) (Final, error) {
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
	block := &protocol.Block{Header: *header, Descriptors: body.Descriptors, Transfers: body.Transfers, Results: results}
	if err == nil {
		block.PaidFees = record.getPaidFees(0, uint32(len(results)))
	}
	return Final{Certificate: &record.Certificate, Block: NewBlock(s.Chain.ID, block, nil)}, err
}
