package relay

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/homes"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// remoteRelayPenalty is the load, in shares, up to which the preferred relays take all routes.
const remoteRelayPenalty = 2

// push is the first transmission of a block's buckets to some of its committees. It runs outside the loop.
//
// Producers do not coordinate. A shard has as many sources among them as they can afford copies, and a host gets it
// from the source that it ranks highest. Each source chooses the relays among its own recipients.
type push struct {
	block *outgoingBlock
	// committees is nil before the seal. Every host then counts as a member, and the relays select the true ones.
	committees *protocol.Committees
	*pool
	activeHosts []int
	// self is this producer's index.
	self int
	// earlierProducers is empty, or the workingProducers of an earlier push to the same committees, whose recipients are left out.
	workingProducers, earlierProducers homes.ProducerSet
	// subscriptions and isWorking are indexed by host.
	subscriptions []homes.Subscription
	isWorking     []bool
	// ownHosts holds the hosts whose first working producer is this one.
	ownHosts []int
	// penalties holds the bytes that are added to the load of each host that is no preferred relay.
	penalties  []int
	deliveries []delivery
	multicasts []multicast
	unsent     []queuedMessage
	sentSize   int
}

type queuedMessage struct {
	*wire.Shards
	recipient wire.Peer
}

// delivery is what this producer sends to one host.
type delivery struct {
	hasManifest bool
	// routed holds the shards that the host forwards, and own those that are for it alone.
	routed, own []wire.Shard
}

func (d *Distributor) newPush(block *outgoingBlock, workingProducers, earlierProducers homes.ProducerSet) *push {
	p := &push{
		block: block, committees: block.committees, pool: block.pool, activeHosts: block.activeHosts, self: block.GetProducerIndex(d.Self),
		workingProducers: workingProducers, earlierProducers: earlierProducers, subscriptions: block.subscriptions,
		isWorking: make([]bool, block.hostCount), deliveries: make([]delivery, block.hostCount),
	}
	for host, peer := range block.HostPeers {
		p.isWorking[host] = d.isWorking(peer)
	}
	return p
}

// findOwnHosts sets ownHosts, and prefers them as relays unless they are clearly farther than their median. A near
// relay adds little to any recipient's path, and producers that prefer different hosts do not overload the same ones.
func (p *push) findOwnHosts() {
	var roundTrips []time.Duration
	for host, subscription := range p.subscriptions {
		if p.activeHosts != nil && p.activeHosts[host] != host || subscription.Ranking.FindFirst(p.workingProducers) != p.self {
			continue
		}
		if p.ownHosts = append(p.ownHosts, host); p.isWorking[host] && !p.isLeaf[host] {
			roundTrips = append(roundTrips, subscription.RoundTrip)
		}
	}
	p.penalties = slices.Repeat([]int{remoteRelayPenalty * p.getShareSize(p.block.size)}, p.hostCount)
	if slices.Sort(roundTrips); len(roundTrips) > 0 {
		median := roundTrips[(len(roundTrips)-1)/2]
		for _, host := range p.ownHosts {
			if p.subscriptions[host].RoundTrip <= median+2*homes.GetTolerance(median) {
				p.penalties[host] = 0
			}
		}
	}
}

// planFirstDraw adds the manifest for the own hosts, and each bucket for its committee of draw 0.
func (p *push) planFirstDraw() {
	targets := make([]wire.Committee, len(p.block.sources))
	for bucket := range targets {
		targets[bucket].Bucket = uint32(bucket)
	}
	p.planCommittees(targets)
	for _, host := range p.ownHosts {
		p.deliveries[host].hasManifest = p.subscriptions[host].Ranking.FindFirst(p.earlierProducers) != p.self
	}
}

// planCommittees adds the routes to the hosts for which this producer is the source.
func (p *push) planCommittees(targets []wire.Committee) {
	sourceCount := min(p.block.copyCount, len(p.Producers))
	maxGroupCount := maxBudgetFactor * p.block.copyCount / sourceCount
	firstOrder := 0
	if p.block.shardCount < len(p.Producers) {
		// Not every producer is a source, so they take turns.
		firstOrder = int(p.block.height % uint64(len(p.sourceOrders)))
	}
	meanSize, rotation := p.committeeSize, 0
	if p.committees == nil {
		// The groups are the same in every block, so the rotation lets their hosts take turns.
		meanSize, rotation = p.hostCount, int(p.block.height%uint64(p.hostCount))
	}
	for _, target := range p.listRecipients(targets) {
		bucket, members := &p.block.sources[target.bucket], target.hosts
		for index := range bucket.shards {
			shard := &bucket.shards[index]
			order := p.sourceOrders[(firstOrder+int(target.bucket)*len(bucket.shards)+index)%len(p.sourceOrders)]
			meshHosts, leaves := p.filterRecipients(members, order, sourceCount)
			p.planLeaves(shard, splitGroups(leaves, meanSize, bucket.copyCount, maxGroupCount))
			for _, group := range splitGroups(meshHosts, meanSize, bucket.copyCount, maxGroupCount) {
				uploadSize := len(shard.Data) * (len(group) - 1) * p.committeeSize / meanSize
				p.addRoute(shard, p.chooseRelay(p.listCandidates(group, members), hashShardIndex(target.bucket, index)+rotation, uploadSize), group)
			}
		}
	}
}

