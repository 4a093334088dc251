package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// Limits on the size of a response body, in bytes.
const (
	// maxItemSize exceeds one certificate with a backup for every bucket, with a proof or an inclusion list.
	maxItemSize = 1 << 20
	// maxPageSize bounds a batch of results or a page of records.
	maxPageSize = 16 << 20
	// maxBulkSize bounds a block, a light genesis, a height's votes or a page of fraud proofs.
	maxBulkSize = 256 << 20
)

// ErrBadResponse is wrapped by the error for a response that exceeds its size limit or does not parse.
var ErrBadResponse = errors.New("bad response")

// ResponseError is a response with an error status. Its content is the server's claim.
type ResponseError struct {
	StatusCode int
	// Body has an empty Code if the response had no api.Error body.
	Body api.Error
	// RetryAfter is zero if the response had no Retry-After header.
	RetryAfter time.Duration
}

// Error quotes the server's text, which is untrusted.
func (e *ResponseError) Error() string {
	return fmt.Sprintf("HTTP %d %.300q", e.StatusCode, e.Body.Error())
}

// Unwrap returns the *api.Error.
func (e *ResponseError) Unwrap() error { return &e.Body }

// GetErrorCode returns the code of the *api.Error in err's chain, or "" if there is none.
func GetErrorCode(err error) api.ErrorCode {
	if apiError, ok := errors.AsType[*api.Error](err); ok {
		return apiError.Code
	}
	return ""
}

// Endpoint is a typed binding of one node's HTTP API. It bounds response sizes and verifies nothing.
// A call has no timeout other than its context's. It is safe for concurrent use.
type Endpoint struct {
	// URL is the base URL for messages: without /v1 or a trailing slash, and without the user information and query,
	// which may be secret. Requests carry both.
	URL string
	// base is nil for an invalid URL.
	base       *url.URL
	httpClient *http.Client
	// suggestedFee, if set, receives the hint of each response that has one.
	suggestedFee *atomic.Uint64
}

// NewHTTPClient returns a client that keeps many idle connections to each host and follows no redirect,
// so that an endpoint cannot direct requests to another server.
func NewHTTPClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, 16384
	transport.MaxResponseHeaderBytes = 64 << 10
	transport.DisableCompression = true
	// A body does not wait for "100 Continue", which serves only as an acknowledgement.
	transport.ExpectContinueTimeout = 0
	// Without pings, every later request would share a half-open HTTP/2 connection until TCP gives up.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 3 * time.Second}
	// HTTP/1.1, which gateways serve, has no ping. These probes end a long poll within 8 s of its server's failure.
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 3}
	transport.DialContext = (&net.Dialer{Timeout: 30 * time.Second, KeepAliveConfig: keepAlive}).DialContext
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

var defaultHTTPClient = NewHTTPClient()

// NewEndpoint binds the node at baseURL. A nil httpClient selects a shared NewHTTPClient.
func NewEndpoint(baseURL string, httpClient *http.Client) *Endpoint {
	endpoint := &Endpoint{httpClient: cmp.Or(httpClient, defaultHTTPClient)}
	base, err := url.Parse(strings.TrimSpace(baseURL))
	// An unescaped "/" or "#" in a password would move the rest of it out of the user information.
	if err == nil && base.Host != "" && (base.Scheme == "http" || base.Scheme == "https") && !strings.Contains(base.Path+base.Fragment, "@") {
		endpoint.base, endpoint.URL = base, strings.TrimRight(redactURL(*base), "/")
	}
	return endpoint
}

// errInvalidURL omits the URL, because a password cannot be located in text that does not parse.
var errInvalidURL = errors.New("an endpoint is not a URL of the form http://host:port or https://host, with any password percent-encoded")

// CheckEndpointURL checks that text is an absolute HTTP or HTTPS URL.
func CheckEndpointURL(text string) error {
	if NewEndpoint(text, nil).base == nil {
		return errInvalidURL
	}
	return nil
}

func redactURL(target url.URL) string {
	target.User, target.RawQuery, target.Fragment = nil, "", ""
	return target.String()
}

// wrapError names the endpoint in err, and returns nil for nil.
func (e *Endpoint) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", e.URL, err)
}

