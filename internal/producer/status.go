package producer

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/ledger/query"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
)

const (
	// maxAdmissionLag is how long after it last followed the chain a producer admits transfers. The mempool holds a
	// transfer until its nonce is next.
	maxAdmissionLag = time.Second
	// maxReadyLag is the time whose blocks a ready producer may lack, by the others' heartbeats.
	maxReadyLag = 750 * time.Millisecond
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
	age      *query.AgeGuard
	loop     eventloop.Loop
	snapshot atomic.Pointer[statusSnapshot]
	// haltReason belongs to the loop.
	haltReason string
}

// statusSnapshot is immutable.
type statusSnapshot struct {
	// lagReason tells why the producer does not follow the chain, or is empty.
	lagReason string
	// isIsolated is set while the producers that this one does not hear are enough to seal blocks.
	isIsolated bool
	// admissionDeadline is the value of Loop.Elapsed until which transfers are admitted despite a lagReason or a pause.
	admissionDeadline time.Duration
	leader            *int
	hasHalted         bool
	// refusalReason tells why the producer refuses transfers although it follows the chain, or is empty.
	refusalReason string
	// absenceReason tells why the node is no producer of its current epoch, or is empty.
	absenceReason string
}

func newStatus(node *environment.Environment, monitor *health.Monitor) *status {
	s := &status{Monitor: monitor, age: query.NewAgeGuard(node.Chain, node.Loop), loop: node.Loop}
	s.snapshot.Store(&statusSnapshot{lagReason: "starting"})
	node.AddGauge("finality_age_seconds", "Time since this producer learned a final block.", func() float64 { return s.GetTimeSinceHead().Seconds() })
	node.AddGauge("halted", "1 after an alarm or a storage failure has stopped all signing.", func() float64 {
		if s.snapshot.Load().hasHalted {
			return 1
		}
		return 0
	})
	return s
}

// checkCurrent implements query.Service.CheckCurrent.
func (s *status) checkCurrent() error {
	if reason := s.snapshot.Load().lagReason; reason != "" {
		return api.NewError(api.CodeNotReady, "%s", reason)
	}
	return s.age.CheckAge()
}

func (s *status) checkAdmission() error {
	if reason := s.snapshot.Load().absenceReason; reason != "" {
		return api.NewError(api.CodeNotReady, "%s", reason)
	}
	if reason := cmp.Or(s.snapshot.Load().lagReason, s.GetPauseReason()); reason != "" && s.loop.Elapsed() >= s.snapshot.Load().admissionDeadline {
		return api.NewError(api.CodeNotReady, "%s", reason)
	}
	if s.IsStalled() {
		return errStalled
	}
	if reason := s.snapshot.Load().refusalReason; reason != "" {
		return api.NewError(api.CodeNotReady, "%s", reason)
	}
	return nil
}

// CheckBackup fails if the producer is behind, or if the chain can have continued without it. It ignores the head's age,
// because a halt is when operators need a backup, and a restore tolerates one that lacks the blocks in flight.
func (p *Producer) CheckBackup() error {
	if snapshot := p.status.snapshot.Load(); snapshot.lagReason != "" || snapshot.isIsolated {
		return errors.New(cmp.Or(snapshot.lagReason, "this producer hears from too few others"))
	}
	return nil
}

// isPartitioned reports that this producer hears no quorum of producers, or reaches no pool quorum of hosts.
func (p *Producer) isPartitioned() bool {
	epoch := p.node.GetCurrentEpoch()
	return p.liveness.CountHeardWithin(isolationTimeout) < epoch.ProducerQuorum() || epoch.SumStake(p.node.IsReachable) < epoch.PoolQuorum()
}

func (p *Producer) findLagReason() string {
	switch head := &p.Ledger.Store.GetHead().Header; {
	case p.status.haltReason != "":
		return p.status.haltReason
	case p.backlog.IsStale(head) || !p.getBase().IsOpen():
		return p.syncer.DescribeCatchUp(head.Number, p.isPartitioned)
	}
	return ""
}

func (p *Producer) publishStatus() {
	snapshot := &statusSnapshot{lagReason: p.findLagReason(), hasHalted: p.node.Loop.IsClosed(), refusalReason: p.findExclusionReason()}
	snapshot.absenceReason = p.describeAbsenceFromProducers()
	snapshot.isIsolated = 1+p.liveness.CountMatches(func(heartbeat *wire.Heartbeat) bool { return heartbeat.IsVoting }) <= p.node.GetCurrentEpoch().GetFaultLimit()
	if p.status.IsHeadOld(&p.Ledger.Store.GetHead().Header) {
		snapshot.refusalReason = stalledReason
	}
	state := health.RoleState{Height: p.committer.syncedHeight + 1, NotReadyReason: cmp.Or(p.status.haltReason, p.describeReplacement(), snapshot.lagReason, p.findNotReadyReason())}
	if !snapshot.hasHalted {
		state.IsDecided = p.getBase().Height > state.Height
		if state.IsSealed = p.getBase().IsSealed(); p.backlog.IsEmpty() && p.status.IsStalled() {
			state.NotReadyReason = health.JoinReasons(state.NotReadyReason, p.findStallCause())
		}
		snapshot.leader, snapshot.admissionDeadline = new(p.getBase().Epoch.GetProducerIndex(p.getBase().GetLeader())), p.status.snapshot.Load().admissionDeadline
	}
	if snapshot.lagReason == "" && p.status.GetPauseReason() == "" {
		snapshot.admissionDeadline = p.node.Loop.Elapsed() + maxAdmissionLag
	}
	p.status.snapshot.Store(snapshot)
	p.status.age.ObserveHead(&p.Ledger.Store.GetHead().Header)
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
	if timestamp := time.UnixMilli(int64(sealed.Header.TimestampMS)); timestamp.After(p.node.Loop.Now().Add(p.node.GetCurrentEpoch().MaxClockDrift())) {
		return fmt.Sprintf("the sealed header has the timestamp %s, so either this producer's clock is behind, or earlier clocks were ahead and hosts vote only within %s of that time",
			timestamp.UTC().Format(time.RFC3339), p.node.GetCurrentEpoch().MaxClockDrift())
	}
	return base.Blocks.DescribeMissingBody()
}

