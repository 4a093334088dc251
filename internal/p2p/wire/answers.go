package wire

// Repetition tells a sender's queue which bulk messages it may drop. A requester repeats a request while its answer
// is late, so on a slow link a second answer would only delay the first.
type Repetition uint8

// The values of Repetition.
const (
	// AlwaysSent is for a message that answers no repeated request.
	AlwaysSent Repetition = iota
	// DroppedIfEqual is for an answer that is dropped while an equal one is queued for the peer.
	DroppedIfEqual
	// DroppedIfBlocksQueued is for Blocks, of which one is queued for a peer.
	DroppedIfBlocksQueued
	// ProposalPart is for the messages from which a producer assembles a block. They are always sent.
	ProposalPart
	// DroppedIfProposalQueued is for a requested body. It is dropped while a ProposalPart or another body is queued for the peer.
	DroppedIfProposalQueued
)

// GetRepetition returns the rule for message.
func GetRepetition(message Message) Repetition {
	switch message := message.(type) {
	case *Blocks:
		return DroppedIfBlocksQueued
	case *ProposalSelection, *MissingTransfers:
		return ProposalPart
	case *ProposalBody:
		// Only a leader's own body has a build time.
		if message.BuildTimeUS > 0 || len(message.Transfers) == 0 {
			return ProposalPart
		}
		return DroppedIfProposalQueued
	case *SnapshotManifest, *SnapshotChunk, *StoredBuckets, *StoredLists, *StoredUpdate, *EpochProofs, *EpochStatePart, *ProposalPayload:
		return DroppedIfEqual
	}
	return AlwaysSent
}

// ArrivalReporter is a Network that delivers large messages in parts.
type ArrivalReporter interface {
	// GetArrivedSize returns a count that changes as bytes arrive of a message from peer that has the type of message.
	// It is 0 if no such message is arriving.
	GetArrivedSize(peer Peer, message Message) uint64
}

// GetArrivedSize returns 0 for a network that is no ArrivalReporter.
func GetArrivedSize(network Network, peer Peer, message Message) uint64 {
	if reporter, ok := network.(ArrivalReporter); ok {
		return reporter.GetArrivedSize(peer, message)
	}
	return 0
}
