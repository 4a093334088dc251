package wire

import (
	"encoding/binary"

	"github.com/sitarapay/bucketchain/protocol"
)

// The codes 95 and 96 belong to this file.
func init() {
	register[ParticipationRequest](95, Bulk, smallMessageSize)
	register[ParticipationReport](96, Bulk, mediumMessageSize)
}

// ParticipationRequest asks a producer for its ParticipationReport.
type ParticipationRequest struct{}

// ParticipationReport is what a producer claims to have seen recently. Each list is indexed by host or by producer.
type ParticipationReport struct {
	// PoolNumber names the pool of the host indexes.
	PoolNumber uint64
	SealCount  uint64
	// VoteDelaysMS and ProposalDelaysMS are sums.
	VoteCounts, VoteDelaysMS                     CounterList
	TurnCounts, MissedTurnCounts, LateTurnCounts CounterList
	ProposalCounts, ProposalDelaysMS             CounterList
	IsUnresponsive, IsSuspected                  protocol.Bitmap
}

// CounterList holds big-endian counters of 8 bytes.
type CounterList []byte

// Get returns the counter at index, or 0 if the list is shorter.
func (l CounterList) Get(index int) uint64 {
	if len(l) < 8*(index+1) {
		return 0
	}
	return binary.BigEndian.Uint64(l[8*index:])
}
