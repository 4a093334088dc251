// Package participation tells which hosts and producers are absent or late. Every node counts the signers of its own
// certificates, and takes the median of the producers' reports for what no certificate shows.
package participation

import (
	"slices"
	"sync"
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
	// epoch is the current one at the start. The counters and reports use its indexes.
	epoch *membership.Epoch
	// getOwnReport is nil unless the node is a producer.
	getOwnReport func() *wire.ParticipationReport
	// A producer is polled on every ticksPerPoll-th tick.
	tickCount, ticksPerPoll int
	// isAwaited marks the producers that have not answered their last poll.
	isAwaited [protocol.MaxProducerCount]bool
	// uncounted holds the signers of the certificates since the last tick.
	uncounted []protocol.Bitmap
	// absentHosts marks the hosts that most reports call unresponsive, until absenceExpiry. Only hosts in a network with leaves set it.
	absentHosts   protocol.Bitmap
	absenceExpiry time.Duration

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
	o := &Observer{
		node: node, epoch: epoch, getOwnReport: getOwnReport, tickCount: max(epoch.GetPosition(node.Self), 0), ticksPerPoll: 1, signatures: newWindow(len(epoch.Hosts) + 1),
		reports: make([]*wire.ParticipationReport, len(epoch.Producers)), reportTimes: make([]time.Duration, len(epoch.Producers)),
	}
	exportedHostCount := MaxExportedHostCount
	if epoch.IsHost(node.Self) {
		o.ticksPerPoll, exportedHostCount = (len(epoch.Hosts)+hostsPerPollCycle-1)/hostsPerPollCycle, maxHostCountOnHost
	}
	if node.Metrics != nil {
		node.Metrics.MustRegister(NewCollector(o.GetParticipation, exportedHostCount))
	}
	return o
}

// Start starts the observer's timer.
func (o *Observer) Start() {
	o.node.Loop.After(pollCycle/time.Duration(len(o.reports)), o.tick)
}

func (o *Observer) tick() {
	o.Start()
	if o.tickCount++; o.tickCount%o.ticksPerPoll == 0 {
		o.pollProducer(o.tickCount / o.ticksPerPoll % len(o.reports))
	}
	uncounted := o.uncounted
	o.uncounted = nil
	o.runLocked(func() { o.countSigners(uncounted) })
}

func (o *Observer) pollProducer(index int) {
	producer := o.epoch.ProducerPeers[index]
	if o.isAwaited[index] = true; producer == o.node.Self {
		o.HandleReport(producer, o.getOwnReport())
	} else {
		o.node.Network.Send(&wire.ParticipationRequest{}, producer)
	}
}

// runLocked runs update outside the loop, which must not wait for a reader.
func (o *Observer) runLocked(update func()) {
	o.node.Loop.Go(func() func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		update()
		return nil
	})
}

// HandleCertificate takes one verified certificate of each new number.
func (o *Observer) HandleCertificate(certificate *protocol.Certificate) {
	if len(o.uncounted) < maxUncountedCount && certificate.Header.Number > 0 && o.node.Directory.GetEpoch(certificate.Header.Number).Base == o.epoch.Base {
		o.uncounted = append(o.uncounted, certificate.Signers)
	}
}

func (o *Observer) countSigners(bitmaps []protocol.Bitmap) {
	if now := o.node.Loop.Elapsed(); now >= o.nextPeriod {
		o.nextPeriod = now.Truncate(period) + period
		o.signatures.startPeriod()
	}
	for host := range o.epoch.Hosts {
		for checker, end := o.epoch.CheckerRange(host); checker < end; checker++ {
			for _, signers := range bitmaps {
				o.signatures.totals[host] += uint64(signers[checker/8] >> (checker % 8) & 1)
			}
		}
	}
	o.signatures.totals[len(o.epoch.Hosts)] += uint64(len(bitmaps))
}

// HandleReport ignores a report that was not requested.
func (o *Observer) HandleReport(sender wire.Peer, report *wire.ParticipationReport) {
	if producer := o.epoch.GetProducerIndex(sender); producer >= 0 && o.isAwaited[producer] {
		o.isAwaited[producer] = false
		o.node.Loop.Go(func() func() {
			absentHosts := o.storeReport(producer, report)
			return func() { o.absentHosts, o.absenceExpiry = absentHosts, o.node.Loop.Elapsed()+o.getReportLifetime() }
		})
	}
}

// storeReport runs outside the loop, and returns the next value of Observer.absentHosts.
func (o *Observer) storeReport(producer int, report *wire.ParticipationReport) protocol.Bitmap {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.reports[producer], o.reportTimes[producer] = report, o.node.Loop.Elapsed()
	if o.node.Overlay == nil || !o.epoch.IsHost(o.node.Self) {
		return nil
	}
	absentHosts, reports := protocol.NewBitmap(len(o.epoch.Hosts)), o.listRecentReports()
	for host := range o.epoch.Hosts {
		if isUnresponsive, _ := reports.isUnresponsive(host); isUnresponsive {
			absentHosts.Set(uint32(host))
		}
	}
	return absentHosts
}

func (o *Observer) getReportLifetime() time.Duration {
	return 2 * pollCycle * time.Duration(o.ticksPerPoll)
}

// listRecentReports returns a report or nil for each producer. The caller holds the mutex.
func (o *Observer) listRecentReports() reportSet {
	reports := make(reportSet, len(o.reports))
	for producer, report := range o.reports {
		if o.node.Loop.Elapsed()-o.reportTimes[producer] < o.getReportLifetime() {
			reports[producer] = report
		}
	}
	return reports
}

// IsReachable implements health.Options.IsReachable for a host. It has a route to a host without a link whether or not
// that one is running, so there it relies on the producers, which see the votes.
func (o *Observer) IsReachable(peer wire.Peer) bool {
	if !o.epoch.IsHost(peer) || o.node.Network.IsConnected(peer) || o.node.Loop.Elapsed() >= o.absenceExpiry {
		return o.node.IsReachable(peer)
	}
	return o.node.IsReachable(peer) && !o.absentHosts.Has(uint32(o.epoch.GetHostIndex(peer)))
}

// GetParticipation implements service.Node.
func (o *Observer) GetParticipation() api.Participation {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	epoch, counts, reports := o.epoch, o.signatures.getCounts(), o.listRecentReports()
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
