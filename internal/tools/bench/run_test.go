package bench_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

// transferCount is the count of transfers in the load of startNetwork.
const transferCount = 40

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startNetwork(t *testing.T) (*testapi.Network, bench.Options) {
	t.Parallel()
	return startServers(t)
}

// runInVirtualTime suits only batches, because each phone dials a socket.
func runInVirtualTime(t *testing.T, test func(*testing.T, *testapi.Network, bench.Options)) {
	virtualnet.Run(t, func(t *testing.T) {
		network, options := startServers(t)
		options.HTTPClient = &http.Client{Transport: virtualnet.Transport{}}
		test(t, network, options)
	})
}

func startServers(t *testing.T) (*testapi.Network, bench.Options) {
	sizes := testapi.NewOptions()
	sizes.BlockIntervalMS = 100
	network := testapi.Start(t, testchain.New(sizes))
	options := bench.Options{Load: bench.NewDefaultLoad(), Chain: network.Chain, Endpoints: network.ListURLs()}
	options.Rate, options.Duration, options.Seed = 100, 400*time.Millisecond, 1
	return network, options
}

// runInBothModes runs test with batches and with phones.
func runInBothModes(t *testing.T, name string, test func(*testing.T, *testapi.Network, bench.Options)) {
	for _, usesPhones := range []bool{false, true} {
		t.Run(fmt.Sprint(name, "/phones=", usesPhones), func(t *testing.T) {
			network, options := startNetwork(t)
			options.UsesPhones = usesPhones
			test(t, network, options)
		})
	}
}

// requireCounts runs the load and compares its outcome counts. No answer may be wrong.
func requireCounts(t *testing.T, options bench.Options, executed, failed, refused, timedOut uint64) *bench.Result {
	t.Helper()
	result, err := bench.Run(t.Context(), options)
	requireSuccess(t, err)
	requireSuccess(t, result.CheckAnswers())
	expected := [...]uint64{executed + failed + refused + timedOut, executed, failed, refused, timedOut}
	if actual := [...]uint64{result.Submitted, result.Executed, result.Failed, result.Refused, result.TimedOut}; actual != expected {
		t.Fatalf("submitted, executed, failed, refused and timed out are %v, expected %v", actual, expected)
	}
	return result
}

// sumNonces returns the count of transfers that the chain has executed or failed.
func sumNonces(network *testapi.Network) (count uint64) {
	for _, account := range network.GetLatestBlock().Accounts {
		count += account.Nonce
	}
	return count
}

func restrictToSubmissions(behavior testapi.Behavior) testapi.Behavior {
	return testapi.RestrictToPaths(behavior, "/v1/transactions")
}

func TestRepeatedRunsExecuteEveryTransfer(t *testing.T) {
	network, options := startNetwork(t)
	for index, edit := range []func(){func() {}, func() { options.BatchSize = 1 }, func() { options.PresignLimit = 1 }, func() { options.UsesPhones = true }} {
		edit()
		result := requireCounts(t, options, transferCount, 0, 0, 0)
		if count := sumNonces(network); count != uint64(index+1)*transferCount || result.FinalityMS.P50 != testapi.FinalityMS {
			t.Fatalf("after run %d the chain holds %d transfers, and finality is %+v", index+1, count, result.FinalityMS)
		}
	}
}

func TestLoadFailsOverFromFaultyProducers(t *testing.T) {
	dropResponse := testapi.EditResults(func(*api.TransactionList) { panic(http.ErrAbortHandler) })
	for name, behavior := range map[string]testapi.Behavior{
		"paused":               testapi.Hang,
		"silent on submission": restrictToSubmissions(testapi.Hang),
		"not ready":            testapi.Refuse(api.CodeNotReady),
		"overloaded":           restrictToSubmissions(testapi.Refuse(api.CodeOverloaded)),
		"false refusal":        restrictToSubmissions(testapi.Refuse(api.CodeNonceUsed)),
		"lost response":        restrictToSubmissions(dropResponse),
	} {
		runInBothModes(t, name, func(t *testing.T, network *testapi.Network, options bench.Options) {
			options.OnStart = func(time.Time) { testapi.SetBehavior(behavior, network.Producers[0]) }
			requireCounts(t, options, transferCount, 0, 0, 0)
			if count := sumNonces(network); count != transferCount {
				t.Fatalf("the chain holds %d transfers, expected %d", count, transferCount)
			}
		})
	}
}

// TestRefusedTransfersAreResentTogether bounds the requests of this load, on a simulated clock.
func TestRefusedTransfersAllExecute(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, network *testapi.Network, options bench.Options) {
		// The skew gives the first sender most transfers.
		options.Rate, options.SenderSkew = 500, 3
		const count = 5 * transferCount
		var requestCount atomic.Int64
		refuse := testapi.Refuse(api.CodeOverloaded)
		testapi.SetBehavior(restrictToSubmissions(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if requestCount.Add(1) <= count {
				refuse(writer, request, honest)
			} else {
				honest.ServeHTTP(writer, request)
			}
		}), network.Producers...)
		requireCounts(t, options, count, 0, 0, 0)
	})
}

