package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
)

// producerSampleStride spreads the large reads: each producer is asked for one in this many final blocks and vote sets.
const producerSampleStride = 4

// sweepAttemptCount is how often the last reads ask each producer, which may answer that it is overloaded.
const sweepAttemptCount = 3

// pollStatus runs apart from other reads, so that unanswered polls delimit the time in which a node is down.
func (r *recorder) pollStatus(ctx context.Context, node int) {
	for round := 0; sleepFor(ctx, pollInterval); round++ {
		if _, ok := r.fetchStatus(ctx, node, routeStatus); ok && round%4 == 0 {
			r.fetchStatus(ctx, node, "/readyz")
		}
	}
}

// followChain reads certificates, blocks and votes as a node gets them, because a fault may erase them later.
func (r *recorder) followChain(ctx context.Context, node int) {
	nextNumber, nextHeight := r.finalNumber.Load(), uint64(0)
	for sleepFor(ctx, 2*pollInterval) {
		status := r.getLastStatus(node)
		isSampled := func(index uint64) bool { return (index+uint64(node))%producerSampleStride == 0 }
		for ; nextNumber <= status.FinalNumber && r.fetchCertificate(ctx, node, nextNumber).Status != 0; nextNumber++ {
			if status.Role != roleChecker && nextNumber > 0 && isSampled(nextNumber) {
				r.fetchBlock(ctx, node, nextNumber)
			}
		}
		if nextHeight == 0 {
			nextHeight = status.FinalHeight
		}
		for ; nextHeight < status.FinalHeight; nextHeight++ {
			if (status.Role == roleChecker || isSampled(nextHeight)) && r.fetchVotes(ctx, node, nextHeight).Status == 0 {
				break
			}
		}
		if status.Role == roleChecker || status.Stalled {
			r.fetchVotes(ctx, node, status.FinalHeight+1)
		}
	}
}

// followEvents resumes one node's event stream after every disconnection.
func (r *recorder) followEvents(ctx context.Context, node int) {
	for lastID := uint64(0); sleepFor(ctx, pollInterval); {
		lastID = r.readEventStream(ctx, node, lastID)
	}
}

func (r *recorder) readEventStream(ctx context.Context, node int, lastID uint64) uint64 {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, r.record.Nodes[node].URL+"/v1/events", nil)
	if err != nil {
		return lastID
	}
	if lastID > 0 {
		httpRequest.Header.Set("Last-Event-ID", fmt.Sprint(lastID))
	}
	call := Call{Node: node, Route: "GET /v1/events", StartMS: r.getElapsedMS(), Status: http.StatusOK}
	response, err := r.httpClient.Do(httpRequest)
	if err != nil {
		return lastID
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusGone { // The node lost its disk.
		return 0
	}
	scanner, fields := bufio.NewScanner(response.Body), map[string]string{}
	scanner.Buffer(nil, maxResponseSize)
	for scanner.Scan() {
		if name, value, isField := strings.Cut(scanner.Text(), ":"); isField {
			fields[name] = strings.TrimPrefix(value, " ")
			continue
		}
		if fields["data"] == "" || scanner.Text() != "" {
			continue
		}
		id, _ := strconv.ParseUint(fields["id"], 10, 64) // An ID of 0 fails the order check.
		var body certificateBody
		_ = json.Unmarshal([]byte(fields["data"]), &body) // An empty certificate fails verification.
		call.EndMS = r.getElapsedMS()
		r.updateRecord(func(record *Record) {
			event := EventRead{Call: call, PreviousID: lastID, ID: id}
			if fields["event"] == "certificate" {
				event.Number = body.Number
				r.addCertificate(call, body.Number, body.Certificate)
			}
			record.Events = append(record.Events, event)
		})
		lastID = id
		clear(fields)
	}
	return lastID
}

