package gateway

import (
	"strings"

	"github.com/sitarapay/bucketchain/internal/consensus/finality"
)

// watchAlarms exports the gateway's own alarm, and starts to follow those of its upstreams.
func (g *Gateway) watchAlarms() {
	g.node.AddGauge("halted", "1 after an alarm or a storage failure has stopped the gateway.", func() float64 {
		if strings.HasPrefix(*g.lagReason.Load(), "alarm: ") {
			return 1
		}
		return 0
	})
	g.checkUpstreamAlarms()
}

// checkUpstreamAlarms passes the evidence in the upstreams' statuses to the tracker, which verifies it. A claim alone has no effect.
func (g *Gateway) checkUpstreamAlarms() {
	g.node.Loop.After(pollInterval, g.checkUpstreamAlarms)
	for peer, status := range g.options.Upstreams.ListStatuses {
		if status.Alarm == nil {
			continue
		}
		evidence, err := finality.DecodeEvidence(status.Alarm)
		if err != nil {
			continue
		}
		for _, void := range evidence.Voids {
			g.tracker.HandleVoid(peer, void)
		}
		for _, certificate := range evidence.Certificates {
			g.tracker.HandleCertificate(peer, certificate)
		}
		if evidence.MissedDeadline != nil {
			g.tracker.HandleMissedDeadline(peer, evidence.MissedDeadline)
		}
	}
}
