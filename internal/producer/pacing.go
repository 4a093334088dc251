package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxPropagationDelay bounds how much earlier than its observed start a block's timestamp may be, and still be
	// trusted for pacing. It covers a one-way delay, which would otherwise be added to every interval.
	maxPropagationDelay = 100 * time.Millisecond
	// proposeTimePerTransfer extends the timeouts for the time to build, fetch and execute a large block.
	proposeTimePerTransfer = 10 * time.Microsecond
	// shortTimeoutDivisor relates the other timeouts, which wait only for votes, to the propose timeout.
	shortTimeoutDivisor = 3
	maxTimeout          = 30 * time.Second
)

// pacing decides when the next block is due and how large it may be. It uses only this producer's clock.
type pacing struct {
	// startTime is when the last final block's leader started to build it, or zero if this producer did not see that.
	startTime time.Time
	// lastCommitUptime and previousCommitUptime belong to the last two final blocks.
	lastCommitUptime, previousCommitUptime time.Duration
	// sampleTime is the time of the last sampleSubmissions.
	sampleTime time.Time
	blockSizer
}

func clampDuration(value, minimum, maximum time.Duration) time.Duration {
	return max(minimum, min(value, maximum))
}

func getTimestamp(header *protocol.Header) time.Time {
	return time.UnixMilli(int64(header.TimestampMS))
}

// getDueDelay returns the time until the block of h is due. It never exceeds the interval, whatever the clocks do.
func (p *Producer) getDueDelay(h *height) time.Duration {
	if h.void != nil {
		return 0
	}
	interval := p.policy.GetBlockInterval(p.chain)
	startTime, timestamp := p.pacing.startTime, getTimestamp(&h.parent.Header)
	if lag := startTime.Sub(timestamp); startTime.IsZero() || lag >= 0 && lag <= min(maxPropagationDelay, interval/10)+time.Millisecond {
		startTime = timestamp
	}
	return clampDuration(startTime.Add(interval).Sub(p.loop.Now()), 0, interval)
}

// adaptBlockLimit runs when a block of transferCount transfers is committed. Under overload it shrinks the next
// blocks until they are on time, so that the mempool fills and refuses the excess.
func (p *Producer) adaptBlockLimit(transferCount int) {
	if !p.pacing.startTime.IsZero() {
		p.pacing.observeBlock(transferCount, p.loop.Now().Sub(p.pacing.startTime))
	}
	p.pacing.previousCommitUptime, p.pacing.lastCommitUptime = p.pacing.lastCommitUptime, p.uptime
	p.updateBacklog()
}

// sampleSubmissions runs on each tick. It assumes that every producer receives as many submissions as this one.
func (p *Producer) sampleSubmissions() {
	now := p.loop.Now()
	p.pacing.observeSubmissions(int(p.admission.submittedCount.Swap(0))*len(p.peers), clampDuration(now.Sub(p.pacing.sampleTime), 0, time.Minute))
	p.pacing.sampleTime = now
	p.updateBacklog()
}

// getRoundLimit returns the most transfers to select in the current round. After a failed round, which the size may
// have caused, no excess is included.
func (p *Producer) getRoundLimit(pendingCount int) int {
	if p.height.machine.Round() > 0 {
		return p.pacing.blockLimit
	}
	return p.pacing.getSelectionLimit(pendingCount)
}

// estimateBlockSize returns the count of transfers that an honest leader would select now.
func (p *Producer) estimateBlockSize() int {
	pendingCount := p.pool.GetStats().ExecutableCount
	return min(pendingCount, p.getRoundLimit(pendingCount))
}

// shrinkBlockLimit runs when a running leader's round times out. Under overload every leader would otherwise
// propose a block that is too large to be executed in time, and no block would become final.
func (p *Producer) shrinkBlockLimit() {
	if size := p.estimateBlockSize(); size > minBlockLimit {
		p.pacing.blockLimit = max(minBlockLimit, size/2)
	}
}

// getTimeout returns the duration of an ordering timeout, without the wait for the due time and the allowance for
// the block's size. It grows only once more rounds have failed than faulty leaders explain.
func (p *Producer) getTimeout(timeout ordering.StartTimeout) time.Duration {
	duration := time.Duration(p.settings.ProposeTimeoutMS) * time.Millisecond
	if timeout.Kind != ordering.ProposeTimeout {
		duration /= shortTimeoutDivisor
	}
	growth := min(max(0, int(timeout.Round)+1-max(1, p.getFaultLimit())), 1000)
	return min(duration+duration*time.Duration(growth)/2, max(duration, maxTimeout))
}

// isTimestampAcceptable applies half of the hosts' bound. The earliest timestamp after a final one is always
// acceptable, so that a producer with a slow clock keeps voting after a leader with a fast one.
func (p *Producer) isTimestampAcceptable(header *protocol.Header) bool {
	limit := p.loop.Now().Add(p.chain.MaxClockDrift() / 2).UnixMilli()
	return header.TimestampMS <= max(uint64(max(limit, 0)), p.height.parent.Header.TimestampMS+1)
}
