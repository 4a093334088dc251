package blocksync

import (
	"cmp"
	"fmt"
	"time"
)

// missingBlockDelay is the time without a commit after which the next blocks count as unavailable.
const missingBlockDelay = 10 * time.Second

// recordHighestCertificate stores the highest certificate of a node that is behind. An export detects from it that the
// stored state is stale.
func (s *Syncer) recordHighestCertificate() {
	if highest := s.Backlog.highest; highest.Header.Number > s.recordedNumber && s.Backlog.IsBehind() {
		s.recordedNumber = highest.Header.Number
		s.Write(func() error {
			return cmp.Or(s.Ledger.Records.PutHighestCertificate(highest), s.Ledger.Store.Database.Sync())
		}, nil)
	}
}

// DescribeCatchUp returns the status of a node that is behind at finalNumber, with the blocks that no peer supplies.
// It suggests a restore only if isPartitioned returns false, because unreachable nodes may store those blocks.
func (s *Syncer) DescribeCatchUp(finalNumber uint64, isPartitioned func() bool) string {
	description := fmt.Sprintf("catching up from number %d to %d", finalNumber, s.Backlog.GetHighestNumber())
	if !s.Backlog.hasWaited(missingBlockDelay) || s.download != nil || len(s.fetched) > 0 || s.Follower.IsCommitting() {
		return description
	}
	first, last := s.Backlog.GetNextNumber(), s.Backlog.GetNextNumber()
	for _, pending := range s.Rebuilder.finals {
		if pending.block == nil {
			last = max(last, pending.number)
		}
	}
	remedy := "if they are deleted, restore a later backup or gateway export"
	if isPartitioned() {
		remedy = "this producer lacks a connection to a quorum of producers or of hosts, which may store them"
	}
	return fmt.Sprintf("%s: no reachable producer or host supplies block %d, and further blocks up to at least %d may be missing; %s", description, first, last, remedy)
}
