package protocol

import "fmt"

// maxChurnCount is the churn limit of the largest pool.
const maxChurnCount = (MaxPoolSize + 99) / 100

// EpochRecord is the difference between an epoch of version 3 and the one before it. Headers name its hash.
type EpochRecord struct {
	// PreviousHash is the hash of the previous record, or the chain ID in the first one.
	PreviousHash Hash
	// Index is 1 in the first record, which follows the genesis epoch.
	Index       uint64
	FirstNumber uint64
	TimestampMS uint64
	// Configuration is nil if the previous one stays.
	Configuration *Configuration
	// Removed holds ascending indexes of the previous pool.
	Removed []uint32
	// Added ascends by index.
	Added       []AddedChecker
	TableHash   Hash
	PayoutsHash Hash
}

// AddedChecker is a checker with its index in the new pool.
type AddedChecker struct {
	Index uint32
	Key   BLSKey
}

func (r *EpochRecord) transcode(c *codec) {
	r.PreviousHash.transcode(c)
	c.codeUint64(&r.Index)
	c.codeUint64(&r.FirstNumber)
	c.codeUint64(&r.TimestampMS)
	codeOptional(c, &r.Configuration, (*Configuration).transcode)
	codeList(c, &r.Removed, maxChurnCount, 4, func(index *uint32, c *codec) { c.codeUint32(index) })
	codeList(c, &r.Added, maxChurnCount, 4+len(BLSKey{}), func(checker *AddedChecker, c *codec) {
		c.codeUint32(&checker.Index)
		c.codeFixed(checker.Key[:])
	})
	r.TableHash.transcode(c)
	r.PayoutsHash.transcode(c)
}

// Hash returns the epoch hash.
func (r *EpochRecord) Hash() Hash { return hashEncoded(tagEpochRecord, r) }

// EpochProof is a record with a certificate that names its hash, which is all that a light client needs of an epoch.
type EpochProof struct {
	// Certificate is of the previous epoch and announces Record. For the first record, it is of that record's own epoch.
	Certificate Certificate
	Record      EpochRecord
}

func (p *EpochProof) transcode(c *codec) {
	p.Certificate.transcode(c)
	p.Record.transcode(c)
}

// EpochState is a record with the values that it names by hash, which is all that a node needs of an epoch.
type EpochState struct {
	Record  EpochRecord
	Table   BondTable
	Payouts Payouts
}

func (s *EpochState) transcode(c *codec) {
	s.Record.transcode(c)
	s.Table.transcode(c)
	s.Payouts.transcode(c)
}

// VerifyApproval checks that over half of the epoch's pool signed BuildApprovalMessage for the next epoch's hash.
func (e *Epoch) VerifyApproval(nextEpochHash Hash, approval *QuorumSignature) error {
	signers, err := approval.Signers.listMembers(int(e.CheckerCount))
	if err != nil {
		return fmt.Errorf("approval: %w", err)
	}
	if majority := int(e.CheckerCount)/2 + 1; len(signers) < majority {
		return newInvalidError("%d of %d checkers approved, majority is %d", len(signers), e.CheckerCount, majority)
	}
	return e.VerifyCheckerSignature(approval.Signature, SignerGroup{Message: BuildApprovalMessage(e.chain.ID, nextEpochHash), Checkers: signers})
}
