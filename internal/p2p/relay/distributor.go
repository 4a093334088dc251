package relay

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/homes"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// bucketsPerJob is the count of buckets that one goroutine cuts into shards.
	bucketsPerJob = 8
	// ordersPerProducer is the count of pool.sourceOrders that start with each producer.
	ordersPerProducer = 32
)

// Distributor is a producer's side of the relay.
type Distributor struct {
	Options
	homes        *homes.Table
	settings     Settings
	isResponsive func(wire.Peer) bool
	// pool is that of the last prepared block, or nil.
	pool   *pool
	blocks []*outgoingBlock // In the order of their addition.

	// earlyNotices holds each producer's latest notices for blocks that are not prepared. lateCounts holds the count of
	// consecutive takeover deadlines that each has missed.
	earlyNotices     map[wire.Peer][]earlyNotice
	lateCounts       map[wire.Peer]int
	pullBudgets      map[wire.Peer]*rate.Limiter
	resentShardCount uint64
}

// pool holds the constant tables of one epoch and one revision of the overlay.
type pool struct {
	*membership.Epoch
	topology
	overlayRevision uint64
	// checkerHosts holds each checker's host. A look-up is several times faster than Epoch.FindHost.
	checkerHosts  []uint32
	isLeaf        []bool // Indexed by host.
	allHosts      []int
	meshHostCount int
	// sourceOrders holds the orders in which producers become the sources of consecutive shards. So a bucket that has few
	// sources loses only some shards with one of them, which its other relays then supply.
	sourceOrders []homes.Ranking
}

func newPool(epoch *membership.Epoch, options *Options) *pool {
	p, overlay := &pool{Epoch: epoch, overlayRevision: options.Overlay.GetRevision(), topology: newTopology(epoch.Epoch)}, options.Overlay
	if overlay.HasLeaves() && !overlay.IsLeaf(options.Self) {
		p.topology = newMeshTopology(epoch, overlay)
	}
	for index, host := range epoch.Hosts {
		p.checkerHosts = append(p.checkerHosts, slices.Repeat([]uint32{uint32(index)}, int(host.CheckerCount))...)
		p.isLeaf, p.allHosts = append(p.isLeaf, overlay.IsLeaf(epoch.HostPeers[index])), append(p.allHosts, index)
		if !p.isLeaf[index] {
			p.meshHostCount++
		}
	}
	for seed := range ordersPerProducer * len(epoch.Producers) {
		p.sourceOrders = append(p.sourceOrders, homes.NewDefaultRanking(seed, len(epoch.Producers)))
	}
	return p
}

type outgoingBlock struct {
	*pool
	hash   protocol.Hash
	height uint64
	// preparedBlock is zero while the block is being prepared, and constant afterwards.
	preparedBlock
	// committees is nil until the block is sealed.
	committees *protocol.Committees
	// activeHosts is that of AssignLeaves, or nil.
	activeHosts []int
	// isFirstProposal is set unless this producer had already prepared a block of the height.
	isFirstProposal, isFirstDrawSent bool
	// pushTime is the value of Loop.Elapsed at the start of the first push.
	pushTime time.Duration
	// backups holds the requested backup committees, of which the first sentBackupCount have been served.
	backups         []wire.Committee
	sentBackupCount int
	// noticeCounts holds the count of backups that each other producer has added.
	noticeCounts []int
	// subscriptions is the copy that all pushes use, so that a takeover can tell whom the first has served.
	subscriptions []homes.Subscription
	// forwardedSizes holds the bytes that each host was asked to forward. Only the running push may use it.
	forwardedSizes []int
	isPushRunning  bool
	takeover
}

// preparedBlock is a block that is cut into shards.
type preparedBlock struct {
	manifest *wire.Manifest
	sources  []source
	// size is the total of the relayed payloads, and copyCount the copies of them that all producers can afford.
	size, copyCount int
	shardCount      int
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
	options.Directory = options.Directory.Bind(options.Chain)
	d := &Distributor{Options: options, homes: homes.NewTable(options.Directory, options.Network), settings: settings, isResponsive: isResponsive}
	d.earlyNotices, d.lateCounts, d.pullBudgets = map[wire.Peer][]earlyNotice{}, map[wire.Peer]int{}, map[wire.Peer]*rate.Limiter{}
	return d
}

