package cli

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

func TestWatchPrintsEachPaymentInExactlyOneRun(t *testing.T) {
	f := newFixture(t)
	for _, memo := range []string{"first", "second"} {
		if output := f.requireOutput(buildArguments("wallet watch --test-account 1 --count 0", f.walletFlags)); output != "" {
			t.Fatalf("output is %q, expected none", output)
		}
		f.requireOutput(buildArguments(sendWords, f.walletFlags, "--memo", memo))
		var view wallet.EntryView
		if f.requireJSON(&view, buildArguments("wallet watch --test-account 1 --count 1", f.walletFlags)); view.Memo != memo || view.Credit != 250 {
			t.Fatalf("the payment is %+v", view)
		}
	}
}

// buildFirstWatchArguments returns a watch that downloads the genesis from the first producer.
func (f *fixture) buildFirstWatchArguments(extra ...string) []string {
	flags := []string{"--genesis-hash", f.GetLatestBlock().Header.ChainID.String(), "--endpoints", f.ListURLs()[0], "--state-dir", f.getPath("state")}
	return buildArguments("wallet watch --test-account 1", flags, extra...)
}

func TestWatchSucceedsIfInterruptedDuringAnUnansweredRequest(t *testing.T) {
	for name, test := range map[string]struct {
		path        string
		hasPosition bool
	}{
		"genesis download": {"/v1/genesis", false},
		"first position":   {"/v1/accounts", false},
		"role discovery":   {"/v1/status", true},
		"history":          {"/v1/accounts", true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if test.hasPosition {
				f.requireOutput(f.buildFirstWatchArguments("--count", "0"))
			}
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				interrupt()
				testapi.Hang(writer, request, next)
			}, test.path), f.Producers...)
			root := NewRootCommand()
			root.SetArgs(f.buildFirstWatchArguments())
			root.SetErr(io.Discard)
			f.requireSuccess(root.ExecuteContext(ctx))
		})
	}
}

func TestFirstWatchRetriesTheGenesisDownload(t *testing.T) {
	f := newFixture(t)
	var requestCount atomic.Int32
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if requestCount.Add(1) == 1 {
			testapi.Refuse(api.CodeNotReady)(writer, request, next)
		} else {
			next.ServeHTTP(writer, request)
		}
	}, "/v1/genesis"), f.Producers...)
	status, _, stderr := runCommand(f.buildFirstWatchArguments("--count", "0"))
	if status != 0 || !strings.Contains(stderr, "delayed: no endpoint served the genesis") || !strings.Contains(stderr, "Watching") {
		t.Fatalf("exit status is %d, expected 0 after a warning:\n%s", status, stderr)
	}
}
