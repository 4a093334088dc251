package client

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// formatWaitQuery returns the query that makes the server wait up to timeout for a final result.
func formatWaitQuery(timeout time.Duration) string {
	if timeout <= 0 {
		return ""
	}
	return fmt.Sprintf("?wait=final&timeout=%dms", max(timeout.Milliseconds(), 1))
}

func formatPageQuery(cursor string, limit int) string {
	query := url.Values{}
	if cursor != "" {
		query.Set("cursor", cursor)
	}
	if limit > 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	if len(query) == 0 {
		return ""
	}
	return "?" + query.Encode()
}

// GetStatus calls GET /v1/status.
func (e *Endpoint) GetStatus(ctx context.Context) (*api.Status, error) {
	return requestJSON[api.Status](ctx, e, "/v1/status", nil, maxItemSize)
}

// GetLightGenesis calls GET /v1/genesis.
func (e *Endpoint) GetLightGenesis(ctx context.Context) (*protocol.LightGenesis, error) {
	var genesis protocol.LightGenesis
	if err := e.requestBinary(ctx, "/v1/genesis", &genesis); err != nil {
		return nil, err
	}
	return &genesis, nil
}

// GetCertificate calls GET /v1/certificates/{number}.
func (e *Endpoint) GetCertificate(ctx context.Context, number uint64) (*api.Certificate, error) {
	return requestJSON[api.Certificate](ctx, e, fmt.Sprint("/v1/certificates/", number), nil, maxItemSize)
}

// GetLatestCertificate calls GET /v1/certificates/latest.
func (e *Endpoint) GetLatestCertificate(ctx context.Context) (*api.Certificate, error) {
	return requestJSON[api.Certificate](ctx, e, "/v1/certificates/latest", nil, maxItemSize)
}

// SubmitTransactions calls POST /v1/transactions with up to api.MaxBatchSize encoded transfers.
// A positive waitTimeout makes the server wait that long for final results.
func (e *Endpoint) SubmitTransactions(ctx context.Context, transfers [][]byte, waitTimeout time.Duration) (*api.TransactionList, error) {
	return e.postTransactions(ctx, transfers, formatWaitQuery(waitTimeout))
}

// postTransactions calls POST /v1/transactions with query.
func (e *Endpoint) postTransactions(ctx context.Context, transfers [][]byte, query string) (*api.TransactionList, error) {
	sizeLimit := min(int64(len(transfers))*maxItemSize, maxPageSize)
	return requestJSON[api.TransactionList](ctx, e, "/v1/transactions"+query, &api.SubmitRequest{Transactions: transfers}, sizeLimit)
}

// GetTransaction calls GET /v1/transactions/{id}. A positive waitTimeout makes the server wait that long for a final result.
func (e *Endpoint) GetTransaction(ctx context.Context, id protocol.Hash, waitTimeout time.Duration) (*api.Transaction, error) {
	return requestJSON[api.Transaction](ctx, e, "/v1/transactions/"+id.String()+formatWaitQuery(waitTimeout), nil, maxItemSize)
}

// GetAccount calls GET /v1/accounts/{address}.
func (e *Endpoint) GetAccount(ctx context.Context, address protocol.Address) (*api.Account, error) {
	return requestJSON[api.Account](ctx, e, "/v1/accounts/"+address.Hex(), nil, maxItemSize)
}

// GetAccountAllowingStale is GetAccount with allow_stale, which a node also answers during a halt.
func (e *Endpoint) GetAccountAllowingStale(ctx context.Context, address protocol.Address) (*api.Account, error) {
	return requestJSON[api.Account](ctx, e, "/v1/accounts/"+address.Hex()+"?allow_stale=true", nil, maxItemSize)
}

// ListAccountTransactions calls GET /v1/accounts/{address}/transactions. A limit of 0 selects the server's default.
func (e *Endpoint) ListAccountTransactions(ctx context.Context, address protocol.Address, cursor string, limit int) (*api.TransactionList, error) {
	return requestJSON[api.TransactionList](ctx, e, "/v1/accounts/"+address.Hex()+"/transactions"+formatPageQuery(cursor, limit), nil, maxPageSize)
}

// ListAccountTransactionsAllowingStale is ListAccountTransactions with allow_stale.
func (e *Endpoint) ListAccountTransactionsAllowingStale(ctx context.Context, address protocol.Address, cursor string, limit int) (*api.TransactionList, error) {
	query := strings.ReplaceAll(formatPageQuery(cursor, limit), "?", "&")
	return requestJSON[api.TransactionList](ctx, e, "/v1/accounts/"+address.Hex()+"/transactions?allow_stale=true"+query, nil, maxPageSize)
}

