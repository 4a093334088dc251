package httpserver

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// setOverloaded makes the scheduler look busy, so that every arrival expires.
func (f *fixture) setOverloaded() {
	queue := f.server.arrivals
	queue.mutex.Lock()
	queue.credit, queue.maxStartInterval, queue.countFreeSlots = 0, time.Hour, func() int { return 0 }
	queue.mutex.Unlock()
	f.t.Cleanup(func() {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		queue.countFreeSlots = func() int { return 1000 }
	})
}

// openQueuedConnection is openConnection whose text arrives before the connection joins the arrival queue.
func (f *fixture) openQueuedConnection(text string) net.Conn {
	f.server.arrivals.mutex.Lock()
	defer f.server.arrivals.mutex.Unlock()
	return f.openConnection(text)
}

// waitForConnections returns once the server holds count connections. Linux delays the accept of one without data.
func (f *fixture) waitForConnections(count int64) {
	for deadline := time.Now().Add(time.Minute); f.server.connections.getUsed() < count; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("the server has %d connections, expected %d", f.server.connections.getUsed(), count)
		}
	}
}

func formatSubmission(body string) string {
	return fmt.Sprintf("POST /v1/transactions HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func readResponse(connection net.Conn) answer {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireSuccess(err)
	defer response.Body.Close()
	return readAnswer(response)
}

func TestBusyServerRefusesBeforeParsingAndStillAnswersProbes(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	reused := f.openConnection(formatSubmission("not JSON"))
	f.requireFailure(readResponse(reused), api.CodeBadRequest)
	f.setOverloaded()
	requireValue(io.WriteString(reused, formatSubmission("not JSON")))
	probe := f.openConnection("GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
	for _, connection := range []net.Conn{f.openQueuedConnection(formatSubmission("{not JSON}")), reused} {
		received := readResponse(connection)
		var refusal api.Error
		requireSuccess(json.Unmarshal([]byte(received.body), &refusal))
		if f.requireFailure(received, api.CodeOverloaded); !slices.ContainsFunc(queueRefusals, func(expected *api.Error) bool { return refusal == *expected }) {
			t.Errorf("refusal is %+v, expected one of the arrival queue", refusal)
		}
		if header := received.header.Get("Retry-After"); header != fmt.Sprint(refusal.RetryAfterMS/1000) {
			t.Errorf("Retry-After is %q, expected the %d ms of the body", header, refusal.RetryAfterMS)
		}
	}
	if received := readResponse(probe); received.status != http.StatusOK {
		t.Errorf("status of /healthz is %d", received.status)
	}
}

func TestArrivalsOutlastABurstAndAreRefusedSoonerInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var freeCount atomic.Int64
		queue := &arrivalQueue{maxStartInterval: defaultStartInterval, countFreeSlots: func() int { return int(freeCount.Load()) }}
		// offerLoad makes one arrival each millisecond while no core is free.
		offerLoad := func(duration time.Duration) (refusalDelays []time.Duration) {
			var mutex sync.Mutex
			var requests sync.WaitGroup
			freeCount.Store(0)
			queue.credit = 0
			for range duration / time.Millisecond {
				requests.Go(func() {
					if startTime := time.Now(); queue.waitForStart() != nil {
						mutex.Lock()
						defer mutex.Unlock()
						refusalDelays = append(refusalDelays, time.Since(startTime))
					}
				})
				time.Sleep(time.Millisecond)
			}
			freeCount.Store(100)
			requests.Wait()
			time.Sleep(time.Second)
			return refusalDelays
		}
		for range 2 {
			if delays := offerLoad(500 * time.Millisecond); len(delays) > 0 {
				t.Fatalf("%d arrivals were refused during a burst", len(delays))
			}
			delays := offerLoad(3 * time.Second)
			if len(delays) < 2700 || len(delays) > 2900 || slices.Max(delays) > time.Second || delays[len(delays)-1] > 100*time.Millisecond {
				t.Fatalf("%d of 3000 arrivals were refused, after at most %s and finally %s", len(delays), slices.Max(delays), delays[len(delays)-1])
			}
		}
	})
}

func TestRetryDelayIsTheDurationOfTheOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &arrivalQueue{maxStartInterval: defaultStartInterval, countFreeSlots: func() int { return 0 }}
		// offerLoad returns the retry delay of the last refusal.
		offerLoad := func(duration time.Duration) time.Duration {
			var last atomic.Pointer[api.Error]
			for range duration / time.Millisecond {
				queue.push(func(refusal *api.Error) { last.Store(cmp.Or(refusal, last.Load())) })
				time.Sleep(time.Millisecond)
			}
			return last.Load().GetRetryDelay()
		}
		for index, step := range []struct{ pause, duration, expected time.Duration }{
			{0, 2 * time.Second, 2 * time.Second}, {0, 4 * time.Second, 5 * time.Second}, {0, time.Minute, api.MaxRetryDelay}, {2 * time.Second, time.Second, 2 * time.Second},
		} {
			time.Sleep(step.pause)
			if delay := offerLoad(step.duration); delay != step.expected {
				t.Errorf("step %d: the retry delay is %s, expected %s", index, delay, step.expected)
			}
		}
		queue.mutex.Lock()
		queue.countFreeSlots = func() int { return 1000 }
		queue.mutex.Unlock()
		time.Sleep(time.Second)
	})
}

