package node

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/transport"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/logqueue"
	"github.com/sitarapay/bucketchain/internal/serving/service"
)

// standardError takes the log of a running node, so that a blocked reader does not stop it.
var standardError = logqueue.New(os.Stderr)

// newRegistry returns a registry with the metrics of the process.
func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "bucketchain_log_dropped_lines_total", Help: "Log lines that were dropped because the reader of standard error was blocked or gone.",
	}, func() float64 { return float64(standardError.GetDroppedCount()) }))
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bucketchain_build_info", Help: "Always 1. The label version is the node's release.", ConstLabels: prometheus.Labels{"version": api.Release},
	}, func() float64 { return 1 }))
	return registry
}

func registerMeshMetrics(registry *prometheus.Registry, network *transport.Network) {
	addCounter := func(name, help string, getValue func(transport.Statistics) uint64) {
		options := prometheus.CounterOpts{Name: "bucketchain_mesh_" + name + "_total", Help: help}
		registry.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(getValue(network.GetStatistics())) }))
	}
	addCounter("sent_bytes", "TCP payload sent to peers, with TLS overhead.", func(s transport.Statistics) uint64 { return s.SentBytes })
	addCounter("received_bytes", "TCP payload received from peers, with TLS overhead.", func(s transport.Statistics) uint64 { return s.ReceivedBytes })
	addCounter("dropped_frames", "Messages dropped before they were sent.", func(s transport.Statistics) uint64 { return s.DroppedFrames })
	addCounter("connections", "Connections to peers that were opened.", func(s transport.Statistics) uint64 { return s.Connections })
	addCounter("writes", "Writes to peers' sockets. One holds the messages that were queued together.", func(s transport.Statistics) uint64 { return s.Writes })
	labels := []string{"direction", "type"}
	messages := prometheus.NewDesc("bucketchain_mesh_messages_total", "Messages to and from peers, by type.", labels, nil)
	bytes := prometheus.NewDesc("bucketchain_mesh_message_bytes_total", "Encoded size of the messages to and from peers, by type.", labels, nil)
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		sent, received := network.ListTraffic()
		for direction, list := range map[string][]transport.Traffic{"sent": sent, "received": received} {
			for _, traffic := range list {
				metrics <- prometheus.MustNewConstMetric(messages, prometheus.CounterValue, float64(traffic.MessageCount), direction, traffic.TypeName)
				metrics <- prometheus.MustNewConstMetric(bytes, prometheus.CounterValue, float64(traffic.ByteCount), direction, traffic.TypeName)
			}
		}
	}))
}

// registerStatusMetrics adds the gauges that every role has.
func (p *process) registerStatusMetrics(nodeService service.Node) {
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() float64) {
		p.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "bucketchain_node_" + name, Help: help, ConstLabels: labels}, getValue))
	}
	addGauge("info", "Always 1. The labels identify the node.",
		prometheus.Labels{"name": p.name, "role": string(p.role), "chain_id": p.Chain.ID.String()}, func() float64 { return 1 })
	addGauge("ready", "1 while the node is caught up and voting.", nil, func() float64 {
		if nodeService.GetStatus().Ready {
			return 1
		}
		return 0
	})
	addGauge("final_number", "The highest number that the node knows to be final.", nil, func() float64 {
		return float64(p.records.GetLatestCertificate().Header.Number)
	})
	getDiskUsage := func() vfs.DiskUsage {
		usage, _ := vfs.Default.GetDiskUsage(p.config.DataDirectory) // a failed disk reports 0 bytes
		return usage
	}
	addGauge("disk_available_bytes", "Free space on the file system of the data directory.", nil, func() float64 { return float64(getDiskUsage().AvailBytes) })
	addGauge("disk_size_bytes", "Size of the file system of the data directory.", nil, func() float64 { return float64(getDiskUsage().TotalBytes) })
	for role, listPeers := range map[api.Role]func() []wire.Peer{api.RoleProducer: p.Directory.ListProducers, api.RoleChecker: p.Directory.ListHosts} {
		addGauge("connected_peers", "Other nodes with an open connection. A gateway counts its upstreams that answer.", prometheus.Labels{"peer_role": string(role)}, func() (count float64) {
			for _, peer := range listPeers() {
				if p.network.IsConnected(peer) {
					count++
				}
			}
			return count
		})
	}
}
