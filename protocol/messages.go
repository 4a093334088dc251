package protocol

import (
	"encoding/binary"
)

// This file defines every signed message. Each starts with its purpose and the chain ID,
// so that no signature is valid for another purpose or on another chain.

// BuildMessage returns "bucketchain/v1/" || purpose || 0x00 || chainID || fields.
// purpose has no zero byte, and the fields of one purpose have fixed sizes.
func BuildMessage(purpose string, chainID Hash, fields ...[]byte) []byte {
	message := append(make([]byte, 0, 192), "bucketchain/v1/"...)
	message = append(append(message, purpose...), 0)
	message = append(message, chainID[:]...)
	for _, field := range fields {
		message = append(message, field...)
	}
	return message
}

func encodeUint32(value uint32) []byte { return binary.BigEndian.AppendUint32(nil, value) }

func encodeUint64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func buildTransferMessage(chainID, transferID Hash) []byte {
	return BuildMessage("transfer", chainID, transferID[:])
}

// hashSponsorship returns what a sponsor signs in place of a transfer ID. No transfer has this ID, and sharing the
// purpose lets the senders' batch verifier check sponsors too.
func hashSponsorship(transferID Hash) Hash { return hashTagged(tagSponsorship, transferID[:]) }

// BuildSponsorshipRequestMessage returns what a sender signs to request the fee from a sponsor. No node verifies it.
func (t *Transfer) BuildSponsorshipRequestMessage(chainID Hash) []byte {
	id := t.ComputeID(chainID)
	return BuildMessage("sponsorship request", chainID, id[:])
}

func buildDepositMessage(chainID Hash, owner PublicKey, deposit *Deposit) []byte {
	return BuildMessage("deposit", chainID, owner[:], deposit.NodeKey[:], deposit.CheckerKey[:])
}

func buildExitMessage(chainID Hash, bondID uint64) []byte {
	return BuildMessage("exit", chainID, encodeUint64(bondID))
}

func buildHeartbeatMessage(chainID Hash, bond *Bond) []byte {
	return BuildMessage("heartbeat", chainID, encodeUint64(bond.ID), encodeUint64(bond.SuspectedEpoch))
}

// BuildApprovalMessage returns what a checker signs once it has checked the update that gives the next epoch.
func BuildApprovalMessage(chainID, nextEpochHash Hash) []byte {
	return BuildMessage("approve", chainID, nextEpochHash[:])
}

// BuildConfigurationMessage returns what checkers sign, and new producers with their seal shares, to adopt a Configuration.
func BuildConfigurationMessage(chainID, configurationHash Hash) []byte {
	return BuildMessage("configure", chainID, configurationHash[:])
}

// BuildVersionedMessage is BuildMessage for the purposes "ordering vote", "void", "stop" and "limit", which get the suffix
// " v3" in version 3. They bind no header that a verifier sees, so a signature from before the migration would count after it.
func (e *Epoch) BuildVersionedMessage(purpose string, fields ...[]byte) []byte {
	if e.isVersion3 {
		purpose += " v3"
	}
	return BuildMessage(purpose, e.chain.ID, fields...)
}

// BuildStopMessage returns what the checkers of a host sign in a stop statement. finalHash names its latest final header.
func (e *Epoch) BuildStopMessage(lastNumber uint64, finalHash Hash) []byte {
	return e.BuildVersionedMessage("stop", encodeUint64(lastNumber), finalHash[:])
}

func (instance InstanceID) encodeForDepth(depth uint64) []byte {
	if depth == 1 {
		return encodeUint64(instance.Height)
	}
	return append(encodeUint64(instance.Height), instance.ParentHash[:]...)
}

// BuildProposalMessage returns what a leader signs with its node key. validRound is -1 for a new block.
func (c *Chain) BuildProposalMessage(instance InstanceID, round uint32, validRound int32, headerHash Hash) []byte {
	return BuildMessage("proposal", c.ID, instance.encodeForDepth(c.GetDepth()), encodeUint32(round), encodeUint32(uint32(validRound)), headerHash[:])
}

// BuildOrderingVoteMessage returns what a producer signs with its node key. step is 2 for a prevote and 3 for a precommit.
func (c *Chain) BuildOrderingVoteMessage(instance InstanceID, round uint32, step uint8, headerHash Hash) []byte {
	return c.GetLatestEpoch().BuildVersionedMessage("ordering vote", instance.encodeForDepth(c.GetDepth()), encodeUint32(round), []byte{step}, headerHash[:])
}

// BuildSealMessage returns what a producer signs with its seal share.
func (c *Chain) BuildSealMessage(headerHash Hash) []byte {
	return BuildMessage("seal", c.ID, headerHash[:])
}

// BuildVoteMessage returns what a checker signs after it has verified its bucket of draw.
func (c *Chain) BuildVoteMessage(headerHash, seed, listSetHash Hash, draw uint32) []byte {
	return BuildMessage("vote", c.ID, headerHash[:], seed[:], listSetHash[:], encodeUint32(draw))
}

// BuildVoidMessage returns what a checker signs after it has verified a fraud proof against the header.
func (c *Chain) BuildVoidMessage(height uint64, headerHash, parentHash Hash) []byte {
	return c.GetLatestEpoch().buildVoidMessage(height, headerHash, parentHash)
}

func (e *Epoch) buildVoidMessage(height uint64, headerHash, parentHash Hash) []byte {
	return e.BuildVersionedMessage("void", encodeUint64(height), headerHash[:], parentHash[:])
}

// BuildListMessage returns what an author signs. It ignores proposal.Signature.
func (c *Chain) BuildListMessage(proposal *ListProposal) []byte {
	unsigned := *proposal
	unsigned.Signature = Signature{}
	contentHash := unsigned.Hash()
	return BuildMessage("list", c.ID, contentHash[:])
}

// BuildAcknowledgementMessage returns what a checker signs for one proposal per author and slot.
func (c *Chain) BuildAcknowledgementMessage(proposalHash Hash) []byte {
	return BuildMessage("acknowledge", c.ID, proposalHash[:])
}

// BuildConfirmationMessage returns what a checker signs once it will enforce a certified proposal by the deadline of anchor.
func (c *Chain) BuildConfirmationMessage(proposalHash Hash, anchor uint64) []byte {
	switch epoch := c.GetListEpoch(anchor); {
	case epoch.GetVersion() == 1:
		return BuildMessage("confirm", c.ID, proposalHash[:])
	case epoch.isVersion3 && epoch.Index > 1:
		// A client that lacks the epoch must not count the signatures in an earlier pool. Epoch 1 has the genesis pool.
		return BuildMessage("confirm", c.ID, proposalHash[:], encodeUint64(anchor), epoch.RegistryHash[:])
	}
	return BuildMessage("confirm", c.ID, proposalHash[:], encodeUint64(anchor))
}

// BuildSurveyMessage returns what all checkers of a host sign to answer the recovery nonces under root.
func (c *Chain) BuildSurveyMessage(root, claimsHash Hash) []byte {
	return BuildMessage("survey", c.ID, root[:], claimsHash[:])
}
