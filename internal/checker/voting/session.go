package voting

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker/blocks"
	"github.com/sitarapay/bucketchain/internal/checker/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// session is the host's work on one block. Its times are monotonic.
type session struct {
	*componentState
	block    *blocks.Block
	verifier *verification.Verifier
	openTime time.Duration
	// isVerified is set once every draw 0 bucket is valid.
	isVerified bool

	// requests holds each producer's ballots by its index in the block's epoch, oldest first. Producers that ask for one list set share its ballot.
	requests [][]*ballot
	// enforcedListCount is the signer's count at which the ballots were accepted.
	enforcedListCount int
	// isReserved is set once the signing record holds the header and its number.
	isReserved bool
	isHeld     bool
	// partialCount is the count of valid draw 0 buckets when partialVoteDelay last expired.
	partialCount    int
	hasPartialTimer bool
	// voteTime is that of the latest draw 0 vote, or 0.
	voteTime        time.Duration
	hasCompleteVote bool
	unsavedVotes    []protocol.Vote
	savedVoteCount  int

	isVoidStarted bool
	voidVote      *wire.VoidVote
	nextVoidTime  time.Duration
}

// advance takes every step that is possible. It is idempotent.
func (s *session) advance() {
	if s.block.IsClosed {
		return
	}
	if s.block.Context != nil && !s.block.IsInvalid && !s.Storage.IsBacklogged() && !slices.ContainsFunc(s.sessions, s.isWaitingFor) {
		s.verifier.Advance(s.block.Context)
	}
	switch {
	case s.block.Justification == nil:
	case s.block.IsInvalid:
		s.signVoidVote()
	default:
		s.signVotes()
	}
}

// isWaitingFor reports whether parent is the undecided parent of s, with buckets in verification. No vote on s can precede its certificate.
func (s *session) isWaitingFor(parent *session) bool {
	return parent.block.Hash == s.block.Sealed.Header.ParentHash && parent.verifier.IsRunning() && !s.IsDecided(parent.block.GetHeight())
}

// HandleProgress implements verification.Observer.
func (s *session) HandleProgress() {
	progress := s.verifier.GetProgress()
	if progress.ReceivedCount == progress.NeededCount {
		s.block.RecordStage(api.StageRelay)
	}
	if progress.ValidCount == progress.NeededCount && !s.isVerified {
		s.isVerified = true
		s.block.RecordStage(api.StageVerification)
		s.slowestBucket.Observe((s.Loop.Elapsed() - s.openTime).Seconds())
	}
	s.advance()
	for _, child := range s.sessions {
		if child.block.Sealed.Header.ParentHash == s.block.Hash {
			child.advance()
		}
	}
}

// HandleFraud implements verification.Observer. It publishes a proof even during recovery, and even if the block is final.
func (s *session) HandleFraud(data *protocol.BucketData, fraud *protocol.FraudError) {
	if !s.block.IsInvalid {
		s.block.IsInvalid = true
		s.Logger.Warn("found fraud", "height", s.block.GetHeight(), "bucket", data.Bucket, "kind", fraud.Kind, "detail", fraud.Detail)
		s.PublishFraudProof(protocol.NewFraudProof(s.block.Context, s.block.Sealed.Seal, data))
	}
}
