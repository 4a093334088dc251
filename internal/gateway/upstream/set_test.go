package upstream

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

var network = testchain.New(testchain.NewOptions())

// newTestSet returns a set of count ready gateways that serve route with handler.
func newTestSet(t *testing.T, count int, route string, handler http.HandlerFunc) *Set {
	routes := http.NewServeMux()
	routes.HandleFunc(route, handler)
	routes.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.Status{ChainID: network.Chain.ID, Role: api.RoleGateway, Ready: true})
	})
	options := Options{Chain: network.Chain, Loop: eventloop.NewRunner(), Logger: slog.New(slog.DiscardHandler)}
	for range count {
		server := httptest.NewServer(routes)
		t.Cleanup(server.Close)
		options.URLs = append(options.URLs, server.URL)
	}
	return NewSet(options)
}

func TestFetchedBlockReplacesAFeed(t *testing.T) {
	var openedCount atomic.Int32
	set := newTestSet(t, feedCount+1, feed.StreamPath, func(_ http.ResponseWriter, request *http.Request) {
		openedCount.Add(1)
		<-request.Context().Done()
	})
	go func() { _ = set.Run(t.Context(), nil) }()
	for deadline := time.Now().Add(10 * set.getFeedTimeout()); openedCount.Load() <= feedCount; time.Sleep(10 * time.Millisecond) {
		for _, peer := range set.ListPeers() {
			set.ReportTimelyBlock(peer)
		}
		if set.ReportFetchedBlock(); time.Now().After(deadline) {
			t.Fatal("the feeds stay although the gateway has to fetch blocks")
		}
	}
}

func TestChunkArrivesThroughALoadBalancer(t *testing.T) {
	const nodeCount = 4
	var requestCount atomic.Int32
	set := newTestSet(t, 1, feed.RequestPath, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1)%nodeCount == 0 {
			// The set stores this message itself, so the test needs no loop.
			_, _ = writer.Write(wire.Encode(&wire.Heartbeat{Missing: []wire.BlockRange{{}}}))
		}
	})
	err := set.sendRequest(t.Context(), set.nodes[0], &wire.SnapshotChunkRequest{})
	if err != nil || requestCount.Load() != nodeCount || set.nodes[0].missing.Load() == nil {
		t.Errorf("%d requests gave the error %v, expected the answer to request %d", requestCount.Load(), err, nodeCount)
	}
}

func TestNewDownloadCancelsTheLastOnesChunkRequests(t *testing.T) {
	var set *Set
	set = newTestSet(t, 1, feed.RequestPath, func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		set.Send(&wire.SnapshotRequest{})
		<-request.Context().Done()
	})
	if err := set.sendRequest(t.Context(), set.nodes[0], &wire.SnapshotChunkRequest{}); !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v, expected %v", err, context.Canceled)
	}
}

