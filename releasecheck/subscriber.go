package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
)

// subscribedAccountCount is how many of the sending accounts have a subscriber. They get a tenth of all payments.
const subscribedAccountCount = 8

// followAccount holds a subscription as docs/http-api.md describes it, with each page from a random producer or gateway.
func (r *recorder) followAccount(ctx context.Context, random *rand.Rand, address Hash) {
	for after := r.finalNumber.Load(); sleepFor(ctx, pollInterval/5); {
		read, ok := r.fetchHistory(ctx, random, address, after)
		if !ok {
			continue
		}
		r.updateRecord(func(record *Record) { record.Histories = append(record.Histories, read) })
		if read.FirstNumber <= after+1 {
			after = max(after, read.LastNumber)
		}
	}
}

// fetchHistory reads all pages after one number, and reports whether each was answered.
func (r *recorder) fetchHistory(ctx context.Context, random *rand.Rand, address Hash, after uint64) (HistoryRead, bool) {
	read, node := HistoryRead{Address: address, After: after}, r.pickLedgerNode(random)
	query := url.Values{"after": {fmt.Sprint(after)}, "limit": {fmt.Sprint(1 << random.IntN(8))}, "wait": {"final"}, "timeout": {"3s"}}
	for {
		var body struct {
			Results []struct {
				ID     Hash
				Status string
				Number uint64
				Proof  []byte
			}
			Certificates []certificateBody
			FirstNumber  uint64 `json:"first_number"`
			LastNumber   uint64 `json:"last_number"`
			AccountProof []byte `json:"account_proof"`
			NextCursor   string `json:"next_cursor"`
			Stale        bool
		}
		call, ok := r.sendRequest(ctx, request{node: node, route: "/v1/accounts/", suffix: address.String() + "/transactions?" + query.Encode()}, &body)
		if !ok {
			return read, false
		}
		read.FirstNumber = max(read.FirstNumber, body.FirstNumber)
		r.updateRecord(func(record *Record) {
			digests := r.addCertificates(call, body.Certificates)
			for _, result := range body.Results {
				read.Transfers = append(read.Transfers, ReportedTransfer{ID: result.ID, Result: result.Status, Number: result.Number})
				record.Outcomes = append(record.Outcomes, Outcome{call, result.ID, result.Status, "", result.Number, digests[result.Number], result.Proof})
			}
			if !query.Has("cursor") {
				read.Call, read.LastNumber = call, body.LastNumber
				record.Accounts = append(record.Accounts, AccountRead{Call: call, Address: address, Certificate: digests[body.LastNumber],
					Number: body.LastNumber, Proof: body.AccountProof, IsProofOnly: true, IsStale: body.Stale})
			}
		})
		if body.NextCursor == "" || body.NextCursor == query.Get("cursor") {
			return read, true
		}
		if query.Set("cursor", body.NextCursor); random.IntN(4) == 0 {
			node = r.pickLedgerNode(random)
		}
	}
}
