package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// merchantIndex is a test account that the genesis does not fund.
const merchantIndex = 1000

var merchant = testchain.GetAddress(merchantIndex)

func (f *fixture) signMerchantTransfer(recipient, amount, fee, nonce uint64) protocol.Transfer {
	transfer := f.NewTransfer(merchantIndex, recipient, amount, nonce)
	transfer.Fee = fee
	transfer.Sign(f.Chain.ID, protocol.DeriveTestAccountKey(merchantIndex))
	return transfer
}

func editHistory(edit func(*api.TransactionList)) testapi.Behavior {
	return testapi.RestrictToPaths(testapi.EditResponse(edit), "/v1/accounts/"+merchant.Hex()+"/")
}

func omitResult(list *api.TransactionList, index int) {
	list.Results = slices.Delete(list.Results, index, index+1)
	list.Certificates = slices.DeleteFunc(list.Certificates, func(certificate api.Certificate) bool {
		return certificate.Number != list.LastNumber && !slices.ContainsFunc(list.Results, func(result api.TransactionResult) bool { return result.Number == certificate.Number })
	})
}

// requireBalances compares the opening balance and the balance after each entry.
func (f *fixture) requireBalances(options client.StatementOptions, isComplete bool, expected ...uint64) {
	f.t.Helper()
	statement, err := f.openClient().GetStatement(f.ctx, merchant, options)
	f.requireSuccess(err)
	balances := []uint64{statement.OpeningBalance}
	for _, entry := range statement.Entries {
		balances = append(balances, entry.Balance)
	}
	if !slices.Equal(balances, expected) || statement.ClosingBalance != expected[len(expected)-1] || statement.IsComplete != isComplete {
		f.t.Fatalf("balances are %v, closing balance is %d, IsComplete is %t", balances, statement.ClosingBalance, statement.IsComplete)
	}
}

func TestStatementSelectsARangeOfTheProvedHistory(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 100, 0))
		f.SetClockOffset(200 * time.Millisecond)
		middle := f.AddBlock(f.signMerchantTransfer(1, 30, 2, 0), f.signMerchantTransfer(1, 500, 3, 1), f.NewTransfer(2, merchantIndex, 2*protocol.TestAccountBalance, 0)).Header
		f.SetClockOffset(400 * time.Millisecond)
		f.AddBlock(f.signMerchantTransfer(merchantIndex, 10, 1, 2), f.signMerchantTransfer(1, 1, 1, 9))
		middleTime := time.UnixMilli(int64(middle.TimestampMS))
		f.requireBalances(client.StatementOptions{}, true, 0, 100, 68, 65, 65, 64)
		f.requireBalances(client.StatementOptions{FromNumber: middle.Number, ToNumber: middle.Number}, true, 100, 68, 65, 65)
		f.requireBalances(client.StatementOptions{FromTime: middleTime}, true, 100, 68, 65, 65, 64)
		f.requireBalances(client.StatementOptions{ToTime: middleTime}, true, 0, 100)
	})
}

func TestFalseStatementsAreRejectedAndAnHonestEndpointIsFound(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		first := f.AddBlock(f.NewTransfer(0, merchantIndex, 5, 0))
		f.AddBlock(f.NewTransfer(0, merchantIndex, 5, 1), f.signMerchantTransfer(1, 5, 0, 0))
		for name, forge := range map[string]func(*api.TransactionList){
			"omitted credit":           func(list *api.TransactionList) { omitResult(list, 1) },
			"omitted credit and debit": func(list *api.TransactionList) { omitResult(list, 0); omitResult(list, 0) },
			"repeated credit":          func(list *api.TransactionList) { list.Results[2] = list.Results[1] },
			"no account proof":         func(list *api.TransactionList) { list.AccountProof = nil },
			"older account": func(list *api.TransactionList) {
				list.Results, list.Certificates = list.Results[2:], []api.Certificate{api.NewCertificate(first.Certificate)}
				list.LastNumber, list.AccountProof = first.Header.Number, protocol.Encode(first.ProveAccount(merchant))
			},
			"another account": func(list *api.TransactionList) {
				latest := f.GetLatestBlock()
				list.Results, list.Certificates = nil, []api.Certificate{api.NewCertificate(latest.Certificate)}
				list.LastNumber, list.AccountProof = latest.Header.Number, protocol.Encode(latest.ProveAccount(testchain.GetAddress(merchantIndex+1)))
			},
		} {
			testapi.SetBehavior(editHistory(forge), f.Producers...)
			if statement, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{}); statement != nil || err == nil {
				t.Fatalf("%s: the statement is %+v", name, statement)
			}
			testapi.SetBehavior(nil, f.Producers[1])
			f.requireBalances(client.StatementOptions{}, true, 0, 5, 10, 5)
		}
	})
}

