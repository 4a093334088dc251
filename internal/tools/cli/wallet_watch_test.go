package cli

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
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
	if status != 0 || !strings.Contains(stderr, "do not hand out the address yet: no endpoint served the genesis") || !strings.Contains(stderr, "Watching") {
		t.Fatalf("exit status is %d, expected 0 after a warning:\n%s", status, stderr)
	}
}

func TestWatchContinuesExactlyAfterThePositionOfALine(t *testing.T) {
	f := newFixture(t)
	f.requireOutput(buildArguments("wallet watch --test-account 1 --count 0", f.walletFlags))
	f.AddBlock(f.NewTransfer(0, 1, 1, 0), f.NewTransfer(0, 1, 2, 1), f.NewTransfer(0, 1, 3, 2))
	lines := strings.SplitAfter(f.requireOutput(buildArguments("wallet watch --test-account 1 --count 3 --json", f.walletFlags)), "\n")
	var first wallet.WatchView
	f.requireSuccess(json.Unmarshal([]byte(lines[0]), &first))
	output := f.requireOutput(buildArguments("wallet watch --test-account 1 --count 2 --json", f.walletFlags, "--after", first.Position))
	if expected, _, _ := strings.Cut(lines[2], `"position"`); !strings.HasPrefix(output, lines[1]+expected) || strings.Count(output, "\n") != 2 {
		t.Errorf("the output after the first line is %q, expected %q", output, lines[1:])
	}
	// The last position needs no printed payment, which may be pruned or on a predecessor by then.
	var last wallet.WatchView
	f.requireSuccess(json.Unmarshal([]byte(lines[2]), &last))
	if position, err := wallet.ParseWatchPosition(last.Position); err != nil || position.Start.Number < last.Number || position.SkipCount != 0 {
		t.Errorf("the position after number %d is %+v, %v", last.Number, position, err)
	}
	f.requireFailure("--after", buildArguments("wallet watch --test-account 1", f.walletFlags, "--after", strings.Replace(first.Position, "AAAA", "AAAB", 1)))
	f.requireFailure("is of account", buildArguments("wallet watch --test-account 2", f.walletFlags, "--after", first.Position))
}

func TestWatchRepeatsThePaymentsThatItsReaderLeftInThePipe(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports a pipe's unread size")
	}
	f := newFixture(t)
	f.requireOutput(buildArguments("wallet watch --test-account 1 --count 0", f.walletFlags))
	f.requireOutput(buildArguments(sendWords, f.walletFlags, "--memo", "unread"))
	reader, writer, err := os.Pipe()
	f.requireSuccess(err)
	defer writer.Close()
	go func() {
		_, _ = reader.Read(make([]byte, 1))
		reader.Close()
	}()
	root := NewRootCommand()
	root.SetArgs(buildArguments("wallet watch --test-account 1 --count 1", f.walletFlags))
	root.SetOut(writer)
	root.SetErr(io.Discard)
	if status := Execute(root); status != 1 {
		t.Errorf("exit status is %d, expected 1", status)
	}
	if output := f.requireOutput(buildArguments("wallet watch --test-account 1 --count 0", f.walletFlags)); !strings.Contains(output, "unread") {
		t.Errorf("the next run printed %q, expected the unread payment", output)
	}
}

func TestWatchPositionIsNotDroppedAtASkippedSuccessor(t *testing.T) {
	f := newFixture(t)
	f.requireOutput(buildArguments("wallet watch --test-account 1 --count 0", f.walletFlags))
	f.SetHalted(true)
	second := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), f.GetLatestBlock()))
	second.AddBlock()
	third := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), second.GetLatestBlock()))
	f.requireFailure("--predecessor-genesis", buildArguments("wallet watch --test-account 1 --count 0", third.networkFlags, "--state-dir", f.getPath("state")))
}

func TestWatchGivesItsReaderAFirstPositionAndOneAfterAnOutgoingTransfer(t *testing.T) {
	f := newFixture(t)
	readPosition := func(after string) (string, client.Checkpoint) {
		var line struct{ Position string }
		f.requireJSON(&line, buildArguments("wallet watch --test-account 1 --count 0", f.walletFlags, "--after", after))
		position, err := wallet.ParseWatchPosition(line.Position)
		f.requireSuccess(err)
		return line.Position, position.Start
	}
	first, _ := readPosition("latest")
	f.AddBlock(f.NewTransfer(1, 0, 5, 0))
	if _, checkpoint := readPosition(first); checkpoint.Nonce != 1 {
		t.Errorf("the position after the outgoing transfer is %+v", checkpoint)
	}
}

