// Package history defines the client history: what clients sent and what they verified, for the auditor.
//
// A history is JSON lines, one Record each. The first record is a Header. Histories of one chain may be
// concatenated, so a Header may appear again. Within one history a Submission precedes its outcomes;
// no other order is guaranteed. Times are Unix microseconds on the writing client's clock.
package history

import (
	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// Version is the format version in every Header.
const Version = 1

// Record is one line. Exactly one field is set.
type Record struct {
	Header      *Header      `json:"header,omitempty"`
	Submission  *Submission  `json:"submission,omitempty"`
	Outcome     *Outcome     `json:"outcome,omitempty"`
	List        *List        `json:"list,omitempty"`
	Certificate *Certificate `json:"certificate,omitempty"`
	Balance     *Balance     `json:"balance,omitempty"`
}

// Header starts a history.
type Header struct {
	Version int           `json:"version"`
	ChainID protocol.Hash `json:"chain_id"`
}

// Submission is the first attempt to send a transfer. Retries resend the same bytes and are not recorded.
type Submission struct {
	// Transfer is the encoded, signed protocol.Transfer.
	Transfer    []byte `json:"transfer"`
	ScheduledUS int64  `json:"scheduled_us"`
	// TimeUS is not later than the moment at which the bytes first left the client.
	TimeUS int64 `json:"time_us"`
}

// Status is the kind of an Outcome.
type Status string

// The statuses. The first three are results in a verified receipt.
const (
	StatusExecuted Status = "executed"
	StatusFailed   Status = "failed"
	// StatusSkipped is not terminal: the transfer may have another outcome before or after it.
	StatusSkipped Status = "skipped"
	// StatusRefused and StatusTimedOut prove nothing: the transfer may still be, or become, final.
	StatusRefused  Status = "refused"
	StatusTimedOut Status = "timed_out"
	// StatusExpired means that the client verified a proof that the transfer did not execute and never can.
	StatusExpired Status = "expired"
)

// ConvertResult returns the status of a verified receipt with the given result.
func ConvertResult(result protocol.Result) Status { return Status(result.String()) }

// Outcome is what a client concluded about a submitted transfer.
type Outcome struct {
	ID     protocol.Hash `json:"id"`
	Status Status        `json:"status"`
	TimeUS int64         `json:"time_us"`
	// Number and HeaderHash name the block of a receipt, or of the proof of expiry.
	Number     uint64        `json:"number,omitempty"`
	HeaderHash protocol.Hash `json:"header_hash,omitzero"`
	// Code is the last refusal's error code.
	Code api.ErrorCode `json:"code,omitempty"`
}

// List is a verified inclusion list that a client received for one of its transfers.
type List struct {
	ID protocol.Hash `json:"id"`
	// List is the encoded protocol.InclusionList.
	List   []byte `json:"list"`
	TimeUS int64  `json:"time_us"`
}

// Certificate is a verified certificate. A client records at least one for each header hash that it saw.
type Certificate struct {
	// Certificate is the encoded protocol.Certificate.
	Certificate []byte `json:"certificate"`
	TimeUS      int64  `json:"time_us"`
}

// Balance is an account's verified state after the block with the given number.
type Balance struct {
	Address    protocol.Address `json:"address"`
	Exists     bool             `json:"exists"`
	Balance    uint64           `json:"balance,string"`
	Nonce      uint64           `json:"nonce,string"`
	Number     uint64           `json:"number"`
	HeaderHash protocol.Hash    `json:"header_hash"`
	// AfterBucket is set if the state is that after this bucket of the block.
	AfterBucket *uint32 `json:"after_bucket,omitempty"`
	// RequestedUS and TimeUS are the start and the end of the read.
	RequestedUS int64 `json:"requested_us"`
	TimeUS      int64 `json:"time_us"`
}

func (r *Record) countFields() (count int) {
	for _, isSet := range []bool{r.Header != nil, r.Submission != nil, r.Outcome != nil, r.List != nil, r.Certificate != nil, r.Balance != nil} {
		if isSet {
			count++
		}
	}
	return count
}
