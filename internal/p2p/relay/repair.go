package relay

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// A stalled fetch pulls in rounds. Every round asks one host of the draw 0 committee, which in a tree usually has
// the bucket from another relay. If too many relays of shards failed, no host has the bucket and all stall together,
// so in each of the first repairRelayRounds only repairRelayCount hosts ask a producer, and forward what they get.
// In later rounds every host asks a producer too.
const (
	repairRelayRounds = 2
	repairRelayCount  = 12
	// peerChoiceCount is the number of random hosts among which a pull goes to the most recently heard, if none was
	// heard during the block.
	peerChoiceCount = 3
	// askedPeerCount is the number of its latest pull targets that a fetch remembers.
	askedPeerCount = 8
)

const (
	initialLatency  = 100 * time.Millisecond
	maxLatency      = 400 * time.Millisecond
	minStallTimeout = 20 * time.Millisecond
	maxStallTimeout = time.Second
	// maxPostponement bounds, in stall timeouts, how long arriving shards can postpone a round.
	maxPostponement = 4
	// assumedUploadRate is a relay's upload rate in bytes per second.
	assumedUploadRate = 50 << 20
	// initialWindowSize is the size of TCP's initial congestion window at a 1,500-byte MTU.
	initialWindowSize = 14 << 10
	// assumedTransactionSize is a typical transaction's size with its part of the multiproof.
	assumedTransactionSize = 1200
)

// repair is the pull state of a fetch.
type repair struct {
	round         int
	roundTime     time.Time // When the last pull was sent, or the fetch started.
	progressTime  time.Time // When the last shard was added to a group.
	askedPeers    []wire.Peer
	cancelTimer   func()
	decodingCount int
	largestGroup  *shardGroup
	// isContested is set once two groups have several shards each, so that the largest may be forged.
	isContested bool
}

func (p *repair) observeGroup(group *shardGroup) {
	largest := p.largestGroup
	if largest != nil && largest != group && min(len(largest.shards), len(group.shards)) > 1 {
		p.isContested = true
	}
	if largest == nil || len(group.shards) > len(largest.shards) {
		p.largestGroup = group
	}
}

// recordProgress notes a useful shard. Backups and repairs start late, so they must not postpone other buckets' pulls.
func (f *fetch) recordProgress(now time.Time) {
	if f.progressTime = now; f.committee.Draw == 0 && f.round == 0 {
		f.block.progressTime = now
	}
}

func (r *Receiver) recordLatency(sample time.Duration) {
	r.latency += (min(max(sample, 0), maxLatency) - r.latency) / 8
}

// computeStallTimeout returns how long a bucket of size bytes may take without any shard of its block arriving.
func (r *Receiver) computeStallTimeout(size int) time.Duration {
	// A relay uploads a shard to every host, or the bucket to a group. In a tree, latency includes TCP's slow start.
	shardSize, networkTime := size/r.Settings.DataShards, 3*r.latency/2
	if r.Settings.isCoded() {
		shardSize = r.Settings.getCode(size).GetShardSize(size)
		networkTime = time.Duration(1+bits.Len(uint(shardSize/initialWindowSize))) * 2 * r.latency
	}
	hostCount := min(len(r.Chain.Hosts), int(r.Chain.CheckerCount/r.Chain.BucketCount))
	return min(maxStallTimeout, minStallTimeout+time.Duration(shardSize*hostCount)*time.Second/assumedUploadRate+networkTime)
}

func (r *Receiver) startRepair(current *fetch) {
	current.roundTime = current.startTime
	r.checkStall(current)
}

// checkStall pulls if the fetch has stalled, and schedules the next check.
func (r *Receiver) checkStall(current *fetch) {
	now := r.Loop.Now()
	blockSize := int(current.block.header.TransactionCount) * assumedTransactionSize
	size := min(blockSize/int(r.Chain.BucketCount), int(r.Chain.MaxPayloadSize))
	if current.largestGroup != nil {
		size = current.largestGroup.size
	}
	backoff := math.Pow(1.5, float64(min(current.round, 16)))
	timeout := min(maxStallTimeout, time.Duration(float64(r.computeStallTimeout(size))*backoff))
	if current.roundTime.After(now) {
		current.roundTime = now // The clock was set back.
	}
	// At first the bucket may be queued behind others.
	progressTime := current.progressTime
	if current.round == 0 && current.block.progressTime.After(progressTime) {
		progressTime = current.block.progressTime
	}
	postponement := min(max(progressTime.Sub(current.roundTime), 0), maxPostponement*timeout)
	if current.decodingCount > 0 {
		postponement = maxPostponement * timeout
	}
	delay := current.roundTime.Add(timeout + postponement).Sub(now)
	if delay <= 0 {
		// Until a shard reveals the size, the bucket may be far above the mean and still in transit. Until a tree
		// delivers any bucket, the producers themselves may be slow.
		hasProgress := current.largestGroup != nil || !r.Settings.isCoded() && !current.block.progressTime.IsZero()
		largestTimeout := r.computeStallTimeout(min(blockSize, int(r.Chain.MaxPayloadSize)))
		r.pull(current, hasProgress || now.Sub(current.startTime).Abs() >= largestTimeout)
		current.roundTime, delay = now, timeout
	}
	current.cancelTimer = r.Loop.After(min(delay, timeout), func() { r.checkStall(current) })
}

