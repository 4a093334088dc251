package bench

import (
	"bytes"
	"context"
	"math"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/sitarapay/bucketchain/client"
)

const (
	cpuMetric      = "process_cpu_seconds_total"
	memoryMetric   = "process_resident_memory_bytes"
	sentMetric     = "bucketchain_mesh_sent_bytes_total"
	receivedMetric = "bucketchain_mesh_received_bytes_total"
)

// Usage holds the mean and the maximum over the sampled nodes of a role.
type Usage struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

// RoleResources is what one node of a role used during the run. Traffic is that of the mesh, without HTTP.
type RoleResources struct {
	NodeCount    int   `json:"node_count"`
	SampledCount int   `json:"sampled_count"`
	CPUCores     Usage `json:"cpu_cores"`
	// ResidentMB is each node's peak.
	ResidentMB            Usage `json:"resident_mb"`
	SentMbitPerSecond     Usage `json:"sent_mbit_per_second"`
	ReceivedMbitPerSecond Usage `json:"received_mbit_per_second"`
}

// ReadMetrics returns each finite counter and gauge, summed over its labels.
func ReadMetrics(ctx context.Context, endpoint *client.Endpoint) (map[string]float64, error) {
	text, err := endpoint.GetMetrics(ctx)
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	sums := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			if value := metric.GetCounter().GetValue() + metric.GetGauge().GetValue(); math.Abs(value) < math.MaxUint64 {
				sums[name] += value
			}
		}
	}
	return sums, nil
}

// usageMeter accumulates one node's counters across its restarts.
type usageMeter struct {
	previous, increases map[string]float64
	firstTime, lastTime time.Time
	peakMemory          float64
}

func (m *usageMeter) addSample(metrics map[string]float64, now time.Time) {
	if m.previous == nil {
		m.previous, m.increases, m.firstTime = metrics, map[string]float64{}, now
	}
	for _, name := range []string{cpuMetric, sentMetric, receivedMetric} {
		if m.increases[name] += metrics[name]; metrics[name] >= m.previous[name] {
			m.increases[name] -= m.previous[name]
		}
	}
	m.previous, m.lastTime, m.peakMemory = metrics, now, max(m.peakMemory, metrics[memoryMetric])
}

func summarizeUsage(meters []*usageMeter, nodeCount int) RoleResources {
	const mbitPerByte = 8e-6
	resources := RoleResources{NodeCount: nodeCount}
	usages := []*Usage{&resources.CPUCores, &resources.ResidentMB, &resources.SentMbitPerSecond, &resources.ReceivedMbitPerSecond}
	for _, meter := range meters {
		seconds := meter.lastTime.Sub(meter.firstTime).Seconds()
		if seconds == 0 {
			continue
		}
		resources.SampledCount++
		for index, value := range []float64{
			meter.increases[cpuMetric] / seconds, meter.peakMemory / 1e6,
			meter.increases[sentMetric] * mbitPerByte / seconds, meter.increases[receivedMetric] * mbitPerByte / seconds,
		} {
			usages[index].Mean += (value - usages[index].Mean) / float64(resources.SampledCount)
			usages[index].Max = max(usages[index].Max, value)
		}
	}
	for _, usage := range usages {
		usage.Mean, usage.Max = math.Round(usage.Mean*1000)/1000, math.Round(usage.Max*1000)/1000
	}
	return resources
}
