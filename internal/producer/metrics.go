package producer

import (
	"math/bits"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/protocol"
)

// metrics holds the metrics of finished instances. Each component registers its own.
type metrics struct {
	chain                                              *protocol.Chain
	finalTransactions, rounds, voidedHeights, backups  prometheus.Counter
	missedVotes, unresponsiveHosts, suspectedProducers prometheus.Gauge
	finalityTime                                       prometheus.Histogram
}

func newMetrics(node *environment.Environment) *metrics {
	return &metrics{
		chain:              node.Chain,
		finalTransactions:  node.NewCounter("final_transactions", "Transactions in committed blocks."),
		rounds:             node.NewCounter("ordering_rounds", "Ordering rounds of finished heights. A height without a leader change has one."),
		voidedHeights:      node.NewCounter("voided_heights", "Heights that a void certificate skipped."),
		backups:            node.NewCounter("certified_backups", "Backup committees in committed certificates."),
		missedVotes:        node.NewGauge("missed_votes", "Checkers without a first-draw vote in the last certificate, which is built at the first quorum."),
		unresponsiveHosts:  node.NewGauge("unresponsive_hosts", "Hosts that are disconnected, or 2 s overdue with a vote."),
		suspectedProducers: node.NewGauge("suspected_producers", "Producers whose rounds are skipped."),
		finalityTime: promauto.With(node.Metrics).NewHistogram(prometheus.HistogramOpts{
			Name: node.MetricPrefix + "finality_seconds", Help: "Time from the start of building a block to its certificate.",
			Buckets: prometheus.ExponentialBucketsRange(0.02, 20, 16),
		}),
	}
}

// observeFinal counts a committed block. startTime is zero if this producer did not see the start of its build.
func (m *metrics) observeFinal(certificate *protocol.Certificate, startTime, certificateTime time.Time) {
	m.backups.Add(float64(len(certificate.Backups)))
	m.finalTransactions.Add(float64(certificate.Header.TransactionCount))
	missedCount := int(m.chain.GetEpoch(certificate.Header.Number).CheckerCount)
	for _, signers := range certificate.Signers {
		missedCount -= bits.OnesCount8(signers)
	}
	m.missedVotes.Set(float64(missedCount))
	if !startTime.IsZero() {
		m.finalityTime.Observe(certificateTime.Sub(startTime).Seconds())
	}
}
