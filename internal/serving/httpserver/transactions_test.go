package httpserver

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestBatchWaitsForReceiptsThatShareACertificate(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	overdraft, forged := network.NewTransfer(1, 2, 2*protocol.TestAccountBalance, 0), payment
	forged.Amount++
	body := encodeJSON(api.SubmitRequest{Transactions: [][]byte{{1}, protocol.Encode(&payment), protocol.Encode(&forged), protocol.Encode(&overdraft)}})
	waiting := runAsync(func() answer { return f.send("POST /v1/transactions?wait=final", body) })
	<-f.lookups
	<-f.lookups
	for _, query := range []string{"", "?wait=final&timeout=1ms"} {
		if received := f.send("POST /v1/transactions"+query, body); received.status != http.StatusAccepted {
			t.Errorf("status before finality is %d", received.status)
		}
	}
	f.node.Finalize(network.BuildBlock(network.GenesisBlock, payment, overdraft))
	for _, received := range []answer{<-waiting, f.send("POST /v1/transactions", body)} {
		var list api.TransactionList
		requireSuccess(json.Unmarshal([]byte(received.body), &list))
		var statuses []api.TransactionStatus
		for _, result := range list.Results {
			statuses = append(statuses, result.Status)
		}
		expected := []api.TransactionStatus{api.StatusRefused, api.StatusExecuted, api.StatusRefused, api.StatusFailed}
		if received.status != http.StatusOK || len(list.Certificates) != 1 || !slices.Equal(statuses, expected) {
			t.Fatalf("answer is %d with %v and %d certificates", received.status, statuses, len(list.Certificates))
		}
		var receipt protocol.Receipt
		requireSuccess(protocol.Decode(slices.Concat(list.Certificates[0].Certificate, list.Results[1].Proof), &receipt))
		if requireValue(network.Chain.VerifyReceipt(&receipt)) != list.Results[1].ID {
			t.Error("the receipt is for another transfer")
		}
	}
}

func TestWaitEndsAtANewSkipButNotAtAnOldOne(t *testing.T) {
	f, early := newFixture(t, api.RoleProducer), network.NewTransfer(0, 1, 5, 1)
	block := network.GenesisBlock
	for expected, transfers := range [][]protocol.Transfer{{early}, {payment, early}} {
		waiting := runAsync(func() *api.Transaction {
			return requireValue(f.GetTransaction(t.Context(), early.ComputeID(network.Chain.ID), maxWaitTimeout))
		})
		<-f.lookups
		block = network.BuildBlock(block, transfers...)
		f.node.Finalize(block)
		if received := <-waiting; received.Status != []api.TransactionStatus{api.StatusSkipped, api.StatusExecuted}[expected] {
			t.Errorf("status in number %d is %s", block.Header.Number, received.Status)
		}
	}
}

// prunedProducer lacks the block in which a skipped transfer may have executed.
type prunedProducer struct{ service.Producer }

func (p prunedProducer) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	transaction, err := p.Producer.GetTransaction(id)
	if transaction.Status == api.StatusSkipped {
		return service.Transaction{}, api.NewError(api.CodePruned, "the block is not stored")
	}
	return transaction, err
}

func TestWaitDoesNotReturnASkipThatALookupRefuses(t *testing.T) {
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Node = prunedProducer{options.Node.(service.Producer)} })
	early := network.NewTransfer(0, 1, 5, 1)
	waiting := runAsync(func() answer {
		return f.send("GET /v1/transactions/"+early.ComputeID(network.Chain.ID).String()+"?wait=final", "")
	})
	<-f.lookups
	f.node.Finalize(network.BuildBlock(network.GenesisBlock, early))
	f.requireFailure(<-waiting, api.CodePruned)
}

func TestWaiterLooksUpItsTransferOnlyOnce(t *testing.T) {
	for _, line := range []string{"POST /v1/transactions", "GET /v1/transactions/" + paymentID.String()} {
		f := newFixture(t, api.RoleProducer)
		waiting := runAsync(func() answer { return f.send(line+"?wait=final", encodeSubmission(payment)) })
		<-f.lookups
		for range cap(f.server.lookups) {
			f.server.lookups <- struct{}{}
		}
		f.extendChain(3)
		f.node.Finalize(network.BuildBlock(f.node.GetLatestBlock(), payment))
		if received := <-waiting; !strings.Contains(received.body, `"executed"`) || len(f.lookups) > 0 {
			t.Errorf("%s without a free worker gets %.200s after %d more lookups", line, received.body, len(f.lookups))
		}
	}
}