func TestStatementSpansPagesAndRejectsATransferOnTwoOfThem(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		transfers, expected := []protocol.Transfer{}, []uint64{0}
		for nonce := range uint64(101) {
			transfers, expected = append(transfers, f.NewTransfer(0, merchantIndex, 1, nonce)), append(expected, nonce+1)
		}
		block := f.AddBlock(transfers...)
		f.requireBalances(client.StatementOptions{}, true, expected...)
		testapi.SetBehavior(editHistory(func(list *api.TransactionList) {
			if list.NextCursor == "" {
				list.Results[0].ID, list.Results[0].Proof = transfers[1].ComputeID(f.Chain.ID), protocol.Encode(&block.BuildReceipt(1).Proof)
			}
		}), f.Producers...)
		if _, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{}); !client.IsWrongAnswer(err) {
			t.Fatalf("error is %v", err)
		}
	})
}

func TestUnderpaidFeeLeavesOnlyTheEarlierTransfersUnproved(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		credit := f.AddBlock(f.NewTransfer(0, merchantIndex, 4, 0))
		failure := f.AddBlock(f.signMerchantTransfer(1, 1, 9, 0))
		f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 1))
		testapi.SetBehavior(editHistory(func(list *api.TransactionList) { omitResult(list, 2) }), f.Producers[:2]...)
		f.requireBalances(client.StatementOptions{ToNumber: credit.Header.Number}, false, 0, 4)
		f.requireBalances(client.StatementOptions{FromNumber: failure.Header.Number + 1}, true, 0, 7)
	})
}

func TestStatementOfAPrunedHistoryStartsAtAStoredCheckpoint(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		pruned := f.AddBlock(f.NewTransfer(0, merchantIndex, 4, 0)).Header.Number
		testapi.SetBehavior(editHistory(func(list *api.TransactionList) {
			if last := len(list.Results) - 1; list.Results[last].Number == pruned {
				omitResult(list, last)
			}
		}), f.Producers...)
		if _, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{}); !errors.Is(err, client.ErrUnexplainedBalance) {
			t.Fatalf("error is %v", err)
		}
		f.requireBalances(client.StatementOptions{FromNumber: f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 1)).Header.Number}, true, 4, 11)
	})
}

func TestFullRecordKeepsTheCheckpointThatTheStatementNeeds(t *testing.T) {
	// The statement's own call would evict an old checkpoint, and an earlier call a recent one.
	for neededCount, totalCount := range map[uint64]uint64{100: 256, 256: 257} {
		virtualnet.RunSubtest(t, fmt.Sprint("checkpoint ", neededCount), func(t *testing.T) {
			f := newFixture(t)
			f.SetHalted(true)
			lightClient, neededNumber, expected := f.openClient(), uint64(0), []uint64{}
			for count := uint64(1); count <= totalCount; count++ {
				checkpoint := client.Checkpoint{ChainID: f.Chain.ID, Address: merchant, TimestampMS: 1000 * count, Balance: count}
				if checkpoint.Number = f.AddBlock(f.NewTransfer(0, merchantIndex, 1, count-1)).Header.Number; count == neededCount {
					neededNumber, checkpoint.TimestampMS = checkpoint.Number, checkpoint.TimestampMS-999
				}
				if f.requireSuccess(client.SaveCheckpoint(f.ctx, lightClient, checkpoint)); count >= neededCount {
					expected = append(expected, count)
				}
			}
			f.SetHalted(false)
			f.AddBlock(f.NewTransfer(0, merchantIndex, 7, totalCount))
			testapi.SetBehavior(editHistory(func(list *api.TransactionList) {
				for len(list.Results) > 0 && list.Results[len(list.Results)-1].Number <= neededNumber {
					omitResult(list, len(list.Results)-1)
				}
			}), f.Producers...)
			for range 2 {
				f.requireBalances(client.StatementOptions{FromNumber: neededNumber + 1}, true, append(expected, totalCount+7)...)
			}
		})
	}
}