func TestPositionOfARevertedPaymentSkipsNoPaymentOfTheSuccessor(t *testing.T) {
	f := newFixture(t)
	f.SetHalted(true)
	last := f.GetLatestBlock()
	start := client.Checkpoint{ChainID: f.Chain.ID, Address: testchain.GetAddress(1), Number: last.Header.Number, Balance: protocol.TestAccountBalance}
	successor := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), last))
	successor.AddBlock(successor.NewTransfer(0, 1, 7, 0))
	output := f.requireOutput(buildArguments("wallet watch --test-account 1 --count 0 --json", successor.walletFlags,
		"--predecessor-genesis", f.genesisFlags[1], "--after", wallet.WatchPosition{Start: start, SkipCount: 1}.String()))
	if !strings.Contains(output, `"credit":"7"`) {
		t.Errorf("the output is %q, expected the payment of 7", output)
	}
}

// runWatchInto returns the exit status and the standard error of a watch of test account 1 that ends once it has caught up.
func (f *fixture) runWatchInto(output *os.File, extra ...string) (int, string) {
	if runtime.GOOS != "linux" {
		f.t.Skip("only Linux describes the output")
	}
	var stderr strings.Builder
	root := NewRootCommand()
	root.SetArgs(buildArguments("wallet watch --test-account 1 --count 0 --json", f.walletFlags, extra...))
	root.SetOut(output)
	root.SetErr(&stderr)
	return Execute(root), stderr.String()
}

func TestWatchNeverCountsOutputOverTCPAsDelivered(t *testing.T) {
	f := newFixture(t)
	f.requireOutput(buildArguments("wallet watch --test-account 1 --count 0", f.walletFlags))
	f.requireOutput(buildArguments(sendWords, f.walletFlags, "--memo", "unread"))
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	f.requireSuccess(err)
	defer listener.Close()
	connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	f.requireSuccess(err)
	defer connection.Close()
	output, err := connection.File()
	f.requireSuccess(err)
	defer output.Close()
	if status, stderr := f.runWatchInto(output); status != 1 || !strings.Contains(stderr, "--after") {
		t.Errorf("exit status is %d, expected 1 and a hint:\n%s", status, stderr)
	}
	if status, stderr := f.runWatchInto(output, "--after", "latest"); status != 0 {
		t.Errorf("exit status with --after is %d, expected 0:\n%s", status, stderr)
	}
	if output := f.requireOutput(buildArguments("wallet watch --test-account 1 --count 0", f.walletFlags)); !strings.Contains(output, "unread") {
		t.Errorf("the next run printed %q, expected the unread payment", output)
	}
}

func TestWatchAppendsToAFileOnANewLine(t *testing.T) {
	for earlier, expectedPrefix := range map[string]string{"": "", "{}\n": "{}\n", `{"id":`: "{\"id\":\n"} {
		t.Run(earlier, func(t *testing.T) {
			f := newFixture(t)
			f.requireOutput(buildArguments("wallet watch --test-account 1 --count 0", f.walletFlags))
			f.requireOutput(buildArguments(sendWords, f.walletFlags))
			path := f.getPath("payments")
			f.requireSuccess(os.WriteFile(path, []byte(earlier), 0o600))
			output, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
			f.requireSuccess(err)
			defer output.Close()
			status, _ := f.runWatchInto(output)
			content, err := os.ReadFile(path)
			if line, hasPrefix := strings.CutPrefix(string(content), expectedPrefix); status != 0 || err != nil || !hasPrefix || line[0] != '{' || !json.Valid([]byte(line)) {
				t.Errorf("exit status is %d, and the file holds %q: %v", status, content, err)
			}
		})
	}
}

// newOutageFixture refuses one request for path after an outage in which test account 1 receives 2 and 3.
// With hasEarlierPayment it has received 1 an hour before.
func newOutageFixture(t *testing.T, path string, hasEarlierPayment bool) *fixture {
	f := newFixture(t)
	if hasEarlierPayment {
		f.SetClockOffset(-time.Hour)
		f.AddBlock(f.NewTransfer(2, 1, 1, 0))
		f.SetClockOffset(0)
	}
	var requestCount atomic.Int32
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if requestCount.Add(1) > 1 {
			next.ServeHTTP(writer, request)
			return
		}
		time.Sleep(100 * time.Millisecond)
		f.AddBlock(f.NewTransfer(0, 1, 2, 0), f.NewTransfer(1, 0, 5, 0), f.NewTransfer(0, 1, 3, 1))
		testapi.Refuse(api.CodeOverloaded)(writer, request, next)
	}, path), f.Producers...)
	return f
}

