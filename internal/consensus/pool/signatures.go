package pool

import (
	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Signatures is the tally of hosts' signatures of one message: void votes, list acknowledgements or list confirmations.
// It verifies them in batches, and only once they claim a pool quorum.
type Signatures struct {
	epoch                   *membership.Epoch
	collector               *aggregator.Collector
	message                 []byte
	isVerificationScheduled bool
	// pinnedSignerCount counts the signers that the sums of the pinned route have named.
	pinnedSignerCount int
}

// NewSignatures returns a tally that calls onQuorum once, with a valid signature, and never from within AddSignature.
func NewSignatures(epoch *membership.Epoch, verifier *aggregator.Verifier, message []byte, onQuorum func(protocol.QuorumSignature)) *Signatures {
	return &Signatures{epoch: epoch, message: message, collector: aggregator.NewCollector(verifier.ForEpoch(epoch.Epoch), message, onQuorum)}
}

// NewMajoritySignatures is NewSignatures for an approval, which needs over half of the pool.
func NewMajoritySignatures(epoch *membership.Epoch, verifier *aggregator.Verifier, message []byte, onMajority func(protocol.QuorumSignature)) *Signatures {
	signatures := NewSignatures(epoch, verifier, message, onMajority)
	signatures.collector.Threshold = int(epoch.CheckerCount)/2 + 1
	return signatures
}

// AddSignature takes the unverified signature of all checkers of sender. It ignores a sender that is not a host of the epoch.
func (s *Signatures) AddSignature(sender wire.Peer, signature protocol.Signature) {
	if host := s.epoch.GetHostIndex(sender); host >= 0 {
		s.collector.AddHostSignature(host, signature)
	}
}

// IsMissing implements Query.IsMissing. A nil tally lacks every signature.
func (s *Signatures) IsMissing(host int) bool { return s == nil || !s.collector.HasSignatureOf(host) }

// CountVerified returns the stake of the hosts whose signatures have been verified.
func (s *Signatures) CountVerified() int { return s.collector.CountVerified() }

// Close abandons the tally, which may be nil. onQuorum does not run afterwards.
func (s *Signatures) Close() {
	if s != nil {
		s.collector.Close()
	}
}
