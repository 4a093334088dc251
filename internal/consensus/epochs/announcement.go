package epochs

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// spreadDelayDivisor gives the part of a grace period for which a leader lets an approval spread, so that no vote waits for it.
const spreadDelayDivisor = 8

// Verdict is the outcome of the rule for a header's next_epoch_hash.
type Verdict uint8

// The verdicts.
const (
	// Accepted allows a prevote or a vote.
	Accepted Verdict = iota
	// Undecided means that the node is fetching the announced record, or a producer its update. OnChange runs once it has arrived.
	Undecided
	// Refused is final.
	Refused
)

// HandleApprovedEpoch verifies and syncs a record with its approval. sender may be this node.
func (f *Follower) HandleApprovedEpoch(sender wire.Peer, approved *wire.ApprovedEpoch) {
	record := &approved.Record
	hash, epoch := record.Hash(), f.proven.GetLatestEpoch()
	isNeeded := func() bool {
		return f.canExtend(record.PreviousHash) && !f.IsExpired(record.FirstNumber) && f.findRecord(hash) == nil
	}
	if !isNeeded() {
		return
	}
	f.Verify(sender, verification.Key{}, func() error { return epoch.VerifyApproval(hash, &approved.Approval) }, func() {
		if !isNeeded() {
			return
		}
		f.Write(func() error { return f.Store.PutApprovedEpoch(approved) }, func() {
			if isNeeded() {
				added := f.openCandidate(hash, record.FirstNumber)
				added.approved, added.approvalTime = approved, f.Loop.Elapsed()
				f.advance()
				f.OnChange()
			}
		})
	})
}

// CheckAnnouncement applies the rule for the next_epoch_hash of header, a child of parent. That a header repeats its
// parent's announcement is a rule of protocol.VerifyBucket.
func (f *Follower) CheckAnnouncement(header, parent *protocol.Header) Verdict {
	epoch, number, hash := f.Chain.GetChildEpoch(parent), parent.Number+1, header.NextEpochHash
	if epoch.Record == nil {
		return Accepted
	}
	if hash == (protocol.Hash{}) {
		if number >= epoch.GetClosingLimit() {
			return Refused
		}
		return Accepted
	}
	record := f.findRecord(hash)
	switch isRepeated := parent.Number >= epoch.FirstNumber && parent.NextEpochHash == hash; {
	case record == nil:
		f.requestRecord(hash)
		return Undecided
	case isRepeated && number < record.FirstNumber, epoch.CanAnnounce(record, number):
		return Accepted
	}
	return Refused
}

// CheckProposedAnnouncement is CheckAnnouncement for a prevote. The first announcement of an epoch also needs its synced
// update, so that a seal implies honest producers that can serve the bond table.
func (f *Follower) CheckProposedAnnouncement(header, parent *protocol.Header) Verdict {
	verdict := f.CheckAnnouncement(header, parent)
	if verdict == Accepted && parent.NextEpochHash != header.NextEpochHash && f.findMissingUpdate(header.NextEpochHash) != nil {
		verdict = Undecided
	}
	return verdict
}

// DescribeVerdict returns why CheckAnnouncement does not accept header, or "".
func (f *Follower) DescribeVerdict(header, parent *protocol.Header) string {
	switch verdict := f.CheckAnnouncement(header, parent); {
	case verdict == Accepted:
		return ""
	case verdict == Undecided:
		return fmt.Sprintf("height %d announces the epoch %s, whose approval this node lacks", header.Height, header.NextEpochHash)
	case header.NextEpochHash == protocol.Hash{}:
		return fmt.Sprintf("height %d is past the epoch's closing limit, and announces no next epoch", header.Height)
	}
	return fmt.Sprintf("height %d announces the epoch %s too late, or after another epoch than its own", header.Height, header.NextEpochHash)
}

// ChooseAnnouncement returns the next_epoch_hash for a child of parent. It reports false past the closing limit, while no update is approved.
func (f *Follower) ChooseAnnouncement(parent *protocol.Header) (hash protocol.Hash, isAllowed bool) {
	epoch, number := f.Chain.GetChildEpoch(parent), parent.Number+1
	if epoch.Record == nil {
		return hash, true
	} else if parent.Number >= epoch.FirstNumber && parent.NextEpochHash != hash {
		return parent.NextEpochHash, true
	}
	isClosing := number >= epoch.GetClosingLimit()
	index := slices.IndexFunc(f.candidates, func(c *candidate) bool {
		if !c.isAnnounceable() || !epoch.CanAnnounce(&c.approved.Record, number) {
			return false
		}
		hasSpread := f.Loop.Elapsed() >= c.approvalTime+min(epoch.Configuration.GetGracePeriod()/spreadDelayDivisor, time.Minute)
		return hasSpread || isClosing || !epoch.CanAnnounce(&c.approved.Record, number+1)
	})
	if index < 0 {
		return hash, !isClosing
	}
	return f.candidates[index].hash, true
}

// CanOpenChild reports whether a producer may open the child of parent, a valid sealed header that is not final yet:
// that child is in the same epoch.
func (f *Follower) CanOpenChild(parent *protocol.Header) bool {
	if parent.NextEpochHash == (protocol.Hash{}) {
		return true
	}
	record := f.findRecord(parent.NextEpochHash)
	return record != nil && parent.Number+1 < record.FirstNumber
}
