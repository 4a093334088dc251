package csvtable

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"
)

func readPairs(text string) (pairs [][2]uint64, err error) {
	err = Read(iotest.HalfReader(strings.NewReader(text)), []Column{{Name: "offset_ms", Kind: Number}, {Name: "amount", Kind: Number}}, func(row *Row) error {
		offset, offsetError := row.ParseUint("offset_ms")
		amount, amountError := row.ParseUint("amount")
		pairs = append(pairs, [2]uint64{offset, amount})
		return errors.Join(offsetError, amountError)
	})
	return pairs, err
}

func TestSpreadsheetFilesGiveTheResultOfTheCleanFile(t *testing.T) {
	const clean = "offset_ms,amount\n0,5\n10,1234567\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"clean":                  clean,
		"byte order mark":        "\ufeff" + clean,
		"UTF-16 with tabs":       utf16,
		"CRLF":                   strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":                     strings.ReplaceAll(clean, "\n", "\r"),
		"no final newline":       strings.TrimSpace(clean),
		"semicolons":             "sep=;\noffset_ms;amount\n0;5,00\n10;1.234.567\n",
		"title and empty rows":   "Payments of 5\" discs, 2027\n,\n\noffset_ms,amount\n\n0,5\n,\n10,1234567\n,,\n",
		"order, case and spaces": " Amount , Offset MS\n 5 , 0\n \"1,234,567\", 10\n",
		"other columns":          ",note,offset_ms,amount,\n1,\"a,\nb\",0,5.0,\n2,,10,\"12,34,567\",\n",
		"grouping with spaces":   "offset_ms,amount\n000,+5\n10,1\u202f234\u202f567\n",
	} {
		pairs, err := readPairs(text)
		if expected := [][2]uint64{{0, 5}, {10, 1234567}}; err != nil || !slices.Equal(pairs, expected) {
			t.Errorf("%s: got %v, %v, expected %v", name, pairs, err, expected)
		}
	}
}

func TestErrorsNameTheLineTheValueAndTheCause(t *testing.T) {
	const start = "Title\r\noffset_ms,amount\r\n\r\n"
	for text, expected := range map[string]string{
		start + "1,1.234":                `line 4: amount "1.234" is ambiguous`,
		start + "1,1.000":                `line 4: amount "1.000" is ambiguous`,
		start + "1,\"1,234\"":            `line 4: amount "1,234" is ambiguous`,
		start + "1,1E+09":                `line 4: amount "1E+09" is in scientific notation`,
		start + "1,2.5":                  `line 4: amount "2.5" is not a non-negative integer`,
		start + "1,-2":                   `line 4: amount "-2" is not a non-negative integer`,
		start + "1,12 34":                `line 4: amount "12 34" is not a non-negative integer`,
		start + "1,18446744073709551616": `line 4: amount "18446744073709551616" exceeds`,
		start + "1,1,234":                `line 4: row "1,1,234" has 3 values`,
		start + "1,":                     `line 4: row "1" has no amount`,
		start + "1,\"2\n3,4\n":           `line 4: extraneous or missing "`,
		"offset_ms,value\n1,2\n":         "line 1: no header row has the columns amount",
		"":                               "line 1: no header row has the columns offset_ms, amount",
		"offset_ms,amount,Amount\n":      "line 1: the header has the column amount twice",
		"1,2\noffset_ms,amount\n3,4\n":   "line 1: a data row precedes the header on line 2",
	} {
		_, err := readPairs(text)
		if fault := (*Error)(nil); !errors.As(err, &fault) || !strings.HasPrefix(fault.Error(), expected) {
			t.Errorf("%q: got %v, expected %s", text, err, expected)
		}
	}
}

func TestOtherValuesOfTheColumnDecideWhetherASeparatorGroupsDigits(t *testing.T) {
	for rows, isAccepted := range map[string]bool{
		"0;2,500\n0;1,000,000":         true,
		"0;2.500\n0;1.000,00":          true,
		"0;2.500\n0;1,000,000":         false,
		"0;2,500\n1,000,000;5":         false,
		"0;2,500\n0;1,000,000\n0;5,00": false,
	} {
		pairs, err := readPairs("offset_ms;amount\n" + rows)
		if isAccepted && (err != nil || pairs[0][1] != 2500) || !isAccepted && !strings.Contains(fmt.Sprint(err), "is ambiguous") {
			t.Errorf("%q: got %v, %v, expected isAccepted %t", rows, pairs, err, isAccepted)
		}
	}
}

func TestNumberThatSpillsIntoAnIgnoredColumnIsRefused(t *testing.T) {
	const start = "offset_ms,amount,name,note\n"
	for _, row := range []string{"0,12,500", "0,12,500,Ann", "0,1,00,000", "0,12,500.00,"} {
		if _, err := readPairs(start + row); !strings.Contains(fmt.Sprint(err), "may be the start of") {
			t.Errorf("%q: got %v", row, err)
		}
	}
	pairs, err := readPairs(start + "12,500,Ann\n1,1200,500\n2,12,50\n3,12,5000\n4,12,500 Main St")
	if expected := [][2]uint64{{12, 500}, {1, 1200}, {2, 12}, {3, 12}, {4, 12}}; err != nil || !slices.Equal(pairs, expected) {
		t.Errorf("got %v, %v, expected %v", pairs, err, expected)
	}
}

func TestFormattedNumbersAreReadExactlyOrRefusedAsAmbiguous(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.Uint64().Draw(t, "value")
		locale := rapid.SampledFrom([][2]string{{",", "."}, {".", ","}, {" ", ","}, {"'", "."}, {"", "."}}).Draw(t, "locale")
		text := fmt.Sprint(value)
		for index := len(text) - 3; index > 0; index -= 3 {
			text = text[:index] + locale[0] + text[index:]
		}
		if zeroCount := rapid.IntRange(0, 2).Draw(t, "zeroCount"); zeroCount > 0 {
			text += locale[1] + strings.Repeat("0", zeroCount)
		}
		pairs, err := readPairs("offset_ms;amount\n0;" + text)
		if ambiguousPattern.MatchString(text) != (err != nil) || err == nil && pairs[0][1] != value {
			t.Fatalf("%q: got %v, %v, expected %d", text, pairs, err, value)
		}
	})
}

func TestLineNumbersStayCorrectBeyondTheBuffers(t *testing.T) {
	const rowCount = 50_000
	pairs, err := readPairs("offset_ms,amount\r\n" + strings.Repeat("1,2\r\n", rowCount) + "1,x\r\n")
	if fault := (*Error)(nil); !errors.As(err, &fault) || fault.Line != rowCount+2 || len(pairs) != rowCount+1 {
		t.Fatalf("got %d rows and %v, expected an error on line %d", len(pairs), err, rowCount+2)
	}
}

func FuzzRead(f *testing.F) {
	f.Add("offset_ms,amount\n0,5\n")
	f.Add("\xff\xfeo\x00;\"amount\";offset-ms\r1;\"1.000,0\";2")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := readPairs(text); err != nil && !errors.As(err, new(*Error)) {
			t.Fatalf("error %v has no line", err)
		}
	})
}
