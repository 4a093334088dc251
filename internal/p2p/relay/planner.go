package relay

import (
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// planner chooses the relays for one producer's part of a block.
//
// Producers do not coordinate. Each shard has a fixed owner, and each owner prefers a fixed subset of the hosts,
// so a bucket's relays are distinct and balanced even when the producers disagree about who is responsive.
type planner struct {
	*server
	block     *outgoingBlock
	outbox    outbox
	isWorking []bool      // By peer.
	producers []wire.Peer // The working producers, this one included.
}

func (d *Distributor) newPlanner(block *outgoingBlock) *planner {
	p := &planner{server: &d.server, block: block, isWorking: make([]bool, len(d.Chain.Producers)+len(d.Chain.Hosts))}
	for peer := range wire.Peer(len(p.isWorking)) {
		p.isWorking[peer] = peer == d.Self || d.Network.IsConnected(peer) && (d.isResponsive == nil || d.isResponsive(peer))
		if p.isWorking[peer] && peer.IsProducer(d.Chain) {
			p.producers = append(p.producers, peer)
		}
	}
	return p
}

// findOwner returns the owner of a bucket's shard index, and whether this producer sends it, as owner or substitute.
func (p *planner) findOwner(bucket uint32, index int) (owner wire.Peer, isSender bool) {
	slot, producerCount := int(bucket)+index, len(p.Chain.Producers)
	owner = wire.Peer(slot % producerCount)
	if p.isWorking[owner] {
		return owner, owner == p.Self
	}
	return owner, p.producers[(slot/producerCount+int(owner))%len(p.producers)] == p.Self
}

func (p *planner) planCommittee(target wire.Committee) {
	bucket, hosts := &p.block.sources[target.Bucket], p.listCommitteeHosts(p.block.committees, target)
	if p.Settings.Strategy == StrategyDirect || len(hosts) <= maxDirectHostCount {
		if _, isSender := p.findOwner(target.Bucket, 0); isSender {
			p.outbox.add(bucket.createWholeShard(), hosts...)
		}
		return
	}
	if p.Settings.Strategy == StrategyTree {
		p.planTree(target, bucket, hosts)
		return
	}
	encoding, candidates := bucket.getEncoding(p.Settings), p.listCandidates(hosts)
	shardCounts, fairCount := make([]int, len(candidates)), (encoding.Code.TotalCount+len(candidates)-1)/len(candidates)
	for index := range encoding.Shards {
		if owner, isSender := p.findOwner(target.Bucket, index); isSender {
			shard := bucket.createShard(encoding, index)
			shard.Route = bucket.createRoute(target.Draw, 0, 1)
			chosen := p.chooseRelay(&shard, owner, candidates, shardCounts, fairCount)
			shardCounts[chosen]++
			p.assign(shard, candidates[chosen], len(hosts))
			if target.Draw == 0 {
				p.block.recordAssignment(shard, candidates[chosen], p.Loop.Now())
			}
		}
	}
}

func (p *planner) planTree(target wire.Committee, bucket *source, hosts []wire.Peer) {
	groupCount := p.Settings.DataShards
	for groupIndex := range min(groupCount, len(hosts)) {
		if owner, isSender := p.findOwner(target.Bucket, groupIndex); isSender {
			shard := bucket.createWholeShard()
			shard.Route = bucket.createRoute(target.Draw, groupIndex, groupCount)
			group := selectGroup(hosts, shard.Route)
			candidates := p.listCandidates(group)
			p.assign(shard, candidates[p.chooseRelay(&shard, owner, candidates, make([]int, len(candidates)), 1)], len(group))
		}
	}
}

// listCandidates returns the working hosts, or all if none is.
func (p *planner) listCandidates(hosts []wire.Peer) []wire.Peer {
	working := slices.DeleteFunc(slices.Clone(hosts), func(host wire.Peer) bool { return !p.isWorking[host] })
	if len(working) == 0 {
		return hosts
	}
	return working
}

// chooseRelay returns an index into candidates. In order, it prefers a host that has quota left for shard and for
// one repair, fewer than fairCount of the bucket's shards, a host in owner's subset, fewer of the bucket's shards,
// and less load.
func (p *planner) chooseRelay(shard *wire.Shard, owner wire.Peer, candidates []wire.Peer, shardCounts []int, fairCount int) (chosen int) {
	subsetCount := min(len(p.Chain.Producers), len(p.Chain.Hosts))
	subset, bestCost := int(owner)%subsetCount, int64(math.MaxInt64)
	for index, host := range candidates {
		cost := int64(shardCounts[index])<<48 | int64(p.block.loads[host])
		if host.HostIndex(p.Chain)%subsetCount != subset {
			cost |= 1 << 60
		}
		if shardCounts[index] >= fairCount {
			cost |= 1 << 61
		}
		if cost >= bestCost {
			continue
		}
		if key, limit := p.getForwardQuota(host, shard); p.block.forwardCounts[key] >= limit-1 {
			cost |= 1 << 62
		}
		if cost < bestCost {
			chosen, bestCost = index, cost
		}
	}
	return chosen
}

func (p *planner) assign(shard wire.Shard, relay wire.Peer, recipientCount int) {
	p.block.loads[relay] += getShardSize(&shard) * recipientCount
	key, _ := p.getForwardQuota(relay, &shard)
	p.block.forwardCounts[key]++
	p.outbox.add(shard, relay)
}
