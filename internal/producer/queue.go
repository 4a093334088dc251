package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
)

// maxQueuedJobs is the count of one peer's jobs that may wait. It exceeds the lists of two anchors.
const maxQueuedJobs = 40

// hostBanDuration is how long a host's data is not verified after a failed check, which no honest host causes.
// Otherwise hundreds of dishonest hosts could delay each job of a producer by one verification each.
const hostBanDuration = 30 * time.Second

// job is work that a peer's message causes.
type job struct {
	// isNeeded, if not nil, runs on the loop when the job is queued and again before it starts.
	isNeeded func() bool
	// work is the argument of eventloop.Loop.Go.
	work func() func()
}

// fairQueue runs one job at a time and alternates between peers, so a flooding peer delays another by one job.
type fairQueue struct {
	loop eventloop.Loop
	jobs map[wire.Peer][]job
	// order holds the keys of jobs, next peer first.
	order     []wire.Peer
	isRunning bool
}

func newFairQueue(loop eventloop.Loop) *fairQueue {
	return &fairQueue{loop: loop, jobs: map[wire.Peer][]job{}}
}

// push queues next, or drops it if sender has maxQueuedJobs.
func (q *fairQueue) push(sender wire.Peer, next job) {
	if len(q.jobs[sender]) >= maxQueuedJobs || next.isNeeded != nil && !next.isNeeded() {
		return
	}
	if len(q.jobs[sender]) == 0 {
		q.order = append(q.order, sender)
	}
	q.jobs[sender] = append(q.jobs[sender], next)
	q.startNext()
}

func (q *fairQueue) startNext() {
	for !q.isRunning && len(q.order) > 0 {
		next := q.pop()
		if next.isNeeded != nil && !next.isNeeded() {
			continue
		}
		q.isRunning = true
		q.loop.Go(func() func() {
			completion := next.work()
			return func() {
				if completion != nil {
					completion()
				}
				q.isRunning = false
				q.startNext()
			}
		})
	}
}

func (q *fairQueue) pop() job {
	sender := q.order[0]
	jobs := q.jobs[sender]
	next := jobs[0]
	jobs[0], q.order = job{}, q.order[1:]
	if len(jobs) == 1 {
		delete(q.jobs, sender)
	} else {
		q.jobs[sender], q.order = jobs[1:], append(q.order, sender)
	}
	return next
}

// verify queues a check of sender's data, and runs onValid on the loop if it passes.
func (p *Producer) verify(sender wire.Peer, isNeeded func() bool, check func() error, onValid func()) {
	isAllowed := func() bool { return p.uptime >= p.bannedUntil[sender] && isNeeded() }
	p.verifications.push(sender, job{isNeeded: isAllowed, work: func() func() {
		if err := check(); err != nil {
			return func() {
				if !sender.IsProducer(p.chain) {
					p.bannedUntil[sender] = p.uptime + hostBanDuration
				}
				p.reportInvalidMessage(sender, err)
			}
		}
		return onValid
	}})
}

func (p *Producer) reportInvalidMessage(sender wire.Peer, err error) {
	p.metrics.invalidMessages.Inc()
	p.logger.Debug("invalid peer message", "peer", sender, "error", err)
}
