// Package participation tells which hosts and producers are absent or late. Every node counts the signers of its own
// certificates, and takes the median of the producers' reports for what no certificate shows.
package participation

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// pollCycle is the time in which a node asks each producer once.
	pollCycle = 10 * time.Second
	// A host's cycle is one pollCycle for every hostsPerPollCycle hosts, since each report also grows with the hosts.
	hostsPerPollCycle = 128
	// maxUncountedCount bounds the certificates that are counted between two ticks.
	maxUncountedCount = 256
)

// Observer holds one node's view. GetParticipation is safe for concurrent use, and the other methods run on the loop.
type Observer struct {
	node *environment.Environment
	// view is replaced on the loop when the members change.
	view atomic.Pointer[poolView]
	// getOwnReport is nil unless the node is a producer.
	getOwnReport func() *wire.ParticipationReport
	tickCount    int
	// isAwaited marks the producers that have not answered their last poll.
	isAwaited [protocol.MaxProducerCount]bool
	// uncounted holds the signers of the certificates since the last tick.
	uncounted []protocol.Bitmap
	// absentHosts marks the hosts that most reports call unresponsive, until absenceExpiry. Only hosts in a network with leaves set it.
	absentHosts   protocol.Bitmap
	absenceExpiry time.Duration
}

// poolView holds the counters and reports by the indexes of one epoch's members.
type poolView struct {
	node  *environment.Environment
	epoch *membership.Epoch
	// A producer is polled on every ticksPerPoll-th tick.
	ticksPerPoll int

	mutex sync.Mutex
	// signatures has a counter for each host, and then the count of certificates.
	signatures  *window
	nextPeriod  time.Duration
	reports     []*wire.ParticipationReport
	reportTimes []time.Duration
}

// NewObserver returns an observer and registers its metrics. getOwnReport may be nil.
func NewObserver(node *environment.Environment, getOwnReport func() *wire.ParticipationReport) *Observer {
	epoch := node.GetCurrentEpoch()
	o := &Observer{node: node, getOwnReport: getOwnReport, tickCount: max(epoch.GetPosition(node.Self), 0)}
	o.view.Store(newPoolView(node, epoch))
	exportedHostCount := MaxExportedHostCount
	if isHost(node) {
		exportedHostCount = maxHostCountOnHost
	}
	if node.Metrics != nil {
		node.Metrics.MustRegister(NewCollector(o.GetParticipation, exportedHostCount))
	}
	return o
}

func isHost(node *environment.Environment) bool {
	return int(node.Self) < node.Directory.CountMembers() && node.Directory.GetMember(node.Self).Role == membership.RoleHost
}

func newPoolView(node *environment.Environment, epoch *membership.Epoch) *poolView {
	v := &poolView{
		node: node, epoch: epoch, ticksPerPoll: 1, signatures: newWindow(len(epoch.Hosts) + 1),
		reports: make([]*wire.ParticipationReport, len(epoch.Producers)), reportTimes: make([]time.Duration, len(epoch.Producers)),
	}
	if isHost(node) {
		v.ticksPerPoll = (len(epoch.Hosts) + hostsPerPollCycle - 1) / hostsPerPollCycle
	}
	return v
}

// followMembers returns the view of the current epoch. A change of the members starts an empty one.
func (o *Observer) followMembers() *poolView {
	if epoch := o.node.GetCurrentEpoch(); epoch.Base != o.view.Load().epoch.Base {
		o.view.Store(newPoolView(o.node, epoch))
		o.uncounted, o.absenceExpiry = nil, 0
	}
	return o.view.Load()
}

// Start starts the observer's timer.
func (o *Observer) Start() {
	o.node.Loop.After(pollCycle/time.Duration(len(o.view.Load().reports)), o.tick)
}

func (o *Observer) tick() {
	o.Start()
	v := o.followMembers()
	if o.tickCount++; o.tickCount%v.ticksPerPoll == 0 {
		o.pollProducer(v, o.tickCount/v.ticksPerPoll%len(v.reports))
	}
	uncounted := o.uncounted
	o.uncounted = nil
	o.node.Loop.Go(func() func() { // The loop must not wait for a reader.
		v.countSigners(uncounted)
		return nil
	})
}

func (o *Observer) pollProducer(v *poolView, index int) {
	producer := v.epoch.ProducerPeers[index]
	if o.isAwaited[index] = true; producer == o.node.Self {
		o.HandleReport(producer, o.getOwnReport())
	} else {
		o.node.Network.Send(&wire.ParticipationRequest{}, producer)
	}
}

