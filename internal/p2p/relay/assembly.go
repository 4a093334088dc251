package relay

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/relay/erasure"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// groupKey identifies one encoding. The root alone does not: a dishonest sender can put several codes in one tree.
type groupKey struct {
	root erasure.Hash
	code erasure.Code
	size uint32
}

// shardGroup holds the shards of one encoding. Only an honest shard can join the honest encoding's group.
type shardGroup struct {
	code    erasure.Code
	size    int
	shards  []heldShard
	indexes protocol.Bitmap
	// halfTime is when the group had half of the shards needed.
	halfTime time.Time
}

func (r *Receiver) collectShard(current *fetch, sender wire.Peer, shard *wire.Shard) {
	code, now := getCode(shard), r.Loop.Now()
	if code == erasure.Whole {
		// Checking on the loop needs no memory reservation, which a large bucket would exceed.
		if data := parseBucket(r.Chain, &current.block.header, shard.Bucket, shard.Data); data != nil {
			current.recordProgress(now)
			// An answer to a pull would feed the stall timeout back into the latency.
			if !slices.Contains(current.askedPeers, sender) {
				r.recordLatency(now.Sub(current.startTime))
			}
			r.completeFetch(current, data)
		} else {
			r.heardTimes[sender] = time.Time{}
			r.statistics.RejectedShards++
		}
		return
	}
	key := groupKey{root: code.ComputeRoot(int(shard.Index), shard.Data, shard.Path), code: code, size: shard.Size}
	group := current.groups[key]
	if group == nil {
		group = &shardGroup{code: code, size: int(shard.Size), indexes: protocol.NewBitmap(code.TotalCount)}
	}
	if group.indexes.Has(uint32(shard.Index)) || len(group.shards) == code.DataCount {
		return
	}
	held, isHeld := r.holdShard(sender, shard)
	if !isHeld {
		return
	}
	current.groups[key] = group
	current.recordProgress(now)
	group.shards = append(group.shards, held)
	group.indexes.Set(uint32(shard.Index))
	current.observeGroup(group)
	if len(group.shards) == (code.DataCount+1)/2 {
		group.halfTime = now
	}
	if len(group.shards) == code.DataCount {
		r.decodeGroup(current, group)
	}
}

// decodeGroup completes the fetch if group decodes to the committed bytes. Otherwise the group stays full and
// charged to its senders, so that it is never decoded again and the work that a sender can cause is bounded.
func (r *Receiver) decodeGroup(current *fetch, group *shardGroup) {
	shards := make([][]byte, group.code.TotalCount)
	for _, held := range group.shards {
		shards[held.shard.Index] = held.shard.Data
	}
	chain, header, bucket := r.Chain, &current.block.header, current.committee.Bucket
	current.decodingCount++
	r.Loop.Go(func() func() {
		data := parseBucket(chain, header, bucket, group.code.Decode(shards, group.size))
		return func() {
			current.decodingCount--
			if data == nil {
				r.statistics.RejectedShards += uint64(group.code.DataCount)
			} else if current.groups != nil {
				r.recordLatency(group.halfTime.Sub(current.startTime))
				r.completeFetch(current, data)
			}
		}
	})
}

// parseBucket returns nil unless encoded is the header's bucket. The result aliases encoded.
func parseBucket(chain *protocol.Chain, header *protocol.Header, bucket uint32, encoded []byte) *protocol.BucketData {
	data := new(protocol.BucketData)
	if protocol.DecodeAliased(encoded, data) != nil || data.Bucket != bucket || chain.CheckBucketCommitment(header, data) != nil {
		return nil
	}
	return data
}
