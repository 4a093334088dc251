package membership

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// A leaf has UplinkCount uplinks. The first ProducerUplinkCount are producers, and the others mesh hosts, as far as the
// network has enough of each. The last is a pinned host, if there is one.
const (
	UplinkCount         = 8
	ProducerUplinkCount = 2
)

// MaxSmallLeafCount is the most leaves whose own messages one node can handle at once.
const MaxSmallLeafCount = 512

// If the address book pins no host, the hosts form defaultPinnedCount classes by their node ID, and one mesh
// host of each is pinned, or one of another class if it has none. With 30% dishonest, all are in 1 network of 120.
const defaultPinnedCount = 4

// Overlay.GetMaxRetryDelay is retryDelayPerLeaf for each leaf, within the other two.
const (
	retryDelayPerLeaf   = 4 * time.Millisecond
	smallPoolRetryDelay = time.Second
	largePoolRetryDelay = 8 * time.Second
)

// Overlay divides the hosts into mesh hosts, which connect to each other and to every producer, and leaves, which
// connect only to their uplinks. Every node computes it from its address book and the admitted nodes, so it follows the
// directory. A nil Overlay has no leaves. It is safe for concurrent use.
type Overlay struct {
	directory            *Directory
	hasAddress, isListed func(wire.Peer) bool
	configuredPinned     []wire.Peer
	current              atomic.Pointer[layout]
	// writeMutex serializes the writers of current.
	writeMutex sync.Mutex
}

// layout is one state of an Overlay. Only uplinks changes once it is published.
type layout struct {
	roster   *roster
	revision uint64
	// isLeaf and seeds are indexed by peer. A default pinned host has the seed of its class, so its successor gets exactly its leaves.
	isLeaf    []bool
	seeds     []uint64
	leafCount int
	// uplinks is filled on demand, and shared by consecutive layouts with the same mesh.
	uplinks *wire.PeerTable[atomic.Pointer[[UplinkCount]wire.Peer]]

	producers, unpinnedHosts, pinnedHosts []wire.Peer
	// epochProducers holds the elements of producers in the latest epoch, and in the one before it. One of the two is running.
	epochProducers [ProducerUplinkCount][]wire.Peer
}

// NewOverlay makes a leaf of each host without an address. It ignores the elements of pinnedHosts that are not mesh hosts.
// It returns nil if no node has an address, or if no host is a leaf and none can join. hasAddress must be safe for concurrent use.
func (d *Directory) NewOverlay(hasAddress func(wire.Peer) bool, pinnedHosts []wire.Peer) *Overlay {
	return d.NewOpenOverlay(hasAddress, func(wire.Peer) bool { return false }, pinnedHosts)
}

// NewOpenOverlay is NewOverlay in which a node has an address if the address book lists one or it has announced one.
// Any host can announce one, so such a host is pinned by default only if no listed mesh host is left.
func (d *Directory) NewOpenOverlay(isListed, isAnnounced func(wire.Peer) bool, pinnedHosts []wire.Peer) *Overlay {
	o := &Overlay{directory: d, isListed: isListed, configuredPinned: pinnedHosts}
	o.hasAddress = func(peer wire.Peer) bool { return isListed(peer) || isAnnounced(peer) }
	if l := o.updateLayout(true); l.leafCount == 0 && !d.CanChange() || len(l.producers)+len(l.unpinnedHosts)+len(l.pinnedHosts) == 0 {
		return nil
	}
	return o
}

// Refresh applies a change in the results of hasAddress.
func (o *Overlay) Refresh() { o.updateLayout(true) }

func (o *Overlay) getLayout() *layout {
	if l := o.current.Load(); l.roster == o.directory.getRoster() {
		return l
	}
	return o.updateLayout(false)
}

func (o *Overlay) updateLayout(isForced bool) *layout {
	o.writeMutex.Lock()
	defer o.writeMutex.Unlock()
	previous, r := o.current.Load(), o.directory.getRoster()
	if !isForced && previous.roster == r {
		return previous
	}
	l := o.computeLayout(r)
	if previous != nil {
		l.revision = previous.revision + 1
		if slices.Equal(l.producers, previous.producers) && slices.Equal(l.unpinnedHosts, previous.unpinnedHosts) && slices.Equal(l.pinnedHosts, previous.pinnedHosts) &&
			slices.EqualFunc(l.epochProducers[:], previous.epochProducers[:], slices.Equal) {
			l.uplinks = previous.uplinks
		}
	}
	o.current.Store(l)
	return l
}

