package relay

import (
	"math"
	"slices"
	"time"
)

// A shard is overdue after timeoutFactor times the latency of the first half of the host's bytes, in this block or as
// predicted from recent ones. A link that is the bottleneck needs twice that latency for all bytes, and a minority of
// failed or slow relays does not change it.
const (
	timeoutFactor = 2.5
	// The most loaded relays need longer. So the timeout also lasts until no pushed shard has arrived for one
	// pauseDivisor-th of it, up to maxExtensionFactor times as long.
	pauseDivisor, maxExtensionFactor = 4, 2
	// minLatency covers the scheduling delays of a host and the spread of the producers' seals.
	minLatency = 6 * time.Millisecond
	// sampleCount is the count of blocks from which the latency is predicted.
	sampleCount = 5
	// No latency counts for more than maxBaseLatency plus the time of half of the bytes at minRate, in bytes per
	// second. That is also the prediction without samples.
	maxBaseLatency = 100 * time.Millisecond
	minRate        = 1 << 20
	// A host that needs less than the mean still waits while its relays forward other buckets, at maxRate at best.
	maxRate = 128 << 20
	// Once half of the bytes have arrived, the rest is also overdue after maxIdleTime, plus a round trip, without any
	// shard. No queue explains such a pause, and it exceeds one TCP retransmission. This bounds the timeout of a large block.
	maxIdleTime = 300 * time.Millisecond
	// assumedTransactionSize, a typical transaction with its part of the multiproof, applies until the manifest arrives.
	assumedTransactionSize = 1000
)

// progress measures the arrival of one block's shards.
type progress struct {
	// size is the bytes that this host needs, or the mean over all hosts if that is more: relays share that load.
	size int
	// forwardedSize counts the bytes that came from hosts. Those from producers have one hop less to go, so they
	// say nothing about the rest.
	neededSize, missingSize, forwardedSize int
	// latency is the highest of any shard until forwardedSize reaches missingSize. Then isMeasured is set.
	latency    time.Duration
	isMeasured bool
	// remoteDelay is how much later than the others the shards of a distant producer may arrive.
	remoteDelay time.Duration
	// arrivalTime is that of the latest useful shard, and pushLatency the highest latency of one that was not pulled.
	arrivalTime, pushLatency time.Duration
}

func (p *progress) addExpected(size int) {
	p.neededSize, p.missingSize = p.neededSize+size, p.missingSize+size
	p.size = max(p.size, p.neededSize)
}

// recordProgress notes that message has brought gain bytes of a bucket.
func (r *Receiver) recordProgress(p *progress, current *fetch, message *arrival, gain int) {
	if p.missingSize -= gain; !message.IsRepair {
		p.pushLatency = max(p.pushLatency, current.getLatency(message))
	}
	if p.arrivalTime = r.Loop.Elapsed(); p.isMeasured {
		return
	}
	if !r.Directory.IsProducer(message.sender) {
		p.forwardedSize += gain
	}
	if p.latency = max(p.latency, current.getLatency(message)); p.forwardedSize >= p.missingSize {
		r.history.addSample(p)
	}
}

func (r *Receiver) getIdleTimeout() time.Duration { return maxIdleTime + r.Homes.GetQuorumRoundTrip() }

// computeIdleDeadline returns the time at which a fetch is overdue unless another shard of the block arrives. Before half
// of the bytes have, that only schedules the next check. The idle time doubles with every pull after the first.
func (r *Receiver) computeIdleDeadline(p *progress, state *pullState, now, timeout time.Duration) time.Duration {
	// All hosts become idle at once, so a short timeout would expire while the relays serve that burst of pulls.
	if timeout < 2*r.getIdleTimeout() {
		return math.MaxInt64
	}
	idleTime := r.getIdleTimeout() << min(max(state.pullCount-1, 0), 8)
	if 2*p.missingSize > p.neededSize {
		return now + idleTime
	}
	return max(p.arrivalTime, state.startTime, state.lastPullTime) + idleTime
}

// latencyHistory holds the latest sampleCount measured blocks, oldest first.
type latencyHistory []progress

func (h *latencyHistory) addSample(p *progress) {
	p.isMeasured = true
	*h = append((*h)[max(0, len(*h)+1-sampleCount):], *p)
}

// computeTimeout returns how long a shard of the block may take. Each sample predicts its own latency, or
// proportionally more if the block is larger. The prediction is their median, or the latest if that is higher.
func (h latencyHistory) computeTimeout(p *progress) time.Duration {
	limit := float64(maxBaseLatency) + float64(p.size)/2/minRate*float64(time.Second)
	latency := limit
	if len(h) > 0 {
		predictions := make([]float64, len(h))
		for index, sample := range h {
			predictions[index] = float64(max(sample.latency, minLatency)) * max(float64(p.size)/float64(sample.size), 1)
		}
		latest := predictions[len(h)-1]
		slices.Sort(predictions)
		latency = min(max(float64(p.latency), latest, predictions[len(h)/2]), limit)
	}
	if p.neededSize > 0 {
		latency = max(latency, largeShareFactor*float64(p.size-p.neededSize)/maxRate*float64(time.Second))
	}
	timeout := max(time.Duration(timeoutFactor*latency), time.Duration(latency)+p.remoteDelay)
	return min(max(timeout, p.pushLatency+timeout/pauseDivisor), maxExtensionFactor*timeout)
}
