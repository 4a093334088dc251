package notify

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture is a chain, and a receiver that checks each signature. Account 0 pays, and account 1 is followed.
type fixture struct {
	*testapi.Network
	t              *testing.T
	options        Options
	payments       chan Payment
	delays         chan error
	starts         chan uint64
	isReceiverDown atomic.Bool
	// refusedAmount is that of the payments that get status 500.
	refusedAmount atomic.Uint64
	nonce         uint64
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Network: testapi.Start(t, testchain.New(testapi.NewOptions())), t: t, payments: make(chan Payment, 100), delays: make(chan error, 1), starts: make(chan uint64, 10)}
	directory := t.TempDir()
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		key, err := loadSecret(filepath.Join(directory, SecretFileName), false)
		var event Event
		id := request.Header.Get("webhook-id")
		if err = errors.Join(err, json.Unmarshal(body, &event)); err != nil || id != event.Data.ID.String() ||
			request.Header.Get("webhook-signature") != computeSignature(key, id, request.Header.Get("webhook-timestamp"), body) {
			t.Errorf("webhook %s has the headers %v: %v", body, request.Header, err)
		}
		if f.isReceiverDown.Load() {
			writer.WriteHeader(http.StatusBadGateway)
		} else if event.Data.Amount == f.refusedAmount.Load() {
			writer.WriteHeader(http.StatusInternalServerError)
		} else {
			f.payments <- event.Data
		}
	}))
	t.Cleanup(receiver.Close)
	f.options = Options{
		AddressPath: filepath.Join(directory, "addresses"), WebhookURL: receiver.URL, StateDirectory: directory, Concurrency: 1, orderedRetryTime: time.Hour,
		OpenClient: func(ctx context.Context) (*client.Client, error) {
			store, err := client.OpenFileStore(filepath.Join(directory, "client"))
			if err != nil {
				return nil, err
			}
			return client.Open(ctx, client.Config{GenesisHash: f.Chain.ID, Endpoints: f.ListURLs(), Store: store})
		},
		OnStart: func(number uint64, _ int) { f.starts <- number },
		OnDelay: func(err error) {
			select {
			case f.delays <- err:
			default:
			}
		},
	}
	f.writeAddresses(f.getAddress(1))
	return f
}

func (f *fixture) getAddress(account uint64) string {
	return f.NewTransfer(0, account, 1, 0).Recipient.String()
}

func (f *fixture) writeAddresses(content string) {
	requireSuccess(f.t, os.WriteFile(f.options.AddressPath, []byte(content), 0o600))
}

func (f *fixture) pay(account, amount uint64) {
	f.AddBlock(f.NewTransfer(0, account, amount, f.nonce))
	f.nonce++
}

// start returns a function that ends the notifier, and waits for that.
func (f *fixture) start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done, options := make(chan struct{}), f.options
	go func() {
		defer close(done)
		if err := Run(ctx, options); !errors.Is(err, context.Canceled) {
			f.t.Errorf("Run returned %v", err)
		}
	}()
	stop = func() { cancel(); <-done }
	f.t.Cleanup(stop)
	return stop
}

// requireAmounts ignores the repeats of lower amounts, which a stop may cause.
func (f *fixture) requireAmounts(amounts ...uint64) {
	f.t.Helper()
	for firstAmount := amounts[0]; len(amounts) > 0; {
		select {
		case payment := <-f.payments:
			if payment.Amount == amounts[0] {
				amounts = amounts[1:]
			} else if payment.Amount >= firstAmount {
				f.t.Fatalf("payment is %+v, expected the amount %d", payment, amounts[0])
			}
		case <-time.After(time.Minute):
			f.t.Fatalf("no webhook has the amount %d", amounts[0])
		}
	}
}

// requireAmountsInAnyOrder ignores other amounts.
func (f *fixture) requireAmountsInAnyOrder(amounts ...uint64) {
	f.t.Helper()
	for len(amounts) > 0 {
		select {
		case payment := <-f.payments:
			amounts = slices.DeleteFunc(amounts, func(amount uint64) bool { return amount == payment.Amount })
		case <-time.After(time.Minute):
			f.t.Fatalf("no webhook has the amounts %d", amounts)
		}
	}
}

func (f *fixture) waitForDelay(cause string) {
	for !strings.Contains((<-f.delays).Error(), cause) {
		continue
	}
}

func TestOnlyExecutedPaymentsToFollowedAddressesArePosted(t *testing.T) {
	f := newFixture(t)
	f.pay(1, 100)
	// An hour of the chain's time separates that payment from the start.
	f.SetClockOffset(time.Hour)
	f.AddBlock()
	f.start()
	<-f.starts
	f.pay(2, 101)
	f.pay(1, 1<<62)
	f.AddBlock(f.NewTransfer(1, 1, 102, 0))
	f.pay(1, 5)
	f.requireAmounts(5)
}

