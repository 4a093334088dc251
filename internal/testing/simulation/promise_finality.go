package simulation

import (
	"errors"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// checkQuorums: a block is final only with a seal, a pool quorum and two thirds of a committee of every bucket.
// It counts only the checkers that used their key, whatever the certificate's bitmaps claim.
func (o *observer) checkQuorums(b *block, certificate *protocol.Certificate) {
	number, setHash := certificate.Header.Number, certificate.ListSet.Hash()
	hasTwoThirds := func(members []uint32, draw uint32) bool {
		return 3*countMembers(members, o.getSigners(o.getEpoch(b), o.buildVoteMessage(b, setHash, draw))) > 2*len(members)
	}
	if !b.isSealed {
		o.reportViolation(PromiseQuorums, "number %d has a certificate without a quorum of seal shares", number)
	}
	var pool []uint32
	for bucket := range o.getEpoch(b).BucketCount {
		var draw uint32
		if index := slices.IndexFunc(certificate.Backups, func(backup protocol.Backup) bool { return backup.Bucket == bucket }); index >= 0 {
			draw = certificate.Backups[index].Draw
		}
		if draw >= o.getEpoch(b).MaxDraws || !hasTwoThirds(o.getCommittees(b).Draw(draw).Committee(bucket), draw) {
			o.reportViolation(PromiseQuorums, "number %d has a certificate without a quorum of bucket %d in draw %d", number, bucket, draw)
		}
		pool = append(pool, o.getCommittees(b).Draw(0).Committee(bucket)...)
	}
	if !hasTwoThirds(pool, 0) {
		o.reportViolation(PromiseQuorums, "number %d has a certificate without a pool quorum", number)
	}
}

// checkAnnouncedCertificate applies the finality promises to a certificate that an honest node sends or serves.
func (o *observer) checkAnnouncedCertificate(sender *node, certificate *protocol.Certificate) {
	hash := certificate.Hash()
	if certificate.Header.Number == 0 || o.checkedCertificates[hash] {
		return
	}
	o.checkedCertificates[hash] = true
	b := o.blocks[certificate.Header.Hash()]
	if err := o.chain.VerifyCertificate(certificate); err != nil {
		o.reportViolation(PromiseQuorums, "%s announces an invalid certificate: %v", sender.name, err)
		return
	}
	o.countIf(len(certificate.Backups) > 0, counterBackupBlock)
	o.countIf(len(certificate.Backups) > 0 && len(certificate.ListSet) > 0, counterListWithBackup)
	// The observer lacks a certificate only if this one uses a captured committee of a valid block.
	if len(b.certificates) == 0 {
		o.acceptCertificate(b, certificate)
	}
	o.checkQuorums(b, certificate)
}

// checkValidBlock: an invalid block never becomes final.
func (o *observer) checkValidBlock(b *block) {
	header := b.getHeader()
	if err := o.findFault(b); err != nil {
		o.reportViolation(PromiseValidBlocks, "number %d at height %d is final but invalid: %v", header.Number, header.Height, err)
	}
}

// checkVotedBuckets: no honest checker signs an invalid bucket.
func (o *observer) checkVotedBuckets(host *node, b *block, draw uint32, checkers []uint32) {
	err := o.findFault(b)
	var fault *bucketFault
	for _, checker := range checkers {
		if bucket, _ := o.getCommittees(b).Draw(draw).Locate(checker); err != nil && (!errors.As(err, &fault) || fault.bucket == bucket) {
			o.reportViolation(PromiseValidBlocks, "%s votes for bucket %d at height %d, which is invalid: %v", host.name, bucket, b.getHeader().Height, err)
		}
	}
}

// checkSingleChain: each newly final block extends the one final chain, over voided heights only.
func (o *observer) checkSingleChain(b *block) {
	header, head := b.getHeader(), o.getHead()
	if header.ParentHash != head.hash || header.Number != o.getFinalNumber()+1 {
		o.reportViolation(PromiseSingleChain, "block %s is final with number %d, but does not follow block %s with number %d", b.hash, header.Number, head.hash, o.getFinalNumber())
	}
	o.checkHeightUndecided(b)
	for height := head.getHeader().Height + 1; height < header.Height; height++ {
		if o.voids[height] == nil {
			o.reportViolation(PromiseSingleChain, "number %d is final at height %d, but height %d is not void", header.Number, header.Height, height)
		}
	}
}

// checkHeightUndecided: a height has one outcome, which is a final block or a void certificate.
func (o *observer) checkHeightUndecided(b *block) {
	height := b.getHeader().Height
	if o.voids[height] != nil || slices.ContainsFunc(o.finalBlocks, func(final *block) bool { return final.getHeader().Height == height }) {
		o.reportViolation(PromiseSingleChain, "height %d gets a second outcome, for header %s", height, b.hash)
	}
}
