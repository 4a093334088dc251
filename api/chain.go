package api

import (
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// Role is the kind of a node.
type Role string

// The roles.
const (
	RoleProducer Role = "producer"
	RoleChecker  Role = "checker"
	RoleGateway  Role = "gateway"
)

// Status answers GET /v1/status.
type Status struct {
	ChainID      protocol.Hash `json:"chain_id"`
	Name         string        `json:"name"`
	Role         Role          `json:"role"`
	Version      string        `json:"version" doc:"The release that the node runs."`
	FinalNumber  uint64        `json:"final_number"`
	FinalHeight  uint64        `json:"final_height"`
	FinalHash    protocol.Hash `json:"final_hash"`
	Epoch        uint64        `json:"epoch" doc:"The index of the epoch of final_number. It is 0 before protocol version 3."`
	CheckerCount uint32        `json:"checker_count" doc:"The size of that epoch's pool."`
	FirstNumber  uint64        `json:"first_number,omitempty" doc:"The node stores every block from this number on. A host stores none, and omits it."`
	Ready        bool          `json:"ready" doc:"The node is caught up and voting."`
	Stalled      bool          `json:"stalled" doc:"The node has seen no new final block for several block intervals."`
	Detail       string        `json:"detail,omitempty" doc:"Why the node is not ready."`
	// Alarm is nil without one.
	Alarm *Alarm `json:"alarm,omitempty" doc:"Present once the node has stopped following the chain because the stake assumption has failed."`
	// Height and Leader describe the undecided height. Leader is nil on a checker.
	Height uint64 `json:"height" doc:"The height that the node is working on."`
	Leader *int   `json:"leader,omitempty" doc:"The index of the producer that leads the current round."`
	// GoingFee is nil on a checker.
	GoingFee *uint64 `json:"going_fee,omitempty,string" doc:"The lowest fee that is ahead of any congestion at this producer."`
	// GoingFeeHops is 0 except on a gateway.
	GoingFeeHops int `json:"going_fee_hops,omitempty" doc:"On a gateway, the count of gateways that going_fee has passed since a producer stated it, this one included."`
}

// GoingFeeHeader repeats Status.GoingFee in every response of a producer.
const GoingFeeHeader = "Going-Fee"

// Certificate answers GET /v1/certificates/{number}.
type Certificate struct {
	Number      uint64        `json:"number"`
	Height      uint64        `json:"height"`
	Hash        protocol.Hash `json:"hash" doc:"The header hash."`
	Certificate []byte        `json:"certificate"`
}

// NewCertificate returns the JSON form of certificate.
func NewCertificate(certificate *protocol.Certificate) Certificate {
	header := &certificate.Header
	return Certificate{Number: header.Number, Height: header.Height, Hash: header.Hash(), Certificate: protocol.Encode(certificate)}
}

// Block answers GET /v1/blocks/{number}. With ?format=binary the body is the encoded protocol.Block instead.
type Block struct {
	Hash         protocol.Hash      `json:"hash"`
	Header       Header             `json:"header"`
	Descriptors  []Descriptor       `json:"descriptors"`
	Transactions []BlockTransaction `json:"transactions"`
}

// Header is the JSON form of protocol.Header, and converts to it.
type Header struct {
	ChainID               protocol.Hash `json:"chain_id"`
	Height                uint64        `json:"height"`
	Number                uint64        `json:"number"`
	TimestampMS           uint64        `json:"timestamp_ms"`
	ParentHash            protocol.Hash `json:"parent_hash"`
	ParentCertificateHash protocol.Hash `json:"parent_certificate_hash"`
	RegistryHash          protocol.Hash `json:"registry_hash"`
	StateRoot             protocol.Hash `json:"state_root"`
	TransactionCount      uint32        `json:"transaction_count"`
	DescriptorRoot        protocol.Hash `json:"descriptor_root"`
	ResolvedListsHash     protocol.Hash `json:"resolved_lists_hash"`
	// These fields are zero in the protocol versions that nodes run.
	IsVersion3    bool          `json:"-"`
	NextEpochHash protocol.Hash `json:"-"`
}

// Descriptor is the JSON form of protocol.Descriptor, and converts to it.
type Descriptor struct {
	StateRoot        protocol.Hash `json:"state_root"`
	EndIndex         uint32        `json:"end_index"`
	TransactionCount uint32        `json:"transaction_count"`
	ResultRoot       protocol.Hash `json:"result_root"`
	PayloadSize      uint32        `json:"payload_size"`
	PayloadHash      protocol.Hash `json:"payload_hash"`
}

// BlockTransaction is a transfer with its result.
type BlockTransaction struct {
	ID        protocol.Hash       `json:"id"`
	SenderKey protocol.PublicKey  `json:"sender_key"`
	Sender    protocol.Address    `json:"sender"`
	Recipient protocol.Address    `json:"recipient"`
	Amount    uint64              `json:"amount,string"`
	Fee       uint64              `json:"fee,string"`
	Nonce     uint64              `json:"nonce,string"`
	Expiry    uint64              `json:"expiry,string"`
	Memo      []byte              `json:"memo,omitempty" doc:"The signed memo, with its reference."`
	MemoText  []byte              `json:"memo_text,omitempty" doc:"The memo without its reference."`
	Reference *protocol.Reference `json:"reference,omitempty" doc:"The reference that a wallet derived from its idempotency key."`
	Signature []byte              `json:"signature"`
	Result    TransactionStatus   `json:"result"`
	Kind      string              `json:"kind" doc:"One of ordinary, sponsored, deposit and payout."`
	Sponsor   *protocol.Address   `json:"sponsor,omitempty" doc:"The account that pays the fee in place of the sender."`
	PaidFee   *uint64             `json:"paid_fee,omitempty,string" doc:"The part of the fee that a failed transfer has paid, from protocol version 3 on."`
}

// BlockTimings tells when one node reached each stage of one block.
type BlockTimings struct {
	Number uint64 `json:"number"`
	Height uint64 `json:"height"`
	// IsLeader marks the producer that built the block, whose timings need no clock agreement.
	IsLeader         bool               `json:"leader"`
	TimestampMS      uint64             `json:"timestamp_ms"`
	TransactionCount uint32             `json:"transaction_count"`
	StagesMS         map[string]float64 `json:"stages_ms" doc:"Milliseconds from the header's timestamp to the end of each stage, on this node's clock."`
}

// NewBlockTimings returns the timings of a block whose stages ended at stageTimes.
func NewBlockTimings(header *protocol.Header, stageTimes map[string]time.Time) BlockTimings {
	timings := BlockTimings{
		Number: header.Number, Height: header.Height, TimestampMS: header.TimestampMS, TransactionCount: header.TransactionCount, StagesMS: map[string]float64{},
	}
	for stage, end := range stageTimes {
		timings.StagesMS[stage] = float64(end.Sub(time.UnixMilli(int64(header.TimestampMS)))) / float64(time.Millisecond)
	}
	return timings
}

// The keys of BlockTimings.StagesMS, in order.
const (
	StageBuild        = "build"        // producer: the block is built or validated
	StageOrdering     = "ordering"     // producer: the header is decided
	StageSeal         = "seal"         // producer: the seal is combined. Host: it is verified
	StageRelay        = "relay"        // host: the last draw 0 bucket is received
	StageVerification = "verification" // host: the last draw 0 bucket is verified
	StageSync         = "sync"         // host: the signing record is durable
	StageVotes        = "votes"        // host: the vote is sent. Producer: the last needed vote is received
	StageCertificate  = "certificate"  // a certificate is built or received
	StageCommit       = "commit"       // producer: receipts are served
)

// TimingsPage answers GET /v1/timings?from={number}.
type TimingsPage struct {
	Timings []BlockTimings `json:"timings"`
}

// AddressBook is the body of GET /v1/peers. It is the server's claim.
type AddressBook struct {
	// Pinned names the trusted mesh hosts.
	Pinned []string `json:"pinned,omitempty"`
	// Peers maps node names to mesh addresses. A host without one is a leaf.
	Peers map[string]string `json:"peers"`
	// LaterProducers maps the node keys of producers that the genesis lacks to mesh addresses.
	LaterProducers map[protocol.PublicKey]string `json:"later_producers,omitempty"`
}