func TestNoPaymentIsMissedWhileTheReceiverOrTheNotifierIsDown(t *testing.T) {
	f := newFixture(t)
	stop := f.start()
	<-f.starts
	f.pay(1, 1)
	f.requireAmounts(1)
	f.isReceiverDown.Store(true)
	f.pay(1, 2)
	f.pay(1, 3)
	f.waitForDelay("the status is 502")
	stop()
	f.pay(1, 4)
	f.isReceiverDown.Store(false)
	f.start()
	f.requireAmounts(2, 3, 4)
}

func TestFirstRunStartsWithinTwoSecondsBeforeItsCall(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		network := testapi.Start(t, testchain.New(testapi.NewOptions()))
		time.Sleep(time.Second)
		earlierNumber := network.GetLatestBlock().Header.Number
		time.Sleep(2 * time.Second)
		startTime, callNumber := time.Now(), network.GetLatestBlock().Header.Number
		time.Sleep(time.Second)
		lightClient, err := client.Open(t.Context(), client.Config{GenesisHash: network.Chain.ID, Endpoints: network.ListURLs(), Store: &client.MemoryStore{}, HTTPClient: &http.Client{Transport: virtualnet.Transport{}}})
		requireSuccess(t, err)
		if number, err := findNumberBefore(t.Context(), lightClient, startTime); number < earlierNumber || number > callNumber || err != nil {
			t.Errorf("the first run starts after block %d with the error %v, expected %d to %d", number, err, earlierNumber, callNumber)
		}
	})
}

func TestFirstRunIgnoresALocalClockThatIsAhead(t *testing.T) {
	f := newFixture(t)
	startTime := time.Now()
	f.SetClockOffset(-time.Hour)
	f.pay(1, 1)
	f.AddBlock()
	lightClient, err := f.options.OpenClient(t.Context())
	requireSuccess(t, err)
	if number, err := findNumberBefore(t.Context(), lightClient, startTime); number != 0 || err != nil {
		t.Errorf("the first run starts after block %d with the error %v, expected 0", number, err)
	}
}

func TestFirstRunWithoutEndpointsStillFixesTheStart(t *testing.T) {
	f := newFixture(t)
	testapi.SetBehavior(testapi.Refuse(api.CodeNotReady), append(f.Hosts, f.Producers...)...)
	stop := f.start()
	f.waitForDelay("")
	stop()
	time.Sleep(time.Millisecond)
	f.pay(1, 1)
	for range 20 {
		f.AddBlock()
	}
	testapi.SetBehavior(nil, append(f.Hosts, f.Producers...)...)
	f.start()
	f.requireAmounts(1)
}

func TestAlteredBlocksAreNotBelieved(t *testing.T) {
	f := newFixture(t)
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		var block protocol.Block
		if protocol.Decode(recorder.Body.Bytes(), &block) == nil && len(block.Transfers) > 0 {
			block.Transfers[0].Amount = 1000
		}
		_, _ = writer.Write(protocol.Encode(&block))
	}, "/v1/blocks"), f.Producers...)
	f.start()
	<-f.starts
	f.pay(1, 1)
	f.waitForDelay("transactions are not those of bucket")
	testapi.SetBehavior(nil, f.Producers[0])
	f.requireAmounts(1)
}

func TestChangedAddressFileAppliesToTheNextBlock(t *testing.T) {
	f := newFixture(t)
	f.start()
	<-f.starts
	f.writeAddresses(f.getAddress(2)[:30])
	f.pay(2, 1)
	f.waitForDelay("line 1")
	f.writeAddresses(f.getAddress(2) + "\n")
	f.pay(1, 2)
	f.requireAmounts(1, 2)
}

func TestAddressThatAPartlyWrittenFileLackedGetsItsWebhooks(t *testing.T) {
	for _, restartCount := range []int{0, 1, 2} {
		t.Run(fmt.Sprint(restartCount), func(t *testing.T) {
			f := newFixture(t)
			stop := f.start()
			<-f.starts
			f.pay(2, 1)
			f.pay(3, 2)
			f.pay(1, 3)
			f.requireAmounts(3)
			for range restartCount {
				stop()
				stop = f.start()
				<-f.starts
			}
			f.writeAddresses(f.getAddress(1) + "\n" + f.getAddress(2) + "\n")
			f.requireAmountsInAnyOrder(1)
			stop()
			f.writeAddresses(f.getAddress(3))
			f.start()
			f.requireAmountsInAnyOrder(2)
		})
	}
}

