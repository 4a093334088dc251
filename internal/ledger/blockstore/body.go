package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// Body is a block without its results, with the inputs that hosts need to verify it.
type Body struct {
	Header      protocol.Header
	Descriptors []protocol.Descriptor
	// Named is the certificate that the header names, and Lists are its proposals.
	// They are absent from a block that was obtained after its seal.
	Named *protocol.Certificate `cbor:"Parent"`
	Lists []protocol.ListProposal
	// Transfers are stored by bucket, so that an old receipt reads one bucket.
	Transfers []protocol.Transfer `cbor:"-"`
}

type bodyKey struct {
	height uint64
	hash   protocol.Hash
}

func getBodyKey(header *protocol.Header) bodyKey { return bodyKey{header.Height, header.Hash()} }

func (k bodyKey) encode() []byte { return append(makeKey(tableBodies, k.height), k.hash[:]...) }

func (k bodyKey) encodeBucket(bucket int) []byte {
	return binary.BigEndian.AppendUint32(k.encode(), uint32(bucket))
}

// getBucketRange returns the bucket's transaction indexes as the half-open range [start, end).
func getBucketRange(descriptors []protocol.Descriptor, bucket int) (start, end uint32) {
	if bucket > 0 {
		start = descriptors[bucket-1].EndIndex
	}
	return start, descriptors[bucket].EndIndex
}

func (b *Body) encode() []storage.Entry {
	// transfersPerWorker is the least work that is worth one goroutine.
	const transfersPerWorker = 4096
	key, entries := getBodyKey(&b.Header), make([]storage.Entry, 1+len(b.Descriptors))
	entries[0] = newRecordEntry(key.encode(), b)
	getTree := sync.OnceValue(func() *protocol.MerkleTree { return protocol.NewDescriptorTree(b.Descriptors) })
	parallel.Run(min(1+len(b.Transfers)/transfersPerWorker, runtime.GOMAXPROCS(0)), len(b.Descriptors), func(index int) {
		if start, end := getBucketRange(b.Descriptors, index); start < end {
			bucket := storedBucket{transfers: b.Transfers[start:end]}
			if end-start >= minProofTransferCount {
				bucket.descriptor = &protocol.DescriptorProof{Descriptor: b.Descriptors[index], Path: getTree().Path(index)}
			}
			entries[1+index] = storage.Entry{Key: key.encodeBucket(index), Value: bucket.encode()}
		}
	})
	return slices.DeleteFunc(entries, func(entry storage.Entry) bool { return entry.Key == nil })
}

// PutBody durably stores the body of a block that is not final. Its end indexes must not decrease and must end at
// len(Transfers). It replaces an earlier body of the same header, and does nothing at a final height.
func (s *Store) PutBody(body *Body) error {
	entries, key := body.encode(), getBodyKey(&body.Header)
	var err error
	s.writeMutex.Lock()
	if current, _ := s.getView(); key.height > current.HeadHeight {
		if !slices.Contains(s.unfinalized, key) {
			s.unfinalized = append(s.unfinalized, key)
		}
		err = s.Database.Write(entries...)
	}
	s.writeMutex.Unlock()
	if err == nil {
		err = s.Database.Sync()
	}
	if err != nil {
		return fmt.Errorf("storing the block of height %d: %w", key.height, err)
	}
	return nil
}

// ListBodies returns the header hashes of the stored bodies at a height that is not final.
func (s *Store) ListBodies(height uint64) []protocol.Hash {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	var hashes []protocol.Hash
	for _, key := range s.unfinalized {
		if key.height == height {
			hashes = append(hashes, key.hash)
		}
	}
	return hashes
}

// GetBody returns a stored body. The error wraps ErrCorrupt if there is none.
func (t tables) GetBody(height uint64, headerHash protocol.Hash) (*Body, error) {
	key, body := bodyKey{height, headerHash}, &Body{}
	if err := t.requireRecord(key.encode(), body); err != nil {
		return nil, err
	}
	body.Transfers = make([]protocol.Transfer, 0, body.Header.TransactionCount)
	// One scan costs far less than a Get for each bucket, when blocks are small.
	err := t.database.Scan(key.encodeBucket(0), key.encodeBucket(len(body.Descriptors)), func(_, value []byte) bool {
		var bucket storedBucket
		if bucket.decode(value) == nil {
			body.Transfers = append(body.Transfers, bucket.transfers...)
		}
		return true
	})
	if _, count := getBucketRange(body.Descriptors, len(body.Descriptors)-1); err == nil && len(body.Transfers) != int(count) {
		err = fmt.Errorf("%w: height %d has %d of %d transfers", ErrCorrupt, height, len(body.Transfers), count)
	}
	return body, err
}

func (s *Store) loadUnfinalized() error {
	outlineKeySize := len(bodyKey{}.encode())
	err := s.Database.Scan(makeKey(tableBodies, s.metadata.HeadHeight+1), makeKey(tableBodies, math.MaxUint64), func(key, _ []byte) bool {
		if len(key) == outlineKeySize {
			s.unfinalized = append(s.unfinalized, bodyKey{binary.BigEndian.Uint64(key[2:]), protocol.Hash(key[10:])})
		}
		return true
	})
	s.unfinalized = slices.DeleteFunc(s.unfinalized, func(key bodyKey) bool {
		_, err := s.GetBody(key.height, key.hash)
		return errors.Is(err, ErrCorrupt)
	})
	return err
}

// deleteAbandonedBodies returns the deletions of every body up to final's height but final itself.
// The caller holds writeMutex.
func (s *Store) deleteAbandonedBodies(final bodyKey) []storage.Entry {
	var entries []storage.Entry
	s.unfinalized = slices.DeleteFunc(s.unfinalized, func(key bodyKey) bool {
		if key.height <= final.height && key != final {
			entries = append(entries, storage.Entry{Key: key.encode(), End: key.encodeBucket(protocol.MaxBucketCount)})
		}
		return key.height <= final.height
	})
	return entries
}