func TestOnlyACurrentUpstreamAtTheHeadConfirmsIt(t *testing.T) {
	const head = 7
	producer, host := api.RoleProducer, api.RoleChecker
	listHosts := func(number uint64) (statuses []api.Status) {
		for _, member := range network.Chain.Hosts {
			statuses = append(statuses, api.Status{Name: member.Name, Role: host, FinalNumber: number})
		}
		return statuses
	}
	everyHost := listHosts(head)
	for name, test := range map[string]struct {
		statuses []api.Status
		// isServing makes every upstream serve balances.
		isServing, expected bool
	}{
		"a producer in a halt":                 {[]api.Status{{Role: producer, FinalNumber: head}}, true, true},
		"a producer that is cut off":           {[]api.Status{{Role: producer, FinalNumber: head}}, false, false},
		"upstreams that are behind":            {[]api.Status{{Role: producer, FinalNumber: head - 1}, {Role: host, Ready: true}}, true, false},
		"a gateway that is not ready":          {[]api.Status{{Role: api.RoleGateway, FinalNumber: head}}, true, false},
		"a ready gateway":                      {[]api.Status{{Role: api.RoleGateway, FinalNumber: head, Ready: true, ConfirmationAgeMS: new(uint32(0))}}, false, true},
		"a gateway in a halt":                  {[]api.Status{{Role: api.RoleGateway, FinalNumber: head, ConfirmationAgeMS: new(uint32(0))}}, false, true},
		"a ready gateway that states no age":   {[]api.Status{{Role: api.RoleGateway, FinalNumber: head, Ready: true}}, false, false},
		"a gateway with an old confirmation":   {[]api.Status{{Role: api.RoleGateway, FinalNumber: head, Ready: true, ConfirmationAgeMS: new(uint32(1500))}}, false, false},
		"the only host":                        {listHosts(head)[:1], false, false},
		"one host that is still ready":         {[]api.Status{{Name: everyHost[0].Name, Role: host, FinalNumber: head, Ready: true}}, false, false},
		"the only hosts that have answered":    {[]api.Status{{Role: host, FinalNumber: head}, {Role: host, FinalNumber: head}, {}, {}}, false, false},
		"every host, and no producer answers":  {append(everyHost, make([]api.Status, len(everyHost))...), false, true},
		"hosts that lack the last certificate": {listHosts(head - 1), false, true},
		"hosts that are further behind":        {listHosts(head - 3), false, false},
		"most hosts in a halt":                 {append(listHosts(head)[1:], listHosts(0)[0]), false, true},
		"half of the hosts":                    {[]api.Status{everyHost[0], listHosts(0)[1]}, false, false},
	} {
		set := newTestSet(t, len(test.statuses), "/v1/accounts/", func(writer http.ResponseWriter, _ *http.Request) {
			if !test.isServing {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
			_, _ = io.WriteString(writer, "{}")
		})
		for index, node := range set.nodes {
			if status := &test.statuses[index]; status.Role != "" {
				status.Name = cmp.Or(status.Name, fmt.Sprint("unknown-", index))
				node.storeStatus(t.Context(), status, 0)
			}
		}
		if _, isConfirmed := set.ConfirmHead(head, false); isConfirmed != test.expected {
			t.Errorf("%s: ConfirmHead is %t", name, !test.expected)
		}
		for _, node := range set.nodes {
			if answer := node.confirmation.Load(); answer != nil {
				node.confirmation.Store(&confirmation{answer.isCurrent, answer.answerTime.Add(-maxConfirmationAge), answer.relayAge})
			}
		}
		for _, hasJustArrived := range []bool{false, true} {
			if _, isConfirmed := set.ConfirmHead(head, hasJustArrived); isConfirmed {
				t.Errorf("%s: old answers confirm the head, with hasJustArrived %t", name, hasJustArrived)
			}
		}
	}
}

func TestHostsArePolledOftenOnlyWhileTheyAreNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := NewSet(Options{Chain: network.Chain})
		for _, expected := range []time.Duration{hostPollInterval, sourcePollInterval, hostPollInterval} {
			if expected == sourcePollInterval {
				time.AfterFunc(time.Millisecond, func() { set.ConfirmHead(1, false) })
			}
			startTime := time.Now()
			time.Sleep(sourcePollInterval / 2) // The poll's duration.
			if set.waitForNextPoll(t.Context(), startTime, true); time.Since(startTime) != expected {
				t.Errorf("the next poll follows after %s, expected %s", time.Since(startTime), expected)
			}
		}
	})
}

func TestGatewaysThatListEachOtherCannotRenewAConfirmation(t *testing.T) {
	set, relayCount := NewSet(Options{Chain: network.Chain, URLs: []string{"http://other.invalid"}}), 0
	for age, isConfirmed := time.Duration(0), true; isConfirmed; relayCount++ {
		if relayCount > 20 {
			t.Fatal("the confirmation never ends")
		}
		status := &api.Status{Role: api.RoleGateway, Ready: true, ConfirmationAgeMS: new(uint32((age + sourcePollInterval).Milliseconds()))}
		set.nodes[0].storeStatus(t.Context(), status, 0)
		age, isConfirmed = set.ConfirmHead(1, true)
	}
	if relayCount < 4 {
		t.Errorf("a new head is refused behind %d gateways", relayCount)
	}
}
