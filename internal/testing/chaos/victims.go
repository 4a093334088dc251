package chaos

import (
	"context"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

// victims are the groups of splitNodes for both roles. With the default sizes they have 2 and 3 of 8 producers,
// and 3 and 4 of 10 hosts.
type victims struct{ toleratedProducers, blockingProducers, toleratedHosts, blockingHosts []wire.Peer }

// selectVictims draws the hosts at random. The producers are the next leaders, which is the worst case.
func (r *Run) selectVictims(ctx context.Context) (v victims, err error) {
	producers, hosts := r.ListProducers(), r.ListHonestHosts()
	status, err := r.GetEndpoint(producers[0]).GetStatus(ctx)
	if err != nil {
		return v, err
	}
	if status.Leader == nil {
		return v, fmt.Errorf("%s names no leader: %s", status.Name, status.Detail)
	}
	r.Random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	v.toleratedProducers, v.blockingProducers = r.splitNodes(slices.Concat(producers[*status.Leader+1:], producers[:*status.Leader+1]))
	v.toleratedHosts, v.blockingHosts = r.splitNodes(r.interleaveHosts(hosts))
	return v, nil
}

// splitNodes returns the most nodes, from the start of candidates, without which their role keeps a quorum, and
// those with one more, without which it has none. The candidates have one role.
func (n *nodeSet) splitNodes(candidates []wire.Peer) (tolerated, blocking []wire.Peer) {
	spare := int(n.Chain.GetGenesisEpoch().CheckerCount) - n.Chain.GetGenesisEpoch().PoolQuorum()
	getWeight := func(peer wire.Peer) int {
		return int(n.Chain.GetGenesisEpoch().Hosts[positions.GetHostIndex(n.Chain, peer)].CheckerCount)
	}
	if positions.IsProducer(n.Chain, candidates[0]) {
		spare, getWeight = len(n.Chain.GetGenesisEpoch().Producers)-n.Chain.GetGenesisEpoch().ProducerQuorum(), func(wire.Peer) int { return 1 }
	}
	count := 0
	for ; getWeight(candidates[count]) <= spare; count++ {
		spare -= getWeight(candidates[count])
	}
	return slices.Clip(candidates[:count]), slices.Clip(candidates[:count+1])
}

// interleaveHosts orders hosts so that every prefix has at least its share of the mesh hosts. Each kind keeps its order.
func (n *nodeSet) interleaveHosts(hosts []wire.Peer) []wire.Peer {
	meshHosts := slices.DeleteFunc(slices.Clone(hosts), n.isLeaf)
	ordered := excludePeers(hosts, meshHosts...)
	for index, host := range meshHosts {
		ordered = slices.Insert(ordered, index*len(hosts)/len(meshHosts), host)
	}
	return ordered
}

func (v *victims) listTolerated() []wire.Peer {
	return slices.Concat(v.toleratedProducers, v.toleratedHosts)
}

// executeWithVictims returns a Scenario.Execute that runs the episodes of listEpisodes.
func executeWithVictims(listEpisodes func(*Run, *victims) []episode) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		v, err := r.selectVictims(ctx)
		if err != nil {
			return err
		}
		return r.runEpisodes(ctx, listEpisodes(r, &v)...)
	}
}
