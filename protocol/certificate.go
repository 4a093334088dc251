package protocol

import (
	"cmp"
	"fmt"
)

// Backup names the committee of a later draw that vouches for a bucket in place of its first committee.
type Backup struct {
	Bucket uint32
	Draw   uint32
	// Signers holds positions in Draw.Committee.
	Signers Bitmap
}

func (b *Backup) transcode(c *codec) {
	c.codeUint32(&b.Bucket)
	c.codeUint32(&b.Draw)
	b.Signers.transcode(c)
}

// Certificate proves that a block is final. A block may have several; Header.Hash identifies the block.
type Certificate struct {
	Header  Header
	Seal    Signature
	ListSet ListSet
	// Signers holds the pool indexes of the checkers that voted in draw 0.
	Signers Bitmap
	// Backups is sorted by bucket, with at most one for each.
	Backups []Backup
	// Signature aggregates the votes of Signers and of every backup.
	Signature Signature
}

func (c *Certificate) transcode(coder *codec) {
	c.Header.transcode(coder)
	coder.codeFixed(c.Seal[:])
	c.ListSet.transcode(coder)
	c.Signers.transcode(coder)
	codeList(coder, &c.Backups, MaxBucketCount, 12, (*Backup).transcode)
	coder.codeFixed(c.Signature[:])
}

// Hash returns the hash by which a child's header names this certificate.
func (c *Certificate) Hash() Hash { return hashEncoded(tagCertificate, c) }

// SealedHeader returns the header with its seal.
func (c *Certificate) SealedHeader() *SealedHeader {
	return &SealedHeader{Header: c.Header, Seal: c.Seal}
}

// GenesisCertificate returns the unsigned certificate of number 0, which the chain ID alone makes valid.
func (c *Chain) GenesisCertificate() *Certificate {
	return &Certificate{Header: Header{ChainID: c.ID, TimestampMS: c.TimestampMS, RegistryHash: c.GetGenesisEpoch().RegistryHash, StateRoot: c.StateRoot}}
}

// CommitteeTally describes the committee that a certificate names for one bucket.
type CommitteeTally struct {
	Draw          uint32
	SignerCount   int
	CommitteeSize int
}

// Tally describes the signers of a certificate. It is empty for the genesis certificate.
type Tally struct {
	// PoolSignerCount is the count of draw 0 signers.
	PoolSignerCount int
	Buckets         []CommitteeTally
}

// VerifyCertificate checks that a quorum of every bucket's named committee signed, which gives validity,
// and that a pool quorum signed in draw 0, which gives agreement. It needs no earlier block, only the epoch of its number.
func (c *Chain) VerifyCertificate(certificate *Certificate) error {
	return c.verifyCertificate(certificate, func(verifySeal, verifyVotes func() error) error {
		if err := verifySeal(); err != nil {
			return err
		}
		return verifyVotes()
	})
}

// VerifyCertificateInParallel is VerifyCertificate on two cores. A forged seal then costs two pairing checks, not one.
func (c *Chain) VerifyCertificateInParallel(certificate *Certificate) error {
	return c.verifyCertificate(certificate, func(verifySeal, verifyVotes func() error) error {
		sealResult := make(chan error, 1)
		go func() { sealResult <- verifySeal() }()
		votesErr := verifyVotes()
		return cmp.Or(<-sealResult, votesErr)
	})
}

func (c *Chain) verifyCertificate(certificate *Certificate, runChecks func(verifySeal, verifyVotes func() error) error) error {
	if certificate.Header.Number == 0 && certificate.Hash() == c.GenesisCertificate().Hash() {
		return nil
	}
	c = c.GetSnapshot()
	if err := checkCertifiedEpoch(c, &certificate.Header); err != nil {
		return err
	}
	epoch := c.GetEpoch(certificate.Header.Number)
	_, groups, err := epoch.countSigners(certificate)
	if err == nil {
		err = runChecks(
			func() error { return epoch.VerifySeal(certificate.SealedHeader()) },
			func() error { return epoch.VerifyCheckerSignature(certificate.Signature, groups...) })
	}
	if err != nil {
		return fmt.Errorf("certificate of number %d: %w", certificate.Header.Number, err)
	}
	return nil
}

