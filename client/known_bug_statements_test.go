package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// The failed transfer does not change the recipient's leaf, and IsComplete ignores FirstServedNumber.
func TestKnownBugStatementIsCompleteWithoutPrunedFailedTransfers(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.addFailedIncomingTransfer(0)
		firstNumber := f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 1)).Header.Number
		testapi.SetBehavior(serveHistoryFrom(firstNumber), f.Producers...)
		statement, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{})
		if f.requireSuccess(err); statement.FirstServedNumber != firstNumber {
			t.Fatalf("FirstServedNumber is %d, expected %d", statement.FirstServedNumber, firstNumber)
		}
		var violation error
		if statement.IsComplete && len(statement.Entries) != 2 {
			violation = fmt.Errorf("the complete statement has %d entries, expected 2", len(statement.Entries))
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// After maxStartDelay a watch can only start at the genesis, which it refuses if the account has an earlier transfer.
func TestKnownBugSlowFirstAnswerEndsTheFirstWatchOfAUsedAccount(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.config.Endpoints = f.ListURLs()[:1]
		f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
		time.Sleep(5 * time.Second)
		testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			testapi.SetBehavior(nil, f.Producers...)
			time.Sleep(2200 * time.Millisecond)
			f.AddBlock(f.NewTransfer(0, merchantIndex, 8, 1))
			next.ServeHTTP(writer, request)
		}, "/v1/accounts/"), f.Producers...)
		_, err := f.readFirstUpdate(merchant, client.WatchOptions{})
		if errors.Is(err, client.ErrLateStart) {
			_, err = f.readFirstUpdate(merchant, client.WatchOptions{}) // A restart fails too, although every answer is now immediate.
		}
		if !errors.Is(err, client.ErrLateStart) {
			f.requireSuccess(err)
		}
		knownbug.ExpectFailure(t, err)
	})
}

// GetStatement keeps every receipt up to the latest block until it has the last page, also those outside its range.
func TestKnownBugStatementMemoryGrowsWithTheHistory(t *testing.T) {
	const pageCount, pageSize, maxGrowthBytes = 20, 100, 256 << 10
	// The parent is not parallel, so no other test changes the heap.
	virtualnet.RunSubtest(t, "one entry", func(t *testing.T) {
		f := newFixtureWithInterval(t, time.Minute)
		f.config.Endpoints = f.ListURLs()[:1]
		toNumber := f.AddBlock(f.NewTransfer(1, merchantIndex, 7, 0)).Header.Number
		for pageIndex := range uint64(pageCount) {
			transfers := make([]protocol.Transfer, pageSize)
			for index := range transfers {
				transfers[index] = f.NewTransfer(0, merchantIndex, 1, pageIndex*pageSize+uint64(index))
			}
			f.AddBlock(transfers...)
		}
		var mutex sync.Mutex
		var heapSizes []int64
		testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.URL.Query().Get("cursor") != "" {
				mutex.Lock()
				heapSizes = append(heapSizes, measureLiveHeap())
				mutex.Unlock()
			}
			next.ServeHTTP(writer, request)
		}, f.Producers...)
		f.requireBalances(client.StatementOptions{ToNumber: toNumber}, true, 0, 7)
		mutex.Lock()
		defer mutex.Unlock()
		if len(heapSizes) < pageCount {
			t.Fatalf("the statement read %d later pages, expected %d", len(heapSizes), pageCount)
		}
		var violation error
		if growth := heapSizes[pageCount-1] - slices.Min(heapSizes); growth > maxGrowthBytes {
			violation = fmt.Errorf("the live heap grew by %d bytes for a statement of 1 entry, expected at most %d", growth, maxGrowthBytes)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// measureLiveHeap returns the size of the reachable objects in bytes. The second collection empties each sync.Pool.
func measureLiveHeap() int64 {
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The treasury receives every paid fee, but its history lists only the transfers that name it, and applyReceipts credits only amounts.
func TestKnownBugStatementOfTheTreasuryFailsAfterAFee(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		reader := f.openClient()
		_, err := reader.GetStatement(f.ctx, protocol.GetTreasuryAddress(), client.StatementOptions{})
		f.requireSuccess(err)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 50, 0), f.signMerchantTransfer(1, 1, 9, 0))
		if _, err = reader.GetStatement(f.ctx, protocol.GetTreasuryAddress(), client.StatementOptions{}); !errors.Is(err, client.ErrUnexplainedBalance) {
			f.requireSuccess(err)
		}
		knownbug.ExpectFailure(t, err)
	})
}
