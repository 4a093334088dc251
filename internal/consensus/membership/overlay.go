package membership

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// A leaf has UplinkCount uplinks. The first ProducerUplinkCount are producers, and the others mesh hosts, as far as the
// network has enough of each. The last is a pinned host, if there is one.
const (
	UplinkCount         = 8
	ProducerUplinkCount = 2
)

// If the address book pins no host, the hosts form defaultPinnedCount classes by their genesis position, and one mesh
// host of each is pinned. With 30% dishonest, all are in 1 network of 120.
const defaultPinnedCount = 4

// Overlay divides the hosts into mesh hosts, which connect to each other and to every producer, and leaves, which
// connect only to their uplinks. Every node computes it from its address book. A nil Overlay has no leaves.
// It is safe for concurrent use.
type Overlay struct {
	// isLeaf, seeds and uplinks are indexed by peer. An element of uplinks is computed at its first use.
	// A default pinned host has the seed of its class, so its successor gets exactly its leaves.
	isLeaf  []bool
	seeds   []uint64
	uplinks []atomic.Pointer[[UplinkCount]wire.Peer]

	producers, unpinnedHosts, pinnedHosts []wire.Peer
}

// NewOverlay makes a leaf of each host without an address. It ignores the elements of pinnedHosts that are not mesh hosts.
// It returns nil if there is no leaf, or no node with an address.
func (d *Directory) NewOverlay(hasAddress func(wire.Peer) bool, pinnedHosts []wire.Peer) *Overlay {
	chain, members := d.chain, d.members
	o := &Overlay{isLeaf: make([]bool, len(members)), seeds: make([]uint64, len(members)), uplinks: make([]atomic.Pointer[[UplinkCount]wire.Peer], len(members))}
	for _, peer := range slices.Concat(d.producers, d.hosts) {
		member := members[peer]
		o.seeds[peer] = computeSeed(chain, member.Key[:])
		switch {
		case !hasAddress(peer):
			o.isLeaf[peer] = member.Role == RoleHost
		case member.Role == RoleProducer:
			o.producers = append(o.producers, peer)
		case slices.Contains(pinnedHosts, peer):
			o.pinnedHosts = append(o.pinnedHosts, peer)
		default:
			o.unpinnedHosts = append(o.unpinnedHosts, peer)
		}
	}
	if !slices.Contains(o.isLeaf, true) || len(o.producers)+len(o.unpinnedHosts)+len(o.pinnedHosts) == 0 {
		return nil
	}
	if len(o.pinnedHosts) == 0 {
		o.pinDefaultHosts(d)
	}
	return o
}

func (o *Overlay) pinDefaultHosts(d *Directory) {
	var classes [defaultPinnedCount][]wire.Peer
	for index, host := range d.hosts {
		if !o.isLeaf[host] {
			classes[index%defaultPinnedCount] = append(classes[index%defaultPinnedCount], host)
		}
	}
	for class, hosts := range classes {
		if len(hosts) > 0 {
			pinned := o.rankPeers(d.GetGenesisEpoch().ListPeers()[0], hosts)[0]
			o.pinnedHosts, o.seeds[pinned] = append(o.pinnedHosts, pinned), computeSeed(d.chain, []byte{byte(class)})
		}
	}
	o.unpinnedHosts = slices.DeleteFunc(o.unpinnedHosts, func(host wire.Peer) bool { return slices.Contains(o.pinnedHosts, host) })
}

// computeSeed includes the chain ID, which depends on every key, so nobody can choose a key to become the uplink of a given leaf.
func computeSeed(chain *protocol.Chain, name []byte) uint64 {
	seed := sha256.Sum256(slices.Concat(name, chain.ID[:]))
	return binary.BigEndian.Uint64(seed[:])
}

// IsLeaf reports whether peer is a leaf.
func (o *Overlay) IsLeaf(peer wire.Peer) bool { return o != nil && o.isLeaf[peer] }

// ListPinnedHosts returns the pinned mesh hosts. The caller must not modify the result.
func (o *Overlay) ListPinnedHosts() []wire.Peer {
	if o == nil {
		return nil
	}
	return o.pinnedHosts
}

// GetUplinks returns the uplinks of leaf, which repeat if the network has fewer than UplinkCount candidates.
// The caller must not modify the result.
func (o *Overlay) GetUplinks(leaf wire.Peer) *[UplinkCount]wire.Peer {
	if uplinks := o.uplinks[leaf].Load(); uplinks != nil {
		return uplinks
	}
	producers := o.rankPeers(leaf, o.producers)
	split := min(len(producers), ProducerUplinkCount)
	pinned := o.rankPeers(leaf, o.pinnedHosts)
	candidates := slices.Concat(producers[:split], o.rankPeers(leaf, o.unpinnedHosts), pinned, producers[split:])
	uplinks := new([UplinkCount]wire.Peer)
	for index := range uplinks {
		uplinks[index] = candidates[index%len(candidates)]
	}
	if len(pinned) > 0 {
		uplinks[UplinkCount-1] = pinned[0]
	}
	o.uplinks[leaf].Store(uplinks)
	return uplinks
}

// rankPeers returns the UplinkCount candidates with the highest rendezvous hashes for leaf, in descending order.
// So a change to the address book moves only the connections of the nodes that it adds or removes.
func (o *Overlay) rankPeers(leaf wire.Peer, candidates []wire.Peer) []wire.Peer {
	var ranked []wire.Peer
	var scores []uint64
	for _, candidate := range candidates {
		score, index := rand.NewPCG(o.seeds[leaf], o.seeds[candidate]).Uint64(), len(scores)
		for index > 0 && scores[index-1] < score {
			index--
		}
		if index < UplinkCount {
			count := min(len(ranked)+1, UplinkCount)
			ranked, scores = slices.Insert(ranked, index, candidate)[:count], slices.Insert(scores, index, score)[:count]
		}
	}
	return ranked
}
