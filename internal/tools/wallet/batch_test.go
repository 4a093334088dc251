package wallet_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func init() {
	if err := errors.Join(flag.Set("rapid.seed", "1"), flag.Set("rapid.checks", "3000")); err != nil {
		panic(err)
	}
}

var payee = protocol.Address{1}.String()

// readBatch returns "id/amount/memo" for each row of text, in which PAYEE stands for an address.
func readBatch(directory, text string) (rows []string, _ error) {
	path := filepath.Join(directory, "batch.csv")
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(text, "PAYEE", payee)), 0o600); err != nil {
		return nil, err
	}
	requests, err := wallet.ReadBatchFile(path, client.PaymentRequest{}, func() (protocol.Unit, error) { return protocol.Unit{Name: "INR", Decimals: 2}, nil })
	for _, request := range requests {
		rows = append(rows, fmt.Sprintf("%s/%d/%s", request.IdempotencyKey, request.Amount, request.Memo))
	}
	return rows, err
}

func TestBatchFileIsReadAsWrittenOrRefusedByLine(t *testing.T) {
	const header = "id,recipient,amount,memo\n"
	for text, expected := range map[string]string{
		"amina,PAYEE,5,\n" + header + "zoe,PAYEE,6,\n":               "line 1: a data row precedes the header on line 2",
		"Title\n\"1,000,000\";PAYEE;a\n" + header + "b,PAYEE,6\n":    "line 2: a data row precedes the header on line 3",
		"recipient,amount,id,memo\nPAYEE,12,500,may\n":               `line 2: amount "12" may be the start of 12,500`,
		header + "a,PAYEE,12,500 USD\n":                              `amount "12" may be the start of 12,500 USD`,
		header + "a,PAYEE,12,500/-\n":                                `amount "12" may be the start of 12,500/-`,
		header + "a,PAYEE,12,500 Main St\n":                          "[a/12/500 Main St]",
		header + "a,PAYEE,12,500\n":                                  `line 2: amount "12" may be the start of 12,500`,
		header + "a,PAYEE,1,rent\nb,PAYEE,2,\"\nc,PAYEE,3,\"\n":      "line 3: a quoted value continues on the next line",
		"ID,Recipient,Amount,Memo (optional)\na,PAYEE,1,x\n":         `line 1: the column "memo_(optional)" would be ignored`,
		"id,recipient,amount,Note\na,PAYEE,1,x\n":                    `line 1: the column "note" would be ignored`,
		"id,recipient,amount,memo,Memo\na,PAYEE,1,,x\n":              "line 1: the header has the column memo twice",
		"amount,id,department,recipient\n3,400,inv-9,PAYEE\n":        `line 2: amount "3" may be the start of 3,400`,
		"id,department,amount,recipient\ninv-9,3,400,PAYEE\n":        `line 2: amount "400" may belong to another column, in which case amount is 3,400`,
		"id;recipient;team;amount;memo\na;PAYEE;750;2040\n":          `in which case amount is 750`,
		"id,recipient,gross,amount,memo\na,PAYEE,12,500,9000\n":      `line 2: amount "500" may belong to another column`,
		"id,department,amount,recipient\ninv-9,3,\"400\",PAYEE\n":    "[inv-9/400/]",
		"id,amount,recipient,memo\n1,500,PAYEE,rent\n":               "[1/500/rent]",
		header + "a\x1a,PAYEE,1\n":                                   "has a control character",
		"id,recipient,amount,note,memo\na,PAYEE,1,private\n":         "[a/1/]",
		"id,name,recipient,amount\na,Ann,PAYEE,1\n":                  "[a/1/]",
		header + "\"a\",\"PAYEE\",\"750\",\"204\"\n":                 "[a/750/204]",
		header + "\n\na,PAYEE,750,\"204\"\n":                         "[a/750/204]",
		"recipient,amount,id,memo\nPAYEE,750,204,\n":                 "[204/750/]",
		"amount,id,recipient,memo\n750,204,PAYEE,rent\n":             "[204/750/rent]",
		"Payroll,May,2027\nFrom,PAYEE\n" + header + "a,PAYEE,1\n":    "[a/1/]",
		header + "a,PAYEE,1,\"Flat 4, 12 Main St,\n560001, Town\"\n": "[a/1/Flat 4, 12 Main St,\n560001, Town]",
	} {
		if rows, err := readBatch(t.TempDir(), text); !strings.Contains(fmt.Sprint(rows, err), expected) {
			t.Errorf("%q: got %q, %v, expected %s", text, rows, err, expected)
		}
	}
}

