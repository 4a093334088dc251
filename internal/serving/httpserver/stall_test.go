package httpserver

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// stallingProducer refuses transfers unless it is ready, and counts the submissions.
type stallingProducer struct {
	service.Producer
	submissionCount *atomic.Int64
}

func (p stallingProducer) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	p.submissionCount.Add(1)
	ids, errs := p.Producer.SubmitTransfers(transfers)
	if !p.GetStatus().Ready {
		errs[0] = api.NewError(api.CodeNotReady, "finality is stalled")
	}
	return ids, errs
}

func TestSubmissionWaitsOutAStallOnlyOnRequest(t *testing.T) {
	var submissionCount atomic.Int64
	f := newFixture(t, api.RoleProducer, func(options *Options) {
		options.Node = stallingProducer{options.Node.(service.Producer), &submissionCount}
	})
	f.node.EditStatus(func(status *api.Status) { status.Ready, status.Stalled = false, true })
	body := encodeSubmission(payment)
	f.requireFailure(f.send("POST /v1/transactions?wait=final&timeout=30s", body), api.CodeNotReady)
	f.requireFailure(f.send("POST /v1/transactions?stall=wait&timeout=10ms", body), api.CodeNotReady)
	f.requireFailure(f.send("POST /v1/transactions?stall=yes", body), api.CodeBadRequest)
	waiting := runAsync(func() answer { return f.send("POST /v1/transactions?stall=wait&wait=final&timeout=30s", body) })
	for f.server.waiters.getUsed() == 0 {
		time.Sleep(time.Millisecond)
	}
	// The first block after a stall is old, so the node is not ready yet.
	f.node.EditStatus(func(status *api.Status) { status.Stalled = false })
	time.Sleep(4 * stallPollInterval)
	if count := submissionCount.Load(); count != 2 {
		t.Fatalf("the node got %d submissions, expected only the 2 that it refused", count)
	}
	f.node.EditStatus(func(status *api.Status) { status.Ready = true })
	<-f.lookups
	f.node.Finalize(network.BuildBlock(network.GenesisBlock, payment))
	if received := <-waiting; received.status != http.StatusOK {
		t.Errorf("answer is %d %.200s, expected a receipt", received.status, received.body)
	}
}

func TestMaxBlocksEndsAWaitOnlyWhileBlocksAreFinal(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	f.requireFailure(f.send("POST /v1/transactions?max_blocks=-1", encodeSubmission(payment)), api.CodeBadRequest)
	waiting := runAsync(func() answer {
		return f.send("POST /v1/transactions?wait=final&timeout=30s&max_blocks=1", encodeSubmission(payment))
	})
	<-f.lookups
	select {
	case received := <-waiting:
		t.Fatalf("the wait ended without a block, with status %d", received.status)
	case <-time.After(2 * network.Chain.GetGenesisEpoch().BlockInterval()):
	}
	f.extendChain(1)
	select {
	case received := <-waiting:
		if received.status != http.StatusAccepted {
			t.Errorf("status is %d, expected 202", received.status)
		}
	case <-time.After(20 * time.Second):
		t.Error("the wait continues after max_blocks")
	}
}

func TestMaxBlocksEndsAStream(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	waiting := runAsync(func() answer {
		return f.send("POST /v1/transactions?wait=final&timeout=30s&max_blocks=2&stream=true", encodeSubmission(payment))
	})
	<-f.lookups
	first := network.BuildBlock(network.GenesisBlock)
	f.node.Finalize(first)
	select {
	case received := <-waiting:
		t.Fatalf("the stream ended after one block, with %.200s", received.body)
	case <-time.After(3 * progressInterval):
	}
	f.node.Finalize(network.BuildBlock(first))
	select {
	case received := <-waiting:
		if !strings.Contains(received.body, `"pending"`) {
			t.Errorf("the stream is %.300s, expected a pending result", received.body)
		}
	case <-time.After(20 * time.Second):
		t.Error("the stream continues after max_blocks")
	}
}

func TestStreamWaitsOutAStall(t *testing.T) {
	f := newFixture(t, api.RoleProducer, func(options *Options) {
		options.Node = stallingProducer{options.Node.(service.Producer), new(atomic.Int64)}
	})
	f.node.EditStatus(func(status *api.Status) { status.Ready, status.Stalled = false, true })
	const route = "POST /v1/transactions?stall=wait&stream=true&wait=final&timeout="
	f.requireFailure(f.send(route+"10ms", encodeSubmission(payment)), api.CodeNotReady)
	waiting := runAsync(func() answer { return f.send(route+"30s", encodeSubmission(payment)) })
	for f.server.waiters.getUsed() == 0 {
		time.Sleep(time.Millisecond)
	}
	f.node.EditStatus(func(status *api.Status) { status.Ready, status.Stalled = true, false })
	<-f.lookups
	f.node.Finalize(network.BuildBlock(network.GenesisBlock, payment))
	if received := <-waiting; !strings.HasPrefix(received.body, `{"refusals":[]}`) || !strings.Contains(received.body, `"executed"`) {
		t.Errorf("answer is %d %.300s, expected no refusal and a receipt", received.status, received.body)
	}
}
