package submission

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

var network = testchain.New(testchain.NewOptions())

// startUpstream returns the URL of a producer that refuses each transfer of a batch with its code, or accepts it for "".
// Without codes, it never answers a submission.
func startUpstream(t *testing.T, codes []api.ErrorCode) string {
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.Status{ChainID: network.Chain.ID, Role: api.RoleProducer, Ready: true})
	})
	routes.HandleFunc("/v1/transactions", func(writer http.ResponseWriter, _ *http.Request) {
		list := api.TransactionList{Results: make([]api.TransactionResult, len(codes))}
		for index, code := range codes {
			if code != "" {
				list.Results[index].Error = api.NewError(code, "refused")
			}
		}
		switch {
		case codes == nil:
			<-t.Context().Done()
		case slices.Contains(codes, ""):
			_ = json.NewEncoder(writer).Encode(list)
		default:
			writer.WriteHeader(codes[0].GetHTTPStatus())
			_ = json.NewEncoder(writer).Encode(list.Results[0].Error)
		}
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL
}

func TestForwardedBatchGetsTheBestAnswerForEachTransfer(t *testing.T) {
	const conflict, notReady, overloaded = api.CodeNonceConflict, api.CodeNotReady, api.CodeOverloaded
	type codes = []api.ErrorCode
	for name, test := range map[string]struct {
		upstreams []codes
		expected  codes
	}{
		"a silent upstream":                     {[]codes{nil, {"", ""}}, codes{"", ""}},
		"a dishonest upstream":                  {[]codes{{conflict, conflict}, {"", ""}}, codes{"", ""}},
		"false claims of used nonces":           {[]codes{{api.CodeNonceUsed, api.CodeNonceUsed}, {"", ""}}, codes{"", ""}},
		"a used nonce and a retryable refusal":  {[]codes{{"", api.CodeNonceUsed}, {"", overloaded}}, codes{"", overloaded}},
		"a false refusal and a slow upstream":   {[]codes{{"", api.CodeNonceUsed}, nil}, codes{"", notReady}},
		"a false and a true refusal":            {[]codes{{"", api.CodeExpired}, {"", conflict}}, codes{"", conflict}},
		"an unknown code":                       {[]codes{{"", "unknown"}, {"", conflict}}, codes{"", conflict}},
		"one ready upstream of four":            {[]codes{{notReady, notReady}, {notReady, notReady}, {notReady, notReady}, {"", ""}}, codes{"", ""}},
		"an unconfirmed refusal":                {[]codes{{"", notReady}}, codes{"", notReady}},
		"three unconfirmed refusals":            {[]codes{{"", notReady}, {"", notReady}, {"", notReady}, {notReady, notReady}, {"", ""}}, codes{"", ""}},
		"no ready upstream":                     {[]codes{{notReady, notReady}}, codes{notReady, notReady}},
		"a retryable and a terminal refusal":    {[]codes{{"", conflict}, {"", overloaded}}, codes{"", overloaded}},
		"only the first transfer has a refusal": {[]codes{{conflict, api.CodeSenderLimit}}, codes{conflict, overloaded}},
	} {
		t.Run(name, func(t *testing.T) {
			options := upstream.Options{Chain: network.Chain, Loop: eventloop.NewRunner(), Logger: slog.New(slog.DiscardHandler)}
			for _, answer := range test.upstreams {
				options.URLs = append(options.URLs, startUpstream(t, answer))
			}
			upstreams := upstream.NewSet(options)
			go func() { _ = upstreams.Run(t.Context(), nil) }()
			for len(upstreams.RankNodes(false)) < len(options.URLs) {
				time.Sleep(time.Millisecond)
			}
			forwarder := NewForwarder(Options{Environment: environment.New(options.Loop, environment.Options{Chain: network.Chain}), Upstreams: upstreams})
			_, errs := forwarder.forwardBatch([]protocol.Transfer{network.NewTransfer(0, 1, 1, 0), network.NewTransfer(1, 0, 1, 0)})
			if actual := (codes{client.GetErrorCode(errs[0]), client.GetErrorCode(errs[1])}); !slices.Equal(actual, test.expected) {
				t.Errorf("refusals are %q, expected %q", actual, test.expected)
			}
		})
	}
}

// newDelayedNodes returns nodes that accept a batch of one transfer after their delays.
func newDelayedNodes(delays ...time.Duration) (nodes []*upstream.Node) {
	for _, delay := range delays {
		transport := promhttp.RoundTripperFunc(func(request *http.Request) (*http.Response, error) {
			select {
			case <-request.Context().Done():
				return nil, request.Context().Err()
			case <-time.After(delay):
			}
			recorder := httptest.NewRecorder()
			err := json.NewEncoder(recorder).Encode(api.TransactionList{Results: make([]api.TransactionResult, 1)})
			return recorder.Result(), err
		})
		nodes = append(nodes, &upstream.Node{Submissions: client.NewEndpoint("http://producer.invalid", &http.Client{Transport: transport})})
	}
	return nodes
}

func TestTwoSilentSourcesDelayABatchByTheSilenceTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		errs := submitToSources(newDelayedNodes(time.Hour, time.Hour, 0), []protocol.Transfer{network.NewTransfer(0, 1, 1, 0)})
		if elapsed := time.Since(startTime); errs[0] != nil || elapsed != silenceTimeout {
			t.Errorf("the result is %v after %s, expected nil after %s", errs[0], elapsed, silenceTimeout)
		}
		time.Sleep(forwardTimeout)
	})
}

func TestOverloadedSourcesCauseNoThirdCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, transfers := newDelayedNodes(time.Second, time.Second, 0), []protocol.Transfer{network.NewTransfer(0, 1, 1, 0)}
		var batches sync.WaitGroup
		var earlyCount uint64
		for index := range 30 {
			if index == 15 { // The first batches precede every answer.
				earlyCount = nodes[2].SubmissionAnswerCount.Load()
			}
			batches.Go(func() { _ = submitToSources(nodes, transfers) })
			time.Sleep(100 * time.Millisecond)
		}
		batches.Wait()
		time.Sleep(forwardTimeout)
		if count := nodes[2].SubmissionAnswerCount.Load() - earlyCount; count > 0 {
			t.Errorf("the third source got %d batches, expected none", count)
		}
	})
}
