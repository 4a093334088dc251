package httpserver

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

// setOverloaded makes the scheduler look busy, and the queue look as if it had not drained for a long time.
func (f *fixture) setOverloaded() {
	queue := f.server.arrivals
	queue.mutex.Lock()
	queue.credit, queue.countFreeSlots = 0, func() int { return 0 }
	queue.mutex.Unlock()
	// These take the starts that maxStartInterval allows.
	for range 1000 {
		queue.push(func(bool) {})
	}
	f.t.Cleanup(func() {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		queue.countFreeSlots = func() int { return 1000 }
	})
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
	for _, connection := range []net.Conn{f.openConnection(formatSubmission("not JSON")), reused} {
		received := readResponse(connection)
		var refusal api.Error
		requireSuccess(json.Unmarshal([]byte(received.body), &refusal))
		if f.requireFailure(received, api.CodeOverloaded); refusal != *errQueueDelay {
			t.Errorf("refusal is %+v, expected %+v", refusal, *errQueueDelay)
		}
	}
	if received := readResponse(probe); received.status != http.StatusOK {
		t.Errorf("status of /healthz is %d", received.status)
	}
}

func TestArrivalsOutlastABurstAndAreRefusedSoonerInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var freeCount atomic.Int64
		queue := &arrivalQueue{countFreeSlots: func() int { return int(freeCount.Load()) }}
		// offerLoad makes one arrival each millisecond while no core is free.
		offerLoad := func(duration time.Duration) (refusalDelays []time.Duration) {
			var mutex sync.Mutex
			var requests sync.WaitGroup
			freeCount.Store(0)
			queue.credit = 0
			for range duration / time.Millisecond {
				requests.Go(func() {
					if startTime := time.Now(); !queue.waitForStart() {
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
			if len(delays) < 2700 || len(delays) > 2900 || slices.Max(delays) > time.Second || delays[len(delays)-1] > 2*overloadedQueueDelay {
				t.Fatalf("%d of 3000 arrivals were refused, after at most %s and finally %s", len(delays), slices.Max(delays), delays[len(delays)-1])
			}
		}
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
		received := readResponse(f.openConnection("GET /v1/genesis HTTP/1.1\r\nHost: node\r\nOrigin: https://wallet.example\r\n\r\n"))
		if f.requireFailure(received, api.CodeOverloaded); received.header.Get("Access-Control-Allow-Origin") != expected {
			t.Errorf("headers with cors_origins %q are %v, expected the allowed origin %q", origins, received.header, expected)
		}
	}
}

// Go's transport dials ahead of its requests, and logs a response that no request has preceded.
func TestShedConnectionWithoutARequestGetsNoResponse(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	f.setOverloaded()
	if data := requireValue(io.ReadAll(f.openConnection(""))); len(data) > 0 {
		t.Errorf("the connection received %q, expected only its end", data)
	}
}
