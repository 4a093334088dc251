package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

// StreamTransactions is SubmitTransactions that calls onAdmission before the server waits, with each transfer's refusal
// or nil. The list that it returns has only the transfers without a refusal. waitTimeout must be positive.
func (e *Endpoint) StreamTransactions(ctx context.Context, transfers [][]byte, waitTimeout time.Duration, onAdmission func(refusals []*api.Error)) (*api.TransactionList, error) {
	request, err := e.newRequest(ctx, http.MethodPost, "/v1/transactions"+formatWaitQuery(waitTimeout)+"&stream=true", bytes.NewReader(encodeSubmitRequest(transfers)))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header["Idempotency-Key"] = nil // See requestBytes.
	response, err := e.openResponse(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	list, err := readSubmissionStream(io.LimitReader(response.Body, min(int64(len(transfers))*maxItemSize, maxPageSize)), len(transfers), onAdmission)
	return list, e.wrapError(err)
}

// encodeSubmitRequest returns the JSON form of an api.SubmitRequest.
func encodeSubmitRequest(transfers [][]byte) []byte {
	size := 32
	for _, transfer := range transfers {
		size += base64.StdEncoding.EncodedLen(len(transfer)) + 3
	}
	body := append(make([]byte, 0, size), `{"transactions":[`...)
	for index, transfer := range transfers {
		if index > 0 {
			body = append(body, ',')
		}
		body = append(base64.StdEncoding.AppendEncode(append(body, '"'), transfer), '"')
	}
	return append(body, "]}"...)
}

// readSubmissionStream returns the read error of a stream that ends early, which is no wrong answer.
func readSubmissionStream(body io.Reader, transferCount int, onAdmission func(refusals []*api.Error)) (*api.TransactionList, error) {
	lines := bufio.NewReader(body)
	readLine := func(value any) error {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return fmt.Errorf("reading the answer to a submission: %w", err)
		}
		if err := json.Unmarshal(line, value); err != nil {
			return fmt.Errorf("%w: %w", ErrBadResponse, err)
		}
		return nil
	}
	var admission api.Admission
	if err := readLine(&admission); err != nil {
		return nil, err
	}
	refusals := make([]*api.Error, transferCount)
	for position, refusal := range admission.Refusals {
		for _, index := range refusal.Indexes {
			if index < 0 || index >= transferCount {
				return nil, fmt.Errorf("%w: refusal of index %d for %d transactions", ErrBadResponse, index, transferCount)
			}
			refusals[index] = &admission.Refusals[position].Error
		}
	}
	onAdmission(refusals)
	list := new(api.TransactionList)
	if err := readLine(list); err != nil {
		return nil, err
	}
	_, _ = lines.Peek(1) // net/http reuses a connection only after the end of the body.
	return list, nil
}
