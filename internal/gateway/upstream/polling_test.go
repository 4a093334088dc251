package upstream

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
)

// statusTransport answers every request with status after roundTrip, without a socket.
type statusTransport struct {
	status       api.Status
	roundTrip    time.Duration
	requestCount atomic.Int32
}

func (s *statusTransport) RoundTrip(*http.Request) (*http.Response, error) {
	s.requestCount.Add(1)
	time.Sleep(s.roundTrip)
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	err := json.NewEncoder(recorder).Encode(s.status)
	return recorder.Result(), err
}

func TestPollRateFollowsTheRole(t *testing.T) {
	const duration = 20 * time.Second
	for role, expectedInterval := range map[api.Role]time.Duration{api.RoleProducer: sourcePollInterval, api.RoleChecker: hostPollInterval} {
		synctest.Test(t, func(t *testing.T) {
			transport := &statusTransport{status: api.Status{ChainID: network.Chain.ID, Role: role}, roundTrip: 410 * time.Millisecond}
			set := NewSet(Options{Chain: network.Chain, URLs: []string{"http://upstream.invalid"}, Logger: slog.New(slog.DiscardHandler)})
			set.nodes[0].Endpoint = client.NewEndpoint(set.URLs[0], &http.Client{Transport: transport})
			go set.pollStatus(t.Context(), set.nodes[0])
			time.Sleep(duration - 40*time.Millisecond) // The end lies between two polls.
			if count := transport.requestCount.Load(); count != int32(duration/expectedInterval) {
				t.Errorf("a %s had %d polls in %s, expected one every %s", role, count, duration, expectedInterval)
			}
		})
	}
}
