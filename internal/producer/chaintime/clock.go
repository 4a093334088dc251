// Package chaintime keeps a producer from sealing a timestamp that hosts will refuse, even if its own clock is ahead.
//
// The reference time advances with the monotonic clock, from the final timestamps, the clocks of a pool quorum, or the
// reference times of over a third of the producers.
// Hosts are queried only while a timestamp is too far ahead of it, so an ordinary block causes no message.
package chaintime

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/liveness"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// minTolerance covers the delay of a certificate or an answer on a chain with a small max_clock_drift_ms.
	minTolerance  = time.Second
	queryInterval = 500 * time.Millisecond
	// maxAnswerAge is the time after which a host's answer is ignored, because its clock may have been corrected.
	maxAnswerAge = 10 * time.Second
	// sweepRoundCount rounds reach every leaf, well within maxAnswerAge, unless each would have under minRoundLeafCount.
	sweepRoundCount, minRoundLeafCount = 14, 256
	// sortDelayPerHost is about 30 times the cost of sorting one answer, which bounds the sorts' share of the loop.
	sortDelayPerHost = 25 * time.Microsecond
	// stepDelay is how long a forward step of the own clock must last before hosts may confirm it, because they may
	// share its time source.
	stepDelay   = 30 * time.Second
	logInterval = time.Minute
	// maxUnixMS keeps sums of times from overflowing.
	maxUnixMS = 1 << 60
)

// reading is a Unix time in milliseconds, and the value of Loop.Elapsed at which it was observed.
type reading struct {
	unixMS  int64
	elapsed time.Duration
}

func (r *reading) isCurrent(elapsed time.Duration) bool { return elapsed-r.elapsed <= maxAnswerAge }

// Clock is a producer's reference time. Its methods run on the loop.
type Clock struct {
	*environment.Environment
	liveness *liveness.Table
	final    reading
	// own is the latest reading of the own clock. stepEnd is the value of Loop.Elapsed at which its last step is stepDelay old.
	own     reading
	stepEnd time.Duration
	// epoch is the one whose hosts get the queries. neededMS is the time that the latest round should confirm.
	epoch                 *membership.Epoch
	answers               *pool.Answers[reading]
	queries               *pool.Collection
	neededMS, toleranceMS int64
	nextLog               time.Duration
	// quorumAnswer, unless it is nil, stands for the answers until Loop.Elapsed reaches nextSort.
	quorumAnswer *reading
	nextSort     time.Duration
}

// New returns the clock of a producer whose latest final header is head.
func New(environment *environment.Environment, liveness *liveness.Table, head *protocol.Header) *Clock {
	c := &Clock{Environment: environment, liveness: liveness, own: reading{unixMS: maxUnixMS}}
	c.ObserveFinal(head)
	return c
}

// readOwnTime reads the own clock, and notes a forward step since the last reading.
func (c *Clock) readOwnTime() int64 {
	unixMS := max(c.Loop.Now().UnixMilli(), 0)
	if unixMS > c.extrapolateTime(c.own)+c.toleranceMS {
		c.stepEnd = c.Loop.Elapsed() + stepDelay
	}
	c.own = reading{unixMS, c.Loop.Elapsed()}
	return unixMS
}

// extrapolateTime returns the time of r, plus the monotonic time since then.
func (c *Clock) extrapolateTime(r reading) int64 {
	return r.unixMS + (c.Loop.Elapsed() - r.elapsed).Milliseconds()
}

// ObserveFinal takes a new final head. An old timestamp does not lower the reference time, but the own clock does, so
// that the error of the monotonic clock does not accumulate.
func (c *Clock) ObserveFinal(head *protocol.Header) {
	if epoch := c.Directory.GetChildEpoch(head); c.epoch == nil || epoch.Base != c.epoch.Base {
		c.startQueries(epoch)
	}
	c.final = reading{max(int64(min(head.TimestampMS, maxUnixMS)), min(c.extrapolateTime(c.final), c.readOwnTime())), c.Loop.Elapsed()}
}

// startQueries forgets the answers of any earlier epoch.
func (c *Clock) startQueries(epoch *membership.Epoch) {
	c.epoch, c.toleranceMS, c.answers = epoch, max(epoch.MaxClockDrift()/2, minTolerance).Milliseconds(), pool.NewAnswers[reading](epoch)
	c.quorumAnswer = nil
	c.queries = c.CollectQuorum(pool.Query{
		Epoch: epoch, BuildRequest: func() wire.Message { return &wire.ClockQuery{} }, Backoff: pool.Backoff{Initial: queryInterval, Max: queryInterval},
		MaxLeafCount: max(len(epoch.Hosts)/sweepRoundCount, minRoundLeafCount),
		IsMissing: func(host int) bool {
			answer := c.answers.GetAnswer(host)
			return answer == nil || !answer.isCurrent(c.Loop.Elapsed()) || c.extrapolateTime(*answer) < c.neededMS
		},
	})
}

