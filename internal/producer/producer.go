package producer

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/node/health"
	"github.com/sitarapay/bucketchain/internal/p2p/gossip"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// tickInterval is the resolution of every retry timer.
	tickInterval = 50 * time.Millisecond
	// sustainedBlockSize bounds the block size from which the default mempool limit is derived.
	sustainedBlockSize = 60_000
)

// Producer implements wire.Handler and service.Producer.
type Producer struct {
	// These fields are safe for concurrent use.
	options  Options
	chain    *protocol.Chain
	settings Settings
	policy   Policy
	network  wire.Network
	logger   *slog.Logger
	records  *records.Store
	store    *blockstore.Store
	pool     *mempool.Pool
	metrics  *metrics
	monitor  *health.Monitor
	// others holds every other producer, and hosts every host.
	others, hosts []wire.Peer
	// headMutex is held for writing while the head of store and accounts differ.
	headMutex sync.RWMutex
	accounts  *state.State
	status    atomic.Pointer[statusSnapshot]
	changes   notifier
	admission admission

	// The remaining fields belong to the loop. loop closes when the producer halts.
	loop   *scope
	random *rand.Rand
	// uptime advances by tickInterval on each tick, so neither a pause nor a clock step affects retry timers.
	uptime         time.Duration
	gossip         *gossip.Gossip
	distributor    *relay.Distributor
	verifier       *aggregator.Verifier
	responsiveness *aggregator.Responsiveness
	log            *orderingLog
	// verifications checks peers' certificates, seals and lists. requests answers their requests for data.
	verifications, requests *fairQueue
	// bannedUntil holds the uptime before which a host's data is not verified.
	bannedUntil map[wire.Peer]time.Duration

	// height is closed while its outcome is being committed.
	height       *height
	sealedBlocks []*sealedBlock
	early        [][]earlyMessage
	peers        []peerState
	lists        []*certifiedList
	pacing       pacing
	intake       intake
	finality     finality
	maintenance  maintenance
	recovery     recovery
	catchUp      catchUp
	rebuild      *rebuild
	health       condition
}

// New loads the producer's blocks, state and log from disk.
func New(options Options) (*Producer, error) {
	chain := options.Chain
	if options.Index < 0 || options.Index >= len(chain.Producers) || options.NodeKey.PublicKey() != chain.Producers[options.Index].NodeKey {
		return nil, fmt.Errorf("node key is not that of producer %d of %d in the genesis", options.Index, len(chain.Producers))
	}
	if err := options.Settings.Validate(); err != nil {
		return nil, err
	}
	self := wire.Peer(options.Index)
	p := &Producer{
		options: options, chain: chain, settings: options.Settings, policy: options.Policy, network: options.Network,
		logger: options.Logger, records: options.Records, random: options.Random, loop: newScope(options.Loop),
		others: slices.Delete(wire.ListProducers(chain), options.Index, options.Index+1), hosts: wire.ListHosts(chain),
		early: make([][]earlyMessage, len(chain.Producers)+len(chain.Hosts)), peers: make([]peerState, len(chain.Producers)),
		responsiveness: aggregator.NewResponsiveness(len(chain.Hosts)), bannedUntil: map[wire.Peer]time.Duration{},
	}
	if p.policy == nil {
		p.policy = HonestPolicy{}
	}
	if p.logger == nil {
		p.logger = slog.New(slog.DiscardHandler)
	}
	p.verifications, p.requests = newFairQueue(p.loop), newFairQueue(p.loop)
	p.verifier = aggregator.NewVerifier(p.loop, chain, p.settings.WorkerCount)
	p.pacing.blockSizer = newBlockSizer(chain)
	p.gossip = gossip.New(gossip.Options{
		Chain: chain, Self: self, Loop: options.Loop, Network: p.network, Records: p.records, Random: p.random, Logger: p.logger,
		OnFraud: p.handleFraud, OnFatal: p.fail,
	})
	p.distributor = relay.NewDistributor(relay.Options{
		Chain: chain, Self: self, Loop: p.loop, Network: p.network, Random: p.random, Settings: p.settings.Relay,
	}, p.isResponsive)
	if err := p.load(); err != nil {
		return nil, err
	}
	p.publishStatus()
	p.metrics = newMetrics(p)
	return p, nil
}

func openStore(options *Options) (*blockstore.Store, error) {
	config := blockstore.Config{Chain: options.Chain, Database: options.Database, FileSystem: options.FileSystem}
	if !options.Settings.Archive {
		config.RetentionBlocks, config.RetentionBytes = options.Settings.RetentionBlocks, options.Settings.RetentionBytes
	}
	return blockstore.Open(config)
}

// LoadFinalState returns the state after the last final block on a stopped producer's disk.
// It uses only the Chain, FileSystem, Database, LoadGenesisState and Settings of options.
func LoadFinalState(options Options) (*state.State, error) {
	store, err := openStore(&options)
	if err != nil {
		return nil, err
	}
	accounts, _, err := store.LoadState(options.LoadGenesisState)
	return accounts, err
}

