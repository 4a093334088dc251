package upstream

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

func TestHeldSubmissionsStayWithinTheSocketsAndDelayNoStatus(t *testing.T) {
	const submissionCount = 50
	var arrivalCount atomic.Int64
	arrived, release := make(chan struct{}, submissionCount), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			arrivalCount.Add(1)
			arrived <- struct{}{}
			<-release
		}
		_, _ = writer.Write([]byte("{}"))
	}))
	defer server.Close()
	// The hosts among the upstreams must not reduce a producer's connections.
	set := NewSet(Options{Chain: network.Chain, URLs: append([]string{server.URL}, slices.Repeat([]string{"http://host.invalid"}, 999)...), SharedSocketCount: 40})
	var started, submissions sync.WaitGroup
	var dialCount atomic.Int64
	started.Add(submissionCount)
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GetConn: func(string) { started.Done() }, ConnectStart: func(_, _ string) { dialCount.Add(1) }})
	for range submissionCount {
		submissions.Go(func() { _, _ = set.nodes[0].Submissions.SubmitTransactions(ctx, [][]byte{{1}}, 0) })
	}
	started.Wait()
	for range 5 {
		<-arrived
	}
	_, err := set.nodes[0].GetStatus(context.Background())
	close(release)
	submissions.Wait()
	if err != nil || set.CountSockets() != 2040 || dialCount.Load() != 5 || arrivalCount.Load() != submissionCount {
		t.Errorf("status error is %v; %d submissions used %d connections of %d sockets", err, arrivalCount.Load(), dialCount.Load(), set.CountSockets())
	}
}

func TestPoolRefusesAConnectionBeyondItsSize(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	pool := newConnectionPool(0, 16, maxSubmissionConnections)
	dial := func() (net.Conn, error) {
		return pool.httpClient.Transport.(gatewayTransport).RoundTripper.(*http.Transport).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	}
	for round := range 2 {
		var connections []net.Conn
		for connection, err := dial(); err == nil && len(connections) <= pool.size; connection, err = dial() {
			connections = append(connections, connection)
		}
		if len(connections) != 16 {
			t.Fatalf("round %d opened %d connections, expected 16", round, len(connections))
		}
		for _, connection := range connections {
			connection.Close()
		}
	}
}