// pull asks a host, and if mayAskProducers is set, completes the current round.
func (r *Receiver) pull(current *fetch, mayAskProducers bool) {
	block, round := current.block, current.round
	request := wire.ShardPull{HeaderHash: block.hash, Committee: current.committee}
	// Every other late round asks for the whole bucket, in case the shards held are useless.
	if group := current.largestGroup; group != nil && !current.isContested && len(group.shards) < group.code.DataCount &&
		(round <= repairRelayRounds || round%2 == 0) {
		request.Held = slices.Clone(group.indexes)
	}
	peer, hasPeer := r.choosePeer(current)
	if hasPeer {
		r.sendPull(current, request, peer)
		r.statistics.PeerPulls++
	}
	if !mayAskProducers {
		return
	}
	current.round++
	hosts := r.listCommitteeHosts(block.committees, current.committee)
	if round < repairRelayRounds && len(hosts) > maxDirectHostCount {
		if r.Settings.isCoded() {
			if request.PartIndex, request.PartCount = r.selectRepairPart(&request, current, hosts, round); request.PartCount == 0 {
				return
			}
		} else if hasPeer {
			return
		}
	}
	if producers := r.listConnected(wire.ListProducers(r.Chain)); len(producers) > 0 {
		r.sendPull(current, request, producers[r.Random.IntN(len(producers))])
		r.statistics.ProducerPulls++
	}
}

// selectRepairPart returns the part of the missing shards that this host forwards in round. partCount is 0 if it is
// not a repair relay.
func (r *Receiver) selectRepairPart(request *wire.ShardPull, current *fetch, hosts []wire.Peer, round int) (partIndex, partCount uint8) {
	relayCount, rank := min(repairRelayCount, len(hosts)), slices.Index(hosts, r.Self)
	relayIndex, count := (rank+round*(len(hosts)-relayCount))%len(hosts), relayCount
	if request.Held != nil {
		// Repair relays fail as often as others, so each missing shard gets two if there are enough.
		count = min(relayCount, current.largestGroup.code.TotalCount-len(current.largestGroup.shards))
	}
	if rank < 0 || relayIndex >= min(relayCount, 2*count) {
		return 0, 0
	}
	return uint8(relayIndex % count), uint8(count)
}

func (r *Receiver) sendPull(current *fetch, request wire.ShardPull, peer wire.Peer) {
	current.askedPeers = append(current.askedPeers[max(0, len(current.askedPeers)+1-askedPeerCount):], peer)
	r.Network.Send(&request, peer)
}

// choosePeer returns a host of the bucket's draw 0 committee. It prefers one that has not been asked and has sent
// data during this block, and so has not failed.
func (r *Receiver) choosePeer(current *fetch) (chosen wire.Peer, exists bool) {
	hosts := r.listConnected(r.listCommitteeHosts(current.block.committees, wire.Committee{Bucket: current.committee.Bucket}))
	preferred := slices.DeleteFunc(slices.Clone(hosts), func(host wire.Peer) bool {
		return r.heardTimes[host].Before(current.block.openTime) || slices.Contains(current.askedPeers, host)
	})
	if len(preferred) > 0 {
		return preferred[r.Random.IntN(len(preferred))], true
	}
	for range min(peerChoiceCount, len(hosts)) {
		if host := hosts[r.Random.IntN(len(hosts))]; !exists || r.heardTimes[host].After(r.heardTimes[chosen]) {
			chosen, exists = host, true
		}
	}
	return chosen, exists
}

// listConnected removes this node and the disconnected peers from peers.
func (r *Receiver) listConnected(peers []wire.Peer) []wire.Peer {
	return slices.DeleteFunc(peers, func(peer wire.Peer) bool { return peer == r.Self || !r.Network.IsConnected(peer) })
}