// startWatch runs a new process's watch from the store. It returns the incoming amounts and the reported errors.
func (f *fixture) startWatch() (amounts chan uint64, errs chan error, stop func()) {
	amounts, errs = make(chan uint64, 100), make(chan error, 1000)
	ctx, cancel := context.WithCancel(f.ctx)
	lightClient, started := f.openClient(), make(chan struct{})
	_, err := lightClient.StartWatch(f.ctx, merchant)
	f.requireSuccess(err)
	markStarted := sync.OnceFunc(func() { close(started) })
	var watch sync.WaitGroup
	watch.Go(func() {
		defer markStarted()
		defer close(amounts)
		errs <- lightClient.WatchPayments(ctx, merchant, client.WatchOptions{
			PollTimeout: 100 * time.Millisecond,
			OnError:     func(err error) { errs <- err; markStarted() },
			OnUpdate: func(statement *client.Statement) error {
				for _, entry := range statement.ListIncoming() {
					amounts <- entry.Credit
				}
				markStarted()
				return nil
			},
		})
	})
	stop = func() { cancel(); watch.Wait() }
	f.t.Cleanup(stop)
	<-started
	return amounts, errs, stop
}

func (f *fixture) requireAmounts(amounts chan uint64, expected ...uint64) {
	f.t.Helper()
	for _, amount := range expected {
		if actual := <-amounts; actual != amount {
			f.t.Fatalf("the next payment has amount %d, expected %d", actual, amount)
		}
	}
}

func TestWatchResumesOnAnotherEndpointWithoutAGapOrADuplicate(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 50, 0))
		f.config.Endpoints = f.ListURLs()[:1]
		amounts, _, stop := f.startWatch()
		f.AddBlock(f.signMerchantTransfer(merchantIndex, 9, 0, 0), f.NewTransfer(2, merchantIndex, 2*protocol.TestAccountBalance, 0), f.NewTransfer(0, merchantIndex, 1, 1))
		f.requireAmounts(amounts, 1)
		stop()
		f.AddBlock(f.NewTransfer(0, merchantIndex, 2, 2))
		f.config.Endpoints = f.ListURLs()[1:2]
		testapi.SetBehavior(testapi.RestrictToPaths(testapi.EditResponse(func(status *api.Status) { status.Role = api.RoleGateway }), "/v1/status"), f.Producers...)
		amounts, _, _ = f.startWatch()
		f.AddBlock(f.NewTransfer(0, merchantIndex, 3, 3))
		f.requireAmounts(amounts, 2, 3)
	})
}

func TestWatchNeverPassesAPaymentThatEndpointsHide(t *testing.T) {
	for name, hide := range map[string]func(older *testchain.Block) testapi.Behavior{
		"omission": func(*testchain.Block) testapi.Behavior {
			return editHistory(func(list *api.TransactionList) { omitResult(list, len(list.Results)-1) })
		},
		"lag": func(older *testchain.Block) testapi.Behavior {
			return editHistory(func(list *api.TransactionList) {
				*list = api.TransactionList{LastNumber: older.Header.Number, AccountProof: protocol.Encode(older.ProveAccount(merchant)), Certificates: []api.Certificate{api.NewCertificate(older.Certificate)}}
			})
		},
		"closed connection": func(*testchain.Block) testapi.Behavior {
			return func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }
		},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			_, _, stop := f.startWatch()
			stop()
			f.SetClockOffset(-time.Hour)
			testapi.SetBehavior(hide(f.AddBlock()), f.Producers...)
			f.SetClockOffset(0)
			f.AddBlock(f.NewTransfer(0, merchantIndex, 1, 0), f.NewTransfer(0, merchantIndex, 2, 1))
			amounts, errs, _ := f.startWatch()
			if err := <-errs; len(amounts) > 0 || f.ctx.Err() != nil {
				t.Fatalf("%d payments passed, and the error is %v", len(amounts), err)
			}
			testapi.SetBehavior(nil, f.Producers[2])
			f.requireAmounts(amounts, 1, 2)
		})
	}
}

