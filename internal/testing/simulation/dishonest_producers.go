package simulation

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/protocol"
)

// drawForgery returns a forgery with the given probability, and otherwise nil.
func (s *simulation) drawForgery(probability float64) *byzantine.Forgery {
	if !s.drawChance(probability) {
		return nil
	}
	if s.chain.Epochs != nil && s.drawChance(0.3) {
		return &byzantine.MoneyForgeries[s.random.IntN(len(byzantine.MoneyForgeries))]
	}
	return &byzantine.Forgeries[s.random.IntN(len(byzantine.Forgeries))]
}

// newDishonestPolicy proposes invalid blocks, censors, ignores lists and rushes. A quorum shares one policy, accepts
// each other's blocks, and turns honest at healing, because it could otherwise halt finality.
func newDishonestPolicy(s *simulation, isQuorum bool) proposal.Policy {
	isActive := func() bool { return !isQuorum || !s.isHealed }
	forgeries, fraudRate := map[uint64]*byzantine.Forgery{}, choose(s.random, 0, 0.2, 0.5)
	forgeryHooks := byzantine.NewForgeryHooks(s.chain, s.countForgery, func(height uint64, _ *protocol.Header, isOwn bool) *byzantine.Forgery {
		if _, exists := forgeries[height]; !exists && isActive() {
			forgeries[height] = s.drawForgery(fraudRate)
		}
		if !isOwn && !isQuorum {
			return nil
		}
		return forgeries[height]
	})
	var hooks byzantine.PolicyHooks
	if s.drawChance(0.3) {
		hooks.OnRush = func() {}
	}
	if s.drawChance(0.5) {
		hooks.EditSelection = func(_ uint64, _ *protocol.Header, listed, _ []*mempool.Entry) (_, _ []*mempool.Entry) {
			return listed, nil
		}
	}
	if s.drawChance(0.25) {
		hooks.IsListIgnored = func(*protocol.ListProposal) bool { return true }
	}
	return byzantine.Policy{ListHooks: func(uint64) []byzantine.PolicyHooks {
		if !isActive() {
			return []byzantine.PolicyHooks{forgeryHooks}
		}
		return []byzantine.PolicyHooks{hooks, forgeryHooks}
	}}
}

// startTwins runs two production producers with one key, each of which sends to its own set of peers. Together they
// equivocate at every step of ordering. They also corrupt seal shares and the data that they serve.
func (s *simulation) startTwins(peer wire.Peer) {
	var twins twinHandler
	shared := s.attachPort(peer, &twins)
	for range 2 {
		network := &twinPort{port: shared, receivers: s.drawPeerSet(0.6)}
		s.repeat(2*time.Second, func() { network.receivers = s.drawPeerSet(choose(s.random, 0, 0.5, 0.5, 1)) })
		twin := s.newNode(peer, newDishonestPolicy(s, false))
		twin.clockOffset = s.scheduler.DrawDuration(0, choose(s.random, 50*time.Millisecond, s.chain.GetGenesisEpoch().MaxClockDrift()))
		if p := twin.newProcess(network); p != nil {
			twins = append(twins, p)
		}
	}
}

// twinHandler delivers each event to both twins.
type twinHandler []*process

func (h *twinHandler) dispatch(handle func(*process)) {
	for _, twin := range *h {
		twin.loop.Post(func() { handle(twin) })
	}
}

func (h *twinHandler) HandleMessage(sender wire.Peer, message wire.Message) {
	h.dispatch(func(twin *process) { twin.HandleMessage(sender, message) })
}

func (h *twinHandler) HandleConnect(peer wire.Peer) {
	h.dispatch(func(twin *process) { twin.HandleConnect(peer) })
}

func (h *twinHandler) HandleDisconnect(peer wire.Peer) {
	h.dispatch(func(twin *process) { twin.HandleDisconnect(peer) })
}

// twinPort is the wire.Network of one twin.
type twinPort struct {
	*port
	receivers []bool
}

func (p *twinPort) Send(message wire.Message, peers ...wire.Peer) {
	if _, isHeartbeat := message.(*wire.Heartbeat); !isHeartbeat {
		peers = filterPeers(peers, p.receivers)
	}
	if p.simulation.drawChance(0.2) {
		message = byzantine.CorruptMessage(message, encodeScalar(1), p.simulation.random)
	}
	p.port.Send(message, peers...)
}
