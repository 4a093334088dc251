package transport

import (
	"runtime"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func getMemorySize() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapInuse + statistics.StackInuse
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkMesh sends one frame in each direction of every link of a 32-node mesh per iteration.
// CPU time covers both ends.
func BenchmarkMesh(b *testing.B) {
	const nodeCount, endCount = 32, 32 * 31
	for name, size := range map[string]int{"200B": 200, "6KB": 6000, "300KB": 300_000} {
		b.Run(name, func(b *testing.B) {
			configs, frame := createConfigs(b, nodeCount), make([]byte, size)
			memoryBefore, start, cpuStart := getMemorySize(), time.Now(), getCPUTime()
			var nodes []*testNode
			for _, config := range configs {
				nodes = append(nodes, startNode(b, config))
			}
			receiveFromEachPeer := func() {
				for _, node := range nodes {
					for range nodeCount - 1 {
						<-node.events
					}
				}
			}
			receiveFromEachPeer()
			connectTime, handshakeCPU := time.Since(start), getCPUTime()-cpuStart
			cpuStart = getCPUTime()
			for b.Loop() {
				for _, node := range nodes {
					for offset := wire.Peer(1); offset < nodeCount; offset++ {
						node.Send((node.self+offset)%nodeCount, wire.Bulk, frame)
					}
				}
				receiveFromEachPeer()
			}
			b.ReportMetric(float64((getCPUTime()-cpuStart).Microseconds())/endCount/float64(b.N), "cpu-µs/frame")
			b.ReportMetric(float64(handshakeCPU.Microseconds())/endCount, "cpu-µs/handshake")
			b.ReportMetric(float64(connectTime.Milliseconds()), "connect-ms")
			channelSize := nodeCount * uint64(cap(nodes[0].events)) * uint64(unsafe.Sizeof(testEvent{}))
			b.ReportMetric(float64(getMemorySize()-memoryBefore-channelSize)/endCount, "B/connection")
		})
	}
}