func TestWatchShortensItsPollsAfterTheTimeoutOfAProxy(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		timeouts := make(chan string, 2)
		testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if !request.URL.Query().Has("wait") {
				next.ServeHTTP(writer, request)
				return
			}
			if timeouts <- request.URL.Query().Get("timeout"); len(timeouts) == cap(timeouts) {
				cancel()
			}
			writer.WriteHeader(http.StatusGatewayTimeout)
		}, f.Producers...)
		_ = f.openClient().WatchPayments(ctx, merchant, client.WatchOptions{OnUpdate: func(*client.Statement) error { return nil }})
		first, _ := time.ParseDuration(<-timeouts)
		if second, err := time.ParseDuration(<-timeouts); err != nil || second >= first {
			t.Errorf("the polls have the timeouts %s and %s: %v", first, second, err)
		}
	})
}

func TestWatchContinuesOnASuccessorOnlyWithoutAGap(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		for _, hasGap := range []bool{false, true} {
			f := startFixture(t, testchain.New(testapi.NewOptions()), &client.MemoryStore{})
			f.AddBlock(f.NewTransfer(0, merchantIndex, 50, 0))
			_, _, stop := f.startWatch()
			if stop(); hasGap {
				f.AddBlock(f.NewTransfer(1, merchantIndex, 1, 0))
			}
			f.SetHalted(true)
			successor := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), f.GetLatestBlock()), f.config.Store)
			successor.AddBlock(successor.NewTransfer(0, merchantIndex, 2, 1))
			if amounts, errs, _ := successor.startWatch(); !hasGap {
				f.requireAmounts(amounts, 2)
			} else if err := <-errs; !errors.Is(err, client.ErrUnexplainedBalance) || !errors.Is(err, client.ErrSuccessorGap) || len(amounts) > 0 {
				t.Fatalf("%d payments passed, and the error is %v", len(amounts), err)
			}
		}
	})
}

// startSuccessorAfterGap pays the merchant 50, takes a statement, pays gapAmount unless it is 0, and pays 2 on a successor.
func startSuccessorAfterGap(t *testing.T, gapAmount uint64) (successor *fixture, statement *client.Statement) {
	f := startFixture(t, testchain.New(testapi.NewOptions()), &client.MemoryStore{})
	f.AddBlock(f.NewTransfer(0, merchantIndex, 50, 0))
	statement, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{})
	if f.requireSuccess(err); gapAmount > 0 {
		f.AddBlock(f.NewTransfer(1, merchantIndex, gapAmount, 0))
	}
	f.SetHalted(true)
	successor = startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), f.GetLatestBlock()), f.config.Store)
	time.Sleep(time.Millisecond) // the successor's transfer has a later timestamp
	successor.AddBlock(successor.NewTransfer(0, merchantIndex, 2, 1))
	return successor, statement
}

func TestWatchReportsAnAllowedGapAndContinues(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, previous := startSuccessorAfterGap(t, 7)
		f.AddBlock(f.signMerchantTransfer(1, 30, 2, 0), f.signMerchantTransfer(1, 500, 3, 1))
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		var update *client.Statement
		err := f.openClient().WatchPayments(ctx, merchant, client.WatchOptions{Start: &previous.End, AllowGap: true, OnUpdate: func(statement *client.Statement) error {
			update = statement
			cancel()
			return nil
		}})
		if update == nil || !update.HasGap || update.IsComplete || update.OpeningBalance != 57 || len(update.Entries) != 3 || update.ClosingBalance != 24 {
			t.Fatalf("the update is %+v, and the error is %v", update, err)
		}
	})
}

func TestStatementRefusesARangeThatStartsOnAPredecessor(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, previous := startSuccessorAfterGap(t, 0)
		paymentTime := time.UnixMilli(int64(previous.Entries[0].Certificate.Header.TimestampMS))
		for _, options := range []client.StatementOptions{{}, {FromTime: paymentTime}, {ToTime: paymentTime}} {
			if statement, err := f.openClient().GetStatement(f.ctx, merchant, options); !errors.Is(err, client.ErrRangeOnPredecessor) {
				t.Errorf("%+v gives %+v, %v", options, statement, err)
			}
		}
		f.requireBalances(client.StatementOptions{FromNumber: 1}, true, 50, 52)
		f.requireBalances(client.StatementOptions{FromTime: time.UnixMilli(int64(previous.End.TimestampMS + 1))}, true, 50, 52)
	})
}

