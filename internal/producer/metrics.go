package producer

import (
	"math/bits"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/protocol"
)

const metricPrefix = "bucketchain_producer_"

// metrics is safe for concurrent use.
type metrics struct {
	finalTransactions, rounds, voidedHeights, backupRequests, backups    prometheus.Counter
	admittedTransfers, refusedTransfers, droppedTransfers                prometheus.Counter
	fetchedTransfers, bodyFetches, rejectedBodies, invalidMessages       prometheus.Counter
	fetchedBlocks, installedSnapshots                                    prometheus.Counter
	slowestBucket, missedVotes, lists, unresponsiveHosts, suspectedPeers prometheus.Gauge
	finalityTime                                                         prometheus.Histogram
}

func newMetrics(p *Producer) *metrics {
	factory := promauto.With(p.options.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name + "_total", Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
	}
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, getValue)
	}
	addGauge("finality_age_seconds", "Time since this producer committed a block.", func() float64 {
		return p.loop.Now().Sub(p.status.Load().lastFinalTime).Seconds()
	})
	addGauge("halted", "1 after an alarm or a storage failure has stopped all signing.", func() float64 {
		if p.status.Load().hasHalted {
			return 1
		}
		return 0
	})
	addMempoolGauge := func(status string, getCount func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "bucketchain_mempool_transfers", Help: "Pending transfers. A waiting one lacks an earlier nonce or an account.",
			ConstLabels: prometheus.Labels{"status": status},
		}, func() float64 { return float64(getCount()) })
	}
	addMempoolGauge("executable", func() int { return p.pool.GetStats().ExecutableCount })
	addMempoolGauge("waiting", func() int { return p.pool.GetStats().WaitingCount })
	addGauge("stored_block_bytes", "Size of the stored final blocks and their indexes.", func() float64 { return float64(p.store.GetStoredBytes()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: metricPrefix + "relay_resent_shards_total", Help: "Shards that went to a second relay, because the first was silent.",
	}, func() float64 { return float64(p.status.Load().resentShardCount) })
	return &metrics{
		finalTransactions:  newCounter("final_transactions", "Transactions in committed blocks."),
		rounds:             newCounter("ordering_rounds", "Ordering rounds of finished heights. A height without a leader change has one."),
		voidedHeights:      newCounter("voided_heights", "Heights that a void certificate skipped."),
		backupRequests:     newCounter("backup_requests", "Backup committees that this producer requested."),
		backups:            newCounter("certified_backups", "Backup committees in committed certificates."),
		admittedTransfers:  newCounter("admitted_transfers", "Submitted transfers that entered the mempool."),
		refusedTransfers:   newCounter("refused_transfers", "Submitted transfers that were refused."),
		droppedTransfers:   newCounter("dropped_forwarded_transfers", "Forwarded transfers that were dropped before verification."),
		fetchedTransfers:   newCounter("fetched_transfers", "Transfers of proposals that were not in the mempool."),
		bodyFetches:        newCounter("proposal_body_requests", "Requests for a whole proposal body."),
		rejectedBodies:     newCounter("rejected_proposal_bodies", "Proposal bodies that failed a check."),
		invalidMessages:    newCounter("invalid_messages", "Peer messages that failed verification."),
		fetchedBlocks:      newCounter("fetched_blocks", "Final blocks that were fetched or rebuilt to catch up."),
		installedSnapshots: newCounter("installed_snapshots", "Snapshots that were downloaded to catch up."),
		slowestBucket:      newGauge("slowest_bucket_seconds", "Time from the seal until the last bucket had a verified quorum, in the last own certificate."),
		missedVotes:        newGauge("missed_votes", "Checkers without a first-draw vote in the last certificate, which is built at the first quorum."),
		lists:              newGauge("certified_lists", "Certified inclusion lists of recent anchors."),
		unresponsiveHosts:  newGauge("unresponsive_hosts", "Hosts that are disconnected or did not vote on the last block in time."),
		suspectedPeers:     newGauge("suspected_producers", "Producers whose rounds are skipped."),
		finalityTime: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "finality_seconds", Help: "Time from the start of building a block to its certificate.",
			Buckets: prometheus.ExponentialBucketsRange(0.02, 20, 16),
		}),
	}
}

func (p *Producer) observeFinal(certificate *protocol.Certificate) {
	m, missedCount := p.metrics, int(p.chain.CheckerCount)
	for _, signers := range certificate.Signers {
		missedCount -= bits.OnesCount8(signers)
	}
	suspectedCount := 0
	for _, producer := range p.others {
		if p.isSuspected(int(producer)) {
			suspectedCount++
		}
	}
	m.missedVotes.Set(float64(missedCount))
	m.suspectedPeers.Set(float64(suspectedCount))
	m.unresponsiveHosts.Set(float64(len(p.filterHosts(func(host int) bool { return !p.responsiveness.IsResponsive(host) }))))
	m.backups.Add(float64(len(certificate.Backups)))
	m.finalTransactions.Add(float64(certificate.Header.TransactionCount))
}
