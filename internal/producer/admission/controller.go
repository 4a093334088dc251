// Package admission decides what enters a producer's mempool, and how many transfers a block may hold. It verifies
// submitted transfers, forwards them to the other producers, and verifies those that they forward.
package admission

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
)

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

	// mutex guards outgoing, which holds admitted transfers that are not forwarded yet, and their recipients.
	mutex      sync.Mutex
	outgoing   []*mempool.Entry
	recipients []wire.Peer

	lookups lookupBudget
	// retryDelay is the time.Duration that refusals name.
	retryDelay atomic.Int64
	heldFee    heldFee

	intake intake
	// incomingCount is the last result of countIncomingTransfers.
	incomingCount int
	peers         wire.PeerTable[peerState]
	estimator     capacityEstimator
	// retryLimit bounds the blocks from a proposal timeout until the next commit. It is 0 at other times.
	retryLimit int
	// poolConfig, minFee and fullBlockSize are the last arguments of Pool.SetConfig, Pool.SetMinFee and newCapacityEstimator.
	poolConfig    mempool.Config
	minFee        uint64
	fullBlockSize int

	admittedTransfers, refusedTransfers, droppedTransfers prometheus.Counter
}

// peerState is the state of forwarding to and from one producer.
type peerState struct {
	// isFarBehind excludes the peer from the recipients, so that its link and cores serve its catch-up.
	isFarBehind bool
	// mayLackTransfers is set from that or a new connection until ResendTransfersIfDue has run, at nextTransferResend or later.
	mayLackTransfers   bool
	nextTransferResend time.Duration
	// queuedTransfers counts the peer's forwarded transfers that wait for verification.
	queuedTransfers int
	// ignoreTransfersUntil is an uptime that follows an invalid transfer.
	ignoreTransfersUntil time.Duration
}

// New returns a Controller with an empty mempool.
func New(options Options) *Controller {
	poolConfig := options.getPoolConfig()
	c := &Controller{
		Options: options, Pool: mempool.New(poolConfig, options.Ledger, mempool.NewHead(&options.Ledger.Store.GetHead().Header)),
		poolConfig: poolConfig, recipients: options.Producers,
		admittedTransfers: options.NewCounter("admitted_transfers", "Submitted transfers that entered the mempool."),
		refusedTransfers:  options.NewCounter("refused_transfers", "Submitted transfers that were refused."),
		droppedTransfers:  options.NewCounter("dropped_forwarded_transfers", "Forwarded transfers that were dropped before verification."),
	}
	addGauge := func(status string, getCount func() int) {
		promauto.With(c.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "bucketchain_mempool_transfers", Help: "Pending transfers. A waiting one lacks an earlier nonce or the funds for its fee.",
			ConstLabels: prometheus.Labels{"status": status},
		}, func() float64 { return float64(getCount()) })
	}
	addGauge("executable", func() int { return c.Pool.GetStats().ExecutableCount })
	addGauge("waiting", func() int { return c.Pool.GetStats().WaitingCount })
	options.AddGauge("backlog_limit_transfers", "The pending transfers that can be final within the target delay.", func() float64 { return float64(c.Pool.GetBacklogLimit()) })
	promauto.With(c.Metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "bucketchain_mempool_evicted_transfers_total", Help: "Admitted transfers that waited too long, or yielded to a higher fee.",
	}, func() float64 { return float64(c.Pool.GetStats().EvictedCount) })
	c.Tick()
	return c
}

// getPoolConfig returns the mempool's limits in the current epoch.
func (o *Options) getPoolConfig() mempool.Config {
	config := mempool.NewConfig(cmp.Or((o.MempoolTransfers+2)/3, int(o.GetCurrentEpoch().MaxBlockTransactions)))
	config.PipelineDepth = o.Chain.GetDepth()
	return config
}

// HandleConnect notes that producer may have missed forwarded transfers.
func (c *Controller) HandleConnect(producer wire.Peer) { c.peers.At(producer).mayLackTransfers = true }

// HandleOrdered runs before the child of a block in flight starts. times is as for HandleCommit.
func (c *Controller) HandleOrdered(transferCount int, times BlockTimes) {
	if !times.Start.IsZero() {
		c.estimator.observeOrdering(transferCount, times.Ordered.Sub(times.Start))
	}
}

// HandleCommit runs when a block of transferCount transfers is committed. times.Start is zero if this producer did not follow it.
func (c *Controller) HandleCommit(transferCount int, times BlockTimes) {
	if c.retryLimit = 0; times.Start.IsZero() {
		c.estimator.drain.skipCommits()
	} else {
		c.estimator.observeBlock(transferCount, times, c.Loop.Now())
		c.estimator.drain.observeCommit(transferCount, c.Pool.GetExecutableCount()+c.incomingCount, c.Loop.Now())
	}
	c.Tick()
}

// Tick updates the limit, the retry delay and the going fee that other goroutines read.
func (c *Controller) Tick() {
	c.applyEpochParameters()
	c.retryDelay.Store(int64(c.estimator.getRetryDelay(c.Loop.Now())))
	c.heldFee.observeFee(c.Pool.GetSuggestedFee(), c.Loop.Elapsed())
	c.updateBacklog()
}

// applyEpochParameters follows a new configuration. A higher min_fee applies before any block in flight can need it.
func (c *Controller) applyEpochParameters() {
	epoch, lastNumber := c.GetCurrentEpoch(), c.Ledger.Store.GetHead().Header.Number+2*c.Chain.GetDepth()
	if minFee := max(epoch.MinFee, c.Chain.GetEpoch(lastNumber).MinFee); minFee != c.minFee {
		c.minFee = minFee
		c.Pool.SetMinFee(minFee)
	}
	if config := c.getPoolConfig(); config != c.poolConfig {
		c.poolConfig = config
		c.Pool.SetConfig(config)
	}
	if fullBlockSize := proposal.CountFullBlock(&epoch.Parameters); epoch.BlockInterval() != c.estimator.interval || fullBlockSize != c.fullBlockSize {
		c.estimator, c.fullBlockSize = newCapacityEstimator(&epoch.Parameters, fullBlockSize), fullBlockSize
	}
}

// GetBlockLimit returns the most transfers to select.
func (c *Controller) GetBlockLimit() int {
	limit := c.estimator.getBlockLimit(c.Pool.GetExecutableCount(), c.incomingCount)
	return min(cmp.Or(c.retryLimit, limit), int(c.GetCurrentEpoch().MaxBlockTransactions))
}

// EstimateBlockSize returns an upper bound on the transfers that delay an honest leader's block. Those beyond the block
// limit count too, because selection ranks them and their verification competes with the block.
func (c *Controller) EstimateBlockSize() int {
	return min(c.Pool.GetExecutableCount()+c.incomingCount, int(c.GetCurrentEpoch().MaxBlockTransactions))
}

// HandleProposalTimeout runs when a running leader proposed nothing valid in time. Under overload every
// leader would otherwise propose a block that is too large to be executed in time, and no block would become final.
func (c *Controller) HandleProposalTimeout() {
	if size := min(c.Pool.GetExecutableCount(), c.GetBlockLimit()); size > minCapacity {
		c.retryLimit = max(minCapacity, size/2)
	}
}
