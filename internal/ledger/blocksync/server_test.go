package blocksync

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestHeartbeatsClaimEveryStoredBlockAndNoMissingOne(t *testing.T) {
	const pageCount = 4
	var missing []blockstore.Range
	for last := uint64(0); last < 2*pageCount*(wire.MaxMissingRangeCount-1); last += 2 {
		missing = append(missing, blockstore.Range{First: last, Last: last})
		for number := uint64(1); number <= last+1; number++ {
			isClaimed := false
			for pageIndex := range pageCount {
				claim := &wire.Heartbeat{FinalNumber: last + 1, Missing: selectMissingPage(missing, pageIndex)}
				if isClaimed = isClaimed || hasBlock(claim, number); len(claim.Missing) > wire.MaxMissingRangeCount {
					t.Fatalf("a heartbeat has %d ranges", len(claim.Missing))
				}
			}
			if isClaimed != (number%2 == 1) {
				t.Fatalf("with %d ranges, the claim of number %d is %t", len(missing), number, isClaimed)
			}
		}
	}
}
