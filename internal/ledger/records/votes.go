package records

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// voteBatch is the stored form of one PutVotes call.
type voteBatch struct {
	Sealed protocol.SealedHeader
	// Roots is parallel to Buckets.
	Buckets []int
	Roots   []protocol.Hash
	Votes   []protocol.Vote
}

// BlockVotes holds the stored votes for one sealed header.
type BlockVotes struct {
	Sealed protocol.SealedHeader
	// Roots is indexed by bucket. An unknown root is zero.
	Roots []protocol.Hash
	// Votes passed Chain.CheckVoteFields, but their signatures may be invalid.
	Votes []protocol.Vote
}

// PutVotes adds votes for sealed to those stored earlier. roots holds the state root after each bucket; it may be
// nil, and an unknown root is zero. Each call stores the header again, so callers batch votes, and they bound the
// votes that they store for each peer and height. Votes with invalid fields are omitted.
func (s *Store) PutVotes(sealed *protocol.SealedHeader, roots []protocol.Hash, votes []protocol.Vote) error {
	batch := voteBatch{Sealed: *sealed}
	for bucket, root := range roots {
		if root != (protocol.Hash{}) {
			batch.Buckets, batch.Roots = append(batch.Buckets, bucket), append(batch.Roots, root)
		}
	}
	for index := range votes {
		if s.chain.GetEpoch(sealed.Header.Number).CheckVoteFields(&votes[index]) == nil {
			batch.Votes = append(batch.Votes, votes[index])
		}
	}
	value, err := cbor.Marshal(&batch)
	if err != nil {
		return err
	}
	headerHash, contentHash := sealed.Header.Hash(), sha256.Sum256(value)
	key := append(append(makeKey(tableVotes, sealed.Header.Height), headerHash[:]...), contentHash[:16]...)
	return s.database.Write(storage.Entry{Key: key, Value: value})
}

// GetVotes returns the votes at height for each sealed header, in the order of the header hashes.
func (s *Store) GetVotes(height uint64) ([]BlockVotes, error) {
	if height < s.GetFirstVoteHeight() {
		return nil, nil
	}
	var blocks []BlockVotes
	var decodeErr error
	err := s.database.Scan(makeKey(tableVotes, height), makeKey(tableVotes+1), func(key, value []byte) bool {
		if parseKey(key) != height {
			return false
		}
		var batch voteBatch
		if decodeErr = cbor.Unmarshal(value, &batch); decodeErr != nil {
			return false
		}
		if len(blocks) == 0 || blocks[len(blocks)-1].Sealed != batch.Sealed {
			blocks = append(blocks, BlockVotes{Sealed: batch.Sealed, Roots: make([]protocol.Hash, s.chain.GetEpoch(batch.Sealed.Header.Number).BucketCount)})
		}
		block := &blocks[len(blocks)-1]
		for index, bucket := range batch.Buckets {
			if bucket < 0 || bucket >= len(block.Roots) || index >= len(batch.Roots) {
				decodeErr = fmt.Errorf("%w: bucket %d is out of range or has no root", storage.ErrFormat, bucket)
				return false
			}
			block.Roots[bucket] = batch.Roots[index]
		}
		block.Votes = append(block.Votes, batch.Votes...)
		return true
	})
	if err := errors.Join(err, decodeErr); err != nil {
		return nil, fmt.Errorf("votes at height %d: %w", height, err)
	}
	if height < s.GetFirstVoteHeight() { // The scan may have seen a concurrent pruning in part.
		return nil, nil
	}
	return blocks, nil
}
