// Package health decides, for every role, whether a node is ready and whether finality is stalled, and names the cause.
//
// A node is ready if its role sets no NotReadyReason and it serves a current head: one that it learned after its start,
// that did not arrive late (age.go), and that is younger than the stall timeout.
package health

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// Finality is stalled after stallIntervalCount block intervals plus lagSlack without a new head, and at least minStallTimeout.
	stallIntervalCount = 4
	minStallTimeout    = 2 * time.Second
	tickInterval       = 100 * time.Millisecond
	// pauseThreshold is the time without a tick after which the loop's state is out of date.
	// It stays so for at least resumeDelay, in which the queued messages arrive.
	pauseThreshold = time.Second
	resumeDelay    = 300 * time.Millisecond
	// reachabilityInterval is the time between two counts of the reachable peers, and is added for every hostsPerReachabilityInterval hosts.
	reachabilityInterval         = 500 * time.Millisecond
	hostsPerReachabilityInterval = 2048
	// logInterval is the time between two log lines about a fault that continues.
	logInterval = 10 * time.Second
)

// Options are a Monitor's dependencies.
type Options struct {
	Chain *protocol.Chain
	// Directory assigns the handles. If it is nil, they are the genesis positions.
	Directory *membership.Directory
	Self      wire.Peer
	Loop      eventloop.Loop
	Logger    *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// IsReachable runs on the loop, and reports whether another node is connected and, as far as the role knows, voting.
	// It is nil if the role cannot tell. The monitor then names no missing node, and exports no reachability.
	IsReachable func(wire.Peer) bool
	// MaxClockLag is how far ahead of the node's clock the role accepts a timestamp.
	MaxClockLag time.Duration
}

// RoleState is what a role reports about itself.
type RoleState struct {
	// Height is the lowest undecided height, and IsSealed reports a sealed header at it.
	Height   uint64
	IsSealed bool
	// IsDecided reports that the outcome of Height is known, but not synced.
	IsDecided bool
	// NotReadyReason tells why the role does not do its work, or is empty.
	NotReadyReason string
}

// Monitor follows one node's health. Its Get and Is methods are safe for concurrent use, and the others run on the loop.
type Monitor struct {
	options     Options
	startNumber uint64
	lateness    *Lateness
	// nextReachabilityTime and nextLogTime belong to the loop. nextLogTime is 0 unless a logged fault continues.
	nextReachabilityTime, nextLogTime time.Duration

	mutex        sync.RWMutex
	number       uint64
	age          ageEstimator
	role         RoleState
	reachability reachability
	// tickTime and resumeTime are the monotonic times of the last tick and of the end of the last pause, or 0.
	tickTime, resumeTime time.Duration
}

// GetMaxLag returns the longest time that a healthy chain takes for the block after headNumber, or for a receipt.
func GetMaxLag(chain *protocol.Chain, headNumber uint64) time.Duration {
	return chain.GetHeadInterval(headNumber) + lagSlack
}

// GetStallTimeout returns the time without a child of headNumber after which finality is stalled.
func GetStallTimeout(chain *protocol.Chain, headNumber uint64) time.Duration {
	return max(stallIntervalCount*chain.GetHeadInterval(headNumber)+lagSlack, minStallTimeout)
}

// NewMonitor returns the monitor of a node whose disk has startNumber as its latest final number.
func NewMonitor(options Options, startNumber uint64) *Monitor {
	options.Directory = options.Directory.Bind(options.Chain)
	now := options.Loop.Elapsed()
	m := &Monitor{
		options: options, startNumber: startNumber,
		number: startNumber, age: ageEstimator{maxLag: GetMaxLag(options.Chain, startNumber), arrivalTime: now, timestamp: options.Loop.Now()}, tickTime: now,
	}
	m.lateness = NewLateness(options.Chain, options.Metrics, options.Logger, options.Loop.Elapsed)
	addGauge := func(name, help string, getValue func() float64) {
		promauto.With(options.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "bucketchain_node_" + name, Help: help}, func() float64 {
			m.mutex.RLock()
			defer m.mutex.RUnlock()
			return getValue()
		})
	}
	addGauge("finality_age_seconds", "Monotonic time since the latest final block arrived, plus its delay if it arrived late.", func() float64 {
		return m.age.getAge(options.Loop.Elapsed()).Seconds()
	})
	if options.IsReachable == nil {
		return m
	}
	addGauge("reachable_stake_ratio", "Share of the stake that this node reaches, its own included. Finality needs more than 2/3.", func() float64 {
		return float64(m.reachability.hosts.weight) / float64(m.getEpoch().CheckerCount)
	})
	addGauge("reachable_producers_ratio", "Share of the producers that this node reaches, itself included. Finality needs more than 2/3.", func() float64 {
		return float64(m.reachability.producers.weight) / float64(len(m.getEpoch().Producers))
	})
	return m
}