func TestEmptiedAddressFileHoldsThePositionBeyondTheLookback(t *testing.T) {
	f := newFixture(t)
	stop := f.start()
	<-f.starts
	f.pay(1, 1)
	f.requireAmounts(1)
	stop()
	f.writeAddresses("")
	f.start()
	f.pay(1, 2)
	f.SetClockOffset(2 * lookbackTime)
	f.AddBlock()
	f.waitForDelay("has no address")
	f.writeAddresses(f.getAddress(1))
	f.requireAmounts(2)
}

func TestWebhookThatKeepsFailingIsKeptAndBlocksNoOther(t *testing.T) {
	f := newFixture(t)
	f.options.orderedRetryTime = time.Nanosecond
	f.refusedAmount.Store(7)
	stop := f.start()
	<-f.starts
	f.AddBlock(f.NewTransfer(2, 1, 7, 0), f.NewTransfer(3, 1, 8, 0))
	f.pay(1, 7)
	f.pay(1, 9)
	f.requireAmounts(8, 9)
	stop()
	f.refusedAmount.Store(0)
	f.start()
	for senders := map[string]bool{}; len(senders) < 2; {
		if payment := <-f.payments; payment.Amount == 7 {
			senders[payment.Sender] = true
		}
	}
}

func TestPositionReachesTheLastBlockWithoutAPayment(t *testing.T) {
	f := newFixture(t)
	f.options.After = new(uint64(0))
	f.SetHalted(true)
	for range 5 {
		f.AddBlock()
	}
	lastNumber := f.GetLatestBlock().Header.Number
	f.start()
	<-f.starts
	var stored position
	for deadline := time.Now().Add(time.Minute); stored.Number != lastNumber; time.Sleep(10 * time.Millisecond) {
		requireSuccess(t, durablefile.ReadJSON(filepath.Join(f.options.StateDirectory, positionFileName), positionFormat, &stored))
		if time.Now().After(deadline) {
			t.Fatalf("the stored position is %d, expected %d", stored.Number, lastNumber)
		}
	}
}

func TestAfterSurvivesARunWithoutEndpoints(t *testing.T) {
	f := newFixture(t)
	f.pay(1, 1)
	f.SetClockOffset(time.Hour)
	f.AddBlock()
	testapi.SetBehavior(testapi.Refuse(api.CodeNotReady), append(f.Hosts, f.Producers...)...)
	f.options.After = new(uint64(0))
	stop := f.start()
	f.waitForDelay("")
	stop()
	testapi.SetBehavior(nil, append(f.Hosts, f.Producers...)...)
	f.options.After = nil
	f.start()
	f.requireAmounts(1)
}

func TestPositionServesOneNotifierAndOneAddressFile(t *testing.T) {
	f := newFixture(t)
	stop := f.start()
	<-f.starts
	f.pay(1, 1)
	f.requireAmounts(1)
	if err := Run(t.Context(), f.options); !strings.Contains(fmt.Sprint(err), "another notifier") {
		t.Errorf("error of a second notifier is %v", err)
	}
	stop()
	f.options.AddressPath += "-other"
	f.writeAddresses(f.getAddress(1))
	if err := Run(t.Context(), f.options); !strings.Contains(fmt.Sprint(err), "use another --state-dir") {
		t.Errorf("error for another address file is %v", err)
	}
	f.options.After = new(uint64(0))
	f.start()
	f.requireAmounts(1)
}

func TestSuccessorContinuesOnlyFromItsPredecessorsLastBlock(t *testing.T) {
	chain := &protocol.Chain{ID: protocol.Hash{2}}
	chain.Predecessor = protocol.Predecessor{ChainID: protocol.Hash{1}, Number: 9}
	for stored, isContinued := range map[position]bool{{ChainID: protocol.Hash{1}, Number: 9}: true, {ChainID: protocol.Hash{1}, Number: 8}: false, {ChainID: protocol.Hash{3}, Number: 9}: false} {
		moved := stored
		if err := moved.moveToChain(chain); (err == nil) != isContinued || isContinued != (moved == position{ChainID: chain.ID}) {
			t.Errorf("%+v becomes %+v: %v", stored, moved, err)
		}
	}
}

// The values are the example of the Standard Webhooks libraries.
func TestSignatureFollowsTheSpecification(t *testing.T) {
	key, _ := base64.StdEncoding.DecodeString("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")
	if actual := computeSignature(key, "msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`)); actual != "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=" {
		t.Errorf("signature is %s", actual)
	}
}