// TallyCertificate counts the signers and checks the quorums. It verifies no signature.
func (c *Chain) TallyCertificate(certificate *Certificate) (Tally, error) {
	if certificate.Header.Number == 0 {
		return Tally{}, nil
	}
	tally, _, err := c.GetEpoch(certificate.Header.Number).countSigners(certificate)
	return tally, err
}

// countSigners checks every rule but the signatures, and returns the signers grouped by draw.
func (e *Epoch) countSigners(certificate *Certificate) (Tally, []SignerGroup, error) {
	if certificate.Header.ChainID != e.chain.ID {
		return Tally{}, nil, newInvalidError("chain ID is %s, expected %s", certificate.Header.ChainID, e.chain.ID)
	}
	if err := e.CheckListSet(certificate.ListSet); err != nil {
		return Tally{}, nil, err
	}
	poolSigners, err := certificate.Signers.checkQuorum(int(e.CheckerCount))
	if err != nil {
		return Tally{}, nil, fmt.Errorf("pool quorum: %w", err)
	}
	committees := e.NewCommittees(certificate.SealedHeader().Seed())
	tally := Tally{PoolSignerCount: len(poolSigners), Buckets: make([]CommitteeTally, e.BucketCount)}
	signersByDraw := make([][]uint32, e.MaxDraws)
	signersByDraw[0] = poolSigners
	backups := certificate.Backups
	for bucket := range e.BucketCount {
		if len(backups) == 0 || backups[0].Bucket != bucket {
			tally.Buckets[bucket], err = tallyFirstCommittee(committees.Draw(0).Committee(bucket), certificate.Signers)
		} else {
			tally.Buckets[bucket], err = tallyBackup(committees, &backups[0], signersByDraw)
			backups = backups[1:]
		}
		if err != nil {
			return Tally{}, nil, fmt.Errorf("bucket %d: %w", bucket, err)
		}
	}
	if len(backups) > 0 {
		return Tally{}, nil, newInvalidError("backup of bucket %d is out of order or out of range", backups[0].Bucket)
	}
	headerHash, listSetHash := certificate.Header.Hash(), certificate.ListSet.Hash()
	var groups []SignerGroup
	for draw, signers := range signersByDraw {
		if len(signers) > 0 {
			message := e.chain.BuildVoteMessage(headerHash, committees.Seed, listSetHash, uint32(draw))
			groups = append(groups, SignerGroup{Message: message, Checkers: signers})
		}
	}
	return tally, groups, nil
}

func tallyFirstCommittee(committee []uint32, signers Bitmap) (CommitteeTally, error) {
	tally := CommitteeTally{CommitteeSize: len(committee)}
	for _, checker := range committee {
		if signers.Has(checker) {
			tally.SignerCount++
		}
	}
	if quorum := Quorum(len(committee)); tally.SignerCount < quorum {
		return tally, newInvalidError("%d of %d checkers signed, quorum is %d", tally.SignerCount, len(committee), quorum)
	}
	return tally, nil
}

// tallyBackup checks the backup's quorum and appends its signers to signersByDraw, which has max_draws elements.
func tallyBackup(committees *Committees, backup *Backup, signersByDraw [][]uint32) (CommitteeTally, error) {
	if backup.Draw == 0 || int(backup.Draw) >= len(signersByDraw) {
		return CommitteeTally{}, newInvalidError("backup draw is %d, expected at least 1 and below max_draws %d", backup.Draw, len(signersByDraw))
	}
	committee := committees.Draw(backup.Draw).Committee(backup.Bucket)
	positions, err := backup.Signers.checkQuorum(len(committee))
	if err != nil {
		return CommitteeTally{}, fmt.Errorf("draw %d: %w", backup.Draw, err)
	}
	for _, position := range positions {
		signersByDraw[backup.Draw] = append(signersByDraw[backup.Draw], committee[position])
	}
	return CommitteeTally{Draw: backup.Draw, SignerCount: len(positions), CommitteeSize: len(committee)}, nil
}
