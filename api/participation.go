package api

import "github.com/sitarapay/bucketchain/protocol"

// Participation answers GET /v1/participation. It covers about the last 30 s, and lists the members in genesis order.
type Participation struct {
	CertificateCount uint64                  `json:"certificate_count"`
	Reporters        []string                `json:"reporters" doc:"The producers of whose reports each claim is the median."`
	Hosts            []HostParticipation     `json:"hosts"`
	Producers        []ProducerParticipation `json:"producers"`
}

// HostParticipation describes one host.
type HostParticipation struct {
	Name         string     `json:"name"`
	CheckerCount uint32     `json:"checker_count"`
	SignedRatio  *float64   `json:"signed_ratio,omitempty" doc:"The share of its first-draw votes that are in this node's certificates. A producer can leave a vote out."`
	Claim        *HostClaim `json:"claim,omitempty" doc:"What producers report, without a proof."`
}

// HostClaim is what producers report of a host.
type HostClaim struct {
	VotedRatio     *float64 `json:"voted_ratio,omitempty" doc:"The share of sealed blocks on which its vote arrived."`
	VoteDelayMS    *float64 `json:"vote_delay_ms,omitempty" doc:"The mean time to its first vote on a sealed block with a final parent."`
	IsUnresponsive bool     `json:"unresponsive" doc:"It is now disconnected, or overdue with a vote."`
}

// ProducerParticipation describes one producer.
type ProducerParticipation struct {
	Name  string         `json:"name"`
	Claim *ProducerClaim `json:"claim,omitempty" doc:"What the other producers report, without a proof."`
}

// ProducerClaim is what producers report of another one.
type ProducerClaim struct {
	TurnCount       uint64   `json:"turn_count" doc:"The ordering rounds that it had to lead."`
	MissedTurnCount uint64   `json:"missed_turn_count" doc:"Those that decided no block."`
	LateTurnCount   uint64   `json:"late_turn_count" doc:"Those whose proposal took over half of the leader timeout."`
	ProposalDelayMS *float64 `json:"proposal_delay_ms,omitempty" doc:"The mean time from a block being due to its validated proposal."`
	IsSuspected     bool     `json:"suspected" doc:"Its turns are now skipped."`
}

// Trace answers GET /v1/transactions/{id}/trace. Every time is from the node's own clock.
type Trace struct {
	ID       protocol.Hash  `json:"id"`
	Node     string         `json:"node"`
	Requests []TraceRequest `json:"requests" doc:"The recent submissions of the transfer that this node answered, oldest first."`
	Block    *BlockTimings  `json:"block,omitempty" doc:"The block of its result. The stages are empty if the node no longer has them."`
}

// TraceRequest is one submission of a transfer.
type TraceRequest struct {
	ReceivedMS int64  `json:"received_ms" doc:"Unix time."`
	AnsweredMS int64  `json:"answered_ms" doc:"Unix time."`
	Answer     string `json:"answer" doc:"A transaction status or an error code."`
}
