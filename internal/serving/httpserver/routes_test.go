package httpserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestEveryFailureHasAStableCode(t *testing.T) {
	producer, checker := newFixture(t, api.RoleProducer), newFixture(t, api.RoleChecker)
	producer.extendChain(5)
	pruningChecker := newFixture(t, api.RoleChecker)
	pruningChecker.extendChain(5)
	forged := payment
	forged.Amount++
	falseAccusation := protocol.Encode(network.BuildBlock(network.GenesisBlock).BuildFraudProof(0))
	for _, test := range []struct {
		node       *fixture
		line, body string
		code       api.ErrorCode
	}{
		{producer, "GET /", "", api.CodeNotFound},
		{producer, "GET /v1/unknown", "", api.CodeNotFound},
		{producer, "DELETE /v1/transactions", "", api.CodeMethodNotAllowed},
		{producer, "POST /v1/blocks/1", "", api.CodeMethodNotAllowed},
		{producer, "GET /v1/certificates/-1", "", api.CodeBadRequest},
		{producer, "GET /v1/certificates/6", "", api.CodeNotFound},
		{pruningChecker, "GET /v1/certificates/2", "", api.CodePruned},
		{producer, "GET /v1/votes/2", "", api.CodePruned},
		{producer, "GET /v1/blocks/1?format=xml", "", api.CodeBadRequest},
		{producer, "GET /v1/accounts/zz", "", api.CodeBadRequest},
		{producer, "GET /v1/evidence?limit=1001", "", api.CodeBadRequest},
		{producer, "GET /v1/events?after=99", "", api.CodePruned},
		{producer, "GET /v1/transactions/" + paymentID.String(), "", api.CodeNotFound},
		{producer, "GET /v1/transactions/" + paymentID.String() + "?wait=final&timeout=1ms", "", api.CodeNotFound},
		{producer, "POST /v1/transactions?wait=final&timeout=soon", encodeSubmission(payment), api.CodeBadRequest},
		{producer, "POST /v1/transactions?wait=yes", encodeSubmission(payment), api.CodeBadRequest},
		{producer, "POST /v1/transactions", "{", api.CodeBadRequest},
		{producer, "POST /v1/transactions", "{}", api.CodeBadRequest},
		{producer, "POST /v1/transactions", `{"transaction":"*"}`, api.CodeBadRequest},
		{producer, "POST /v1/transactions", `{"transaction":"AA==","transactions":["AA=="]}`, api.CodeBadRequest},
		{producer, "POST /v1/transactions", `{"transaction":"AA=="}`, api.CodeInvalidTransfer},
		{producer, "POST /v1/transactions", encodeSubmission(forged), api.CodeInvalidTransfer},
		{producer, "POST /v1/transactions", encodeSubmission(slices.Repeat([]protocol.Transfer{payment}, api.MaxBatchSize+1)...), api.CodeTooLarge},
		{producer, "POST /v1/inclusion-lists", "{}", api.CodeWrongRole},
		{checker, "POST /v1/transactions", "{}", api.CodeWrongRole},
		{checker, "GET /v1/blocks/1", "", api.CodeWrongRole},
		{checker, "POST /v1/inclusion-lists", "{}", api.CodeInvalidTransfer},
		{checker, "POST /v1/inclusion-lists", encodeJSON(api.InclusionRequest{Transaction: protocol.Encode(&payment), FundsProof: []byte{1}}), api.CodeBadRequest},
		{checker, "POST /v1/inclusion-lists?timeout=1ms", encodeJSON(api.InclusionRequest{Transaction: protocol.Encode(&payment)}), api.CodeNotReady},
		{checker, "POST /v1/fraud-proofs", "{}", api.CodeInvalidFraudProof},
		{checker, "POST /v1/fraud-proofs", encodeJSON(api.FraudProofRequest{Proof: falseAccusation}), api.CodeInvalidFraudProof},
	} {
		test.node.requireFailure(test.node.send(test.line, test.body), test.code)
	}
}

type failingProducer struct{ service.Producer }

