package inclusion

import (
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// admitListed admits entry, which then has a list.
func admitListed(t *testing.T, table *pendingTable, entry *candidate) *pendingTransfer {
	t.Helper()
	if err := table.admit(*entry, 0); err != nil {
		t.Fatal(err)
	}
	table.byID[entry.id].list = &protocol.InclusionList{}
	return table.byID[entry.id]
}

func TestReplaysDoNotUseUpTheSendersLimit(t *testing.T) {
	for name, test := range map[string]struct{ areReplaysFunded, isOwnerFunded bool }{
		"only the owner has a proof": {false, true}, "both have a proof": {true, true}, "neither has a proof": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			table := newPendingTable(32)
			other := admitListed(t, table, newCandidate(1, 0, "flood", false))
			for nonce := range minSenderLimit {
				admitListed(t, table, newCandidate(0, nonce, "flood", test.areReplaysFunded))
			}
			owner := admitListed(t, table, newCandidate(0, 100, "wallet", test.isOwnerFunded))
			if err := table.admit(*newCandidate(0, 50, "flood", test.areReplaysFunded), 0); err == nil {
				t.Error("a replay was admitted above the sender's limit")
			}
			if table.byID[owner.id] == nil || table.byID[other.id] == nil || table.senderCounts[owner.Transfer.Sender] != minSenderLimit {
				t.Errorf("a transfer other than a replay was evicted; the counts by client are %v", table.clientCounts)
			}
		})
	}
}

func TestListedTransfersOfOneClientDoNotHoldTheTable(t *testing.T) {
	table := newPendingTable(32)
	waiting := newCandidate(100, 0, "first wallet", true)
	if err := table.admit(*waiting, 0); err != nil {
		t.Fatal(err)
	}
	var newest *pendingTransfer
	for sender := range 31 {
		newest = admitListed(t, table, newCandidate(sender, 0, "flood", true))
	}
	admitListed(t, table, newCandidate(101, 0, "second wallet", true))
	if table.byID[waiting.id] == nil || table.byID[newest.id] != nil || table.findForClient(newest.id) == nil {
		t.Errorf("the flood's newest transfer was not moved to the finished ones; the counts by client are %v", table.clientCounts)
	}
}

func TestSkippedTransfersOfManyClientsYieldToAFundedOne(t *testing.T) {
	table := newPendingTable(32)
	for sender := range 32 {
		admitListed(t, table, newCandidate(sender, 0, string(rune('A'+sender)), true)).receipt.Status = api.StatusSkipped
	}
	admitListed(t, table, newCandidate(100, 0, "wallet", true))
}