func TestEachPhoneHasItsOwnConnection(t *testing.T) {
	network, options := startNetwork(t)
	var mutex sync.Mutex
	connections := map[string]bool{}
	testapi.SetBehavior(restrictToSubmissions(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		mutex.Lock()
		connections[request.RemoteAddr+request.Host] = true
		mutex.Unlock()
		honest.ServeHTTP(writer, request)
	}), network.Producers...)
	options.UsesPhones = true
	// The kernel may give a later connection the port of a closed one.
	if requireCounts(t, options, transferCount, 0, 0, 0); len(connections) < transferCount-2 {
		t.Errorf("%d transfers used %d connections", transferCount, len(connections))
	}
}

func TestConnectedPhonesCountEachNotificationOrItsTimeout(t *testing.T) {
	for name, expectedMisses := range map[string]uint64{"honest": 0, "omitted": transferCount} {
		t.Run(name, func(t *testing.T) {
			network, options := startNetwork(t)
			if options.UsesPhones, options.ConnectedCount = true, 4; expectedMisses > 0 {
				options.Timeout = 2 * time.Second
				omit := testapi.EditResponse(func(list *api.TransactionList) { list.Results = nil })
				testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					if request.URL.Query().Has("after") {
						omit(writer, request, honest)
					} else {
						honest.ServeHTTP(writer, request)
					}
				}, network.Producers...)
			}
			result, err := bench.Run(t.Context(), options)
			if err != nil {
				t.Fatal(err)
			}
			isTimeout := result.NotificationMS.P50 == bench.ConvertToMS(options.Timeout)
			if result.MissedNotifications != expectedMisses || result.RepeatedNotifications != 0 || result.NotificationMS.P50 == 0 || isTimeout != (expectedMisses > 0) {
				t.Errorf("the counts are %+v with notification_ms %+v, expected %d missed notifications", result.Counts, result.NotificationMS, expectedMisses)
			}
		})
	}
}

func TestWrongAnswersAreCountedAndNeverAccepted(t *testing.T) {
	for name, forge := range map[string]func(*api.TransactionList){
		"proof":       func(list *api.TransactionList) { list.Results[0].Proof[20] ^= 1 },
		"certificate": func(list *api.TransactionList) { list.Certificates[0].Certificate[50] ^= 1 },
	} {
		runInBothModes(t, name, func(t *testing.T, network *testapi.Network, options bench.Options) {
			options.BatchSize, options.Timeout = 1, 3*time.Second
			// Hosts would give phones the true receipts.
			options.Endpoints = options.Endpoints[:len(network.Producers)]
			options.Rate, options.Duration = 10, 200*time.Millisecond
			testapi.SetBehavior(restrictToSubmissions(testapi.EditResults(func(list *api.TransactionList) {
				if len(list.Certificates) > 0 {
					forge(list)
				}
			})), network.Producers...)
			result, err := bench.Run(t.Context(), options)
			requireSuccess(t, err)
			if result.CheckAnswers() == nil || result.Executed > 0 {
				t.Fatalf("counts are %+v, expected wrong answers and no receipt", result.Counts)
			}
		})
	}
}

func TestTransfersWithoutAReceiptCountAsTheTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, network *testapi.Network, options bench.Options) {
		options.Timeout = 2 * time.Second
		testapi.SetBehavior(restrictToSubmissions(testapi.Refuse(api.CodeOverloaded)), network.Producers...)
		refused := requireCounts(t, options, 0, 0, transferCount, 0)
		testapi.SetBehavior(nil, network.Producers...)
		network.SetHalted(true)
		halted := requireCounts(t, options, 0, 0, 0, transferCount)
		for _, result := range []*bench.Result{refused, halted} {
			if result.ReceiptMS.P50 != 2000 || result.WorstWindowP99MS != 2000 || result.FinalPerSecond != 0 {
				t.Errorf("receipt_ms is %+v at %v final per second, expected 2000 and 0", result.ReceiptMS, result.FinalPerSecond)
			}
		}
		if halted.MaxBlockGapMS < 2000 {
			t.Errorf("max_block_gap_ms is %v, which omits the halt at the end", halted.MaxBlockGapMS)
		}
	})
}

func TestTraceFundsANewAccountThatThenPays(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, network *testapi.Network, options bench.Options) {
		options.TracePath = filepath.Join(t.TempDir(), "trace.csv")
		trace := "offset_ms,sender,recipient,amount\n0,0,500,100\n0,500,501,60\n10,500,501,60\n5,1,2,3\n"
		requireSuccess(t, os.WriteFile(options.TracePath, []byte(trace), 0o600))
		requireCounts(t, options, 3, 1, 0, 0)
		if balance := network.GetLatestBlock().Accounts[testchain.GetAddress(501).TrieKey()].Balance; balance != 60 {
			t.Fatalf("account 501 holds %d, expected 60", balance)
		}
	})
}