func TestRunnableGoroutinesUseUpTheFreeSlots(t *testing.T) {
	queue := newArrivalQueue()
	var isDone atomic.Bool
	var spinners sync.WaitGroup
	defer spinners.Wait()
	defer isDone.Store(true)
	for queue.countFreeSlots() > 0 {
		spinners.Go(func() {
			for !isDone.Load() {
				runtime.Gosched()
			}
		})
	}
	if limit := runnablePerCore * runtime.GOMAXPROCS(0); runtime.NumGoroutine() < limit {
		t.Errorf("no slot is free with %d goroutines, expected at least %d", runtime.NumGoroutine(), limit)
	}
}

func TestNewConnectionTakesTheSlotOfAnIdleOne(t *testing.T) {
	for _, text := range []string{"", "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"} {
		f := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.MaxConnections = 2 })
		waiter := f.openConnection("GET /v1/transactions/" + paymentID.String() + "?wait=final&timeout=30s HTTP/1.1\r\nHost: node\r\n\r\n")
		<-f.lookups
		f.openConnection(text)
		f.waitForConnections(2)
		for deadline := time.Now().Add(20 * time.Second); f.CheckHealth(t.Context()) != nil; time.Sleep(minIdleTime / 10) {
			if time.Now().After(deadline) {
				t.Fatalf("an idle connection that sent %q keeps its slot", text)
			}
		}
		f.node.Finalize(network.BuildBlock(network.GenesisBlock, payment))
		if received := readResponse(waiter); received.status != http.StatusOK {
			t.Errorf("the waiter's status is %d", received.status)
		}
	}
}

func TestIdleConnectionOfAScraperKeepsItsSlot(t *testing.T) {
	const scrape = "GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n"
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.MaxConnections = 2 })
	// Closed connections must not use up the exemptions.
	for range maxScraperCount {
		closed := f.openConnection(scrape)
		readResponse(closed)
		for requireSuccess(closed.Close()); f.server.connections.getUsed() > 0; {
			time.Sleep(time.Millisecond)
		}
	}
	scraper := f.openConnection(scrape)
	readResponse(scraper)
	f.openConnection("GET /v1/transactions/" + paymentID.String() + "?wait=final&timeout=30s HTTP/1.1\r\nHost: node\r\n\r\n")
	<-f.lookups
	time.Sleep(minIdleTime * 3 / 2)
	f.requireFailure(readResponse(f.openConnection("")), api.CodeOverloaded)
	requireValue(io.WriteString(scraper, scrape))
	if received := readResponse(scraper); received.status != http.StatusOK {
		t.Errorf("status of the second scrape is %d", received.status)
	}
}

func TestWebPagesCanReadTheRefusalOfAConnectionOnlyWithCORS(t *testing.T) {
	for expected, origins := range map[string][]string{"": {}, "*": {"https://wallet.example"}} {
		f := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.CORSOrigins = origins })
		f.setOverloaded()
		received := readResponse(f.openQueuedConnection("GET /v1/genesis HTTP/1.1\r\nHost: node\r\nOrigin: https://wallet.example\r\n\r\n"))
		if f.requireFailure(received, api.CodeOverloaded); received.header.Get("Access-Control-Allow-Origin") != expected {
			t.Errorf("headers with cors_origins %q are %v, expected the allowed origin %q", origins, received.header, expected)
		}
	}
}

// A busy client sends long after it connects, and a batch takes several packets. A close would reset either.
func TestShedConnectionGetsItsRefusalAfterItsWholeRequest(t *testing.T) {
	request := formatSubmission(encodeSubmission(slices.Repeat([]protocol.Transfer{payment}, api.MaxBatchSize)...))
	for _, sentCount := range []int{0, 1000} {
		f := newFixture(t, api.RoleProducer)
		f.setOverloaded()
		connection := f.openConnection(request[:sentCount])
		f.waitForConnections(1)
		// The queue is in order of arrival, so this answer follows the first connection's expiry.
		readResponse(f.openConnection("GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"))
		requireValue(io.WriteString(connection, request[sentCount:]))
		f.requireFailure(readResponse(connection), api.CodeOverloaded)
		requireValue(io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"))
		if received := readResponse(connection); received.status != http.StatusOK {
			t.Errorf("status of the next request after %d early bytes is %d", sentCount, received.status)
		}
	}
}

func TestConnectionsBeyondTheRefusalRateStayInTheKernel(t *testing.T) {
	const probe = "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"
	for name, maxConnections := range map[string]int{"max_connections": 1, "arrival queue": 1000} {
		f := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.MaxConnections = maxConnections })
		readResponse(f.openConnection("GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n")) // A scraper keeps its slot.
		queue := f.server.arrivals
		queue.mutex.Lock()
		// Without a poll, nothing ends this overload or shortens the full queue.
		queue.isPolling, queue.lastRefusalTime = true, time.Now().Add(time.Hour)
		for range runnablePerCore {
			queue.arrivals.PushBack(&arrival{})
		}
		queue.mutex.Unlock()
		f.server.refusals.SetLimit(rate.Every(time.Hour))
		f.server.refusals.SetBurst(1)
		// The first takes the burst, and the accept loop waits after the second.
		for range 2 {
			f.openConnection(probe)
		}
		for deadline := time.Now().Add(time.Minute); f.server.refusals.Tokens() > -0.5; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s: the refusals took no tokens", name)
			}
		}
		connection := f.openConnection(probe)
		requireSuccess(connection.SetReadDeadline(time.Now().Add(200 * time.Millisecond)))
		if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the read of a third connection gave %v, expected a timeout", name, err)
		}
	}
}
