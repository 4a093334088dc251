package producer

import (
	"cmp"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/health"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// behindDelay is how long the block after the head may be final elsewhere before this producer counts as behind.
	behindDelay = 500 * time.Millisecond
	// maxAdmissionLag is how long after its head was last current a producer admits transfers.
	maxAdmissionLag = time.Second
)

// condition is the loop's input to the status.
type condition struct {
	lastFinalTime time.Time
	nextHeartbeat time.Duration
	haltReason    string
	hasFailed     bool
}

// statusSnapshot is what the service knows of the loop. It is immutable.
type statusSnapshot struct {
	lastFinalTime, lastCurrentTime time.Time
	leader                         *int
	// staleReason tells why the head may not be the latest final block, or is empty.
	staleReason      string
	hasHalted        bool
	resentShardCount uint64
}

// recordNewHead notes that head has become the latest final block.
func (p *Producer) recordNewHead(head *protocol.Header) {
	p.health.lastFinalTime = p.loop.Now()
	p.monitor.ObserveHead(head)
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
		lastFinalTime: p.health.lastFinalTime, staleReason: "starting",
		hasHalted: p.health.haltReason != "", resentShardCount: p.distributor.GetStatistics().ResentShards,
	}
	if h.machine != nil || snapshot.hasHalted {
		snapshot.staleReason = p.findStaleReason()
	} else {
		snapshot.lastFinalTime = p.loop.Now()
	}
	if h.machine != nil {
		leader := h.machine.Leader()
		snapshot.leader = &leader
	}
	if p.getStaleReason(snapshot) == "" {
		snapshot.lastCurrentTime = p.loop.Now()
	} else if previous := p.status.Load(); previous != nil {
		snapshot.lastCurrentTime = previous.lastCurrentTime
	}
	state := health.RoleState{Height: h.index, IsSealed: h.sealed != nil, NotReadyReason: snapshot.staleReason}
	if state.NotReadyReason == "" && !p.recovery.isFinished {
		state.NotReadyReason = fmt.Sprintf("not voting at height %d, at which it may have voted before it restarted", h.index)
	}
	p.status.Store(snapshot)
	p.monitor.SetRoleState(state)
}

func (p *Producer) getStaleReason(snapshot *statusSnapshot) string {
	return cmp.Or(snapshot.staleReason, p.monitor.GetPauseReason())
}

// GetStatus implements service.Node.
func (p *Producer) GetStatus() api.Status {
	status := p.monitor.GetStatus(&p.store.GetHead().Header)
	status.Name, status.Role, status.Leader = p.chain.Producers[p.options.Index].Name, api.RoleProducer, p.status.Load().leader
	return status
}
