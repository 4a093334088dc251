package checker

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/internal/p2p/relay"
)

func (h *Host) registerMetrics() {
	e := h.environment
	addRelayCounter := func(name, help string, getValue func(relay.Statistics) uint64) {
		options := prometheus.CounterOpts{Name: e.MetricPrefix + "relay_" + name + "_total", Help: help}
		promauto.With(e.Metrics).NewCounterFunc(options, func() float64 { return float64(getValue(h.snapshot.Load().relay)) })
	}
	addRelayCounter("peer_pulls", "Requests to hosts for a stalled bucket.", func(s relay.Statistics) uint64 { return s.PeerPulls })
	addRelayCounter("producer_pulls", "Requests to producers for a stalled bucket.", func(s relay.Statistics) uint64 { return s.ProducerPulls })
	addRelayCounter("rejected_shards", "Shards that were invalid or over their sender's limit.", func(s relay.Statistics) uint64 { return s.RejectedShards })
	addFlag := func(name, help string, isSet func(*statusSnapshot) bool) {
		e.AddGauge(name, help, func() float64 {
			if isSet(h.snapshot.Load()) {
				return 1
			}
			return 0
		})
	}
	addFlag("recovering", "1 while the host may not sign after a start.", func(s *statusSnapshot) bool { return s.isRecovering })
	addFlag("alarm", "1 if the host has proof that the stake assumption failed.", func(s *statusSnapshot) bool { return s.hasAlarm })
	e.AddGauge("finality_age_seconds", "Time since this host learned a new final block, or started.", func() float64 { return h.health.GetTimeSinceHead().Seconds() })
	e.AddGauge("bucket_retention_seconds", "How long this host keeps buckets, within bucket_store_mib at the recent rate.", func() float64 { return h.buckets.Store.GetExpectedRetention().Seconds() })
	e.AddGauge("list_backlog", "Submitted transfers that await an inclusion list.", func() float64 { return float64(h.lists.CountUnlisted()) })
}
