package client_test

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// The block that a halt has delayed becomes final after the watch has read the account, and has a timestamp from before the call.
func TestFirstWatchInAHaltReportsTheDelayedPayment(t *testing.T) {
	f, address := newFixture(t), testchain.GetAddress(1)
	f.SetClockOffset(-time.Minute)
	f.AddBlock()
	watcher := f.openClient()
	endHalt := sync.OnceFunc(func() {
		f.AddBlock(f.NewTransfer(0, 1, 2, 0))
		f.SetClockOffset(0)
		f.AddBlock()
	})
	testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if isStateRead := strings.HasPrefix(request.URL.Path, "/v1/accounts/") && strings.Count(request.URL.Path, "/") == 3; !isStateRead && request.URL.Path != "/v1/status" {
			endHalt()
		}
		next.ServeHTTP(writer, request)
	}, f.Producers...)
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	defer cancel()
	errReported := errors.New("the payment was reported")
	err := watcher.WatchPayments(ctx, address, client.WatchOptions{OnUpdate: func(statement *client.Statement) error {
		if len(statement.Entries) > 0 {
			return errReported
		}
		return nil
	}})
	if !errors.Is(err, errReported) {
		t.Fatalf("the watch ended with %v, expected the payment", err)
	}
}

// addBlockAt adds a block whose timestamp is age old.
func (f *fixture) addBlockAt(age time.Duration, transfers ...protocol.Transfer) uint64 {
	f.SetClockOffset(-age)
	defer f.SetClockOffset(0)
	return f.AddBlock(transfers...).Header.Number
}

// requireFirstUpdate runs a first watch of the merchant up to its first update, which must be late and have the expected credits, or else a gap.
func (f *fixture) requireFirstUpdate(options client.WatchOptions, expected ...uint64) (start client.Checkpoint) {
	f.t.Helper()
	errReported := errors.New("the update was reported")
	options.OnUpdate = func(statement *client.Statement) error {
		start = statement.Start
		var credits []uint64
		for _, entry := range statement.ListIncoming() {
			credits = append(credits, entry.Credit)
		}
		if !slices.Equal(credits, expected) || !statement.HasLateStart || statement.HasGap != (len(expected) == 0) {
			f.t.Errorf("the credits are %v, expected %v; HasLateStart is %t, and HasGap %t", credits, expected, statement.HasLateStart, statement.HasGap)
		}
		return errReported
	}
	if err := f.openClient().WatchPayments(f.ctx, merchant, options); !errors.Is(err, errReported) {
		f.t.Fatalf("the watch ended with %v, expected an update", err)
	}
	return start
}

func TestLateFirstWatchReportsTheBlocksThatWereInFlightAtItsCall(t *testing.T) {
	t.Parallel()
	for depth, expected := range map[uint32][]uint64{1: {3, 4}, 2: {2, 3, 4}} {
		options := testapi.NewOptions()
		options.PipelineDepth, options.BlockIntervalMS = depth, 60_000
		f := startFixture(t, testchain.New(options), &client.MemoryStore{})
		f.SetHalted(true)
		for index, age := range []time.Duration{4 * time.Hour, 3 * time.Hour, 2 * time.Hour, 0} {
			f.addBlockAt(age, f.NewTransfer(0, merchantIndex, uint64(index+1), uint64(index)))
		}
		f.AddBlock()
		f.AddBlock()
		f.requireFirstUpdate(client.WatchOptions{StartTime: time.Now().Add(-61 * time.Second)}, expected...)
	}
}

func TestLateFirstWatchOmitsNoPaymentAfterAJumpOfTheTimestamps(t *testing.T) {
	f := newFixtureWithInterval(t, time.Minute)
	f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
	f.AddBlock()
	f.addBlockAt(-time.Hour)
	f.requireFirstUpdate(client.WatchOptions{StartTime: time.Now().Add(-3 * time.Minute)}, 7)
}

func TestLateFirstWatchLeavesASilentEndpointOnceItHasAWholeHistory(t *testing.T) {
	f := newFixture(t)
	f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
	var silentCount atomic.Int32
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		silentCount.Add(1)
		testapi.Hang(writer, request, next)
	}, "/v1/accounts/"+merchant.Hex()+"/"), f.Producers[0])
	testapi.SetBehavior(testapi.RestrictToPaths(testapi.Refuse(api.CodeNotReady), "/v1/accounts/"), f.Producers[1])
	// One request may precede the whole history. Each further one is a retry after a timeout.
	if f.requireFirstUpdate(client.WatchOptions{StartTime: time.Now().Add(-time.Hour)}, 7); silentCount.Load() > 3 {
		t.Errorf("the silent endpoint got %d requests", silentCount.Load())
	}
}

