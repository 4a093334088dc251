package query

import (
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestLowFeeIsRefusedForGoodOnlyIfNoLaterBlockAcceptsIt(t *testing.T) {
	// min_fee is 0 below number 100, 5 below 200, and then 3.
	chain := testchain.New(testchain.NewOptions()).Chain
	for index, minFee := range []uint64{5, 3} {
		next := *chain.GetGenesisEpoch()
		next.FirstNumber, next.MinFee = 100*uint64(index+1), minFee
		var err error
		if chain, err = chain.WithEpoch(next); err != nil {
			t.Fatal(err)
		}
	}
	for _, test := range []struct {
		headNumber, fee uint64
		expected        api.ErrorCode
	}{{98, 2, api.CodeNotReady}, {99, 2, api.CodeInvalidTransfer}, {99, 3, api.CodeNotReady}, {199, 2, api.CodeInvalidTransfer}} {
		if refusal := ExplainLowFee(chain, test.headNumber, test.fee, 5); refusal.Code != test.expected {
			t.Errorf("fee %d after number %d gets %v, expected %s", test.fee, test.headNumber, refusal, test.expected)
		}
	}
}
