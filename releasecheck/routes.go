package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/url"
	"slices"
	"strconv"
)

const (
	routeStatus       = "/v1/status"
	routeTransactions = "/v1/transactions"
	routeCertificates = "/v1/certificates/"
	routeLists        = "/v1/inclusion-lists"
	routeFraudProofs  = "/v1/fraud-proofs"
	routeEvidence     = "/v1/evidence"
	waitQuery         = "?wait=final&timeout=3s"
)

type certificateBody struct {
	Number      uint64
	Certificate []byte
}

type listBody struct {
	Deadline uint64
	List     []byte
}

func (r *recorder) fetchStatus(ctx context.Context, node int, route string) (Status, bool) {
	var body Status
	call, ok := r.sendRequest(ctx, request{node: node, route: route, timeout: statusTimeout}, &body)
	if ctx.Err() != nil {
		return body, false
	}
	r.updateRecord(func(record *Record) {
		record.Statuses = append(record.Statuses, StatusRead{call, body})
		if route == routeStatus {
			r.lastStatus[node] = StatusRead{call, body}
		}
		if ok {
			record.Nodes[node].Name, record.Nodes[node].Role = body.Name, body.Role
			r.finalNumber.Store(max(r.finalNumber.Load(), body.FinalNumber))
		}
	})
	return body, ok
}

func (r *recorder) fetchCertificate(ctx context.Context, node int, number uint64) Call {
	var body certificateBody
	call, ok := r.sendRequest(ctx, request{node: node, route: routeCertificates, suffix: fmt.Sprint(number)}, &body)
	if ok {
		r.updateRecord(func(*Record) { r.addCertificate(call, number, body.Certificate) })
	}
	return call
}

func (r *recorder) fetchBlock(ctx context.Context, node int, number uint64) bool {
	var body []byte
	call, ok := r.sendRequest(ctx, request{node: node, route: "/v1/blocks/", suffix: fmt.Sprint(number, "?format=binary")}, &body)
	if ok {
		r.updateRecord(func(record *Record) {
			record.Blocks = append(record.Blocks, BlockRead{call, number, record.addBlob(body)})
			r.hasBlock[number] = true
		})
	}
	return ok
}

func (r *recorder) fetchVotes(ctx context.Context, node int, height uint64) Call {
	var body struct {
		Blocks []struct {
			SealedHeader []byte `json:"sealed_header"`
			Votes        []struct {
				Vote    []byte
				Buckets []VotedBucket
			}
		}
	}
	call, _ := r.sendRequest(ctx, request{node: node, route: "/v1/votes/", suffix: fmt.Sprint(height)}, &body)
	r.updateRecord(func(record *Record) {
		for _, entry := range body.Blocks {
			for _, v := range entry.Votes {
				if digest := sha256.Sum256(slices.Concat(entry.SealedHeader, v.Vote)); !r.seenVotes[digest] {
					r.seenVotes[digest] = true
					record.Votes = append(record.Votes, VoteRead{call, height, entry.SealedHeader, v.Vote, v.Buckets})
				}
			}
		}
	})
	return call
}

func (r *recorder) fetchAccount(ctx context.Context, node int, address Hash) (nonce uint64, ok bool) {
	var body struct {
		Exists, Stale      bool
		Balance            uint64 `json:",string"`
		Nonce              uint64 `json:",string"`
		Number             uint64
		Certificate, Proof []byte
	}
	// Every other read allows a stale answer, so that both forms meet each fault.
	allowsStale, suffix := r.accountReadCount.Add(1)%2 == 0, address.String()
	if allowsStale {
		suffix += "?allow_stale=true"
	}
	call, ok := r.sendRequest(ctx, request{node: node, route: "/v1/accounts/", suffix: suffix}, &body)
	if ok {
		r.updateRecord(func(record *Record) {
			record.Accounts = append(record.Accounts, AccountRead{call, address, r.addCertificate(call, body.Number, body.Certificate),
				body.Exists, body.Balance, body.Nonce, body.Number, body.Proof, false, allowsStale, body.Stale})
		})
	}
	return body.Nonce, ok
}

