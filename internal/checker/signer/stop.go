package signer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// RecordLastNumber durably forbids signing for any number above lastNumber, and returns that limit. With nil it
// takes the lowest true one: the highest number that the host may have voted on, or finalNumber if that is higher.
// The host must be stopped.
func RecordLastNumber(fileSystem storage.FileSystem, chain *protocol.Chain, nodeKey protocol.PublicKey, finalNumber uint64, lastNumber *uint64) (_ uint64, err error) {
	if _, err := fileSystem.ReadFile(exportMarkerName); !errors.Is(err, fs.ErrNotExist) {
		return 0, cmp.Or(err, newRefusal("the signing record was exported, so the host may have voted elsewhere since; "+
			"pass its current directory as --data-dir, or import the export here if the host never ran from it"))
	}
	log, stored, err := openRecord(fileSystem, chain, nodeKey, slog.Default())
	if err != nil {
		return 0, err
	}
	if log != nil {
		defer func() { err = errors.Join(err, log.Close()) }()
	}
	if stored.IsPartial {
		return 0, newRefusal("the signing record is lost, so the host does not know its votes")
	}
	if stored.IsForced {
		return 0, newRefusal("the signing record is from 'record create' and has no vote, so the host does not know its votes")
	}
	votedNumber := max(stored.getVotedNumberLimit(), finalNumber)
	limit := *cmp.Or(lastNumber, &votedNumber)
	if limit < votedNumber {
		return 0, newRefusal("the host may have voted on number %d, which is above %d", votedNumber, limit)
	}
	stored.merge(&record{ChainID: chain.ID, LastNumber: &limit})
	return *stored.LastNumber, log.Replace(stored.encode())
}

// getVotedNumberLimit covers a record from recovery, which lacks the earlier votes. They are on numbers below MinNumber.
func (r *record) getVotedNumberLimit() uint64 { return max(r.VotedNumber, max(r.MinNumber, 1)-1) }

func (r *record) checkLastNumber(number uint64) error {
	if r.LastNumber != nil && number > *r.LastNumber {
		return newRefusal("the host's stop statement ends the chain at number %d", *r.LastNumber)
	}
	return nil
}

// GetLastNumber returns the last number of the host's stop statement, or nil. The caller must not modify it.
func (s *Signer) GetLastNumber() *uint64 { return s.record.LastNumber }

// IsLowerLastNumber reports whether RestoreLastNumber would have an effect.
func (s *Signer) IsLowerLastNumber(lastNumber uint64) bool {
	return s.record.LastNumber == nil || lastNumber < *s.record.LastNumber
}

// RestoreLastNumber applies the last number of a stop statement that the record may lack.
func (s *Signer) RestoreLastNumber(lastNumber uint64) {
	if s.IsLowerLastNumber(lastNumber) {
		s.options.Logger.Warn("restored the last number of this host's stop statement", "last_number", lastNumber)
		s.applyOrDefer(&record{LastNumber: &lastNumber})
	}
}

// GetLimit returns the host's signed last number, or nil without a stop statement or outside the pool.
func (s *Signer) GetLimit() *wire.SigningLimit {
	if lastNumber := s.record.LastNumber; lastNumber != nil && (s.limit == nil || s.limit.LastNumber != *lastNumber) {
		if keys := s.GetKeys(s.limitEpoch); keys.Err == nil {
			s.limit = &wire.SigningLimit{LastNumber: *lastNumber, Signature: keys.Sign(s.buildLimitMessage(*lastNumber), keys.Checkers), PoolNumber: s.limitPoolNumber}
		}
	}
	return s.limit
}

// VerifyLimit checks that the host with an index in epoch has signed limit. It is safe for concurrent use.
func (s *Signer) VerifyLimit(epoch *protocol.Epoch, host int, limit *wire.SigningLimit) error {
	return epoch.VerifyCheckerSignature(limit.Signature, protocol.SignerGroup{Message: s.buildLimitMessage(limit.LastNumber), Checkers: epoch.AppendCheckers(nil, host)})
}

func (s *Signer) buildLimitMessage(lastNumber uint64) []byte {
	return s.options.Chain.GetLatestEpoch().BuildVersionedMessage("limit", binary.BigEndian.AppendUint64(nil, lastNumber))
}

// HasLimits reports whether the record has the last number of this host or of any other.
func (s *Signer) HasLimits() bool {
	return s.record.LastNumber != nil || len(s.record.PeerLimits)+len(s.record.RetiredLimits) > 0
}

// NeedsLimitCopies reports whether the host has a last number that no pool quorum is known to store.
func (s *Signer) NeedsLimitCopies() bool {
	r := s.record
	return s.GetLimit() != nil && (r.CopiedLastNumber == nil || *r.CopiedLastNumber != *r.LastNumber || r.CopiedPoolNumber < s.limitPoolNumber)
}

// RecordLimitCopies notes that a pool quorum stores the last number.
func (s *Signer) RecordLimitCopies() {
	s.applyOrDefer(&record{CopiedLastNumber: s.record.LastNumber, CopiedPoolNumber: s.limitPoolNumber})
}

// GetPeerLimit returns the stored limit of another host, or nil.
func (s *Signer) GetPeerLimit(host int) *wire.SigningLimit {
	if limit, isStored := s.record.PeerLimits[host]; isStored && limit.PoolNumber == s.limitPoolNumber {
		return &limit
	}
	return nil
}

// IsLowerLimit reports whether limit is below the stored one of host, which may be this host.
func (s *Signer) IsLowerLimit(host int, limit *wire.SigningLimit) bool {
	if host == s.GetKeys(s.limitEpoch).Host {
		return s.IsLowerLastNumber(limit.LastNumber)
	}
	return s.record.isLowerPeerLimit(host, limit)
}

// StorePeerLimit stores the verified limit of another host.
func (s *Signer) StorePeerLimit(host int, limit *wire.SigningLimit) {
	s.applyOrDefer(&record{PeerLimits: map[int]wire.SigningLimit{host: *limit}})
}

// ListLimitHosts returns the other hosts whose limit is stored.
func (s *Signer) ListLimitHosts() protocol.Bitmap {
	hosts := protocol.NewBitmap(len(s.limitEpoch.Hosts))
	for host, limit := range s.record.PeerLimits {
		if limit.PoolNumber == s.limitPoolNumber && host >= 0 && host < len(s.limitEpoch.Hosts) { // An import can have any index.
			hosts.Set(uint32(host))
		}
	}
	return hosts
}

func (r *record) isLowerPeerLimit(host int, limit *wire.SigningLimit) bool {
	stored, isStored := r.PeerLimits[host]
	return !isStored || cmp.Or(cmp.Compare(stored.PoolNumber, limit.PoolNumber), cmp.Compare(limit.LastNumber, stored.LastNumber)) < 0
}
