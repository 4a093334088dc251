package testchain

import (
	"github.com/sitarapay/bucketchain/protocol"
)

// ListCheckers returns every pool index.
func (n *Network) ListCheckers() []uint32 {
	checkers := make([]uint32, n.Chain.GetGenesisEpoch().CheckerCount)
	for index := range checkers {
		checkers[index] = uint32(index)
	}
	return checkers
}

// Seal returns header with its seal.
func (n *Network) Seal(header protocol.Header) *protocol.SealedHeader {
	return &protocol.SealedHeader{Header: header, Seal: n.signWithShares(n.Chain.BuildSealMessage(header.Hash()))}
}

func (n *Network) signWithShares(message []byte) protocol.Signature {
	shares := make([]protocol.SealShare, n.Chain.GetGenesisEpoch().ProducerQuorum())
	for producer := range shares {
		shares[producer] = protocol.SealShare{Producer: producer, Signature: n.SealKeys[producer].Sign(message)}
	}
	return requireValue(n.Chain.GetGenesisEpoch().Scheme.CombineSealShares(shares))
}

// Propose returns the producer's round 0 signature of header.
func (n *Network) Propose(producer int, header *protocol.Header) protocol.ProposerSignature {
	signature := n.NodeKeys[producer].Sign(n.Chain.BuildProposalMessage(n.Chain.GetInstanceID(header), 0, -1, header.Hash()))
	return protocol.ProposerSignature{Producer: uint32(producer), ValidRound: -1, Signature: signature}
}

// Vote returns the vote of checkers, which must be ascending.
func (n *Network) Vote(sealed *protocol.SealedHeader, set protocol.ListSet, draw uint32, checkers []uint32) protocol.Vote {
	vote := protocol.Vote{HeaderHash: sealed.Header.Hash(), ListSetHash: set.Hash(), Draw: draw, Checkers: checkers}
	vote.Signature = n.PoolKeys.Sign(n.Chain.BuildVoteMessage(vote.HeaderHash, sealed.Seed(), vote.ListSetHash, draw), checkers)
	return vote
}

// Certify returns a correctly signed certificate of the draw 0 signers and the backups, whether or not they are quorums.
func (n *Network) Certify(sealed *protocol.SealedHeader, set protocol.ListSet, signers []uint32, backups ...protocol.Backup) *protocol.Certificate {
	scheme, committees := n.Chain.GetGenesisEpoch().Scheme, n.Chain.GetGenesisEpoch().NewCommittees(sealed.Seed())
	points := []protocol.Point{requireValue(scheme.DecodeSignature(n.Vote(sealed, set, 0, signers).Signature))}
	for _, backup := range backups {
		var checkers []uint32
		for _, position := range backup.Signers.Indexes() {
			checkers = append(checkers, committees.Draw(backup.Draw).Committee(backup.Bucket)[position])
		}
		points = append(points, requireValue(scheme.DecodeSignature(n.Vote(sealed, set, backup.Draw, checkers).Signature)))
	}
	return &protocol.Certificate{
		Header: sealed.Header, Seal: sealed.Seal, ListSet: set, Signers: n.newPoolBitmap(signers), Backups: backups,
		Signature: scheme.EncodeSignature(scheme.Aggregate(points)),
	}
}

// NewBackup returns a backup whose signers are the first signerCount members of a committee of committeeSize.
func NewBackup(bucket, draw uint32, signerCount, committeeSize int) protocol.Backup {
	backup := protocol.Backup{Bucket: bucket, Draw: draw, Signers: protocol.NewBitmap(committeeSize)}
	for position := range uint32(signerCount) {
		backup.Signers.Set(position)
	}
	return backup
}

// SignQuorum returns the signature of message by signers, whether or not they are a quorum.
func (n *Network) SignQuorum(message []byte, signers []uint32) protocol.QuorumSignature {
	return protocol.QuorumSignature{Signers: n.newPoolBitmap(signers), Signature: n.PoolKeys.Sign(message, signers)}
}

func (n *Network) newPoolBitmap(signers []uint32) protocol.Bitmap {
	bitmap := protocol.NewBitmap(int(n.Chain.GetGenesisEpoch().CheckerCount))
	for _, checker := range signers {
		bitmap.Set(checker)
	}
	return bitmap
}

// Void returns the void certificate of header by every checker.
func (n *Network) Void(header *protocol.Header) *protocol.VoidCertificate {
	void := &protocol.VoidCertificate{Height: header.Height, HeaderHash: header.Hash(), ParentHash: header.ParentHash}
	void.Quorum = n.SignQuorum(n.Chain.BuildVoidMessage(void.Height, void.HeaderHash, void.ParentHash), n.ListCheckers())
	return void
}

// ProposeList returns the signed proposal of the slot's author with the index authorIndex in SampleAuthors.
func (n *Network) ProposeList(slot uint64, authorIndex int, transfers ...protocol.Transfer) protocol.ListProposal {
	proposal := protocol.ListProposal{Slot: slot, Author: n.Chain.SampleAuthors(slot)[authorIndex], Transfers: transfers}
	proposal.Signature = n.PoolKeys.Sign(n.Chain.BuildListMessage(&proposal), []uint32{proposal.Author})
	return proposal
}

// CertifyList returns proposal acknowledged by every checker.
func (n *Network) CertifyList(proposal protocol.ListProposal) *protocol.CertifiedList {
	return &protocol.CertifiedList{Proposal: proposal, Quorum: n.SignQuorum(n.Chain.BuildAcknowledgementMessage(proposal.Hash()), n.ListCheckers())}
}

// ConfirmList returns proposal confirmed by every checker, with its slot as the anchor.
func (n *Network) ConfirmList(proposal protocol.ListProposal) *protocol.InclusionList {
	return n.ConfirmListAt(proposal, proposal.Slot)
}

// ConfirmListAt returns proposal confirmed by every checker for anchor.
func (n *Network) ConfirmListAt(proposal protocol.ListProposal, anchor uint64) *protocol.InclusionList {
	return &protocol.InclusionList{Proposal: proposal, Anchor: anchor, Quorum: n.SignQuorum(n.Chain.BuildConfirmationMessage(proposal.Hash(), anchor), n.ListCheckers())}
}
