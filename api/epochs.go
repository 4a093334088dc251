package api

import "github.com/sitarapay/bucketchain/protocol"

// EpochPage answers GET /v1/epochs?from={index}.
type EpochPage struct {
	Epochs  []Epoch `json:"epochs" doc:"Consecutive epochs. The last one may not have begun."`
	HasMore bool    `json:"has_more" doc:"The node has later epochs."`
}

// Epoch is one epoch of protocol version 3.
type Epoch struct {
	Index       uint64        `json:"index"`
	FirstNumber uint64        `json:"first_number"`
	Hash        protocol.Hash `json:"hash" doc:"The epoch hash, which headers name."`
	Proof       []byte        `json:"proof" doc:"The encoded epoch proof: a certificate that names the hash, and the epoch's record."`
}

// NewEpoch returns the JSON form of proof.
func NewEpoch(proof *protocol.EpochProof) Epoch {
	record := &proof.Record
	return Epoch{Index: record.Index, FirstNumber: record.FirstNumber, Hash: record.Hash(), Proof: protocol.Encode(proof)}
}
