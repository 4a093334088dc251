package aggregator

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A timer interval is a quarter of the time that the pool quorum took, within these bounds.
	minTimerInterval = 25 * time.Millisecond
	maxTimerInterval = 150 * time.Millisecond
	// answerIntervals is the timeout of a committee with enough voting hosts, in intervals that are measured from the
	// seal. That is about as long as the first draw took. It doubles after every third retry, up to maxAnswerIntervals.
	answerIntervals    = 4
	maxAnswerIntervals = 16
	// assumedHostRate is the payload bytes per second that a one-core host relays and verifies. A committee is given
	// that time too: small buckets make the pool quorum early, and a needless backup of a large one slows every host.
	assumedHostRate = 5 << 20
	// A first committee gets a backup with the header unless it has a 64th of its size in spare responsive members:
	// 3 of 200. With fewer, one stalled member costs a second round.
	firstMarginDivisor = 64
	// A backup is the first draw with a 28th of its size in spare members, 7 of 200, or the best of candidateDrawCount
	// draws with a quorum. Each further draw in a certificate costs every phone a shuffle and a pairing.
	backupMarginDivisor = 28
	candidateDrawCount  = 4
)

// bucketPlan records the backups requested for one bucket.
type bucketPlan struct {
	// triedDraws and requestedDraws are bit sets. triedDraws is cleared when it holds every candidate.
	triedDraws, requestedDraws uint64
	// awaitedDraws holds the draws of the latest request.
	awaitedDraws []uint32
	retryCount   int
	// retryTime is the planner's elapsed time at which the awaited committees have had enough time.
	retryTime time.Duration
}

// planner chooses the backup committees of one list set. It always takes the lowest suitable draw, so
// producers that agree on which hosts respond request the same committees.
type planner struct {
	tally       *listSetTally
	aggregator  *Aggregator
	plans       []bucketPlan
	highestDraw uint32

	// tickInterval excludes the wait for the parent's certificate, so that one late block does not delay the
	// backups of its child. answerInterval includes it, because the buckets were relayed during that wait.
	tickInterval, answerInterval time.Duration
	// elapsed is the time since the pool quorum.
	elapsed     time.Duration
	cancelTimer func()
}

func newPlanner(tally *listSetTally) *planner {
	return &planner{tally: tally, aggregator: tally.aggregator, plans: make([]bucketPlan, tally.aggregator.epoch.BucketCount)}
}

func (a *Aggregator) getTimerInterval(startTime time.Time) time.Duration {
	return min(max(a.config.Verifier.loop.Now().Sub(startTime)/4, minTimerInterval), maxTimerInterval)
}

func (p *planner) wasRequested(draw, bucket uint32) bool {
	return p.plans[bucket].requestedDraws>>draw&1 == 1
}

// predict returns one backup for each bucket whose first committee lacks a responsive quorum with a margin.
func (p *planner) predict() []wire.Committee {
	expected, expectedCount := p.getExpectedCheckers(p.aggregator.config.Responsiveness.selectExpectedHosts(p.aggregator.epoch))
	if expectedCount < p.aggregator.epoch.PoolQuorum() {
		// No certificate is possible, so backups only add load.
		return nil
	}
	var requests []wire.Committee
	for bucket := range p.aggregator.epoch.BucketCount {
		plan := &p.plans[bucket]
		if len(plan.awaitedDraws) == 0 && p.getSurplus(0, bucket, expected) < p.getMargin(bucket, firstMarginDivisor) {
			p.awaitNextDraw(bucket, expected)
		}
		requests = appendRequests(requests, bucket, plan.awaitedDraws)
	}
	return requests
}

// start starts the timer, once. The caller waits for a pool quorum, without which no backup can help.
func (p *planner) start() {
	if p.cancelTimer == nil && p.aggregator.epoch.MaxDraws > 1 {
		p.tickInterval, p.answerInterval = p.aggregator.getTimerInterval(p.aggregator.votingStartTime), p.aggregator.getTimerInterval(p.aggregator.sealTime)
		for bucket := range p.plans {
			p.plans[bucket].retryTime = answerIntervals * p.answerInterval
		}
		p.scheduleTick()
	}
}

func (p *planner) stop() {
	if p.cancelTimer != nil {
		p.cancelTimer()
	}
}

func (p *planner) scheduleTick() {
	p.cancelTimer = p.aggregator.config.Verifier.loop.After(p.tickInterval, func() {
		p.elapsed += p.tickInterval
		p.scheduleTick()
		if requests := p.planRetries(); len(requests) > 0 {
			p.aggregator.config.RequestBackups(p.tally.listSet, requests)
		}
	})
}

