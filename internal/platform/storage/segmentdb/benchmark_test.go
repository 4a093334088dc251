package segmentdb

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/platform/storage/pebbledb"
)

// BenchmarkSyncedWrite compares a durable write of one value with that of release 0.3.0's producer.
func BenchmarkSyncedWrite(b *testing.B) {
	logger := slog.New(slog.DiscardHandler)
	for _, size := range []int{3 << 10, 30 << 10, 150 << 10, 1 << 20} {
		for _, engine := range []struct {
			name string
			open func(path string) (ClosableDatabase, error)
		}{
			{"pebble", func(path string) (ClosableDatabase, error) {
				return pebbledb.Open(vfs.Default, path, pebbledb.Profile{CacheSize: 128 << 20, MemTableSize: 32 << 20}, logger)
			}},
			{"segments", func(path string) (ClosableDatabase, error) { return Open(path, ProducerProfile, logger) }},
		} {
			b.Run(fmt.Sprintf("KiB=%d/%s", size>>10, engine.name), func(b *testing.B) {
				database, err := engine.open(b.TempDir())
				if err != nil {
					b.Fatal(err)
				}
				defer database.Close()
				var before, after syscall.Rusage
				var durations []time.Duration
				value := make([]byte, size)
				_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
				for b.Loop() {
					start := time.Now()
					if err := errors.Join(database.Write(storage.Entry{Key: fmt.Appendf(nil, "%09d", len(durations)), Value: value}), database.Sync()); err != nil {
						b.Fatal(err)
					}
					durations = append(durations, time.Since(start))
				}
				_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
				slices.Sort(durations)
				b.ReportMetric(float64(durations[b.N/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(durations[b.N*99/100].Microseconds()), "p99-µs")
				b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(b.N*size), "written/byte")
			})
		}
	}
}
