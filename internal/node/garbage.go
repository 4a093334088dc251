package node

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const (
	// minHeadroom keeps collections rare while the live heap is small. A leaf relays nothing and allocates far less.
	minHeadroom, minLeafHeadroom = 40 << 20, 4 << 20
	// minRuntimeBase is the least size that the runtime multiplies by the GC percent.
	minRuntimeBase = 4 << 20
	// The idle part of a block starts 1/idleDelayDivisor intervals after finality, once the receipts are sent.
	idleDelayDivisor = 10
	// stallIntervalCount is the count of block intervals without finality after which the node counts as idle.
	stallIntervalCount = 2
)

// isGCConfigured reports whether gc_percent applies. The GOGC environment variable leaves collections to the runtime.
func isGCConfigured() bool { return os.Getenv("GOGC") == "" }

// heapSample holds the heap's sizes in bytes.
type heapSample struct {
	// live is what the last collection marked, and used adds the allocations since then.
	live, used uint64
	// base is what the runtime multiplies by the GC percent: the live heap, the stacks and the globals.
	base uint64
	// allocated is the total since the process started.
	allocated uint64
}

func readHeapSample() heapSample {
	live := readMetric("/gc/heap/live:bytes")
	return heapSample{
		live: live, used: readMetric("/memory/classes/heap/objects:bytes"), allocated: readMetric("/gc/heap/allocs:bytes"),
		base: max(live+readMetric("/gc/scan/stack:bytes")+readMetric("/gc/scan/globals:bytes"), minRuntimeBase),
	}
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// collectionPolicy moves garbage collections into the idle part of the block interval, where they delay no vote and
// no receipt. It assumes that the next block allocates as much as the last. See journal/memory.md.
type collectionPolicy struct {
	// percent is the mean heap growth between two collections.
	percent int
	// blockAllocation is the bytes allocated in the last block.
	blockAllocation uint64
	isLeaf          bool
}

func (p collectionPolicy) getHeadroom(heap heapSample) uint64 {
	headroom := heap.base * uint64(p.percent) / 100
	if p.isLeaf {
		// Two blocks fit, so that a leaf with many checkers still collects between blocks.
		return max(headroom, minLeafHeadroom, min(2*p.blockAllocation, minHeadroom))
	}
	return max(headroom, minHeadroom)
}

// isCollectionDue reports whether the heap is nearer to its headroom now than after the next block, which keeps the
// mean rate of collections. If the headroom cannot hold one block, an idle collection would only add to the runtime's.
func (p collectionPolicy) isCollectionDue(heap heapSample) bool {
	headroom := p.getHeadroom(heap)
	return p.blockAllocation <= headroom && heap.used+p.blockAllocation/2 > heap.live+headroom
}

// computeRuntimePercent returns the GC percent with which the runtime collects only after an unexpectedly large
// block, or at the headroom if that cannot hold one block.
func (p collectionPolicy) computeRuntimePercent(heap heapSample) int {
	headroom := p.getHeadroom(heap)
	if p.blockAllocation <= headroom {
		// The runtime may start at 70% of its headroom.
		headroom = (headroom + p.blockAllocation/2) * 3 / 2
	}
	return int(headroom * 100 / heap.base)
}

// collectBetweenBlocks applies a collectionPolicy after each final block, until ctx is cancelled.
func (p *process) collectBetweenBlocks(ctx context.Context) {
	previous, runtimePercent := readHeapSample(), 0
	// Nodes allocate at the same rate. Each collects early by a random part of its headroom, so that a quorum is never collecting at once.
	advance := rand.Float64()
	for {
		interval := p.Chain.GetEpoch(p.records.GetLatestCertificate().Header.Number + 1).BlockInterval()
		waitForFinalBlock(ctx, p.records, stallIntervalCount*max(interval, time.Second))
		timing.Sleep(ctx, interval/idleDelayDivisor)
		if ctx.Err() != nil {
			return
		}
		heap := readHeapSample()
		policy := collectionPolicy{percent: p.config.GCPercent, blockAllocation: heap.allocated - previous.allocated, isLeaf: p.isLeaf()}
		previous = heap
		if heap.used += uint64(advance * float64(policy.getHeadroom(heap))); policy.isCollectionDue(heap) {
			runtime.GC()
			heap, advance = readHeapSample(), rand.Float64()/4
		}
		// Each change stops the world.
		if percent := policy.computeRuntimePercent(heap); percent > runtimePercent*9/8 || percent < runtimePercent*7/8 {
			runtimePercent = percent
			debug.SetGCPercent(percent)
		}
	}
}

// waitForFinalBlock returns when store gains a later certificate, after timeout, or when ctx is cancelled.
func waitForFinalBlock(ctx context.Context, store *records.Store, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, changed := store.WatchEvents()
	for previous := store.GetLatestCertificate(); ctx.Err() == nil && store.GetLatestCertificate() == previous; {
		select {
		case <-changed:
			_, changed = store.WatchEvents()
		case <-ctx.Done():
		}
	}
}
