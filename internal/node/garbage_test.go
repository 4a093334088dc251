package node

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

const (
	simulatedBlockCount = 1000
	// triggerPercent is the least share of its headroom at which the runtime starts a collection.
	triggerPercent = 70
)

// simulateCollections applies the policy to a constant live heap and equal blocks, with a model of the runtime's trigger.
func simulateCollections(percent int, live, blockAllocation uint64) (idleCount, busyCount int, maxGrowth uint64) {
	policy, heap := collectionPolicy{percent: percent, blockAllocation: blockAllocation}, heapSample{live: live, used: live, base: live}
	for range simulatedBlockCount {
		trigger := live * uint64(policy.computeRuntimePercent(heap)) / 100 * triggerPercent / 100
		growth := heap.used - live + blockAllocation
		busyCount, maxGrowth = busyCount+int(growth/trigger), max(maxGrowth, min(growth, trigger))
		if heap.used = live + growth%trigger; policy.isCollectionDue(heap) {
			idleCount, heap.used = idleCount+1, live
		}
	}
	return idleCount, busyCount, maxGrowth
}

func TestBlocksThatFitTheHeadroomAreCollectedWhileIdleAtTheSameRate(t *testing.T) {
	const live, headroom = 100 << 20, 50 << 20
	for allocation := uint64(1 << 20); allocation <= headroom; allocation += 1 << 20 {
		idleCount, busyCount, maxGrowth := simulateCollections(50, live, allocation)
		period, expected := simulatedBlockCount/float64(idleCount), headroom/float64(allocation)
		if busyCount > 0 || math.Abs(period-expected) > 0.5+expected/20 || maxGrowth > headroom+allocation/2 {
			t.Errorf("%d bytes per block: %d collections during blocks, a growth of %d bytes and a period of %.1f blocks, expected %.1f",
				allocation, busyCount, maxGrowth, period, expected)
		}
	}
}

func TestLeafHeadroomFollowsItsBlockAllocation(t *testing.T) {
	for allocation, expected := range map[uint64]uint64{100 << 10: minLeafHeadroom, 10 << 20: 20 << 20, 100 << 20: minHeadroom} {
		policy := collectionPolicy{percent: 60, blockAllocation: allocation, isLeaf: true}
		if headroom := policy.getHeadroom(heapSample{base: minRuntimeBase}); headroom != expected {
			t.Errorf("%d bytes per block give a headroom of %d, expected %d", allocation, headroom, expected)
		}
	}
}

func TestBlocksAboveTheHeadroomAreLeftToTheRuntime(t *testing.T) {
	if idleCount, _, maxGrowth := simulateCollections(50, 100<<20, 130<<20); idleCount > 0 || maxGrowth > 50<<20 {
		t.Errorf("%d idle collections and a growth of %d bytes, expected none and at most half of the live heap", idleCount, maxGrowth)
	}
}

func TestSmallHeapHasTheMinimumHeadroom(t *testing.T) {
	if idleCount, busyCount, _ := simulateCollections(50, 8<<20, minHeadroom/4); idleCount != simulatedBlockCount/4 || busyCount > 0 {
		t.Errorf("%d idle and %d other collections, expected %d and none", idleCount, busyCount, simulatedBlockCount/4)
	}
}

func TestWaitEndsWithAFinalBlockOrTheTimeoutButNotWithAnotherEvent(t *testing.T) {
	network := testchain.New(testchain.NewOptions())
	list, block := network.ConfirmList(network.ProposeList(0, 0, network.NewTransfer(0, 1, 1, 0))), network.BuildBlock(network.GenesisBlock)
	synctest.Test(t, func(t *testing.T) {
		store, err := records.Open(storage.NewMemoryDatabase(), network.Chain, records.NewDefaultRetention())
		if err != nil {
			t.Fatal(err)
		}
		for delay, write := range map[time.Duration]func() error{
			time.Second:     func() error { return store.PutInclusionList(list) },
			2 * time.Second: func() error { return store.PutCertificate(block.Certificate) },
		} {
			time.AfterFunc(delay, func() {
				if err := write(); err != nil {
					t.Error(err)
				}
			})
		}
		for _, expected := range []time.Duration{2 * time.Second, time.Minute} {
			startTime := time.Now()
			if waitForFinalBlock(context.Background(), store, time.Minute); time.Since(startTime) != expected {
				t.Errorf("the wait took %s, expected %s", time.Since(startTime), expected)
			}
		}
	})
}
