package relay

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// routedSourceCount producers get a routed pull, because a faulty uplink can lose each request and each answer.
const routedSourceCount = 3

// pullState times the pulls of a manifest or a bucket.
type pullState struct {
	pullCount                              int
	startTime, firstPullTime, lastPullTime time.Duration
	// isOverdue makes the first pull due at once.
	isOverdue bool
}

// getDeadline doubles timeout with every pull after the first, up to maxInterval if that is more than one timeout.
func (s *pullState) getDeadline(timeout, maxInterval time.Duration) time.Duration {
	switch {
	case s.pullCount > 0:
		return s.lastPullTime + max(timeout, min(timeout<<min(s.pullCount-1, 8), maxInterval))
	case s.isOverdue:
		return s.startTime
	}
	return s.startTime + timeout
}

// startPullIfDue reports whether a pull is due, and counts it if so. Its margin joins the fetches of one loop event.
func (s *pullState) startPullIfDue(now, timeout, maxInterval time.Duration) bool {
	if s.getDeadline(timeout, maxInterval) > now+timeout/16 {
		return false
	}
	s.recordPull(now)
	return true
}

func (s *pullState) recordPull(now time.Duration) {
	if s.pullCount, s.lastPullTime = s.pullCount+1, now; s.pullCount == 1 {
		s.firstPullTime = now
	}
}

// getLatency measures a repair from the first pull, because a latency that included a timeout would lengthen the next.
func (s *pullState) getLatency(message *arrival) time.Duration {
	if message.IsRepair && s.pullCount > 0 {
		return message.time - s.firstPullTime
	}
	return message.time - s.startTime
}

// checkTimeouts pulls what is overdue, and schedules the next check.
func (r *Receiver) checkTimeouts(block *incomingBlock) {
	block.cancelTimer()
	now, timeout := r.Loop.Elapsed(), r.history.computeTimeout(&block.progress)
	pull := r.pullBuckets
	if block.descriptorList == nil {
		// The manifest precedes the home's shards, so it needs no time for the block's bytes.
		pull, timeout = r.pullManifest, min(timeout, r.getIdleTimeout())
	}
	if deadline := pull(block, now, timeout); deadline < math.MaxInt64 {
		block.cancelTimer = r.Loop.After(deadline-now, func() { r.checkTimeouts(block) })
	}
}

// pullManifest asks one more producer than may be faulty.
func (r *Receiver) pullManifest(block *incomingBlock, now, timeout time.Duration) (nextDeadline time.Duration) {
	maxInterval := r.Overlay.GetMaxRetryDelay()
	if block.manifestPulls.startPullIfDue(now, timeout, maxInterval) {
		pulls := pullList{}
		for _, producer := range wire.SamplePeers(r.newProducerFilter(&block.manifestPulls), r.Random, block.ProducerPeers, block.GetFaultLimit()+1) {
			pulls[producer] = nil
		}
		r.sendPulls(block, pulls)
	}
	return block.manifestPulls.getDeadline(timeout, maxInterval)
}

func (r *Receiver) pullBuckets(block *incomingBlock, now, timeout time.Duration) (nextDeadline time.Duration) {
	pulls, maxInterval := pullList{}, r.Overlay.GetMaxRetryDelay()
	nextDeadline = math.MaxInt64
	for _, current := range block.fetches {
		if current.result != nil || !current.isRequested {
			continue
		}
		isIdle := r.computeIdleDeadline(&block.progress, &current.pullState, now, timeout) <= now
		if isIdle {
			current.recordPull(now)
		}
		if isIdle || current.startPullIfDue(now, timeout, maxInterval) {
			sources := []wire.Peer{r.selectProducer(block, current, current.pullCount-1)}
			for index := 1; index < routedSourceCount && r.isRoutedPull(&current.pullState); index++ {
				sources = append(sources, r.selectProducer(block, current, current.pullCount-1+index))
			}
			slices.Sort(sources)
			for _, source := range slices.Compact(sources) {
				pulls.addFetch(current, source)
			}
		}
		nextDeadline = min(nextDeadline, current.getDeadline(timeout, maxInterval), r.computeIdleDeadline(&block.progress, &current.pullState, now, timeout))
	}
	r.sendPulls(block, pulls)
	return nextDeadline
}

// isRoutedPull reports whether this node is a leaf whose own producers are down or have not answered.
func (r *Receiver) isRoutedPull(state *pullState) bool {
	return r.Overlay.IsLeaf(r.Self) && (state.pullCount > membership.ProducerUplinkCount || !slices.ContainsFunc(r.Directory.ListProducers(), r.Network.IsConnected))
}

// newProducerFilter accepts the connected producers, or all for a routed pull.
func (r *Receiver) newProducerFilter(state *pullState) func(wire.Peer) bool {
	if r.isRoutedPull(state) {
		return func(wire.Peer) bool { return true }
	}
	return r.Network.IsConnected
}

// selectProducer returns the eligible source that is offset positions after the manifest's sender, which has the block.
func (r *Receiver) selectProducer(block *incomingBlock, current *fetch, offset int) wire.Peer {
	producers, first, isEligible := block.ProducerPeers, max(block.GetProducerIndex(block.manifestSender), 0), r.newProducerFilter(&current.pullState)
	producers = slices.DeleteFunc(slices.Concat(producers[first:], producers[:first]), func(peer wire.Peer) bool {
		return !isEligible(peer) || !current.isSource(peer)
	})
	if len(producers) == 0 {
		return r.Self // Nothing is sent.
	}
	return producers[offset%len(producers)]
}

// pullList collects the requests for each peer.
type pullList map[wire.Peer][]wire.BucketPull

// addFetch requests what a bucket lacks from producer. The first time, each shard is instead requested from the sender
// of the next one, if there is one.
func (l pullList) addFetch(current *fetch, producer wire.Peer) {
	if current.heldCount == len(current.slots) {
		l[producer] = append(l[producer], wire.BucketPull{Bucket: current.bucket})
	}
	for index, slot := range current.slots {
		switch {
		case slot.shard != nil:
		case current.pullCount > 1:
			l.addShard(producer, current, index)
		case !slot.isPulled:
			l.addShard(current.findNextSender(index), current, index)
		}
	}
}

func (l pullList) addShard(peer wire.Peer, current *fetch, index int) {
	if requests := l[peer]; len(requests) == 0 || requests[len(requests)-1].Bucket != current.bucket {
		l[peer] = append(requests, wire.BucketPull{Bucket: current.bucket, Root: current.root, Indexes: protocol.NewBitmap(len(current.slots))})
	}
	l[peer][len(l[peer])-1].Indexes.Set(uint32(index))
	current.slots[index].isPulled = true
}

func (r *Receiver) sendPulls(block *incomingBlock, pulls pullList) {
	for _, peer := range slices.SortedFunc(maps.Keys(pulls), func(left, right wire.Peer) int { return block.GetPosition(left) - block.GetPosition(right) }) {
		if r.Directory.IsProducer(peer) {
			r.statistics.ProducerPulls++
		} else {
			r.statistics.PeerPulls++
		}
		r.Network.Send(&wire.ShardPull{HeaderHash: block.hash, Buckets: pulls[peer]}, peer)
	}
}
