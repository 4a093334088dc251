package httpserver

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// BenchmarkSubmit saturates 4 verification workers through loopback connections, and reports the transfers
// that were verified and refused per second. The clients share the machine.
func BenchmarkSubmit(b *testing.B) {
	for _, batchSize := range []int{1, 50, api.MaxBatchSize} {
		b.Run(fmt.Sprint(batchSize), func(b *testing.B) {
			f := newFixture(b, api.RoleProducer, func(options *Options) {
				options.Node, options.Settings.WorkerCount = options.Node.(observedProducer).Producer, 4
			})
			batch := slices.Repeat([][]byte{protocol.Encode(&payment)}, batchSize)
			var acceptedCount, refusedCount atomic.Int64
			b.SetParallelism(16)
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if _, err := f.SubmitTransactions(b.Context(), batch, 0); err == nil {
						acceptedCount.Add(int64(batchSize))
					} else if client.GetErrorCode(err) == api.CodeOverloaded {
						refusedCount.Add(int64(batchSize))
					}
				}
			})
			b.ReportMetric(float64(acceptedCount.Load())/b.Elapsed().Seconds(), "accepted/s")
			b.ReportMetric(float64(refusedCount.Load())/b.Elapsed().Seconds(), "refused/s")
		})
	}
}
