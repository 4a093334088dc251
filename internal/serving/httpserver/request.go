package httpserver

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// meteredBody charges the bytes beyond smallBodySize as they arrive, so that a declared size reserves nothing.
type meteredBody struct {
	body         io.Reader
	memory       *fairSemaphore
	client       netip.Prefix
	size, charge int64
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.body.Read(buffer)
	b.size += int64(count)
	if extra := b.size - smallBodySize - b.charge; extra > 0 {
		if !b.memory.tryAcquire(b.client, extra) {
			return 0, errNoMemory
		}
		b.charge += extra
	}
	return count, err
}

// withJSONBody is withBody for a body that is parsed into value.
func withJSONBody(request *http.Request, sizeLimit int64, memory *fairSemaphore, value any, use func() error) error {
	return withBody(request, sizeLimit, memory, func(data []byte) error {
		if err := parseJSON(data, value); err != nil {
			return err
		}
		return use()
	})
}

// withBody reads the request's body, then calls use while the body's size is charged to memory.
func withBody(request *http.Request, sizeLimit int64, memory *fairSemaphore, use func(data []byte) error) error {
	body := &meteredBody{body: io.LimitReader(request.Body, sizeLimit+1), memory: memory, client: identifyClient(request.RemoteAddr)}
	defer func() {
		if body.charge > 0 {
			memory.release(body.client, body.charge)
		}
	}()
	var buffer bytes.Buffer
	var err error
	if request.ContentLength <= sizeLimit {
		buffer.Grow(int(min(max(request.ContentLength, 0), smallBodySize)) + bytes.MinRead)
		_, err = buffer.ReadFrom(body)
	}
	switch {
	case max(request.ContentLength, body.size) > sizeLimit:
		return api.NewError(api.CodeTooLarge, "the body exceeds %d bytes", sizeLimit)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return api.NewError(api.CodeRequestTimeout, "the body did not arrive within read_timeout_ms")
	case err != nil:
		return convertBodyError(err)
	}
	return use(buffer.Bytes())
}

func parseJSON(data []byte, value any) error {
	if err := json.Unmarshal(data, value); err != nil {
		return convertBodyError(err)
	}
	return nil
}

func convertBodyError(err error) *api.Error {
	if apiError, ok := errors.AsType[*api.Error](err); ok {
		return apiError
	}
	return api.NewError(api.CodeBadRequest, "body: %.200v", err)
}

// decodeField parses the canonical bytes of the body's field name.
func decodeField(name string, data []byte, value protocol.Encodable) error {
	if err := protocol.Decode(data, value); err != nil {
		return api.NewError(api.CodeBadRequest, "%s: %v", name, err)
	}
	return nil
}

func parseUint(name, text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, api.NewError(api.CodeBadRequest, "%s is %.80q, expected an unsigned 64-bit integer", name, text)
	}
	return value, nil
}

// parseQueryUint returns fallback if the query parameter name is absent.
func parseQueryUint(request *http.Request, name string, fallback uint64) (uint64, error) {
	if text := request.URL.Query().Get(name); text != "" {
		return parseUint(name, text)
	}
	return fallback, nil
}

func parsePathHash(request *http.Request, name string) (protocol.Hash, error) {
	hash, err := protocol.ParseHash(request.PathValue(name))
	if err != nil {
		return hash, api.NewError(api.CodeBadRequest, "%s: %v", name, err)
	}
	return hash, nil
}

// parseQueryFlag reports whether the query parameter name has the value expected, which is its only valid one.
func parseQueryFlag(request *http.Request, name, expected string) (bool, error) {
	text := request.URL.Query().Get(name)
	if text != "" && text != expected {
		return false, api.NewError(api.CodeBadRequest, "%s is %.80q, expected %q or no value", name, text, expected)
	}
	return text != "", nil
}

func parsePageLimit(request *http.Request) (int, error) {
	limit, err := parseQueryUint(request, "limit", defaultPageLimit)
	if err == nil && (limit == 0 || limit > maxPageLimit) {
		return 0, api.NewError(api.CodeBadRequest, "limit is %d, expected 1 to %d", limit, maxPageLimit)
	}
	return int(limit), err
}

// parseTimeout returns the timeout parameter, reduced to maxWaitTimeout.
func parseTimeout(request *http.Request) (time.Duration, error) {
	text := request.URL.Query().Get("timeout")
	if text == "" {
		return defaultWaitTimeout, nil
	}
	timeout, err := time.ParseDuration(text)
	if err != nil || timeout < 0 {
		return 0, api.NewError(api.CodeBadRequest, "timeout is %.80q, expected a duration such as 500ms or 10s", text)
	}
	return min(timeout, maxWaitTimeout), nil
}

// parseWaitTimeout returns 0 unless the request has wait=final.
func parseWaitTimeout(request *http.Request) (time.Duration, error) {
	if isWaiting, err := parseQueryFlag(request, "wait", "final"); !isWaiting {
		return 0, err
	}
	return parseTimeout(request)
}