// findNotReadyReason covers a producer that follows the chain, but is not a full member yet.
func (p *Producer) findNotReadyReason() string {
	switch missing := cmp.Or(p.syncer.DescribeMissingHistory(), p.gossip.GetNotReadyReason(), p.agreement.Sealing.Keys.GetNotReadyReason()); {
	case missing != "":
		return missing
	case p.guard.IsSynchronized() && !p.guard.IsFinished():
		return fmt.Sprintf("not voting up to height %d, at which it may have voted before it restarted", p.agreement.Log.NonVotingHeight)
	}
	return cmp.Or(p.findExclusionReason(), p.findPartitionReason())
}

// findPartitionReason covers the first 2 s of a partition, and its end, where heartbeats arrive before certificates.
func (p *Producer) findPartitionReason() string {
	epoch, maxNumber := p.node.GetCurrentEpoch(), p.Ledger.Store.GetHead().Header.Number
	// A heartbeat can itself be a block behind, so an overdue head gets no tolerance.
	if p.status.GetTimeSinceHead() <= epoch.BlockInterval()+maxReadyLag {
		maxNumber += epoch.CountBlocks(maxReadyLag)
	}
	if 1+p.liveness.CountMatches(func(heartbeat *wire.Heartbeat) bool { return heartbeat.FinalNumber <= maxNumber }) <= epoch.GetFaultLimit() {
		return fmt.Sprintf("most other producers are silent, or beyond number %d", maxNumber)
	}
	return ""
}

// findExclusionReason tells why this producer takes no part in ordering, so that another gives receipts sooner, or returns "".
func (p *Producer) findExclusionReason() string {
	if reason := p.describeAbsenceFromProducers(); reason != "" {
		return reason
	}
	if !p.guard.IsSynchronized() {
		return "waiting for a quorum of producers"
	}
	if count := p.liveness.CountHeardWithin(isolationTimeout); count < p.node.GetCurrentEpoch().ProducerQuorum() {
		return fmt.Sprintf("this producer hears from %d of %d producers, itself included, and needs %d", count, len(p.node.GetCurrentEpoch().Producers), p.node.GetCurrentEpoch().ProducerQuorum())
	}
	if p.liveness.IsTooSlow() {
		return tooSlowReason
	}
	return ""
}

// describeAbsenceFromProducers returns "" if this node is a producer of the current epoch.
func (p *Producer) describeAbsenceFromProducers() string {
	switch current, latest := p.node.GetCurrentEpoch(), p.node.Directory.GetLatestEpoch(); {
	case current.IsProducer(p.node.Self):
		return ""
	case latest.IsProducer(p.node.Self):
		return fmt.Sprintf("waiting to become a producer in epoch %d, at number %d", latest.Index, latest.FirstNumber)
	default:
		return cmp.Or(p.describeReplacement(), fmt.Sprintf("not a producer of epoch %d; other nodes accept this one once an epoch with its key is announced", current.Index))
	}
}

// describeReplacement returns "" unless this node was a producer, and is in neither the current nor an announced epoch.
func (p *Producer) describeReplacement() string {
	if last := p.node.Directory.FindLastProducerEpoch(p.node.Self); last != nil && last.Index < p.node.GetCurrentEpoch().Index {
		return fmt.Sprintf("this producer was replaced in epoch %d, and can be stopped once the new producers are ready", last.Index+1)
	}
	return ""
}

// GetStatus implements service.Node.
func (p *Producer) GetStatus() api.Status {
	status := p.status.GetStatus(&p.Ledger.Store.GetHead().Header)
	status.Name, status.Role, status.Leader = p.node.Directory.GetMember(p.node.Self).Name, api.RoleProducer, p.status.snapshot.Load().leader
	// Peers disconnect a node that is no producer. With Stalled, it would hold wallets' submissions until their timeout.
	status.Stalled = status.Stalled && p.status.snapshot.Load().absenceReason == ""
	status.FirstNumber = p.Ledger.Store.GetFirstNumber(status.FinalNumber)
	return status
}

// GetParticipation implements service.Node.
func (p *Producer) GetParticipation() api.Participation { return p.observer.GetParticipation() }
