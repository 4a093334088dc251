package client_test

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// The block that a halt has delayed becomes final after the watch has read the account, and has a timestamp from before the call.
func TestFirstWatchInAHaltReportsTheDelayedPayment(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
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
	})
}

// readFirstUpdate runs a new process's watch up to its first update.
func (f *fixture) readFirstUpdate(address protocol.Address, options client.WatchOptions) (update *client.Statement, _ error) {
	errReported := errors.New("the update was reported")
	options.OnUpdate = func(statement *client.Statement) error {
		update = statement
		return errReported
	}
	if err := f.openClient().WatchPayments(f.ctx, address, options); !errors.Is(err, errReported) {
		return nil, err
	}
	return update, nil
}

// requireFirstUpdate compares the opening balance and the balance after each entry.
func (f *fixture) requireFirstUpdate(address protocol.Address, options client.WatchOptions, expected ...uint64) {
	f.t.Helper()
	update, err := f.readFirstUpdate(address, options)
	f.requireSuccess(err)
	balances := []uint64{update.OpeningBalance}
	for _, entry := range update.Entries {
		balances = append(balances, entry.Balance)
	}
	if !slices.Equal(balances, expected) || !update.IsComplete || update.HasGap {
		f.t.Fatalf("the balances are %v, expected %v of a complete update: %+v", balances, expected, update)
	}
}

// interruptFirstWatch runs a watch that was called a minute ago, and ends it during its first request.
func (f *fixture) interruptFirstWatch(address protocol.Address) {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	watcher := f.openClient()
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		cancel()
		testapi.Hang(writer, request, next)
	}, "/v1/accounts/"), f.Producers...)
	defer testapi.SetBehavior(nil, f.Producers...)
	options := client.WatchOptions{StartTime: time.Now().Add(-time.Minute), OnUpdate: func(*client.Statement) error { return errors.New("expected no update") }}
	if err := watcher.WatchPayments(ctx, address, options); !errors.Is(err, context.Canceled) {
		f.t.Fatalf("the watch ended with %v, expected its cancellation", err)
	}
}

func TestStartWatchFixesThePositionOfEveryLaterWatch(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 5, 0))
		watcher := f.openClient()
		testapi.SetBehavior(refuseEverything, f.Producers...)
		if _, err := watcher.StartWatch(f.ctx, merchant); !errors.Is(err, client.ErrWatchNotStarted) {
			t.Fatalf("StartWatch in an outage returns %v", err)
		}
		testapi.SetBehavior(nil, f.Producers...)
		first, err := watcher.StartWatch(f.ctx, merchant)
		f.requireSuccess(err)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 1))
		testapi.SetBehavior(refuseEverything, f.Producers...)
		if second, err := watcher.StartWatch(f.ctx, merchant); err != nil || second != first || first.Balance != 5 {
			t.Fatalf("the positions are %+v and %+v: %v", first, second, err)
		}
		testapi.SetBehavior(nil, f.Producers...)
		f.requireFirstUpdate(merchant, client.WatchOptions{StartTime: time.Now().Add(-time.Hour)}, 5, 12)
	})
}

func TestRestartedFirstWatchProvesThePaymentsSinceItsFirstCall(t *testing.T) {
	for name, test := range map[string]struct {
		index, balance uint64
		clockOffset    time.Duration
	}{
		"new account":     {merchantIndex, 0, 0},
		"genesis account": {1, protocol.TestAccountBalance, 0},
		"clock ahead":     {merchantIndex, 0, -time.Hour},
		"clock behind":    {merchantIndex, 0, time.Hour},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f, address := newFixture(t), testchain.GetAddress(test.index)
			f.SetClockOffset(test.clockOffset)
			f.interruptFirstWatch(address)
			f.AddBlock(f.NewTransfer(0, test.index, 7, 0))
			f.requireFirstUpdate(address, client.WatchOptions{}, test.balance, test.balance+7)
		})
	}
}

func TestFirstWatchReportsThePaymentOfAShortOutageOrASlowAnswer(t *testing.T) {
	for name, delay := range map[string]time.Duration{"outage": 0, "slow answer": 2100 * time.Millisecond} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			f.config.Endpoints = f.ListURLs()[:1]
			testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				testapi.SetBehavior(nil, f.Producers...)
				time.Sleep(delay + 100*time.Millisecond)
				if f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0)); delay > 0 {
					next.ServeHTTP(writer, request)
				} else {
					refuseEverything(writer, request, next)
				}
			}, "/v1/accounts/"), f.Producers...)
			f.requireFirstUpdate(merchant, client.WatchOptions{}, 0, 7)
		})
	}
}

