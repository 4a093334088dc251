package csvtable

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestQuotedCellIsNoPartOfASplitNumber(t *testing.T) {
	for _, text := range []string{
		"offset_ms,gross,tax,amount\n0,600,120,\"480\"",
		"note,offset_ms,gross,tax,amount\n\n\"a,\"\"b\"\",\nc\",0,600,120, \"480\"",
		"offset_ms,amount,team,note\n0,\"480\",100,\"480,100\"",
	} {
		if pairs, err := readPairs(text); err != nil || pairs[0][1] != 480 {
			t.Errorf("%q: got %v, %v, expected the amount 480", text, pairs, err)
		}
	}
}

// The error of an ambiguous row must name a change after which the row is accepted.
func TestRowIsAcceptedOnceItsNumbersAreQuoted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.Permutation([]string{"offset_ms", "amount", "gross", "tax", "hours"}).Draw(t, "names")
		cells := rapid.SliceOfN(rapid.SampledFrom([]string{"7", "120", "600", "4800"}), len(names), len(names)).Draw(t, "cells")
		header := strings.Join(names, ",") + "\n"
		if _, err := readPairs(header + strings.Join(cells, ",")); err != nil && !strings.Contains(err.Error(), "quote each number") {
			t.Fatalf("got %v, expected the advice to quote each number", err)
		}
		if _, err := readPairs(header + `"` + strings.Join(cells, `","`) + `"`); err != nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkRead(b *testing.B) {
	address, columns := strings.Repeat("ab", 32), []Column{{Name: "address", Kind: Address}, {Name: "balance", Kind: Number}}
	for name, table := range map[string][2]string{
		"complete":        {"address,balance", address + ",5000"},
		"omitted cell":    {"name,address,balance,note", "Ann," + address + ",5000"},
		"short numbers":   {"branch,code,address,balance", "12,345," + address + ",5000"},
		"wide":            {strings.Repeat("x,", 100) + "address,balance", strings.Repeat("120,", 100) + address + ",5000"},
		"wide and ragged": {strings.Repeat("x,", 300) + "balance," + strings.Repeat("x,", 300) + "address,note", strings.Repeat("5000,", 601) + address},
	} {
		b.Run(name, func(b *testing.B) {
			text := fmt.Sprintln(table[0]) + strings.Repeat(fmt.Sprintln(table[1]), b.N)
			if err := Read(strings.NewReader(text), columns, func(row *Row) error { _, err := row.ParseUint("balance"); return err }); err != nil {
				b.Fatal(err)
			}
		})
	}
}
