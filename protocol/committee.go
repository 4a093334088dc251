package protocol

import (
	"encoding/binary"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/protocol/internal/multihash"
)

// shuffleBatchSize is the count of generator blocks that are hashed together. It is a power of two.
const shuffleBatchSize = 32

// shuffleIndexes returns an unbiased Fisher-Yates permutation of 0 to count-1.
// Its generator is the big-endian 32-bit words of SHA-256(tagShuffle || key || counter) for counter = 0, 1, ...
func shuffleIndexes(key Hash, count int) []uint32 {
	order := make([]uint32, count)
	for index := range order {
		order[index] = uint32(index)
	}
	blocks := new([shuffleBatchSize][32]byte)
	for last, wordIndex := count-1, 0; last > 0; wordIndex++ {
		offset := wordIndex & (8*shuffleBatchSize - 1)
		if offset == 0 {
			hashShuffleBlocks(blocks, key, uint32(wordIndex/8))
		}
		word, bound := binary.BigEndian.Uint32(blocks[offset/8][offset%8*4:]), uint32(last+1)
		chosen := word % bound
		if uint64(word-chosen)+uint64(bound) > 1<<32 {
			continue // the last, incomplete multiple of bound would favor small values
		}
		order[last], order[chosen] = order[chosen], order[last]
		last--
	}
	return order
}

// hashShuffleBlocks sets blocks to the generator's output for the counters from firstCounter on.
func hashShuffleBlocks(blocks *[shuffleBatchSize][32]byte, key Hash, firstCounter uint32) {
	queue, preimage := multihash.NewQueue(), [1 + len(key) + 4]byte{byte(tagShuffle)}
	copy(preimage[1:], key[:])
	for index := range blocks {
		binary.BigEndian.PutUint32(preimage[1+len(key):], firstCounter+uint32(index))
		queue.Add(&blocks[index], preimage[:])
	}
	queue.Finish()
}

// Draw assigns every checker to exactly one bucket's committee. It is immutable.
type Draw struct {
	order       []uint32
	positions   []uint32
	bucketCount int
}

type drawKey struct {
	shuffleKey                Hash
	checkerCount, bucketCount uint32
}

// recentDraws spares a certificate's verification the shuffles that the node made for its block. With 30% of the
// stake absent, each of the two blocks in flight and the certificate before them needs about six.
// New fails only for a size below 1.
var recentDraws, _ = lru.New[drawKey, *Draw](20)

func getDraw(key drawKey) *Draw {
	draw, isCached := recentDraws.Get(key)
	if !isCached {
		draw = &Draw{order: shuffleIndexes(key.shuffleKey, int(key.checkerCount)), positions: make([]uint32, key.checkerCount), bucketCount: int(key.bucketCount)}
		for position, checker := range draw.order {
			draw.positions[checker] = uint32(position)
		}
		recentDraws.Add(key, draw)
	}
	return draw
}

func (d *Draw) getStart(bucket uint32) int { return int(bucket) * len(d.order) / d.bucketCount }

// Committee returns the bucket's checkers in position order. The caller must not modify them.
func (d *Draw) Committee(bucket uint32) []uint32 {
	return d.order[d.getStart(bucket):d.getStart(bucket+1)]
}

// Locate returns the checker's bucket and its position in that committee.
func (d *Draw) Locate(checker uint32) (bucket, position uint32) {
	overall := int(d.positions[checker])
	bucket = uint32(((overall+1)*d.bucketCount - 1) / len(d.order))
	return bucket, uint32(overall - d.getStart(bucket))
}

// Committees computes the draws of one seed on demand. It is safe for concurrent use.
type Committees struct {
	// Seed is SealedHeader.Seed.
	Seed Hash
	// Epoch gives the checker indexes and buckets of the draws their meaning.
	Epoch *Epoch
	draws []func() *Draw
}

// NewCommittees returns the committees of seed.
func (e *Epoch) NewCommittees(seed Hash) *Committees {
	committees := &Committees{Seed: seed, Epoch: e, draws: make([]func() *Draw, e.MaxDraws)}
	for index := range committees.draws {
		committees.draws[index] = sync.OnceValue(func() *Draw {
			return getDraw(drawKey{hashTagged(tagDraw, seed[:], encodeUint32(uint32(index))), e.CheckerCount, e.BucketCount})
		})
	}
	return committees
}

// Draw returns the draw with an index below max_draws.
func (c *Committees) Draw(index uint32) *Draw { return c.draws[index]() }

// SampleAuthors returns the distinct checkers of GetListEpoch that may propose an inclusion list for slot.
func (c *Chain) SampleAuthors(slot uint64) []uint32 {
	epoch := c.GetListEpoch(slot)
	order := shuffleIndexes(hashTagged(tagAuthors, c.ID[:], encodeUint64(slot)), int(epoch.CheckerCount))
	return append([]uint32(nil), order[:min(epoch.GetAuthorCount(), epoch.CheckerCount)]...)
}
