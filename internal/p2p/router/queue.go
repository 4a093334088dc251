package router

import (
	"crypto/sha256"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/fairqueue"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// envelopeOverhead is the size that an envelope counts as, in addition to its lists.
	envelopeOverhead = 1 << 10
	// These bound the bytes that wait on a link: in all, and from one origin. The latter are also the origins' weights.
	maxLinkBacklog     = 16 << 20
	maxProducerBacklog = 4 << 20
	maxHostBacklog     = 128 << 10
)

// envelopeQueue verifies envelopes outside the loop. They wait in the backlog of their link, so that no origins can
// displace or delay the others behind an uplink.
type envelopeQueue struct {
	router   *Router
	checks   *verification.Queue
	backlogs map[wire.Peer]*backlog
}

// backlog holds the functions that start the checks of one link.
type backlog struct {
	fairqueue.Queue[func()]
	// isStarting prevents a recursion of startChecks.
	isStarting bool
}

func newEnvelopeQueue(r *Router) *envelopeQueue {
	q := &envelopeQueue{router: r, checks: verification.NewQueue(r.options.Directory, r.options.Loop, r.options.Logger), backlogs: map[wire.Peer]*backlog{}}
	q.checks.OnBan = func(sender wire.Peer) { delete(q.backlogs, sender) }
	return q
}

// verifyEnvelope bans the sender of an invalid envelope, since honest nodes forward only verified ones.
func (q *envelopeQueue) verifyEnvelope(sender wire.Peer, envelope *wire.Envelope, onValid func(origin wire.Peer, signed *wire.SequenceNotice)) {
	if err := q.router.checkFields(envelope); err != nil {
		q.checks.Ban(sender, err)
	}
	origin, isKnown := q.router.options.Directory.FindNode(envelope.Origin)
	if !isKnown || q.checks.IsBanned(sender) {
		return
	}
	if q.backlogs[sender] == nil {
		q.backlogs[sender] = &backlog{}
	}
	link, originLimit := q.backlogs[sender], maxHostBacklog
	if q.router.options.Directory.IsProducer(origin) {
		originLimit = maxProducerBacklog
	}
	if link.GetOriginSize(origin) >= originLimit {
		return
	}
	signed := extractSignedFields(envelope)
	message := buildSignedMessage(q.router.options.Chain, envelope.Origin, envelope.Recipients[0], signed)
	key := sha256.Sum256(slices.Concat(message, signed.Signature[:]))
	if q.checks.IsValid(key) {
		onValid(origin, signed)
		return
	}
	link.AddValue(origin, originLimit, func() {
		q.checks.Verify(sender, key, func() error { return q.router.verifySignature(origin, message, signed.Signature) }, func() {
			onValid(origin, signed)
			q.startChecks(sender)
		})
	}, len(envelope.Payload)+4*len(envelope.Recipients)+envelopeOverhead, maxLinkBacklog)
	q.startChecks(sender)
}

// startChecks passes the checks of a link on until one has to wait. The completion of each calls it again.
func (q *envelopeQueue) startChecks(sender wire.Peer) {
	link := q.backlogs[sender]
	if link == nil || link.isStarting {
		return
	}
	link.isStarting = true
	for link.GetSize() > 0 && q.checks.CountWaiting(sender) == 0 {
		link.TakeValue()()
	}
	link.isStarting = false
}