// planRetries returns backups for the buckets without a quorum for which either no awaited committee has a
// quorum of hosts that voted in this block, or the timeout has expired.
func (p *planner) planRetries() []wire.Committee {
	expected, _ := p.getExpectedCheckers(p.tally.first.hasVote)
	var requests []wire.Committee
	for bucket := range p.aggregator.epoch.BucketCount {
		plan := &p.plans[bucket]
		isInTime := p.elapsed < plan.retryTime+p.getPayloadTime(bucket)
		if _, ok := p.tally.findQuorum(bucket, getClaimed); ok || isInTime && p.canReachQuorum(bucket, expected) {
			continue
		}
		// Hosts that vote in the first draw but ignore backups spoil a committee unpredictably, so a
		// bucket whose backup went unanswered gets two.
		drawCount := 1 + min(len(plan.awaitedDraws), 1)
		plan.awaitedDraws = nil
		for range drawCount {
			p.awaitNextDraw(bucket, expected)
		}
		if len(plan.awaitedDraws) == 0 && plan.triedDraws != 0 && p.elapsed >= plan.retryTime {
			// Requests or votes may have been lost, so start again from the lowest draw.
			plan.triedDraws = 0
			p.awaitNextDraw(bucket, expected)
		}
		if len(plan.awaitedDraws) > 0 {
			plan.retryTime = p.elapsed + min(time.Duration(answerIntervals)<<min(plan.retryCount/3, 8), maxAnswerIntervals)*p.answerInterval
			plan.retryCount++
			requests = appendRequests(requests, bucket, plan.awaitedDraws)
		}
	}
	return requests
}

func (p *planner) getPayloadTime(bucket uint32) time.Duration {
	if p.aggregator.descriptors == nil {
		return 0
	}
	return (time.Duration(p.aggregator.descriptors[bucket].PayloadSize) * time.Second / assumedHostRate).Truncate(p.tickInterval)
}

func (p *planner) getMargin(bucket uint32, divisor int) int {
	return len(p.aggregator.firstDraw.Committee(bucket)) / divisor
}

func (p *planner) canReachQuorum(bucket uint32, expected []bool) bool {
	for _, draw := range p.plans[bucket].awaitedDraws {
		if p.getSurplus(draw, bucket, expected) >= 0 {
			return true
		}
	}
	return p.getSurplus(0, bucket, expected) >= 0
}

// awaitNextDraw adds the lowest untried draw that has a quorum of expected checkers, preferably with a
// margin, to the bucket's awaited draws. If there is none, it does nothing.
func (p *planner) awaitNextDraw(bucket uint32, expected []bool) {
	plan := &p.plans[bucket]
	margin := p.getMargin(bucket, backupMarginDivisor)
	chosen, chosenSurplus, candidateCount := uint32(0), -1, 0
	for draw := uint32(1); draw < p.aggregator.epoch.MaxDraws && chosenSurplus < margin && candidateCount < candidateDrawCount; draw++ {
		if plan.triedDraws>>draw&1 == 1 {
			continue
		}
		surplus := p.getSurplus(draw, bucket, expected)
		if surplus > chosenSurplus {
			chosen, chosenSurplus = draw, surplus
		}
		if surplus >= 0 {
			candidateCount++
		}
	}
	if chosen > 0 {
		plan.triedDraws |= 1 << chosen
		plan.requestedDraws |= 1 << chosen
		plan.awaitedDraws = append(plan.awaitedDraws, chosen)
		p.highestDraw = max(p.highestDraw, chosen)
	}
}

// getExpectedCheckers marks and counts the checkers of the hosts that satisfy isExpected and are not suspects.
// Suspects are included if the others lack a pool quorum, since no certificate can do without them then.
func (p *planner) getExpectedCheckers(isExpected func(host int) bool) (expected []bool, count int) {
	epoch := p.aggregator.epoch
	expected = make([]bool, epoch.CheckerCount)
	for _, isSuspect := range []bool{false, true} {
		if count >= epoch.PoolQuorum() {
			break
		}
		for host := range epoch.Hosts {
			if p.aggregator.config.Verifier.isSuspect[host] == isSuspect && isExpected(host) {
				for checker, end := epoch.CheckerRange(host); checker < end; checker++ {
					expected[checker] = true
					count++
				}
			}
		}
	}
	return expected, count
}

// getSurplus returns the number of expected checkers in a committee, minus its quorum.
func (p *planner) getSurplus(draw, bucket uint32, expected []bool) int {
	committee := p.aggregator.config.Committees.Draw(draw).Committee(bucket)
	surplus := -protocol.Quorum(len(committee))
	for _, checker := range committee {
		if expected[checker] {
			surplus++
		}
	}
	return surplus
}

func appendRequests(requests []wire.Committee, bucket uint32, draws []uint32) []wire.Committee {
	for _, draw := range draws {
		requests = append(requests, wire.Committee{Draw: draw, Bucket: bucket})
	}
	return requests
}
