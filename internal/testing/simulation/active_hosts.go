package simulation

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/protocol"
)

// activeHostFaultRates holds, by chain ID, the share of their messages for leaves that all active hosts mishandle until healing.
var activeHostFaultRates = []float64{0, 0.05, 0.3, 0, 1}

// mishandleForLeaves returns what an active host sends in place of message, or nil. Their own signatures stay honest, so
// these seeds have no honest active host and still satisfy the stake assumption.
func (s *simulation) mishandleForLeaves(message wire.Message) wire.Message {
	switch m := message.(type) {
	case *wire.MissingVote:
		s.count(counterLeafFallback)
		return message
	case *wire.AggregateVote:
		s.countIf(m.Vote.Draw == 0, counterAggregate)
		s.countIf(m.Vote.Draw > 0, counterBackupAggregate)
	case *wire.AggregateVoidVote:
		s.count(counterVoidAggregate)
	case *wire.PartialSum:
		s.count(counterPartialSum)
	case *wire.LeafBucket:
	default:
		return message
	}
	if s.isHealed || !s.drawChance(activeHostFaultRates[int(s.chain.ID[0])%len(activeHostFaultRates)]) {
		return message
	}
	if s.drawChance(0.3) {
		return nil
	}
	_, isBucket := message.(*wire.LeafBucket)
	s.countIf(isBucket, counterFalseLeafBucket)
	s.countIf(!isBucket, counterFalseAggregate)
	if original, isVote := message.(*wire.AggregateVote); isVote && s.drawChance(0.7) {
		// It claims one more host, which may be its leaf, or another host's.
		forged, epoch := *original, s.chain.GetGenesisEpoch()
		forged.Vote.Checkers = slices.Compact(slices.Sorted(slices.Values(epoch.AppendCheckers(slices.Clone(forged.Vote.Checkers), s.random.IntN(len(epoch.Hosts))))))
		return &forged
	}
	return byzantine.CorruptMessage(message, choose(s.random, protocol.Signature{}, encodeScalar(1)), s.random)
}