// Prepare cuts a valid block's buckets into shards outside the loop and then serves pulls for them. Before the seal it
// also sends them to the relays, for the first block of a height. buckets must not change afterwards. Repeated calls do nothing.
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
	if epoch := d.Directory.GetEpoch(header.Number); d.pool == nil || d.pool.Epoch != epoch || d.pool.overlayRevision != d.Overlay.GetRevision() {
		d.pool = newPool(epoch, &d.Options)
		clear(d.pullBudgets)
	}
	block := &outgoingBlock{
		pool: d.pool, hash: hash, height: header.Height,
		isFirstProposal: !slices.ContainsFunc(d.blocks, func(other *outgoingBlock) bool { return other.height == header.Height }),
		noticeCounts:    make([]int, len(d.pool.Producers)), forwardedSizes: make([]int, d.pool.hostCount),
	}
	d.blocks = append(d.blocks, block)
	d.replayNotices(block)
	budgetTime := min(max(time.Duration(header.TimestampMS-parent.TimestampMS)*time.Millisecond, minBudgetTime), maxBudgetTime)
	budget := len(block.Producers) * int(d.settings.getUploadRate()*budgetTime.Seconds())
	d.Loop.Go(func() func() {
		prepared := block.cutBlock(buckets, budget)
		return func() {
			block.preparedBlock = prepared
			d.sendUnsent(block)
		}
	})
}

// cutBlock cuts buckets into shards, for a budget of bytes that all producers should send.
func (p *pool) cutBlock(buckets []protocol.BucketData, budget int) preparedBlock {
	sources, blockSize := make([]source, len(buckets)), 0
	var relayed []*source
	for index := range buckets {
		sources[index].data = &buckets[index]
		if _, isImplied := findImpliedPayload(p.Epoch.Epoch, &buckets[index].Current.Descriptor); !isImplied {
			relayed, blockSize = append(relayed, &sources[index]), blockSize+len(buckets[index].Payload)
		}
	}
	parallel.RunEach(len(relayed), bucketsPerJob, func(index int) {
		bucket := relayed[index]
		chosen := p.chooseLayout(len(bucket.data.Payload), blockSize, budget)
		if bucket.copyCount, bucket.shards = chosen.copyCount, cutShards(bucket.data, chosen.shardCount); chosen.shardCount > 1 {
			bucket.root, _ = computeRoot(&bucket.shards[0])
		}
	})
	manifest, copyCount := NewManifest(buckets), countCopies(blockSize, budget)
	manifest.HasRemoteSources = copyCount < len(p.Producers)
	if slices.ContainsFunc(relayed, func(bucket *source) bool { return len(bucket.shards) > 1 }) {
		for _, bucket := range manifest.Listed.Indexes() {
			manifest.Roots = append(manifest.Roots, sources[bucket].root)
		}
	}
	shardCount := 0
	for _, bucket := range relayed {
		shardCount += len(bucket.shards)
	}
	return preparedBlock{manifest, sources, blockSize, copyCount, shardCount}
}

// Distribute sends this producer's part of a prepared, sealed block to the committees of draw 0 and to backups, and
// asks the other producers for their part of those. It sends to each committee once, however often it is called; pulls repair losses.
// Send the SealedBlock first, because hosts forward shards only after Receiver.Fetch.
func (d *Distributor) Distribute(headerHash protocol.Hash, committees *protocol.Committees, backups ...wire.Committee) {
	block := d.findBlock(headerHash)
	if block == nil {
		return
	}
	if block.committees == nil {
		block.committees = committees
		// The hosts may have dropped what they got before the seal.
		block.isFirstDrawSent = block.isFirstDrawSent && d.Loop.Elapsed()-block.pushTime < maxPrepositionAge
	}
	if added := block.addBackups(backups); len(added) > 0 {
		d.Network.Send(&wire.BackupNotice{HeaderHash: headerHash, Committees: added}, block.ProducerPeers...)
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

// Release forgets the blocks below height.
func (d *Distributor) Release(height uint64) {
	d.blocks = slices.DeleteFunc(d.blocks, func(block *outgoingBlock) bool { return block.height < height })
}

// HandleMessage reports whether message is a relay message, and handles it if so.
func (d *Distributor) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.ShardPull:
		if block := d.findBlock(message.HeaderHash); block != nil && block.sources != nil && block.IsHost(sender) {
			d.handlePull(block, sender, message)
		}
	case *wire.HomeProbe:
		d.homes.HandleProbe(sender, message)
	case *wire.BackupNotice:
		d.handleNotice(sender, message.HeaderHash, message)
	case *wire.PushNotice:
		d.handleNotice(sender, message.HeaderHash, message)
	default:
		return false
	}
	return true
}

// ListOwnHosts returns the hosts of a block number that rank this producer among their first count working ones.
func (d *Distributor) ListOwnHosts(number uint64, count int) []wire.Peer {
	epoch := d.Directory.GetEpoch(number)
	return d.homes.ListHosts(epoch, d.Self, count, d.findWorkingProducers(epoch))
}

func (d *Distributor) isWorking(peer wire.Peer) bool {
	return peer == d.Self || d.Network.IsConnected(peer) && (d.isResponsive == nil || d.isResponsive(peer))
}

func (d *Distributor) findWorkingProducers(epoch *membership.Epoch) (working homes.ProducerSet) {
	for index, peer := range epoch.ProducerPeers {
		if d.isWorking(peer) {
			working |= 1 << index
		}
	}
	return working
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
