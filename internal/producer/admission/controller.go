// Package admission decides what enters a producer's mempool, and how many transfers a block may hold. It verifies
// submitted transfers, forwards them to the other producers, and verifies those that they forward.
package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// sustainedBlockSize bounds the block size from which the default mempool limit is derived.
const sustainedBlockSize = 60_000

// Options holds a Controller's dependencies.
type Options struct {
	*environment.Environment
	Ledger *ledger.Ledger
	// MempoolTransfers is the most pending transfers, or 0 for the default.
	MempoolTransfers int
	// WorkerCount bounds the concurrent verifications of forwarded transfers.
	WorkerCount int
	// CheckReady returns the reason for which the producer admits nothing, or nil. It is safe for concurrent use.
	CheckReady func() error
}

// Controller owns the mempool. SubmitTransfers and ForwardTransfers are safe for concurrent use, and the other
// methods run on the loop.
type Controller struct {
	Options
	Pool *mempool.Pool

	verifyingCount atomic.Int64
	// submittedCount is the count of transfers submitted since the last tick.
	submittedCount atomic.Int64
	hasBacklog     atomic.Bool
	// mutex guards outgoing, which holds admitted transfers that are not forwarded yet.
	mutex    sync.Mutex
	outgoing []protocol.Transfer

	intake intake
	peers  []peerState
	sizer  blockSizer
	// lastCommitUptime and previousCommitUptime belong to the last two final blocks.
	lastCommitUptime, previousCommitUptime time.Duration
	tickTime                               time.Time

	admittedTransfers, refusedTransfers, droppedTransfers prometheus.Counter
}

// peerState is the state of forwarding to and from one producer.
type peerState struct {
	// mayLackTransfers is set from a new connection until ResendTransfersIfDue has run, at nextTransferResend or later.
	mayLackTransfers   bool
	nextTransferResend time.Duration
	// queuedTransfers counts the peer's forwarded transfers that wait for verification.
	queuedTransfers int
	// ignoreTransfersUntil is an uptime that follows an invalid transfer.
	ignoreTransfersUntil time.Duration
}

// New returns a Controller with an empty mempool.
func New(options Options) *Controller {
	poolConfig := mempool.NewConfig(min(int(options.Chain.MaxBlockTransactions), sustainedBlockSize))
	if options.MempoolTransfers > 0 {
		poolConfig = mempool.NewConfig((options.MempoolTransfers + 2) / 3)
	}
	c := &Controller{
		Options: options, Pool: mempool.New(poolConfig, options.Ledger, mempool.NewHead(&options.Ledger.Store.GetHead().Header)),
		peers: make([]peerState, len(options.Chain.Producers)), sizer: newBlockSizer(options.Chain),
		admittedTransfers: options.NewCounter("admitted_transfers", "Submitted transfers that entered the mempool."),
		refusedTransfers:  options.NewCounter("refused_transfers", "Submitted transfers that were refused."),
		droppedTransfers:  options.NewCounter("dropped_forwarded_transfers", "Forwarded transfers that were dropped before verification."),
	}
	addGauge := func(status string, getCount func() int) {
		promauto.With(c.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "bucketchain_mempool_transfers", Help: "Pending transfers. A waiting one lacks an earlier nonce or an account.",
			ConstLabels: prometheus.Labels{"status": status},
		}, func() float64 { return float64(getCount()) })
	}
	addGauge("executable", func() int { return c.Pool.GetStats().ExecutableCount })
	addGauge("waiting", func() int { return c.Pool.GetStats().WaitingCount })
	return c
}

// HandleConnect notes that producer may have missed forwarded transfers.
func (c *Controller) HandleConnect(producer wire.Peer) { c.peers[producer].mayLackTransfers = true }

// Tick samples the submission rate. It assumes that every producer receives as many submissions as this one.
func (c *Controller) Tick() {
	now := c.Loop.Now()
	c.sizer.observeSubmissions(int(c.submittedCount.Swap(0))*len(c.peers), min(max(now.Sub(c.tickTime), 0), time.Minute))
	c.tickTime = now
	c.updateBacklog()
}

// HandleCommit runs when a block of transferCount transfers is committed. startTime is the start of its build, or
// zero. Under overload the next blocks shrink until they are on time, so that the mempool fills and refuses the excess.
func (c *Controller) HandleCommit(transferCount int, startTime time.Time) {
	if !startTime.IsZero() {
		c.sizer.observeBlock(transferCount, c.Loop.Now().Sub(startTime))
	}
	c.previousCommitUptime, c.lastCommitUptime = c.lastCommitUptime, c.Uptime
	c.updateBacklog()
}

// GetBlockLimit returns the most transfers to select in round. After a failed round, which the size may have caused,
// no excess is included.
func (c *Controller) GetBlockLimit(round int32) int {
	if round > 0 {
		return c.sizer.blockLimit
	}
	return c.sizer.getSelectionLimit(c.Pool.GetStats().ExecutableCount)
}

// EstimateBlockSize returns the count of transfers that an honest leader of round would select now.
func (c *Controller) EstimateBlockSize(round int32) int {
	return min(c.Pool.GetStats().ExecutableCount, c.GetBlockLimit(round))
}

// HandleProposalTimeout runs when the running leader of round proposed nothing valid in time. Under overload every
// leader would otherwise propose a block that is too large to be executed in time, and no block would become final.
func (c *Controller) HandleProposalTimeout(round int32) {
	if size := c.EstimateBlockSize(round); size > minBlockLimit {
		c.sizer.blockLimit = max(minBlockLimit, size/2)
	}
}
