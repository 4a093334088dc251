package records

import (
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// pruneInterval is the time between two deletions, which keeps range tombstones rare.
	pruneInterval = 64 * time.Second
	// automaticCount selects the blocks of defaultCertificateAge or defaultVoteAge.
	automaticCount        = -1
	defaultCertificateAge = 24 * time.Hour
	defaultVoteAge        = time.Hour
)

// Retention bounds a store's disk use.
type Retention struct {
	CertificateCount  int64 `toml:"certificate_count" comment:"Final numbers whose certificates are kept. -1 keeps those of a day, and 0 keeps all."`
	VoteHeightCount   int64 `toml:"vote_height_count" comment:"Heights whose votes and void certificates are kept. -1 keeps those of an hour, and 0 keeps all."`
	SealedFraudSize   int64 `toml:"sealed_fraud_size" comment:"Bytes of fraud proofs against sealed headers. The oldest are deleted first."`
	ProposalFraudSize int64 `toml:"proposal_fraud_size" comment:"Bytes of fraud proofs against each producer's proposals. The oldest are deleted first."`
	InclusionListSize int64 `toml:"inclusion_list_size" comment:"Bytes of inclusion lists. The oldest are deleted first."`

	minCertificateAge time.Duration
}

// NewDefaultRetention keeps a day of certificates and an hour of votes.
func NewDefaultRetention() Retention {
	return Retention{CertificateCount: automaticCount, VoteHeightCount: automaticCount, SealedFraudSize: 256 << 20, ProposalFraudSize: 16 << 20, InclusionListSize: 64 << 20}
}

// NewArchiveRetention keeps every certificate and vote.
func NewArchiveRetention() Retention {
	retention := NewDefaultRetention()
	retention.CertificateCount, retention.VoteHeightCount = 0, 0
	return retention
}

// RetainAllCertificates lifts the limits on certificates and votes. It must precede any concurrent use of the store.
func (s *Store) RetainAllCertificates() {
	s.retention.CertificateCount, s.retention.VoteHeightCount = 0, 0
}

// ExtendCertificates keeps the certificates of at least minAge, whatever CertificateCount is.
func (r *Retention) ExtendCertificates(minAge time.Duration) { r.minCertificateAge = minAge }

// Validate checks each setting's range.
func (r *Retention) Validate() error {
	if min(r.CertificateCount, r.VoteHeightCount) < automaticCount {
		return fmt.Errorf("certificate_count %d and vote_height_count %d must be at least %d", r.CertificateCount, r.VoteHeightCount, automaticCount)
	}
	if min(r.SealedFraudSize, r.ProposalFraudSize, r.InclusionListSize) <= 0 {
		return fmt.Errorf("sealed_fraud_size %d, proposal_fraud_size %d and inclusion_list_size %d must be positive",
			r.SealedFraudSize, r.ProposalFraudSize, r.InclusionListSize)
	}
	return nil
}

// countRetained returns how many numbers or heights up to latest are kept, or 0 for all.
func (s *Store) countRetained(latest *protocol.Header, setting int64, defaultAge, minAge time.Duration) uint64 {
	if setting == automaticCount {
		setting, minAge = 1, max(minAge, defaultAge)
	}
	if setting == 0 || !epochstore.HasEpoch(s.chain, latest) {
		return 0
	}
	return max(uint64(setting), epochstore.CountBlocks(s.chain, latest.Number, minAge))
}

// getFirstRetained returns the first of count positions that end at latest. A count of 0 means all.
func getFirstRetained(latest, count uint64) uint64 {
	if count == 0 || latest < count {
		return 0
	}
	return latest - count + 1
}

// GetFirstNumber returns the lowest number whose certificate is within the retention.
func (s *Store) GetFirstNumber() uint64 {
	latest := &s.latest.Load().Header
	return getFirstRetained(latest.Number, s.countRetained(latest, s.retention.CertificateCount, defaultCertificateAge, s.retention.minCertificateAge))
}

// GetFirstVoteHeight returns the lowest height whose votes are within the retention.
func (s *Store) GetFirstVoteHeight() uint64 {
	latest := &s.latest.Load().Header
	return getFirstRetained(latest.Height, s.countRetained(latest, s.retention.VoteHeightCount, defaultVoteAge, 0))
}

// prune deletes certificates and votes outside the retention. The caller holds writeMutex.
func (s *Store) prune() error {
	latestNumber := s.latest.Load().Header.Number
	if latestNumber < s.prunedNumber+s.chain.GetEpoch(latestNumber).CountBlocks(pruneInterval) {
		return nil
	}
	s.prunedNumber = latestNumber
	var entries []storage.Entry
	deleteBelow := func(table byte, end uint64) {
		if end > 0 {
			entries = append(entries, storage.Entry{Key: makeKey(table), End: makeKey(table, end)})
		}
	}
	firstNumber := s.GetFirstNumber()
	var firstSequence uint64
	err := s.scanIntegers(makeKey(tableEvent), eventKeyEnd, func(sequence, number uint64) bool {
		isPruned := number < firstNumber
		if isPruned {
			firstSequence = sequence + 1
		}
		return isPruned
	})
	deleteBelow(tableEvent, firstSequence)
	deleteBelow(tableCertificate, firstNumber)
	deleteBelow(tableVotes, s.GetFirstVoteHeight())
	deleteBelow(tableVoid, s.GetFirstVoteHeight())
	if err != nil || len(entries) == 0 {
		return err
	}
	return s.database.Write(entries...)
}
