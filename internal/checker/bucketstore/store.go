// Package bucketstore keeps the buckets that a host has verified: recent ones whole in memory, and their
// transactions on disk. The oldest are deleted first (retention.go), and peers can read the rest (server.go).
// A host with a new disk fetches them again (restorer.go). It also keeps the certificates and lists that the next blocks need (inputs.go). A vote waits for the sync of both (writer.go).
package bucketstore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// formatVersion is the second byte of every database key.
	formatVersion = 1
	// bucketTag || height || header hash || bucket maps to a protocol.BucketData without its multiproof.
	bucketTag = 'b'
	// indexTag || height || header hash || bucket maps to the bucket's indexEntry. Version 0.2 stored none.
	indexTag = 'x'
	// segmentTag || last height maps to a segment's size and timestamp, as varints.
	segmentTag = 's'
	// maxUnwrittenSize is the count of bytes that wait for a slow disk from which the store is backlogged.
	maxUnwrittenSize = 32 << 20
	// maxAnswerSize is the size from which no further bucket is added to an answer.
	maxAnswerSize = 1 << 20
)

// Key names a bucket of one header.
type Key struct {
	Height     uint64
	HeaderHash protocol.Hash
	Bucket     uint32
}

// Store is safe for concurrent use. Methods that access the database block.
type Store struct {
	chain    *protocol.Chain
	database storage.Database
	hasDisk  bool

	mutex         sync.Mutex
	cache         bucketCache
	unwritten     []unwrittenBucket
	unwrittenSize int
	index         transactionIndex
	// inputKeys holds the keys of the inputs in ascending order, after the unwritten inputChanges.
	inputKeys    []string
	inputChanges []inputChange
	// addedCount is the count of buckets and inputs that were queued for the disk.
	addedCount uint64

	// flushMutex guards segments.
	flushMutex sync.Mutex
	segments   segmentList

	expectedRetention atomic.Int64
}

// unwrittenBucket is encoded by Flush, outside the mutex. It does not retain the multiproof.
type unwrittenBucket struct {
	*indexEntry
	timestampMS uint64
	// data lacks its payload.
	data    protocol.BucketData
	payload protocol.Payload
}

func (b *unwrittenBucket) encode() []byte {
	data := b.data
	data.Payload = b.payload.Encode()
	return protocol.Encode(&data)
}

// Open returns the store of the buckets in database.
func Open(chain *protocol.Chain, database storage.Database, limits Limits) (*Store, error) {
	s := &Store{
		chain: chain, database: database, hasDisk: limits.DiskSize > 0, segments: segmentList{limits: limits},
		cache: bucketCache{limit: limits.CacheSize, buckets: map[Key]*protocol.BucketData{}},
	}
	err := database.Scan(buildHeightKey(segmentTag, 0), buildHeightKey(segmentTag+1, 0), func(key, value []byte) bool {
		stored := decodeSegment(key, value)
		s.segments.segments, s.segments.size = append(s.segments.segments, stored), s.segments.size+stored.size
		return true
	})
	if err := cmp.Or(err, s.loadIndex()); err != nil {
		return nil, fmt.Errorf("reading the bucket store: %w", err)
	}
	s.expectedRetention.Store(int64(s.segments.estimateRetention()))
	return s, nil
}

func buildHeightKey(tag byte, height uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{'c', formatVersion, tag}, height)
}

func (k Key) encode(tag byte) []byte {
	return binary.BigEndian.AppendUint32(append(buildHeightKey(tag, k.Height), k.HeaderHash[:]...), k.Bucket)
}

// Add keeps a bucket that protocol.VerifyBuckets accepted with result. It does no I/O.
func (s *Store) Add(block *protocol.BlockContext, data *protocol.BucketData, result protocol.BucketResult) {
	key := Key{Height: block.Header.Height, HeaderHash: block.HeaderHash, Bucket: data.Bucket}
	entry, payload := newIndexEntry(key, block, result), result.Payload
	descriptor := &data.Current.Descriptor
	hasListedTransfer := descriptor.TransactionCount > 0 && int(descriptor.EndIndex-descriptor.TransactionCount) < len(block.Listed)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cache.buckets[key] != nil {
		return
	}
	s.cache.add(key, data, hasListedTransfer)
	s.index.add(entry)
	if s.hasDisk {
		bucket := unwrittenBucket{entry, block.Header.TimestampMS, *data, protocol.Payload{Transfers: payload.Transfers, Results: payload.Results, PaidFees: payload.PaidFees}}
		bucket.data.Payload = nil
		s.unwritten, s.unwrittenSize = append(s.unwritten, bucket), s.unwrittenSize+getCachedSize(data)-len(payload.Multiproof)
		s.addedCount++
	}
}