// HandleCertificate takes one verified certificate of each new number.
func (o *Observer) HandleCertificate(certificate *protocol.Certificate) {
	epoch := o.followMembers().epoch
	if len(o.uncounted) < maxUncountedCount && certificate.Header.Number > 0 && o.node.Directory.GetEpoch(certificate.Header.Number).Base == epoch.Base {
		o.uncounted = append(o.uncounted, certificate.Signers)
	}
}

func (v *poolView) countSigners(bitmaps []protocol.Bitmap) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if now := v.node.Loop.Elapsed(); now >= v.nextPeriod {
		v.nextPeriod = now.Truncate(period) + period
		v.signatures.startPeriod()
	}
	for host := range v.epoch.Hosts {
		for checker, end := v.epoch.CheckerRange(host); checker < end; checker++ {
			for _, signers := range bitmaps {
				v.signatures.totals[host] += uint64(signers[checker/8] >> (checker % 8) & 1)
			}
		}
	}
	v.signatures.totals[len(v.epoch.Hosts)] += uint64(len(bitmaps))
}

// HandleReport ignores a report that was not requested, or that is about another pool.
func (o *Observer) HandleReport(sender wire.Peer, report *wire.ParticipationReport) {
	v := o.view.Load()
	if producer := v.epoch.GetProducerIndex(sender); producer >= 0 && o.isAwaited[producer] && report.PoolNumber == v.epoch.PoolNumber {
		o.isAwaited[producer] = false
		o.node.Loop.Go(func() func() {
			absentHosts := v.storeReport(producer, report)
			return func() {
				if o.view.Load() == v {
					o.absentHosts, o.absenceExpiry = absentHosts, o.node.Loop.Elapsed()+v.getReportLifetime()
				}
			}
		})
	}
}

// storeReport runs outside the loop, and returns the next value of Observer.absentHosts.
func (v *poolView) storeReport(producer int, report *wire.ParticipationReport) protocol.Bitmap {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.reports[producer], v.reportTimes[producer] = report, v.node.Loop.Elapsed()
	if !v.node.Overlay.HasLeaves() || !isHost(v.node) {
		return nil
	}
	absentHosts, reports := protocol.NewBitmap(len(v.epoch.Hosts)), v.listRecentReports()
	for host := range v.epoch.Hosts {
		if isUnresponsive, _ := reports.isUnresponsive(host); isUnresponsive {
			absentHosts.Set(uint32(host))
		}
	}
	return absentHosts
}

func (v *poolView) getReportLifetime() time.Duration {
	return 2 * pollCycle * time.Duration(v.ticksPerPoll)
}

// listRecentReports returns a report or nil for each producer. The caller holds the mutex.
func (v *poolView) listRecentReports() reportSet {
	reports := make(reportSet, len(v.reports))
	for producer, report := range v.reports {
		if v.node.Loop.Elapsed()-v.reportTimes[producer] < v.getReportLifetime() {
			reports[producer] = report
		}
	}
	return reports
}

// IsReachable implements health.Options.IsReachable for a host. It has a route to a host without a link whether or not
// that one is running, so there it relies on the producers, which see the votes.
func (o *Observer) IsReachable(peer wire.Peer) bool {
	host := o.view.Load().epoch.GetHostIndex(peer)
	if host < 0 || o.node.Network.IsConnected(peer) || o.node.Loop.Elapsed() >= o.absenceExpiry {
		return o.node.IsReachable(peer)
	}
	return o.node.IsReachable(peer) && !o.absentHosts.Has(uint32(host))
}

// GetParticipation implements service.Node.
func (o *Observer) GetParticipation() api.Participation {
	v := o.view.Load()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	epoch, counts, reports := v.epoch, v.signatures.getCounts(), v.listRecentReports()
	view := api.Participation{CertificateCount: counts.Get(len(epoch.Hosts)), Reporters: []string{}}
	for producer, report := range reports {
		if report != nil {
			view.Reporters = append(view.Reporters, epoch.Producers[producer].Name)
		}
	}
	for index, host := range epoch.Hosts {
		signedRatio := divideCounts(counts.Get(index), view.CertificateCount*uint64(host.CheckerCount))
		view.Hosts = append(view.Hosts, api.HostParticipation{Name: host.Name, CheckerCount: host.CheckerCount, SignedRatio: signedRatio, Claim: reports.getHostClaim(index)})
	}
	for index, producer := range epoch.Producers {
		others := slices.Concat(reports[:index], reports[index+1:])
		view.Producers = append(view.Producers, api.ProducerParticipation{Name: producer.Name, Claim: others.getProducerClaim(index)})
	}
	return view
}
