package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
)

func TestSubmittedFraudProofIsForwardedUntilAnUpstreamHasTakenIt(t *testing.T) {
	var isAccepting atomic.Bool
	var takenCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/fraud-proofs" {
			if !isAccepting.Load() {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			takenCount.Add(1)
		}
		_ = json.NewEncoder(writer).Encode(api.Status{ChainID: network.Chain.ID, Role: api.RoleChecker})
	}))
	defer server.Close()
	f := newFixture(t)
	f.options.Upstreams = upstream.NewSet(upstream.Options{Chain: network.Chain, URLs: []string{server.URL}, Logger: f.options.Logger})
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	defer task.Wait()
	defer cancel()
	task.Go(func() { _ = f.options.Upstreams.Run(ctx, nil) })
	for !f.options.Upstreams.IsConnected(f.options.Upstreams.ListPeers()[0]) {
		time.Sleep(time.Millisecond)
	}

	forged := network.NewTransfer(0, 1, 5, 0)
	forged.Signature[0]++
	block := network.BuildBlock(f.head, forged)
	proof := block.BuildFraudProof(blockstore.FindBucket(block.Descriptors, 0))
	if _, err := f.SubmitFraudProof(proof); client.GetErrorCode(err) != api.CodeNotReady {
		t.Fatalf("the error is %v although the upstream refuses the proof, expected not_ready", err)
	}
	isAccepting.Store(true)
	for range 2 { // The second call is an upstream that returns the proof.
		if _, err := f.SubmitFraudProof(proof); err != nil || takenCount.Load() != 1 {
			t.Fatalf("the error is %v and the upstream has taken the proof %d times, expected success and once", err, takenCount.Load())
		}
	}
}
