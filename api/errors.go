// Package api defines the JSON bodies of the HTTP API, which docs/http-api.md describes.
//
// Byte slices are base64 of canonical protocol encodings. Only those bytes can be verified:
// every other field is the server's claim, for people and tools that trust it.
package api

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// ErrorCode is the stable name of a failure.
type ErrorCode string

// The error codes, with their HTTP status.
const (
	CodeBadRequest        ErrorCode = "bad_request"         // 400
	CodeNotFound          ErrorCode = "not_found"           // 404
	CodeWrongRole         ErrorCode = "wrong_role"          // 404: the route belongs to the other role
	CodeMethodNotAllowed  ErrorCode = "method_not_allowed"  // 405
	CodeRequestTimeout    ErrorCode = "request_timeout"     // 408: the body arrived too slowly
	CodeNonceUsed         ErrorCode = "nonce_used"          // 409: another final transfer has the nonce
	CodeNonceConflict     ErrorCode = "nonce_conflict"      // 409: another pending transfer has the nonce
	CodePruned            ErrorCode = "pruned"              // 410: in a block that the node does not store
	CodeTooLarge          ErrorCode = "too_large"           // 413
	CodeInvalidTransfer   ErrorCode = "invalid_transfer"    // 422: fails the stateless checks
	CodeInvalidFraudProof ErrorCode = "invalid_fraud_proof" // 422
	CodeInvalidNotice     ErrorCode = "invalid_notice"      // 422
	CodeUnknownSender     ErrorCode = "unknown_sender"      // 422
	CodeExpired           ErrorCode = "expired"             // 422
	CodeOverloaded        ErrorCode = "overloaded"          // 429
	CodeSenderLimit       ErrorCode = "sender_limit"        // 429
	CodeInternal          ErrorCode = "internal"            // 500
	CodeNotReady          ErrorCode = "not_ready"           // 503: catching up, or finality is stalled
)

var statusesByCode = map[ErrorCode]int{
	CodeBadRequest:        http.StatusBadRequest,
	CodeNotFound:          http.StatusNotFound,
	CodeWrongRole:         http.StatusNotFound,
	CodeMethodNotAllowed:  http.StatusMethodNotAllowed,
	CodeRequestTimeout:    http.StatusRequestTimeout,
	CodeNonceUsed:         http.StatusConflict,
	CodeNonceConflict:     http.StatusConflict,
	CodePruned:            http.StatusGone,
	CodeTooLarge:          http.StatusRequestEntityTooLarge,
	CodeInvalidTransfer:   http.StatusUnprocessableEntity,
	CodeInvalidFraudProof: http.StatusUnprocessableEntity,
	CodeInvalidNotice:     http.StatusUnprocessableEntity,
	CodeUnknownSender:     http.StatusUnprocessableEntity,
	CodeExpired:           http.StatusUnprocessableEntity,
	CodeOverloaded:        http.StatusTooManyRequests,
	CodeSenderLimit:       http.StatusTooManyRequests,
	CodeInternal:          http.StatusInternalServerError,
	CodeNotReady:          http.StatusServiceUnavailable,
}

// ListErrorCodes returns every code in alphabetical order.
func ListErrorCodes() []ErrorCode { return slices.Sorted(maps.Keys(statusesByCode)) }

// GetHTTPStatus returns the status of a response that fails with the code, or 0 for an unknown code.
func (c ErrorCode) GetHTTPStatus() int { return statusesByCode[c] }

// Error is the body of every failed request, and the reason for one refused transaction.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
	// The remaining fields are optional, and only a retryable error has them.
	Cause        RefusalCause `json:"cause,omitempty" doc:"The limit that refused the request. Later versions may add causes."`
	RetryAfterMS uint32       `json:"retry_after_ms,omitempty" doc:"The time after which a retry can succeed. Without it, wait 1 s."`
	// ExpectedNonce is decimal text, like every 64-bit value in this API. GetExpectedNonce parses it.
	ExpectedNonce string `json:"expected_nonce,omitempty" pattern:"^[0-9]{1,20}$" doc:"With the cause nonce_gap, the sender's lowest nonce that is neither final nor pending."`
}

// MaxRetryDelay is the longest retry delay that a node names, and that a client grants one endpoint.
const MaxRetryDelay = 10 * time.Second

// RefusalCause names the limit behind a retryable error.
type RefusalCause string

// The causes of a refused transfer.
const (
	CauseBacklog     RefusalCause = "backlog"      // the pending transfers already fill the target delay
	CauseNonceGap    RefusalCause = "nonce_gap"    // the transfer would wait for an earlier nonce
	CauseUnfunded    RefusalCause = "unfunded"     // the transfer would wait for the funds for its fee
	CauseSenderShare RefusalCause = "sender_share" // the sender has its share of the mempool
	CauseDropped     RefusalCause = "dropped"      // the transfer was admitted, and has left the mempool without a result
	CauseQueue       RefusalCause = "queue"        // the node cannot process requests as fast as they arrive
)

// WithCause returns a copy of e with a cause and a retry delay, which it rounds up to milliseconds.
func (e *Error) WithCause(cause RefusalCause, retryDelay time.Duration) *Error {
	refusal := *e
	refusal.Cause, refusal.RetryAfterMS = cause, uint32((retryDelay+time.Millisecond-1)/time.Millisecond)
	return &refusal
}

// GetRetryDelay returns the time after which a retryable request can succeed.
func (e *Error) GetRetryDelay() time.Duration {
	return time.Duration(cmp.Or(e.RetryAfterMS, 1000)) * time.Millisecond
}

// GetExpectedNonce returns ExpectedNonce, and whether the error has a valid one.
func (e *Error) GetExpectedNonce() (uint64, bool) {
	nonce, err := strconv.ParseUint(e.ExpectedNonce, 10, 64)
	return nonce, err == nil
}

// NewError returns an error with a formatted message.
func NewError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// IsRetryable reports whether the same request may succeed later. Such a response has a Retry-After header.
func (e *Error) IsRetryable() bool {
	return e.Code == CodeOverloaded || e.Code == CodeSenderLimit || e.Code == CodeNotReady
}
