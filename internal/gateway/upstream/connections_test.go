package upstream

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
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
	set := NewSet(Options{Chain: network.Chain, URLs: []string{server.URL}, MaxSocketCount: 10})
	var started, submissions sync.WaitGroup
	var dialCount atomic.Int64
	started.Add(submissionCount)
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GetConn: func(string) { started.Done() }, ConnectStart: func(_, _ string) { dialCount.Add(1) }})
	for range submissionCount {
		submissions.Go(func() { _, _ = set.nodes[0].Submissions.SubmitTransactions(ctx, [][]byte{{1}}, 0) })
	}
	started.Wait()
	for range set.limits.submission {
		<-arrived
	}
	_, err := set.nodes[0].GetStatus(context.Background())
	close(release)
	submissions.Wait()
	if err != nil || set.CountSockets() != 10 || dialCount.Load() != 5 || arrivalCount.Load() != submissionCount {
		t.Errorf("status error is %v; %d submissions used %d connections of %d sockets", err, arrivalCount.Load(), dialCount.Load(), set.CountSockets())
	}
}
