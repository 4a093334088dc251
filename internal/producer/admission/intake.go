package admission

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// intakeBatchSize bounds a queued batch of forwarded transfers. A job takes batches until it has fullJobSize transfers,
	// because larger jobs cost less per signature. While a proposal waits, the workers share the queue down to minJobSize.
	intakeBatchSize = 256
	fullJobSize     = 1024
	minJobSize      = 128
	// maxQueuedTransfers bounds one producer's forwarded transfers that wait for verification. A dropped transfer
	// is fetched when a proposal names it.
	maxQueuedTransfers = 1 << 16
	// badForwarderDelay is how long a producer's transfers are ignored after an invalid one.
	badForwarderDelay = 10 * time.Second
)

// intake verifies forwarded transfers outside the loop. Batches are numbered in order of arrival.
type intake struct {
	queue []forwardedBatch
	// queuedCount is the count of transfers in queue.
	queuedCount int
	// isCollecting is set for the forward delay after a job starts.
	isCollecting bool
	// startedCount is the count of batches that left queue. running holds each job's first batch number.
	startedCount int
	running      []int
	waiters      []intakeWaiter
}

type forwardedBatch struct {
	sender    wire.Peer
	transfers []protocol.Transfer
}

// intakeWaiter waits until the batches below a number are in the mempool.
type intakeWaiter struct {
	batchCount int
	callback   func()
}

// admit verifies entries and adds them to the mempool. It makes the cheap checks first, and is safe for concurrent use.
func (c *Controller) admit(entries []*mempool.Entry, origin mempool.Origin) []error {
	// The pool applies min_fee, and only to a transfer whose nonce is unused.
	epoch := c.GetCurrentEpoch().WithoutMinFee()
	errs := c.Pool.Admit(entries, origin, epoch.VerifyReferencedTransfers)
	for index, entry := range entries {
		// A transfer that can never be valid gets no retryable refusal.
		errs[index] = cmp.Or(epoch.CheckTransferFields(&entry.Transfer), errs[index])
	}
	return errs
}

// HandleForwardedTransfers queues the transfers that another producer admitted.
func (c *Controller) HandleForwardedTransfers(sender wire.Peer, transfers []protocol.Transfer) {
	peer := c.peers.At(sender)
	if c.Uptime < peer.ignoreTransfersUntil || peer.queuedTransfers+len(transfers) > maxQueuedTransfers {
		c.droppedTransfers.Add(float64(len(transfers)))
		return
	}
	peer.queuedTransfers += len(transfers)
	c.intake.queuedCount += len(transfers)
	for batch := range slices.Chunk(transfers, intakeBatchSize) {
		c.intake.queue = append(c.intake.queue, forwardedBatch{sender, batch})
	}
	c.startIntakeJobs()
}

// updateBacklog tells admission how many transfers may be pending, and how many wait for verification.
func (c *Controller) updateBacklog() {
	epoch := c.GetCurrentEpoch()
	lengths := make([]int, len(epoch.Producers))
	for index, producer := range epoch.ProducerPeers {
		lengths[index] = c.peers.At(producer).queuedTransfers
	}
	c.incomingCount = countIncomingTransfers(lengths, epoch.GetFaultLimit())
	c.Pool.SetBacklog(c.estimator.getBacklogLimit(c.Pool.GetExecutableCount(), c.incomingCount), c.incomingCount)
}

// countIncomingTransfers sorts and sums the lengths of the producers' queues. The faultLimit longest count as
// the next longest, because faulty producers could otherwise stop admission.
func countIncomingTransfers(lengths []int, faultLimit int) (count int) {
	slices.Sort(lengths)
	honestLength := lengths[len(lengths)-1-faultLimit]
	for _, length := range lengths {
		count += min(length, honestLength)
	}
	return count
}

// startIntakeJobs starts at most one job that is not full in each forward delay, and leaves half of the workers' cores to
// blocks and votes. Neither applies while a proposal waits for the transfers.
func (c *Controller) startIntakeJobs() {
	c.updateBacklog()
	in, jobLimit, jobSize := &c.intake, (c.WorkerCount+1)/2, fullJobSize
	if len(in.waiters) > 0 {
		jobLimit, jobSize = c.WorkerCount, min(max(in.queuedCount/c.WorkerCount, minJobSize), fullJobSize)
	}
	for len(in.queue) > 0 && len(in.running) < jobLimit {
		if in.queuedCount < jobSize && len(in.waiters) == 0 && (in.isCollecting || len(in.running) > 0) {
			return
		}
		batchCount, transferCount := 0, 0
		for ; batchCount < len(in.queue) && transferCount < jobSize; batchCount++ {
			transferCount += len(in.queue[batchCount].transfers)
		}
		if in.queuedCount -= transferCount; !in.isCollecting {
			in.isCollecting = true
			c.Loop.After(c.getForwardDelay(), func() {
				in.isCollecting = false
				c.startIntakeJobs()
			})
		}
		batches, number := slices.Clone(in.queue[:batchCount]), in.startedCount
		clear(in.queue[:batchCount])
		in.queue, in.startedCount, in.running = in.queue[batchCount:], number+batchCount, append(in.running, number)
		c.Loop.Go(func() func() {
			entries := make([]*mempool.Entry, 0, transferCount)
			for _, batch := range batches {
				entries = append(entries, mempool.NewEntries(c.Chain.ID, batch.transfers)...)
			}
			errs := c.admit(entries, mempool.Forwarded)
			return func() { c.finishIntakeJob(number, batches, errs) }
		})
	}
}

func (c *Controller) finishIntakeJob(number int, batches []forwardedBatch, errs []error) {
	for _, batch := range batches {
		peer, count := c.peers.At(batch.sender), len(batch.transfers)
		peer.queuedTransfers -= count
		if index := slices.IndexFunc(errs[:count], func(err error) bool { return errors.Is(err, protocol.ErrInvalid) }); index >= 0 {
			peer.ignoreTransfersUntil = c.Uptime + badForwarderDelay
			c.ReportInvalidMessage(batch.sender, errs[index])
		}
		errs = errs[count:]
	}
	c.intake.running = slices.DeleteFunc(c.intake.running, func(other int) bool { return other == number })
	c.startIntakeJobs()
	c.notifyIntakeWaiters()
}

// AfterQueuedTransfers runs callback once every transfer that has been received so far is verified.
func (c *Controller) AfterQueuedTransfers(callback func()) {
	in := &c.intake
	in.waiters = append(in.waiters, intakeWaiter{in.startedCount + len(in.queue), callback})
	c.startIntakeJobs()
	c.notifyIntakeWaiters()
}

func (c *Controller) notifyIntakeWaiters() {
	in := &c.intake
	finishedCount := in.startedCount
	if len(in.running) > 0 {
		finishedCount = in.running[0]
	}
	for len(in.waiters) > 0 && in.waiters[0].batchCount <= finishedCount {
		callback := in.waiters[0].callback
		in.waiters = slices.Delete(in.waiters, 0, 1)
		callback()
	}
}