func (s *Store) getAddedCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addedCount
}

// IsBacklogged reports that the caller must pause its calls of Add, which never drops a bucket.
func (s *Store) IsBacklogged() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unwrittenSize >= maxUnwrittenSize
}

// Flush writes the added buckets and inputs without a sync, and deletes the lowest heights that are beyond the limits.
// final is the latest final header. isEarly reports that Limits.DiskSize made it delete a bucket within Limits.Retention.
func (s *Store) Flush(final *protocol.Header) (isEarly bool, err error) {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.mutex.Lock()
	buckets, inputChanges := s.unwritten, s.inputChanges
	s.unwritten, s.unwrittenSize, s.inputChanges = nil, 0, nil
	s.mutex.Unlock()

	var entries []storage.Entry
	for _, change := range inputChanges {
		entries = append(entries, change.encode())
	}
	size := 0
	for index, bucket := range buckets {
		for _, entry := range []storage.Entry{
			{Key: bucket.key.encode(bucketTag), Value: bucket.encode()}, {Key: bucket.key.encode(indexTag), Value: bucket.indexEntry.encode()},
		} {
			entries, size = append(entries, entry), size+len(entry.Key)+len(entry.Value)
		}
		if index+1 == len(buckets) || buckets[index+1].key.HeaderHash != bucket.key.HeaderHash {
			entries, size = append(entries, s.segments.add(bucket.key.Height, bucket.timestampMS, size)...), 0
		}
	}
	deletions, isEarly := s.segments.prune(s.chain, final)
	s.expectedRetention.Store(int64(s.segments.estimateRetention()))
	if err := s.database.Write(append(entries, deletions...)...); err != nil {
		return false, fmt.Errorf("writing verified buckets: %w", err)
	}
	return isEarly, nil
}

// addOldBuckets writes verified buckets of a header below the stored ones, unsynced, unless they would exceed Limits.DiskSize.
func (s *Store) addOldBuckets(header *protocol.Header, buckets []protocol.BucketData) (hasSpace bool, _ error) {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	var entries []storage.Entry
	size := 0
	for index := range buckets {
		entry := storage.Entry{Key: Key{header.Height, header.Hash(), buckets[index].Bucket}.encode(bucketTag), Value: protocol.Encode(&buckets[index])}
		entries, size = append(entries, entry), size+len(entry.Key)+len(entry.Value)
	}
	if hasSpace = s.segments.size+size <= s.segments.limits.DiskSize; !hasSpace || size == 0 {
		return hasSpace, nil
	}
	return true, s.database.Write(append(entries, s.segments.addOldest(header.Height, header.TimestampMS, size)...)...)
}

// GetExpectedRetention returns Limits.Retention, or the shorter time that Limits.DiskSize allows at the stored blocks' rate.
// It does not block.
func (s *Store) GetExpectedRetention() time.Duration {
	return time.Duration(s.expectedRetention.Load())
}

// Get returns a bucket, or nil. Its payload has an empty multiproof unless it is still in memory.
func (s *Store) Get(key Key) (*protocol.BucketData, error) {
	s.mutex.Lock()
	data := s.cache.buckets[key]
	s.mutex.Unlock()
	if data != nil {
		return data, nil
	}
	value, err := s.database.Get(key.encode(bucketTag))
	if err == nil && value != nil {
		data = &protocol.BucketData{}
		err = protocol.Decode(value, data)
	}
	if err != nil {
		return nil, fmt.Errorf("reading bucket %d of height %d: %w", key.Bucket, key.Height, err)
	}
	return data, nil
}

// ReadBuckets returns the answer to request with its approximate size, which is 0 if it has no bucket.
func (s *Store) ReadBuckets(request *wire.StoredBucketsRequest) (answer *wire.StoredBuckets, size int, _ error) {
	answer = &wire.StoredBuckets{HeaderHash: request.HeaderHash}
	for bucket := uint32(0); bucket < uint32(min(8*len(request.Buckets), protocol.MaxBucketCount)) && size < maxAnswerSize; bucket++ {
		if !request.Buckets.Has(bucket) {
			continue
		}
		data, err := s.Get(Key{request.Height, request.HeaderHash, bucket})
		if err != nil {
			return nil, 0, err
		} else if data == nil || data.Current.Descriptor.TransactionCount == 0 {
			continue
		}
		stripped, payload := *data, &protocol.Payload{}
		if err := protocol.Decode(data.Payload, payload); err != nil {
			return nil, 0, err
		}
		payload.Multiproof = nil
		stripped.Payload = payload.Encode()
		answer.Buckets, size = append(answer.Buckets, stripped), size+getCachedSize(&stripped)
	}
	return answer, size, nil
}