func (failingProducer) GetBlock(uint64) (*protocol.Block, error) {
	return nil, errors.New("secret path")
}

func (failingProducer) GetAccount(protocol.Address) (service.Account, error) { panic("secret state") }

func TestInternalFailuresRevealNothingAndLeakNoWorker(t *testing.T) {
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Node, options.Settings.WorkerCount = failingProducer{}, 1 })
	for _, line := range slices.Repeat([]string{"GET /v1/blocks/1", "GET /v1/accounts/" + paymentID.String()}, 4) {
		received := f.send(line, "")
		if f.requireFailure(received, api.CodeInternal); strings.Contains(received.body, "secret") {
			t.Errorf("body is %s", received.body)
		}
	}
}

func TestReadsReturnVerifiableData(t *testing.T) {
	f, ctx := newFixture(t, api.RoleProducer), t.Context()
	block := network.BuildBlock(network.GenesisBlock, payment, network.NewTransfer(1, 2, 1, 0))
	f.node.Finalize(block)
	vote := network.Vote(block.Sealed, nil, 2, []uint32{7})
	requireSuccess(f.node.Records.PutVotes(block.Sealed, []protocol.Hash{{1}, {2}, {3}, {4}}, []protocol.Vote{vote}))
	f.node.Records.PutTimings(api.BlockTimings{Number: 1})
	requireValue(requireValue(f.GetLightGenesis(ctx)).Open(network.Chain.ID))
	requireValue(network.Chain.CheckBlockCommitment(requireValue(f.GetBlock(ctx, 1))))
	var receipt protocol.Receipt
	requireSuccess(protocol.Decode(requireValue(f.GetTransaction(ctx, paymentID, 0)).Receipt, &receipt))
	account := requireValue(f.GetAccount(ctx, testchain.GetAddress(0)))
	firstPage := requireValue(f.ListAccountTransactions(ctx, testchain.GetAddress(1), "", 1))
	secondPage := requireValue(f.ListAccountTransactions(ctx, testchain.GetAddress(1), firstPage.NextCursor, 1))
	bucket, _ := network.Chain.GetGenesisEpoch().NewCommittees(block.Sealed.Seed()).Draw(2).Locate(7)
	voted := requireValue(f.GetVotes(ctx, 1)).Blocks[0].Votes[0].Buckets[0]
	for name, isCorrect := range map[string]bool{
		"receipt":     requireValue(network.Chain.VerifyReceipt(&receipt)) == paymentID,
		"account":     account.Exists && account.Balance == protocol.TestAccountBalance-5 && account.Nonce == 1,
		"amount":      strings.Contains(f.send("GET /v1/blocks/1", "").body, `"amount":"5"`),
		"certificate": requireValue(f.GetLatestCertificate(ctx)).Hash == block.Header.Hash(),
		"pages":       secondPage.Results[0].ID == paymentID && secondPage.NextCursor == "" && len(secondPage.Certificates) == 1,
		"vote":        voted.Bucket == bucket && voted.Root == protocol.Hash{byte(bucket + 1)},
		"timings":     len(requireValue(f.ListTimings(ctx, 1)).Timings) == 1,
		"metrics":     strings.Contains(string(requireValue(f.GetMetrics(ctx))), `bucketchain_http_requests_total{operation="get_account",status="200"} 1`),
	} {
		if !isCorrect {
			t.Errorf("%s is wrong", name)
		}
	}
}

func TestReadinessFailsWhileBehindOrStalled(t *testing.T) {
	f := newFixture(t, api.RoleChecker)
	requireSuccess(f.CheckReadiness(t.Context()))
	for _, isStalled := range []bool{false, true} {
		f.node.EditStatus(func(status *api.Status) { status.Ready, status.Stalled = isStalled, isStalled })
		f.requireFailure(f.send("GET /readyz", ""), api.CodeNotReady)
		requireSuccess(f.CheckHealth(t.Context()))
	}
}