func TestSlowComparisonOfHistoriesReportsThatTheWatchHasNotStarted(t *testing.T) {
	f := newFixture(t)
	f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		time.Sleep(2 * time.Second)
		next.ServeHTTP(writer, request)
	}, "/v1/accounts/"+merchant.Hex()+"/"), f.Producers...)
	isReported := false
	onError := func(err error) { isReported = isReported || errors.Is(err, client.ErrWatchNotStarted) }
	if f.requireFirstUpdate(client.WatchOptions{StartTime: time.Now().Add(-time.Hour), OnError: onError}, 7); !isReported {
		t.Error("OnError got no ErrWatchNotStarted")
	}
}

func TestLateFirstWatchCountsTheTimeOfASuspension(t *testing.T) {
	f := newFixture(t)
	f.SetHalted(true)
	f.addBlockAt(30*time.Minute, f.NewTransfer(0, merchantIndex, 7, 0))
	f.addBlockAt(20 * time.Minute)
	f.AddBlock()
	// The second word of a time.Time is its monotonic reading, which no exported method changes alone.
	startTime := time.Now().Add(-time.Hour)
	(*[2]int64)(unsafe.Pointer(&startTime))[1] += int64(time.Hour)
	f.requireFirstUpdate(client.WatchOptions{StartTime: startTime}, 7)
}

func TestLateFirstWatchTakesATruncatedHistoryOnlyIfNoEndpointFails(t *testing.T) {
	for name, isLongerHistoryDown := range map[string]bool{"failure": true, "no failure": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			number := f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0)).Header.Number
			f.AddBlock()
			testapi.SetBehavior(editHistory(func(list *api.TransactionList) {
				if list.FirstNumber = number + 1; len(list.Results) > 0 {
					omitResult(list, 0)
				}
			}), f.Producers...)
			var expected []uint64
			if isLongerHistoryDown {
				expected = []uint64{7}
				testapi.SetBehavior(testapi.Refuse(api.CodeOverloaded), f.Producers[0])
			}
			errorCount := 0
			start := f.requireFirstUpdate(client.WatchOptions{StartTime: time.Now().Add(-time.Hour), OnError: func(error) {
				errorCount++
				testapi.SetBehavior(nil, f.Producers[0])
			}}, expected...)
			if errorCount == 0 {
				t.Error("OnError was not called")
			}
			if (start.Balance == 7) != (start.Number >= number) {
				t.Errorf("the position has balance %d after number %d, and the payment of 7 is of number %d", start.Balance, start.Number, number)
			}
		})
	}
}

func TestLateFirstWatchWaitsForAHistoryThatGrows(t *testing.T) {
	f := newFixture(t)
	number := f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0)).Header.Number
	f.config.Endpoints = f.ListURLs()[:1]
	testapi.SetBehavior(editHistory(func(list *api.TransactionList) {
		omitResult(list, 0)
		list.FirstNumber = number + 1
		testapi.SetBehavior(nil, f.Producers[0])
	}), f.Producers[0])
	f.requireFirstUpdate(client.WatchOptions{StartTime: time.Now().Add(-time.Hour)}, 7)
}

// An empty history is the fastest answer.
func TestLateFirstWatchWaitsForASlowEndpointDespiteAnOmittingOne(t *testing.T) {
	f := newFixture(t)
	f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
	testapi.SetBehavior(editHistory(omitAllResults), f.Producers...)
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		time.Sleep(4 * time.Second)
		next.ServeHTTP(writer, request)
	}, "/v1/accounts/"+merchant.Hex()+"/"), f.Producers[0])
	f.requireFirstUpdate(client.WatchOptions{StartTime: time.Now().Add(-time.Hour)}, 7)
}

func omitAllResults(list *api.TransactionList) {
	for len(list.Results) > 0 {
		omitResult(list, 0)
	}
}

// newUnderpaidFeeFixture credits the merchant 5 before the range of a late first watch and 7 within it. A fee of 1000 then burns both.
func newUnderpaidFeeFixture(t *testing.T) *fixture {
	f := newFixtureWithInterval(t, time.Minute)
	f.SetHalted(true)
	f.AddBlock(f.NewTransfer(0, merchantIndex, 5, 0))
	for range 8 {
		f.AddBlock()
	}
	f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 1))
	f.AddBlock(f.signMerchantTransfer(1, 100, 1000, 0))
	return f
}

