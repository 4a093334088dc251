package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// serveTransfers returns the honest answer to request with other transfers.
func serveTransfers(honest http.Handler, request *http.Request, transfers [][]byte) []byte {
	body, _ := json.Marshal(api.SubmitRequest{Transactions: transfers})
	request = request.Clone(request.Context())
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	recorder := httptest.NewRecorder()
	honest.ServeHTTP(recorder, request)
	return recorder.Body.Bytes()
}

// The producer refuses the first transfer of each batch, so the others wait for its nonce. It admits that one only alone.
func TestRefusedPartOfABatchIsResentWhileTheRestWaits(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.config.Endpoints = []string{f.Producers[0].URL}
		var mutex sync.Mutex
		var openRefusals [][]byte
		hasResend := false
		testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			var body api.SubmitRequest
			if request.Method != http.MethodPost || json.NewDecoder(request.Body).Decode(&body) != nil {
				honest.ServeHTTP(writer, request)
				return
			}
			isFirst := func(transfer []byte) bool { return bytes.Equal(transfer, body.Transactions[0]) }
			mutex.Lock()
			if len(body.Transactions) == 1 {
				hasResend = hasResend || slices.ContainsFunc(openRefusals, isFirst)
				mutex.Unlock()
				_, _ = writer.Write(serveTransfers(honest, request, body.Transactions))
				return
			}
			openRefusals = append(openRefusals, body.Transactions[0])
			mutex.Unlock()
			refusal := api.NewError(api.CodeOverloaded, "the mempool is full").WithCause(api.CauseBacklog, time.Millisecond)
			_ = json.NewEncoder(writer).Encode(api.Admission{Refusals: []api.Refusal{{Error: *refusal, Indexes: []int{0}}}})
			_ = http.NewResponseController(writer).Flush()
			_, results, _ := bytes.Cut(serveTransfers(honest, request, body.Transactions[1:]), []byte("\n"))
			mutex.Lock()
			openRefusals = slices.DeleteFunc(openRefusals, isFirst)
			mutex.Unlock()
			_, _ = writer.Write(results)
		}, f.Producers[0])
		_, err := f.openSender(client.SenderOptions{InclusionDelay: time.Hour}).SendBatch(f.ctx, newBatch(20), nil)
		f.requireSuccess(err)
		f.requireReceived(20)
		mutex.Lock()
		defer mutex.Unlock()
		if !hasResend {
			t.Error("no refused transfer was resent while its request was open")
		}
	})
}

func TestBatchIsPaidThroughANodeThatDoesNotStream(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			query := request.URL.Query()
			query.Del("stream")
			request.URL.RawQuery = query.Encode()
			honest.ServeHTTP(writer, request)
		}, f.Producers...)
		_, err := f.openSender(client.SenderOptions{InclusionDelay: time.Hour}).SendBatch(f.ctx, newBatch(20), nil)
		f.requireSuccess(err)
		f.requireReceived(20)
	})
}

// The producer refuses the first transfer of each batch, and truncates the stream before that transfer's resend.
func TestTruncatedStreamKeepsTheRefusalAsTheLastError(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.config.Endpoints = []string{f.Producers[0].URL}
		testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if !request.URL.Query().Has("stream") {
				honest.ServeHTTP(writer, request)
				return
			}
			refusal := api.NewError(api.CodeOverloaded, "the mempool is full").WithCause(api.CauseBacklog, api.MaxRetryDelay)
			writer.Header().Set("Content-Type", "application/x-ndjson")
			_ = json.NewEncoder(writer).Encode(api.Admission{Refusals: []api.Refusal{{Error: *refusal, Indexes: []int{0}}}})
		}, f.Producers[0])
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		payments, _ := f.openSender(client.SenderOptions{InclusionDelay: time.Hour}).SendBatch(ctx, newBatch(20), nil)
		if !slices.ContainsFunc(payments, func(payment client.Payment) bool { return client.GetErrorCode(payment.LastError) == api.CodeOverloaded }) {
			t.Errorf("no LastError has the code %s, and that of the first payment is: %v", api.CodeOverloaded, payments[0].LastError)
		}
	})
}