func (o *Overlay) computeLayout(r *roster) *layout {
	chain := o.directory.chain
	l := &layout{
		roster: r, isLeaf: make([]bool, len(r.members)), seeds: make([]uint64, len(r.members)),
		uplinks: &wire.PeerTable[atomic.Pointer[[UplinkCount]wire.Peer]]{},
	}
	for peer, member := range r.members {
		l.isLeaf[peer], l.seeds[peer] = member.Role == RoleHost && !o.hasAddress(wire.Peer(peer)), computeSeed(chain, member.Key[:])
	}
	for _, peer := range slices.Concat(r.producers, r.hosts) {
		switch {
		case !o.hasAddress(peer):
			if l.isLeaf[peer] {
				l.leafCount++
			}
		case r.members[peer].Role == RoleProducer:
			l.producers = append(l.producers, peer)
		case slices.Contains(o.configuredPinned, peer):
			l.pinnedHosts = append(l.pinnedHosts, peer)
		default:
			l.unpinnedHosts = append(l.unpinnedHosts, peer)
		}
	}
	// The order of admission depends on the states that a node has stored.
	for _, peers := range [][]wire.Peer{l.producers, l.unpinnedHosts, l.pinnedHosts} {
		slices.SortFunc(peers, func(left, right wire.Peer) int { return cmp.Compare(l.getNodeID(left), l.getNodeID(right)) })
	}
	for age := range l.epochProducers {
		epoch := r.epochs[max(len(r.epochs)-1-age, 0)]
		l.epochProducers[age] = slices.DeleteFunc(slices.Clone(l.producers), func(peer wire.Peer) bool { return !epoch.IsProducer(peer) })
	}
	if len(l.pinnedHosts) == 0 {
		l.pinDefaultHosts(chain, o.isListed)
	}
	return l
}

func (l *layout) getNodeID(admitted wire.Peer) uint32 {
	id, _ := l.roster.getNodeID(admitted)
	return id
}

func (l *layout) pinDefaultHosts(chain *protocol.Chain, isListed func(wire.Peer) bool) {
	var classes [defaultPinnedCount][]wire.Peer
	genesis := l.roster.epochs[0]
	hasListed := slices.ContainsFunc(l.unpinnedHosts, isListed)
	for _, host := range l.unpinnedHosts {
		if hasListed && !isListed(host) {
			continue
		}
		class := (l.getNodeID(host) - uint32(len(genesis.Producers))) % defaultPinnedCount
		classes[class] = append(classes[class], host)
	}
	isPinned := func(host wire.Peer) bool { return slices.Contains(l.pinnedHosts, host) }
	pinBestHost := func(class int, seed uint64, hosts []wire.Peer) {
		if len(hosts) > 0 {
			pinned := l.rankPeers(seed, hosts)[0]
			l.pinnedHosts, l.seeds[pinned] = append(l.pinnedHosts, pinned), computeSeed(chain, []byte{byte(class)})
		}
	}
	for class, hosts := range classes {
		pinBestHost(class, l.seeds[genesis.peers[0]], hosts)
	}
	// Each empty class ranks the remaining hosts by its own seed, so that a removal rarely moves another class's substitute.
	for class, hosts := range classes {
		if len(hosts) == 0 {
			pinBestHost(class, computeSeed(chain, []byte{byte(class)}), slices.DeleteFunc(slices.Concat(classes[:]...), isPinned))
		}
	}
	l.unpinnedHosts = slices.DeleteFunc(l.unpinnedHosts, isPinned)
}

// computeSeed includes the chain ID, which depends on every founder's key, so no founder can choose a key to become the uplink of a given leaf.
func computeSeed(chain *protocol.Chain, name []byte) uint64 {
	seed := sha256.Sum256(slices.Concat(name, chain.ID[:]))
	return binary.BigEndian.Uint64(seed[:])
}