func TestSubmittedFraudProofsArePaged(t *testing.T) {
	f := newFixture(t, api.RoleChecker)
	// The pause after a verification grows with its duration, which a busy machine stretches.
	f.server.accusations = make(workerPool, 4)
	for _, height := range []uint64{1, 2, 3, 3} {
		if stored := requireValue(f.SubmitFraudProof(t.Context(), protocol.Encode(buildFraudProof(height)))); stored.Kind != protocol.FraudUnparsable {
			t.Errorf("kind is %s", stored.Kind)
		}
	}
	var heights []uint64
	readPage := func(query string) string {
		var page api.FraudProofPage
		requireSuccess(json.Unmarshal([]byte(f.send("GET /v1/fraud-proofs?limit=2&"+query, "").body), &page))
		for _, proof := range page.FraudProofs {
			heights = append(heights, proof.Height)
		}
		return page.NextCursor
	}
	if readPage("cursor="+readPage("")) != "" || readPage("order=newest") != "" || !slices.Equal(heights, []uint64{1, 2, 3, 3, 2}) {
		t.Errorf("pages hold the heights %v, or the last has a cursor", heights)
	}
}

func TestInclusionRequestReturnsTheList(t *testing.T) {
	f := newFixture(t, api.RoleChecker)
	result := runAsync(func() *api.InclusionList {
		return requireValue(f.SubmitForInclusion(t.Context(), &api.InclusionRequest{Transaction: protocol.Encode(&payment)}, time.Minute))
	})
	f.node.AddInclusionList(network.ConfirmList(network.ProposeList(3, 0, payment)))
	if list := <-result; list.Deadline != 7 || list.TransactionIDs[0] != paymentID {
		t.Errorf("list is %+v", list)
	}
}

// observedChecker signals each read of a list.
type observedChecker struct {
	service.Checker
	reads chan struct{}
}

func (c observedChecker) GetInclusionList(id protocol.Hash) *protocol.InclusionList {
	c.reads <- struct{}{}
	return c.Checker.GetInclusionList(id)
}

func TestOnlyADisconnectWithdrawsAnInclusionRequest(t *testing.T) {
	reads := make(chan struct{}, 2)
	f := newFixture(t, api.RoleChecker, func(options *Options) { options.Node = observedChecker{options.Node.(service.Checker), reads} })
	request := &api.InclusionRequest{Transaction: protocol.Encode(&payment)}
	if _, err := f.SubmitForInclusion(t.Context(), request, time.Millisecond); client.GetErrorCode(err) != api.CodeNotReady || f.node.WithdrawalCount.Load() != 0 {
		t.Fatalf("a timeout gave %d withdrawals and the error %v", f.node.WithdrawalCount.Load(), err)
	}
	<-reads
	ctx, disconnect := context.WithCancel(t.Context())
	go func() { <-reads; disconnect() }()
	_, _ = f.SubmitForInclusion(ctx, request, time.Minute)
	for deadline := time.Now().Add(20 * time.Second); f.node.WithdrawalCount.Load() != 1; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("a disconnect gave %d withdrawals, expected 1", f.node.WithdrawalCount.Load())
		}
	}
}

func TestEventStreamResumesWithoutGapOrRepeat(t *testing.T) {
	f := newFixture(t, api.RoleChecker)
	f.extendChain(1)
	_, err := f.node.SubmitFraudProof(buildFraudProof(2))
	requireSuccess(err)
	var names []string
	lastID := "0"
	for range 3 {
		err := f.StreamEvents(t.Context(), lastID, func(event client.Event) error {
			if lastID, names = event.ID, append(names, event.Name); event.Name == api.EventFraudProof {
				f.node.AddInclusionList(network.ConfirmList(network.ProposeList(1, 0, payment)))
				return nil
			}
			if event.Name == api.EventInclusionList {
				f.extendChain(2)
			}
			return io.EOF
		})
		if !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
	}
	if !slices.Equal(names, []string{api.EventCertificate, api.EventFraudProof, api.EventInclusionList, api.EventCertificate}) {
		t.Errorf("events are %v", names)
	}
}

