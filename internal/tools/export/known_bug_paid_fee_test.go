package export

import (
	"errors"
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// Neither a block nor a later state has the balance before the burn.
func TestKnownBugFeeThatEmptiedAnAccountBeforeTheFirstSnapshotIsUnknown(t *testing.T) {
	fees, position := map[blockstore.Position]uint64{}, blockstore.Position{Number: 1}
	storePaidFees(fees, []balanceChange{{position: position, fee: 1000, isFailed: true}}, 2, 0)
	var violation error
	if _, isKnown := fees[position]; !isKnown {
		violation = errors.New("paid_fee of the failed transfer is empty")
	}
	knownbug.ExpectFailure(t, violation)
}
