package router

import (
	"crypto/sha256"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A peer may have maxSmallWaitingCount envelopes of up to smallEnvelopeSize bytes waiting for verification,
	// because an uplink forwards the votes of all its leaves at once.
	smallEnvelopeSize    = 4 << 10
	maxSmallWaitingCount = 4096
	// envelopeOverhead is the size that each copy counts as, in addition to its payload.
	envelopeOverhead = 1 << 10
	// These are the bytes per second that a node forwards for one origin and link. The burst is burstSeconds of that.
	hostForwardRate     = 4 << 20
	producerForwardRate = 32 << 20
	burstSeconds        = 8
	maxBudgetCount      = 16384
)

// flow names the envelopes of one origin on one link. A dishonest uplink cannot use the budget of another link.
type flow struct{ sender, origin wire.Peer }

// receiver opens and forwards envelopes, and passes every other event on. Its methods run on the loop.
type receiver struct {
	*Router
	wire.Handler
	smallQueue, largeQueue *verification.Queue
	budgets                *lru.Cache[flow, *rate.Limiter]
	windows                map[wire.Peer]*replayWindow
}

// WrapHandler returns the handler of Options.Links. handler receives a routed message as if its origin had sent it.
func (r *Router) WrapHandler(handler wire.Handler) wire.Handler {
	newQueue := func() *verification.Queue {
		return verification.NewQueue(r.options.Chain, r.options.Loop, r.options.Logger)
	}
	wrapped := &receiver{
		Router: r, Handler: handler, smallQueue: newQueue(), largeQueue: newQueue(),
		budgets: verification.NewCache[flow, *rate.Limiter](maxBudgetCount), windows: map[wire.Peer]*replayWindow{},
	}
	wrapped.smallQueue.MaxWaitingCount = maxSmallWaitingCount
	return wrapped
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

// handleEnvelope bans the sender of an invalid envelope, since honest nodes forward only verified ones.
func (r *receiver) handleEnvelope(sender wire.Peer, envelope *wire.Envelope, priority wire.Priority) {
	chain, self, origin, queue := r.options.Chain, r.options.Self, wire.Peer(envelope.Origin), r.largeQueue
	if len(envelope.Payload)+4*len(envelope.Recipients) <= smallEnvelopeSize {
		queue = r.smallQueue
	}
	if err := checkFields(chain, envelope); err != nil {
		queue.Ban(sender, err)
	}
	if queue.IsBanned(sender) {
		return
	}
	signed := buildSignedMessage(chain, envelope)
	queue.Verify(sender, sha256.Sum256(slices.Concat(signed, envelope.Signature[:])), func() error {
		if !getNodeKey(chain, origin).Verify(signed, envelope.Signature) {
			return fmt.Errorf("%w: envelope lacks the signature of node %d", protocol.ErrInvalid, origin)
		}
		return nil
	}, func() {
		if !r.isLeaf(self) {
			r.forwardEnvelope(flow{sender, origin}, envelope, priority)
		}
		if origin != self && slices.Contains(envelope.Recipients, uint32(self)) {
			r.deliverPayload(origin, envelope)
		}
	})
}

func (r *receiver) forwardEnvelope(source flow, envelope *wire.Envelope, priority wire.Priority) {
	plan := r.planNextHops(envelope, source.sender == source.origin)
	if len(plan.hops) == 0 {
		return
	}
	budget, exists := r.budgets.Get(source)
	if !exists {
		bytesPerSecond := hostForwardRate
		if source.origin.IsProducer(r.options.Chain) {
			bytesPerSecond = producerForwardRate
		}
		budget = rate.NewLimiter(rate.Limit(bytesPerSecond), burstSeconds*bytesPerSecond)
		r.budgets.Add(source, budget)
	}
	if budget.AllowN(r.options.Loop.Now(), len(plan.hops)*(len(envelope.Payload)+envelopeOverhead)) {
		r.sendCopies(envelope, priority, plan)
	}
}

func (r *receiver) deliverPayload(origin wire.Peer, envelope *wire.Envelope) {
	if r.windows[origin] == nil {
		r.windows[origin] = &replayWindow{}
	}
	if !r.windows[origin].acceptSequence(envelope.Sequence, r.options.Loop.Elapsed()) {
		return
	}
	message, err := wire.Decode(envelope.Payload)
	if err != nil {
		r.options.Logger.Debug("dropping a malformed routed message", "origin", int(origin), "error", err)
		return
	}
	r.Handler.HandleMessage(origin, message)
}
