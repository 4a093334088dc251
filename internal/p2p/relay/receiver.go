package relay

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/relay/erasure"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Receiver is a host's side of the relay.
type Receiver struct {
	server
	statistics Statistics
	blocks     []*incomingBlock // In the order of their addition.
	early      map[earlyKey]*earlyShards
	// heldSizes holds the memory that each sender's early and undecoded shards occupy.
	heldSizes []int
	// heardTimes holds the time of each peer's last shard, unless that was an invalid whole bucket.
	heardTimes []time.Time
	// latency is the smoothed time from Fetch to the arrival of half of the shards needed.
	latency time.Duration
}

type incomingBlock struct {
	hash       protocol.Hash
	header     protocol.Header
	committees *protocol.Committees
	openTime   time.Time
	// fetches is nil once the block is released. The block stays listed so that its late shards are dropped.
	fetches      map[uint32]*fetch
	progressTime time.Time // When the last shard arrived for an incomplete draw 0 fetch in its first round.

	outbox        outbox
	forwardCounts map[forwardKey]int
}

// fetch is the state of one bucket.
type fetch struct {
	block     *incomingBlock
	committee wire.Committee // Of the latest Fetch call.
	startTime time.Time
	callbacks []func(*protocol.BucketData)
	groups    map[groupKey]*shardGroup // Nil once the fetch has ended.
	result    *source

	repair
}

// NewReceiver returns a host's side of the relay.
func NewReceiver(options Options) *Receiver {
	peerCount := len(options.Chain.Producers) + len(options.Chain.Hosts)
	receiver := &Receiver{
		early: map[earlyKey]*earlyShards{}, heldSizes: make([]int, peerCount), heardTimes: make([]time.Time, peerCount),
		latency: initialLatency,
	}
	receiver.server = newServer(&options, &receiver.statistics)
	return receiver
}

// Fetch obtains the bucket of a committee, forwards the shards that producers route through this host, and serves
// pulls. The caller must have verified the header's seal, and should call Fetch for each of the host's committees
// at once, even if it will not vote. committee must be within the chain's limits, and need not include this host.
//
// Unless the block is released first, callback runs once, in a later loop event, with data that passed
// Chain.CheckBucketCommitment and must not be modified. Fetch retries without a time limit.
func (r *Receiver) Fetch(header *protocol.Header, committees *protocol.Committees, committee wire.Committee, callback func(*protocol.BucketData)) {
	block := r.openBlock(header, committees)
	current := block.fetches[committee.Bucket]
	if current == nil {
		current = &fetch{block: block, committee: committee, startTime: r.Loop.Now(), groups: map[groupKey]*shardGroup{}}
		block.fetches[committee.Bucket] = current
		r.startRepair(current)
	}
	current.committee, current.callbacks = committee, append(current.callbacks, callback)
	if current.result != nil {
		r.postCallbacks(current)
	}
	for _, early := range r.takeEarly(earlyKey{block.hash, committee.Bucket}) {
		r.processShard(current, early.sender, &early.shard)
	}
}

func (r *Receiver) openBlock(header *protocol.Header, committees *protocol.Committees) *incomingBlock {
	hash := header.Hash()
	block := r.findBlock(hash)
	if block == nil {
		if len(r.blocks) == maxBlockCount {
			index := max(0, slices.IndexFunc(r.blocks, func(block *incomingBlock) bool { return block.fetches == nil }))
			r.releaseBlock(r.blocks[index])
			r.blocks = slices.Delete(r.blocks, index, index+1)
		}
		block = &incomingBlock{hash: hash, header: *header, openTime: r.Loop.Now(), forwardCounts: map[forwardKey]int{}}
		r.blocks = append(r.blocks, block)
	}
	if block.fetches == nil {
		block.fetches, block.committees = map[uint32]*fetch{}, committees
	}
	return block
}

// Release ends the fetches of the blocks below height, and stops forwarding and serving them.
func (r *Receiver) Release(height uint64) {
	for _, block := range r.blocks {
		if block.header.Height < height {
			r.releaseBlock(block)
		}
	}
}

func (r *Receiver) releaseBlock(block *incomingBlock) {
	for _, current := range block.fetches {
		current.callbacks = nil
		r.endFetch(current)
	}
	block.fetches, block.committees = nil, nil
}

// endFetch frees everything but the result. Its effect does not depend on the order of the calls.
func (r *Receiver) endFetch(current *fetch) {
	current.cancelTimer()
	for _, group := range current.groups {
		r.releaseShards(group.shards)
	}
	current.groups, current.largestGroup = nil, nil
}

func (r *Receiver) completeFetch(current *fetch, data *protocol.BucketData) {
	current.result = &source{data: data}
	r.endFetch(current)
	r.postCallbacks(current)
}

func (r *Receiver) postCallbacks(current *fetch) {
	r.Loop.Post(func() {
		for len(current.callbacks) > 0 {
			callback := current.callbacks[0]
			current.callbacks = current.callbacks[1:]
			callback(current.result.data)
		}
	})
}

// HandleMessage reports whether message is a relay message, and handles it if so.
func (r *Receiver) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Shards:
		r.handleShards(sender, message)
	case *wire.ShardPull:
		if block := r.findBlock(message.HeaderHash); block != nil {
			if current := block.fetches[message.Committee.Bucket]; current != nil && current.result != nil {
				r.servePull(sender, message, current.result)
			}
		}
	default:
		return false
	}
	return true
}

func (r *Receiver) handleShards(sender wire.Peer, message *wire.Shards) {
	r.heardTimes[sender] = r.Loop.Now()
	block := r.findBlock(message.HeaderHash)
	if block != nil && block.fetches == nil {
		return
	}
	for index := range message.Shards {
		shard := &message.Shards[index]
		switch {
		case !r.isWellFormed(shard):
			r.statistics.RejectedShards++
		case block != nil && block.fetches[shard.Bucket] != nil:
			r.processShard(block.fetches[shard.Bucket], sender, shard)
		default:
			r.addEarly(earlyKey{message.HeaderHash, shard.Bucket}, sender, shard)
		}
	}
}

func getCode(shard *wire.Shard) erasure.Code {
	return erasure.Code{DataCount: int(shard.DataCount), TotalCount: int(shard.TotalCount)}
}

func (r *Receiver) isWellFormed(shard *wire.Shard) bool {
	code := getCode(shard)
	return code.Validate() == nil && shard.Index < shard.TotalCount && shard.Bucket < r.Chain.BucketCount &&
		shard.Size > 0 && shard.Size <= r.Chain.MaxPayloadSize+maxProofSize &&
		len(shard.Data) == code.GetShardSize(int(shard.Size)) && len(shard.Path) == code.GetPathSize()
}

func (r *Receiver) processShard(current *fetch, sender wire.Peer, shard *wire.Shard) {
	if shard.Route != nil && sender.IsProducer(r.Chain) {
		r.forwardShard(current.block, sender, *shard)
	}
	if current.result == nil {
		r.collectShard(current, sender, shard)
	}
}

// GetStatistics returns the current counters.
func (r *Receiver) GetStatistics() Statistics { return r.statistics }

func (r *Receiver) findBlock(hash protocol.Hash) *incomingBlock {
	for _, block := range slices.Backward(r.blocks) {
		if block.hash == hash {
			return block
		}
	}
	return nil
}
