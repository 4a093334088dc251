package router

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// An origin that restarts with an earlier clock numbers its messages below those of its previous run, so they look
// like replays. A recipient that drops one returns the highest number that it has, and the origin continues above it.

const (
	// noticeInterval is the least time between two notices to one origin.
	noticeInterval = time.Second
	// sequenceMargin exceeds the count of the messages of one run, so one notice also covers the other recipients.
	sequenceMargin = 1 << 36
)

// sendSequenceNotice runs after a message of origin was dropped for its low sequence number.
func (r *receiver) sendSequenceNotice(origin wire.Peer) {
	if window, now := r.replays.windows[origin], r.options.Loop.Elapsed(); now >= window.nextNoticeTime {
		window.nextNoticeTime = now + noticeInterval
		r.Send(window.highest, origin)
	}
}

// handleSequenceNotice requires this node's own signature, so no peer can choose its sequence numbers.
func (r *receiver) handleSequenceNotice(sender wire.Peer, notice *wire.SequenceNotice) {
	isAhead := func() bool { return notice.Sequence > r.sequence.Load() }
	if !isAhead() {
		return
	}
	chain, self := r.options.Chain, r.options.Self
	r.noticeChecks.Verify(sender, verification.Key{}, func() error {
		return r.verifySignature(self, buildSignedMessage(chain, r.getNodeID(self), r.getNodeID(sender), notice), notice.Signature)
	}, func() {
		if isAhead() {
			r.sequence.Store(notice.Sequence + sequenceMargin)
		}
	})
}