// GetRevision returns a value that increases with each change of the overlay or its directory.
func (o *Overlay) GetRevision() uint64 {
	if o == nil {
		return 0
	}
	return o.getLayout().revision
}

// IsLeaf reports whether peer is a host without an address.
func (o *Overlay) IsLeaf(peer wire.Peer) bool { return o != nil && o.getLayout().isLeaf[peer] }

// HasLeaves reports whether an admitted host is a leaf.
func (o *Overlay) HasLeaves() bool { return o != nil && o.getLayout().leafCount > 0 }

// IsLarge reports whether over MaxSmallLeafCount admitted hosts are leaves.
func (o *Overlay) IsLarge() bool { return o != nil && o.getLayout().leafCount > MaxSmallLeafCount }

// GetMaxRetryDelay returns the longest delay between two transmissions of a request that every leaf may send or get.
// It grows with the leaves, because all their retries meet at the producers and pinned hosts (journal/cold-start.md).
func (o *Overlay) GetMaxRetryDelay() time.Duration {
	if o == nil {
		return smallPoolRetryDelay
	}
	return min(max(time.Duration(o.getLayout().leafCount)*retryDelayPerLeaf, smallPoolRetryDelay), largePoolRetryDelay)
}

// ListPinnedHosts returns the pinned mesh hosts by node ID. The caller must not modify the result.
func (o *Overlay) ListPinnedHosts() []wire.Peer {
	if o == nil {
		return nil
	}
	return o.getLayout().pinnedHosts
}

// ListUnpinnedHosts returns the other admitted mesh hosts by node ID. The caller must not modify the result.
func (o *Overlay) ListUnpinnedHosts() []wire.Peer { return o.getLayout().unpinnedHosts }

// GetUplinks returns the uplinks of leaf, which repeat if the network has fewer than UplinkCount candidates.
// The caller must not modify the result.
func (o *Overlay) GetUplinks(leaf wire.Peer) *[UplinkCount]wire.Peer {
	l := o.getLayout()
	cached := l.uplinks.At(leaf)
	if uplinks := cached.Load(); uplinks != nil {
		return uplinks
	}
	producers := l.rankProducers(l.seeds[leaf])
	split := min(len(producers), ProducerUplinkCount)
	pinned := l.rankPeers(l.seeds[leaf], l.pinnedHosts)
	candidates := slices.Concat(producers[:split], l.rankPeers(l.seeds[leaf], l.unpinnedHosts), pinned, producers[split:])
	if len(pinned) > 0 && len(candidates) >= UplinkCount {
		candidates = slices.DeleteFunc(candidates, func(peer wire.Peer) bool { return peer == pinned[0] })
	}
	if len(candidates) == 0 { // The address book has no admitted node, so no uplink will connect.
		candidates = l.roster.producers
	}
	uplinks := new([UplinkCount]wire.Peer)
	for index := range uplinks {
		uplinks[index] = candidates[index%len(candidates)]
	}
	if len(pinned) > 0 {
		uplinks[UplinkCount-1] = pinned[0]
	}
	cached.Store(uplinks)
	return uplinks
}

// rankProducers is rankPeers for the producers, but starts with one of each of epochProducers. Replaced producers stay
// admitted for two epochs after they may stop.
func (l *layout) rankProducers(seed uint64) (ranked []wire.Peer) {
	isNew := func(peer wire.Peer) bool { return !slices.Contains(ranked, peer) }
	for _, producers := range l.epochProducers {
		best := l.rankPeers(seed, producers)
		if index := slices.IndexFunc(best, isNew); index >= 0 {
			ranked = append(ranked, best[index])
		}
	}
	for _, peer := range l.rankPeers(seed, l.producers) {
		if isNew(peer) {
			ranked = append(ranked, peer)
		}
	}
	return ranked
}

// rankPeers returns the UplinkCount candidates with the highest rendezvous hashes for seed, in descending order.
// So a change to the address book moves only the connections of the nodes that it adds or removes.
func (l *layout) rankPeers(seed uint64, candidates []wire.Peer) []wire.Peer {
	var ranked []wire.Peer
	var scores []uint64
	for _, candidate := range candidates {
		score, index := rand.NewPCG(seed, l.seeds[candidate]).Uint64(), len(scores)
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
