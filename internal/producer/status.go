package producer

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
)

const (
	// headSlack is how long after the next block is due a head counts as the latest without other producers' heartbeats.
	headSlack = 500 * time.Millisecond
	// maxAdmissionLag is how long after its head was last current a producer admits transfers. The mempool holds a
	// transfer until its nonce is next.
	maxAdmissionLag = time.Second
	// isolationTimeout is the time without heartbeats of a quorum after which a producer counts as cut off.
	isolationTimeout = 2 * time.Second
)

const (
	tooSlowReason = "the other producers skip this producer's turns, because its machine or link is too slow"
	stalledReason = "finality is stalled"
)

var errStalled = api.NewError(api.CodeNotReady, stalledReason)

// status tells other goroutines whether the producer may serve reads and admit transfers.
type status struct {
	*health.Monitor
	loop     eventloop.Loop
	snapshot atomic.Pointer[statusSnapshot]
	// haltReason and firstCurrentNumber belong to the loop.
	haltReason string
	// firstCurrentNumber follows the last head that lacked confirmations. The certificate of a later block does not make that head current.
	firstCurrentNumber uint64
}

// statusSnapshot is immutable.
type statusSnapshot struct {
	// staleReason tells why the head may not be the latest final block, or is empty.
	staleReason string
	// admissionDeadline is the value of Loop.Elapsed until which transfers are admitted despite a stale head.
	admissionDeadline time.Duration
	leader            *int
	hasHalted         bool
	// refusalReason tells why the producer refuses transfers although its head is current, or is empty.
	refusalReason string
}

func newStatus(node *environment.Environment, monitor *health.Monitor) *status {
	s := &status{Monitor: monitor, loop: node.Loop}
	s.snapshot.Store(&statusSnapshot{staleReason: "starting"})
	node.AddGauge("finality_age_seconds", "Time since this producer learned a final block.", func() float64 { return s.GetTimeSinceHead().Seconds() })
	node.AddGauge("halted", "1 after an alarm or a storage failure has stopped all signing.", func() float64 {
		if s.snapshot.Load().hasHalted {
			return 1
		}
		return 0
	})
	return s
}

// checkCurrent fails if the head may not be the latest final block.
func (s *status) checkCurrent() error {
	if reason := cmp.Or(s.snapshot.Load().staleReason, s.GetPauseReason()); reason != "" {
		return api.NewError(api.CodeNotReady, "%s", reason)
	}
	return nil
}

func (s *status) checkAdmission() error {
	if err := s.checkCurrent(); err != nil && s.loop.Elapsed() >= s.snapshot.Load().admissionDeadline {
		return err
	}
	if s.IsStalled() {
		return errStalled
	}
	if reason := s.snapshot.Load().refusalReason; reason != "" {
		return api.NewError(api.CodeNotReady, "%s", reason)
	}
	return nil
}

// countVoters counts the voting producers whose heartbeat matches, and this one if it votes and isSelfMatch is set.
// A producer that abstains has lost its disk or is behind, so its number excludes no later block.
func (p *Producer) countVoters(isSelfMatch bool, isMatch func(*wire.Heartbeat) bool) int {
	count := p.liveness.CountMatches(func(heartbeat *wire.Heartbeat) bool { return heartbeat.IsVoting && isMatch(heartbeat) })
	if isSelfMatch && p.guard.WillVote(p.getBase()) {
		count++
	}
	return count
}

// countConfirmations counts the voting producers that know no outcome after the served head, and those of them that
// exclude a seal there too.
func (p *Producer) countConfirmations() (count, unsealedCount int) {
	isNotAhead := func(heartbeat *wire.Heartbeat) bool {
		return heartbeat.FinalNumber <= p.Ledger.Store.GetHead().Header.Number && heartbeat.Height <= p.getBase().Height
	}
	return p.countVoters(true, isNotAhead),
		p.countVoters(!p.mayNextBlockBeSealed(), func(heartbeat *wire.Heartbeat) bool { return isNotAhead(heartbeat) && !heartbeat.MayBeSealed })
}

func (p *Producer) mayNextBlockBeSealed() bool {
	return p.backlog.GetHighestNumber() > p.Ledger.Store.GetHead().Header.Number || p.getBase().MayBeSealed()
}

// needsPoolQuorum reports that enough producers confirm the head, but one that is not heard, or has restarted, may have
// certified the next block. Over a third of the producers can exclude that, because the remaining ones are too few for a seal.
func (p *Producer) needsPoolQuorum() bool {
	count, unsealedCount := p.countConfirmations()
	mayLackCertificate := p.getBase().IsResumedAfterPrecommit || p.liveness.CountMatches(func(heartbeat *wire.Heartbeat) bool { return heartbeat.MayLackCertificate }) > 0
	return unsealedCount <= p.node.GetFaultLimit() && p.node.GetFaultLimit() < count && (count < len(p.Chain.Producers) || mayLackCertificate)
}

// isHeadRecent is false for a head from the disk, whose age is unknown.
func (p *Producer) isHeadRecent() bool {
	return p.backlog.GetHighestNumber() > p.startCertificate.Header.Number && p.status.GetTimeSinceHead() < p.Chain.BlockInterval()+headSlack
}

// isCutOff reports that this producer hears no quorum of producers, or reaches no pool quorum of hosts.
func (p *Producer) isCutOff() bool {
	checkerCount := 0
	for index, host := range p.node.Hosts {
		if p.node.IsReachable(host) {
			checkerCount += int(p.Chain.Hosts[index].CheckerCount)
		}
	}
	return p.liveness.CountHeardWithin(isolationTimeout) < p.Chain.ProducerQuorum() || checkerCount < p.Chain.PoolQuorum()
}