func TestFirstWatchPrintsThePaymentsOfAnOutageAtItsStart(t *testing.T) {
	for _, path := range []string{"/v1/genesis", "/v1/accounts"} {
		t.Run(path, func(t *testing.T) {
			f := newOutageFixture(t, path, false)
			lines := strings.SplitAfter(f.requireOutput(f.buildFirstWatchArguments("--count", "1", "--json")), "\n")
			if len(lines) != 3 || !strings.Contains(lines[0], `"credit":"2"`) || !strings.Contains(lines[1], `"credit":"3"`) {
				t.Fatalf("the output is %q, expected the payments of 2 and 3", lines)
			}
			var first wallet.WatchView
			f.requireSuccess(json.Unmarshal([]byte(lines[0]), &first))
			if output := f.requireOutput(f.buildFirstWatchArguments("--count", "0", "--json", "--after", first.Position)); strings.Count(output, "\n") != 1 || !strings.Contains(output, `"credit":"3"`) {
				t.Errorf("the output after the first line is %q, expected the payment of 3", output)
			}
			if output := f.requireOutput(f.buildFirstWatchArguments("--count", "0")); output != "" {
				t.Errorf("the next run printed %q, expected nothing", output)
			}
		})
	}
}

func TestWatchAfterTheLatestBlockOutlastsAnOutageAtItsStart(t *testing.T) {
	f := newOutageFixture(t, "/v1/accounts", false)
	lines := strings.SplitAfter(f.requireOutput(f.buildFirstWatchArguments("--count", "1", "--json", "--after", "latest")), "\n")
	if len(lines) != 4 || !strings.HasPrefix(lines[0], `{"position":`) || !strings.Contains(lines[1], `"credit":"2"`) {
		t.Fatalf("the output is %q, expected a position and the payments of 2 and 3", lines)
	}
}

func TestLateFirstWatchOfAnAccountWithEarlierPaymentsFailsUntilItIsStarted(t *testing.T) {
	for _, flags := range [][]string{nil, {"--json", "--after", "latest"}} {
		t.Run(strings.Join(flags, " "), func(t *testing.T) {
			f := newOutageFixture(t, "/v1/accounts", true)
			f.requireFailure("--count 0", f.buildFirstWatchArguments(append(flags, "--count", "1")...))
			if output := f.requireOutput(f.buildFirstWatchArguments(append(flags, "--count", "0")...)); strings.Contains(output, "credit") {
				t.Errorf("the start printed %q, expected no payment", output)
			}
		})
	}
}

func TestFirstWatchThatEndsBeforeItHasTheGenesisOmitsNoPayment(t *testing.T) {
	f := newFixture(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		interrupt()
		testapi.Hang(writer, request, next)
	}, "/v1/genesis"), f.Producers...)
	root := NewRootCommand()
	root.SetArgs(f.buildFirstWatchArguments())
	root.SetErr(io.Discard)
	f.requireSuccess(root.ExecuteContext(ctx))
	time.Sleep(2100 * time.Millisecond)
	f.AddBlock(f.NewTransfer(0, 1, 2, 0))
	testapi.SetBehavior(nil, f.Producers...)
	var output strings.Builder
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	root = NewRootCommand()
	root.SetArgs(f.buildFirstWatchArguments("--count", "1", "--json"))
	root.SetOut(&output)
	root.SetErr(io.Discard)
	if f.requireSuccess(root.ExecuteContext(ctx)); !strings.Contains(output.String(), `"credit":"2"`) {
		t.Errorf("the output is %q, expected the payment of 2", output.String())
	}
}

func TestWatchCatchesUpBeyondAnUnderpaidFee(t *testing.T) {
	f := newFixture(t)
	arguments := buildArguments("wallet watch --test-account 1 --count 0 --json", f.walletFlags)
	f.requireOutput(arguments)
	failing := f.NewTransfer(1, 0, 1, 0)
	failing.Fee = 2 * protocol.TestAccountBalance
	failing.Sign(f.Chain.ID, protocol.DeriveTestAccountKey(1))
	f.AddBlock(failing)
	f.AddBlock(f.NewTransfer(0, 1, 7, 0))
	if output := f.requireOutput(arguments); !strings.Contains(output, `"credit":"7"`) {
		t.Errorf("the output is %q, expected the payment of 7", output)
	}
}
