package aggregator

import "github.com/sitarapay/bucketchain/protocol"

// Limits for backup votes that answer other producers' requests. They bound the memory and the shuffles
// that a host can cause. A dropped vote is sent again if this producer requests its committee.
const (
	// unrequestedDrawWindow is how far beyond the highest requested draw such a vote may be.
	unrequestedDrawWindow = 8
	// unrequestedVotesPerBucket times the number of buckets that a host can sit in is its limit.
	unrequestedVotesPerBucket = 4
)

// backupGroup holds the votes of one backup committee.
type backupGroup struct {
	*group
	draw uint32
}

// listSetTally holds the votes for one list set.
type listSetTally struct {
	aggregator *Aggregator
	listSet    protocol.ListSet
	hash       protocol.Hash
	first      *group
	// backups holds each bucket's groups, in order of creation.
	backups [][]backupGroup
	// unrequestedCounts holds the number of unrequested backup committees in which each host has a slot.
	unrequestedCounts map[int]int
	planner           *planner
}

func newListSetTally(aggregator *Aggregator, listSet protocol.ListSet) *listSetTally {
	t := &listSetTally{
		aggregator: aggregator, listSet: listSet, hash: listSet.Hash(),
		backups: make([][]backupGroup, aggregator.epoch.BucketCount), unrequestedCounts: map[int]int{},
	}
	t.first = newGroup(aggregator.config.Verifier, t.buildMessage(0), aggregator.firstDraw, t.advance)
	t.first.assignment, t.planner = aggregator.config.Assignment, newPlanner(t)
	return t
}

func (t *listSetTally) buildMessage(draw uint32) []byte {
	a := t.aggregator
	return a.config.Verifier.chain.BuildVoteMessage(a.headerHash, a.config.Committees.Seed, t.hash, draw)
}

func (t *listSetTally) addVote(host int, vote hintedVote) {
	target := t.first
	if vote.Draw > 0 {
		target = t.admitBackupVote(host, vote.Vote)
	}
	if target == nil {
		return
	}
	if vote.isAggregate {
		target.addAggregate(host, vote.Checkers, vote.Signature, vote.hint)
	} else {
		target.addVote(host, vote.Checkers, vote.Signature, vote.hint)
	}
	t.advance()
}

// admitBackupVote returns the group of a backup vote, or nil if it spans buckets or exceeds the limits.
func (t *listSetTally) admitBackupVote(host int, vote *protocol.Vote) *group {
	if vote.Draw > t.planner.highestDraw+unrequestedDrawWindow {
		return nil
	}
	a := t.aggregator
	draw := a.config.Committees.Draw(vote.Draw)
	bucket, _ := draw.Locate(vote.Checkers[0])
	for _, checker := range vote.Checkers[1:] {
		if other, _ := draw.Locate(checker); other != bucket {
			return nil
		}
	}
	var target *group
	for _, backup := range t.backups[bucket] {
		if backup.draw == vote.Draw {
			target = backup.group
		}
	}
	if !t.planner.wasRequested(vote.Draw, bucket) && (target == nil || target.slots[host] == nil && target.aggregates[host] == nil) {
		if t.unrequestedCounts[host] >= unrequestedVotesPerBucket*min(a.config.Assignment.CountCheckers(a.epoch, host), int(a.epoch.BucketCount)) {
			return nil
		}
		t.unrequestedCounts[host]++
	}
	if target == nil {
		target = newGroup(a.config.Verifier, t.buildMessage(vote.Draw), nil, t.advance)
		target.isBackup, target.assignment = true, a.config.Assignment
		t.backups[bucket] = append(t.backups[bucket], backupGroup{target, vote.Draw})
	}
	return target
}

// findQuorum returns the committee of bucket that has a quorum by the selected counts. It prefers the
// lowest draw, since each distinct draw costs a light client a shuffle and a pairing.
func (t *listSetTally) findQuorum(bucket uint32, getCounts countSelector) (found backupGroup, ok bool) {
	// A bucket's committee has the same size in every draw.
	quorum := protocol.Quorum(len(t.aggregator.firstDraw.Committee(bucket)))
	if getCounts(t.first).byBucket[bucket] >= quorum {
		return backupGroup{t.first, 0}, true
	}
	for _, backup := range t.backups[bucket] {
		if getCounts(backup.group).total >= quorum && (!ok || backup.draw < found.draw) {
			found, ok = backup, true
		}
	}
	return found, ok
}

func (t *listSetTally) isComplete(getCounts countSelector) bool {
	if getCounts(t.first).total < t.aggregator.epoch.PoolQuorum() {
		return false
	}
	for bucket := range t.aggregator.epoch.BucketCount {
		if _, ok := t.findQuorum(bucket, getCounts); !ok {
			return false
		}
	}
	return true
}

// advance runs after every change of the counts.
func (t *listSetTally) advance() {
	if t.first.claimed.total < t.aggregator.epoch.PoolQuorum() {
		return
	}
	if t.isComplete(getVerified) {
		certificate := t.buildCertificate()
		t.aggregator.Stop()
		t.aggregator.config.OnCertificate(certificate)
		return
	}
	t.planner.start()
	if t.isComplete(getClaimed) {
		t.first.flush()
	}
	// A backup that has its votes is verified at once, while other buckets may still be waiting for theirs.
	for bucket := range t.aggregator.epoch.BucketCount {
		if len(t.backups[bucket]) == 0 {
			continue
		}
		if found, ok := t.findQuorum(bucket, getClaimed); ok && found.draw > 0 {
			if _, isVerified := t.findQuorum(bucket, getVerified); !isVerified {
				found.flush()
			}
		}
	}
}

func (t *listSetTally) buildCertificate() *protocol.Certificate {
	a := t.aggregator
	certificate := &protocol.Certificate{
		Header: a.config.Sealed.Header, Seal: a.config.Sealed.Seal, ListSet: t.listSet,
		Signers: protocol.NewBitmap(int(a.epoch.CheckerCount)),
	}
	sums := t.first.collectVerified(certificate.Signers.Set)
	for bucket := range a.epoch.BucketCount {
		found, _ := t.findQuorum(bucket, getVerified)
		if found.draw == 0 {
			continue
		}
		draw := a.config.Committees.Draw(found.draw)
		signers := protocol.NewBitmap(len(draw.Committee(bucket)))
		sums = append(sums, found.collectVerified(func(checker uint32) {
			_, position := draw.Locate(checker)
			signers.Set(position)
		})...)
		certificate.Backups = append(certificate.Backups, protocol.Backup{Bucket: bucket, Draw: found.draw, Signers: signers})
	}
	certificate.Signature = a.epoch.Scheme.EncodeSignature(a.epoch.Scheme.Aggregate(sums))
	return certificate
}

func (t *listSetTally) close() {
	t.first.isClosed = true
	for _, backups := range t.backups {
		for _, backup := range backups {
			backup.isClosed = true
		}
	}
	t.planner.stop()
	t.first.verifier.dropClosedGroups()
}
