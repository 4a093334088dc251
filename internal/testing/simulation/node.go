package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// disk is a node's durable state.
type disk struct {
	files    *storage.MemoryFileSystem
	database *storage.MemoryDatabase
}

func newEmptyDisk() disk { return disk{storage.NewMemoryFileSystem(), storage.NewMemoryDatabase()} }

func (d disk) clone() disk { return disk{d.files.Clone(), d.database.Clone()} }

// stateMachine is a production producer or host.
type stateMachine interface {
	service.Node
	Start()
}

// stallingLoop delays a share of its work far beyond the rest, as a disk with a slow sync does.
type stallingLoop struct {
	*looptest.Loop
	simulation *simulation
	stallRate  float64
}

func (l *stallingLoop) Go(work func() func()) {
	if l.stallRate > 0 && l.simulation.drawChance(l.stallRate) {
		l.MinWorkDelay = 200 * time.Millisecond
	}
	l.Loop.Go(work)
	l.MinWorkDelay = 0
}

// process is one start of a node.
type process struct {
	stateMachine
	// translatedHandler passes events, with genesis positions as peers, to stateMachine.
	translatedHandler
	loop    *stallingLoop
	records *records.Store
	// finalNumber is the highest that the process has reported.
	finalNumber uint64
	hasVoted    bool
	// orderingHeight is the highest height of a producer's own ordering messages.
	orderingHeight uint64
	// retentionBlocks is a producer's setting.
	retentionBlocks uint64
	// snapshotNumber is the highest number whose snapshot chunks a producer has requested.
	snapshotNumber uint64
}

// node is a producer or a host across restarts.
type node struct {
	simulation *simulation
	peer       wire.Peer
	name       string
	disk       disk
	policy     proposal.Policy
	// process is nil while the node is down.
	process     *process
	clockOffset time.Duration
	startCount  int
	// startNumber is the final number at the latest start.
	startNumber uint64
	// isDiskFailing reports an injected failure, which only a power loss clears.
	isDiskFailing bool
	// hasLostDisk and hasOldDisk report an earlier restart with an empty or an old disk.
	hasLostDisk, hasOldDisk bool
	// diskGeneration is the count of those restarts.
	diskGeneration int
	// forgottenLists holds the proposal hashes of the confirmations that a restored signing record lacked.
	forgottenLists []protocol.Hash
}

func (s *simulation) startNodes() {
	var policy proposal.Policy = proposal.HonestPolicy{}
	if s.Mode == modeColluding {
		policy = newDishonestPolicy(s, true)
	}
	for index, isDishonest := range s.IsProducerDishonest {
		if !isDishonest {
			s.nodes = append(s.nodes, s.newNode(wire.Peer(index), policy))
		} else if !s.hasAdversary() {
			s.startTwins(wire.Peer(index))
		}
	}
	for index, isDishonest := range s.IsHostDishonest {
		if !isDishonest {
			s.nodes = append(s.nodes, s.newNode(positions.GetHostPeer(s.chain, index), nil))
		}
	}
	for _, n := range s.nodes {
		s.scheduler.After(s.scheduler.DrawDuration(0, 50*time.Millisecond), n.start)
	}
}

// newNode returns a stopped node with the disk that key generation leaves.
func (s *simulation) newNode(peer wire.Peer, policy proposal.Policy) *node {
	n := &node{simulation: s, peer: peer, name: s.getPeerName(peer), disk: newEmptyDisk(), policy: policy}
	if n.isProducer() {
		assertSuccess(agreement.CreateLog(n.disk.files))
	} else {
		assertSuccess(signer.CreateRecord(n.disk.files, s.chain.ID, getNodeKeys()[peer].PublicKey()))
	}
	return n
}

func (s *simulation) getPeerName(peer wire.Peer) string {
	if joiner := s.getJoinerIndex(peer); joiner >= 0 {
		return fmt.Sprint("joiner-", joiner)
	} else if positions.IsProducer(s.chain, peer) {
		return s.chain.GetGenesisEpoch().Producers[peer].Name
	}
	return s.chain.GetGenesisEpoch().Hosts[positions.GetHostIndex(s.chain, peer)].Name
}

func (n *node) isProducer() bool { return positions.IsProducer(n.simulation.chain, n.peer) }

// isResponsive reports whether the node's service would answer a client.
func (n *node) isResponsive() bool { return n.process != nil && !n.process.loop.IsPaused() }

// start starts a process unless one is running.
func (n *node) start() {
	if n.process != nil {
		return
	}
	network := n.simulation.newPort(n.peer, n)
	if n.process = n.newProcess(network); n.process != nil {
		network.attachHandler(n.process.loop, n.process)
	}
}

