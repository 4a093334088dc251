package service

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestWatchesGetTheirOwnResultsAndLeaveNoEntry(t *testing.T) {
	var registry Waiters
	completeBlock := func(id byte, result protocol.Result) {
		results := []protocol.Result{protocol.ResultFailed, result}
		registry.CompleteWatches([]protocol.Hash{{99}, {id}}, results, func(index int) Transaction {
			return Transaction{Status: api.TransactionStatus(results[index].String())}
		})
	}
	checkWatch := func(watch Watch, expected ...api.TransactionStatus) {
		t.Helper()
		isDone := false
		select {
		case <-watch.Done():
			isDone = true
		default:
		}
		results := watch.Stop()
		hasStatus := func(result Transaction, status api.TransactionStatus) bool { return result.Status == status }
		if isDone == slices.Contains(expected, "") || !slices.EqualFunc(results, expected, hasStatus) {
			t.Errorf("results are %v and isDone is %t, expected %q", results, isDone, expected)
		}
	}
	batch := registry.WatchTransactions([]protocol.Hash{{1}, {2}, {1}}, false)
	single := registry.WatchTransactions([]protocol.Hash{{1}}, true)
	incomplete := registry.WatchTransactions([]protocol.Hash{{1}, {3}}, false)
	completeBlock(1, protocol.ResultSkipped)
	completeBlock(1, protocol.ResultExecuted)
	batch.SetResult(0, Transaction{Status: api.StatusExecuted})
	batch.SetResult(1, Transaction{Status: api.StatusFailed})
	checkWatch(single, api.StatusSkipped)
	checkWatch(batch, api.StatusExecuted, api.StatusFailed, api.StatusExecuted)
	checkWatch(incomplete, api.StatusExecuted, "")
	if len(registry.byID) > 0 {
		t.Errorf("%d IDs remain registered", len(registry.byID))
	}
}

func TestOldestWatchIsCompletedFirst(t *testing.T) {
	var registry Waiters
	var expected []*watch
	for _, id := range []byte{3, 1, 2} {
		expected = append(expected, registry.WatchTransactions([]protocol.Hash{{id}}, true).(*watch))
	}
	if completed := registry.storeResults([]protocol.Hash{{1}, {2}, {3}}, make([]protocol.Result, 3), func(int) Transaction { return Transaction{} }); !slices.Equal(completed, expected) {
		t.Errorf("the order is %v, expected %v", completed, expected)
	}
}
