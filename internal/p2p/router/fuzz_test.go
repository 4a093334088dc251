package router

import (
	"reflect"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// A mesh host passes on any bytes as an envelope of a leaf. Its receiver is the signed recipient or another node.
func FuzzAlteredEnvelopeDeliversOnlyTheSignedMessage(f *testing.F) {
	const recipient, relay = firstHost, firstHost + 1
	c, signed := newCluster(), &wire.FinalRequest{Number: 7}
	envelope := c.nodes[firstLeaf].signEnvelope(signed, []wire.Peer{recipient})
	for _, edit := range []func(*wire.Envelope){
		func(*wire.Envelope) {},
		func(e *wire.Envelope) { e.Recipients = nil },
		func(e *wire.Envelope) { e.Recipients = []uint32{0} },
		func(e *wire.Envelope) { e.IsMulticast, e.Recipients = true, []uint32{0, uint32(recipient)} },
		func(e *wire.Envelope) { e.Recipients = []uint32{peerCount} },
		func(e *wire.Envelope) { e.Origin = peerCount },
		func(e *wire.Envelope) { e.UplinkIndex = 255 },
		func(e *wire.Envelope) { e.Payload = wire.Encode(&wire.FinalRequest{Number: 8}) },
	} {
		edited := *envelope
		edit(&edited)
		f.Add(wire.Encode(&edited), uint8(recipient))
		f.Add(wire.Encode((*wire.BulkEnvelope)(&edited)), uint8(0))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, receiverIndex uint8) {
		message, err := wire.Decode(encoded)
		receiver := wire.Peer(receiverIndex % peerCount)
		if err != nil || receiver == relay {
			return
		}
		// A new handler has no ban from an earlier input.
		c.nodes[receiver].WrapHandler(c.nodes[receiver]).HandleMessage(relay, message)
		c.scheduler.RunFor(200 * time.Millisecond)
		for peer, node := range c.nodes {
			for _, actual := range node.delivered {
				if actual.sender != relay && (wire.Peer(peer) != recipient || !reflect.DeepEqual(actual, delivery{firstLeaf, signed})) {
					t.Fatalf("peer %d received %v", peer, actual)
				}
			}
			node.delivered = nil
		}
	})
}