func TestFirstWatchReportsAPaymentBetweenItsCallAndATimelyAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		clockOffset time.Duration
		// laterClockOffset applies from the call on.
		laterClockOffset time.Duration
		isFeeUnderpaid   bool
	}{
		"right clock":        {},
		"clock ahead":        {clockOffset: -time.Hour, laterClockOffset: -time.Hour},
		"clock behind":       {clockOffset: time.Hour, laterClockOffset: time.Hour},
		"jump of timestamps": {laterClockOffset: 30 * time.Second},
		"underpaid fee":      {isFeeUnderpaid: true},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixtureWithInterval(t, 5*time.Second) // a timely answer spans one block
			f.config.Endpoints = f.ListURLs()[:1]
			f.SetHalted(true)
			f.SetClockOffset(test.clockOffset - time.Minute)
			f.AddBlock(f.NewTransfer(0, merchantIndex, 5, 0))
			for range 3 {
				f.AddBlock()
			}
			transfers := []protocol.Transfer{f.NewTransfer(0, merchantIndex, 7, 1), f.NewTransfer(1, 2, 3, 0), f.signMerchantTransfer(1, 2, 1, 0)}
			if test.isFeeUnderpaid {
				transfers[2] = f.signMerchantTransfer(1, 100, 1000, 0)
			}
			testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				testapi.SetBehavior(nil, f.Producers...)
				f.SetClockOffset(test.laterClockOffset)
				f.AddBlock(transfers...)
				next.ServeHTTP(writer, request)
			}, "/v1/accounts/"), f.Producers...)
			update, err := f.readFirstUpdate(merchant, client.WatchOptions{})
			isReported := err == nil && update.IsComplete && update.OpeningBalance == 5 && len(update.Entries) == 2 && update.ClosingBalance == 9
			if isReported == test.isFeeUnderpaid || errors.Is(err, client.ErrLateStart) != test.isFeeUnderpaid {
				t.Fatalf("the update is %+v, and the error is %v", update, err)
			}
		})
	}
}

func TestFirstWatchReportsNoPaymentFromBeforeItsCall(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.SetHalted(true)
		timestampMS := f.AddBlock(f.NewTransfer(0, merchantIndex, 5, 0)).Header.TimestampMS
		time.Sleep(time.Until(time.UnixMilli(int64(timestampMS) + 1)))
		if update, err := f.readFirstUpdate(merchant, client.WatchOptions{}); err != nil || update.OpeningBalance != 5 || len(update.Entries) > 0 {
			t.Fatalf("the update is %+v, and the error is %v", update, err)
		}
	})
}

// The monotonic clock stops in a suspension, and a synctest bubble has none.
func TestLateFirstWatchCountsTheTimeOfASuspension(t *testing.T) {
	f := newFixture(t)
	f.config.HedgeDelay = time.Minute // no request is overdue on a slow machine
	f.SetHalted(true)
	f.SetClockOffset(-30 * time.Minute)
	f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
	f.SetClockOffset(0)
	f.AddBlock()
	// The second word of a time.Time is its monotonic reading, which no exported method changes alone.
	startTime := time.Now().Add(-time.Hour)
	(*[2]int64)(unsafe.Pointer(&startTime))[1] += int64(time.Hour)
	f.requireFirstUpdate(merchant, client.WatchOptions{StartTime: startTime, IsRetry: true}, 0, 7)
}

func TestLateFirstWatchHasTheBalancesBeforeAnUnderpaidFee(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.interruptFirstWatch(merchant)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0), f.signMerchantTransfer(1, 100, 1000, 0))
		f.requireFirstUpdate(merchant, client.WatchOptions{}, 0, 7, 0)
	})
}

func TestLateFirstWatchOfAnAccountWithoutTransfersNeedsNoHistory(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.interruptFirstWatch(merchant)
		number := f.AddBlock().Header.Number
		if update, err := f.readFirstUpdate(merchant, client.WatchOptions{}); err != nil || update.Start.Number < number {
			t.Fatalf("the update is %+v, expected a start at number %d or later: %v", update, number, err)
		}
	})
}

func TestLateFirstWatchEndsRatherThanOmitOrRepeatAPayment(t *testing.T) {
	omitPayment := func(list *api.TransactionList) { omitResult(list, 0) }
	for name, test := range map[string]struct {
		paymentAge time.Duration
		behavior   testapi.Behavior
	}{
		"omission":        {0, editHistory(omitPayment)},
		"pruning":         {0, editHistory(func(list *api.TransactionList) { omitPayment(list); list.FirstNumber = list.LastNumber + 1 })},
		"earlier payment": {time.Hour, nil},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			f.interruptFirstWatch(merchant)
			f.SetClockOffset(-test.paymentAge)
			f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
			f.SetClockOffset(0)
			f.AddBlock()
			testapi.SetBehavior(test.behavior, f.Producers...)
			for range 2 { // a supervisor's restart does not hide it
				if update, err := f.readFirstUpdate(merchant, client.WatchOptions{AllowGap: true}); !errors.Is(err, client.ErrLateStart) {
					t.Fatalf("the update is %+v, and the error is %v", update, err)
				}
			}
			testapi.SetBehavior(nil, f.Producers...)
			_, err := f.openClient().StartWatch(f.ctx, merchant)
			f.requireSuccess(err)
			f.AddBlock(f.NewTransfer(0, merchantIndex, 8, 1))
			f.requireFirstUpdate(merchant, client.WatchOptions{}, 7, 15)
		})
	}
}

func TestLateFirstWatchOmitsNoPaymentOfAPredecessor(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.interruptFirstWatch(merchant)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
		f.SetHalted(true)
		successor := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), f.GetLatestBlock()), f.config.Store)
		if update, err := successor.readFirstUpdate(merchant, client.WatchOptions{}); !errors.Is(err, client.ErrLateStart) {
			t.Fatalf("the update is %+v, and the error is %v", update, err)
		}
	})
}

func TestWatchErrorWrapsErrWatchNotStartedOnlyWithoutAPosition(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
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
	})
}
