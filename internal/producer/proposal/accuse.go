package proposal

import (
	"errors"
	"slices"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

// accusation holds the first bucket of a rejected proposal that is not what execution gives.
type accusation struct {
	context *protocol.BlockContext
	// data has the payload that this producer computed, which may not be the committed one.
	data                     protocol.BucketData
	isRequested, isPublished bool
}

// Accuser builds and publishes the fraud proofs against the invalid proposals of one instance.
type Accuser struct {
	candidates *Candidates
	// proposals holds each producer's latest signed proposal.
	proposals []ordering.Message
}

// findFraud prepares the fraud proof against a body that failed with cause.
func (a *Accuser) findFraud(c *candidate, v *validation, cause error) {
	if v.context == nil || c.accusation != nil || errors.Is(cause, protocol.ErrUncommitted) {
		return
	}
	a.candidates.Loop.Go(func() func() {
		descriptors := v.message.Descriptors
		bucket, payloads := a.findInvalidBucket(v, cause)
		if bucket >= len(descriptors) {
			return nil
		}
		found := &accusation{context: v.context, data: protocol.NewBucketData(descriptors, payloads)[bucket]}
		if descriptors[bucket].PayloadSize > a.candidates.Epoch.MaxPayloadSize {
			found.data.Payload = nil
		}
		return func() {
			c.accusation = found
			a.accuseProposer(c)
		}
	})
}

// findInvalidBucket returns the bucket count if no bucket is at fault, as when the named certificate is forged.
func (a *Accuser) findInvalidBucket(v *validation, cause error) (bucket int, payloads [][]byte) {
	header, descriptors := &v.message.Header, v.message.Descriptors
	bucket, payloads = len(descriptors), make([][]byte, len(descriptors))
	if broken := findBrokenJoin(header, descriptors); broken >= 0 {
		bucket = broken
	} else if last := len(descriptors) - 1; descriptors[last].StateRoot != header.StateRoot {
		bucket = last
	}
	if transferErr := (*ledger.TransferError)(nil); errors.As(cause, &transferErr) {
		bucket = min(bucket, blockstore.FindBucket(descriptors, uint32(transferErr.Index)))
	}
	if v.context.HeaderFraud() != nil {
		bucket = 0
	}
	if v.body == nil {
		return bucket, payloads
	}
	execution, err := a.candidates.getView().Execute(ledger.NewStateBlock(a.candidates.Epoch.Epoch, v.body, v.ids))
	if err != nil {
		return bucket, payloads
	}
	for index := range bucket {
		if execution.Descriptors[index] != descriptors[index] {
			return index, execution.Payloads
		}
	}
	return bucket, execution.Payloads
}

// RecordProposals keeps the signed proposals among verified messages.
func (a *Accuser) RecordProposals(messages []ordering.Message) {
	for _, message := range messages {
		if message.Step != ordering.Propose {
			continue
		}
		a.proposals[message.Signer] = message
		if c := a.candidates.findCandidate(message.Value); c != nil {
			a.accuseProposer(c)
		}
	}
}

// accuseProposer publishes the fraud proof once the proposer's signature and the committed payload are known.
func (a *Accuser) accuseProposer(c *candidate) {
	s := a.candidates
	found := c.accusation
	signer := slices.IndexFunc(a.proposals, func(proposal ordering.Message) bool { return proposal.Value == c.hash })
	if found == nil || found.isPublished || signer < 0 {
		return
	}
	proposal := &a.proposals[signer]
	proposer := protocol.ProposerSignature{
		Producer: uint32(signer), Round: uint32(proposal.Round), ValidRound: proposal.ValidRound, Signature: protocol.Ed25519Signature(proposal.Signature),
	}
	if s.Epoch.CheckBucketCommitment(c.header, &found.data) == nil {
		found.isPublished = true
		s.Logger.Warn("publishing a fraud proof against a proposal", "height", c.header.Height, "proposer", proposer.Producer, "bucket", found.data.Bucket)
		s.PublishFraudProof(protocol.NewProposalFraudProof(found.context, proposer, &found.data))
	} else if !found.isRequested {
		found.isRequested = true
		s.Network.Send(&wire.ProposalPayloadRequest{HeaderHash: c.hash, Bucket: found.data.Bucket}, s.Epoch.ProducerPeers[signer])
	}
}

func (a *Accuser) handleProposalPayload(sender wire.Peer, message *wire.ProposalPayload) {
	s := a.candidates
	c := s.findCandidate(message.HeaderHash)
	if c == nil || !s.Epoch.IsProducer(sender) || c.accusation == nil || !c.accusation.isRequested || c.accusation.isPublished {
		return
	}
	if found := c.accusation; message.Bucket == found.data.Bucket && a.proposals[s.Epoch.GetProducerIndex(sender)].Value == c.hash {
		found.data.Payload = message.Payload
		a.accuseProposer(c)
		if !found.isPublished {
			c.accusation = nil
		}
	}
}