func (p *Producer) load() (err error) {
	if p.store, err = openStore(&p.options); err != nil {
		return err
	}
	if p.accounts, p.maintenance.progress, err = p.store.LoadState(p.options.LoadGenesisState); err != nil {
		return err
	}
	head := p.store.GetHead()
	p.monitor = health.NewMonitor(health.Options{
		Chain: p.chain, Self: wire.Peer(p.options.Index), Loop: p.options.Loop, Logger: p.logger, Metrics: p.options.Metrics,
		IsReachable: p.isResponsive, MaxClockLag: p.chain.MaxClockDrift() / 2,
	}, head.Header.Number)
	poolConfig := mempool.NewConfig(min(int(p.chain.MaxBlockTransactions), sustainedBlockSize))
	if p.settings.MempoolTransfers > 0 {
		poolConfig = mempool.NewConfig((p.settings.MempoolTransfers + 2) / 3)
	}
	p.pool = mempool.New(poolConfig, nonceReader{p}, mempool.NewHead(&head.Header))
	lists, err := p.store.GetLists()
	if err != nil {
		return err
	}
	for _, list := range lists {
		p.lists = append(p.lists, &certifiedList{CertifiedList: list, hash: list.Proposal.Hash()})
	}
	void, err := p.store.GetVoid()
	if err != nil {
		return err
	}
	if p.log, err = openLog(p.options.FileSystem, p.loop, p.logger, p.fail); err != nil {
		return err
	}
	p.height = p.newHeight(head, void)
	p.finality.highest = head
	p.recovery.start(p.log, p.height.index)
	return p.loadAlarm()
}

// Close releases the write-ahead log. The loop must have stopped.
func (p *Producer) Close() error {
	if p.log.file == nil {
		return nil
	}
	return p.log.file.Close()
}

// Start begins the producer's work. It must be called once, on the loop, before any message is delivered.
func (p *Producer) Start() {
	p.monitor.Start()
	if p.loop.isClosed {
		return
	}
	for host, peer := range p.hosts {
		p.responsiveness.SetConnected(host, p.network.IsConnected(peer))
	}
	p.health.lastFinalTime = p.loop.Now()
	p.startHeight(p.height)
	p.acceptCertificate(p.records.GetLatestCertificate(), false)
	p.loop.After(tickInterval, p.tick)
}

func (p *Producer) tick() {
	p.loop.After(tickInterval, p.tick)
	p.uptime += tickInterval
	p.sendHeartbeatIfDue()
	p.advanceRecovery()
	if h := p.height; h.isOpen() {
		p.suspectLeader()
		p.resendOrderingIfDue()
		p.retryCandidates()
		p.repeatVoteRequestIfDue()
		p.pollFinalityIfOverdue()
	}
	p.flushVotes()
	p.sampleSubmissions()
	p.advanceCatchUp()
	p.advanceRebuild()
	p.closeIdleSnapshots()
	p.publishStatus()
}

// isTimerDue reports whether the uptime has reached *deadline, and if so moves *deadline to interval from now.
func (p *Producer) isTimerDue(deadline *time.Duration, interval time.Duration) bool {
	if p.uptime < *deadline {
		return false
	}
	*deadline = p.uptime + interval
	return true
}

// fail halts the producer after a storage failure.
func (p *Producer) fail(err error) {
	if !p.health.hasFailed {
		p.health.hasFailed = true
		p.halt("storage failure: " + err.Error())
		p.options.OnFatal(err)
	}
}

// halt permanently stops all signing. Stored data and fraud proofs are still served.
func (p *Producer) halt(reason string) {
	p.logger.Error("producer halted", "reason", reason)
	p.loop.close()
	p.health.haltReason = reason
	p.publishStatus()
}

// write runs a storage operation outside the loop. It then runs onSuccess, which may be nil, or halts the producer.
func (p *Producer) write(operation func() error, onSuccess func()) {
	p.loop.Go(func() func() {
		if err := operation(); err != nil {
			return func() { p.fail(err) }
		}
		return onSuccess
	})
}

// getAccounts returns the state, which a downloaded snapshot replaces.
func (p *Producer) getAccounts() *state.State {
	p.headMutex.RLock()
	defer p.headMutex.RUnlock()
	return p.accounts
}

// getFaultLimit returns the count of producers that may fail without stopping the others.
func (p *Producer) getFaultLimit() int { return len(p.chain.Producers) - p.chain.ProducerQuorum() }

// sampleHosts returns up to count connected hosts, consecutive from a random one.
func (p *Producer) sampleHosts(count int) []wire.Peer {
	var sample []wire.Peer
	start := p.random.IntN(len(p.hosts))
	for offset := 0; offset < len(p.hosts) && len(sample) < count; offset++ {
		if peer := p.hosts[(start+offset)%len(p.hosts)]; p.network.IsConnected(peer) {
			sample = append(sample, peer)
		}
	}
	return sample
}
