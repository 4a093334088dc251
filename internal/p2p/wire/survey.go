package wire

import "github.com/sitarapay/bucketchain/protocol"

const (
	// MaxSurveyGroupCount is the most groups in one SurveyResult.
	MaxSurveyGroupCount = 16
	// MaxSurveyKnownCount keeps SurveyRequest.Known within the size of its message.
	MaxSurveyKnownCount = 64
)

// The codes 100 to 109 belong to this file.
func init() {
	register[SurveyRequest](100, Urgent, smallMessageSize)
	register[SurveyQuery](101, Urgent, 2*listSetMessageSize)
	register[SurveyAnswer](102, Urgent, mediumMessageSize)
	register[SurveyResult](103, Urgent, mediumMessageSize)
}

// SurveyRequest asks a coordinator to include the sender's nonce in its next round.
type SurveyRequest struct {
	Nonce uint64
	// DecidedHeight is the highest height that the sender knows to be final or void.
	DecidedHeight uint64
	// HasQuorum is set if the sender has the answers that let it sign. It then needs only those that name an open
	// header or a list whose hash is not in Known.
	HasQuorum bool
	Known     []protocol.Hash
}

// SurveyQuery goes from a coordinator to every host, and starts a round.
type SurveyQuery struct {
	// RoundID is random, so that an answer to a round before the coordinator's restart matches no later one.
	RoundID uint64
	// PoolNumber names the pool whose hosts answer.
	PoolNumber uint64
	// UnixSecond is the second of survey.Schedule in which the round started, by the coordinator's clock.
	UnixSecond uint64
	// Root is the Merkle root of the requesters' nonces.
	Root protocol.Hash
	// DecidedHeight is the highest height that the coordinator knows to be final or void.
	DecidedHeight uint64
	// SharedLists holds up to protocol.MaxListSetSize lists that count as confirmed in every answer of the round.
	SharedLists []ListReference
	// Route belongs to a round of sums whose subject is Root.
	Route SumRoute
}

// SurveyAnswer answers a SurveyQuery. All of the sender's checkers sign it.
type SurveyAnswer struct {
	RoundID uint64
	// Answer has no nonce, and omits the round's shared lists. The signature does not cover its certificates.
	Answer    RecoveryAnswer
	Signature protocol.Signature
	// Hint is protocol.Scheme.ComputeHint of Signature.
	Hint []byte
}

// SurveyResult carries some answers of a round to one of its requesters.
type SurveyResult struct {
	Nonce uint64
	// PoolNumber is that of the query.
	PoolNumber uint64
	// Path proves Nonce at NonceIndex among NonceCount, and so implies the root.
	NonceIndex, NonceCount uint32
	Path                   []protocol.Hash
	SharedLists            []ListReference
	Groups                 []SurveyGroup
	// Final and Void are the coordinator's latest certificates, if they are above the request's DecidedHeight.
	Final *protocol.Certificate
	Void  *protocol.VoidCertificate
}

// SurveyGroup is the aggregate of equal answers.
type SurveyGroup struct {
	// Claims is SurveyAnswer.Answer without its certificates.
	Claims RecoveryAnswer
	// Hosts holds the host indexes of the signers.
	Hosts     protocol.Bitmap
	Signature protocol.Signature
}
