package protocol_test

import (
	"math"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func TestFormatAmount(t *testing.T) {
	rupee := protocol.Unit{Name: "INR", Decimals: 2}
	for _, testCase := range []struct {
		unit     protocol.Unit
		amount   uint64
		expected string
	}{
		{protocol.Unit{}, 1250, "1250"},
		{rupee, 0, "0.00 INR"},
		{rupee, 5, "0.05 INR"},
		{rupee, 1250, "12.50 INR"},
		{protocol.Unit{Name: "JPY"}, 1250, "1250 JPY"},
		{protocol.Unit{Name: "X", Decimals: 18}, math.MaxUint64, "18.446744073709551615 X"},
	} {
		if text := testCase.unit.FormatAmount(testCase.amount); text != testCase.expected {
			t.Errorf("%d in %+v is %q, expected %q", testCase.amount, testCase.unit, text, testCase.expected)
		}
	}
}
