package transport

import (
	"context"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
)

// Each peer has deliverySlotCount slots for events that wait for the loop. A message takes one slot, plus one
// per deliverySlotSize bytes. A peer without free slots is not read.
const (
	deliverySlotCount = 32
	deliverySlotSize  = 32 << 10
)

// Network implements wire.Network on a Mesh.
type Network struct {
	mesh *Mesh
	loop eventloop.Loop

	sent, received trafficTable
}

// NewNetwork returns a network that connects once Run is called.
func NewNetwork(config Config, loop eventloop.Loop) (*Network, error) {
	mesh, err := NewMesh(config)
	if err != nil {
		return nil, fmt.Errorf("create mesh: %w", err)
	}
	return &Network{mesh: mesh, loop: loop}, nil
}

// Run calls handler on the loop until ctx is cancelled, flushes the messages sent until then, and returns nil.
// It returns ErrDuplicateInstance if another process has this node's key, in which case the caller must stop the node.
func (n *Network) Run(ctx context.Context, handler wire.Handler) error {
	return n.mesh.Run(ctx, &dispatcher{Network: n, handler: handler})
}

// CountSockets returns the count of file descriptors to reserve for the mesh.
func (n *Network) CountSockets() int { return n.mesh.topology.Load().countSockets() }

// Send implements wire.Network.
func (n *Network) Send(message wire.Message, peers ...wire.Peer) {
	priority, repetition := wire.GetPriority(message), wire.GetRepetition(message)
	envelope, _ := message.(*wire.Envelope)
	if bulk, isBulk := message.(*wire.BulkEnvelope); isBulk {
		envelope = (*wire.Envelope)(bulk)
	}
	var frame []byte
	queuedCount := 0
	for _, peer := range peers {
		current := n.mesh.links.At(peer).current.Load()
		if current == nil {
			continue
		}
		if frame == nil {
			frame = wire.Encode(message)
		}
		switch {
		case repetition != wire.AlwaysSent && len(frame) <= MaxFrameSize:
			if !current.enqueueAnswer(repetition, frame) {
				continue
			}
		case envelope == nil:
			if !n.mesh.Send(peer, priority, frame) {
				continue
			}
		case !current.enqueueEnvelope(priority, wire.Peer(envelope.Origin), frame):
			n.mesh.droppedFrames.Add(1)
			continue
		}
		queuedCount++
	}
	if queuedCount > 0 {
		n.sent.addFrame(frame, queuedCount)
	}
}

// IsConnected implements wire.Network.
func (n *Network) IsConnected(peer wire.Peer) bool { return n.mesh.isConnected(peer) }

// IsRefused is Mesh.IsRefused.
func (n *Network) IsRefused() bool { return n.mesh.IsRefused() }

// GetStatistics returns the mesh's counters.
func (n *Network) GetStatistics() Statistics { return n.mesh.GetStatistics() }

// dispatcher decodes frames on each connection's goroutine and posts the results to the loop.
type dispatcher struct {
	*Network
	handler wire.Handler
	slots   wire.PeerTable[chan struct{}] // A peer's element is nil until its first connection.
}

func (d *dispatcher) HandleConnect(peer wire.Peer) {
	if slots := d.slots.At(peer); *slots == nil {
		*slots = make(chan struct{}, deliverySlotCount)
	}
	d.post(peer, 1, func() { d.handler.HandleConnect(peer) })
}

func (d *dispatcher) HandleDisconnect(peer wire.Peer) {
	d.post(peer, 1, func() { d.handler.HandleDisconnect(peer) })
}

func (d *dispatcher) HandleFrame(peer wire.Peer, frame []byte) error {
	message, err := wire.Decode(frame)
	if errors.Is(err, wire.ErrUnknownType) {
		return nil
	} else if err != nil {
		d.mesh.config.Logger.Warn("closing the connection of a peer that sent a malformed message", "peer", d.mesh.getName(peer), "error", err)
		return err
	}
	d.received.addFrame(frame, 1)
	slotCount := min(deliverySlotCount, 1+len(frame)/deliverySlotSize)
	d.post(peer, slotCount, func() { d.handler.HandleMessage(peer, message) })
	return nil
}

// post takes slots one at a time, which cannot deadlock because the calls for one peer are serial.
func (d *dispatcher) post(peer wire.Peer, slotCount int, event func()) {
	slots := *d.slots.At(peer)
	for range slotCount {
		select {
		case slots <- struct{}{}:
		default:
			select {
			case slots <- struct{}{}:
			case <-d.mesh.ctx.Done():
				return
			}
		}
	}
	d.loop.Post(func() {
		event()
		for range slotCount {
			<-slots
		}
	})
}
