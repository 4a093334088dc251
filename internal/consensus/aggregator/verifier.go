// Package aggregator turns hosts' votes into certificates and other pool quorum signatures, and plans
// backup committees. Everything in it must be called on one eventloop.Loop, which also runs its callbacks.
//
// Votes are verified in batches. Two invalid signatures can cancel out within a batch, so only a batch's
// sum is known to be valid, and a result is always a sum of whole batches.
package aggregator

import (
	"maps"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// Verifier schedules the signature checks of all Aggregators and Collectors of one node in one epoch, which they
// receive from it. It remembers which hosts have sent an invalid signature.
type Verifier struct {
	loop  eventloop.Loop
	chain *protocol.Chain
	epoch *protocol.Epoch
	// byEpoch is shared by the results of ForEpoch, and keyed by epoch index.
	byEpoch     map[uint64]*Verifier
	workerCount int
	// isSuspect marks the hosts whose votes are verified one by one, and only by idle workers.
	isSuspect []bool

	batchQueue   []*batchJob
	suspectQueue []*hostSlot
	// runningCount includes runningSuspectCount.
	runningCount, runningSuspectCount int
	stats                             Stats
}

// Stats holds a Verifier's totals.
type Stats struct {
	DecodedCount, VerificationCount uint64
}

// NewVerifier returns a verifier of chain's latest epoch that has at most workerCount Loop.Go calls outstanding.
func NewVerifier(loop eventloop.Loop, chain *protocol.Chain, workerCount int) *Verifier {
	template := &Verifier{loop: loop, chain: chain, byEpoch: map[uint64]*Verifier{}, workerCount: max(workerCount, 1)}
	return template.ForEpoch(chain.GetLatestEpoch())
}

// ForEpoch returns the verifier of epoch, which has its own workers and suspects.
func (v *Verifier) ForEpoch(epoch *protocol.Epoch) *Verifier {
	if v.byEpoch[epoch.Index] == nil {
		maps.DeleteFunc(v.byEpoch, func(index uint64, _ *Verifier) bool { return index+1 < epoch.Index })
		v.byEpoch[epoch.Index] = &Verifier{
			loop: v.loop, chain: v.chain, epoch: epoch, byEpoch: v.byEpoch, workerCount: v.workerCount, isSuspect: make([]bool, len(epoch.Hosts)),
		}
	}
	return v.byEpoch[epoch.Index]
}

// IsSuspect reports whether host has sent an invalid signature since the verifier was created.
func (v *Verifier) IsSuspect(host int) bool { return v.isSuspect[host] }

// GetStats returns the current totals.
func (v *Verifier) GetStats() Stats { return v.stats }

// batchJob is a list of votes of one group that are verified together.
type batchJob struct {
	group *group
	votes []*hostVote
	kind  jobKind
	// parts are the queued jobs that this one merges. If its sum is invalid, they return to the queue with mustRunAlone.
	parts        []*batchJob
	mustRunAlone bool
}

type jobKind uint8

const (
	// jobEarly verifies votes before the result is within reach.
	jobEarly jobKind = iota
	// jobFlush verifies the votes that complete the result.
	jobFlush
	jobSuspect
)

// dispatch starts queued jobs on idle workers. Suspects get at most a quarter of the workers, because
// correct hosts alone can form a quorum and the node has other uses for its cores.
func (v *Verifier) dispatch() {
	for v.runningCount < v.workerCount {
		switch {
		case len(v.batchQueue) > 0:
			v.startJob(v.takeBatchJob())
		case len(v.suspectQueue) > 0 && v.runningSuspectCount < (v.workerCount+3)/4:
			slot := v.suspectQueue[0]
			v.suspectQueue[0], v.suspectQueue = nil, v.suspectQueue[1:]
			if job := slot.group.takeSuspectVote(slot); job != nil {
				v.startJob(job)
			}
		default:
			return
		}
	}
}

// takeBatchJob merges a worker's share of the queue into one job, which needs one pairing. No vote waits for a merge,
// since jobs accumulate only while all workers are busy. Only early jobs merge, because their votes are never replaced.
func (v *Verifier) takeBatchJob() *batchJob {
	job, share := v.batchQueue[0], v.batchQueue[:(len(v.batchQueue)-1)/v.workerCount+1]
	if end := slices.IndexFunc(share, func(other *batchJob) bool {
		return other.group != job.group || other.kind != jobEarly || other.mustRunAlone
	}); end >= 0 {
		share = share[:max(end, 1)]
	}
	if len(share) > 1 {
		job = &batchJob{group: job.group, kind: jobEarly, parts: slices.Clone(share)}
		for _, part := range share {
			job.votes = append(job.votes, part.votes...)
		}
	}
	clear(share)
	v.batchQueue = v.batchQueue[len(share):]
	return job
}

// requeueParts lets all workers share the bisection of a merged job.
func (v *Verifier) requeueParts(job *batchJob) {
	for _, part := range job.parts {
		part.mustRunAlone = true
	}
	if !job.group.isClosed {
		v.batchQueue = append(job.parts, v.batchQueue...)
	}
}

func (v *Verifier) startJob(job *batchJob) {
	v.countRunning(job, 1)
	message := job.group.message
	v.loop.Go(func() func() {
		verify := verifyVotes
		if job.parts != nil {
			verify = verifySum
		}
		result := verify(v.epoch.Scheme, message, job.votes)
		return func() {
			v.countRunning(job, -1)
			v.recordResult(result)
			if job.parts != nil && result.batches == nil {
				v.requeueParts(job)
			} else {
				job.group.finishJob(job, result)
			}
			v.dispatch()
		}
	})
}

func (v *Verifier) countRunning(job *batchJob, delta int) {
	v.runningCount += delta
	if job.kind == jobSuspect {
		v.runningSuspectCount += delta
	}
}

func (v *Verifier) recordResult(result *batchResult) {
	v.stats.DecodedCount += result.decodedCount
	v.stats.VerificationCount += result.verificationCount
	for _, vote := range result.invalid {
		v.isSuspect[vote.slot.host] = true
	}
}

// dropClosedGroups removes the queued work of closed groups.
func (v *Verifier) dropClosedGroups() {
	v.batchQueue = slices.DeleteFunc(v.batchQueue, func(job *batchJob) bool { return job.group.isClosed })
	v.suspectQueue = slices.DeleteFunc(v.suspectQueue, func(slot *hostSlot) bool { return slot.group.isClosed })
}
