package blocks

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Block is a header with a verified seal, and the inputs that verification and voting need. Each is set once.
type Block struct {
	Sealed *protocol.SealedHeader
	Hash   protocol.Hash
	// Epoch is that of the parent's child, or of the header's number while the parent is unknown. If they differ, the block is opened again.
	Epoch      *membership.Epoch
	Committees *protocol.Committees
	// Context is set once the parent header, the named certificate and its lists are known. Buckets can then be verified.
	Context *protocol.BlockContext
	// Justification is set once the parent's certificate and the named one are verified, and the height follows from them. The host can then sign.
	Justification *signer.Block
	// IsInvalid is set once the block is known to be fraudulent. No vote on it leaves the host after that.
	// HasPublishedProof is set once a fraud proof against it is durable and has been sent to peers.
	IsInvalid, HasPublishedProof bool
	// IsClosed is set when the block leaves the table.
	IsClosed bool
	// RecordStage notes the first end of a stage of api.BlockTimings.
	RecordStage func(stage string)

	// source is the latest peer that sent the header. pulledPeers were asked for missing inputs since the last retry.
	source      wire.Peer
	pulledPeers []wire.Peer
	// named is the certificate that the header names. It may be unverified while Justification is nil.
	named             *protocol.Certificate
	namedAttemptCount int
	// openTime and nextRetryTime are values of Loop.Elapsed.
	openTime, nextRetryTime time.Duration
	stagesMS                map[string]float64
}

// GetHeight returns the header's height.
func (b *Block) GetHeight() uint64 { return b.Sealed.Header.Height }

func (b *Block) applyFraudProof(proof *protocol.FraudProof) {
	b.IsInvalid, b.HasPublishedProof, b.named = true, true, &proof.Named
}
