package producer

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// intakeBatchSize bounds a queued batch of forwarded transfers. A job takes batches until it has backgroundJobSize
	// transfers, or urgentJobSize while a proposal waits for them. Larger jobs cost less per signature.
	intakeBatchSize   = 256
	backgroundJobSize = 512
	urgentJobSize     = 128
	// maxQueuedTransfers bounds one producer's forwarded transfers that wait for verification. A dropped transfer
	// is fetched when a proposal names it.
	maxQueuedTransfers = 1 << 16
	// The processors count as saturated, and submissions are refused before they cost anything, while more than
	// maxVerifyingTransfers submitted transfers wait for a core, or an honest producer's exceed its share of
	// backlogTransfers. That is a second of peak traffic, because a refusal also stalls the sender's later transfers.
	maxVerifyingTransfers = 1 << 14
	backlogTransfers      = 1 << 16
	// badForwarderDelay is how long a producer's transfers are ignored after an invalid one.
	badForwarderDelay = 10 * time.Second
)

// admission is the part of the intake that is safe for concurrent use.
type admission struct {
	verifyingCount atomic.Int64
	// submittedCount is the count of transfers submitted since the last tick.
	submittedCount atomic.Int64
	hasBacklog     atomic.Bool

	mutex sync.Mutex
	// outgoing holds admitted transfers that are not forwarded yet.
	outgoing []protocol.Transfer
}

// intake verifies forwarded transfers outside the loop. Batches are numbered in order of arrival.
type intake struct {
	queue []forwardedBatch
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

// admit verifies transfers and adds them to the mempool. It makes the cheap checks first, and is safe for concurrent use.
func (p *Producer) admit(transfers []protocol.Transfer, origin mempool.Origin) ([]*mempool.Entry, []error) {
	entries := newEntries(p.chain, transfers)
	errs := p.pool.Check(entries, origin)
	indexes, batch := make([]int, 0, len(transfers)), make([]protocol.Transfer, 0, len(transfers))
	for index, entry := range entries {
		if errs[index] = cmp.Or(p.chain.CheckTransferFields(&entry.Transfer), errs[index]); errs[index] == nil {
			indexes, batch = append(indexes, index), append(batch, entry.Transfer)
		}
	}
	if len(batch) == 0 {
		return entries, errs
	}
	_, verifyErrs := p.chain.VerifyTransfers(batch)
	verified, verifiedIndexes := make([]*mempool.Entry, 0, len(batch)), indexes[:0]
	for position, index := range indexes {
		if errs[index] = verifyErrs[position]; errs[index] == nil {
			verified, verifiedIndexes = append(verified, entries[index]), append(verifiedIndexes, index)
		}
	}
	for position, err := range p.pool.Add(verified, origin) {
		errs[verifiedIndexes[position]] = err
	}
	return entries, errs
}

func (p *Producer) handleForwardedTransfers(sender wire.Peer, transfers []protocol.Transfer) {
	peer := &p.peers[sender]
	if p.uptime < peer.ignoreTransfersUntil || peer.queuedTransfers+len(transfers) > maxQueuedTransfers {
		p.metrics.droppedTransfers.Add(float64(len(transfers)))
		return
	}
	peer.queuedTransfers += len(transfers)
	for batch := range slices.Chunk(transfers, intakeBatchSize) {
		p.intake.queue = append(p.intake.queue, forwardedBatch{sender, batch})
	}
	p.startIntakeJobs()
}

// updateBacklog tells admission how many transfers may be pending, and how many wait for verification.
func (p *Producer) updateBacklog() {
	lengths := make([]int, len(p.peers))
	for index := range p.peers {
		lengths[index] = p.peers[index].queuedTransfers
	}
	incomingCount, honestLength := countIncomingTransfers(lengths, p.getFaultLimit())
	p.admission.hasBacklog.Store(honestLength > backlogTransfers/len(p.peers))
	p.pool.SetBacklog(p.pacing.getBacklogLimit(p.uptime-p.pacing.previousCommitUptime), incomingCount)
}

// countIncomingTransfers sorts and sums the lengths of the producers' queues. The faultLimit longest count as
// honestLength, the next longest, because faulty producers could otherwise stop admission.
func countIncomingTransfers(lengths []int, faultLimit int) (count, honestLength int) {
	slices.Sort(lengths)
	honestLength = lengths[len(lengths)-1-faultLimit]
	for _, length := range lengths {
		count += min(length, honestLength)
	}
	return count, honestLength
}

// startIntakeJobs uses more than one job only for a backlog, so that batches stay large. Unless a proposal waits for
// the transfers, it leaves half of the workers' cores to blocks and votes.
func (p *Producer) startIntakeJobs() {
	p.updateBacklog()
	in, jobLimit, jobSize := &p.intake, p.settings.WorkerCount, urgentJobSize
	if len(in.waiters) == 0 {
		jobLimit, jobSize = (jobLimit+1)/2, backgroundJobSize
	}
	for len(in.queue) > 0 && len(in.running) < jobLimit {
		batchCount, transferCount := 0, 0
		for ; batchCount < len(in.queue) && transferCount < jobSize; batchCount++ {
			transferCount += len(in.queue[batchCount].transfers)
		}
		if len(in.running) > 0 && transferCount < jobSize && len(in.waiters) == 0 {
			return
		}
		batches, number := slices.Clone(in.queue[:batchCount]), in.startedCount
		clear(in.queue[:batchCount])
		in.queue, in.startedCount, in.running = in.queue[batchCount:], number+batchCount, append(in.running, number)
		p.loop.Go(func() func() {
			transfers := make([]protocol.Transfer, 0, transferCount)
			for _, batch := range batches {
				transfers = append(transfers, batch.transfers...)
			}
			_, errs := p.admit(transfers, mempool.Forwarded)
			return func() { p.finishIntakeJob(number, batches, errs) }
		})
	}
}

func (p *Producer) finishIntakeJob(number int, batches []forwardedBatch, errs []error) {
	for _, batch := range batches {
		peer, count := &p.peers[batch.sender], len(batch.transfers)
		peer.queuedTransfers -= count
		if index := slices.IndexFunc(errs[:count], func(err error) bool { return errors.Is(err, protocol.ErrInvalid) }); index >= 0 {
			peer.ignoreTransfersUntil = p.uptime + badForwarderDelay
			p.reportInvalidMessage(batch.sender, errs[index])
		}
		errs = errs[count:]
	}
	p.intake.running = slices.DeleteFunc(p.intake.running, func(other int) bool { return other == number })
	p.startIntakeJobs()
	p.notifyIntakeWaiters()
}

// afterQueuedTransfers runs callback once every transfer that has been received so far is verified.
func (p *Producer) afterQueuedTransfers(callback func()) {
	in := &p.intake
	in.waiters = append(in.waiters, intakeWaiter{in.startedCount + len(in.queue), callback})
	p.startIntakeJobs()
	p.notifyIntakeWaiters()
}

func (p *Producer) notifyIntakeWaiters() {
	in := &p.intake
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
