package router

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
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
	noticeChecks   *verification.Queue
}

// WrapHandler returns the handler of Options.Links. handler receives a routed message as if its origin had sent it.
func (r *Router) WrapHandler(handler wire.Handler) wire.Handler {
	wrapper := &receiver{
		Router: r, Handler: handler, queues: [2]*envelopeQueue{newEnvelopeQueue(r), newEnvelopeQueue(r)},
		forwardedBytes: newFlowLimiters(), noticeChecks: verification.NewQueue(r.options.Directory, r.options.Loop, r.options.Logger),
	}
	wrapper.replays = newReplayFilter(wrapper.sendSequenceNotice)
	return wrapper
}

// HandleMessage implements wire.Handler.
func (r *receiver) HandleMessage(sender wire.Peer, message wire.Message) {
	switch envelope := message.(type) {
	case *wire.Envelope:
		r.handleEnvelope(sender, envelope, wire.Urgent)
	case *wire.BulkEnvelope:
		r.handleEnvelope(sender, (*wire.Envelope)(envelope), wire.Bulk)
	default:
		r.deliverMessage(sender, message)
	}
}

func (r *receiver) handleEnvelope(sender wire.Peer, envelope *wire.Envelope, priority wire.Priority) {
	if r.isLeaf(sender) && !r.isNodeID(envelope.Origin, sender) {
		return
	}
	r.queues[priority].verifyEnvelope(sender, envelope, func(origin wire.Peer, signed *wire.SequenceNotice) {
		self := r.options.Self
		source, now := flow{sender, origin}, r.options.Loop.Now()
		if !r.isLeaf(self) {
			plan := r.planNextHops(origin, envelope, priority, sender == origin)
			if len(plan.hops) > 0 && r.chargeForwarding(source, len(plan.hops)*(len(envelope.Payload)+envelopeOverhead), now) {
				r.sendCopies(envelope, priority, plan)
			}
		}
		isRecipient := slices.ContainsFunc(envelope.Recipients, func(id uint32) bool { return r.isNodeID(id, self) })
		if origin != self && isRecipient && r.replays.acceptSequence(source, signed, now) {
			r.deliverPayload(origin, envelope)
		}
	})
}

func (r *receiver) isNodeID(id uint32, peer wire.Peer) bool {
	named, exists := r.options.Directory.FindNode(id)
	return exists && named == peer
}

func (r *receiver) deliverPayload(origin wire.Peer, envelope *wire.Envelope) {
	message, err := wire.Decode(envelope.Payload)
	if err != nil {
		r.options.Logger.Debug("dropping a malformed routed message", "origin", int(origin), "error", err)
		return
	}
	r.deliverMessage(origin, message)
}

func (r *receiver) deliverMessage(sender wire.Peer, message wire.Message) {
	if notice, isNotice := message.(*wire.SequenceNotice); isNotice {
		r.handleSequenceNotice(sender, notice)
	} else {
		r.Handler.HandleMessage(sender, message)
	}
}