// getEpoch returns the epoch of the next number. The caller holds the mutex, or runs on the loop.
func (m *Monitor) getEpoch() *membership.Epoch { return m.options.Directory.GetEpoch(m.number + 1) }

// Start starts the monitor's timer.
func (m *Monitor) Start() { m.tick() }

// ObserveHead takes each header that is verified as final, as soon as it is known. It ignores all but the highest.
func (m *Monitor) ObserveHead(header *protocol.Header) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if header.Number > m.number {
		m.number, m.age.maxLag = header.Number, GetMaxLag(m.options.Chain, header.Number)
		if m.describePause(m.options.Loop.Elapsed()) != "" {
			m.lateness.discardWait()
		}
		m.lateness.ObserveHead(header.Number)
		m.age.observeHead(getTimestamp(header), m.options.Loop.Elapsed())
	}
}

// SetRoleState replaces the role's part of the status.
func (m *Monitor) SetRoleState(state RoleState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.role = state
}

func getTimestamp(header *protocol.Header) time.Time {
	return time.UnixMilli(int64(header.TimestampMS))
}

func (m *Monitor) tick() {
	m.options.Loop.After(tickInterval, m.tick)
	// Only the loop writes the guarded fields, so it reads them without the mutex.
	now, reachability := m.options.Loop.Elapsed(), m.reachability
	if now >= m.nextReachabilityTime && m.options.IsReachable != nil {
		epoch := m.getEpoch()
		m.nextReachabilityTime, reachability = now+reachabilityInterval*time.Duration(1+len(epoch.Hosts)/hostsPerReachabilityInterval), countReachablePeers(&m.options, epoch)
	}
	// A paused peer's connection can outlast the stall timeout, so the first log line may not have named it.
	if reachability.hosts.weight < m.reachability.hosts.weight || reachability.producers.weight < m.reachability.producers.weight {
		m.nextLogTime = min(m.nextLogTime, now)
	}
	m.mutex.Lock()
	if now-m.tickTime > pauseThreshold {
		if m.resumeTime = now; m.age.getAge(now) > m.age.maxLag {
			m.age.markLate(now)
		}
	}
	m.tickTime, m.reachability = now, reachability
	m.mutex.Unlock()
	if m.describePause(now) == "" {
		m.logFault(now)
	}
}

func (m *Monitor) logFault(now time.Duration) {
	stall, clock := m.describeStall(now), m.describeClock(now)
	switch {
	case stall == "" && clock == "":
		if m.nextLogTime != 0 {
			m.options.Logger.Info("following finality again", "final_number", m.number)
		}
		m.nextLogTime = 0
		return
	case now < m.nextLogTime:
		return
	case stall != "":
		m.options.Logger.Warn("finality is stalled", "final_number", m.number, "detail", JoinReasons(m.role.NotReadyReason, clock, stall))
	default:
		m.options.Logger.Warn("the clock is wrong", "detail", clock)
	}
	m.nextLogTime = now + logInterval
}

// GetTimeSinceHead returns the monotonic time since the head arrived, or since the start.
func (m *Monitor) GetTimeSinceHead() time.Duration {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.options.Loop.Elapsed() - m.age.arrivalTime
}

// IsStalled reports whether no new head has arrived for the stall timeout.
func (m *Monitor) IsStalled() bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.options.Loop.Elapsed()-m.age.arrivalTime > m.getStallTimeout()
}

// getStallTimeout needs the mutex, or runs on the loop.
func (m *Monitor) getStallTimeout() time.Duration { return GetStallTimeout(m.options.Chain, m.number) }

