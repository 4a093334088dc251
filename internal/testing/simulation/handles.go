package simulation

import (
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// handleMap gives one state machine or router handles of its own, in a random order. The simulation names nodes by
// their genesis positions, so code that derives a role or an index from a handle, or sends one, fails here.
type handleMap struct {
	chain     *protocol.Chain
	directory *membership.Directory
	overlay   *membership.Overlay
	// handles is indexed by position, and positions by handle.
	handles, positions []wire.Peer
}

// newHandleMap draws from its own generator, so the order of the handles changes nothing else in a run.
func (s *simulation) newHandleMap(chain *protocol.Chain) *handleMap {
	members := s.listMembers()
	if s.handleRandom != nil {
		s.handleRandom.Shuffle(len(members), func(left, right int) { members[left], members[right] = members[right], members[left] })
	}
	directory, err := membership.NewDirectory(members)
	assertSuccess(err)
	m := &handleMap{chain: chain, directory: directory.Bind(chain), positions: make([]wire.Peer, len(members))}
	for position, member := range s.listMembers() {
		handle, _ := m.directory.FindPeer(member.Key)
		m.handles, m.positions[handle] = append(m.handles, handle), wire.Peer(position)
	}
	m.overlay = s.newOverlay(m.directory)
	return m
}

// translatedNetwork replaces each peer with its element of table. Only the placeholder of unknown hosts has none.
type translatedNetwork struct {
	network wire.Network
	table   []wire.Peer
}

func (n translatedNetwork) Send(message wire.Message, peers ...wire.Peer) {
	translated := make([]wire.Peer, 0, len(peers))
	for _, peer := range peers {
		if int(peer) < len(n.table) {
			translated = append(translated, n.table[peer])
		}
	}
	n.network.Send(message, translated...)
}

func (n translatedNetwork) IsConnected(peer wire.Peer) bool {
	return int(peer) < len(n.table) && n.network.IsConnected(n.table[peer])
}

// translatedHandler replaces each peer with its element of table.
type translatedHandler struct {
	handler wire.Handler
	table   []wire.Peer
}

func (h translatedHandler) HandleMessage(sender wire.Peer, message wire.Message) {
	h.handler.HandleMessage(h.table[sender], message)
}

func (h translatedHandler) HandleConnect(peer wire.Peer) { h.handler.HandleConnect(h.table[peer]) }
func (h translatedHandler) HandleDisconnect(peer wire.Peer) {
	h.handler.HandleDisconnect(h.table[peer])
}
