package csvtable

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/protocol"
)

func parseInUnit(text string, unit protocol.Unit) (uint64, error) {
	return ParseAmount("amount", text, func() (protocol.Unit, error) { return unit, nil })
}

func TestPrintedAmountIsReadExactlyAndWithoutItsUnitNeverAsAnother(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		unit := protocol.Unit{Name: rapid.SampledFrom([]string{"INR", "e", "Rupees"}).Draw(t, "name"), Decimals: rapid.Uint8Range(0, 18).Draw(t, "decimals")}
		amount := rapid.OneOf(rapid.Uint64(), rapid.SampledFrom([]uint64{1000, 1250, 250_000, 2_500_000})).Draw(t, "amount")
		text := unit.FormatAmount(amount)
		if parsed, err := parseInUnit(text, unit); err != nil || parsed != amount {
			t.Fatalf("%q gave %d, %v, expected %d", text, parsed, err, amount)
		}
		if parsed, err := parseInUnit(strings.Fields(text)[0], unit); err == nil && parsed != amount {
			t.Fatalf("%q without its unit gave %d, expected %d or an error", text, parsed, amount)
		}
	})
}

func TestAmountWithSeveralReadingsOrNoneIsRefused(t *testing.T) {
	rupee, dinar, yen := protocol.Unit{Name: "INR", Decimals: 2}, protocol.Unit{Name: "KWD", Decimals: 3}, protocol.Unit{Name: "JPY"}
	for unit, cases := range map[protocol.Unit]map[string]string{
		rupee: {
			"1250": "1250 <nil>", "12.50": "1250 <nil>", "12,50": "1250 <nil>", "12.5inr": "1250 <nil>", "1.234,50\u00a0INR": "123450 <nil>", "0.00": "0 <nil>",
			"2500.00": `write "2500.00 INR" or 2500`, "2,500.0": `write "2500.00 INR" or 2500`, "12.5": `write "12.50 INR" or 1250`, "2,500 INR": "is ambiguous",
			"12.505 INR": "is ambiguous", "0.505 INR": "multiple of 0.01 INR", "12.50 USD": "multiple of 0.01 INR", "-1 INR": "non-negative", "184467440737095517 INR": "exceeds",
		},
		dinar: {"1.250 KWD": "1250 <nil>", "1.250": "is ambiguous", "1,250 KWD": "is ambiguous", "2500.000": "is ambiguous"},
		yen:   {"2500.00": "2500 <nil>", "2500 JPY": "2500 <nil>", "2.5 JPY": "multiple of 1 JPY"},
		{}:    {"2500.00": "2500 <nil>", "2500 INR": "without a sign, unit or fraction", "2500.000": "without a sign, unit or fraction"},
	} {
		for text, expected := range cases {
			if amount, err := parseInUnit(text, unit); fmt.Sprint(amount, err) != expected && (err == nil || !strings.Contains(err.Error(), expected)) {
				t.Errorf("%q in %v gave %d, %v, expected %s", text, unit, amount, err, expected)
			}
		}
	}
}

func TestUnquotedDecimalCommaIsNotReadAsAMemo(t *testing.T) {
	columns := []Column{{Name: "id"}, {Name: "amount", Kind: Number}, {Name: "memo", IsOptional: true}}
	for row, isRefused := range map[string]bool{"a,2500,50": true, `a,"2500",50`: false, "a,2500,5000": false, "a,2500,May": false} {
		if err := Read(strings.NewReader("id,amount,memo\n"+row), columns, func(row *Row) error {
			_, err := row.ParseAmount("amount", func() (protocol.Unit, error) { return protocol.Unit{Name: "EUR", Decimals: 2}, nil })
			return err
		}); (err != nil) != isRefused {
			t.Errorf("%q has the error %v", row, err)
		}
	}
}
