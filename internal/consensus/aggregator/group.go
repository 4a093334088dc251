package aggregator

import (
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// Smaller batches cost more verifications. Larger ones add to the latency after the last needed vote, and leave
// workers idle during a bisection (journal/vote-aggregation.md).
const (
	minBatchSize = 64
	maxBatchSize = 128
	// backupBatchSize makes the quorum of a backup committee, 134 of 200, one verification. Many of them complete together.
	backupBatchSize = 256
)

// hostSlot holds one host's votes in one group: at most three, however many it sends.
type hostSlot struct {
	group *group
	host  int
	// pending is the host's largest vote, if it has not been handed to a job.
	pending *hostVote
	// active is the vote that a job holds, or, if batch is not nil, that batch holds.
	active *hostVote
	batch  *verifiedBatch
	// claimed is the vote that group.claimed counts.
	claimed *hostVote
	// isListed and isSuspectQueued mark membership of group.pendingSlots and Verifier.suspectQueue.
	isListed, isSuspectQueued bool
	// isRejected marks a host that sent an invalid signature in this group. Its other votes are ignored.
	isRejected bool
	// isAggregate marks the slot of an active host's aggregates. withheld is an own vote that an aggregate covers.
	isAggregate bool
	withheld    *hostVote
	// members, round and isReplaced belong to a partial sum (partial_sums.go).
	members    []int
	round      int
	isReplaced bool
}

// group collects the signatures of one message: the first draw, one backup committee, or a Collector.
type group struct {
	verifier *Verifier
	message  []byte
	// onChange runs after a job has changed the counts.
	onChange func()
	// claimed counts unverified votes too, except those of suspects.
	claimed, verified signerCounts

	// assignment may be nil. aggregates is keyed by active host (aggregates.go).
	assignment *Assignment
	aggregates map[int]*hostSlot
	// partialSums is keyed by signer. A group has those or aggregates, never both.
	partialSums map[int]*hostSlot

	slots        map[int]*hostSlot
	pendingSlots []*hostSlot
	// completeSlots holds the pending votes that cover their whole host, and so are never replaced.
	completeSlots      []*hostSlot
	batches            []*verifiedBatch
	flushJobCount      int
	isBackup, isClosed bool
}

// newGroup returns an empty group. If draw is not nil, its counts are also kept per bucket.
func newGroup(verifier *Verifier, message []byte, draw *protocol.Draw, onChange func()) *group {
	bucketCount := verifier.epoch.BucketCount
	return &group{
		verifier: verifier, message: message, onChange: onChange, slots: map[int]*hostSlot{}, aggregates: map[int]*hostSlot{},
		claimed: newSignerCounts(draw, bucketCount), verified: newSignerCounts(draw, bucketCount),
	}
}

// addVote replaces the host's vote if checkers, which must be the host's own, are more than before.
// Complete votes are verified as soon as they fill a batch. The others wait for flush, so that a
// cumulative vote that is replaced in the meantime costs no cryptography.
func (g *group) addVote(host int, checkers []uint32, signature protocol.Signature, hint []byte) {
	slot := g.slots[host]
	if slot == nil {
		slot = &hostSlot{group: g, host: host}
		g.slots[host] = slot
	}
	if slot.isRejected || len(checkers) <= slot.getSize() {
		return
	}
	vote := &hostVote{slot: slot, checkers: checkers, signature: signature, hint: hint}
	if g.isCovered(host) {
		slot.withheld = vote
		return
	}
	g.setPending(slot, vote)
	g.batchIfComplete(slot, int(g.verifier.epoch.Hosts[host].CheckerCount))
	g.verifier.dispatch()
}

// batchIfComplete lets the slot's pending vote be verified early if it has checkerCount checkers, the most that it can.
func (g *group) batchIfComplete(slot *hostSlot, checkerCount int) {
	if slot.claimed == slot.pending && slot.active == nil && slot.pending.getSize() == checkerCount {
		if g.completeSlots = append(g.completeSlots, slot); len(g.completeSlots) == maxBatchSize {
			g.submit(g.completeSlots, jobEarly)
			g.completeSlots = g.completeSlots[:0]
		}
	}
}

// getSize returns the count of checkers of the slot's largest vote. The slot may be nil.
func (s *hostSlot) getSize() int {
	if s == nil {
		return 0
	}
	return max(s.pending.getSize(), s.active.getSize(), s.withheld.getSize())
}

func (v *hostVote) getSize() int {
	if v == nil {
		return 0
	}
	return len(v.checkers)
}

func (g *group) setPending(slot *hostSlot, vote *hostVote) {
	slot.pending = vote
	if g.verifier.isSuspect[slot.host] {
		g.queueSuspect(slot)
		return
	}
	g.setClaimed(slot, vote)
	if !slot.isListed {
		slot.isListed, g.pendingSlots = true, append(g.pendingSlots, slot)
	}
}

func (g *group) setClaimed(slot *hostSlot, vote *hostVote) {
	g.claimed.add(slot.claimed, -1)
	g.claimed.add(vote, 1)
	slot.claimed = vote
}

// queueSuspect moves the slot's pending vote to the suspects' queue, and stops counting it. It drops an aggregate.
func (g *group) queueSuspect(slot *hostSlot) {
	g.setClaimed(slot, slot.active)
	if slot.isAggregate {
		slot.pending = nil
		g.restoreMembers(slot)
	} else if !slot.isSuspectQueued {
		slot.isSuspectQueued, g.verifier.suspectQueue = true, append(g.verifier.suspectQueue, slot)
	}
}

// flush verifies every pending vote, unless an earlier flush is still running. The owner calls it while
// the claimed counts would complete its result and the verified counts do not.
func (g *group) flush() {
	// A pass that drops an aggregate makes other votes pending.
	for g.flushJobCount == 0 && len(g.pendingSlots) > 0 {
		// Replacing a verified vote returns the rest of its batch to pendingSlots, to be verified in this flush.
		for i := 0; i < len(g.pendingSlots); i++ {
			if slot := g.pendingSlots[i]; slot.pending != nil && !g.verifier.isSuspect[slot.host] {
				g.invalidateBatch(slot.batch)
			}
		}
		slots := g.pendingSlots
		g.pendingSlots, g.completeSlots = nil, nil
		for _, slot := range slots {
			slot.isListed = false
		}
		g.submit(slots, jobFlush)
	}
	g.verifier.dispatch()
}

// submit queues jobs for those of slots that have a pending vote and no active one.
func (g *group) submit(slots []*hostSlot, kind jobKind) {
	var votes []*hostVote
	for _, slot := range slots {
		if slot.pending != nil && g.verifier.isSuspect[slot.host] {
			g.queueSuspect(slot)
		} else if slot.pending != nil && slot.active == nil {
			slot.active, slot.pending = slot.pending, nil
			votes = append(votes, slot.active)
		}
	}
	batchSize := maxBatchSize
	if g.isBackup {
		batchSize = backupBatchSize
	} else if kind == jobFlush {
		// Splitting pays only while workers are idle.
		idleCount := max(g.verifier.workerCount-g.verifier.runningCount-len(g.verifier.batchQueue), 1)
		batchSize = min(max((len(votes)-1)/idleCount+1, minBatchSize), maxBatchSize)
	}
	for chunk := range slices.Chunk(votes, batchSize) {
		g.verifier.batchQueue = append(g.verifier.batchQueue, &batchJob{group: g, votes: chunk, kind: kind})
		if kind == jobFlush {
			g.flushJobCount++
		}
	}
}

// invalidateBatch stops counting batch, which may be nil, as verified, and makes its votes pending again.
func (g *group) invalidateBatch(batch *verifiedBatch) {
	if batch == nil {
		return
	}
	g.batches = slices.DeleteFunc(g.batches, func(other *verifiedBatch) bool { return other == batch })
	for _, vote := range batch.votes {
		slot := vote.slot
		g.verified.add(vote, -1)
		slot.active, slot.batch = nil, nil
		if slot.pending == nil {
			slot.pending = vote
		}
		g.setPending(slot, slot.pending)
	}
}

// takeSuspectVote returns the job for a slot at the head of the suspects' queue, or nil.
func (g *group) takeSuspectVote(slot *hostSlot) *batchJob {
	// A suspect may replace its vote only if that disturbs no other host's.
	if slot.pending != nil && slot.batch != nil && len(slot.batch.votes) == 1 {
		g.invalidateBatch(slot.batch)
	}
	slot.isSuspectQueued = false
	if slot.pending == nil || slot.active != nil {
		return nil
	}
	slot.active, slot.pending = slot.pending, nil
	return &batchJob{group: g, votes: []*hostVote{slot.active}, kind: jobSuspect}
}

func (g *group) finishJob(job *batchJob, result *batchResult) {
	if g.isClosed {
		return
	}
	if job.kind == jobFlush {
		g.flushJobCount--
	}
	for _, vote := range result.invalid {
		slot := vote.slot
		slot.active, slot.pending, slot.isRejected = nil, nil, true
		if g.setClaimed(slot, nil); slot.isAggregate {
			g.restoreMembers(slot)
		}
	}
	g.batches = append(g.batches, result.batches...)
	for _, batch := range result.batches {
		for _, vote := range batch.votes {
			slot := vote.slot
			slot.batch = batch
			g.verified.add(vote, 1)
			g.setClaimed(slot, vote)
			if slot.pending != nil {
				g.setPending(slot, slot.pending)
			}
		}
	}
	for _, vote := range job.votes {
		g.withholdIfCovered(vote.slot)
	}
	g.onChange()
}

// collectVerified passes each verified checker to addSigner, and returns signatures that sum to their aggregate.
func (g *group) collectVerified(addSigner func(checker uint32)) []protocol.Point {
	sums := make([]protocol.Point, len(g.batches))
	for i, batch := range g.batches {
		sums[i] = batch.sum
		for _, vote := range batch.votes {
			for _, checker := range vote.checkers {
				addSigner(checker)
			}
		}
	}
	return sums
}