// ListAccountTransactionsAfter is ListAccountTransactionsAllowingStale for the blocks above number. Its first page also proves the account,
// and a positive waitTimeout makes the server wait that long for a transaction.
func (e *Endpoint) ListAccountTransactionsAfter(ctx context.Context, address protocol.Address, number uint64, cursor string, limit int, waitTimeout time.Duration) (*api.TransactionList, error) {
	query := strings.ReplaceAll(formatPageQuery(cursor, limit)+formatWaitQuery(waitTimeout), "?", "&")
	return requestJSON[api.TransactionList](ctx, e, fmt.Sprintf("/v1/accounts/%s/transactions?after=%d&allow_stale=true%s", address.Hex(), number, query), nil, maxPageSize)
}

// GetBlock calls GET /v1/blocks/{number}?format=binary.
func (e *Endpoint) GetBlock(ctx context.Context, number uint64) (*protocol.Block, error) {
	var block protocol.Block
	if err := e.requestBinary(ctx, fmt.Sprint("/v1/blocks/", number, "?format=binary"), &block); err != nil {
		return nil, err
	}
	return &block, nil
}

// GetBlockJSON calls GET /v1/blocks/{number}.
func (e *Endpoint) GetBlockJSON(ctx context.Context, number uint64) (*api.Block, error) {
	return requestJSON[api.Block](ctx, e, fmt.Sprint("/v1/blocks/", number), nil, maxBulkSize)
}

// GetVotes calls GET /v1/votes/{height}.
func (e *Endpoint) GetVotes(ctx context.Context, height uint64) (*api.Votes, error) {
	return requestJSON[api.Votes](ctx, e, fmt.Sprint("/v1/votes/", height), nil, maxBulkSize)
}

// SubmitForInclusion calls POST /v1/inclusion-lists, which waits up to waitTimeout for the list.
func (e *Endpoint) SubmitForInclusion(ctx context.Context, request *api.InclusionRequest, waitTimeout time.Duration) (*api.InclusionList, error) {
	path := fmt.Sprintf("/v1/inclusion-lists?timeout=%dms", max(waitTimeout.Milliseconds(), 1))
	return requestJSON[api.InclusionList](ctx, e, path, request, maxItemSize)
}

// ListInclusionLists calls GET /v1/inclusion-lists. cursor is empty for the first page.
func (e *Endpoint) ListInclusionLists(ctx context.Context, cursor string) (*api.InclusionListPage, error) {
	return requestJSON[api.InclusionListPage](ctx, e, "/v1/inclusion-lists"+formatPageQuery(cursor, 0), nil, maxPageSize)
}

// ListFraudProofs calls GET /v1/fraud-proofs. cursor is empty for the first page.
func (e *Endpoint) ListFraudProofs(ctx context.Context, cursor string) (*api.FraudProofPage, error) {
	return requestJSON[api.FraudProofPage](ctx, e, "/v1/fraud-proofs"+formatPageQuery(cursor, 0), nil, maxBulkSize)
}

// SubmitFraudProof calls POST /v1/fraud-proofs with an encoded proof.
func (e *Endpoint) SubmitFraudProof(ctx context.Context, proof []byte) (*api.FraudProof, error) {
	return requestJSON[api.FraudProof](ctx, e, "/v1/fraud-proofs", &api.FraudProofRequest{Proof: proof}, maxPageSize)
}

// ListEvidence calls GET /v1/evidence. cursor is empty for the first page.
func (e *Endpoint) ListEvidence(ctx context.Context, cursor string) (*api.EvidencePage, error) {
	return requestJSON[api.EvidencePage](ctx, e, "/v1/evidence"+formatPageQuery(cursor, 0), nil, maxPageSize)
}

// ListTimings calls GET /v1/timings for the numbers from firstNumber on.
func (e *Endpoint) ListTimings(ctx context.Context, firstNumber uint64) (*api.TimingsPage, error) {
	return requestJSON[api.TimingsPage](ctx, e, fmt.Sprint("/v1/timings?from=", firstNumber), nil, maxPageSize)
}

// GetTrace calls GET /v1/transactions/{id}/trace.
func (e *Endpoint) GetTrace(ctx context.Context, id protocol.Hash) (*api.Trace, error) {
	return requestJSON[api.Trace](ctx, e, "/v1/transactions/"+id.String()+"/trace", nil, maxItemSize)
}

// GetParticipation calls GET /v1/participation.
func (e *Endpoint) GetParticipation(ctx context.Context) (*api.Participation, error) {
	return requestJSON[api.Participation](ctx, e, "/v1/participation", nil, maxPageSize)
}

// GetMetrics calls GET /metrics and returns the Prometheus text format.
func (e *Endpoint) GetMetrics(ctx context.Context) ([]byte, error) {
	return e.requestBytes(ctx, "/metrics", nil, maxPageSize)
}

// CheckHealth calls GET /healthz.
func (e *Endpoint) CheckHealth(ctx context.Context) error {
	_, err := e.requestBytes(ctx, "/healthz", nil, maxItemSize)
	return err
}

// CheckReadiness calls GET /readyz.
func (e *Endpoint) CheckReadiness(ctx context.Context) error {
	_, err := e.requestBytes(ctx, "/readyz", nil, maxItemSize)
	return err
}
