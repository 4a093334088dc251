package relay

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/homes"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Receiver is a host's side of the relay. Its times are values of Loop.Elapsed.
type Receiver struct {
	Options
	// pool is that of the last opened block, or nil.
	pool *pool
	// Homes ranks the producers. The Receiver passes it the messages and reports the misses of buckets.
	Homes      *homes.Selector
	statistics Statistics
	blocks     []*incomingBlock // In the order of their addition.
	early      map[protocol.Hash]*earlyMessages
	// heldSizes holds the memory that each sender's early messages occupy.
	heldSizes map[wire.Peer]int
	history   latencyHistory
}

type incomingBlock struct {
	hash   protocol.Hash
	header protocol.Header
	*pool
	committees *protocol.Committees
	// fetches is in the order of the Fetch calls. A released block stays listed so that its late shards are dropped.
	fetches    []*fetch
	isReleased bool
	// descriptorList is nil until the manifest has arrived.
	*descriptorList
	manifestPulls  pullState
	manifestSender wire.Peer
	homeDelivery
	// isUpdatePosted is set while new fetches wait for updateBlock.
	isUpdatePosted bool
	progress       progress
	cancelTimer    func()
	// forwardQuotas holds the bytes that each producer may still have forwarded.
	forwardQuotas []int
}

// fetch is the state of one bucket.
type fetch struct {
	bucket    uint32
	isSource  func(producer wire.Peer) bool
	callbacks []func(*protocol.BucketData)
	// isRequested is set by Fetch. Without it, this host only relays shards of the bucket.
	isRequested bool
	// isSized is set once the manifest has been applied, and missingSize is then the bytes that have not arrived.
	// isExpected is set once the block's progress counts them.
	isSized, isExpected bool
	missingSize         int
	result              *protocol.BucketData
	// allowances holds the count of shards that each host to which this one forwarded a shard may still pull.
	allowances map[wire.Peer]int
	assembly
	pullState
}

// NewReceiver returns a host's side of the relay.
func NewReceiver(options Options) *Receiver {
	options.Directory = options.Directory.Bind(options.Chain)
	return &Receiver{
		Options: options, early: map[protocol.Hash]*earlyMessages{},
		heldSizes: map[wire.Peer]int{},
		Homes: homes.NewSelector(homes.Options{
			Directory: options.Directory, Self: options.Self, Loop: options.Loop, Network: options.Network, Random: options.Random,
			IsLeaf: options.Overlay.IsLeaf(options.Self),
		}),
	}
}

// Fetch obtains a bucket below the bucket count of committees.Epoch, and forwards the shards that producers route through this host.
// The caller must have verified the header's seal, and should call Fetch for each of the host's committees at once,
// even if it will not vote. The isSource of a bucket's first call selects the producers from which it may be pulled.
//
// Unless the block is released first, callback runs once, in a later loop event, with data that passes
// Epoch.CheckBucketCommitment and must not be modified. Fetch retries without a time limit.
func (r *Receiver) Fetch(header *protocol.Header, committees *protocol.Committees, bucket uint32, isSource func(producer wire.Peer) bool, callback func(*protocol.BucketData)) {
	block := r.openBlock(header, committees)
	current := block.findOrAddFetch(bucket)
	if !current.isRequested {
		current.isRequested, current.isSource, current.pullState = true, isSource, pullState{startTime: r.Loop.Elapsed()}
	}
	current.callbacks = append(current.callbacks, callback)
	if !block.isUpdatePosted {
		block.isUpdatePosted = true
		r.Loop.Post(func() {
			block.isUpdatePosted = false
			r.updateBlock(block)
			block.runCallbacks()
		})
	}
}

// FetchOverdue is Fetch for a block that no producer pushes to this host, so its manifest is pulled without a timeout.
func (r *Receiver) FetchOverdue(header *protocol.Header, committees *protocol.Committees, bucket uint32, isSource func(producer wire.Peer) bool, callback func(*protocol.BucketData)) {
	r.openBlock(header, committees).manifestPulls.isOverdue = true
	r.Fetch(header, committees, bucket, isSource, callback)
}