func TestNewStoreStartsFromTheStateAtASuccessorsGenesis(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, _ := startSuccessorAfterGap(t, 7)
		f.config.Store = &client.MemoryStore{}
		latest := f.GetLatestBlock()
		for _, falseProof := range []*protocol.AccountProof{latest.ProveAccount(merchant), f.GenesisBlock.ProveAccount(testchain.GetAddress(0))} {
			forge := testapi.RestrictToPaths(testapi.EditResponse(func(account *api.Account) {
				account.Certificate, account.Proof = protocol.Encode(latest.Certificate), protocol.Encode(falseProof)
			}), "/v1/genesis/accounts/")
			testapi.SetBehavior(forge, f.Producers...)
			if statement, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{FromNumber: 1}); !errors.Is(err, client.ErrUnexplainedBalance) {
				t.Fatalf("a false proof gives %+v, %v", statement, err)
			}
			testapi.SetBehavior(nil, f.Producers[1])
			f.requireBalances(client.StatementOptions{FromNumber: 1}, true, 57, 59)
		}
		if _, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{}); !errors.Is(err, client.ErrRangeOnPredecessor) {
			t.Errorf("a range without a start gives %v", err)
		}
	})
}

// A gateway forwards few requests for genesis accounts at a time, and every new store of a successor sends one.
func TestStatementRepeatsAnOverloadedRequestForTheGenesisAccount(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, _ := startSuccessorAfterGap(t, 7)
		f.config.Store, f.config.Endpoints = &client.MemoryStore{}, f.ListURLs()[:1]
		testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			testapi.SetBehavior(nil, f.Producers...)
			testapi.Refuse(api.CodeOverloaded)(writer, request, next)
		}, "/v1/genesis/accounts/"), f.Producers...)
		f.requireBalances(client.StatementOptions{FromNumber: 1}, true, 57, 59)
	})
}

func TestUpdateAfterAGapHasTheBalancesBeforeAnUnderpaidFee(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, previous := startSuccessorAfterGap(t, 7)
		f.AddBlock(f.signMerchantTransfer(1, 1, 1000, 0))
		update, err := f.readFirstUpdate(merchant, client.WatchOptions{Start: &previous.End, AllowGap: true})
		if err != nil || !update.HasGap || update.OpeningBalance != 57 || len(update.Entries) != 2 || update.Entries[1].PaidFee != 59 {
			t.Fatalf("the update is %+v, and the error is %v", update, err)
		}
	})
}

func TestStatementOfARangeThatHasEndedDoesNotWaitForAStoppedChain(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.SetHalted(true)
		f.config.HaltTimeout = time.Hour
		f.SetClockOffset(-2 * time.Hour)
		last := f.AddBlock(f.NewTransfer(0, merchantIndex, 100, 0)).Header
		f.requireBalances(client.StatementOptions{ToNumber: last.Number}, true, 0, 100)
	})
}

func TestStatementIsCompleteOnlyWithABlockAfterItsRange(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		latest := f.AddBlock(f.NewTransfer(0, merchantIndex, 100, 0)).Header
		f.requireBalances(client.StatementOptions{ToTime: time.Now().Add(time.Hour)}, false, 0, 100)
		f.requireBalances(client.StatementOptions{ToNumber: latest.Number + 1_000_000}, false, 0, 100)
		toTime := time.Now()
		statement, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{ToTime: toTime})
		if err != nil || !statement.IsComplete || int64(statement.End.TimestampMS) < toTime.UnixMilli() {
			t.Fatalf("a range that has just ended gives %+v, %v", statement, err)
		}
	})
}

func TestStatementSurvivesPassingRefusalsOfAnyPage(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		transfers, expected := []protocol.Transfer{}, []uint64{0}
		for nonce := range uint64(201) {
			transfers, expected = append(transfers, f.NewTransfer(0, merchantIndex, 1, nonce)), append(expected, nonce+1)
		}
		f.AddBlock(transfers...)
		f.config.Endpoints = []string{f.Producers[0].URL}
		for _, code := range []api.ErrorCode{api.CodeOverloaded, api.CodeNotReady} {
			var requestCount atomic.Int32
			testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				// A rate limit refuses every second later page, and a lagging node also the first.
				if query := request.URL.Query(); (query.Get("cursor") != "" || query.Has("after") && code == api.CodeNotReady) && requestCount.Add(1)%2 == 1 {
					testapi.Refuse(code)(writer, request, next)
				} else {
					next.ServeHTTP(writer, request)
				}
			}, f.Producers[0])
			f.requireBalances(client.StatementOptions{}, true, expected...)
		}
	})
}
