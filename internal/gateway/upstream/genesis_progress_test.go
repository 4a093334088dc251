package upstream

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

// pacedResponse sends genesis in partCount parts, with delay after each one.
type pacedResponse struct {
	genesis   *protocol.Genesis
	partCount int
	delay     time.Duration
}

// pacedTransport answers requests with responses in their order, whatever the URL, without a socket.
type pacedTransport struct {
	responses    []pacedResponse
	requestCount atomic.Int32
}

func (p *pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response := p.responses[p.requestCount.Add(1)-1]
	data, err := json.Marshal(response.genesis)
	if trace := httptrace.ContextClientTrace(request.Context()); trace != nil && trace.GotFirstResponseByte != nil {
		trace.GotFirstResponseByte() // As a real transport does.
	}
	reader, writer := io.Pipe()
	go func() {
		for part := range slices.Chunk(data, len(data)/response.partCount+1) {
			_, _ = writer.Write(part)
			if timing.Sleep(request.Context(), response.delay); request.Context().Err() != nil {
				break
			}
		}
		writer.CloseWithError(request.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, err
}

func TestGenesisDownloadsFollowTheProgressOfTheirBodies(t *testing.T) {
	predecessor, successor := newSuccessor()
	predecessor.ProvePossession()
	var certificate protocol.Certificate
	if err := protocol.Decode(successor.Genesis.PredecessorCertificate, &certificate); err != nil {
		t.Fatal(err)
	}
	first, valid, invalid := predecessor.Genesis, successor.Genesis, *successor.Genesis
	certificate.Signature = certificate.Seal
	invalid.PredecessorCertificate = protocol.Encode(&certificate)
	const partDelay = 500 * time.Millisecond
	for name, test := range map[string]struct {
		responses            []pacedResponse
		expected             *protocol.Genesis
		expectedRequestCount int32
		maxDuration          time.Duration
		expectedWarning      string
	}{
		"a pause starts no other download": {[]pacedResponse{{first, 10, 3 * partDelay}, {first, 1, 0}}, first, 1, 30 * partDelay, ""},
		"a slow body has the link alone":   {[]pacedResponse{{first, 20, partDelay}, {first, 1, 0}}, first, 1, 20 * partDelay, ""},
		"slow bodies outvote a false one":  {[]pacedResponse{{&invalid, 1, 0}, {valid, 20, partDelay}, {valid, 20, partDelay}}, valid, 3, 40 * partDelay, "different predecessor certificates"},
		"a stalled body gives no approval": {[]pacedResponse{{valid, 1, 0}, {valid, 2, time.Hour}}, valid, 2, 5 * time.Second, "only one upstream"},
		"two bodies agree":                 {[]pacedResponse{{valid, 1, 0}, {valid, 1, 0}, {valid, 1, 0}}, valid, 2, 0, ""},
	} {
		t.Run(name, func(t *testing.T) {
			chain, err := test.expected.Open()
			if err != nil {
				t.Fatal(err)
			}
			synctest.Test(t, func(t *testing.T) {
				transport, warnings, startTime := &pacedTransport{responses: test.responses}, &bytes.Buffer{}, time.Now()
				logger := slog.New(slog.NewTextHandler(warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
				urls := slices.Repeat([]string{"http://upstream.invalid"}, len(test.responses))
				fetched, errs := compareGeneses(t.Context(), urls, &http.Client{Transport: transport}, chain.ID, logger)
				if fetched == nil || !bytes.Equal(fetched.PredecessorCertificate, test.expected.PredecessorCertificate) {
					t.Errorf("the result is not the expected genesis, and the errors are %v", errs)
				}
				if duration, count := time.Since(startTime), transport.requestCount.Load(); duration > test.maxDuration || count != test.expectedRequestCount {
					t.Errorf("%d requests took %s, expected %d in at most %s", count, duration, test.expectedRequestCount, test.maxDuration)
				}
				if !strings.Contains(warnings.String(), test.expectedWarning) || (warnings.Len() == 0) != (test.expectedWarning == "") {
					t.Errorf("the warnings are %q, expected %q", warnings, test.expectedWarning)
				}
			})
		})
	}
}
