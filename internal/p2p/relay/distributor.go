package relay

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

// bucketsPerJob is the count of buckets that one goroutine cuts into shards.
const bucketsPerJob = 8

// Distributor is a producer's side of the relay.
type Distributor struct {
	Options
	topology
	settings     Settings
	isResponsive func(wire.Peer) bool
	// checkerHosts holds each checker's host. A look-up is several times faster than Chain.FindHost.
	checkerHosts []uint32
	isLeaf       []bool           // Indexed by host.
	blocks       []*outgoingBlock // In the order of their addition.

	// pullBudgets is indexed by host.
	pullBudgets      []*rate.Limiter
	resentShardCount uint64
}

type outgoingBlock struct {
	hash   protocol.Hash
	height uint64
	// manifest and sources are nil while the block is being prepared, and constant afterwards.
	manifest *wire.Manifest
	sources  []source
	// committees is nil until the block is sealed.
	committees      *protocol.Committees
	isFirstDrawSent bool
	// backups holds the requested backup committees, of which the first sentBackupCount have been served.
	backups         []wire.Committee
	sentBackupCount int
	// noticeCounts holds the count of backups that each other producer has added.
	noticeCounts []int
}

// source is one bucket. It has no shards if the manifest implies its payload.
type source struct {
	data      *protocol.BucketData
	copyCount int
	shards    []wire.Shard
	// root is zero unless there are several shards.
	root protocol.Hash
}

// NewDistributor returns a producer's side of the relay. settings must have passed Validate. isResponsive reports
// whether a connected peer is believed to be working: such a host may be a relay, and such a producer is expected to
// send its own part. If it is nil, every connected peer is.
func NewDistributor(options Options, settings Settings, isResponsive func(wire.Peer) bool) *Distributor {
	d := &Distributor{Options: options, topology: newTopology(options.Chain), settings: settings, isResponsive: isResponsive}
	for index, host := range d.Chain.Hosts {
		d.checkerHosts = append(d.checkerHosts, slices.Repeat([]uint32{uint32(index)}, int(host.CheckerCount))...)
		d.isLeaf = append(d.isLeaf, d.Overlay.IsLeaf(wire.GetHostPeer(d.Chain, index)))
		d.pullBudgets = append(d.pullBudgets, newPullBudget(d.hostCount))
	}
	return d
}

// Prepare cuts a block's buckets into shards outside the loop and then serves pulls for them. Calling it before the seal
// exists takes that off the critical path. buckets must not change afterwards. Repeated calls do nothing.
func (d *Distributor) Prepare(header, parent *protocol.Header, buckets []protocol.BucketData) {
	hash := header.Hash()
	if d.findBlock(hash) != nil {
		return
	}
	if len(d.blocks) == maxBlockCount {
		// Later proposals must not evict a sealed block.
		index := max(0, slices.IndexFunc(d.blocks, func(block *outgoingBlock) bool { return block.committees == nil }))
		d.blocks = slices.Delete(d.blocks, index, index+1)
	}
	block := &outgoingBlock{hash: hash, height: header.Height, noticeCounts: make([]int, len(d.Chain.Producers))}
	d.blocks = append(d.blocks, block)
	budgetTime := min(max(time.Duration(header.TimestampMS-parent.TimestampMS)*time.Millisecond, minBudgetTime), maxBudgetTime)
	budget := len(d.Chain.Producers) * int(d.settings.getUploadRate()*budgetTime.Seconds())
	d.Loop.Go(func() func() {
		manifest, sources := d.createSources(buckets, budget)
		return func() {
			block.manifest, block.sources = manifest, sources
			d.sendUnsent(block)
		}
	})
}

