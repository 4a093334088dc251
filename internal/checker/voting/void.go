package voting

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const voidRepeatInterval = 500 * time.Millisecond

// repeatVoidVote repeats the void vote without a request, because a producer that has this host's vote does not
// repeat the block to it.
func (s *session) repeatVoidVote() {
	if now := s.Loop.Elapsed(); s.voidVote != nil && now >= s.nextVoidTime {
		s.nextVoidTime = now + s.DrawRetryDelay(now-s.openTime, voidRepeatInterval)
		s.SendAnswer(s.voidVote, s.block.Epoch.ProducerPeers...)
	}
}

// signVoidVote signs under the same rule as a vote. The block is justified.
func (s *session) signVoidVote() {
	if s.isVoidStarted || !s.block.HasPublishedProof || !s.MaySign(&s.block.Sealed.Header) {
		return
	}
	err := s.Signer.SignVoid(*s.block.Justification, func(signature protocol.Signature) {
		s.voidVote = &wire.VoidVote{Height: s.block.GetHeight(), HeaderHash: s.block.Hash, ParentHash: s.block.Sealed.Header.ParentHash, Signature: signature}
		s.SubmitAnswer(s.voidVote, s.block.Epoch.ProducerPeers...)
		s.nextVoidTime = s.Loop.Elapsed() + voidRepeatInterval
		s.voidVotes.Inc()
	})
	s.isVoidStarted = err == nil
}
