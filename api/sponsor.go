package api

import "github.com/sitarapay/bucketchain/protocol"

// The routes of a sponsor service, which is not a node. docs/sponsors.md describes them.
const (
	SponsorPath      = "/v1/sponsor"
	SponsorshipsPath = "/v1/sponsorships"
)

// CodeSponsorshipRefused has the status 403: the account does not qualify, or the fees exceed a limit.
const CodeSponsorshipRefused ErrorCode = "sponsorship_refused"

// Sponsor is the body of GET /v1/sponsor.
type Sponsor struct {
	ChainID   protocol.Hash      `json:"chain_id"`
	PublicKey protocol.PublicKey `json:"public_key"`
}

// SponsorshipBatch is the request of POST /v1/sponsorships. It has 1 to MaxBatchSize elements, which are all granted or all refused.
type SponsorshipBatch struct {
	Requests []SponsorshipRequest `json:"requests"`
}

// SponsorshipRequest asks for the fee of one transfer.
type SponsorshipRequest struct {
	// Transfer is an encoded protocol.Transfer whose signatures are zero.
	Transfer []byte `json:"transfer"`
	// Signature is the sender's, of the purpose "sponsorship request".
	Signature []byte `json:"signature"`
}

// Sponsorships is the response of POST /v1/sponsorships.
type Sponsorships struct {
	// Signatures holds the sponsor's signature for each request.
	Signatures [][]byte `json:"signatures"`
}