// recipientList holds the hosts that need a bucket for one committee.
type recipientList struct {
	bucket uint32
	hosts  []int
}

// listRecipients omits the buckets without shards. It puts the largest uploads first, which balances the relays best.
func (p *push) listRecipients(targets []wire.Committee) (lists []recipientList) {
	for _, target := range targets {
		switch {
		case len(p.block.sources[target.Bucket].shards) == 0:
		case p.committees == nil:
			lists = append(lists, recipientList{target.Bucket, p.allHosts})
		default:
			lists = append(lists, recipientList{target.Bucket, p.listHosts(p.committees, target, p.activeHosts)})
		}
	}
	getUploadSize := func(list recipientList) int { return len(p.block.sources[list.bucket].data.Payload) * len(list.hosts) }
	slices.SortStableFunc(lists, func(first, second recipientList) int { return cmp.Compare(getUploadSize(second), getUploadSize(first)) })
	return lists
}

// hashShardIndex returns a pseudorandom index, because hosts with adjacent indexes often fail together.
func hashShardIndex(bucket uint32, shardIndex int) int {
	return int(rand.NewPCG(uint64(bucket), uint64(shardIndex)).Uint64() >> 33)
}

// filterRecipients returns the hosts for which this producer is a shard's source. A host's usual source is the one that
// it ranks highest of the first sourceCount producers of order. That one sends whatever the others think of it, so a
// false suspicion leaves no gap. If it does not work, the same rule among the working producers selects another.
func (p *push) filterRecipients(hosts []int, order homes.Ranking, sourceCount int) (meshHosts, leaves []int) {
	usualSources, workingSources := order.TakeFirst(sourceCount, math.MaxUint64), order.TakeFirst(sourceCount, p.workingProducers)
	earlierSources := order.TakeFirst(sourceCount, p.earlierProducers)
	if !workingSources.Has(uint8(p.self)) {
		return nil, nil
	}
	isSource := func(ranking homes.Ranking, sources homes.ProducerSet) bool {
		source := ranking.FindFirst(usualSources)
		return source == p.self && sources != 0 || !sources.Has(uint8(source)) && ranking.FindFirst(sources) == p.self
	}
	for _, host := range hosts {
		switch ranking := p.subscriptions[host].Ranking; {
		case !isSource(ranking, workingSources) || isSource(ranking, earlierSources):
		case p.isLeaf[host]:
			leaves = append(leaves, host)
		default:
			meshHosts = append(meshHosts, host)
		}
	}
	return meshHosts, leaves
}

// listCandidates returns the possible relays of group. If none of its hosts works, they are the committee's other members,
// so that a falsely suspected host still gets the shard.
func (p *push) listCandidates(group, members []int) []int {
	if len(group) == 1 || slices.ContainsFunc(group, func(host int) bool { return p.isWorking[host] }) {
		return group
	}
	return slices.DeleteFunc(slices.Clone(members), func(host int) bool { return p.isLeaf[host] })
}

// chooseRelay adds uploadSize to the least loaded working host of group, and returns it. Ties go to the first from the
// index start on.
func (p *push) chooseRelay(group []int, start, uploadSize int) int {
	start %= len(group)
	relay := group[start]
	for _, part := range [][]int{group[start:], group[:start]} {
		for _, host := range part {
			if p.isWorking[host] && (!p.isWorking[relay] || p.getLoad(host) < p.getLoad(relay)) {
				relay = host
			}
		}
	}
	p.block.forwardedSizes[relay] += uploadSize
	return relay
}

func (p *push) getLoad(host int) int { return p.block.forwardedSizes[host] + p.penalties[host] }

// addRoute makes relay forward shard to the rest of group.
func (p *push) addRoute(shard *wire.Shard, relay int, group []int) {
	target := &p.deliveries[relay]
	if len(group) == 1 {
		target.own = append(target.own, *shard)
		return
	}
	routed := *shard
	routed.Recipients, routed.IsPrepositioned = protocol.NewBitmap(p.hostCount), p.committees == nil
	for _, host := range group {
		if host != relay {
			routed.Recipients.Set(uint32(host))
		}
	}
	target.routed = append(target.routed, routed)
}

// queueDeliveries serves the relays first, because their shards have more hops to go.
func (p *push) queueDeliveries() {
	for _, isRelay := range []bool{true, false} {
		for host, target := range p.deliveries {
			if (len(target.routed) > 0) != isRelay {
				continue
			}
			template := wire.Shards{HeaderHash: p.block.hash}
			if target.hasManifest {
				template.Manifest = p.block.manifest
			}
			for _, message := range batchShards(template, append(target.routed, target.own...)) {
				p.unsent = append(p.unsent, queuedMessage{message, p.HostPeers[host]})
			}
		}
	}
}

// sendQueued sends messages until the push has sent maxSize bytes in total.
func (p *push) sendQueued(network wire.Network, maxSize int) {
	for ; len(p.unsent) > 0 && p.sentSize <= maxSize; p.unsent = p.unsent[1:] {
		network.Send(p.unsent[0].Shards, p.unsent[0].recipient)
		p.sentSize += estimateSize(p.unsent[0].Shards)
	}
}