func TestEventStreamThatWouldSkipEventsIsRefused(t *testing.T) {
	f, other := newFixture(t, api.RoleChecker), newFixture(t, api.RoleChecker)
	start, _ := f.node.Records.WatchEvents()
	f.extendChain(70) // Number 64 prunes the numbers below 62.
	other.extendChain(70)
	formatPath := func(after uint64) string { return fmt.Sprintf(" /v1/events?after=%d", after) }
	f.requireFailure(f.send("GET"+formatPath(start+60), ""), api.CodePruned)
	f.requireFailure(other.send("GET"+formatPath(start+65), ""), api.CodePruned)
	for _, after := range []uint64{0, start + 61} {
		var id string
		_ = f.StreamEvents(t.Context(), fmt.Sprint(after), func(event client.Event) error { id = event.ID; return io.EOF })
		if expected := fmt.Sprint(start + 62); id != expected {
			t.Errorf("the event after %d is %q, expected %s", after, id, expected)
		}
	}
	if buffering := f.send("HEAD"+formatPath(0), "").header.Get("X-Accel-Buffering"); buffering != "no" {
		t.Errorf("X-Accel-Buffering is %q, expected no", buffering)
	}
}

func TestVoidedHeightWithoutVotesHasNoEmptyHeader(t *testing.T) {
	f, proof := newFixture(t, api.RoleChecker), buildFraudProof(1)
	requireSuccess(f.node.Records.PutVoidCertificate(network.Void(&proof.Header)))
	if votes := requireValue(f.GetVotes(t.Context(), 1)); len(votes.Blocks) != 0 || votes.VoidCertificate == nil {
		t.Errorf("without the header, the votes are %+v", votes)
	}
	_, err := f.node.SubmitFraudProof(proof)
	requireSuccess(err)
	var sealed protocol.SealedHeader
	block := requireValue(f.GetVotes(t.Context(), 1)).Blocks[0]
	if requireSuccess(protocol.Decode(block.SealedHeader, &sealed)); sealed.Header != proof.Header || block.VoidCertificate == nil {
		t.Errorf("with the fraud proof, the block is %+v", block)
	}
}

func TestRootHandlerServesOnlyOtherPaths(t *testing.T) {
	f := newFixture(t, api.RoleChecker, func(options *Options) { options.Root = http.RedirectHandler("/v1/status", http.StatusFound) })
	if received := f.send("GET /page", ""); !strings.Contains(received.body, "final_number") {
		t.Errorf("body is %s", received.body)
	}
	f.requireFailure(f.send("GET /v1/page", ""), api.CodeNotFound)
}

func TestOpenAPIAndManualDescribeEveryRoute(t *testing.T) {
	f, manual := newFixture(t, api.RoleChecker), string(requireValue(os.ReadFile("../../../docs/http-api.md")))
	var document struct {
		Paths      map[string]map[string]any
		Components struct {
			Schemas map[string]struct {
				Properties map[string]struct{ Type, Pattern any }
			}
		}
	}
	requireSuccess(json.Unmarshal([]byte(f.send("GET /openapi.json", "").body), &document))
	for _, route := range f.server.listRoutes() {
		method, path, _ := strings.Cut(route.pattern, " ")
		if document.Paths[path][strings.ToLower(method)] == nil || !strings.Contains(manual, "`"+route.pattern+"`") {
			t.Errorf("%s is not described", route.pattern)
		}
	}
	for _, code := range api.ListErrorCodes() {
		if !strings.Contains(manual, "`"+string(code)+"`") {
			t.Errorf("the manual lacks the code %s", code)
		}
	}
	account := document.Components.Schemas["Account"].Properties
	if account["address"].Type != "string" || account["address"].Pattern != "^[0-9a-f]{64}$" || account["balance"].Type != "string" {
		t.Errorf("the schema of Account is %v", account)
	}
}

func TestProducerServesTheCertificateOfEachStoredBlock(t *testing.T) {
	producer := newFixture(t, api.RoleProducer)
	producer.extendChain(5)
	if certificate, err := producer.GetCertificate(t.Context(), 2); err != nil || certificate.Number != 2 {
		t.Errorf("the certificate of a stored block that the records have pruned is %+v, with the error %v", certificate, err)
	}
}
