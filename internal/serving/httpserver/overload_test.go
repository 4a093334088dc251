package httpserver

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// fullProducer has no room for a transfer with a nonce above 0.
type fullProducer struct{ service.Producer }

func (p fullProducer) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	ids, errs := p.Producer.SubmitTransfers(transfers)
	for index := range transfers {
		if transfers[index].Nonce > 0 {
			errs[index] = api.NewError(api.CodeOverloaded, "no room")
		}
	}
	return ids, errs
}

func useFullProducer(options *Options) { options.Node = fullProducer{options.Node.(service.Producer)} }

func TestPartlyRefusedBatchIsAnsweredWithoutWaiting(t *testing.T) {
	f := newFixture(t, api.RoleProducer, useFullProducer)
	var received answer
	synctest.Test(t, func(t *testing.T) {
		options := f.server.options
		options.Metrics = nil
		recorder, startTime := httptest.NewRecorder(), time.Now()
		body := strings.NewReader(encodeSubmission(payment, network.NewTransfer(1, 2, 1, 1)))
		requireValue(New(options)).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v1/transactions?wait=final&timeout=30s", body))
		if received = readAnswer(recorder.Result()); time.Since(startTime) != 0 {
			t.Errorf("the answer took %s, expected no wait", time.Since(startTime))
		}
	})
	var list api.TransactionList
	requireSuccess(json.Unmarshal([]byte(received.body), &list))
	if received.status != http.StatusAccepted || received.header.Get("Retry-After") == "" ||
		list.Results[0].Status != api.StatusPending || list.Results[1].Error.Code != api.CodeOverloaded {
		t.Errorf("answer is %d %.300s, expected a pending and a refused transfer with Retry-After", received.status, received.body)
	}
}

func TestClientsBatchIsParsedAsCompact(t *testing.T) {
	batch := parseCompactBatch([]byte(encodeSubmission(payment, payment)))
	if len(batch) != 2 || !bytes.Equal(batch[1], protocol.Encode(&payment)) {
		t.Errorf("batch is %x, expected two payments", batch)
	}
}

func FuzzCompactBatchMatchesJSON(f *testing.F) {
	for _, elements := range []string{``, `AA==","AAE=","`, "AA\n==", `AA\/A`, `AAAA", "AAAA`, `AAAA"],"transaction":["AAAA`, `AA==AAAA`} {
		f.Add(elements)
	}
	f.Fuzz(func(t *testing.T, elements string) {
		data := []byte(`{"transactions":["` + elements + `"]}`)
		var expected api.SubmitRequest
		err := json.Unmarshal(data, &expected)
		if batch := parseCompactBatch(data); batch != nil && (err != nil || !slices.EqualFunc(batch, expected.Transactions, bytes.Equal)) {
			t.Errorf("batch is %x, expected %x with error %v", batch, expected.Transactions, err)
		}
	})
}

func TestRefusalOfALargeBodyKeepsTheConnection(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	f.server.submissions.MaxTransferCount = 0
	body := strings.Repeat(" ", maxSubmitBodySize)
	request := fmt.Sprintf("POST /v1/transactions HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	connection := f.openConnection("")
	for range 2 {
		requireValue(io.WriteString(connection, request))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireSuccess(err)
		f.requireFailure(readAnswer(response), api.CodeOverloaded)
		response.Body.Close()
	}
}

func TestReadTimeoutStartsAtTheFirstByte(t *testing.T) {
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.ReadTimeoutMS = 300 })
	unused := f.openConnection("")
	f.waitForConnections(1)
	// The server closes this later connection once read_timeout_ms has elapsed.
	requireValue(io.ReadAll(f.openConnection("GET /healthz")))
	requireValue(io.WriteString(unused, "GET /healthz HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n"))
	if received := string(requireValue(io.ReadAll(unused))); !strings.HasPrefix(received, "HTTP/1.1 200") {
		t.Errorf("answer on a connection that was opened in advance is %.40q", received)
	}
}

func TestShutdownClosesAnUnusedConnection(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	unused := f.openConnection("")
	for f.server.connections.getUsed() == 0 {
		runtime.Gosched()
	}
	requireSuccess(f.stop())
	if _, err := unused.Read(make([]byte, 1)); err == nil || f.server.connections.getUsed() != 0 {
		t.Errorf("read error is %v, and %d connections are open", err, f.server.connections.getUsed())
	}
}

func TestOneClientLeavesSlotsToOthers(t *testing.T) {
	semaphore, counts := newFairSemaphore(800), map[string]int64{}
	// The last two addresses are in the /64 prefix of the second.
	addresses := []string{"192.0.2.1:1", "[2001:db8::1]:1", "[2001:db8::1]:2", "[2001:db8::2]:1"}
	for index, expected := range []int64{700, 88, 0, 0} {
		address := addresses[index]
		for semaphore.tryAcquire(identifyClient(address), 1) {
			counts[address]++
		}
		if counts[address] != expected {
			t.Errorf("%s has %d slots, expected %d", address, counts[address], expected)
		}
	}
	for address, count := range counts {
		semaphore.release(identifyClient(address), count)
	}
	if semaphore.getUsed() != 0 || len(semaphore.usedByClient) != 0 {
		t.Errorf("%d slots of %d clients remain", semaphore.getUsed(), len(semaphore.usedByClient))
	}
}

func TestClientWithItsShareOfWaitersDoesNotBlockAnother(t *testing.T) {
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.MaxWaiters = 8 })
	f.server.waiters.tryAcquire(identifyClient("192.0.2.1:1"), 7)
	for address, expected := range map[string]int{"192.0.2.1:2": http.StatusTooManyRequests, "192.0.2.2:1": http.StatusNotFound} {
		request, recorder := httptest.NewRequest(http.MethodGet, "/v1/transactions/"+paymentID.String()+"?wait=final&timeout=1ms", nil), httptest.NewRecorder()
		request.RemoteAddr = address
		if f.server.ServeHTTP(recorder, request); recorder.Code != expected {
			t.Errorf("status for %s is %d, expected %d", address, recorder.Code, expected)
		}
	}
}