// sendInvalidRequests sends requests whose error code the documentation fixes.
func (r *recorder) sendInvalidRequests(ctx context.Context, random *rand.Rand) {
	truncated := map[string]any{"transaction": []byte{1, 2, 3}}
	for sleepFor(ctx, 4*pollInterval) {
		producer, host := r.pickLedgerNode(random), r.pickNode(random, roleChecker)
		for _, spec := range []request{
			{node: producer, route: routeTransactions, body: "text", expectedCode: "bad_request"},
			{node: producer, route: routeTransactions, body: truncated, expectedCode: "invalid_transfer"},
			{node: producer, route: routeLists, body: truncated, expectedCode: "wrong_role"},
			{node: producer, route: "/v1/accounts/", suffix: "xyz", expectedCode: "bad_request"},
			{node: producer, route: "/v1/blocks/", suffix: "999999999999", expectedCode: "not_found"},
			{node: host, route: routeTransactions, body: truncated, expectedCode: "wrong_role"},
			{node: host, route: routeLists, body: truncated, expectedCode: "invalid_transfer"},
			{node: host, route: routeFraudProofs, body: map[string]any{"proof": []byte{1}}, expectedCode: "invalid_fraud_proof"},
			{node: host, route: routeCertificates, suffix: "999999999999", expectedCode: "not_found"},
			{node: host, route: routeStatus, body: "text", expectedCode: "method_not_allowed"},
		} {
			r.sendRequest(ctx, spec, new([]byte))
		}
	}
}

// sweepNodes makes the last reads: each node's certificates, lists and accusations, each gateway's blocks, each receipt again, and all missing blocks.
// The observers must have stopped, and the blocks come last, so that they cover every number in the record.
func (r *recorder) sweepNodes(ctx context.Context, firstNumber uint64) {
	r.record.SweepStartMS = r.getElapsedMS()
	defer forEachConcurrently(len(r.record.Nodes), len(r.record.Nodes), func(node int) { r.fetchEpochs(ctx, node) })
	var producers []int
	forEachConcurrently(len(r.record.Nodes), len(r.record.Nodes), func(node int) {
		status, ok := r.fetchStatus(ctx, node, routeStatus)
		if !ok {
			return
		}
		if status.Role == roleProducer {
			r.updateRecord(func(*Record) { producers = append(producers, node) })
		}
		for number := firstNumber; number <= status.FinalNumber && r.fetchCertificate(ctx, node, number).Status != 0; {
			number++
		}
		for number := uint64(1); status.Role == roleGateway && number <= status.FinalNumber; number++ {
			for attempt := 0; attempt < sweepAttemptCount && !r.fetchBlock(ctx, node, number); attempt++ {
				sleepFor(ctx, pollInterval/5)
			}
		}
		for _, route := range []string{routeLists, routeFraudProofs, routeEvidence} {
			r.fetchPages(ctx, node, route)
		}
	})
	tryProducers := func(first int, try func(node int) bool) {
		for offset := range sweepAttemptCount * len(producers) {
			if try(producers[(first+offset)%len(producers)]) {
				return
			}
		}
	}
	var ids []Hash
	for id := range collectSettledIDs(r.record) {
		ids = append(ids, id)
	}
	forEachConcurrently(len(ids), 32, func(index int) {
		tryProducers(index, func(node int) bool { return isSettled(r.fetchOutcome(ctx, node, "", ids[index]).State) })
	})
	lastNumber := r.finalNumber.Load()
	for _, read := range r.record.Certificates {
		lastNumber = max(lastNumber, read.Number)
	}
	// Blocks from before the run are read too: the replay starts at the genesis.
	forEachConcurrently(int(lastNumber), 8, func(index int) {
		number, hasBlock := uint64(index+1), false
		r.updateRecord(func(*Record) { hasBlock = r.hasBlock[number] })
		if number < firstNumber {
			tryProducers(index, func(node int) bool { return r.fetchCertificate(ctx, node, number).Status == http.StatusOK })
		}
		if !hasBlock || number == lastNumber {
			tryProducers(index, func(node int) bool { return r.fetchBlock(ctx, node, number) })
		}
	})
}