// createSources reads only constant fields of d.
func (d *Distributor) createSources(buckets []protocol.BucketData, budget int) (*wire.Manifest, []source) {
	sources, blockSize := make([]source, len(buckets)), 0
	var relayed []*source
	for index := range buckets {
		sources[index].data = &buckets[index]
		if _, isImplied := findImpliedPayload(d.Chain, &buckets[index].Current.Descriptor); !isImplied {
			relayed, blockSize = append(relayed, &sources[index]), blockSize+len(buckets[index].Payload)
		}
	}
	parallel.RunEach(len(relayed), bucketsPerJob, func(index int) {
		bucket := relayed[index]
		chosen := d.chooseLayout(len(bucket.data.Payload), blockSize, budget)
		if bucket.copyCount, bucket.shards = chosen.copyCount, cutShards(bucket.data, chosen.shardCount); chosen.shardCount > 1 {
			bucket.root, _ = computeRoot(&bucket.shards[0])
		}
	})
	manifest := NewManifest(buckets)
	if slices.ContainsFunc(relayed, func(bucket *source) bool { return len(bucket.shards) > 1 }) {
		for _, bucket := range manifest.Listed.Indexes() {
			manifest.Roots = append(manifest.Roots, sources[bucket].root)
		}
	}
	return manifest, sources
}

// Distribute sends this producer's part of a prepared, sealed block to the committees of draw 0 and to backups, and
// asks the other producers for their part of those. It sends to each committee once, however often it is called; pulls repair losses.
// Send the SealedBlock first, because hosts forward shards only after Receiver.Fetch.
func (d *Distributor) Distribute(headerHash protocol.Hash, committees *protocol.Committees, backups ...wire.Committee) {
	block := d.findBlock(headerHash)
	if block == nil {
		return
	}
	block.committees = committees
	if added := block.addBackups(backups); len(added) > 0 {
		d.Network.Send(&wire.BackupNotice{HeaderHash: headerHash, Committees: added}, wire.ListProducers(d.Chain)...)
	}
	d.sendUnsent(block)
}

func (b *outgoingBlock) addBackups(committees []wire.Committee) (added []wire.Committee) {
	count := len(b.backups)
	for _, committee := range committees {
		if !slices.Contains(b.backups, committee) {
			b.backups = append(b.backups, committee)
		}
	}
	return b.backups[count:]
}

// handleNotice serves up to one draw's count of committees for each other producer.
func (d *Distributor) handleNotice(block *outgoingBlock, producer wire.Peer, committees []wire.Committee) {
	committees = committees[:min(len(committees), int(d.Chain.BucketCount)-block.noticeCounts[producer])]
	if !slices.ContainsFunc(committees, func(committee wire.Committee) bool {
		return committee.Draw == 0 || committee.Draw >= d.Chain.MaxDraws || committee.Bucket >= d.Chain.BucketCount
	}) {
		block.noticeCounts[producer] += len(block.addBackups(committees))
		d.sendUnsent(block)
	}
}

func (d *Distributor) sendUnsent(block *outgoingBlock) {
	isFirst, backups := !block.isFirstDrawSent, block.backups[block.sentBackupCount:]
	if block.sources == nil || block.committees == nil || !isFirst && len(backups) == 0 {
		return
	}
	block.isFirstDrawSent, block.sentBackupCount = true, len(block.backups)
	current := d.newPush(block)
	d.Loop.Go(func() func() {
		if isFirst {
			current.planFirstDraw()
		}
		current.planBackups(backups)
		current.sendDeliveries(&d.Options)
		return nil
	})
}

// Release forgets the blocks below height.
func (d *Distributor) Release(height uint64) {
	d.blocks = slices.DeleteFunc(d.blocks, func(block *outgoingBlock) bool { return block.height < height })
}

// HandleMessage reports whether message is a relay message, and handles it if so.
func (d *Distributor) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.ShardPull:
		if block := d.findBlock(message.HeaderHash); block != nil && block.sources != nil && !sender.IsProducer(d.Chain) {
			d.handlePull(block, sender, message)
		}
	case *wire.BackupNotice:
		if block := d.findBlock(message.HeaderHash); block != nil && sender.IsProducer(d.Chain) {
			d.handleNotice(block, sender, message.Committees)
		}
	default:
		return false
	}
	return true
}

// GetResentShardCount returns the count of shards that hosts have pulled, once for each host.
func (d *Distributor) GetResentShardCount() uint64 { return d.resentShardCount }

func (d *Distributor) findBlock(hash protocol.Hash) *outgoingBlock {
	for _, block := range d.blocks {
		if block.hash == hash {
			return block
		}
	}
	return nil
}
