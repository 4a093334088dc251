package simulation

import (
	"encoding/binary"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file builds every proof that the honest signatures and the dishonest keys allow. The production verifier
// decides whether the result counts, so a verifier that accepts too much breaks a promise.

// getSigners returns the pool indexes in epoch of the keys that have signed message.
func (o *observer) getSigners(epoch *protocol.Epoch, message []byte) protocol.Bitmap {
	return selectPool(epoch, o.getSigningKeys(message))
}

func (o *observer) getSigningKeys(message []byte) protocol.Bitmap {
	if signers, exists := o.signers[string(message)]; exists {
		return signers
	}
	return o.dishonestCheckers
}

func countMembers(committee []uint32, set protocol.Bitmap) (count int) {
	for _, checker := range committee {
		if set.Has(checker) {
			count++
		}
	}
	return count
}

// isCaptured reports whether dishonest checkers alone are a quorum of committee. Simulated committees are so small
// that this is common. The promises assume that it does not happen, so it is never used to sign an invalid block.
func (o *observer) isCaptured(b *block, committee []uint32) bool {
	return countMembers(committee, selectPool(o.getEpoch(b), o.dishonestCheckers)) >= protocol.Quorum(len(committee))
}

func (o *observer) buildVoteMessage(b *block, setHash protocol.Hash, draw uint32) []byte {
	return o.chain.BuildVoteMessage(b.hash, o.getCommittees(b).Seed, setHash, draw)
}

// findQuorumDraw returns the first draw in which an honest checker completes a quorum of the bucket's committee.
func (o *observer) findQuorumDraw(b *block, setHash protocol.Hash, bucket uint32) (draw uint32, exists bool) {
	for draw := range b.votedDrawCount {
		signers, committee := o.getSigners(o.getEpoch(b), o.buildVoteMessage(b, setHash, draw)), o.getCommittees(b).Draw(draw).Committee(bucket)
		if count := countMembers(committee, signers); count >= protocol.Quorum(len(committee)) && count > countMembers(committee, selectPool(o.getEpoch(b), o.dishonestCheckers)) {
			return draw, true
		}
	}
	return 0, false
}

// assembleCertificate returns a certificate of b over set that the production verifier accepts, or nil.
func (o *observer) assembleCertificate(b *block, set protocol.ListSet) *protocol.Certificate {
	epoch, setHash := o.getEpoch(b), set.Hash()
	message := o.buildVoteMessage(b, setHash, 0)
	certificate := &protocol.Certificate{Header: b.sealed.Header, Seal: b.sealed.Seal, ListSet: set, Signers: o.getSigners(epoch, message)}
	groups := []protocol.SignerGroup{{Message: message, Checkers: certificate.Signers.Indexes()}}
	for bucket := range epoch.BucketCount {
		draw, exists := o.findQuorumDraw(b, setHash, bucket)
		if !exists {
			return nil
		}
		if draw == 0 {
			continue
		}
		group, committee := protocol.SignerGroup{Message: o.buildVoteMessage(b, setHash, draw)}, o.getCommittees(b).Draw(draw).Committee(bucket)
		backup := protocol.Backup{Bucket: bucket, Draw: draw, Signers: protocol.NewBitmap(len(committee))}
		for position, checker := range committee {
			if o.getSigners(epoch, group.Message).Has(checker) {
				backup.Signers.Set(uint32(position))
				group.Checkers = append(group.Checkers, checker)
			}
		}
		certificate.Backups, groups = append(certificate.Backups, backup), append(groups, group)
	}
	if certificate.Signature = signInEpoch(epoch, groups...); o.chain.VerifyCertificate(certificate) != nil {
		return nil
	}
	return certificate
}

// assembleQuorumSignature returns a signature of message that the production verifier accepts, or nil.
func (o *observer) assembleQuorumSignature(epoch *protocol.Epoch, message []byte) *protocol.QuorumSignature {
	signers := o.getSigners(epoch, message)
	quorum := &protocol.QuorumSignature{Signers: signers, Signature: signInEpoch(epoch, protocol.SignerGroup{Message: message, Checkers: signers.Indexes()})}
	if epoch.VerifyQuorumSignature(message, quorum) != nil {
		return nil
	}
	return quorum
}

func (o *observer) observeVote(host *node, b *block, setHash protocol.Hash, draw uint32, keyIndexes []uint32) {
	keys := protocol.NewBitmap(len(o.scheme.checkerKeys))
	for _, index := range keyIndexes {
		keys.Set(index)
	}
	checkers := selectPool(o.getEpoch(b), keys).Indexes()
	if len(checkers) < len(keyIndexes) {
		o.reportViolation(PromiseEpochs, "%s votes at height %d with a key outside the pool of epoch %d", host.name, b.getHeader().Height, o.getEpoch(b).Index)
	}
	o.signing.checkSingleVote(host, b)
	o.checkVotedBuckets(host, b, draw, checkers)
	o.checkVotedAnnouncement(host, b)
	b.voters, b.votedDrawCount = b.voters|1<<host.peer, max(b.votedDrawCount, draw+1)
	if !slices.Contains(b.votedSets, setHash) {
		b.votedSets = append(b.votedSets, setHash)
		o.countIf(len(b.votedSets) == 2, counterSecondListSet)
	}
	if p := host.process; p != nil && !p.hasVoted {
		p.hasVoted = true
		o.countIf(o.getJoinerIndex(host.peer) >= 0, counterJoinerVote)
		o.countIf(o.getJoinerIndex(host.peer) >= 0 && host.startCount > 1, counterJoinerVoteAfterCrash)
		o.countIf(host.hasLostDisk && !o.chain.GetEpoch(host.startNumber).HasGenesisPool(), counterVoteAfterSkippedPool)
		o.countIf(host.startCount > 1, counterVoteAfterRestart)
		o.countIf(host.hasLostDisk, counterVoteAfterEmptyDisk)
		o.countIf(host.startCount > 1 && o.overlay.IsLeaf(host.peer), counterLeafVoteAfterRestart)
		o.countIf(host.hasLostDisk && o.overlay.IsLeaf(host.peer), counterLeafVoteAfterEmptyDisk)
	}
	set := o.listSets[setHash]
	if slices.ContainsFunc(b.certificates, func(other *protocol.Certificate) bool { return slices.Equal(other.ListSet, set) }) {
		return
	}
	if certificate := o.assembleCertificate(b, set); certificate != nil {
		o.acceptCertificate(b, certificate)
	}
}

// acceptCertificate checks the promises about a final block, and extends the final chain.
func (o *observer) acceptCertificate(b *block, certificate *protocol.Certificate) {
	o.checkQuorums(b, certificate)
	if b.certificates = append(b.certificates, certificate); len(b.certificates) > 1 {
		return
	}
	o.writeTrace("final: number %d, height %d, hash %.6s", certificate.Header.Number, certificate.Header.Height, b.hash)
	o.checkSingleChain(b)
	o.checkValidBlock(b)
	if o.result.Violation != nil {
		return
	}
	o.count(counterFinalBlock)
	o.finalBlocks = append(o.finalBlocks, b)
	o.followEpochs(b)
	for _, l := range o.certifiedLists {
		if l.isBinding && l.anchor+protocol.ListDeadlineOffset == o.getFinalNumber() {
			o.checkInclusion(l)
		}
	}
	if o.adversary != nil {
		o.adversary.addPosition(b, nil)
	}
}

func (o *observer) observeVoidVote(host *node, b *block) {
	o.signing.checkSingleVote(host, b)
	o.checkAccusation(host, b)
	o.countIf(b.voters&(1<<host.peer) != 0, counterVoidAfterVote)
	b.hasVoidVote = true
	header := b.getHeader()
	if void := o.voids[header.Height]; void != nil && void.HeaderHash == b.hash {
		return
	}
	quorum := o.assembleQuorumSignature(o.getEpoch(b), o.chain.BuildVoidMessage(header.Height, b.hash, header.ParentHash))
	if quorum == nil {
		return
	}
	o.writeTrace("void: height %d, hash %.6s", header.Height, b.hash)
	o.checkHeightUndecided(b)
	o.count(counterVoid)
	o.countIf(slices.ContainsFunc(o.sealedBlocks, func(child *block) bool { return child.getHeader().ParentHash == b.hash }), counterDiscardedChild)
	o.countIf(o.voids[header.Height-1] != nil, counterConsecutiveVoids)
	o.voids[header.Height] = &protocol.VoidCertificate{Height: header.Height, HeaderHash: b.hash, ParentHash: header.ParentHash, Quorum: *quorum}
	if o.adversary != nil {
		o.adversary.addPosition(o.blocks[header.ParentHash], o.voids[header.Height])
	}
}

// observeAcknowledgement follows an acknowledgement. An author acknowledges its own proposal before
// it sends it, so the proposal may still be unknown.
func (o *observer) observeAcknowledgement(hash protocol.Hash) {
	l := o.lists[hash]
	if l == nil {
		return
	}
	if !l.isAcknowledged {
		l.isAcknowledged = true
		for _, other := range o.lists {
			o.countIf(other != l && other.isAcknowledged && other.hasSameSlot(l), counterAuthorEquivocation)
		}
	}
	if l.certified == nil {
		if quorum := o.assembleQuorumSignature(o.chain.GetListEpoch(l.proposal.Slot), o.chain.BuildAcknowledgementMessage(hash)); quorum != nil {
			o.checkSingleList(l)
			l.certified = &protocol.CertifiedList{Proposal: *l.proposal, Quorum: *quorum}
			o.certifiedLists = append(o.certifiedLists, l)
			o.dishonestHosts.handleCertifiedList(l)
		}
	}
}

// observeConfirmation takes the signed fields of a confirmation.
func (o *observer) observeConfirmation(host *node, fields []byte) {
	l := o.lists[protocol.Hash(fields)]
	anchor := binary.BigEndian.Uint64(fields[len(l.hash):])
	l.confirmers |= 1 << host.peer
	o.checkListEpoch(l, anchor+protocol.ListDeadlineOffset)
	o.checkConfirmationWithoutRecord(host, l)
	if (!l.isBinding || anchor < l.anchor) && o.assembleQuorumSignature(o.chain.GetListEpoch(l.proposal.Slot), o.chain.BuildConfirmationMessage(l.hash, anchor)) != nil {
		o.writeTrace("inclusion list: slot %d, anchor %d, hash %.6s", l.proposal.Slot, anchor, l.hash)
		o.count(counterInclusionList)
		o.countIf(o.overlay.IsLeaf(o.findAuthor(l.proposal.Slot, l.proposal.Author)), counterLeafList)
		l.isBinding, l.anchor = true, anchor
		o.checkInclusion(l)
	}
}

// hasSameSlot reports whether the two proposals have one author and slot.
func (l *list) hasSameSlot(other *list) bool {
	return l.proposal.Slot == other.proposal.Slot && l.proposal.Author == other.proposal.Author
}

func (s *simulation) findAuthor(slot uint64, author uint32) wire.Peer {
	return s.directory.GetListEpoch(slot).FindCheckerPeer(author)
}
