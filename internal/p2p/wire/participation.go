package wire

// The codes 95 and 96 belong to this file.
func init() {
	register[ParticipationRequest](95, Bulk, smallMessageSize)
	register[ParticipationReport](96, Bulk, mediumMessageSize)
}

// ParticipationRequest asks a producer for its ParticipationReport.
type ParticipationRequest struct{}

// ParticipationReport is what a producer claims to have seen recently. Each slice is indexed by host or by producer.
type ParticipationReport struct {
	SealCount uint64
	// VoteDelaysMS and ProposalDelaysMS are sums.
	VoteCounts, VoteDelaysMS                     []uint64
	TurnCounts, MissedTurnCounts, LateTurnCounts []uint64
	ProposalCounts, ProposalDelaysMS             []uint64
	IsUnresponsive, IsSuspected                  []bool
}