// HandleAnswer takes the answer of any peer.
func (c *Clock) HandleAnswer(sender wire.Peer, answer *wire.ClockAnswer) {
	c.answers.SetAnswer(sender, &reading{min(max(answer.UnixMS, 0), maxUnixMS), c.Loop.Elapsed()})
}

// HandleConnect repeats a running query to peer, because a host that was absent may complete the quorum.
func (c *Clock) HandleConnect(peer wire.Peer) {
	if !c.queries.IsDue(c.Uptime) {
		c.queries.ResendRequest(peer)
	}
}

// getQuorumTime returns the latest time that the clocks of a pool quorum have reached, if one has answered.
// No answer counts within stepDelay of a step of the own clock.
func (c *Clock) getQuorumTime() (unixMS int64, exists bool) {
	if c.isStepRecent() {
		return 0, false
	}
	if elapsed := c.Loop.Elapsed(); c.quorumAnswer == nil || elapsed >= c.nextSort {
		c.nextSort = elapsed + time.Duration(len(c.epoch.Hosts))*sortDelayPerHost
		c.quorumAnswer = c.answers.FindQuorumAnswer(func(answer *reading) bool { return answer.isCurrent(elapsed) }, func(a, b *reading) int {
			return cmp.Compare(b.unixMS-b.elapsed.Milliseconds(), a.unixMS-a.elapsed.Milliseconds())
		})
	}
	if c.quorumAnswer == nil {
		return 0, false
	}
	return c.extrapolateTime(*c.quorumAnswer), true
}

func (c *Clock) isStepRecent() bool {
	c.readOwnTime()
	return c.Loop.Elapsed() < c.stepEnd
}

// GetLocalReference returns wire.Heartbeat.ReferenceMS. It omits other producers' values, so that none returns to its origin.
func (c *Clock) GetLocalReference() int64 {
	finalTime := c.extrapolateTime(c.final)
	if c.readOwnTime()-c.toleranceMS <= finalTime {
		return finalTime
	}
	quorumTime, _ := c.getQuorumTime()
	return max(finalTime, quorumTime)
}

// getProducersTime returns the latest reference time that more other producers than can be faulty have reached, or 0.
// None counts within stepDelay of a step of the own clock, because a producer that has not seen the step takes the hosts' time.
func (c *Clock) getProducersTime() int64 {
	if c.isStepRecent() {
		return 0
	}
	var times []int64
	for _, producer := range c.liveness.ListOthers() {
		if heartbeat := c.liveness.GetHeartbeat(producer); heartbeat != nil {
			times = append(times, heartbeat.ReferenceMS)
		}
	}
	if slices.Sort(times); len(times) <= c.epoch.GetFaultLimit() {
		return 0
	}
	return times[len(times)-1-c.epoch.GetFaultLimit()]
}

// confirmTime reports whether the reference time has reached unixMS. The hosts' clocks get one more tolerance, because
// they vote within two.
// If not, it queries the hosts that have not reported so.
func (c *Clock) confirmTime(unixMS int64) bool {
	if unixMS <= c.extrapolateTime(c.final) {
		return true
	}
	if quorumTime, exists := c.getQuorumTime(); exists && unixMS <= quorumTime+c.toleranceMS || unixMS <= c.getProducersTime() {
		return true
	}
	if !c.isStepRecent() {
		c.neededMS = unixMS
		c.queries.Poll(c.Uptime)
	}
	return false
}

// Tick queries the hosts before a block needs their answers.
func (c *Clock) Tick() { c.confirmTime(c.readOwnTime() - c.toleranceMS) }

// ChooseTimestamp returns the time for this producer's proposal: its own if that is at most one tolerance ahead of the
// reference time, and otherwise the reference time. While that needs more answers, it returns 0 and false.
func (c *Clock) ChooseTimestamp() (timestampMS uint64, isKnown bool) {
	ownTime, finalTime := c.readOwnTime(), c.extrapolateTime(c.final)
	if c.confirmTime(ownTime - c.toleranceMS) {
		return uint64(ownTime), true
	}
	quorumTime, exists := c.getQuorumTime()
	if !exists && !c.isStepRecent() {
		return 0, false
	}
	referenceTime := max(quorumTime, finalTime, c.getProducersTime())
	if exists && c.IsTimerDue(&c.nextLog, logInterval) {
		c.Logger.Warn("the clock is ahead of the hosts' clocks, so proposals take their time", "lead_ms", ownTime-referenceTime)
	}
	return uint64(referenceTime), true
}

// ConfirmTimestamp reports whether a proposal's timestampMS, which is near the own clock, is at most two tolerances ahead
// of the reference time. The second one covers the difference between the leader's reference time and this one.
func (c *Clock) ConfirmTimestamp(timestampMS uint64) bool {
	return c.confirmTime(int64(timestampMS) - 2*c.toleranceMS)
}

// DescribeMissingAnswers tells why ChooseTimestamp has no result, or returns "".
func (c *Clock) DescribeMissingAnswers() string {
	if _, isKnown := c.ChooseTimestamp(); isKnown {
		return ""
	}
	return fmt.Sprintf("the next timestamp needs the clocks of %d checkers, and fewer have answered", c.epoch.PoolQuorum())
}
