package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

// SubmissionHandler receives the lines of a streamed answer to a submission.
type SubmissionHandler struct {
	// OnAdmission receives each transfer's refusal or nil, before the server waits.
	OnAdmission func(refusals []*api.Error)
	// OnResults receives the unverified results of the transfers that no earlier call has refused or given a receipt.
	// An error ends the request.
	OnResults func(*api.TransactionList) error
}

// StreamTransactions is SubmitTransactions that reports refusals at once, and receipts as they become final.
func (e *Endpoint) StreamTransactions(ctx context.Context, transfers [][]byte, waitTimeout time.Duration, handler SubmissionHandler) error {
	return e.streamTransactions(ctx, transfers, formatWaitQuery(waitTimeout), handler)
}

// streamTransactions takes the query of postTransactions.
func (e *Endpoint) streamTransactions(ctx context.Context, transfers [][]byte, query string, handler SubmissionHandler) error {
	route := "/v1/transactions?stream=true" + strings.ReplaceAll(query, "?", "&")
	request, err := e.newRequest(ctx, http.MethodPost, route, bytes.NewReader(encodeSubmitRequest(transfers)))
	if err != nil {
		return err
	}
	setPostHeaders(request)
	response, err := e.openResponse(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.Header.Get("Content-Type") == "application/json" { // A node of 0.3.0 ignores the parameter.
		return e.wrapError(readWholeSubmission(response, len(transfers), handler))
	}
	return e.wrapError(readSubmissionStream(response.Body, len(transfers), handler))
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

// readWholeSubmission passes an answer that is not streamed to handler, with any refusals among its results.
func readWholeSubmission(response *http.Response, transferCount int, handler SubmissionHandler) error {
	body, err := readBody(response, min(int64(transferCount)*maxItemSize, maxPageSize))
	if err != nil {
		return err
	}
	var list api.TransactionList
	if err := json.Unmarshal(body, &list); err != nil {
		return fmt.Errorf("%w: %w", ErrBadResponse, err)
	}
	handler.OnAdmission(make([]*api.Error, transferCount))
	return handler.OnResults(&list)
}

// readSubmissionStream returns the read error of a stream that ends early, which is no wrong answer.
func readSubmissionStream(body io.Reader, transferCount int, handler SubmissionHandler) error {
	limited := &io.LimitedReader{R: body}
	lines := bufio.NewReader(limited)
	readLine := func(value any) error {
		limited.N = min(int64(transferCount)*maxItemSize, maxPageSize)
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
		return err
	}
	refusals := make([]*api.Error, transferCount)
	for position, refusal := range admission.Refusals {
		for _, index := range refusal.Indexes {
			if index < 0 || index >= transferCount {
				return fmt.Errorf("%w: refusal of index %d for %d transactions", ErrBadResponse, index, transferCount)
			}
			refusals[index] = &admission.Refusals[position].Error
		}
	}
	handler.OnAdmission(refusals)
	for {
		var list api.TransactionList
		if err := readLine(&list); err != nil {
			return err
		}
		if err := handler.OnResults(&list); err != nil {
			return err
		}
		if _, err := lines.Peek(1); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