// blockedProducer reports the size of each batch, then blocks until release is closed.
type blockedProducer struct {
	service.Producer
	batchSizes chan int
	release    chan struct{}
}

func (p blockedProducer) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	p.batchSizes <- len(transfers)
	<-p.release
	return p.Producer.SubmitTransfers(transfers)
}

func TestQueuedSubmissionsAreMergedAndOverloadIsRefused(t *testing.T) {
	producer := blockedProducer{batchSizes: make(chan int, 8), release: make(chan struct{})}
	f := newFixture(t, api.RoleProducer, func(options *Options) {
		producer.Producer = options.Node.(service.Producer)
		options.Node, options.Settings.WorkerCount, options.Settings.MaxQueuedTransfers = producer, 1, 3
	})
	var results []<-chan bool
	for sender := range uint64(4) {
		transfer := network.NewTransfer(sender, 9, 1, 0)
		results = append(results, runAsync(func() bool {
			return strings.Contains(f.send("POST /v1/transactions", encodeSubmission(transfer)).body, transfer.ComputeID(network.Chain.ID).String())
		}))
		if sender == 0 {
			<-producer.batchSizes
		}
	}
	for !f.server.submissions.IsFull() {
		runtime.Gosched()
	}
	f.requireFailure(f.send("POST /v1/transactions", encodeSubmission(payment)), api.CodeOverloaded)
	close(producer.release)
	for sender, result := range results {
		if !<-result {
			t.Errorf("sender %d did not get its own ID", sender)
		}
	}
	if size := <-producer.batchSizes; size != 3 {
		t.Errorf("the second batch has %d transfers, expected 3", size)
	}
}

func FuzzRequests(f *testing.F) {
	handlers := []http.Handler{newFixture(f, api.RoleProducer).server, newFixture(f, api.RoleChecker).server}
	f.Add(encodeSubmission(payment), "limit=1")
	f.Add(encodeJSON(api.InclusionRequest{Transaction: protocol.Encode(&payment), FundsProof: []byte{1}}), "cursor=18446744073709551615")
	f.Add(encodeJSON(api.FraudProofRequest{Proof: protocol.Encode(buildFraudProof(1))}), "order=newest")
	f.Add(`{"transactions":[null,"",[1]]}`, "%")
	f.Fuzz(func(t *testing.T, body, query string) {
		for _, handler := range handlers {
			for _, line := range []string{"POST /v1/transactions", "POST /v1/inclusion-lists", "POST /v1/fraud-proofs", "GET /v1/fraud-proofs"} {
				method, path, _ := strings.Cut(line, " ")
				request, recorder := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
				request.URL.RawQuery = "timeout=0s&" + query
				handler.ServeHTTP(recorder, request)
				if recorder.Code == http.StatusInternalServerError || !json.Valid(recorder.Body.Bytes()) {
					t.Fatalf("%s answers %d %s", line, recorder.Code, recorder.Body)
				}
			}
		}
	})
}

func TestTraceHoldsEachAnswerOfOnlyThatTransferAndItsBlock(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	line := "GET /v1/transactions/" + payment.ComputeID(network.Chain.ID).String() + "/trace"
	f.requireFailure(f.send(line, ""), api.CodeNotFound)
	f.send("POST /v1/transactions", encodeSubmission(payment, network.NewTransfer(1, 2, 3, 0)))
	f.node.Finalize(network.BuildBlock(network.GenesisBlock, payment))
	f.node.Records.PutTimings(api.BlockTimings{Number: 1, StagesMS: map[string]float64{api.StageSeal: 7}})
	f.send("POST /v1/transactions", encodeSubmission(payment))
	var trace api.Trace
	requireSuccess(json.Unmarshal([]byte(f.send(line, "").body), &trace))
	if len(trace.Requests) != 2 || trace.Requests[0].Answer != "pending" || trace.Requests[1].Answer != "executed" || trace.Block.StagesMS[api.StageSeal] != 7 {
		t.Fatalf("trace is %+v", trace)
	}
}