// submitTransfers returns one outcome for each transfer that the response says something about.
func (r *recorder) submitTransfers(ctx context.Context, node int, query string, transfers ...*transfer) (outcomes []Outcome) {
	var encoded [][]byte
	for _, t := range transfers {
		encoded = append(encoded, t.encodeSigned())
	}
	var body struct {
		Results []struct {
			Status string
			Number uint64
			Proof  []byte
			Error  struct{ Code string }
		}
		Certificates []certificateBody
	}
	call, ok := r.sendRequest(ctx, request{node: node, route: routeTransactions, suffix: query, body: map[string]any{"transactions": encoded}}, &body)
	r.updateRecord(func(record *Record) {
		if call.Code != "" { // The body of a refused request is its first transfer's error.
			outcomes = append(outcomes, Outcome{Call: call, ID: r.computeTransferID(transfers[0]), State: "refused", RefusalCode: call.Code})
		}
		if ok && len(body.Results) != len(transfers) {
			call.ParseError = fmt.Sprintf("%d results for %d transfers", len(body.Results), len(transfers))
			record.Calls, body.Results = append(record.Calls, call), nil
		}
		digests := r.addCertificates(call, body.Certificates)
		for index, result := range body.Results {
			outcomes = append(outcomes, Outcome{call, r.computeTransferID(transfers[index]), result.Status, result.Error.Code,
				result.Number, digests[result.Number], result.Proof})
		}
		record.Outcomes = append(record.Outcomes, outcomes...)
	})
	return outcomes
}

func (r *recorder) fetchOutcome(ctx context.Context, node int, query string, id Hash) Outcome {
	var body struct {
		Status  string
		Number  uint64
		Receipt []byte
	}
	call, _ := r.sendRequest(ctx, request{node: node, route: routeTransactions + "/", suffix: id.String() + query}, &body)
	outcome := Outcome{Call: call, ID: id, State: body.Status, Number: body.Number}
	r.updateRecord(func(record *Record) {
		if len(body.Receipt) > 0 {
			d := &decoder{data: body.Receipt}
			readCertificate(d)
			outcome.Certificate, outcome.Proof = r.addCertificate(call, body.Number, d.getBytesSince(0)), slices.Clone(body.Receipt[d.offset:])
		}
		record.Outcomes = append(record.Outcomes, outcome)
	})
	return outcome
}

func (r *recorder) requestList(ctx context.Context, node int, t *transfer) bool {
	var body listBody
	call, ok := r.sendRequest(ctx, request{node: node, route: routeLists, suffix: "?timeout=4s", body: map[string]any{"transaction": t.encodeSigned()}}, &body)
	r.updateRecord(func(record *Record) {
		if id := r.computeTransferID(t); ok {
			record.Lists = append(record.Lists, ListRead{call, id, record.addBlob(body.List), body.Deadline})
		} else if call.Code != "" {
			record.Outcomes = append(record.Outcomes, Outcome{Call: call, ID: id, State: "refused", RefusalCode: call.Code})
		}
	})
	return ok
}

// fetchPages reads every page of routeLists, routeFraudProofs or routeEvidence.
func (r *recorder) fetchPages(ctx context.Context, node int, route string) {
	for query := (url.Values{"limit": {strconv.Itoa(1000)}}); ; {
		var body struct {
			Lists       []listBody               `json:"inclusion_lists"`
			FraudProofs []struct{ Proof []byte } `json:"fraud_proofs"`
			Evidence    []struct{ Evidence []byte }
			NextCursor  string `json:"next_cursor"`
		}
		call, _ := r.sendRequest(ctx, request{node: node, route: route, suffix: "?" + query.Encode()}, &body)
		r.updateRecord(func(record *Record) {
			for _, entry := range body.Lists {
				record.Lists = append(record.Lists, ListRead{Call: call, Blob: record.addBlob(entry.List), Deadline: entry.Deadline})
			}
			for _, entry := range body.FraudProofs {
				record.FraudProofs = append(record.FraudProofs, Accusation{call, entry.Proof})
			}
			for _, entry := range body.Evidence {
				record.Evidence = append(record.Evidence, Accusation{call, entry.Evidence})
			}
		})
		if body.NextCursor == "" || body.NextCursor == query.Get("cursor") {
			return
		}
		query.Set("cursor", body.NextCursor)
	}
}