// newRequest appends the path and the query of route to those of the base URL.
func (e *Endpoint) newRequest(ctx context.Context, method, route string, body io.Reader) (*http.Request, error) {
	if e.base == nil {
		return nil, errInvalidURL
	}
	path, query, _ := strings.Cut(route, "?")
	target := e.base.JoinPath(path)
	target.RawQuery = strings.Trim(query+"&"+target.RawQuery, "&")
	return http.NewRequestWithContext(ctx, method, target.String(), body)
}

// openResponse returns a response with a 2xx status, whose body the caller must close.
func (e *Endpoint) openResponse(request *http.Request) (*http.Response, error) {
	response, err := e.httpClient.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		failure.URL = redactURL(*request.URL)
		return nil, transportError{failure}
	}
	if err == nil && e.suggestedFee != nil {
		if fee, err := strconv.ParseUint(response.Header.Get(api.GoingFeeHeader), 10, 64); err == nil {
			e.suggestedFee.Store(fee)
		}
	}
	if err != nil || response.StatusCode/100 == 2 {
		return response, err
	}
	defer response.Body.Close()
	failure := &ResponseError{StatusCode: response.StatusCode}
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); err == nil {
		failure.RetryAfter = time.Duration(seconds) * time.Second
	}
	if body, err := readBody(response, maxItemSize); err != nil || json.Unmarshal(body, &failure.Body) != nil {
		failure.Body = api.Error{Message: http.StatusText(response.StatusCode)}
	}
	return nil, fmt.Errorf("%s %s: %w", request.Method, redactURL(*request.URL), failure)
}

// OpenRoute requests a route that has no typed binding. The caller must bound and close the response's body.
func (e *Endpoint) OpenRoute(ctx context.Context, method, route string, body io.Reader) (io.ReadCloser, error) {
	request, err := e.newRequest(ctx, method, route, body)
	if err != nil {
		return nil, err
	}
	response, err := e.openResponse(request)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

func readBody(response *http.Response, sizeLimit int64) ([]byte, error) {
	// Content-Length is untrusted, so it reserves at most maxItemSize bytes.
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxItemSize)+bytes.MinRead))
	size, err := body.ReadFrom(io.LimitReader(response.Body, sizeLimit+1))
	if size > sizeLimit {
		return nil, fmt.Errorf("%w: the body exceeds %d bytes", ErrBadResponse, sizeLimit)
	}
	return body.Bytes(), err
}

func setPostHeaders(request *http.Request) {
	request.Header.Set("Content-Type", "application/json")
	// Every POST is idempotent. The nil value lets net/http retry on a closed idle connection and sends no header.
	request.Header["Idempotency-Key"] = nil
	if trace := httptrace.ContextClientTrace(request.Context()); trace != nil && trace.Got100Continue != nil {
		request.Header.Set("Expect", "100-continue")
	}
}

// requestBytes sends a GET if requestBody is nil, and otherwise a POST of its JSON form.
func (e *Endpoint) requestBytes(ctx context.Context, path string, requestBody any, sizeLimit int64) ([]byte, error) {
	method, input := http.MethodGet, io.Reader(nil)
	if requestBody != nil {
		encoded, err := json.Marshal(requestBody)
		if err != nil {
			return nil, err
		}
		method, input = http.MethodPost, bytes.NewReader(encoded)
	}
	request, err := e.newRequest(ctx, method, path, input)
	if err != nil {
		return nil, err
	}
	if requestBody != nil {
		setPostHeaders(request)
	}
	response, err := e.openResponse(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if sizeLimit > maxItemSize {
		response.Body = observedBody{response.Body, ctx}
	}
	body, err := readBody(response, sizeLimit)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, redactURL(*request.URL), err)
	}
	return body, nil
}

func requestJSON[T any](ctx context.Context, e *Endpoint, path string, requestBody any, sizeLimit int64) (*T, error) {
	body, err := e.requestBytes(ctx, path, requestBody, sizeLimit)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := json.Unmarshal(body, value); err != nil {
		return nil, fmt.Errorf("%s%s: %w: %w", e.URL, path, ErrBadResponse, err)
	}
	return value, nil
}

func (e *Endpoint) requestBinary(ctx context.Context, path string, value protocol.Encodable) error {
	body, err := e.requestBytes(ctx, path, nil, maxBulkSize)
	if err != nil {
		return err
	}
	if err := protocol.Decode(body, value); err != nil {
		return fmt.Errorf("%s%s: %w: %w", e.URL, path, ErrBadResponse, err)
	}
	return nil
}
