package export

import (
	"maps"
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
)

func TestPaidFeesAreExactOrUnknownFromAnySnapshot(t *testing.T) {
	getPosition := func(number uint64) blockstore.Position { return blockstore.Position{Number: number} }
	changes := []balanceChange{
		{position: getPosition(1), fee: 5, isFailed: true},
		{position: getPosition(2), fee: 1000, isFailed: true},
		{position: getPosition(3), delta: 7},
		{position: getPosition(4), fee: 5, isFailed: true},
	}
	for number, balance := range []uint64{8, 3, 0, 7, 2} {
		expected := map[blockstore.Position]uint64{getPosition(4): 5}
		if number < 2 {
			expected[getPosition(1)], expected[getPosition(2)] = 5, 3
		}
		fees := map[blockstore.Position]uint64{}
		if storePaidFees(fees, changes, uint64(number), balance); !maps.Equal(fees, expected) {
			t.Errorf("from number %d the fees are %v, expected %v", number, fees, expected)
		}
	}
}