func TestTypedBatchIsNeverMisreadInAnyColumnOrder(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		columns := rapid.Permutation([]string{"id", "recipient", "amount", "memo"}).Draw(t, "columns")
		delimiter := rapid.SampledFrom([]string{",", ";", "\t", "|"}).Draw(t, "delimiter")
		var lines, expected []string
		for index := range 3 {
			cells := map[string]string{
				"id": fmt.Sprint(rapid.SampledFrom([]string{"10", "order-"}).Draw(t, "prefix"), index), "recipient": "PAYEE",
				"amount": rapid.SampledFrom([]string{"750", "12,500", "1,000,000"}).Draw(t, "amount"),
				"memo":   rapid.SampledFrom([]string{"", "rent", "204", `"`}).Draw(t, "memo"),
			}
			var values []string
			for _, column := range columns {
				values = append(values, cells[column])
			}
			lines = append(lines, strings.TrimRight(strings.Join(values, delimiter), delimiter))
			expected = append(expected, cells["id"]+"/"+strings.ReplaceAll(cells["amount"], ",", "")+"/"+cells["memo"])
		}
		text := strings.Join(slices.Insert(lines, rapid.SampledFrom([]int{0, 0, 0, 1}).Draw(t, "headerIndex"), strings.Join(columns, delimiter)), "\n")
		if rows, err := readBatch(directory, text); err == nil && !slices.Equal(rows, expected) {
			t.Fatalf("%q gave %q, expected %q or an error", text, rows, expected)
		}
	})
}

func TestSplitNumbersAndOmittedCellsNeverChangeAnAmount(t *testing.T) {
	directory := t.TempDir()
	choices := map[string][]string{
		"id": {"7", "204", "inv-9"}, "recipient": {"PAYEE"}, "amount": {"3", "750", "2500", "3,400", "1,000,000", "1,25,000"},
		"memo": {"", "rent", "204", "2040"}, "department": {"", "sales", "12", "500"}, "gross": {"", "900", "12,500"},
	}
	check := func(t *rapid.T) {
		columns := append([]string{"id", "recipient", "amount"}, rapid.SliceOfDistinct(rapid.SampledFrom([]string{"memo", "department", "gross"}), rapid.ID).Draw(t, "other columns")...)
		columns = rapid.Permutation(columns).Draw(t, "columns")
		var typed, quoted []string
		var amount string
		for _, column := range columns {
			cell := rapid.SampledFrom(choices[column]).Draw(t, column)
			if column == "amount" {
				amount = strings.ReplaceAll(cell, ",", "")
			}
			if cell != "" || rapid.Bool().Draw(t, "has delimiter") {
				typed = append(typed, cell)
			}
			if column == "amount" {
				cell = amount
			}
			quoted = append(quoted, `"`+cell+`"`)
		}
		header := strings.Join(columns, ",") + "\n"
		if rows, err := readBatch(directory, header+strings.Join(typed, ",")); err == nil && strings.Split(rows[0], "/")[1] != amount {
			t.Fatalf("%q under %q gave %q, expected the amount %s or an error", typed, header, rows, amount)
		}
		if rows, err := readBatch(directory, header+strings.Join(quoted, ",")); err != nil || strings.Split(rows[0], "/")[1] != amount {
			t.Fatalf("%q under %q gave %q, %v, expected the amount %s", quoted, header, rows, err, amount)
		}
	}
	rapid.Check(t, check)
}

func TestAccountAboveTheHeaderIsRefused(t *testing.T) {
	_, err := genesis.ReadAccountsCSV(strings.NewReader(fmt.Sprintf("Ann,%s,\"1,000,000\"\nname,address,balance\nZoe,%s,5\n", payee, protocol.Address{2})), protocol.Unit{})
	if expected := "line 1: a data row precedes the header on line 2"; !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("got %v, expected %s", err, expected)
	}
}

