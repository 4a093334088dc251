// Package bucketstore keeps the buckets that a host has verified: recent ones whole in memory, and their
// transactions on disk. Both are bounded by size, and the oldest go first.
package bucketstore

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// formatVersion is the second byte of every database key.
	formatVersion = 1
	// bucketTag || height || header hash || bucket maps to a protocol.BucketData without its multiproof.
	bucketTag = 'b'
	// sizeTag || height maps to the bytes that the height's buckets occupy.
	sizeTag = 's'
	// maxUnwrittenSize bounds the bytes that wait for a slow disk. Further buckets are not written.
	maxUnwrittenSize = 32 << 20
	// pruneDivisor makes each pruning free a sixteenth of the limit, so that range deletions stay few.
	pruneDivisor = 16
)

// Key names a bucket of one header.
type Key struct {
	Height     uint64
	HeaderHash protocol.Hash
	Bucket     uint32
}

// Store is safe for concurrent use. Methods that access the database block.
type Store struct {
	chain     *protocol.Chain
	database  storage.Database
	diskLimit int

	mutex         sync.Mutex
	cache         bucketCache
	unwritten     []unwrittenBucket
	unwrittenSize int
	index         transactionIndex

	// flushMutex guards heights, which is ascending, and diskSize.
	flushMutex sync.Mutex
	heights    []heightSize
	diskSize   int
}

// unwrittenBucket is encoded by Flush, because Add precedes the vote. It does not retain the multiproof.
type unwrittenBucket struct {
	key Key
	// data lacks its payload.
	data    protocol.BucketData
	payload protocol.Payload
}

func (b *unwrittenBucket) encode() []byte {
	data := b.data
	data.Payload = b.payload.Encode()
	return protocol.Encode(&data)
}

type heightSize struct {
	height uint64
	size   int
}

// Open returns a store that keeps cacheLimit bytes in memory and diskLimit bytes in database.
func Open(chain *protocol.Chain, database storage.Database, cacheLimit, diskLimit int) (*Store, error) {
	s := &Store{chain: chain, database: database, diskLimit: diskLimit, cache: bucketCache{limit: cacheLimit, buckets: map[Key]*protocol.BucketData{}}}
	err := database.Scan(buildHeightKey(sizeTag, 0), buildHeightKey(sizeTag+1, 0), func(key, value []byte) bool {
		size, _ := binary.Uvarint(value)
		s.heights = append(s.heights, heightSize{binary.BigEndian.Uint64(key[len(key)-8:]), int(size)})
		s.diskSize += int(size)
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("reading the bucket store: %w", err)
	}
	return s, nil
}

func buildHeightKey(tag byte, height uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{'c', formatVersion, tag}, height)
}

func (k Key) encode() []byte {
	return binary.BigEndian.AppendUint32(append(buildHeightKey(bucketTag, k.Height), k.HeaderHash[:]...), k.Bucket)
}

// Add keeps a bucket that protocol.VerifyBuckets accepted with result. It does no I/O.
func (s *Store) Add(block *protocol.BlockContext, data *protocol.BucketData, result protocol.BucketResult) {
	key := Key{Height: block.Header.Height, HeaderHash: block.HeaderHash, Bucket: data.Bucket}
	entry, payload := newIndexEntry(key, block, result.IDs), result.Payload
	descriptor := &data.Current.Descriptor
	hasListedTransfer := descriptor.TransactionCount > 0 && int(descriptor.EndIndex-descriptor.TransactionCount) < len(block.Listed)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cache.buckets[key] != nil {
		return
	}
	s.cache.add(key, data, hasListedTransfer)
	s.index.add(entry)
	if s.diskLimit > 0 && s.unwrittenSize < maxUnwrittenSize {
		bucket := unwrittenBucket{key, *data, protocol.Payload{Transfers: payload.Transfers, Results: payload.Results}}
		bucket.data.Payload = nil
		s.unwritten, s.unwrittenSize = append(s.unwritten, bucket), s.unwrittenSize+getCachedSize(data)-len(payload.Multiproof)
	}
}

// HasUnwritten reports whether Flush has work to do.
func (s *Store) HasUnwritten() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unwritten) > 0
}

// Flush writes the added buckets without a sync, and deletes the lowest heights if the store is over its limit.
func (s *Store) Flush() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.mutex.Lock()
	buckets := s.unwritten
	s.unwritten, s.unwrittenSize = nil, 0
	s.mutex.Unlock()

	var entries []storage.Entry
	for index, bucket := range buckets {
		key, value := bucket.key.encode(), bucket.encode()
		size := s.addSize(bucket.key.Height, len(key)+len(value))
		entries = append(entries, storage.Entry{Key: key, Value: value})
		if index+1 == len(buckets) || buckets[index+1].key.Height != bucket.key.Height {
			entries = append(entries, storage.Entry{Key: buildHeightKey(sizeTag, bucket.key.Height), Value: binary.AppendUvarint(nil, uint64(size))})
		}
	}
	if s.diskSize > s.diskLimit {
		var end uint64
		for s.diskSize > s.diskLimit-s.diskLimit/pruneDivisor {
			s.diskSize, end = s.diskSize-s.heights[0].size, s.heights[0].height+1
			s.heights = s.heights[1:]
		}
		for _, tag := range []byte{bucketTag, sizeTag} {
			entries = append(entries, storage.Entry{Key: buildHeightKey(tag, 0), End: buildHeightKey(tag, end)})
		}
	}
	if err := s.database.Write(entries...); err != nil {
		return fmt.Errorf("writing verified buckets: %w", err)
	}
	return nil
}

// addSize returns the new size of height.
func (s *Store) addSize(height uint64, size int) int {
	position := len(s.heights)
	for position > 0 && s.heights[position-1].height >= height {
		position--
	}
	if position == len(s.heights) || s.heights[position].height != height {
		s.heights = slices.Insert(s.heights, position, heightSize{height: height})
	}
	s.heights[position].size += size
	s.diskSize += size
	return s.heights[position].size
}

// Get returns a bucket, or nil. Its payload has an empty multiproof unless it is still in memory.
func (s *Store) Get(key Key) (*protocol.BucketData, error) {
	s.mutex.Lock()
	data := s.cache.buckets[key]
	s.mutex.Unlock()
	if data != nil {
		return data, nil
	}
	value, err := s.database.Get(key.encode())
	if err == nil && value != nil {
		data = &protocol.BucketData{}
		err = protocol.Decode(value, data)
	}
	if err != nil {
		return nil, fmt.Errorf("reading bucket %d of height %d: %w", key.Bucket, key.Height, err)
	}
	return data, nil
}
