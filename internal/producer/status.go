package producer

import (
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/freshness"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// behindDelay is how long the block after the head may be final elsewhere before this producer counts as behind.
	behindDelay = 500 * time.Millisecond
	// pauseThreshold is the time without a tick after which the loop's knowledge is out of date.
	// Reads then fail for pauseRecoveryDelay, in which the queued messages arrive.
	pauseThreshold     = time.Second
	pauseRecoveryDelay = 300 * time.Millisecond
	// Finality is stalled after stallIntervalCount block intervals plus stallSlack without a final block.
	stallIntervalCount = 3
	stallSlack         = 2 * time.Second
	// maxAdmissionLag is how long after its head was last current a producer admits transfers.
	maxAdmissionLag = time.Second
)

// health is the loop's input to the status.
type health struct {
	lastTickTime, lastFinalTime time.Time
	pausedUntil, nextHeartbeat  time.Duration
	haltReason                  string
	hasFailed                   bool
	freshness                   freshness.Monitor
	// isResuming is set from a pause until the head is no longer suspect. Queued heartbeats are old too.
	isResuming bool
}

// statusSnapshot is what the service knows of the loop. It is immutable.
type statusSnapshot struct {
	time, lastFinalTime, lastCurrentTime time.Time
	height                               uint64
	leader                               *int
	// staleReason tells why the head may not be the latest final block, or is empty.
	staleReason         string
	isVoting, hasHalted bool
	freshness           freshness.Monitor
	resentShardCount    uint64
}

func (p *Producer) detectPause() {
	now := p.loop.Now()
	if now.Sub(p.health.lastTickTime) > pauseThreshold {
		p.health.pausedUntil, p.health.isResuming = p.uptime+pauseRecoveryDelay, true
		p.health.freshness.ObserveHead(&p.height.parent.Header, now)
	}
	p.health.lastTickTime, p.health.isResuming = now, p.health.isResuming && p.health.freshness.IsSuspect(now)
}

// recordNewHead notes that head has become the latest final block.
func (p *Producer) recordNewHead(head *protocol.Header) {
	p.health.lastFinalTime = p.loop.Now()
	p.health.freshness.ObserveHead(head, p.health.lastFinalTime)
}

// isBehind reports a verified certificate that this producer is not about to commit.
func (p *Producer) isBehind() bool {
	h, f := p.height, &p.finality
	// While a height is closed, its block is being committed and the next may already be final.
	lag := f.highest.Header.Number - min(f.highest.Header.Number, h.parent.Header.Number)
	return lag > 2 || lag > 1 && h.isOpen() || lag > 0 && h.isOpen() && p.uptime > f.behindSince+behindDelay
}

func (p *Producer) findStaleReason() string {
	finalNumber := p.height.parent.Header.Number
	isRecent := p.loop.Now().Sub(p.health.lastFinalTime) < p.chain.BlockInterval()+behindDelay
	switch {
	case p.health.haltReason != "":
		return p.health.haltReason
	case p.isBehind():
		return fmt.Sprintf("catching up from number %d to %d", finalNumber, p.finality.highest.Header.Number)
	case p.uptime < p.health.pausedUntil || p.health.isResuming && p.health.freshness.IsSuspect(p.loop.Now()):
		return "resuming after a pause"
	case isRecent && p.recovery.isSynchronized:
		return ""
	case p.countLivePeers(func(heartbeat *wire.Heartbeat) bool { return heartbeat.FinalNumber <= finalNumber }) < p.getFaultLimit():
		// With that many peers at this number, the remaining producers are too few to have sealed a later block.
		return fmt.Sprintf("too few producers confirm that number %d is the latest", finalNumber)
	case !p.recovery.isSynchronized:
		return "waiting for a quorum of producers"
	}
	return ""
}

func (p *Producer) publishStatus() {
	h := p.height
	snapshot := &statusSnapshot{
		time: p.health.lastTickTime, lastFinalTime: p.health.lastFinalTime, height: h.index, staleReason: "starting",
		hasHalted: p.health.haltReason != "", freshness: p.health.freshness, resentShardCount: p.distributor.GetStatistics().ResentShards,
	}
	if h.machine != nil || snapshot.hasHalted {
		snapshot.staleReason = p.findStaleReason()
	} else {
		snapshot.time, snapshot.lastFinalTime = p.loop.Now(), p.loop.Now()
	}
	if h.machine != nil {
		leader := h.machine.Leader()
		snapshot.leader, snapshot.isVoting = &leader, p.recovery.isFinished
	}
	if snapshot.staleReason == "" {
		snapshot.lastCurrentTime = snapshot.time
	} else if previous := p.status.Load(); previous != nil {
		snapshot.lastCurrentTime = previous.lastCurrentTime
	}
	p.status.Store(snapshot)
}

// getStaleReason adds the case in which the loop is not running.
func (s *statusSnapshot) getStaleReason(now time.Time) string {
	if s.staleReason == "" && now.Sub(s.time) > pauseThreshold {
		return "the event loop is not responding"
	}
	return s.staleReason
}

func (p *Producer) isStalled(snapshot *statusSnapshot, now time.Time) bool {
	return now.Sub(snapshot.lastFinalTime) > stallIntervalCount*p.chain.BlockInterval()+stallSlack
}

// GetStatus implements service.Node.
func (p *Producer) GetStatus() api.Status {
	snapshot, header, now := p.status.Load(), &p.store.GetHead().Header, p.loop.Now()
	status := api.Status{
		ChainID: p.chain.ID, Name: p.chain.Producers[p.options.Index].Name, Role: api.RoleProducer,
		FinalNumber: header.Number, FinalHeight: header.Height, FinalHash: header.Hash(),
		Stalled: p.isStalled(snapshot, now), Detail: snapshot.getStaleReason(now), Height: snapshot.height, Leader: snapshot.leader,
	}
	if status.Detail == "" && !snapshot.isVoting {
		status.Detail = fmt.Sprintf("sitting out height %d, at which it may have voted before it restarted", snapshot.height)
	}
	if status.Detail == "" {
		status.Detail = snapshot.freshness.DescribeDoubt(header, now)
	}
	status.Ready = status.Detail == ""
	return status
}
