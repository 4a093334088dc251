package inclusion

import (
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestFinishedJunkEvictsOnlyJunk(t *testing.T) {
	const limit = 128
	table := newPendingTable(limit)
	finishTransfer := func(sender int, isFunded bool, status api.TransactionStatus) protocol.Hash {
		entry := newCandidate(sender, 0, "client", isFunded)
		if err := table.admit(*entry, 0); err != nil {
			t.Fatal(err)
		}
		transfer := table.byID[entry.id]
		transfer.list, transfer.receipt = &protocol.InclusionList{}, service.Transaction{Status: status, Proof: &protocol.TransactionProof{}}
		table.remove(func(*pendingTransfer) bool { return true })
		return entry.id
	}
	funded, executedWithoutProof := finishTransfer(0, true, api.StatusSkipped), finishTransfer(1, false, api.StatusExecuted)
	var junk []protocol.Hash
	for sender := range 10 * limit {
		junk = append(junk, finishTransfer(2+sender, false, api.StatusSkipped))
	}
	if table.findForClient(funded) == nil || table.findForClient(executedWithoutProof) == nil {
		t.Error("junk evicted the receipt of a funded transfer")
	}
	for index, id := range junk {
		if expected := index >= len(junk)-limit/unfundedResultDivisor; (table.findForClient(id) != nil) != expected {
			t.Fatalf("junk transfer %d of %d is cached: %t, expected %t", index, len(junk), !expected, expected)
		}
	}
}

func TestResultThatChangesItsClassReplacesTheOlderOne(t *testing.T) {
	cache := newResultCache[int, string](64)
	cache.add(1, "older", classFunded)
	cache.add(1, "newer", classUnfunded)
	if value, _ := cache.get(1); value != "newer" {
		t.Errorf("value is %q, expected %q", value, "newer")
	}
}
