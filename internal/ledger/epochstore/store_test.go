package epochstore_test

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func decodeCopy[T any, P interface {
	*T
	protocol.Encodable
}](t *testing.T, value P) P {
	t.Helper()
	decoded := P(new(T))
	if err := protocol.Decode(protocol.Encode(value), decoded); err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestStoreRetainsOnlyTheLatestTableAndThePayoutsOfStoredStates(t *testing.T) {
	const epochCount, storedStateCount = 6, 3
	options := testchain.NewOptions()
	options.EpochDuration, options.CheckerCount, options.MinFee = 20*time.Second, 12, 1000
	history := testchain.NewHistory(options)
	store, err := epochstore.Open(storage.NewMemoryDatabase(), history.Chain)
	if err != nil {
		t.Fatal(err)
	}
	var tables [epochCount]weak.Pointer[protocol.Bond]
	var payouts [epochCount]weak.Pointer[protocol.Payout]
	for index := range epochCount {
		history.AddBlock(history.NewTransfer(0, 1, 5, uint64(index)))
		history.SkipToNextEpoch()
		state := decodeCopy(t, history.States[len(history.States)-1])
		tables[index], payouts[index] = weak.Make(&state.Table.Bonds[0]), weak.Make(&state.Payouts[0])
		if err := store.Append(history.Proofs[len(history.Proofs)-1], state); err != nil {
			t.Fatal(err)
		}
	}
	runtime.GC()
	for index := range epochCount {
		if isRetained, expected := tables[index].Value() != nil, index == epochCount-1; isRetained != expected {
			t.Errorf("retention of the bond table of epoch %d is %t, expected %t", index+2, isRetained, expected)
		}
		if isRetained, expected := payouts[index].Value() != nil, index >= epochCount-storedStateCount; isRetained != expected {
			t.Errorf("retention of the payouts of epoch %d is %t, expected %t", index+2, isRetained, expected)
		}
	}
	runtime.KeepAlive(store)
}
