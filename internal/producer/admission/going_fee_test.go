package admission

import (
	"testing"
	"time"
)

func TestGoingFeeOutlastsAPauseOfTheCongestion(t *testing.T) {
	var held heldFee
	suggestedFees := []uint64{0, 2, 0, 0, 2, 3, 1, 1, 1, 1, 1, 0, 0, 0, 0, 0}
	for second, expected := range []uint64{0, 2, 2, 2, 2, 3, 3, 3, 3, 3, 1, 1, 1, 1, 1, 0} {
		if held.observeFee(suggestedFees[second], time.Duration(second)*time.Second); held.fee.Load() != expected {
			t.Errorf("the fee at %d s is %d, expected %d", second, held.fee.Load(), expected)
		}
	}
}
