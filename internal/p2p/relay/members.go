package relay

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// listHosts returns the distinct hosts that need a bucket for committee, in ascending order. Those of a backup
// committee that have the bucket from draw 0 are left out. activeHosts is nil, or that of Distributor.AssignLeaves.
func (p *pool) listHosts(committees *protocol.Committees, committee wire.Committee, activeHosts []int) []int {
	getHost := func(checker uint32) uint32 {
		if activeHosts != nil {
			return uint32(activeHosts[p.checkerHosts[checker]])
		}
		return p.checkerHosts[checker]
	}
	checkers, isListed := committees.Draw(committee.Draw).Committee(committee.Bucket), protocol.NewBitmap(p.hostCount)
	if committee.Draw > 0 {
		for _, checker := range committees.Draw(0).Committee(committee.Bucket) {
			isListed.Set(getHost(checker))
		}
	}
	hosts := make([]int, 0, min(len(checkers), p.hostCount))
	for _, checker := range checkers {
		if host := getHost(checker); !isListed.Has(host) {
			isListed.Set(host)
			hosts = append(hosts, int(host))
		}
	}
	slices.Sort(hosts)
	return hosts
}
