package agreement

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/liveness"
)

// A leader nominates the next height's leader with its proposal, and every producer repeats that with its votes. So a
// producer that expected another leader, as after a restart, still learns the next one.

// nominateNextLeader runs when this producer proposes.
func (s *Session) nominateNextLeader() {
	s.setNomination(s.Self, uint8(1+s.options.Liveness.Nominate(s.Epoch, s.Height+1, s.GetOwnIndex())))
}

// getLeadersNomination returns wire.Ordering.NextLeader.
func (s *Session) getLeadersNomination() uint8 { return s.nominations[s.machine.Leader()] }

// setNomination takes a producer's wire.Ordering.NextLeader. The value of most producers counts if a correct one is among them,
// and otherwise the leader's.
func (s *Session) setNomination(sender wire.Peer, nextLeader uint8) {
	index := s.Epoch.GetProducerIndex(sender)
	if index < 0 || nextLeader == 0 || int(nextLeader) > len(s.nominations) || s.isSealed {
		return
	}
	s.nominations[index] = nextLeader
	counts := make([]int, 1+len(s.nominations))
	for _, nomination := range s.nominations {
		counts[nomination]++
	}
	chosen := int(s.getLeadersNomination())
	if count := slices.Max(counts[1:]); count > s.Epoch.GetFaultLimit() {
		chosen = 1 + slices.Index(counts[1:], count)
	}
	if chosen > 0 {
		s.options.Liveness.SetNomination(liveness.Nomination{Height: s.Height + 1, Leader: chosen - 1, Nominator: s.machine.Leader()})
	}
}
