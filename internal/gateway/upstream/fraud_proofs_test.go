package upstream

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestFraudProofIsForwardedOnceAndWaitsForNoSlowUpstream(t *testing.T) {
	var requestCount atomic.Int32
	var isFailing atomic.Bool
	set := newTestSet(t, 2, "/v1/fraud-proofs", func(writer http.ResponseWriter, _ *http.Request) {
		switch {
		case isFailing.Load():
			writer.WriteHeader(http.StatusServiceUnavailable)
		case requestCount.Add(1) == 1:
			<-t.Context().Done()
		default:
			_, _ = io.WriteString(writer, "{}")
		}
	})
	for _, node := range set.nodes {
		node.status.Store(&api.Status{Role: api.RoleGateway, Ready: true})
	}
	proof := &protocol.FraudProof{IsSealed: true}
	if isFailing.Store(true); set.ForwardFraudProof(proof) {
		t.Fatal("the proof counts as taken, although every upstream failed")
	}
	isFailing.Store(false)
	startTime := time.Now()
	for range 2 { // The second call is an upstream that returns the proof.
		if !set.ForwardFraudProof(proof) || requestCount.Load() != 2 || time.Since(startTime) >= fraudProofTimeout {
			t.Fatalf("after %s the upstreams have %d requests, expected success with 2 before the timeout", time.Since(startTime), requestCount.Load())
		}
	}
}
