package agreement

import (
	"fmt"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

// askedHostCount is the count of hosts that are asked at once for the certificate to name.
const askedHostCount = 3

// requestInputs fetches what this producer would need to build a block: the certificate to name, and its lists.
func (s *Session) requestInputs() {
	if named := s.options.GetCertificate(s.GetNamedNumber()); named != nil {
		s.options.Lists.RequestMissing(named.ListSet)
	} else { // After a snapshot, only hosts may have it.
		s.Network.Send(&wire.FinalRequest{Number: s.GetNamedNumber()}, append(s.SampleHosts(askedHostCount), s.Producers...)...)
	}
}

// DescribeMissingInputs names what this producer lacks to build a block, or returns "".
func (s *Session) DescribeMissingInputs() string {
	named := s.options.GetCertificate(s.GetNamedNumber())
	if named == nil {
		return fmt.Sprintf("the next block needs a certificate of number %d, which no peer has supplied", s.GetNamedNumber())
	}
	if missing := s.options.Lists.FindUnknownLists(named.ListSet); len(missing) > 0 {
		return fmt.Sprintf("the next block needs %d inclusion lists of number %d, which no peer has supplied", len(missing), s.GetNamedNumber())
	}
	return s.Blocks.Clock.DescribeMissingAnswers()
}

// BuildIfReady answers the pending Build action once the block is due and its inputs are known.
func (s *Session) BuildIfReady() {
	round, named := s.buildRound, s.options.GetCertificate(s.GetNamedNumber())
	if round != s.GetRound() || s.decision != nil || s.isSealed || named == nil || !s.IsOpen() {
		return
	}
	s.options.OnLead(named)
	lists, missing := s.options.Lists.FindLists(named.ListSet)
	if s.Loop.Elapsed() < s.dueTime || len(missing) > 0 {
		return
	}
	timestampMS, isKnown := s.Blocks.Clock.ChooseTimestamp()
	// Once every producer has had a turn, a leader without answers takes the earliest timestamp, which needs none.
	if s.isAwaitingClocks = !isKnown && int(round) < len(s.Epoch.Producers); s.isAwaitingClocks {
		return
	}
	s.buildRound = ordering.NoRound
	s.Blocks.Build(timestampMS, named, lists, s.options.Admission.GetBlockLimit(), func() bool { return round == s.GetRound() }, func(hash protocol.Hash) {
		s.executeActions(s.machine.ProposeValue(round, hash))
	})
}
