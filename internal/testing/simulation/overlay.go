package simulation

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/router"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

// newOverlay returns nil if the scenario has no leaves.
func (s *simulation) newOverlay(directory *membership.Directory) *membership.Overlay {
	if len(s.MeshHosts) == 0 {
		return nil
	}
	epoch := directory.GetGenesisEpoch()
	var pinnedHosts []wire.Peer
	if s.PinsFirstMeshHost {
		pinnedHosts = []wire.Peer{epoch.HostPeers[s.MeshHosts[0]]}
	}
	return directory.NewOverlay(func(peer wire.Peer) bool {
		return epoch.IsProducer(peer) || slices.Contains(s.MeshHosts, epoch.GetHostIndex(peer))
	}, pinnedHosts)
}

// startRouter puts a router between p and its links, and returns the handler of those.
func (p *port) startRouter(m *handleMap, loop eventloop.Loop, handler wire.Handler) wire.Handler {
	s, links := p.simulation, p.Network
	if isDishonest, isPermanent := s.getUplinkRole(p.self); isDishonest {
		links = s.newDishonestLinks(&byzantine.Uplink{Chain: s.chain, Self: p.self, Loop: loop, Links: links, Random: s.random}, isPermanent)
	}
	started := router.New(router.Options{
		Chain: m.chain, Directory: m.directory, Self: m.handles[p.self], Key: getNodeKeys()[p.self], Overlay: m.overlay, Loop: loop,
		Links: translatedNetwork{links, m.positions}, Seed: s.random.Uint64(), Logger: s.newLogger(p.self),
	})
	p.Network = translatedNetwork{started, m.handles}
	return translatedHandler{started.WrapHandler(translatedHandler{observedHandler{handler, p}, m.positions}), m.handles}
}

// getUplinkRole reports whether peer mishandles envelopes, and whether it continues after healing.
func (s *simulation) getUplinkRole(peer wire.Peer) (isDishonest, isPermanent bool) {
	if !positions.IsProducer(s.chain, peer) {
		return s.IsHostDishonest[positions.GetHostIndex(s.chain, peer)], s.WithholdsAfterHealing
	}
	return s.IsProducerDishonest[peer] || s.Mode == modeColluding, s.Mode == modeHonestQuorum
}

// dishonestLinks applies one of faults to a share of the envelopes that its node forwards.
type dishonestLinks struct {
	wire.Network
	simulation  *simulation
	uplink      *byzantine.Uplink
	faults      []byzantine.UplinkFault
	faultRate   float64
	isPermanent bool
}

// newDishonestLinks omits corruption unless isPermanent is set, because it bans a node that progress may need.
func (s *simulation) newDishonestLinks(uplink *byzantine.Uplink, isPermanent bool) *dishonestLinks {
	faults := slices.DeleteFunc(slices.Clone(byzantine.UplinkFaults), func(fault byzantine.UplinkFault) bool {
		return s.drawChance(0.5) || fault.Name == byzantine.CorruptEnvelopes && !isPermanent
	})
	return &dishonestLinks{Network: uplink.Links, simulation: s, uplink: uplink, faults: faults, faultRate: choose(s.random, 0.1, 0.5, 1, 1), isPermanent: isPermanent}
}

func (l *dishonestLinks) Send(message wire.Message, peers ...wire.Peer) {
	s := l.simulation
	if len(l.faults) == 0 || s.isHealed && !l.isPermanent || !l.uplink.IsForwarded(message) || !s.drawChance(l.faultRate) {
		l.Network.Send(message, peers...)
		return
	}
	fault := choose(s.random, l.faults...)
	s.count(getUplinkCounter(fault.Name))
	fault.Forward(l.uplink, message, slices.Clone(peers))
}
