package transport

import (
	"errors"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// overlayPollInterval is well below the shortest lead, in which a new member must connect.
const overlayPollInterval = 100 * time.Millisecond

var errNoLink = errors.New("the peer is no longer admitted, or no longer an uplink")

// followOverlay applies each change of the admitted nodes or their addresses, until the mesh stops.
func (m *Mesh) followOverlay() {
	ticker := time.NewTicker(overlayPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-ticker.C:
			if m.config.Overlay.GetRevision() != m.topology.Load().revision {
				m.updateTopology()
			}
			m.updateSpares()
		}
	}
}

func (m *Mesh) updateTopology() {
	t := newTopology(m.config.Directory, m.config.Overlay, m.self)
	m.topology.Store(t)
	for peer := range wire.Peer(t.directory.CountMembers()) {
		if current := m.links.At(peer).current.Load(); current != nil && (!t.directory.IsAdmitted(peer) || t.class == classLeaf && !t.isDialed(peer) && !slices.Contains(m.spares.peers, peer)) {
			current.close(errNoLink)
		}
	}
	for _, peer := range t.dialedPeers {
		m.scheduleDial(peer)
	}
}
