package upstream

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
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
	err := set.sendRequest(t.Context(), set.nodes[0], set.startRequest(&wire.SnapshotChunkRequest{}))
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
	if err := set.sendRequest(t.Context(), set.nodes[0], set.startRequest(&wire.SnapshotChunkRequest{})); !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v, expected %v", err, context.Canceled)
	}
}

func TestNewRequestForBlocksCancelsTheLastOne(t *testing.T) {
	var set *Set
	set = newTestSet(t, 1, feed.RequestPath, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = writer.Write(make([]byte, 1000))
		_ = http.NewResponseController(writer).Flush()
		for set.nodes[0].blocksSize.Load() != 1000 && request.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		set.Send(&wire.BlocksRequest{FirstNumber: 2})
		<-request.Context().Done()
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := set.sendRequest(ctx, set.nodes[0], set.startRequest(&wire.BlocksRequest{FirstNumber: 1})); !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v, expected %v", err, context.Canceled)
	}
}

func TestEqualRequestsForBucketsShareOneAnswer(t *testing.T) {
	set := newTestSet(t, 1, feed.RequestPath, func(http.ResponseWriter, *http.Request) {})
	node := set.nodes[0]
	node.status.Store(&api.Status{})
	for _, height := range []uint64{1, 1, 2, 1} {
		set.Send(&wire.StoredBucketsRequest{Height: height}, node.peer)
	}
	if len(node.requests) != 2 {
		t.Fatalf("%d requests are queued, expected 2", len(node.requests))
	}
	err := set.sendRequest(t.Context(), node, <-node.requests)
	if set.Send(&wire.StoredBucketsRequest{Height: 1}, node.peer); err != nil || len(node.requests) != 2 {
		t.Errorf("%d requests are queued after an empty answer and a repeat, expected 2; the error is %v", len(node.requests), err)
	}
}

func TestFeedTimeoutFallsWithTheIntervalAndNotWithItsAnnouncement(t *testing.T) {
	next := *network.Chain.GetGenesisEpoch()
	next.FirstNumber, next.BlockIntervalMS = 100, next.BlockIntervalMS/10
	chain, err := network.Chain.WithEpoch(next)
	if err != nil {
		t.Fatal(err)
	}
	set := &Set{Options: Options{Chain: chain}}
	for number, interval := range map[uint64]time.Duration{99: network.Chain.BlockInterval(), 100: next.BlockInterval()} {
		if set.FinalNumber.Store(number); set.getFeedTimeout() != feedTimeout+3*interval {
			t.Errorf("timeout at number %d is %s, expected %s", number, set.getFeedTimeout(), feedTimeout+3*interval)
		}
	}
}
