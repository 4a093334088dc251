package simulation

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// linkPollInterval is how often a node's links follow its directory, as those of the transport do.
const linkPollInterval = 100 * time.Millisecond

// linkTable holds which peers each node would connect to or accept. That follows from its own view of the members.
type linkTable struct {
	// allowed has a bit for each position. everLinked keeps the bits of earlier views.
	allowed, everLinked []uint64
}

func (t *linkTable) hasLink(first, second wire.Peer) bool {
	return t.allowed[first]>>second&1 == 1 && t.allowed[second]>>first&1 == 1
}

// updateLinks applies the current view m of the node self: it admits peers, and a leaf connects only to its uplinks.
func (s *simulation) updateLinks(self wire.Peer, m *handleMap) {
	var allowed uint64
	own := m.handles[self]
	for position, handle := range m.handles {
		if m.directory.IsAdmitted(handle) && (!m.overlay.IsLeaf(own) || slices.Contains(m.overlay.GetUplinks(own)[:], handle)) {
			allowed |= 1 << position
		}
	}
	if allowed != s.links.allowed[self] {
		s.links.everLinked[self] |= allowed
		s.network.UpdateLinks(self, func() { s.links.allowed[self] = allowed })
	}
}

// followMembers keeps the links of p up to date, until a later port of its node replaces it.
func (p *port) followMembers(m *handleMap) {
	s := p.simulation
	s.ports[p.self] = p
	var poll func()
	poll = func() {
		if s.ports[p.self] != p {
			return
		}
		if s.updateLinks(p.self, m); s.hasShortEpochs() {
			s.scheduler.After(linkPollInterval, poll)
		}
	}
	poll()
}

// mayHaveHadLink reports whether a message between the two may have been direct.
func (t *linkTable) mayHaveHadLink(first, second wire.Peer) bool {
	return t.everLinked[first]>>second&1 == 1 && t.everLinked[second]>>first&1 == 1
}
