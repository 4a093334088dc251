package router

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// envelopeOverhead is the size that an envelope counts as, in addition to its lists.
	envelopeOverhead = 1 << 10
	// An envelope is dropped while this many bytes wait on its link: in all, or from its origin.
	maxLinkBacklog     = 16 << 20
	maxProducerBacklog = 4 << 20
	maxHostBacklog     = 128 << 10
)

// envelopeQueue verifies envelopes outside the loop. One origin cannot displace the others behind an uplink.
type envelopeQueue struct {
	chain    *protocol.Chain
	checks   *verification.Queue
	backlogs map[wire.Peer]*backlog
}

// backlog counts the bytes of one link's unverified envelopes.
type backlog struct {
	size        int
	originSizes map[wire.Peer]int
}

func newEnvelopeQueue(options *Options) *envelopeQueue {
	checks := verification.NewQueue(options.Chain, options.Loop, options.Logger)
	checks.MaxWaitingCount = maxLinkBacklog / envelopeOverhead
	return &envelopeQueue{chain: options.Chain, checks: checks, backlogs: map[wire.Peer]*backlog{}}
}

// verifyEnvelope bans the sender of an invalid envelope, since honest nodes forward only verified ones.
func (q *envelopeQueue) verifyEnvelope(sender wire.Peer, envelope *wire.Envelope, onValid func()) {
	if err := checkFields(q.chain, envelope); err != nil {
		q.checks.Ban(sender, err)
	}
	if q.checks.IsBanned(sender) {
		return
	}
	if q.checks.CountWaiting(sender) == 0 { // This also forgets the envelopes that a ban has dropped.
		q.backlogs[sender] = &backlog{originSizes: map[wire.Peer]int{}}
	}
	link, origin, originLimit := q.backlogs[sender], wire.Peer(envelope.Origin), maxHostBacklog
	if origin.IsProducer(q.chain) {
		originLimit = maxProducerBacklog
	}
	if link.size >= maxLinkBacklog || link.originSizes[origin] >= originLimit {
		return
	}
	signed, size := buildSignedMessage(q.chain, envelope), len(envelope.Payload)+4*len(envelope.Recipients)+envelopeOverhead
	link.addSize(origin, size)
	q.checks.Verify(sender, sha256.Sum256(slices.Concat(signed, envelope.Signature[:])), func() error {
		if !getNodeKey(q.chain, origin).Verify(signed, envelope.Signature) {
			return fmt.Errorf("%w: envelope lacks the signature of node %d", protocol.ErrInvalid, origin)
		}
		return nil
	}, func() {
		link.addSize(origin, -size)
		onValid()
	})
}

func (b *backlog) addSize(origin wire.Peer, size int) {
	b.size += size
	b.originSizes[origin] += size
}
