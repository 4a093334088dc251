package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// requestLog holds one "METHOD PATH HOST" line for each request.
type requestLog struct {
	mutex sync.Mutex
	lines []string
}

// wrapBehavior records each request before behavior, which may be nil, answers it.
func (l *requestLog) wrapBehavior(behavior testapi.Behavior) testapi.Behavior {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		l.mutex.Lock()
		l.lines = append(l.lines, request.Method+" "+request.URL.Path+" "+request.Host)
		l.mutex.Unlock()
		if behavior == nil {
			honest.ServeHTTP(writer, request)
		} else {
			behavior(writer, request, honest)
		}
	}
}

// listRequests omits the status requests of Open, which may finish in the background.
func (l *requestLog) listRequests(prefix string) []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.lines), func(line string) bool {
		return !strings.HasPrefix(line, prefix) || strings.HasPrefix(line, "GET /v1/status")
	})
}

func TestPhonesSpreadOverProducersWithOneRequestEach(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		const phoneCount = 60
		f := newFixture(t)
		f.config.HedgeDelay = time.Minute // no request is overdue on a slow machine
		base, log := f.openClient(), &requestLog{}
		testapi.SetBehavior(log.wrapBehavior(nil), slices.Concat(f.Producers, f.Hosts)...)
		var phones sync.WaitGroup
		for nonce := range uint64(phoneCount) {
			phones.Go(func() {
				if _, err := base.Fork(&http.Client{Transport: &http.Transport{DialContext: virtualnet.Dial}}).Deliver(f.ctx, new(f.NewTransfer(0, 1, 1, nonce)), client.DeliveryOptions{}); err != nil {
					t.Error(err)
				}
			})
		}
		phones.Wait()
		f.requireReceived(phoneCount)
		requests := slices.Sorted(slices.Values(log.listRequests("POST")))
		if len(requests) != phoneCount || len(slices.Compact(slices.Clone(requests))) != len(f.Producers) {
			t.Fatalf("requests are %q, expected %d over all producers", requests, phoneCount)
		}
	})
}

func TestStalledChainGetsFewRetriesAndNoListRequest(t *testing.T) {
	for name, behavior := range map[string]testapi.Behavior{
		"pending": nil, "not ready": testapi.RestrictToPaths(testapi.Refuse(api.CodeNotReady), "/v1/transactions", "/v1/accounts"),
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			f.SetHalted(true)
			f.config.HedgeDelay = 500 * time.Millisecond
			sender, log := f.openSender(client.SenderOptions{IsKeyUnused: true}), &requestLog{}
			testapi.SetBehavior(log.wrapBehavior(behavior), f.Producers...)
			testapi.SetBehavior(log.wrapBehavior(nil), f.Hosts...)
			_, err := sender.Start(f.ctx, newRequest("order", 5))
			f.requireSuccess(err)
			ctx, cancel := context.WithTimeout(f.ctx, 1500*time.Millisecond)
			defer cancel()
			if _, err := sender.Wait(ctx, "order"); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("error is %v", err)
			}
			if len(log.listRequests("POST /v1/inclusion-lists")) > 0 || len(log.listRequests("POST")) > 5 {
				t.Fatalf("requests are %q", log.listRequests("POST"))
			}
			f.SetHalted(false)
			_, err = sender.Wait(f.ctx, "order")
			f.requireSuccess(err)
		})
	}
}

// The receipt is due only after 90 s, so the missing acknowledgement alone can cause the failover.
func TestPausedProducerIsReplacedBeforeTheReceiptIsDue(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixtureWithInterval(t, time.Minute)
		lightClient, hostsByArrival := f.openClient(), make(chan string, 16)
		testapi.SetBehavior(testapi.RestrictToPaths(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
			hostsByArrival <- request.Host
			<-t.Context().Done()
			_, _ = io.Copy(io.Discard, request.Body)
		}, "/v1/transactions"), f.Producers...)
		go func() { _, _ = lightClient.Deliver(f.ctx, new(f.NewTransfer(0, 1, 1, 0)), client.DeliveryOptions{}) }()
		for asked := map[string]bool{}; len(asked) < len(f.Producers); {
			select {
			case host := <-hostsByArrival:
				asked[host] = true
			case <-f.ctx.Done():
				t.Fatalf("only %v were asked", asked)
			}
		}
	})
}

func TestDeliverListsATransferThatBlocksPassBy(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		testapi.SetBehavior(refuseSubmissions, f.Producers...)
		var list *protocol.InclusionList
		var codes []api.ErrorCode
		receipt, err := f.openClient().Deliver(f.ctx, new(f.NewTransfer(0, 1, 5, 0)), client.DeliveryOptions{
			OnList:  func(verified *protocol.InclusionList) { list = verified },
			OnError: func(err error) { codes = append(codes, client.GetErrorCode(err)) },
		})
		if err != nil || list == nil || receipt.Certificate.Header.Number > list.Deadline() || !slices.Contains(codes, api.CodeOverloaded) {
			t.Fatalf("list is %v, codes are %q: %v", list, codes, err)
		}
	})
}

func TestOneBlockThatIsBuiltAfterTheSubmissionCausesAList(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.SetHalted(true)
		addBlock := sync.OnceFunc(func() { time.AfterFunc(200*time.Millisecond, func() { f.AddBlock() }) })
		testapi.SetBehavior(refuseSubmissions, f.Producers...)
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		_, _ = f.openClient().Deliver(ctx, new(f.NewTransfer(0, 1, 5, 0)), client.DeliveryOptions{
			OnList: func(*protocol.InclusionList) { cancel() }, OnError: func(error) { addBlock() },
		})
		f.requireSuccess(f.ctx.Err())
	})
}

func TestHedgeDelayFollowsTheAnswerTimes(t *testing.T) {
	timer := client.NewHedgeTimer(time.Second, 10*time.Millisecond)
	for _, typical := range []time.Duration{100 * time.Millisecond, 3 * time.Second, 100 * time.Millisecond} {
		for index := range time.Duration(100) {
			timer.Observe(typical * (9 + index%3) / 10)
		}
		if delay := timer.GetDelay(); delay <= typical*11/10 || delay > typical*3/2 {
			t.Errorf("delay is %s for answers within 10%% of %s", delay, typical)
		}
	}
	if timer.Observe(time.Minute); timer.GetDelay() > 300*time.Millisecond {
		t.Errorf("delay is %s after one outlier", timer.GetDelay())
	}
}