// IsHeadOld reports whether head is older than the stall timeout. Unlike IsStalled, it also counts the time before the
// head arrived, and before the start.
func (m *Monitor) IsHeadOld(head *protocol.Header) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.age.getAge(m.options.Loop.Elapsed()) > m.getStallTimeout() || m.number == m.startNumber && m.options.Loop.Now().Sub(getTimestamp(head)) > m.getStallTimeout()
}

// GetPauseReason returns a reason while the loop is paused, and afterwards while the messages that it handles may
// be old ones. Otherwise it returns "".
func (m *Monitor) GetPauseReason() string {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.describePause(m.options.Loop.Elapsed())
}

// GetStatus returns the status of a node that serves the final block served. The role adds its name and own fields.
func (m *Monitor) GetStatus(served *protocol.Header) api.Status {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	now := m.options.Loop.Elapsed()
	stall := m.describeStall(now)
	detail := cmp.Or(JoinReasons(m.role.NotReadyReason, m.describeClock(now), m.describePause(now), stall), m.describeStaleHead(served))
	epoch := m.options.Chain.GetEpoch(served.Number)
	return api.Status{
		ChainID: m.options.Chain.ID, FinalNumber: served.Number, FinalHeight: served.Height, FinalHash: served.Hash(), Epoch: epoch.Index, CheckerCount: epoch.CheckerCount,
		Version: api.Release, Height: m.role.Height, Ready: detail == "", Stalled: stall != "", Detail: detail,
	}
}

// JoinReasons joins the reasons that are not empty.
func JoinReasons(reasons ...string) string {
	return strings.Join(slices.DeleteFunc(reasons, func(reason string) bool { return reason == "" }), "; ")
}

func (m *Monitor) describePause(now time.Duration) string {
	switch elapsed := now - m.resumeTime; {
	case now-m.tickTime > pauseThreshold:
		return "the event loop is not responding"
	case m.resumeTime != 0 && (elapsed < resumeDelay || m.age.isLate && elapsed < settleTimeout):
		return "resuming after a pause"
	}
	return ""
}

// describeClock projects the current wall clock back to the head's arrival, so a corrected clock counts at once.
func (m *Monitor) describeClock(now time.Duration) string {
	lead := m.age.timestamp.Sub(m.options.Loop.Now().Add(m.age.arrivalTime - now))
	if m.number == m.startNumber || lead <= m.options.MaxClockLag {
		return ""
	}
	return fmt.Sprintf("this node's clock is %s behind the timestamp of number %d, and it votes only within %s",
		lead.Round(time.Second), m.number, m.options.MaxClockLag)
}

func (m *Monitor) describeStall(now time.Duration) string {
	if now-m.age.arrivalTime <= m.getStallTimeout() {
		return ""
	}
	progress := "has no sealed header"
	if m.role.IsDecided {
		progress = "is decided, and waits for this node's disk"
	} else if m.role.IsSealed {
		progress = "is sealed and lacks votes"
	} else if epoch := m.getEpoch(); epoch.Record != nil && epoch.Index == m.options.Chain.GetLatestEpoch().Index && m.number+1 >= epoch.GetClosingLimit() {
		progress += fmt.Sprintf(", and needs an update that over half of the pool approves, because epoch %d has reached its closing limit", epoch.Index)
	}
	return JoinReasons(
		fmt.Sprintf("no new final block for %s: height %d %s", (now-m.age.arrivalTime).Round(time.Second), m.role.Height, progress),
		m.reachability.producers.describe("producers", m.getEpoch().ProducerQuorum()),
		m.reachability.hosts.describe("checkers", m.getEpoch().PoolQuorum()))
}

// describeStaleHead needs a block after the start, because a disk may lack the last block that the node reported.
func (m *Monitor) describeStaleHead(served *protocol.Header) string {
	switch {
	case served.Number <= m.startNumber || !m.age.isCalibrated:
		return fmt.Sprintf("waiting for a final block after number %d, whose age is unknown after the start", served.Number)
	case m.age.isLate:
		return fmt.Sprintf("number %d arrived late, so a later block may be final or finality may be stalled", m.number)
	case served.Number < m.number && max(m.age.timestamp.Sub(getTimestamp(served)), time.Duration(m.number-served.Number)*m.getEpoch().BlockInterval()) > m.age.maxLag:
		return fmt.Sprintf("catching up from number %d to %d", served.Number, m.number)
	}
	return ""
}
