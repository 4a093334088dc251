package simulation

import (
	"crypto/sha256"
	"math"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// sentMessage identifies a message by its origin and the hash of its encoding.
type sentMessage struct {
	origin wire.Peer
	hash   protocol.Hash
}

// recordReceivers notes who may receive message. An uplink may redirect a multicast to any node.
func (o *observer) recordReceivers(origin wire.Peer, message wire.Message, peers []wire.Peer) {
	if o.overlay == nil || len(peers) == 0 {
		return
	}
	receivers := uint64(math.MaxUint64)
	if len(peers) == 1 {
		receivers = 1 << peers[0]
	}
	o.allowedReceivers[sentMessage{origin, sha256.Sum256(wire.Encode(message))}] |= receivers
}

// observedHandler receives the output of a router.
type observedHandler struct {
	wire.Handler
	port *port
}

// HandleMessage checks that a message of a node without a link is unchanged, from that node, and not another node's unicast.
func (h observedHandler) HandleMessage(origin wire.Peer, message wire.Message) {
	if o, self := h.port.simulation.observer, h.port.self; !o.links.mayHaveHadLink(origin, self) {
		o.countIf(o.overlay.IsLeaf(origin) && o.overlay.IsLeaf(self), counterLeafToLeaf)
		if o.allowedReceivers[sentMessage{origin, sha256.Sum256(wire.Encode(message))}]>>self&1 == 0 {
			o.reportViolation(PromiseRouting, "%s receives %s, which %s did not send to it", o.getPeerName(self), describeMessage(message), o.getPeerName(origin))
			return
		}
	}
	h.Handler.HandleMessage(origin, message)
}
