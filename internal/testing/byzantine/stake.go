package byzantine

import (
	"sort"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// DishonestPercent is the largest dishonest share of the stake.
const DishonestPercent = 30

// PeerRange holds the peers in [First, End).
type PeerRange struct{ First, End wire.Peer }

// Contains reports whether peer is in the range.
func (r PeerRange) Contains(peer wire.Peer) bool { return peer >= r.First && peer < r.End }

// CountMeshHosts returns the count of a test network's mesh hosts, which precede its leaves.
func CountMeshHosts(chain *protocol.Chain) int {
	return sort.Search(len(chain.GetGenesisEpoch().Hosts), func(index int) bool { return genesis.IsLeafName(chain.GetGenesisEpoch().Hosts[index].Name) })
}

// GetDishonestHosts returns consecutive hosts with as much stake as fits in DishonestPercent. They start at host 0, or on a
// network with leaves at the last meshPercent percent of the mesh hosts. The pinned host, which is the first, then stays honest.
func GetDishonestHosts(chain *protocol.Chain, meshPercent int) PeerRange {
	firstHost := 0
	if meshCount := CountMeshHosts(chain); meshCount < len(chain.GetGenesisEpoch().Hosts) {
		firstHost = meshCount - meshCount*meshPercent/100
	}
	firstChecker, _ := chain.GetGenesisEpoch().CheckerRange(firstHost)
	endHost := chain.GetGenesisEpoch().FindHost(min(firstChecker+chain.GetGenesisEpoch().CheckerCount*DishonestPercent/100, chain.GetGenesisEpoch().CheckerCount-1))
	return PeerRange{positions.GetHostPeer(chain, firstHost), positions.GetHostPeer(chain, endHost)}
}
