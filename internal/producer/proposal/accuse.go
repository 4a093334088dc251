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

// findFraud prepares the fraud proof against a body that failed with cause.
func (s *Candidates) findFraud(c *candidate, v *validation, cause error) {
	if v.context == nil || c.accusation != nil || errors.Is(cause, protocol.ErrUncommitted) {
		return
	}
	s.Loop.Go(func() func() {
		descriptors := v.message.Descriptors
		bucket, payloads := s.findInvalidBucket(v, cause)
		if bucket >= len(descriptors) {
			return nil
		}
		found := &accusation{context: v.context, data: protocol.NewBucketData(descriptors, payloads)[bucket]}
		if descriptors[bucket].PayloadSize > s.Epoch.MaxPayloadSize {
			found.data.Payload = nil
		}
		return func() {
			c.accusation = found
			s.accuseProposer(c)
		}
	})
}

// findInvalidBucket returns the bucket count if no bucket is at fault, as when the named certificate is forged.
func (s *Candidates) findInvalidBucket(v *validation, cause error) (bucket int, payloads [][]byte) {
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
	execution, err := s.getView().Execute(ledger.NewStateBlock(s.Epoch.Epoch, v.body, v.ids))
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
func (s *Candidates) RecordProposals(messages []ordering.Message) {
	for _, message := range messages {
		if message.Step != ordering.Propose {
			continue
		}
		s.proposals[message.Signer] = message
		if c := s.findCandidate(message.Value); c != nil {
			s.accuseProposer(c)
		}
	}
}

// accuseProposer publishes the fraud proof once the proposer's signature and the committed payload are known.
func (s *Candidates) accuseProposer(c *candidate) {
	found := c.accusation
	signer := slices.IndexFunc(s.proposals, func(proposal ordering.Message) bool { return proposal.Value == c.hash })
	if found == nil || found.isPublished || signer < 0 {
		return
	}
	proposal := &s.proposals[signer]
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

func (s *Candidates) handleProposalPayload(sender wire.Peer, message *wire.ProposalPayload) {
	c := s.findCandidate(message.HeaderHash)
	if c == nil || !s.Epoch.IsProducer(sender) || c.accusation == nil || !c.accusation.isRequested || c.accusation.isPublished {
		return
	}
	if found := c.accusation; message.Bucket == found.data.Bucket && s.proposals[s.Epoch.GetProducerIndex(sender)].Value == c.hash {
		found.data.Payload = message.Payload
		s.accuseProposer(c)
		if !found.isPublished {
			c.accusation = nil
		}
	}
}