func (r *Receiver) openBlock(header *protocol.Header, committees *protocol.Committees) *incomingBlock {
	epoch := r.Directory.ResolveEpoch(committees.Epoch)
	if index := slices.IndexFunc(r.blocks, func(block *incomingBlock) bool {
		return !block.isReleased && block.header == *header && block.Epoch == epoch
	}); index >= 0 {
		return r.blocks[index]
	}
	if len(r.blocks) == maxBlockCount {
		index := max(0, slices.IndexFunc(r.blocks, func(block *incomingBlock) bool { return block.isReleased }))
		r.releaseBlock(r.blocks[index])
		r.blocks = slices.Delete(r.blocks, index, index+1)
	}
	if r.pool == nil || r.pool.Epoch != epoch {
		r.pool = newPool(epoch, &r.Options)
	}
	block := &incomingBlock{hash: header.Hash(), header: *header, pool: r.pool, committees: committees, cancelTimer: func() {}}
	block.manifestPulls.startTime, block.progress.size = r.Loop.Elapsed(), block.getMeanSize(int(header.TransactionCount)*assumedTransactionSize)
	r.blocks = append(r.blocks, block)
	r.expectManifest(block)
	return block
}

// updateBlock runs after new fetches, and after the manifest's arrival.
func (r *Receiver) updateBlock(block *incomingBlock) {
	if block.isReleased {
		return
	}
	if block.descriptorList != nil {
		r.sizeFetches(block)
	}
	for _, early := range r.takeEarly(block.hash) {
		r.handleShards(&early.arrival)
	}
	r.checkTimeouts(block)
}

// sizeFetches completes the new fetches that need no shard, and adds the others to the block's progress.
func (r *Receiver) sizeFetches(block *incomingBlock) {
	for _, current := range block.fetches {
		if descriptor := &block.descriptors[current.bucket]; !current.isSized {
			current.isSized, current.missingSize = true, getRelayedSize(block.Epoch.Epoch, descriptor)
			current.root = block.roots[current.bucket]
			if payload, isImplied := findImpliedPayload(block.Epoch.Epoch, descriptor); isImplied {
				current.result = block.newBucketData(current.bucket, payload)
			}
		}
		if current.isRequested && !current.isExpected {
			current.isExpected = true
			block.progress.addExpected(current.missingSize)
		}
	}
}

// runCallbacks delivers the completed buckets. A callback may call any method of the Receiver.
func (b *incomingBlock) runCallbacks() {
	for _, current := range b.fetches {
		for current.result != nil && len(current.callbacks) > 0 && !b.isReleased {
			callback := current.callbacks[0]
			current.callbacks = current.callbacks[1:]
			callback(current.result)
		}
	}
}

// Release ends the fetches of the blocks below height, and stops forwarding them.
func (r *Receiver) Release(height uint64) {
	for _, block := range r.blocks {
		if block.header.Height < height {
			r.releaseBlock(block)
		}
	}
}

// ReleaseHeader is Release for the block with headerHash.
func (r *Receiver) ReleaseHeader(headerHash protocol.Hash) {
	if block := r.findBlock(headerHash); block != nil && !block.isReleased {
		r.releaseBlock(block)
	}
}

func (r *Receiver) releaseBlock(block *incomingBlock) {
	block.cancelTimer()
	r.checkPushedSize(block)
	// A host that is too slow to finish its blocks must learn that, or its pulls would slow it further.
	if p := &block.progress; !p.isMeasured && p.missingSize > 0 {
		p.latency = r.Loop.Elapsed() - block.manifestPulls.startTime
		r.history.addSample(p)
	}
	block.isReleased, block.fetches, block.descriptorList, block.committees = true, nil, nil, nil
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

func (b *incomingBlock) findFetch(bucket uint32) *fetch {
	if index := slices.IndexFunc(b.fetches, func(current *fetch) bool { return current.bucket == bucket }); index >= 0 {
		return b.fetches[index]
	}
	return nil
}

func (b *incomingBlock) findOrAddFetch(bucket uint32) *fetch {
	current := b.findFetch(bucket)
	if current == nil {
		current = &fetch{bucket: bucket, isSource: func(wire.Peer) bool { return true }}
		b.fetches = append(b.fetches, current)
	}
	return current
}
