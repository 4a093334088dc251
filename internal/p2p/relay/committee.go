package relay

import (
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// hostTable holds the peer of each checker's host. A look-up is several times faster than Chain.FindHost.
type hostTable []uint32

func newHostTable(chain *protocol.Chain) hostTable {
	table := make(hostTable, 0, chain.CheckerCount)
	for index, host := range chain.Hosts {
		for range host.CheckerCount {
			table = append(table, uint32(wire.GetHostPeer(chain, index)))
		}
	}
	return table
}

// listCommitteeHosts returns the distinct hosts of a committee, in the order of their first checker. A host's
// index in the result is its rank.
func (t hostTable) listCommitteeHosts(committees *protocol.Committees, committee wire.Committee) []wire.Peer {
	checkers := committees.Draw(committee.Draw).Committee(committee.Bucket)
	hosts, isListed := make([]wire.Peer, 0, len(checkers)), protocol.NewBitmap(int(t[len(t)-1])+1)
	for _, checker := range checkers {
		if host := t[checker]; !isListed.Has(host) {
			isListed.Set(host)
			hosts = append(hosts, wire.Peer(host))
		}
	}
	return hosts
}

// selectGroup returns the recipients of route among a committee's hosts.
func selectGroup(hosts []wire.Peer, route *wire.ShardRoute) (group []wire.Peer) {
	for rank := int(route.GroupIndex); rank < len(hosts); rank += int(route.GroupCount) {
		group = append(group, hosts[rank])
	}
	return group
}
