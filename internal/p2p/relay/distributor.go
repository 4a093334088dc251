package relay

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Distributor is a producer's side of the relay.
type Distributor struct {
	server
	isResponsive func(wire.Peer) bool
	statistics   Statistics
	blocks       []*outgoingBlock // In the order of their addition.
	// answerTime is a decaying maximum of the time in which all but the tolerated share of a block's relays acknowledged.
	answerTime time.Duration
}

type outgoingBlock struct {
	hash   protocol.Hash
	height uint64
	// sources is nil while the buckets are being encoded.
	sources    []source
	committees *protocol.Committees
	requested  map[wire.Committee]bool
	unsent     []wire.Committee
	// loads and forwardCounts hold the bytes and the shards that this producer has asked each peer to forward.
	loads         []int
	forwardCounts map[forwardKey]int

	acknowledgements
}

// NewDistributor returns a producer's side of the relay. isResponsive reports whether a connected peer is believed
// to be working: such a host may be a relay, and such a producer is expected to send its own part. If it is nil,
// every connected peer is.
func NewDistributor(options Options, isResponsive func(wire.Peer) bool) *Distributor {
	distributor := &Distributor{isResponsive: isResponsive}
	distributor.server = newServer(&options, &distributor.statistics)
	return distributor
}

// Prepare encodes a block's buckets outside the loop and then serves pulls for them. Calling it before the seal
// exists takes the encoding off the critical path. buckets must not change afterwards. Repeated calls do nothing.
func (d *Distributor) Prepare(header *protocol.Header, buckets []protocol.BucketData) {
	hash := header.Hash()
	if d.findBlock(hash) != nil {
		return
	}
	block := &outgoingBlock{hash: hash, height: header.Height, requested: map[wire.Committee]bool{}, forwardCounts: map[forwardKey]int{}}
	block.loads = make([]int, len(d.Chain.Producers)+len(d.Chain.Hosts))
	if len(d.blocks) == maxBlockCount {
		// Later proposals must not evict a sealed block.
		index := max(0, slices.IndexFunc(d.blocks, func(block *outgoingBlock) bool { return block.committees == nil }))
		d.blocks = slices.Delete(d.blocks, index, index+1)
	}
	d.blocks = append(d.blocks, block)
	settings := d.Settings
	isCoded := settings.isCoded() && len(d.Chain.Hosts) > maxDirectHostCount
	d.Loop.Go(func() func() {
		sources := make([]source, len(buckets))
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for index := range sources {
			sources[index].data = &buckets[index]
			if isCoded {
				group.Go(func() error { sources[index].getEncoding(settings); return nil })
			}
		}
		_ = group.Wait() // No task returns an error.
		return func() {
			block.sources = sources
			d.sendUnsent(block)
		}
	})
}

// Distribute sends this producer's part of a sealed block's buckets to the target committees, or to every committee
// of draw 0 if there are no targets. It sends to each committee once, however often it is called; pulls repair losses.
// Send the SealedBlock or BackupRequest first, because hosts forward shards only after Receiver.Fetch.
func (d *Distributor) Distribute(header *protocol.Header, committees *protocol.Committees, buckets []protocol.BucketData, targets ...wire.Committee) {
	d.Prepare(header, buckets)
	block := d.findBlock(header.Hash())
	block.committees = committees
	if len(targets) == 0 {
		for bucket := range d.Chain.BucketCount {
			targets = append(targets, wire.Committee{Bucket: bucket})
		}
	}
	for _, target := range targets {
		if !block.requested[target] {
			block.requested[target] = true
			block.unsent = append(block.unsent, target)
		}
	}
	d.sendUnsent(block)
}

func (d *Distributor) sendUnsent(block *outgoingBlock) {
	if block.sources == nil || len(block.unsent) == 0 {
		return
	}
	// Placing the largest buckets first balances the relays best.
	slices.SortStableFunc(block.unsent, func(first, second wire.Committee) int {
		return cmp.Compare(len(block.sources[second.Bucket].data.Payload), len(block.sources[first.Bucket].data.Payload))
	})
	planner := d.newPlanner(block)
	for _, target := range block.unsent {
		planner.planCommittee(target)
	}
	block.unsent = nil
	d.statistics.PushedBytes += planner.outbox.flush(d.Network, block.hash)
}

// Release forgets the blocks below height.
func (d *Distributor) Release(height uint64) {
	d.blocks = slices.DeleteFunc(d.blocks, func(block *outgoingBlock) bool { return block.height < height })
}

// HandleMessage reports whether message is a relay message, and handles it if so.
func (d *Distributor) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.ShardPull:
		if block := d.findBlock(message.HeaderHash); block != nil && int(message.Committee.Bucket) < len(block.sources) {
			d.servePull(sender, message, &block.sources[message.Committee.Bucket])
		}
	case *wire.Shards:
		if block := d.findBlock(message.HeaderHash); block != nil {
			d.handleAcknowledgement(block, sender)
		}
	default:
		return false
	}
	return true
}

// GetStatistics returns the current counters.
func (d *Distributor) GetStatistics() Statistics { return d.statistics }

func (d *Distributor) findBlock(hash protocol.Hash) *outgoingBlock {
	for _, block := range d.blocks {
		if block.hash == hash {
			return block
		}
	}
	return nil
}