// omitFirstCredit omits the oldest of the three transfers of newUnderpaidFeeFixture, and states firstNumber.
func omitFirstCredit(firstNumber uint64) testapi.Behavior {
	return editHistory(func(list *api.TransactionList) {
		if list.FirstNumber = firstNumber; len(list.Results) == 3 {
			omitResult(list, 2)
		}
	})
}

func TestLateFirstWatchHasTheBalancesBeforeAnUnderpaidFee(t *testing.T) {
	for name, behavior := range map[string]testapi.Behavior{"honest": nil, "omitting": omitFirstCredit(1), "pruned": omitFirstCredit(2)} {
		t.Run(name, func(t *testing.T) {
			f := newUnderpaidFeeFixture(t)
			testapi.SetBehavior(behavior, f.Producers[1:]...)
			errReported := errors.New("the update was reported")
			err := f.openClient().WatchPayments(f.ctx, merchant, client.WatchOptions{StartTime: time.Now().Add(-time.Second), OnUpdate: func(statement *client.Statement) error {
				actual := []uint64{statement.Start.Balance, statement.OpeningBalance}
				for _, entry := range statement.Entries {
					actual = append(actual, entry.PaidFee, entry.Balance)
				}
				if expected := []uint64{5, 5, 0, 12, 12, 0}; !slices.Equal(actual, expected) || !statement.HasLateStart || statement.HasGap || statement.IsComplete {
					t.Errorf("the fees and balances are %v, expected %v of a late start without a gap: %+v", actual, expected, statement)
				}
				return errReported
			}})
			if !errors.Is(err, errReported) {
				t.Fatalf("the watch ended with %v, expected an update", err)
			}
		})
	}
}

func TestWatchErrorWrapsErrWatchNotStartedOnlyWithoutAPosition(t *testing.T) {
	f := newFixture(t)
	watcher := f.openClient()
	for _, hasPosition := range []bool{false, true} {
		testapi.SetBehavior(testapi.Refuse(api.CodeNotReady), f.Producers...)
		ctx, cancel := context.WithCancel(f.ctx)
		var firstError error
		_ = watcher.WatchPayments(ctx, merchant, client.WatchOptions{
			OnError: func(err error) {
				firstError = cmp.Or(firstError, err)
				testapi.SetBehavior(nil, f.Producers...)
			},
			OnUpdate: func(*client.Statement) error {
				cancel()
				return nil
			},
		})
		if cancel(); firstError == nil || errors.Is(firstError, client.ErrWatchNotStarted) == hasPosition {
			t.Errorf("hasPosition is %t, and the first error is %v", hasPosition, firstError)
		}
	}
}

// The first history is empty, the next two endpoints together take longer than one request timeout, and only the last is honest.
func TestLateFirstWatchAsksEveryEndpointInTurnDespiteSlowOnes(t *testing.T) {
	f := newFixture(t)
	f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
	f.config.Endpoints, f.config.HedgeDelay = slices.Repeat(f.ListURLs()[:1], 4), time.Minute
	var requestCount atomic.Int32
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch count := requestCount.Add(1); count {
		case 1:
			editHistory(omitAllResults)(writer, request, next)
		case 2, 3:
			if time.Sleep(6 * time.Second); requestCount.Load() > count && request.Context().Err() == nil {
				t.Error("another download shared the link")
			}
			testapi.Refuse(api.CodeOverloaded)(writer, request, next)
		default:
			next.ServeHTTP(writer, request)
		}
	}, "/v1/accounts/"+merchant.Hex()+"/"), f.Producers[0])
	f.requireFirstUpdate(client.WatchOptions{StartTime: time.Now().Add(-time.Hour)}, 7)
}

func TestLateFirstWatchReportsItsCreditsIfNoEndpointServesTheWholeHistory(t *testing.T) {
	f := newUnderpaidFeeFixture(t)
	testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Query().Get("after") == "0" {
			testapi.Refuse(api.CodeOverloaded)(writer, request, next)
		} else {
			next.ServeHTTP(writer, request)
		}
	}, f.Producers...)
	f.requireFirstUpdate(client.WatchOptions{StartTime: time.Now().Add(-time.Second)}, 7)
}