// newProcess returns a process whose first event is Start, or nil after a violation.
func (n *node) newProcess(network wire.Network) *process {
	s := n.simulation
	s.writeTrace("%s starts", n.name)
	n.startCount++
	n.startNumber = s.observer.getFinalNumber()
	p := &process{loop: &stallingLoop{Loop: s.scheduler.NewLoop(), simulation: s}}
	p.loop.ClockOffset, p.loop.MaxWorkDelay = n.clockOffset, s.MaxWorkDelay
	var err error
	if p.records, err = records.OpenWithRandom(n.disk.database, s.firstChain, records.NewDefaultRetention(), s.sessionRandom); err == nil {
		handles := s.newHandleMap(p.records.Epochs.Chain)
		p.stateMachine, err = n.newStateMachine(p, handles, translatedNetwork{network, handles.positions})
		p.translatedHandler = translatedHandler{p.stateMachine.(wire.Handler), handles.handles}
	}
	if err != nil {
		s.reportViolation(PromiseNoProcessFault, "%s does not start: %v", n.name, err)
		return nil
	}
	p.loop.Post(p.Start)
	return p
}

func (n *node) newStateMachine(p *process, handles *handleMap, network wire.Network) (stateMachine, error) {
	s := n.simulation
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	onFatal := func(err error) { n.handleFatalError(p, err) }
	if !n.isProducer() {
		host, keyIndexes := positions.GetHostIndex(s.chain, n.peer), map[protocol.BLSKey]uint32(nil)
		if s.getJoinerIndex(n.peer) >= 0 {
			index := s.listOwnKeyIndexes(n.peer)[0]
			host, keyIndexes = -1, map[protocol.BLSKey]uint32{getPointKeys()[index]: index}
		}
		return checker.New(checker.Options{
			KeyIndexes: keyIndexes, Chain: s.firstChain, Directory: handles.directory, Index: host, NodeKey: getNodeKeys()[n.peer], Keys: observedKeys{n}, Loop: p.loop, Network: network, Overlay: handles.overlay, FileSystem: n.disk.files,
			Database: n.disk.database, Records: p.records, Logger: s.newLogger(n.peer), Random: random, OnFatal: onFatal, Settings: checker.NewDefaultSettings(),
		})
	}
	settings := producer.NewDefaultSettings()
	// Small limits make pruning, snapshots and state sync happen within a few blocks.
	settings.RetentionBlocks = choose(s.random, 3, settings.RetentionBlocks)
	p.retentionBlocks = settings.RetentionBlocks
	settings.SnapshotSyncDistance = choose(s.random, 2, settings.SnapshotSyncDistance)
	settings.FullProposalBodies = s.drawChance(0.2)
	return producer.New(producer.Options{
		Chain: s.firstChain, Directory: handles.directory, Index: int(n.peer), NodeKey: getNodeKeys()[n.peer], SealKey: observedSealKey{n, s.chain.GetGenesisEpoch()}, LoadSealKey: n.loadSealKey,
		Loop: p.loop, Network: network, Overlay: handles.overlay,
		FileSystem: n.disk.files, Database: n.disk.database, Records: p.records, Logger: s.newLogger(n.peer), Random: random, OnFatal: onFatal,
		Settings: settings, Policy: observedPolicy{n.policy, s.observer},
		LoadGenesisState: func() (*state.State, error) { return state.Build(0, newGenesisAccounts().ListLeaves()) },
	})
}

// handleFatalError lets the process run on briefly, as a real one does while it shuts down, and then restarts it.
func (n *node) handleFatalError(p *process, err error) {
	s := n.simulation
	if !errors.Is(err, storage.ErrInjected) {
		s.reportViolation(PromiseNoProcessFault, "%s stopped: %v", n.name, err)
	}
	s.count(counterWriteFailure)
	s.scheduler.After(s.scheduler.DrawDuration(0, 200*time.Millisecond), func() {
		if n.process == p {
			n.crash(true)
			s.faults.scheduleRestart(n)
		}
	})
}

// failDiskAfter makes both stores fail after a seeded count of up to maxCount operations.
func (n *node) failDiskAfter(maxCount int) {
	if random := n.simulation.random; !n.isDiskFailing {
		n.isDiskFailing = true
		n.disk.files.FailAfter(random.IntN(maxCount + 1))
		n.disk.database.FailAfter(random.IntN(maxCount + 1))
	}
}

// crash ends the process. A power loss interrupts its writes at a seeded operation and loses unsynced data.
func (n *node) crash(isPowerLoss bool) {
	s, p := n.simulation, n.process
	if p == nil {
		return
	}
	s.writeTrace("%s crashes, power loss %t", n.name, isPowerLoss)
	s.countIf(n.hasTwoOpenHeights(), counterPipelinedCrash)
	s.network.Detach(n.peer)
	n.process = nil
	if !isPowerLoss && !n.isDiskFailing {
		p.loop.Stop()
		return
	}
	s.count(counterPowerLoss)
	n.failDiskAfter(3)
	p.loop.StopDuringWork()
	n.disk.files.Crash(s.random)
	n.disk.database.Crash(s.random.IntN(n.disk.database.CountUnsyncedWrites() + 1))
	n.isDiskFailing = false
}

func (s *simulation) newLogger(peer wire.Peer) *slog.Logger {
	if s.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(s.trace, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.String(s.getPeerName(peer), fmt.Sprintf("%.4f", s.scheduler.Elapsed().Seconds()))
			}
			return attribute
		},
	}))
}
