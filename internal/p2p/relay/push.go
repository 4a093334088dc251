package relay

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// push is the first transmission of a block's buckets to some of its committees. It runs outside the loop.
//
// Producers do not coordinate. All of them compute the same relays from the block alone, and each serves the hosts
// that are assigned to it. So a producer's view of which nodes work changes only what it sends itself.
type push struct {
	block      *outgoingBlock
	committees *protocol.Committees
	// checkerHosts holds each checker's host. isLeaf, isWorking and isServed are indexed by host.
	checkerHosts                []uint32
	isLeaf, isWorking, isServed []bool
	topology
	// loads holds the bytes that each host forwards.
	loads      []int
	deliveries []delivery
	multicasts []multicast
}

// delivery is what this producer sends to one host.
type delivery struct {
	hasManifest bool
	// routed holds the shards that the host forwards, and own those that are for it alone.
	routed, own []wire.Shard
}

// newPush divides the hosts of a failed producer among the others.
func (d *Distributor) newPush(block *outgoingBlock) *push {
	p := &push{
		block: block, committees: block.committees, checkerHosts: d.checkerHosts, isLeaf: d.isLeaf,
		isWorking: make([]bool, d.hostCount), isServed: make([]bool, d.hostCount),
		topology: d.topology, loads: make([]int, d.hostCount), deliveries: make([]delivery, d.hostCount),
	}
	isWorking := func(peer wire.Peer) bool {
		return peer == d.Self || d.Network.IsConnected(peer) && (d.isResponsive == nil || d.isResponsive(peer))
	}
	producers := slices.DeleteFunc(wire.ListProducers(d.Chain), func(peer wire.Peer) bool { return !isWorking(peer) })
	for host := range d.hostCount {
		producer := findAssignedProducer(d.Chain, host)
		if !slices.Contains(producers, producer) {
			producer = producers[host*len(d.Chain.Producers)%d.hostCount*len(producers)/d.hostCount]
		}
		p.isWorking[host], p.isServed[host] = isWorking(wire.GetHostPeer(d.Chain, host)), producer == d.Self
	}
	return p
}

// planFirstDraw adds the manifest for every host, and each bucket for its committee of draw 0.
func (p *push) planFirstDraw() {
	targets := make([]wire.Committee, len(p.block.sources))
	for bucket := range targets {
		targets[bucket].Bucket = uint32(bucket)
	}
	// Placing the largest buckets first balances the relays best.
	slices.SortStableFunc(targets, func(first, second wire.Committee) int {
		return cmp.Compare(len(p.block.sources[second.Bucket].data.Payload), len(p.block.sources[first.Bucket].data.Payload))
	})
	p.planCommittees(targets...)
	for host, isServed := range p.isServed {
		p.deliveries[host].hasManifest = isServed
	}
}

// planBackups plans each committee by itself, because producers may request different ones.
func (p *push) planBackups(targets []wire.Committee) {
	for _, target := range targets {
		clear(p.loads)
		p.planCommittees(target)
	}
}

// planCommittees adds the routes of the relays that this producer serves. It replaces those that do not work only
// after the common plan is complete.
func (p *push) planCommittees(targets ...wire.Committee) {
	var replacements []func()
	for _, target := range targets {
		bucket := &p.block.sources[target.Bucket]
		if len(bucket.shards) == 0 {
			continue
		}
		meshHosts, leaves := p.listNewHosts(target)
		p.planLeaves(bucket, leaves)
		for _, group := range p.splitGroups(meshHosts, bucket.copyCount) {
			for index := range bucket.shards {
				shard := &bucket.shards[index]
				switch relay := p.chooseRelay(group, hashShardIndex(target.Bucket, index), len(shard.Data)*(len(group)-1)); {
				case !p.isServed[relay]:
				case p.isWorking[relay]:
					p.addRoute(shard, relay, group)
				default:
					replacements = append(replacements, func() { p.replaceRelay(shard, relay, group) })
				}
			}
		}
	}
	for _, replace := range replacements {
		replace()
	}
}

// hashShardIndex returns a pseudorandom index, so that the shards of a bucket come from different producers.
func hashShardIndex(bucket uint32, shardIndex int) int {
	return int(rand.NewPCG(uint64(bucket), uint64(shardIndex)).Uint64() >> 33)
}

func (p *push) replaceRelay(shard *wire.Shard, relay int, group []int) {
	// Breaking ties by the failed relay keeps the producers from all choosing the same host.
	if candidates := slices.DeleteFunc(slices.Clone(group), func(host int) bool { return !p.isWorking[host] }); len(candidates) > 0 {
		relay = p.chooseRelay(candidates, relay, len(shard.Data)*(len(group)-1))
	}
	p.addRoute(shard, relay, group)
}

// listNewHosts returns the distinct hosts of a committee, in ascending order. Those of a backup
// committee that have the bucket from draw 0 are left out.
func (p *push) listNewHosts(committee wire.Committee) (meshHosts, leaves []int) {
	checkers, isListed := p.committees.Draw(committee.Draw).Committee(committee.Bucket), protocol.NewBitmap(p.hostCount)
	if committee.Draw > 0 {
		for _, checker := range p.committees.Draw(0).Committee(committee.Bucket) {
			isListed.Set(p.checkerHosts[checker])
		}
	}
	meshHosts = make([]int, 0, min(len(checkers), p.hostCount))
	for _, checker := range checkers {
		host := p.checkerHosts[checker]
		switch {
		case isListed.Has(host):
		case p.isLeaf[host]:
			leaves = append(leaves, int(host))
		default:
			meshHosts = append(meshHosts, int(host))
		}
		isListed.Set(host)
	}
	slices.Sort(meshHosts)
	slices.Sort(leaves)
	return meshHosts, leaves
}

// chooseRelay adds uploadSize to the least loaded candidate, and returns it. Ties go to the first from the index start on.
func (p *push) chooseRelay(candidates []int, start, uploadSize int) int {
	start %= len(candidates)
	relay := candidates[start]
	for _, part := range [][]int{candidates[start:], candidates[:start]} {
		for _, host := range part {
			if p.loads[host] < p.loads[relay] {
				relay = host
			}
		}
	}
	p.loads[relay] += uploadSize
	return relay
}

// addRoute makes relay forward shard to the rest of group.
func (p *push) addRoute(shard *wire.Shard, relay int, group []int) {
	target := &p.deliveries[relay]
	if len(group) == 1 {
		target.own = append(target.own, *shard)
		return
	}
	routed := *shard
	routed.Recipients = protocol.NewBitmap(p.hostCount)
	for _, host := range group {
		if host != relay {
			routed.Recipients.Set(uint32(host))
		}
	}
	target.routed = append(target.routed, routed)
}

// sendDeliveries serves the leaves and relays first, because their shards have more hops to go.
func (p *push) sendDeliveries(options *Options) {
	p.sendToLeaves(options)
	for _, isRelay := range []bool{true, false} {
		for host, target := range p.deliveries {
			if (len(target.routed) > 0) != isRelay {
				continue
			}
			template := wire.Shards{HeaderHash: p.block.hash}
			if target.hasManifest {
				template.Manifest = p.block.manifest
			}
			sendShards(options.Network, template, append(target.routed, target.own...), wire.GetHostPeer(options.Chain, host))
		}
	}
}
