package transport

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// spareLinks are a leaf's links to other nodes while no uplink is connected. Its uplinks follow from its latest epoch,
// so they may all have left, and any other node can supply the later epochs. Only followOverlay uses it.
type spareLinks struct {
	// peers are being dialed or connected. untried holds the rest of the current pass over all nodes with an address.
	peers, untried []wire.Peer
	// roundCount counts the rounds of dials since an uplink was connected. nextRoundTime is zero until the first is scheduled.
	roundCount    int
	nextRoundTime time.Time
}

func (m *Mesh) isConnected(peer wire.Peer) bool { return m.links.At(peer).current.Load() != nil }

// hasUsefulUplink is false while the leaf lacks epochs and reaches under half of its uplinks, which may have left and still run.
func (m *Mesh) hasUsefulUplink(t *topology) bool {
	connectedCount := len(slices.DeleteFunc(slices.Clone(t.dialedPeers), func(peer wire.Peer) bool { return !m.isConnected(peer) }))
	return connectedCount > 0 && (2*connectedCount >= len(t.dialedPeers) || m.config.IsEpochOutdated == nil || !m.config.IsEpochOutdated())
}

// updateSpares dials up to membership.UplinkCount other nodes in each round, and closes them once an uplink is connected.
func (m *Mesh) updateSpares() {
	t, s := m.topology.Load(), &m.spares
	if t.class != classLeaf || !t.directory.CanChange() {
		return
	}
	s.peers = slices.DeleteFunc(s.peers, func(peer wire.Peer) bool {
		link := m.links.At(peer)
		link.mutex.Lock()
		defer link.mutex.Unlock()
		return t.isDialed(peer) || !link.isDialing && link.current.Load() == nil
	})
	if m.hasUsefulUplink(t) {
		for _, peer := range s.peers {
			if current := m.links.At(peer).current.Load(); current != nil {
				current.close(errNoLink)
			}
		}
		s.untried, s.roundCount, s.nextRoundTime = nil, 0, time.Time{}
		return
	}
	if time.Now().Before(s.nextRoundTime) {
		return
	}
	if !s.nextRoundTime.IsZero() {
		m.dialSpares(t)
	}
	window := min(maxDialWindow, t.directory.GetLatestEpoch().Configuration.GetGracePeriod(), 2*handshakeTimeout<<min(s.roundCount, 2))
	s.roundCount, s.nextRoundTime = s.roundCount+1, time.Now().Add(window/2+rand.N(window/2))
}

func (m *Mesh) dialSpares(t *topology) {
	s := &m.spares
	if len(s.untried) == 0 {
		s.untried = slices.DeleteFunc(slices.Concat(t.directory.ListProducers(), t.directory.ListHosts()), func(peer wire.Peer) bool { return m.getAddress(peer) == "" })
		rand.Shuffle(len(s.untried), func(a, b int) { s.untried[a], s.untried[b] = s.untried[b], s.untried[a] })
	}
	for ; len(s.untried) > 0 && len(s.peers) < membership.UplinkCount; s.untried = s.untried[1:] {
		peer := s.untried[0]
		link := m.links.At(peer)
		link.mutex.Lock()
		if !t.isDialed(peer) && m.canDial(peer) && m.getUnprovenDelay(peer) <= 0 {
			link.isDialing, s.peers = true, append(s.peers, peer)
			m.startTask(func() { m.dial(peer) })
		}
		link.mutex.Unlock()
	}
}
