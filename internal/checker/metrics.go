package checker

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/internal/p2p/relay"
)

const metricPrefix = "bucketchain_checker_"

type metrics struct {
	sentVotes, backupVotes, voidVotes, missedVotes prometheus.Counter
	verifiedBuckets, refusedRequests, holdSeconds  prometheus.Counter
	slowestBucket                                  prometheus.Histogram
}

func (h *Host) registerMetrics() {
	factory := promauto.With(h.options.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	h.metrics = metrics{
		sentVotes:       newCounter("votes_total", "Votes signed and sent, backup votes included."),
		backupVotes:     newCounter("backup_votes_total", "Votes signed for backup committees."),
		voidVotes:       newCounter("void_votes_total", "Void votes signed."),
		missedVotes:     newCounter("missed_votes_total", "Final blocks for which not all of this host's checkers voted."),
		verifiedBuckets: newCounter("verified_buckets_total", "Buckets that passed verification."),
		refusedRequests: newCounter("refused_requests_total", "Peer requests that exceeded a budget."),
		holdSeconds:     newCounter("hold_seconds_total", "Time that votes waited for the inclusion list hold."),
		slowestBucket: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "slowest_bucket_seconds", Help: "Time from the verified seal to the last verified draw 0 bucket.",
			Buckets: prometheus.ExponentialBuckets(0.005, 2, 11),
		}),
	}
	addRelayCounter := func(name, help string, read func(relay.Statistics) uint64) {
		options := prometheus.CounterOpts{Name: metricPrefix + "relay_" + name + "_total", Help: help}
		factory.NewCounterFunc(options, func() float64 { return float64(read(h.snapshot.Load().relay)) })
	}
	addRelayCounter("peer_pulls", "Requests to hosts for a stalled bucket.", func(s relay.Statistics) uint64 { return s.PeerPulls })
	addRelayCounter("producer_pulls", "Requests to producers for a stalled bucket.", func(s relay.Statistics) uint64 { return s.ProducerPulls })
	addRelayCounter("rejected_shards", "Shards that were invalid or over their sender's limit.", func(s relay.Statistics) uint64 { return s.RejectedShards })
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, read)
	}
	addFlag := func(name, help string, read func() bool) {
		addGauge(name, help, func() float64 {
			if read() {
				return 1
			}
			return 0
		})
	}
	addGauge("finality_age_seconds", "Time since this host learned a new final block, or started.", func() float64 {
		return h.health.GetTimeSinceHead().Seconds()
	})
	addGauge("list_backlog", "Submitted transfers that await an inclusion list.", func() float64 { return float64(h.lists.CountUnlisted()) })
	addFlag("recovering", "1 while the host may not sign after a start.", func() bool { return h.snapshot.Load().isRecovering })
	addFlag("alarm", "1 if the host has proof that the stake assumption failed.", func() bool { return h.snapshot.Load().hasAlarm })
}

// countMissedVotes counts the numbers from previous up to the latest final one, for which a vote may still follow.
func (h *Host) countMissedVotes() {
	missedCount := h.finality.GetHead().Header.Number - max(h.previousNumber, 1)
	for _, block := range h.blocks {
		if number := block.sealed.Header.Number; block.hasCompleteVote && number >= h.previousNumber && number < h.finality.GetHead().Header.Number && missedCount > 0 {
			missedCount--
		}
	}
	h.previousNumber = h.finality.GetHead().Header.Number
	h.metrics.missedVotes.Add(float64(missedCount))
}
