package router

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// receiver opens and forwards envelopes, and passes every other event on. Its methods run on the loop.
type receiver struct {
	*Router
	wire.Handler
	// queues is indexed by wire.Priority.
	queues         [2]*envelopeQueue
	forwardedBytes flowLimiters
	replays        *replayFilter
}

// WrapHandler returns the handler of Options.Links. handler receives a routed message as if its origin had sent it.
func (r *Router) WrapHandler(handler wire.Handler) wire.Handler {
	return &receiver{
		Router: r, Handler: handler, queues: [2]*envelopeQueue{newEnvelopeQueue(&r.options), newEnvelopeQueue(&r.options)},
		forwardedBytes: newFlowLimiters(), replays: newReplayFilter(),
	}
}

// HandleMessage implements wire.Handler.
func (r *receiver) HandleMessage(sender wire.Peer, message wire.Message) {
	switch envelope := message.(type) {
	case *wire.Envelope:
		r.handleEnvelope(sender, envelope, wire.Urgent)
	case *wire.BulkEnvelope:
		r.handleEnvelope(sender, (*wire.Envelope)(envelope), wire.Bulk)
	default:
		r.Handler.HandleMessage(sender, message)
	}
}

func (r *receiver) handleEnvelope(sender wire.Peer, envelope *wire.Envelope, priority wire.Priority) {
	self, origin := r.options.Self, wire.Peer(envelope.Origin)
	if r.isLeaf(sender) && sender != origin {
		return
	}
	r.queues[priority].verifyEnvelope(sender, envelope, func() {
		source, now := flow{sender, origin}, r.options.Loop.Now()
		if !r.isLeaf(self) {
			plan := r.planNextHops(envelope, priority, sender == origin)
			if len(plan.hops) > 0 && r.chargeForwarding(source, len(plan.hops)*(len(envelope.Payload)+envelopeOverhead), now) {
				r.sendCopies(envelope, priority, plan)
			}
		}
		if origin != self && slices.Contains(envelope.Recipients, uint32(self)) && r.replays.acceptSequence(source, envelope.Sequence, now) {
			r.deliverPayload(origin, envelope)
		}
	})
}

func (r *receiver) deliverPayload(origin wire.Peer, envelope *wire.Envelope) {
	message, err := wire.Decode(envelope.Payload)
	if err != nil {
		r.options.Logger.Debug("dropping a malformed routed message", "origin", int(origin), "error", err)
		return
	}
	r.Handler.HandleMessage(origin, message)
}