func TestBatchAmountsFollowTheUnitOrAreRefused(t *testing.T) {
	const header = "id,recipient,amount,memo\n"
	for text, expected := range map[string]string{
		header + "a,PAYEE,2500.00 INR\nb,PAYEE,\"1,25,000.5 inr\"\nc,PAYEE,7 INR\n": "[a/250000/ b/12500050/ c/700/]",
		header + "a,PAYEE,2500.00\nb,PAYEE,12.50\n":                                 "[a/250000/ b/1250/]",
		header + "a,PAYEE,2500\nb,PAYEE,40\n":                                       "[a/2500/ b/40/]",
		header + "a,PAYEE,2500.00\nb,PAYEE,40.00\n":                                 `line 2: amount "2500.00" is ambiguous: it may be 2500.00 INR, or 2500 of the smallest unit, which is 25.00 INR`,
		header + "a,PAYEE,2500\nb,PAYEE,12.50\n":                                    `line 2: amount "2500" is ambiguous`,
		header + "a,PAYEE,12.50 INR\nb,PAYEE,2500\n":                                `line 3: amount "2500" is ambiguous`,
		header + "a,PAYEE,2500,50 INR\n":                                            "may be the start of 2500,50 INR",
		header + "a,PAYEE,1,500.00 inr\n":                                           "may be the start of 1,500.00 inr",
		header + "a,PAYEE,2500,\"50 INR\"\n":                                        "[a/2500/50 INR]",
		header + "a,PAYEE,2500,12 May\n":                                            "[a/2500/12 May]",
		"id;recipient;team;amount;memo\na;PAYEE;7.50 INR;2040\n":                    "in which case amount is 7.50 INR",
	} {
		if rows, err := readBatch(t.TempDir(), text); !strings.Contains(fmt.Sprint(rows, err), expected) || (err == nil) != (expected[0] == '[') {
			t.Errorf("%q: got %q, %v, expected %s", text, rows, err, expected)
		}
	}
	accounts, err := genesis.ReadAccountsCSV(strings.NewReader(fmt.Sprintf("address,balance\n%s,2500.00\n%s,0.25\n", payee, protocol.Address{2})), protocol.Unit{Name: "INR", Decimals: 2})
	if err != nil || accounts.TotalSupply != 250025 {
		t.Errorf("got %v, %v, expected a total supply of 250025", accounts, err)
	}
}

func TestSplitAmountWithoutAnIDIsRefusedUnlessShortNumbersAreTheFilesIDs(t *testing.T) {
	for text, expected := range map[string]string{
		"recipient,amount,id\nPAYEE,900,may-1\nPAYEE,12,500\n":                  `line 3: amount "12" may be the start of 12,500`,
		"recipient,amount,id,memo\nPAYEE,12,500\nPAYEE,3,750\nPAYEE,9,may-1,\n": `line 2: amount "12" may be the start of 12,500`,
		"id,amount,recipient\nmay-1,900,PAYEE\n12,500,PAYEE\n":                  "in which case amount is 12,500",
		"id,amount,recipient\n20270501,900,PAYEE\n12,500,PAYEE\n":               "in which case amount is 12,500",
		"id,amount,recipient\n1,900,PAYEE\n2,500,PAYEE\n":                       "[1/900/ 2/500/]",
		"id,amount,recipient\n1,900,PAYEE\n2,5000,PAYEE\nbonus,5,PAYEE\n":       "[1/900/ 2/5000/ bonus/5/]",
		"recipient,amount,id\nPAYEE,900,may-1\nPAYEE,\"12\",500\n":              "[may-1/900/ 500/12/]",
	} {
		if rows, err := readBatch(t.TempDir(), text); !strings.Contains(fmt.Sprint(rows, err), expected) || (err == nil) != (expected[0] == '[') {
			t.Errorf("%q: got %q, %v, expected %s", text, rows, err, expected)
		}
	}
}

// The second row means 12,500 and lacks its ID, which the first row's numeric ID makes plausible.
func TestKnownBugSplitAmountIsReadAsAnIDAmongShortNumericIDs(t *testing.T) {
	var misreading error
	if rows, err := readBatch(t.TempDir(), "recipient,amount,id\nPAYEE,9000,204\nPAYEE,12,500\n"); err == nil {
		misreading = fmt.Errorf("got %q, expected an error", rows)
	}
	knownbug.ExpectFailure(t, misreading)
}
