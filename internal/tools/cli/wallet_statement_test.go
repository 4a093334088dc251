package cli

import (
	"encoding/csv"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestStatementOfAFundedAccountNeedsTheGenesisAccounts(t *testing.T) {
	f := newFixture(t)
	f.requireOutput(buildArguments(sendWords, f.walletFlags, "--memo", "=1+1;@A1,\x1b\n\"é"))
	words := "wallet statement --test-account 1"
	f.requireOutput(buildArguments(words, f.walletFlags))
	testapi.SetBehavior(testapi.RestrictToPaths(testapi.Refuse(api.CodeNotFound), "/v1/genesis/accounts/"), f.Producers...)
	f.requireFailure(genesis.AccountsFileName, buildArguments(words, f.walletFlags))
	accounts, err := genesis.DeriveAccounts(t.Context(), f.Chain.AccountCount)
	f.requireSuccess(err)
	f.requireSuccess(accounts.Create(f.getPath(genesis.AccountsFileName)))
	rows, err := csv.NewReader(strings.NewReader(f.requireOutput(buildArguments(words+" --csv", f.walletFlags)))).ReadAll()
	if err != nil || len(rows) != 2 || strings.Join(rows[1][6:], "|") != "250|250|0|0|1000000250|'=1+1;'@A1,\ufffd\ufffd\"é" {
		t.Fatalf("rows are %q, error is %v", rows, err)
	}
	// A printed time and its block number each select the row as both bounds. So do the dates up to tomorrow, which has not ended.
	tomorrow := time.Now().UTC().AddDate(0, 0, 1).Format(time.DateOnly)
	if output := f.requireFailure("has not ended", buildArguments(words, f.walletFlags, "--from", rows[1][0][:len(time.DateOnly)], "--to", tomorrow)); !strings.Contains(output, "1 verified transfers") || strings.Contains(output, "proved complete") {
		t.Errorf("a range that has not ended gives %q", output)
	}
	date := rows[1][0][:len(time.DateOnly)]
	if _, output, _ := runCommand(buildArguments(words, f.walletFlags, "--from", date, "--to", date)); !strings.Contains(output, "1 verified transfers") {
		t.Errorf("the date %s gives %q", date, output)
	}
	if output := f.requireOutput(buildArguments(words+" --from 2020-01-01 --to 2020-01-01", f.walletFlags)); !strings.Contains(output, "0 verified transfers") || !strings.Contains(output, "proved complete") {
		t.Errorf("a date that has ended gives %q", output)
	}
	for _, bound := range []string{rows[1][0], rows[1][1]} {
		var view wallet.StatementView
		if f.requireJSON(&view, buildArguments(words, f.walletFlags, "--from", bound, "--to", bound)); len(view.Transactions) != 1 || !view.IsComplete || view.OpeningBalance != protocol.TestAccountBalance {
			t.Errorf("bound %s gives %+v", bound, view)
		}
	}
	f.requireFailure("such as 2030-01-31", buildArguments(words+" --from 01/02/2030", f.walletFlags))
	f.requireFailure("precedes", buildArguments(words+" --from 2030-01-02 --to 2030-01-01", f.walletFlags))
	f.requireFailure("latest final one", buildArguments(words+" --to 20300131", f.walletFlags))
}

func TestBoundAcceptsTimesAsPeopleTypeThem(t *testing.T) {
	for _, text := range []string{"2030-01-31", " 2030-01-31 00:00 ", "2030-01-31t00:00:00z", "2030-01-31T05:30:00+05:30", "2030-01-31 05:00+0500"} {
		var bound boundFlag
		if err := bound.Set(text); err != nil || !bound.startTime.Equal(time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC)) {
			t.Errorf("%q gives %s, %v", text, bound.startTime, err)
		}
	}
}

func TestBoundWithAFractionEndsWithItsMillisecond(t *testing.T) {
	for _, text := range []string{"2030-01-31T23:59:59,999999999+00:00", "2030-01-31T23:59:59.999999", "2030-01-31T23:59:59.999", "2030-01-31"} {
		var bound boundFlag
		if err := bound.Set(text); err != nil || !bound.endTime.Equal(time.Date(2030, 2, 1, 0, 0, 0, 0, time.UTC)) {
			t.Errorf("%q ends at %s, %v", text, bound.endTime, err)
		}
	}
}