func (p *Producer) findStaleReason() string {
	head := &p.Ledger.Store.GetHead().Header
	isOutdated := head.Number < min(p.status.firstCurrentNumber, p.backlog.GetHighestNumber())
	switch {
	case p.status.haltReason != "":
		return p.status.haltReason
	case p.backlog.IsStale(head) || !p.getBase().IsOpen():
		return p.syncer.DescribeCatchUp(head.Number, p.isCutOff)
	case p.guard.IsSynchronized() && p.isHeadRecent() && !isOutdated && p.countVoters(true, func(*wire.Heartbeat) bool { return true }) > 0:
		return ""
	case p.backlog.GetNextNumber() > head.Number+1 && !p.isHeadRecent():
		return fmt.Sprintf("number %d is final, and this producer's disk has not finished writing it", head.Number+1)
	}
	switch count, _ := p.countConfirmations(); {
	case count <= p.node.GetFaultLimit():
		p.status.firstCurrentNumber = head.Number + 1
		return fmt.Sprintf("too few producers confirm that number %d is the latest", head.Number)
	case !p.guard.IsSynchronized():
		return "waiting for a quorum of producers"
	case p.needsPoolQuorum() && !p.isPoolQuorumHeard():
		return fmt.Sprintf("number %d may be sealed, and the producers and hosts that this producer does not hear may have made it final", head.Number+1)
	}
	return ""
}

func (p *Producer) publishStatus() {
	snapshot := &statusSnapshot{staleReason: p.findStaleReason(), hasHalted: p.node.Loop.IsClosed(), refusalReason: p.findExclusionReason()}
	if p.status.IsHeadOld(&p.Ledger.Store.GetHead().Header) {
		snapshot.refusalReason = stalledReason
	}
	state := health.RoleState{Height: p.committer.syncedHeight + 1, NotReadyReason: cmp.Or(snapshot.staleReason, p.findNotReadyReason())}
	if !snapshot.hasHalted {
		state.IsDecided = p.getBase().Height > state.Height
		if state.IsSealed = p.getBase().IsSealed(); p.backlog.IsEmpty() && p.status.IsStalled() {
			state.NotReadyReason = health.JoinReasons(state.NotReadyReason, p.findStallCause())
		}
		snapshot.leader, snapshot.admissionDeadline = new(int(p.getBase().GetLeader())), p.status.snapshot.Load().admissionDeadline
	}
	if snapshot.staleReason == "" && p.status.GetPauseReason() == "" {
		snapshot.admissionDeadline = p.node.Loop.Elapsed() + maxAdmissionLag
	}
	p.status.snapshot.Store(snapshot)
	p.status.SetRoleState(state)
}

// findStallCause tells what keeps the base instance from a certificate, other than absent nodes, or returns "".
func (p *Producer) findStallCause() string {
	base := p.getBase()
	sealed := base.Blocks.GetSealedHeader()
	if sealed == nil {
		return cmp.Or(base.Blocks.DescribeMissingBody(), base.DescribeMissingInputs())
	}
	if p.options.Records.FindRecord(wire.RecordKey{Kind: wire.KindDoubleSeal, Height: base.Height}) != nil {
		return fmt.Sprintf("height %d has two sealed headers, and each host signs only one", base.Height)
	}
	if timestamp := time.UnixMilli(int64(sealed.Header.TimestampMS)); timestamp.After(p.node.Loop.Now().Add(p.Chain.MaxClockDrift())) {
		return fmt.Sprintf("the sealed header has the timestamp %s, so either this producer's clock is behind, or earlier clocks were ahead and hosts vote only within %s of that time",
			timestamp.UTC().Format(time.RFC3339), p.Chain.MaxClockDrift())
	}
	return base.Blocks.DescribeMissingBody()
}

// findNotReadyReason covers a producer that serves current reads, but is not a full member yet.
func (p *Producer) findNotReadyReason() string {
	switch missing := cmp.Or(p.syncer.DescribeMissingHistory(), p.gossip.GetNotReadyReason()); {
	case missing != "":
		return missing
	case !p.guard.IsFinished():
		return fmt.Sprintf("not voting up to height %d, at which it may have voted before it restarted", p.agreement.Log.NonVotingHeight)
	}
	return p.findExclusionReason()
}

// findExclusionReason tells why this producer takes no part in ordering, so that another gives receipts sooner, or returns "".
func (p *Producer) findExclusionReason() string {
	if count := p.liveness.CountHeardWithin(isolationTimeout); count < p.Chain.ProducerQuorum() {
		return fmt.Sprintf("this producer hears from %d of %d producers, itself included, and needs %d", count, len(p.Chain.Producers), p.Chain.ProducerQuorum())
	}
	if p.liveness.IsTooSlow() {
		return tooSlowReason
	}
	return ""
}

// GetStatus implements service.Node.
func (p *Producer) GetStatus() api.Status {
	status := p.status.GetStatus(&p.Ledger.Store.GetHead().Header)
	status.Name, status.Role, status.Leader = p.Chain.Producers[p.options.Index].Name, api.RoleProducer, p.status.snapshot.Load().leader
	status.FirstNumber = p.Ledger.Store.GetFirstNumber(status.FinalNumber)
	return status
}

// GetParticipation implements service.Node.
func (p *Producer) GetParticipation() api.Participation { return p.observer.GetParticipation() }