func TestHistoryHoldsEverySubmissionWithItsOutcomeAndCertificate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, network *testapi.Network, options bench.Options) {
		path := filepath.Join(t.TempDir(), "history.jsonl")
		var err error
		options.History, err = history.Create(path, network.Chain.ID)
		requireSuccess(t, err)
		requireCounts(t, options, transferCount, 0, 0, 0)
		requireSuccess(t, options.History.Close())
		isSubmitted, isCertified, blockHashes := map[protocol.Hash]bool{}, map[protocol.Hash]bool{}, map[protocol.Hash]protocol.Hash{}
		requireSuccess(t, history.ReadFile(path, network.Chain.ID, func(record *history.Record) error {
			var transfer protocol.Transfer
			var certificate protocol.Certificate
			switch {
			case record.Submission != nil:
				requireSuccess(t, protocol.Decode(record.Submission.Transfer, &transfer))
				isSubmitted[transfer.ComputeID(network.Chain.ID)] = true
			case record.Certificate != nil:
				requireSuccess(t, protocol.Decode(record.Certificate.Certificate, &certificate))
				isCertified[certificate.Header.Hash()] = true
			case record.Outcome != nil && isSubmitted[record.Outcome.ID]:
				blockHashes[record.Outcome.ID] = record.Outcome.HeaderHash
			}
			return nil
		}))
		for id := range isSubmitted {
			if !isCertified[blockHashes[id]] {
				t.Errorf("transfer %s has no later outcome in a certified block", id)
			}
		}
		if len(isSubmitted) != transferCount {
			t.Fatalf("the history has %d submissions, expected %d", len(isSubmitted), transferCount)
		}
	})
}

func TestPartitionsShareANetworkAndTheirSamplesMerge(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, network *testapi.Network, options bench.Options) {
		options.PartitionCount, options.StartTime = 3, time.Now().Add(5*time.Second)
		parts, errs := make([]*bench.Samples, options.PartitionCount), make([]error, options.PartitionCount)
		var runs sync.WaitGroup
		for index := range options.PartitionCount {
			partition, path := options, filepath.Join(t.TempDir(), "samples.json")
			partition.PartitionIndex = index
			runs.Go(func() {
				var result *bench.Result
				if result, errs[index] = bench.Run(t.Context(), partition); errs[index] == nil {
					errs[index] = result.Samples.Save(path)
				}
				if errs[index] == nil {
					parts[index], errs[index] = bench.LoadSamples(path)
				}
			})
		}
		runs.Wait()
		for _, err := range errs {
			requireSuccess(t, err)
		}
		merged, err := bench.MergeSamples(parts)
		requireSuccess(t, err)
		if result := merged.Summarize(); result.Executed != 3*transferCount || sumNonces(network) != 3*transferCount {
			t.Fatalf("counts are %+v and the chain holds %d transfers, expected %d", result.Counts, sumNonces(network), 3*transferCount)
		}
		if _, err := bench.MergeSamples(append(parts, parts[0])); err == nil {
			t.Error("a partition was merged twice")
		}
		parts[1].StartUS += time.Minute.Microseconds()
		if _, err := bench.MergeSamples(parts); err == nil {
			t.Error("two runs were merged")
		}
	})
}

func TestEveryTransferHasAMemoOfTheGivenSize(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, network *testapi.Network, options bench.Options) {
		path, memoBytes := filepath.Join(t.TempDir(), "history.jsonl"), 0
		var err error
		options.History, err = history.Create(path, network.Chain.ID)
		requireSuccess(t, err)
		options.MemoSize = protocol.MaxMemoSize
		requireCounts(t, options, transferCount, 0, 0, 0)
		requireSuccess(t, options.History.Close())
		requireSuccess(t, history.ReadFile(path, network.Chain.ID, func(record *history.Record) error {
			if record.Submission != nil {
				memoBytes += len(record.Submission.Transfer) - protocol.MinTransferSize
			}
			return nil
		}))
		if expected := transferCount * protocol.MaxMemoSize; memoBytes != expected {
			t.Errorf("the memos have %d bytes, expected %d", memoBytes, expected)
		}
	})
}

func TestUnusableOptionsNameTheirCause(t *testing.T) {
	network, valid := startNetwork(t)
	for expectedMessage, edit := range map[string]func(*bench.Options){
		"no load":            func(o *bench.Options) { o.Rate = 0 },
		"--rate is -1":       func(o *bench.Options) { o.Rate = -1 },
		"--partition is 1":   func(o *bench.Options) { o.PartitionIndex = 1 },
		"--batch-size is 0":  func(o *bench.Options) { o.BatchSize = 0 },
		"--memo-size is 257": func(o *bench.Options) { o.MemoSize = 257 },
		"too few":            func(o *bench.Options) { o.ReservedAccountCount = 19 },
		"--start-at":         func(o *bench.Options) { o.StartTime = time.Unix(1, 0) },
		"is a producer":      func(o *bench.Options) { o.Endpoints = []string{network.Hosts[0].URL} },
		"not a test network": func(o *bench.Options) { o.Chain = &protocol.Chain{} },
	} {
		options := valid
		edit(&options)
		if _, err := bench.Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("Run returned %v, expected %q", err, expectedMessage)
		}
	}
}
