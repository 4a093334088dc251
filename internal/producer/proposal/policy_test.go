package proposal

import (
	"errors"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestSmallBlocksUseFewBucketsWithinTheirCapacity(t *testing.T) {
	for _, test := range []struct {
		transferCount  int
		maxPayloadSize uint32
		expected       []uint32
	}{
		{0, 1 << 20, []uint32{0, 0, 0, 0}},
		{128, 1 << 20, []uint32{0, 0, 0, 128}},
		{129, 1 << 20, []uint32{0, 0, 64, 129}},
		{1000, 1 << 20, []uint32{250, 500, 750, 1000}},
		{3, 4096, []uint32{0, 1, 2, 3}},
	} {
		epoch := &protocol.Epoch{}
		epoch.BucketCount, epoch.MaxPayloadSize = 4, test.maxPayloadSize
		if actual := (HonestPolicy{}).CutBuckets(epoch, make([]protocol.Transfer, test.transferCount)); !slices.Equal(actual, test.expected) {
			t.Errorf("%+v: the end indexes are %v", test, actual)
		}
	}
}

func TestVerifiedTransferBelowARaisedMinFeeIsInvalid(t *testing.T) {
	var input BlockInput
	input.Epoch = &protocol.Epoch{Parameters: protocol.NewDefaultParameters()}
	input.Epoch.MinFee, input.Transfers = 5, []protocol.Transfer{{Fee: 5}, {Fee: 4}}
	_, err := HonestPolicy{}.ExecuteBlock(input)
	if invalid, isInvalid := errors.AsType[*ledger.TransferError](err); !isInvalid || invalid.Index != 1 || !errors.Is(invalid.Err, errLowFee) {
		t.Errorf("the error is %v, expected that transaction 1 %v", err, errLowFee)
	}
}
